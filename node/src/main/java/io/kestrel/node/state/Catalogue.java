package io.kestrel.node.state;

import io.kestrel.wire.Decoder;
import io.kestrel.wire.Encodable;
import io.kestrel.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.agrona.collections.Long2LongHashMap;

/**
 * Gives small ids, from 1, to the few values that many rows share.
 *
 * @param <T> the kind of value
 */
final class Catalogue<T extends Encodable> {
  private final ToLongFunction<T> fingerprint;
  private final UnaryOperator<T> share;
  private final List<T> values = new ArrayList<>();
  private final Long2LongHashMap ids = new Long2LongHashMap(0);

  /** Values with one 64-bit fingerprint count as one. {@code share} gives the copy to keep. */
  Catalogue(ToLongFunction<T> fingerprint, UnaryOperator<T> share) {
    this.fingerprint = fingerprint;
    this.share = share;
  }

  T get(int id) {
    return values.get(id - 1);
  }

  /** The value's id, or 0. */
  int find(T value) {
    return (int) ids.get(fingerprint.applyAsLong(value));
  }

  int findOrAdd(T value) {
    int id = find(value);
    if (id == 0) {
      values.add(share.apply(value));
      id = values.size();
      ids.put(fingerprint.applyAsLong(value), id);
    }
    return id;
  }

  int size() {
    return values.size();
  }

  void save(Encoder out) {
    out.putAll(values, out::put);
  }

  void load(Decoder in, Function<Decoder, T> each) {
    in.getAll(each).forEach(this::findOrAdd);
  }
}
