package io.kestrel.node.state;

import io.kestrel.wire.Decoder;
import io.kestrel.wire.Encodable;
import io.kestrel.wire.Encoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Gives small ids, from 1, to the few values that many rows share.
 *
 * @param <T> the kind of value
 */
final class Catalogue<T extends Encodable> {
  private final List<T> values = new ArrayList<>();
  private final Map<T, Integer> ids = new HashMap<>();

  T get(int id) {
    return values.get(id - 1);
  }

  /** The value's id, or 0. */
  int find(T value) {
    return ids.getOrDefault(value, 0);
  }

  int findOrAdd(T value) {
    int id = find(value);
    if (id == 0) {
      values.add(value);
      id = values.size();
      ids.put(value, id);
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
