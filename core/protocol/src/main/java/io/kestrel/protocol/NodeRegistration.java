package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/**
 * A node that serves a subscriber, beside its MME and its S-CSCF. It came with level 9.
 *
 * @param number its E.164 number, if its kind has one, or {@link Digits#NONE}
 */
public record NodeRegistration(Kind kind, Host host, long number) implements Encodable {
  /** A subscriber has at most one of each. The order is part of the formats. */
  public enum Kind {
    /** It delivers texts over the IMS (TS 23.204). */
    IP_SM_GW,
    /** It admits the phone over Wi-Fi (TS 29.273). */
    AAA_SERVER
  }

  public static NodeRegistration ofAaa(Host host) {
    return new NodeRegistration(Kind.AAA_SERVER, host, Digits.NONE);
  }

  public static NodeRegistration decode(Decoder in) {
    return new NodeRegistration(in.getEnum(Kind.values()), Host.decode(in), in.getLong());
  }

  @Override
  public void encode(Encoder out) {
    out.putEnum(kind).put(host).putLong(number);
  }
}
