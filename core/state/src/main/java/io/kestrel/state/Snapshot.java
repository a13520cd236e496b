package io.kestrel.state;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.raft.StateMachine;
import io.kestrel.state.part.Chunks;
import io.kestrel.store.Image;
import io.kestrel.store.Rows;
import java.util.ArrayDeque;
import java.util.List;

/** A partition's state at one moment. The tables' rows come after all other chunks. */
final class Snapshot implements StateMachine.Source, Chunks {
  private static final int ITEMS_PER_CHUNK = 512;

  private record Table(int kind, Image image) {}

  private final Level level;
  private final ArrayDeque<Encodable> others = new ArrayDeque<>();
  private final ArrayDeque<Table> tables = new ArrayDeque<>();

  Snapshot(PartitionState state) {
    level = state.level;
    CommonChunks.save(state, this);
  }

  @Override
  public Level level() {
    return level;
  }

  @Override
  public void add(int kind, Encodable content) {
    Encoder chunk = new Encoder().putByte(kind).put(content);
    others.add(out -> out.putRaw(chunk.array(), 0, chunk.size()));
  }

  @Override
  public void addAll(int kind, List<? extends Encodable> items) {
    for (int from = 0; from < items.size(); from += ITEMS_PER_CHUNK) {
      List<? extends Encodable> some =
          items.subList(from, Math.min(items.size(), from + ITEMS_PER_CHUNK));
      others.add(out -> out.putByte(kind).putAll(some, out::put));
    }
  }

  @Override
  public void addRows(int kind, Rows rows) {
    if (rows.size() > 0) {
      tables.add(new Table(kind, rows.image()));
    }
  }

  @Override
  public boolean hasNext() {
    return !others.isEmpty() || !tables.isEmpty();
  }

  @Override
  public void next(Encoder out) {
    if (!others.isEmpty()) {
      out.put(others.remove());
      return;
    }
    Table table = tables.element();
    table.image.next(out.putByte(table.kind));
    if (!table.image.hasNext()) {
      tables.remove().image.close();
    }
  }

  @Override
  public void close() {
    tables.forEach(table -> table.image.close());
    tables.clear();
  }
}
