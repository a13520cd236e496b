package io.kestrel.udm;

import io.kestrel.aka.HomeKey;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Reveal;
import io.kestrel.udm.http.Problem;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a SUPI or a SUCI (TS 29.571 5.3.2). Ours are all based on an IMSI. */
final class UeIds {
  private static final String SUPI = "imsi-";
  private static final int LEAST_DIGITS = 6;
  private static final int NULL_SCHEME = 0;
  private static final Pattern SUCI =
      Pattern.compile(
          "suci-0-(\\d{3})-(\\d{2,3})-\\d{1,4}-(\\p{XDigit})-(\\d{1,3})-(\\p{XDigit}+)");

  /** A SUCI, whose home network is in the clear. */
  record Suci(String plmn, int scheme, int keyId, String output) {
    boolean isConcealed() {
      return scheme != NULL_SCHEME;
    }

    Reveal reveal() {
      if (scheme > HomeKey.Profile.B.scheme) {
        throw new Problem(501, "UNSUPPORTED_PROTECTION_SCHEME", "the schemes are 0, 1 and 2");
      } else if (keyId > 255) {
        throw unknownKey();
      } else if (output.length() % 2 != 0 || output.length() > 2 * HomeKey.MAX_OUTPUT_BYTES) {
        throw invalidOutput();
      }
      return new Reveal(scheme, keyId, HexFormat.of().parseHex(output));
    }

    long imsi() {
      return imsi(output);
    }

    long imsi(Answer.Revealed revealed) {
      if (!revealed.keyKnown()) {
        throw unknownKey();
      }
      var digits = new StringBuilder();
      for (byte pair : revealed.msin()) {
        digits
            .append(HexFormat.of().toLowHexDigit(pair))
            .append(HexFormat.of().toHighHexDigit(pair));
      }
      String msin = digits.toString();
      return imsi(msin.endsWith("f") ? msin.substring(0, msin.length() - 1) : msin);
    }

    private long imsi(String msin) {
      long imsi = msin.isEmpty() ? Digits.NONE : Digits.pack(plmn + msin);
      if (imsi == Digits.NONE) {
        throw invalidOutput();
      }
      return imsi;
    }
  }

  private UeIds() {}

  static boolean isSuci(String id) {
    return id.startsWith("suci-");
  }

  static Suci suci(String id) {
    Matcher parts = SUCI.matcher(id);
    if (!parts.matches()) {
      throw Problem.incorrect("the SUCI", "suci-0-MCC-MNC-routing-scheme-key-output");
    }
    return new Suci(
        parts.group(1) + parts.group(2),
        Integer.parseInt(parts.group(3), 16),
        Integer.parseInt(parts.group(4)),
        parts.group(5));
  }

  static long imsi(String supi) {
    boolean fits = supi.startsWith(SUPI) && supi.length() >= SUPI.length() + LEAST_DIGITS;
    long imsi = fits ? Digits.pack(supi, SUPI.length(), supi.length()) : Digits.NONE;
    if (imsi == Digits.NONE) {
      throw Problem.incorrect("the SUPI", "imsi- and 6 to 15 digits");
    }
    return imsi;
  }

  static String supi(long imsi) {
    return SUPI + Digits.unpack(imsi);
  }

  private static Problem unknownKey() {
    return new Problem(
        403, "INVALID_HN_PUBLIC_KEY_IDENTIFIER", "no home key has this id and profile");
  }

  private static Problem invalidOutput() {
    return new Problem(403, "INVALID_SCHEME_OUTPUT", "the SUCI holds no MSIN");
  }
}
