package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;

/** A request of a 5G core (TS 29.503). It needs level 9. */
public sealed interface UdmRequest extends ServingRequest {
  long imsi();

  @Override
  default long key() {
    return imsi();
  }

  /** The log holds it as a link carries it, so it takes no added field. */
  sealed interface Write extends UdmRequest, NodeChange {
    Sent sent();

    Write with(Sent other);
  }

  /**
   * What is known of a request's identity and age. 5G guarantees neither.
   *
   * @param requestKey the same in every copy that can be told for one
   * @param ageNanos how long before the call its sender may have sent it first
   */
  record Sent(long requestKey, long ageNanos) implements Encodable {
    /** Older than any request that is protected. */
    public static final long UNKNOWN_AGE = 3_600_000_000_000L;

    /** The log cannot date a request more finely, and a prompt one may take as long. */
    private static final long PROMPT_NANOS = 100_000_000;

    public boolean mayBeACopy() {
      return ageNanos > PROMPT_NANOS;
    }

    public boolean isKnownToBeOlderThan(long nanos) {
      return ageNanos > nanos && ageNanos != UNKNOWN_AGE;
    }

    public Sent olderBy(long nanos) {
      return new Sent(requestKey, Math.min(ageNanos + nanos, UNKNOWN_AGE));
    }

    /** It then yields to all that has followed the entry by which it is dated. */
    public Sent asCopy() {
      return new Sent(requestKey, Math.max(ageNanos, PROMPT_NANOS + 1));
    }

    public Sender by(Host host) {
      return new Sender(host, requestKey, mayBeACopy());
    }

    static Sent decode(Decoder in) {
      return new Sent(in.getLong(), in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      out.putLong(requestKey).putLong(ageNanos);
    }
  }

