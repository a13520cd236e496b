package io.kestrel.state.table;

import static io.kestrel.codec.Invariant.check;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  private static final int IDS_A_LINE = 16;
  private static final int IDS_A_LOOK_UP = 4 * IDS_A_LINE;

  private final int capacity;
  private final ToLongFunction<T> fingerprint;
  private final UnaryOperator<T> share;
  private final BitSet unheld = new BitSet();
  private final PeerKeys.Ids ids;

  // By id. A ULR reads both twice, so they are plain arrays.
  private Encodable[] values = new Encodable[1];
  private int[] holders = new int[1];

  private int size;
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

  @SuppressWarnings("unchecked")
  public T get(int id) {
    return (T) Objects.requireNonNull(values[id]);
  }

  /**
   * So many look-ups in a row are about to come. Once they would miss the cache for a good part of
   * its arrays, it reads those through, which is several times faster for each line.
   */
  public void expect(int lookUps) {
    if (lookUps == 1 + size / IDS_A_LOOK_UP) {
      int sum = ids.fetch();
      for (int id = 0; id <= size; id += IDS_A_LINE) {
        sum += holders[id] + (values[id] == null ? 0 : 1);
      }
      fetched = sum;
    }
  }

  public boolean holds(long wanted) {
    return heldId(wanted) != NONE;
  }

  /** The id of the value with this fingerprint if any row holds it, or else {@link #NONE}. */
  public int heldId(long wanted) {
    int id = idOf(wanted);
    return isHeld(id) ? id : NONE;
  }

  public boolean isHeld(int id) {
    return heldValues == size
        ? id != NONE
        : holders[id] > 0; // Usually all are, and no array is read.
  }

  /** The id of the value with this fingerprint, or {@link #NONE} if another has taken it. */
  public int idOf(long wanted) {
    return ids.get(wanted);
  }

  public Stream<T> held() {
    return IntStream.rangeClosed(1, size).filter(id -> !unheld.get(id)).mapToObj(this::get);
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
    return size < capacity || !unheld.isEmpty() || find(value) != NONE;
  }

  /** Whether an unequal value has this one's fingerprint, so that it would be taken for that. */
  public boolean wouldMistake(T value) {
    int id = find(value);
    return id != NONE && !get(id).equals(value);
  }

  /** The value's id, which stays its own until a matching {@link #release}. */
  public int acquire(T value) {
    int id = find(value);
    if (id == NONE) {
      check(hasRoomFor(value) || room() > -reserve(), "a catalogue is asked for room first");
      id = unheld.isEmpty() ? append(value) : reuse(unheld.nextSetBit(0), value);
    }
    return hold(id);
  }

  /** Counts one more row with this id, which may be {@link #NONE}, and returns it. */
  public int hold(int id) {
    if (id != NONE && ++holders[id] == 1) {
      unheld.clear(id);
      heldValues++;
    }
    return id;
  }

  public void release(int id) {
    if (id != NONE && --holders[id] == 0) {
      unheld.set(id);
      heldValues--;
    }
  }

  public void save(Encoder out) {
    out.putAll(Arrays.asList(values).subList(1, size + 1), out::put);
  }

  /** No value is held until the rows have been counted with {@link #hold}. */
  public void load(Decoder in, Function<Decoder, T> each) {
    in.getAll(each).forEach(this::append);
  }

  private int find(T value) {
    return ids.get(fingerprint.applyAsLong(value));
  }

  private int append(T value) {
    int id = ++size;
    if (id == values.length) {
      values = Arrays.copyOf(values, 2 * id);
      holders = Arrays.copyOf(holders, 2 * id);
    }
    values[id] = share.apply(value);
    unheld.set(id);
    ids.put(fingerprint.applyAsLong(value), id);
    return id;
  }

  private int reuse(int id, T value) {
    ids.remove(fingerprint.applyAsLong(get(id)));
    values[id] = share.apply(value);
    ids.put(fingerprint.applyAsLong(value), id);
    return id;
  }
}
