package io.kestrel.api;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Visit;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts of a {@link Visit} as the API shows them. Each is null if it is not known. */
final class Visits {
  private static final List<String> ORBITS = List.of("-leo", "-meo", "-geo", "-othersat");

  private Visits() {}

  static @Nullable String time(long visit) {
    return Visit.epochSecond(visit) == 0
        ? null
        : Instant.ofEpochSecond(Visit.epochSecond(visit)).toString();
  }

  static @Nullable String plmn(long visit) {
    return Visit.plmn(visit) == Digits.NONE ? null : Digits.unpack(Visit.plmn(visit));
  }

  /** TS 29.212 5.3.31, by the names under which a profile denies them. */
  static @Nullable String rat(long visit) {
    int type = visit == Visit.NONE ? Visit.NO_RAT : Visit.ratType(visit);
    return switch (type) {
      case Visit.NO_RAT -> null;
      case 1000 -> "utran";
      case 1001 -> "geran";
      case 1002 -> "gan";
      case 1003 -> "i-hspa";
      case 1004 -> "wb-eutran";
      case 1005 -> "nb-iot";
      case 1006 -> "nr";
      case 1007 -> "lte-m";
      case 1011, 1012, 1013, 1014 -> "wb-eutran" + ORBITS.get(type - 1011);
      case 1021, 1022, 1023, 1024 -> "nb-iot" + ORBITS.get(type - 1021);
      case 1031, 1032, 1033, 1034 -> "lte-m" + ORBITS.get(type - 1031);
      default -> Integer.toString(type);
    };
  }
}
