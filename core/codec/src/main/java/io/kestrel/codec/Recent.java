package io.kestrel.codec;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The few values that messages keep repeating, with their bytes. Threads share it without a lock:
 * the values are immutable, and a miss only costs a copy.
 */
public final class Recent<T extends Encodable> {
  private static final int KEPT = 16;

  private record Known<T>(T value, byte[] bytes, @Nullable Known<T> next, int count) {}

  private final Function<Decoder, T> read;
  private @Nullable Known<T> first;

  public Recent(Function<Decoder, T> read) {
    this.read = read;
  }

  /** Writes the value behind its length. */
  public Encoder put(Encoder out, T value) {
    for (Known<T> known = first; known != null; known = known.next) {
      if (known.value.equals(value)) {
        return out.putBytes(known.bytes);
      }
    }
    return out.putBytes(keep(value).bytes);
  }

  public T get(Decoder in) {
    int length = in.getInt();
    int start = in.position();
    in.skip(length);
    for (Known<T> known = first; known != null; known = known.next) {
      if (in.hasRead(start, known.bytes)) {
        return known.value;
      }
    }
    return keep(read.apply(new Decoder(in.array(), start, length))).value;
  }

  /** A full list begins anew. */
  private Known<T> keep(T value) {
    Known<T> others = first;
    byte[] bytes = Encoder.bytesOf(value);
    Known<T> known =
        others == null || others.count == KEPT
            ? new Known<>(value, bytes, null, 1)
            : new Known<>(value, bytes, others, others.count + 1);
    first = known;
    return known;
  }
}
