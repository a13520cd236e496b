package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import java.util.List;

/**
 * What a CSCF (TS 29.228 6) or an application server (TS 29.328 6) asks. It is answered with an
 * {@link Answer.Ims}, and needs level 7.
 */
public sealed interface ImsRequest extends Request.Keyed {

  /** The most characters of an identity or a name. */
  int MAX_TEXT = 320;

  User user();

  @Override
  default long key() {
    return user().imsi();
  }

  /** A request that only reads. */
  sealed interface Query extends ImsRequest {}

  /** A request that writes. The log holds it as a link carries it, so it takes no added field. */
  sealed interface ImsChange extends ImsRequest, Request.Change {
    @Override
    default Level level() {
      return user().namesRequest() ? Level.V8 : Level.V7;
    }
  }

  /** A MAR or a SAR. */
  sealed interface FromScscf extends ImsChange {
    /** In place of the S-CSCF of an abridged request. */
    Scscf STORED = new Scscf("", new Host("", ""));

    Scscf scscf();

    /**
     * 0 from an agent. Otherwise the request is abridged for the log: it leaves out what the
     * subscriber's row has said since this entry, and holds only while that is the row's last.
     */
    long asOfIndex();

    FromScscf by(Scscf sender, long index);
  }

  private static Scscf decodeSender(Decoder in, long asOfIndex) {
    return asOfIndex == 0 ? Scscf.decode(in) : FromScscf.STORED;
  }

  private static Encoder begin(FromScscf request, Encoder out) {
    request.operation().begin(out).put(request.user()).putVarLong(request.asOfIndex());
    return request.asOfIndex() == 0 ? out.put(request.scscf()) : out;
  }

