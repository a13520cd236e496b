package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;

/**
 * A node that serves a subscriber, beside its MME and its S-CSCF. It came with level 9.
 *
 * @param host for an AMF, see {@link Amf#host}
 * @param number its E.164 number, if its kind has one, or {@link Digits#NONE}. For an AMF, the
 *     network in which the phone roams.
 * @param purged whether an AMF has said that it has dropped the phone
 * @param doubted whether the phone may have left it unseen, as since an old backup or at another
 *     HSS. It then gets every notice, but no answer names it.
 * @param radio that of an AMF's registration, and otherwise NR
 */
public record NodeRegistration(
    Kind kind, Host host, long number, boolean purged, boolean doubted, RatType radio)
    implements Encodable {
  /** A bit beside the kind. */
  private static final int DOUBTED = 1 << 7;

  private static final Kind[] KINDS = Kind.values();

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
    this(kind, host, number, false, false, RatType.NR);
  }

  public static NodeRegistration ofAmf(Amf amf, int abroad) {
    return new NodeRegistration(Kind.AMF, amf.host(), abroad);
  }

  public NodeRegistration withPurged(boolean other) {
    return other == purged ? this : new NodeRegistration(kind, host, number, other, doubted, radio);
  }

  public NodeRegistration withDoubt(boolean other) {
    return other == doubted ? this : new NodeRegistration(kind, host, number, purged, other, radio);
  }

  public NodeRegistration withRadio(RatType other) {
    return other == radio ? this : new NodeRegistration(kind, host, number, purged, doubted, other);
  }

  boolean needsLevel10() {
    return doubted || radio != RatType.NR;
  }

  public static NodeRegistration ofAaa(Host host) {
    return new NodeRegistration(Kind.AAA_SERVER, host, Digits.NONE);
  }

  public static NodeRegistration decode(Decoder in) {
    int first = in.getByte();
    if ((first & ~DOUBTED) >= KINDS.length) {
      throw MalformedException.unknown("kind of node", first);
    }
    Kind kind = KINDS[first & ~DOUBTED];
    Host host = Host.decode(in);
    long number = in.getLong();
    int last = kind == Kind.AMF ? in.getByte() : 0;
    return new NodeRegistration(
        kind, host, number, RatType.flagIn(last), (first & DOUBTED) != 0, RatType.in(last));
  }

  @Override
  public void encode(Encoder out) {
    out.putByte(kind.ordinal() | (doubted ? DOUBTED : 0)).put(host).putLong(number);
    if (kind == Kind.AMF) {
      out.putByte(radio.beside(purged));
    }
  }
}
