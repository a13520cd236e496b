package io.kestrel.store;

import io.kestrel.codec.Decoder;
import java.io.IOException;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** The chunks of a snapshot. It throws {@link DamagedException} rather than end early. */
final class SnapshotChunks implements Iterator<Decoder> {
  private final String name;
  private final RecordReader reader;
  private @Nullable Decoder ahead;

  SnapshotChunks(String name, RecordReader reader) {
    this.name = name;
    this.reader = reader;
  }

  @Override
  public boolean hasNext() {
    return peek() != null;
  }

  @Override
  public Decoder next() {
    Decoder chunk = peek();
    if (chunk == null) {
      throw new NoSuchElementException();
    }
    ahead = null;
    return chunk;
  }

  private @Nullable Decoder peek() {
    if (ahead == null && !reader.isWhole()) {
      try {
        ahead = reader.next();
      } catch (IOException e) {
        throw Worker.diskFailure(e);
      }
      if (ahead == null && !reader.isWhole()) {
        throw new DamagedException(name + " is damaged");
      }
    }
    return ahead;
  }
}
