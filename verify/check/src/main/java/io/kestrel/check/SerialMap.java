package io.kestrel.check;

import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A map for keys that mostly count up and are soon removed. Neighbouring keys share cache lines,
 * which a hash would scatter. An entry that outstays its place moves to an ordinary map.
 */
public final class SerialMap<V> {
  private final long[] keys;
  private final @Nullable Object[] values;
  private final Long2ObjectHashMap<V> overstayed = new Long2ObjectHashMap<>();
  private int size;

  /** It is fast for entries that are removed within 2^bits further keys. */
  public SerialMap(int bits) {
    keys = new long[1 << bits];
    values = new Object[1 << bits];
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** Returns false, and changes nothing, if the key is there already. */
  public boolean add(long key, V value) {
    if (get(key) != null) {
      return false;
    }
    int place = place(key);
    V earlier = at(place);
    if (earlier != null) {
      overstayed.put(keys[place], earlier);
    }
    keys[place] = key;
    values[place] = value;
    size++;
    return true;
  }

  public @Nullable V get(long key) {
    return isInPlace(key) ? at(place(key)) : overstayed.isEmpty() ? null : overstayed.get(key);
  }

  public @Nullable V remove(long key) {
    V value;
    if (isInPlace(key)) {
      value = at(place(key));
      values[place(key)] = null;
    } else {
      value = overstayed.remove(key);
    }
    size -= value == null ? 0 : 1;
    return value;
  }

  public void forEach(Consumer<V> action) {
    for (int place = 0; place < values.length; place++) {
      V value = at(place);
      if (value != null) {
        action.accept(value);
      }
    }
    overstayed.values().forEach(action);
  }

  private boolean isInPlace(long key) {
    return keys[place(key)] == key && values[place(key)] != null;
  }

  private int place(long key) {
    return (int) key & keys.length - 1;
  }

  @SuppressWarnings("unchecked")
  private @Nullable V at(int place) {
    return (V) values[place];
  }
}
