package io.kestrel.state.entry;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A replica's state in brief: a sum for each kind of chunk in its snapshot. */
public record Sums(SortedMap<Integer, Integer> byKind) implements Encodable {
  /** The kinds that tell a developer where to look. */
  public List<Integer> kindsUnlike(Sums other) {
    return Stream.concat(byKind.keySet().stream(), other.byKind.keySet().stream())
        .filter(kind -> !Objects.equals(byKind.get(kind), other.byKind.get(kind)))
        .distinct()
        .toList();
  }

  public static Sums decode(Decoder in) {
    SortedMap<Integer, Integer> byKind = new TreeMap<>();
    in.getAll(one -> Map.entry(one.getByte(), one.getInt()))
        .forEach(one -> byKind.put(one.getKey(), one.getValue()));
    return new Sums(byKind);
  }

  @Override
  public void encode(Encoder out) {
    out.putAll(
        List.copyOf(byKind.entrySet()), one -> out.putByte(one.getKey()).putInt(one.getValue()));
  }
}