  /**
   * An AMF's registration for 3GPP access. Answered with {@link ServingAnswer.NodeStored}.
   *
   * @param abroad as {@link ServingNode#visitedPlmn}
   * @param ratRestriction the Access-Restriction-Data bits that bar its ratType
   * @param initial initialRegistrationInd
   * @param dual whether the MME is to stay registered, as it does without N26
   */
  record RegisterAmf(
      long imsi,
      Amf amf,
      int abroad,
      int ratRestriction,
      boolean initial,
      boolean dual,
      RatType radio,
      Sent sent)
      implements Write {
    public RegisterAmf(
        long imsi,
        Amf amf,
        int abroad,
        int ratRestriction,
        boolean initial,
        boolean dual,
        Sent sent) {
      this(imsi, amf, abroad, ratRestriction, initial, dual, RatType.NR, sent);
    }

    @Override
    public Level level() {
      return radio == RatType.NR ? Level.V9 : Level.V10;
    }

    public RegisterAmf by(Amf other) {
      return new RegisterAmf(imsi, other, abroad, ratRestriction, initial, dual, radio, sent);
    }

    @Override
    public RegisterAmf with(Sent other) {
      return new RegisterAmf(imsi, amf, abroad, ratRestriction, initial, dual, radio, other);
    }

    @Override
    public Operation operation() {
      return Operation.REGISTER_AMF;
    }

    public static RegisterAmf decode(Decoder in) {
      long imsi = in.getLong();
      var amf = new Amf(in.getString(), in.getString(), in.getString(), in.getString());
      int abroad = in.getInt();
      int ratRestriction = in.getInt();
      boolean initial = in.getBoolean();
      int last = in.getByte();
      return new RegisterAmf(
          imsi,
          amf,
          abroad,
          ratRestriction,
          initial,
          RatType.flagIn(last),
          RatType.in(last),
          Sent.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      operation()
          .begin(out)
          .putLong(imsi)
          .putString(amf.guami())
          .putString(amf.instanceId())
          .putString(amf.callback())
          .putString(amf.dataCallback())
          .putInt(abroad)
          .putInt(ratRestriction)
          .putBoolean(initial)
          .putByte(radio.beside(dual))
          .put(sent);
    }
  }

  /** An AMF's purgeFlag. Answered with {@link Answer.Done}, unless another AMF is registered. */
  record PurgeAmf(long imsi, String guami, Sent sent) implements Write {
    @Override
    public PurgeAmf with(Sent other) {
      return new PurgeAmf(imsi, guami, other);
    }

    @Override
    public Operation operation() {
      return Operation.PURGE_AMF;
    }

    public static PurgeAmf decode(Decoder in) {
      return new PurgeAmf(in.getLong(), in.getString(), Sent.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi).putString(guami).put(sent);
    }
  }

  /**
   * The registered AMF says where changes of data go. Answered with {@link Answer.Done}. It lasts
   * as long as the registration.
   */
  record Subscribe(long imsi, String instanceId, String callback, Sent sent) implements Write {
    @Override
    public Subscribe with(Sent other) {
      return new Subscribe(imsi, instanceId, callback, other);
    }

    @Override
    public Operation operation() {
      return Operation.SUBSCRIBE_AMF;
    }

    public static Subscribe decode(Decoder in) {
      return new Subscribe(in.getLong(), in.getString(), in.getString(), Sent.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi).putString(instanceId).putString(callback).put(sent);
    }
  }

  /**
   * An SMSF's registration for 3GPP access. Answered with {@link ServingAnswer.NodeStored}.
   *
   * @param number its smsfMAPAddress, or {@link Digits#NONE}
   */
  record RegisterSmsf(long imsi, Host smsf, long number, Sent sent) implements Write {
    @Override
    public RegisterSmsf with(Sent other) {
      return new RegisterSmsf(imsi, smsf, number, other);
    }

    @Override
    public Operation operation() {
      return Operation.REGISTER_SMSF;
    }

    public static RegisterSmsf decode(Decoder in) {
      return new RegisterSmsf(in.getLong(), Host.decode(in), in.getLong(), Sent.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi).put(smsf).putLong(number).put(sent);
    }
  }

  /** Its end, which names no sender. Answered with {@link Answer.Done}. */
  record ReleaseSmsf(long imsi, Sent sent) implements Write {
    @Override
    public ReleaseSmsf with(Sent other) {
      return new ReleaseSmsf(imsi, other);
    }

    @Override
    public Operation operation() {
      return Operation.RELEASE_SMSF;
    }

    public static ReleaseSmsf decode(Decoder in) {
      return new ReleaseSmsf(in.getLong(), Sent.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi).put(sent);
    }
  }

  /**
   * An SMF's pgwFqdn for a DNN. Answered with {@link Answer.Done}. It is stored only if the DNN has
   * {@link Attribute#INTERWORKING}.
   */
  record StoreGateway(long imsi, PdnGateway gateway, Sent sent) implements Write {
    @Override
    public StoreGateway with(Sent other) {
      return new StoreGateway(imsi, gateway, other);
    }

    @Override
    public Operation operation() {
      return Operation.STORE_GATEWAY;
    }

    public static StoreGateway decode(Decoder in) {
      return new StoreGateway(in.getLong(), PdnGateway.decode(in), Sent.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi).put(gateway).put(sent);
    }
  }

  /**
   * Does for one subscriber's AMF what the sweep would do later. Answered with {@link Answer.Done}.
   */
  record Review(long imsi) implements UdmRequest, NodeChange {
    @Override
    public Operation operation() {
      return Operation.REVIEW_AMF;
    }

    public static Review decode(Decoder in) {
      return new Review(in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi);
    }
  }

  /**
   * Answered with {@link ServingAnswer.UdmData}.
   *
   * @param abroad as {@link ServingNode#visitedPlmn}, or {@link #AS_REGISTERED}
   */
  record Read(long imsi, int abroad) implements UdmRequest {
    /** The network of the registered AMF, or else the home network. */
    public static final int AS_REGISTERED = -1;

    @Override
    public Operation operation() {
      return Operation.READ_UDM;
    }

    public static Read decode(Decoder in) {
      return new Read(in.getLong(), in.getInt());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi).putInt(abroad);
    }
  }
}
