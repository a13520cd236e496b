package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;

/** What a CSCF asks (TS 29.228 6). It is answered with an {@link ImsAnswer}, and needs level 7. */
public sealed interface ImsRequest extends Request.Keyed {

  /** The most characters of an identity or a name. */
  int MAX_TEXT = 320;

  User user();

  @Override
  default long key() {
    return user().imsi();
  }

  /** A request that writes. The log holds it as a link carries it, so it takes no added field. */
  sealed interface ImsChange extends ImsRequest, Request.Change {
    @Override
    default Level level() {
      return Level.V7;
    }
  }

  /** The identities that a request has, in canonical form. One that it lacks is empty. */
  record User(long imsi, String privateIdentity, String publicIdentity) implements Encodable {
    static User decode(Decoder in) {
      return new User(in.getLong(), in.getString(), in.getString());
    }

    @Override
    public void encode(Encoder out) {
      out.putLong(imsi).putString(privateIdentity).putString(publicIdentity);
    }
  }

  /** User-Authorization-Type (TS 29.229 6.3.24), in the order of its values. */
  enum AuthorizationType {
    REGISTRATION,
    DE_REGISTRATION,
    REGISTRATION_AND_CAPABILITIES
  }

  /** Server-Assignment-Type (TS 29.229 6.3.15), in the order of its values. */
  enum AssignmentType {
    NO_ASSIGNMENT,
    REGISTRATION,
    RE_REGISTRATION,
    UNREGISTERED_USER,
    TIMEOUT_DEREGISTRATION,
    USER_DEREGISTRATION,
    TIMEOUT_DEREGISTRATION_STORE_SERVER_NAME,
    USER_DEREGISTRATION_STORE_SERVER_NAME,
    ADMINISTRATIVE_DEREGISTRATION,
    AUTHENTICATION_FAILURE,
    AUTHENTICATION_TIMEOUT,
    DEREGISTRATION_TOO_MUCH_DATA;

    public boolean asksForProfile() {
      return compareTo(UNREGISTERED_USER) <= 0;
    }

    public boolean isDeregistration() {
      return !asksForProfile() && this != AUTHENTICATION_FAILURE && this != AUTHENTICATION_TIMEOUT;
    }
  }

  /** UAR. */
  record Authorize(User user, AuthorizationType type, String visitedNetwork, boolean emergency)
      implements ImsRequest {
    @Override
    public Operation operation() {
      return Operation.UAR;
    }

    static Authorize decode(Decoder in) {
      return new Authorize(
          User.decode(in), in.getEnum(AuthorizationType.values()), in.getString(), in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      operation()
          .begin(out)
          .put(user)
          .putEnum(type)
          .putString(visitedNetwork)
          .putBoolean(emergency);
    }
  }

  /** LIR. */
  record Locate(User user, boolean originating) implements ImsRequest {
    @Override
    public Operation operation() {
      return Operation.LIR;
    }

    static Locate decode(Decoder in) {
      return new Locate(User.decode(in), in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).put(user).putBoolean(originating);
    }
  }

  /**
   * MAR.
   *
   * @param resynchronisation RAND then AUTS, or empty
   * @param leastSeq 0 from an agent. The shard sets it, if the AUTS shows a card that is ahead.
   */
  record Challenge(
      User user, Scscf scscf, boolean retransmitted, byte[] resynchronisation, long leastSeq)
      implements ImsChange {
    /** All sites share it, since the log hands out its SEQs. */
    public static final int IND = 31;

    public boolean resynchronises() {
      return resynchronisation.length > 0;
    }

    public Challenge from(long seq) {
      return new Challenge(user, scscf, retransmitted, resynchronisation, seq);
    }

    @Override
    public Operation operation() {
      return Operation.MAR;
    }

    public static Challenge decode(Decoder in) {
      return new Challenge(
          User.decode(in), Scscf.decode(in), in.getBoolean(), in.getBytes(), in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      operation()
          .begin(out)
          .put(user)
          .put(scscf)
          .putBoolean(retransmitted)
          .putBytes(resynchronisation)
          .putLong(leastSeq);
    }
  }

  /** SAR. */
  record Assign(User user, Scscf scscf, boolean retransmitted, AssignmentType type)
      implements ImsChange {
    @Override
    public Operation operation() {
      return Operation.SAR;
    }

    public static Assign decode(Decoder in) {
      return new Assign(
          User.decode(in), Scscf.decode(in), in.getBoolean(), in.getEnum(AssignmentType.values()));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).put(user).put(scscf).putBoolean(retransmitted).putEnum(type);
    }
  }

  /**
   * An S-CSCF cannot take a pushed profile, so its phone must register anew (TS 29.228 6.2.2.1).
   * Answered with {@link Answer.Done}.
   */
  record Unassign(long imsi, long hostKey) implements ImsChange {
    @Override
    public User user() {
      return new User(imsi, "", "");
    }

    @Override
    public Operation operation() {
      return Operation.UNASSIGN;
    }

    public static Unassign decode(Decoder in) {
      return new Unassign(in.getLong(), in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi).putLong(hostKey);
    }
  }
}
