package io.kestrel.agent.app.ims;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsIdentities;
import io.kestrel.protocol.ImsRequest;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A SIP or tel URI in canonical form (TS 29.228 6), with the IMSI or the number that it has. One
 * that can be no subscriber's has neither.
 */
public record PublicIdentity(String canonical, long imsi, long msisdn) {
  static final PublicIdentity ABSENT = new PublicIdentity("", Digits.NONE, Digits.NONE);

  private static final PublicIdentity FOREIGN = new PublicIdentity("?", Digits.NONE, Digits.NONE);
  private static final Pattern TEL = Pattern.compile("tel:\\+([-.()0-9]+)(?:;.*)?");
  private static final Pattern SIP =
      Pattern.compile("sip:(\\+|%2b)?([-.()0-9]+)(?:;[^@]*)?@([^;?]+)(?:[;?].*)?");

  /** RFC 3966 5.1.1. */
  private static final Pattern VISUAL_SEPARATORS = Pattern.compile("[-.()]");

  static PublicIdentity ofNumber(long msisdn) {
    return new PublicIdentity("tel:+" + Digits.unpack(msisdn), Digits.NONE, msisdn);
  }

  long key() {
    if (canonical.isEmpty()) {
      return ImsRequest.User.ABSENT;
    }
    return imsi == Digits.NONE
        ? ImsIdentities.keyByNumber(msisdn, canonical)
        : ImsIdentities.keyByImsi(imsi, canonical);
  }

  public static PublicIdentity parse(String uri) {
    String lower = uri.toLowerCase(Locale.ROOT);
    PublicIdentity plain = asItStands(lower);
    if (plain != null) {
      return plain;
    }
    Matcher sip = SIP.matcher(lower);
    if (sip.matches()) {
      String domain = "@" + sip.group(3);
      return sip.group(1) == null
          ? new PublicIdentity(
              "sip:" + sip.group(2) + domain, Digits.pack(sip.group(2)), Digits.NONE)
          : ofNumber("sip:+", sip.group(2), domain);
    }
    Matcher tel = TEL.matcher(lower);
    return tel.matches() ? ofNumber("tel:+", tel.group(1), "") : FOREIGN;
  }

  /** Nearly all come in canonical form, and need no pattern. */
  private static @Nullable PublicIdentity asItStands(String uri) {
    boolean sip = uri.startsWith("sip:");
    int end = sip ? uri.indexOf('@') : uri.length();
    long imsi = sip ? Digits.pack(uri, "sip:".length(), end) : Digits.NONE;
    long msisdn =
        uri.startsWith(sip ? "sip:+" : "tel:+")
            ? Digits.pack(uri, "tel:+".length(), end)
            : Digits.NONE;
    return imsi == msisdn || uri.indexOf(';') >= 0 || uri.indexOf('?') >= 0
        ? null
        : new PublicIdentity(uri, imsi, msisdn);
  }

  private static PublicIdentity ofNumber(String prefix, String number, String suffix) {
    String digits = VISUAL_SEPARATORS.matcher(number).replaceAll("");
    return new PublicIdentity(prefix + digits + suffix, Digits.NONE, Digits.pack(digits));
  }
}
