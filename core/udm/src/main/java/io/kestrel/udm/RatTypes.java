package io.kestrel.udm;

import io.kestrel.protocol.Syntax;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Which bits of Access-Restriction-Data (TS 29.272 7.3.31) deny which RatType of TS 29.571. */
final class RatTypes {
  private static final Map<String, Integer> DENIED_BY =
      new TreeMap<>(
          Map.ofEntries(
              denied("NR", "nr"),
              denied("NR_U", "nr"),
              denied("NR_REDCAP", "nr,nr-redcap"),
              denied("NR_EREDCAP", "nr,nr-eredcap"),
              denied("NR_LEO", "nr-leo"),
              denied("NR_MEO", "nr-meo"),
              denied("NR_GEO", "nr-geo"),
              denied("NR_OTHER_SAT", "nr-othersat"),
              denied("EUTRA", "wb-eutran,wb-eutran-except-lte-m"),
              denied("NBIOT", "nb-iot"),
              denied("LTE-M", "wb-eutran,lte-m")));

  private RatTypes() {}

  static int restrictionsOf(String ratType) {
    return DENIED_BY.getOrDefault(ratType, 0);
  }

  static List<String> deniedBy(int restrictions) {
    return DENIED_BY.keySet().stream()
        .filter(rat -> (restrictionsOf(rat) & restrictions) != 0)
        .toList();
  }

  private static Map.Entry<String, Integer> denied(String ratType, String by) {
    return Map.entry(ratType, Syntax.RATS.bitsOf(by));
  }
}
