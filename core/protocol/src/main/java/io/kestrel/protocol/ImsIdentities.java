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

  /** The key of a private identity, or of a temporary public one, in canonical form. */
  public static long keyByImsi(long imsi, String identity) {
    return Hashes.mix(imsi) + domainKey(identity);
  }

  /** The same for a number's SIP or tel URI. */
  public static long keyByNumber(long msisdn, String identity) {
    return Hashes.mix(~msisdn) + domainKey(identity);
  }

  public boolean isPrivateIdentity(long key) {
    return key == Hashes.mix(imsi) + domains.homeKey();
  }

  public boolean isPublicIdentity(long key) {
    long domain = key - Hashes.mix(~msisdn);
    return isPrivateIdentity(key)
        || (msisdn != Digits.NONE && (domain == 0 || domain == domains.numbersKey()));
  }

  /** FNV-1a of the text from the @ on, or 0 without one. The log holds it, so it never changes. */
  static long domainKey(String identity) {
    int start = identity.indexOf('@');
    if (start < 0) {
      return 0;
    }
    long hash = 0xcbf29ce484222325L;
    for (int i = start; i < identity.length(); i++) {
      hash = (hash ^ identity.charAt(i)) * 0x100000001b3L;
    }
    return hash;
  }

  static ImsIdentities decode(Decoder in) {
    return new ImsIdentities(in.getLong(), in.getLong(), DOMAINS.get(in));
  }

  @Override
  public void encode(Encoder out) {
    DOMAINS.put(out.putLong(imsi).putLong(msisdn), domains);
  }
}
