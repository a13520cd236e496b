package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Recent;
import java.util.List;

/**
 * A subscriber's one private identity and one implicit registration set (TS 23.003 13.3 to 13.4B).
 * They follow from the IMSI and the number, so no row stores any text.
 */
public record ImsIdentities(long imsi, long msisdn, ImsService.Domains domains)
    implements Encodable {
  private static final Recent<ImsService.Domains> DOMAINS =
      new Recent<>(ImsService.Domains::decode);

  public String privateIdentity() {
    return Digits.unpack(imsi) + "@" + domains.home();
  }

  /** A phone registers by it. It is barred from calls (TS 23.228 E.3.1). */
  public String temporaryIdentity() {
    return "sip:" + privateIdentity();
  }

  /** The default identity is the first. */
  public List<String> publicIdentities() {
    if (msisdn == Digits.NONE) {
      return List.of(temporaryIdentity());
    }
    String number = "+" + Digits.unpack(msisdn);
    return List.of("sip:" + number + "@" + domains.numbers(), "tel:" + number, temporaryIdentity());
  }

  /** These two build no text, since every replica calls them for every request. */
  public boolean isPrivateIdentity(String text) {
    return spells(text, "", imsi, domains.home());
  }

  public boolean isPublicIdentity(String uri) {
    return spells(uri, "sip:", imsi, domains.home())
        || spells(uri, "tel:+", msisdn, "")
        || spells(uri, "sip:+", msisdn, domains.numbers());
  }

  private static boolean spells(String text, String prefix, long digits, String domain) {
    int end = domain.isEmpty() ? text.length() : text.length() - domain.length() - 1;
    return digits != Digits.NONE
        && text.startsWith(prefix)
        && Digits.pack(text, prefix.length(), end) == digits
        && (domain.isEmpty() || (text.charAt(end) == '@' && text.endsWith(domain)));
  }

  static ImsIdentities decode(Decoder in) {
    return new ImsIdentities(in.getLong(), in.getLong(), DOMAINS.get(in));
  }

  @Override
  public void encode(Encoder out) {
    DOMAINS.put(out.putLong(imsi).putLong(msisdn), domains);
  }
}