  /**
   * The identities that a request has: its user's, by the keys of {@link ImsIdentities}, and from
   * level 8 on its own.
   *
   * @param requestKey the same in every copy, or {@link #ABSENT}
   * @param mayBeACopy whether it has the T flag, or was held up on its way
   */
  record User(long imsi, long privateKey, long publicKey, long requestKey, boolean mayBeACopy)
      implements Encodable {
    public static final long ABSENT = 0;

    /** Above any IMSI. It says that the last two fields follow. */
    private static final long NAMES_REQUEST = 1L << 62;

    public User(long imsi, long privateKey, long publicKey) {
      this(imsi, privateKey, publicKey, ABSENT, false);
    }

    public boolean namesRequest() {
      return requestKey != ABSENT;
    }

    /** Reads no further than the IMSI. */
    public static long imsiIn(Decoder in) {
      return in.getLong() & ~NAMES_REQUEST;
    }

    static User decode(Decoder in) {
      long first = in.getLong();
      return (first & NAMES_REQUEST) == 0
          ? new User(first, in.getLong(), in.getLong())
          : new User(
              first & ~NAMES_REQUEST, in.getLong(), in.getLong(), in.getLong(), in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      out.putLong(namesRequest() ? imsi | NAMES_REQUEST : imsi)
          .putLong(privateKey)
          .putLong(publicKey);
      if (namesRequest()) {
        out.putLong(requestKey).putBoolean(mayBeACopy);
      }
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

    private static final AssignmentType[] ALL = values();

    public boolean asksForProfile() {
      return compareTo(UNREGISTERED_USER) <= 0;
    }

    public boolean isDeregistration() {
      return !asksForProfile() && this != AUTHENTICATION_FAILURE && this != AUTHENTICATION_TIMEOUT;
    }
  }

  /** UAR. */
  record Authorize(User user, AuthorizationType type, String visitedNetwork, boolean emergency)
      implements Query {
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
  record Locate(User user, boolean originating) implements Query {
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
      User user,
      long asOfIndex,
      Scscf scscf,
      boolean retransmitted,
      byte[] resynchronisation,
      long leastSeq)
      implements FromScscf {
    /** All sites share it, since the log hands out its SEQs. */
    public static final int IND = 31;

    public boolean resynchronises() {
      return resynchronisation.length > 0;
    }

    public Challenge from(long seq) {
      return new Challenge(user, asOfIndex, scscf, retransmitted, resynchronisation, seq);
    }

    @Override
    public Challenge by(Scscf sender, long index) {
      return new Challenge(user, index, sender, retransmitted, resynchronisation, leastSeq);
    }

    @Override
    public Operation operation() {
      return Operation.MAR;
    }

    public static Challenge decode(Decoder in) {
      User user = User.decode(in);
      long index = in.getVarLong();
      return new Challenge(
          user, index, decodeSender(in, index), in.getBoolean(), in.getBytes(), in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      begin(this, out).putBoolean(retransmitted).putBytes(resynchronisation).putLong(leastSeq);
    }
  }

  /**
   * What a SAR says about restoration (TS 23.380).
   *
   * @param supported whether its sender has announced the restoration of S-CSCFs
   * @param multiple its Multiple-Registration-Indication
   * @param pcscf whether the phone's P-CSCF has failed
   * @param info the members of its SCSCF-Restoration-Info, or empty
   */
  record Restoration(boolean supported, boolean multiple, boolean pcscf, byte[] info)
      implements Encodable {
    public static final Restoration NONE = new Restoration(false, false, false, new byte[0]);
    public static final int MAX_BYTES = 4096;

    static Restoration decode(Decoder in) {
      return new Restoration(in.getBoolean(), in.getBoolean(), in.getBoolean(), in.getBytes());
    }

    @Override
    public void encode(Encoder out) {
      out.putBoolean(supported).putBoolean(multiple).putBoolean(pcscf).putBytes(info);
    }
  }

  /**
   * SAR. Unless it wants the profile, that of its answer has only the identities.
   *
   * @param connection the one that its answer takes, or 0 if that is not sure. The log has the
   *     route.
   */
  record Assign(
      User user,
      long asOfIndex,
      Scscf scscf,
      boolean retransmitted,
      AssignmentType type,
      boolean wantsProfile,
      Restoration restoration,
      long connection)
      implements FromScscf {
    public Assign via(long other) {
      return new Assign(
          user, asOfIndex, scscf, retransmitted, type, wantsProfile, restoration, other);
    }

    @Override
    public Assign by(Scscf sender, long index) {
      return new Assign(
          user, index, sender, retransmitted, type, wantsProfile, restoration, connection);
    }

    public Assign withoutRestorationInfo() {
      var rest =
          new Restoration(
              restoration.supported,
              restoration.multiple,
              restoration.pcscf,
              Restoration.NONE.info);
      return new Assign(
          user, asOfIndex, scscf, retransmitted, type, wantsProfile, rest, connection);
    }

    @Override
    public Operation operation() {
      return Operation.SAR;
    }

    public static Assign decode(Decoder in) {
      User user = User.decode(in);
      long index = in.getVarLong();
      return new Assign(
          user,
          index,
          decodeSender(in, index),
          in.getBoolean(),
          in.getEnum(AssignmentType.ALL),
          in.getBoolean(),
          Restoration.decode(in),
          in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      begin(this, out)
          .putBoolean(retransmitted)
          .putEnum(type)
          .putBoolean(wantsProfile)
          .put(restoration)
          .putLong(connection);
    }
  }

  /**
   * A UAR or LIR from an I-CSCF that cannot reach the S-CSCF, and will choose another (TS 23.380
   * 4.3 to 4.5).
   */
  record Reassign(Query query) implements ImsChange {
    @Override
    public User user() {
      return query.user();
    }

    @Override
    public Operation operation() {
      return Operation.REASSIGN;
    }

    public static Reassign decode(Decoder in) {
      return new Reassign((Query) Operation.decodeOneOf(in, Operation.UAR, Operation.LIR));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).put(query);
    }
  }

  /** UDR. Its answer has all but the repository data in any case. */
  record Pull(User user, List<String> serviceIndications) implements Query {
    @Override
    public Operation operation() {
      return Operation.UDR;
    }

    static Pull decode(Decoder in) {
      return new Pull(User.decode(in), in.getAll(Decoder::getString));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).put(user).putAll(serviceIndications, out::putString);
    }
  }

  /** Sh's PUR, for repository data. */
  record Update(
      User user, long serverKey, boolean retransmitted, long wallSeconds, RepositoryData document)
      implements ImsChange {
    @Override
    public Operation operation() {
      return Operation.UPDATE_REPOSITORY;
    }

    public static Update decode(Decoder in) {
      return new Update(
          User.decode(in), in.getLong(), in.getBoolean(), in.getLong(), RepositoryData.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      operation()
          .begin(out)
          .put(user)
          .putLong(serverKey)
          .putBoolean(retransmitted)
          .putLong(wallSeconds)
          .put(document);
    }
  }

  /** Sh's PUR, for the STN-SR. */
  record SetStnSr(User user, boolean retransmitted, long stnSr) implements ImsChange {
    @Override
    public Operation operation() {
      return Operation.SET_STN_SR;
    }

    public static SetStnSr decode(Decoder in) {
      return new SetStnSr(User.decode(in), in.getBoolean(), in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).put(user).putBoolean(retransmitted).putLong(stnSr);
    }
  }

  /** SNR, which begins or ends all of its subscriptions, or none. */
  record Subscribe(User user, boolean ends, long wallSeconds, List<ShSubscription> subscriptions)
      implements ImsChange {
    @Override
    public Operation operation() {
      return Operation.SNR;
    }

    public static Subscribe decode(Decoder in) {
      return new Subscribe(
          User.decode(in), in.getBoolean(), in.getLong(), in.getAll(ShSubscription::decode));
    }

    @Override
    public void encode(Encoder out) {
      operation()
          .begin(out)
          .put(user)
          .putBoolean(ends)
          .putLong(wallSeconds)
          .putAll(subscriptions, out::put);
    }
  }

  /**
   * An S-CSCF cannot take a pushed profile, so its phone must register anew (TS 29.228 6.2.2.1).
   * Answered with {@link Answer.Done}.
   */
  record Unassign(long imsi, long hostKey) implements ImsChange {
    @Override
    public User user() {
      return new User(imsi, User.ABSENT, User.ABSENT);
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
