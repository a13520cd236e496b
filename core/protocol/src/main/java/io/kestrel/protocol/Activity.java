package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;

/**
 * What customer care asks about a subscriber. It is kept from level 7 on.
 *
 * @param device the last IMEI and software version, as digits behind a 1; or {@link Digits#NONE}
 * @param visit the {@link Visit} of the last ULR that succeeded
 * @param denial one or none
 */
public record Activity(long device, long visit, List<Denial> denial) implements Encodable {
  public static final Activity NONE = new Activity(Digits.NONE, Visit.NONE, List.of());

  /**
   * The last AIR or ULR that the subscription refused.
   *
   * @param mme one or none
   */
  public record Denial(Refusal reason, long visit, List<Host> mme) {}

  static Activity decode(Decoder in) {
    return new Activity(
        in.getLong(),
        in.getLong(),
        in.getAll(one ->
            new Denial(one.getEnum(Refusal.values()), one.getLong(), one.getAll(Host::decode))));
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(device)
        .putLong(visit)
        .putAll(
            denial, one -> out.putEnum(one.reason).putLong(one.visit).putAll(one.mme, out::put));
  }
}
