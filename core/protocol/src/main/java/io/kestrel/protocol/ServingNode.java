package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/**
 * An MME, as a ULR showed it. Many subscribers share one, so none of this costs a row or a log
 * entry anything.
 *
 * @param smsNumber its MME-Number-for-MT-SMS, or {@link Digits#NONE} if it is not registered for
 *     SMS
 * @param features the {@link TariffFeatures} that it announced; none before level 7
 * @param visitedPlmn a roamer's MCC and MNC as {@link Digits}, from level 7 on; else {@link
 *     #NO_PLMN}
 */
public record ServingNode(Host host, long smsNumber, int features, int visitedPlmn)
    implements Encodable {
  public static final int NO_PLMN = 0;

  /** For a field that is yet to be filled. */
  public static final ServingNode NOBODY = new ServingNode(new Host("", ""), Digits.NONE);

  /** It and the features lie above the number's digits, where level 6 has zeros. */
  private static final long PLMN_FOLLOWS = 1L << Digits.BITS + TariffFeatures.BITS;

  private static final long FEATURES = PLMN_FOLLOWS - (1L << Digits.BITS);

  public ServingNode(Host host, long smsNumber) {
    this(host, smsNumber, TariffFeatures.NONE, NO_PLMN);
  }

  public ServingNode withSmsNumber(long other) {
    return other == smsNumber ? this : new ServingNode(host, other, features, visitedPlmn);
  }

  /** Stands for all of it. */
  public long fingerprint() {
    return host.fingerprint() + packed() + (visitedPlmn == NO_PLMN ? 0 : Hashes.mix(visitedPlmn));
  }

  public static ServingNode decode(Decoder in) {
    Host host = Host.decode(in);
    long packed = in.getLong();
    return host.asMme(
        packed & ~(FEATURES | PLMN_FOLLOWS),
        (int) ((packed & FEATURES) >>> Digits.BITS),
        (packed & PLMN_FOLLOWS) == 0 ? NO_PLMN : in.getInt());
  }

  @Override
  public void encode(Encoder out) {
    out.put(host).putLong(packed());
    if (visitedPlmn != NO_PLMN) {
      out.putInt(visitedPlmn);
    }
  }

  private long packed() {
    return smsNumber | (long) features << Digits.BITS | (visitedPlmn == NO_PLMN ? 0 : PLMN_FOLLOWS);
  }
}
