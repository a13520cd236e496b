package io.kestrel.state.table;

import static io.kestrel.codec.Invariant.check;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Gives small ids, from 1, to the few values that many rows share. Peers choose the values, so
 * their number has a bound, and one that no row holds gives its id up to the next.
 *
 * @param <T> the kind of value
 */
public final class Catalogue<T extends Encodable> {
  public static final int NONE = 0;
  public static final int ID_BITS = 14;

  private static final int MOST_FETCHED = 256;
  private static final int VALUES_A_LINE = 16;

  private final int capacity;
  private final ToLongFunction<T> fingerprint;
  private final UnaryOperator<T> share;
  private final List<T> values = new ArrayList<>();
  private final IntArrayList holders = new IntArrayList();
  private final BitSet unheld = new BitSet();
  private final PeerKeys.Ids ids;
  private int heldValues;

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  /** Values with one 64-bit fingerprint count as one. {@code share} gives the copy to keep. */
  public Catalogue(
      int capacity, ToLongFunction<T> fingerprint, UnaryOperator<T> share, PeerKeys keys) {
    check(capacity < 1 << ID_BITS, "an id fits its column");
    ids = keys.newMap();
    this.capacity = capacity;
    this.fingerprint = fingerprint;
    this.share = share;
  }

  /** Brings the tables into the processor's cache at once. A ULR would miss them five times. */
  public void fetch() {
    int sum = ids.fetch(MOST_FETCHED);
    for (int at = 0; at < Math.min(MOST_FETCHED, values.size()); at += VALUES_A_LINE) {
      sum += holders.getInt(at) + (values.get(at) == null ? 0 : 1);
    }
    fetched = sum;
  }

  public T get(int id) {
    return values.get(id - 1);
  }

  public boolean holds(long wanted) {
    int id = ids.get(wanted);
    return id != NONE && !unheld.get(id);
  }

  /** The value with this fingerprint, if any row holds it. */
  public @Nullable T held(long wanted) {
    return holds(wanted) ? known(wanted) : null;
  }

  public Stream<T> held() {
    return IntStream.rangeClosed(1, values.size())
        .filter(id -> !unheld.get(id))
        .mapToObj(this::get);
  }

  /** The value with this fingerprint, unless another has taken its id. */
  public @Nullable T known(long wanted) {
    int id = ids.get(wanted);
    return id == NONE ? null : get(id);
  }

  /** How many more values rows could hold. */
  public int room() {
    return capacity - heldValues;
  }

  /** How many values {@link #acquire} takes beyond its room. */
  public int reserve() {
    return Math.min(capacity / 2, (1 << ID_BITS) - 1 - capacity);
  }

  public boolean hasRoomFor(T value) {
    return values.size() < capacity || !unheld.isEmpty() || find(value) != NONE;
  }

  /** The value's id, which stays its own until a matching {@link #release}. */
  public int acquire(T value) {
    int id = find(value);
    if (id == NONE) {
      check(hasRoomFor(value) || room() > -reserve(), "a catalogue is asked for room first");
      id = unheld.isEmpty() ? append(value) : reuse(unheld.nextSetBit(0), value);
    }
    hold(id);
    return id;
  }

  /** Counts one more row with this id, which may be {@link #NONE}. */
  public void hold(int id) {
    if (id != NONE && addHolders(id, 1) == 1) {
      unheld.clear(id);
      heldValues++;
    }
  }

  public void release(int id) {
    if (id != NONE && addHolders(id, -1) == 0) {
      unheld.set(id);
      heldValues--;
    }
  }

  public void save(Encoder out) {
    out.putAll(values, out::put);
  }

  /** No value is held until the rows have been counted with {@link #hold}. */
  public void load(Decoder in, Function<Decoder, T> each) {
    in.getAll(each).forEach(this::append);
  }

  private int find(T value) {
    return ids.get(fingerprint.applyAsLong(value));
  }

  private int append(T value) {
    values.add(share.apply(value));
    holders.addInt(0);
    int id = values.size();
    unheld.set(id);
    ids.put(fingerprint.applyAsLong(value), id);
    return id;
  }

  private int reuse(int id, T value) {
    ids.remove(fingerprint.applyAsLong(values.set(id - 1, share.apply(value))));
    ids.put(fingerprint.applyAsLong(value), id);
    return id;
  }

  private int addHolders(int id, int change) {
    int count = holders.getInt(id - 1) + change;
    holders.setInt(id - 1, count);
    return count;
  }
}
