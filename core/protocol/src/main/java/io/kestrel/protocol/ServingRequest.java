package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import org.jspecify.annotations.Nullable;

/** A request about the nodes that serve a subscriber. It needs level 9. */
public sealed interface ServingRequest extends Request.Keyed
    permits ServingRequest.NodeChange, ServingRequest.Locate, UdmRequest {
  /** A node's write. The log holds it as a link carries it, so it takes no added field. */
  sealed interface NodeChange extends ServingRequest, Request.Change
      permits RegisterGateway, AssignAaa, UdmRequest.Write, UdmRequest.Review {
    @Override
    default Level level() {
      return Level.V9;
    }
  }

  /**
   * The node that writes, and what is known of its request's age.
   *
   * @param requestKey the same in every copy
   * @param mayBeACopy whether it has the T flag, or was held up on its way
   */
  record Sender(Host host, long requestKey, boolean mayBeACopy) implements Encodable {
    static Sender decode(Decoder in) {
      return new Sender(Host.decode(in), in.getLong(), in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      out.put(host).putLong(requestKey).putBoolean(mayBeACopy);
    }
  }

  /**
   * Sh's PUR for SMSRegistrationInfo. Answered with an {@link ImsAnswer}.
   *
   * @param number the gateway's, or {@link Digits#NONE} to end its registration
   */
  record RegisterGateway(ImsRequest.User user, Sender sender, long number) implements NodeChange {
    @Override
    public long key() {
      return user.imsi();
    }

    @Override
    public Operation operation() {
      return Operation.REGISTER_GATEWAY;
    }

    public static RegisterGateway decode(Decoder in) {
      return new RegisterGateway(ImsRequest.User.decode(in), Sender.decode(in), in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).put(user).put(sender).putLong(number);
    }
  }

  /** What an AAA server wants. The order is part of the formats. */
  enum AaaStep {
    REGISTER,
    READ,
    LEAVE,
    /** A MAR says that the stored server has failed. */
    TAKE_OVER
  }

  /** SWx's SAR. Answered with {@link ServingAnswer.AaaProfile} or an {@link ImsAnswer}. */
  record AssignAaa(long imsi, Sender sender, AaaStep step, @Nullable PdnGateway gateway)
      implements NodeChange {
    public AssignAaa(long imsi, Sender sender, AaaStep step) {
      this(imsi, sender, step, null);
    }

    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return Operation.ASSIGN_AAA;
    }

    public static AssignAaa decode(Decoder in) {
      return new AssignAaa(
          in.getLong(),
          Sender.decode(in),
          in.getEnum(AaaStep.values()),
          in.getBoolean() ? PdnGateway.decode(in) : null);
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi).put(sender).putEnum(step).putOptional(gateway);
    }
  }

  /**
   * What makes a {@link Request.Authenticate} a MAR of SWx.
   *
   * @param accessNetwork the ANID for EAP-AKA', or empty for EAP-AKA
   * @param takesOver whether it has AAA-Failure-Indication
   */
  record Eap(Sender sender, String accessNetwork, boolean roaming, boolean takesOver)
      implements Encodable {
    public static final int MAX_ACCESS_NETWORK = 253;

    public static Eap decode(Decoder in) {
      return new Eap(Sender.decode(in), in.getString(), in.getBoolean(), in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      out.put(sender).putString(accessNetwork).putBoolean(roaming).putBoolean(takesOver);
    }
  }

  /**
   * RIR. Answered with {@link ServingAnswer.Located}. The MSISDN is checked as in {@link
   * Request.RouteSms}.
   */
  record Locate(long imsi, long msisdn) implements ServingRequest {
    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return Operation.RIR;
    }

    static Locate decode(Decoder in) {
      return new Locate(in.getLong(), in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi).putLong(msisdn);
    }
  }
}
