package io.kestrel.udm;

import io.kestrel.protocol.Syntax;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Which bits of Access-Restriction-Data (TS 29.272 7.3.31) deny which RatType of TS 29.571. */
final class RatTypes {
  private static final Map<String, Integer> DENIED_BY =
      new TreeMap<>(
          Map.of(
              "NR", Syntax.RATS.bitsOf("nr"),
              "NR_REDCAP", Syntax.RATS.bitsOf("nr,nr-redcap"),
              "NR_EREDCAP", Syntax.RATS.bitsOf("nr,nr-eredcap"),
              "NR_LEO", Syntax.RATS.bitsOf("nr-leo"),
              "NR_MEO", Syntax.RATS.bitsOf("nr-meo"),
              "NR_GEO", Syntax.RATS.bitsOf("nr-geo"),
              "NR_OTHER_SAT", Syntax.RATS.bitsOf("nr-othersat"),
              "EUTRA", Syntax.RATS.bitsOf("wb-eutran,wb-eutran-except-lte-m"),
              "NBIOT", Syntax.RATS.bitsOf("nb-iot"),
              "LTE-M", Syntax.RATS.bitsOf("wb-eutran,lte-m")));

  private RatTypes() {}

  static int restrictionsOf(String ratType) {
    return DENIED_BY.getOrDefault(ratType, 0);
  }

  static List<String> deniedBy(int restrictions) {
    return DENIED_BY.keySet().stream()
        .filter(rat -> (restrictionsOf(rat) & restrictions) != 0)
        .toList();
  }
}
