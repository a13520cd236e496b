package io.kestrel.state.entry;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The nodes of one site that may be giving vectors on each half of its INDs. A node's name is its
 * id. Level 7 stored only a bit for the id modulo 32, and a negative name stands for such a bit.
 */
public record Issuers(List<Integer> even, List<Integer> odd) {
  /** No lane has said so yet, as before level 7. */
  public static final Issuers UNKNOWN = new Issuers(List.of(), List.of());

  public static int nameOf(int id, Level level) {
    return level.atLeast(Level.V8) ? id : ~(id % Integer.SIZE);
  }

  public static boolean mayName(int name, int id) {
    return name == id || name == nameOf(id, Level.V7);
  }

  /** The names on the half that this count of restarts selects. */
  public List<Integer> on(int restarts) {
    return restarts % 2 == 0 ? even : odd;
  }

  public Issuers with(int name, int restarts) {
    List<Integer> names = Stream.concat(on(restarts).stream(), Stream.of(name)).toList();
    return restarts % 2 == 0 ? new Issuers(names, odd) : new Issuers(even, names);
  }

  public Issuers only(IntPredicate kept) {
    return new Issuers(
        even.stream().filter(kept::test).toList(), odd.stream().filter(kept::test).toList());
  }

  /** Whether this is the one name, and is on that half. */
  public boolean isJust(int name, int restarts) {
    return on(restarts + 1).isEmpty()
        && on(restarts).size() == 1
        && on(restarts).getFirst() == name;
  }

  public static Issuers decode(Decoder in, Level level) {
    return level.atLeast(Level.V7)
        ? new Issuers(decodeHalf(in, level), decodeHalf(in, level))
        : UNKNOWN;
  }

  public Encoder encode(Encoder out, Level level) {
    for (List<Integer> names : List.of(even, odd)) {
      if (level.atLeast(Level.V8)) {
        out.putAll(names, out::putInt);
      } else if (level.atLeast(Level.V7)) {
        out.putInt(names.stream().mapToInt(name -> 1 << ~name).sum());
      }
    }
    return out;
  }

  private static List<Integer> decodeHalf(Decoder in, Level level) {
    if (level.atLeast(Level.V8)) {
      return in.getAll(Decoder::getInt);
    }
    int bits = in.getInt();
    return IntStream.range(0, Integer.SIZE)
        .filter(bit -> (bits & 1 << bit) != 0)
        .mapToObj(bit -> ~bit)
        .toList();
  }
}
