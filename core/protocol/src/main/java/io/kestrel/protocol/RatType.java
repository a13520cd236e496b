package io.kestrel.protocol;

import io.kestrel.codec.MalformedException;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The radio of an AMF's registration (TS 29.571). The order is part of the formats, and all but the
 * first need level 10.
 */
public enum RatType {
  NR,
  EUTRA,
  WLAN,
  VIRTUAL,
  NBIOT,
  WIRELINE,
  WIRELINE_CABLE,
  WIRELINE_BBF,
  LTE_M,
  NR_U,
  EUTRA_U,
  TRUSTED_N3GA,
  TRUSTED_WLAN,
  UTRA,
  GERA,
  NR_LEO,
  NR_MEO,
  NR_GEO,
  NR_OTHER_SAT,
  NR_REDCAP,
  NR_EREDCAP,
  WB_E_UTRAN_LEO,
  WB_E_UTRAN_MEO,
  WB_E_UTRAN_GEO,
  WB_E_UTRAN_OTHERSAT,
  NB_IOT_LEO,
  NB_IOT_MEO,
  NB_IOT_GEO,
  NB_IOT_OTHERSAT,
  LTE_M_LEO,
  LTE_M_MEO,
  LTE_M_GEO,
  LTE_M_OTHERSAT;

  private static final RatType[] ALL = values();
  private static final Map<String, RatType> BY_TEXT =
      Stream.of(ALL).collect(Collectors.toUnmodifiableMap(RatType::text, each -> each));

  /** Later releases of the standard may add any name, which counts as NR. */
  public static RatType of(String text) {
    return BY_TEXT.getOrDefault(text, NR);
  }

  public String text() {
    return this == LTE_M ? "LTE-M" : name();
  }

  /** It shares a byte that had only a flag before level 10. */
  int beside(boolean flag) {
    return ordinal() << 1 | (flag ? 1 : 0);
  }

  static boolean flagIn(int shared) {
    return (shared & 1) != 0;
  }

  static RatType in(int shared) {
    if (shared >> 1 >= ALL.length) {
      throw MalformedException.unknown("radio", shared >> 1);
    }
    return ALL[shared >> 1];
  }
}
