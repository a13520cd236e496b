package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/**
 * A node that serves a subscriber, beside its MME and its S-CSCF. It came with level 9.
 *
 * @param host for an AMF, see {@link Amf#host}
 * @param number its E.164 number, if its kind has one, or {@link Digits#NONE}. For an AMF, the
 *     network in which the phone roams.
 * @param purged whether an AMF has said that it has dropped the phone
 */
public record NodeRegistration(Kind kind, Host host, long number, boolean purged)
    implements Encodable {
  /** A subscriber has at most one of each. The order is part of the formats. */
  public enum Kind {
    /** It delivers texts over the IMS (TS 23.204). */
    IP_SM_GW,
    /** It admits the phone over Wi-Fi (TS 29.273). */
    AAA_SERVER,
    /** It serves the phone on 5G's own radio (TS 29.503 5.3.2.2.2). */
    AMF,
    /** It delivers texts on 5G. */
    SMSF;

    /** Whether two hosts of this kind count as one node. */
    public boolean isSame(Host one, Host other) {
      return one.key() == other.key() || (this == AMF && Amf.of(one).isSame(Amf.of(other)));
    }
  }

  public NodeRegistration(Kind kind, Host host, long number) {
    this(kind, host, number, false);
  }

  public static NodeRegistration ofAmf(Amf amf, int abroad) {
    return new NodeRegistration(Kind.AMF, amf.host(), abroad);
  }

  public NodeRegistration withPurged(boolean other) {
    return other == purged ? this : new NodeRegistration(kind, host, number, other);
  }

  public static NodeRegistration ofAaa(Host host) {
    return new NodeRegistration(Kind.AAA_SERVER, host, Digits.NONE);
  }

  public static NodeRegistration decode(Decoder in) {
    Kind kind = in.getEnum(Kind.values());
    return new NodeRegistration(
        kind, Host.decode(in), in.getLong(), kind == Kind.AMF && in.getBoolean());
  }

  @Override
  public void encode(Encoder out) {
    out.putEnum(kind).put(host).putLong(number);
    if (kind == Kind.AMF) {
      out.putBoolean(purged);
    }
  }
}
