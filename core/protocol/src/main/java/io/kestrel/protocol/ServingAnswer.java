package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import org.jspecify.annotations.Nullable;

/** The answers that came with {@link ServingRequest}. */
public sealed interface ServingAnswer extends Answer.OfNodes {
  /** An MME that has purged the phone counts as none. */
  record Located(long imsi, long msisdn, @Nullable Host mme, @Nullable Host aaaServer)
      implements ServingAnswer {
    static final int TAG = 230;

    static Located decode(Decoder in) {
      return new Located(
          in.getLong(),
          in.getLong(),
          in.getBoolean() ? Host.decode(in) : null,
          in.getBoolean() ? Host.decode(in) : null);
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(TAG).putLong(imsi).putLong(msisdn).putOptional(mme).putOptional(aaaServer);
    }
  }

  /** A text goes to an IP-SM-GW. The other fields are as in {@link Answer.SmsRoute}. */
  record ViaGateway(
      long imsi, long msisdn, NodeRegistration gateway, int mwdStatus, int mpsPriority)
      implements ServingAnswer {
    static final int TAG = 231;

    static ViaGateway decode(Decoder in) {
      return new ViaGateway(
          in.getLong(), in.getLong(), NodeRegistration.decode(in), in.getByte(), in.getByte());
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(TAG)
          .putLong(imsi)
          .putLong(msisdn)
          .put(gateway)
          .putByte(mwdStatus)
          .putByte(mpsPriority);
    }
  }

  /** A 5G node is registered. It is {@code created} unless it has replaced one, or itself. */
  record NodeStored(boolean created) implements ServingAnswer {
    static final int TAG = 241;

    @Override
    public void encode(Encoder out) {
      out.putByte(TAG).putBoolean(created);
    }
  }

  /** The subscription as a 5G core in one network is to have it, and the nodes that serve it. */
  record UdmData(
      Subscription subscription, @Nullable NodeRegistration amf, @Nullable NodeRegistration smsf)
      implements ServingAnswer {
    static final int TAG = 242;

    static UdmData decode(Decoder in) {
      return new UdmData(
          Subscription.decode(in.getSized()),
          in.getBoolean() ? NodeRegistration.decode(in) : null,
          in.getBoolean() ? NodeRegistration.decode(in) : null);
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(TAG).putSized(subscription).putOptional(amf).putOptional(smsf);
    }
  }

  /** A text goes to an SMSF, or to the MME beside it. See {@link Answer.SmsRoute}. */
  record ViaSmsf(
      long imsi,
      long msisdn,
      NodeRegistration smsf,
      @Nullable ServingNode mme,
      int mwdStatus,
      int mpsPriority)
      implements ServingAnswer {
    static final int TAG = 243;

    static ViaSmsf decode(Decoder in) {
      return new ViaSmsf(
          in.getLong(),
          in.getLong(),
          NodeRegistration.decode(in),
          in.getBoolean() ? ServingNode.decode(in) : null,
          in.getByte(),
          in.getByte());
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(TAG)
          .putLong(imsi)
          .putLong(msisdn)
          .put(smsf)
          .putOptional(mme)
          .putByte(mwdStatus)
          .putByte(mpsPriority);
    }
  }

  record AaaProfile(Subscription subscription) implements ServingAnswer {
    static final int TAG = 232;

    @Override
    public void encode(Encoder out) {
      out.putByte(TAG).put(subscription);
    }
  }
}
