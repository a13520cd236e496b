package io.kestrel.api;

import io.kestrel.protocol.Digits;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The field {@code withheld} of an answer: the IMSIs whose present state a bug keeps from it. */
public final class WithheldImsis {
  private WithheldImsis() {}

  /** Null leaves the field out. */
  public static @Nullable List<String> of(Collection<Long> imsis) {
    return imsis.isEmpty() ? null : imsis.stream().map(Digits::unpack).distinct().sorted().toList();
  }

  public static List<String> in(@Nullable List<String> field) {
    return field == null ? List.of() : field;
  }

  public static String warning(String imsi) {
    return imsi
        + " is left out, since a bug withholds its present state: see 'hss partition faults'.";
  }
}
