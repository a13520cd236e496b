package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Invariant;
import io.kestrel.codec.Level;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node can be asked. Each may also be answered with {@link Answer.Refused}. IMSIs and
 * MSISDNs are {@link Digits}, and host keys come from {@link Hashes}.
 *
 * <p>The requests of an attach and of a text are here. The others are a {@link PeerReport}, {@link
 * Provision} or {@link Maintenance}. {@link Operation} has the rules by which each is carried.
 */
public sealed interface Request extends Encodable
    permits Request.Keyed, Request.Partitioned, Request.Change, Provision, Maintenance {
  /** A request for the partition of an IMSI or MSISDN. */
  sealed interface Keyed extends Request
      permits Authenticate,
          Reveal,
          ImsRequest,
          ServingRequest,
          UpdateLocation,
          HeldUp,
          EnforceBar,
          NoteDenial,
          RegisteredElsewhere,
          RoutedUlr,
          RoutedWait,
          RouteSms,
          FindNumber,
          Retransmitted,
          PeerReport,
          Provision.ClaimNumber,
          Provision.Disown,
          Provision.Announce,
          Provision.Get,
          Provision.Dated,
          Maintenance.Renew,
          Maintenance.Cancel {
    long key();
  }

  /** A request that names its partition. */
  sealed interface Partitioned extends Request
      permits Provision.PutProfile,
          Feed,
          Provision.DeleteProfile,
          Provision.GetItems,
          Provision.GetSwapSteps,
          Provision.GetKeptSteps,
          Provision.DateWrite,
          Provision.Scan,
          Provision.Search,
          Maintenance.Drain,
          Maintenance.Compare,
          Maintenance.Rebuild,
          Maintenance.Forget,
          Maintenance.ShareHsses,
          Maintenance.Release,
          Maintenance.ChangeHome,
          Maintenance.Suspect,
          Maintenance.Locate,
          Maintenance.EndSuspicion,
          Maintenance.RaiseSurcharge,
          Maintenance.EndSurcharge,
          Maintenance.Cover,
          Maintenance.EndCover,
          Maintenance.NoteLedger,
          Maintenance.AnnounceSurcharge,
          Maintenance.EndDoubt,
          Maintenance.GetSurcharge,
          Maintenance.GetTokens,
          Maintenance.ReplaceTokens,
          Maintenance.GetCancels,
          Maintenance.Resume,
          Maintenance.GetMmes {
    int partition();
  }

  /** A request that a replica can apply. No other may enter the log. */
  sealed interface Change extends Request
      permits CommonChange, EpsChange, ImsRequest.ImsChange, ServingRequest.NodeChange {
    /** The lowest level whose log can hold it. */
    default Level level() {
      return Level.OLDEST;
    }
  }

  /** A change to what all applications share. */
  sealed interface CommonChange extends Change
      permits Provision.ClaimNumber,
          Maintenance.ReplaceTokens,
          Maintenance.Cover,
          Maintenance.EndCover,
          Maintenance.NoteLedger,
          Maintenance.AnnounceSurcharge,
          Maintenance.EndDoubt,
          Maintenance.Drain,
          Maintenance.Compare,
          Maintenance.Rebuild,
          Maintenance.RaiseSurcharge,
          Maintenance.EndSurcharge {}

  /** A change that the rules of S6a and S6c apply. */
  sealed interface EpsChange extends Change
      permits UpdateLocation,
          EnforceBar,
          NoteDenial,
          RegisteredElsewhere,
          RoutedUlr,
          RoutedWait,
          RouteSms,
          Retransmitted,
          PeerReport,
          Provision.Disown,
          Provision.Dated,
          Provision.PutProfile,
          Provision.DeleteProfile,
          Maintenance.Forget,
          Maintenance.Cancel,
          Maintenance.Renew,
          Maintenance.ShareHsses,
          Maintenance.Release,
          Maintenance.ChangeHome,
          Maintenance.Suspect,
          Maintenance.Locate,
          Maintenance.EndSuspicion {}

  /**
   * AIR. Answered with {@link Answer.Vectors}.
   *
   * @param visitedPlmn the three octets of Visited-PLMN-Id, the first one highest
   * @param resynchronisation RAND then AUTS, or empty
   * @param abroad where the phone would roam, as in {@link ServingNode#visitedPlmn}
   * @param sendersNetwork the same, unless the sender's name shows another. Both must allow it.
   * @param eap null unless it is a MAR of SWx, whose vectors count as those for UTRAN
   */
  record Authenticate(
      long imsi,
      long hostKey,
      int visitedPlmn,
      int eutranVectors,
      int utranVectors,
      byte[] resynchronisation,
      int abroad,
      int sendersNetwork,
      ServingRequest.@Nullable Eap eap)
      implements Keyed {
    /** Of each kind. */
    public static final int MAX_VECTORS = 5;

    /**
     * The host key of every 5G request. No AUSF holds spare vectors, so all share one IND. Such a
     * request asks for one vector, in the place of one for E-UTRAN, and its {@code visitedPlmn} is
     * 1000 × MCC + MNC. It needs level 9.
     */
    public static final long FIVE_G_HOST = Hashes.hostKey(" 5G");

    /**
     * From an AUSF. Its network's name cannot tell the MNC 20 from 020, so {@code abroad} and
     * {@code padded} are the two readings. The second takes the place of {@link #sendersNetwork}.
     */
    public static Authenticate forFiveG(
        long imsi, int network, int abroad, int padded, byte[] resynchronisation) {
      return new Authenticate(imsi, FIVE_G_HOST, network, 1, 0, resynchronisation, abroad, padded);
    }

    /** From a home network. */
    public Authenticate(
        long imsi,
        long hostKey,
        int visitedPlmn,
        int eutranVectors,
        int utranVectors,
        byte[] resynchronisation) {
      this(
          imsi,
          hostKey,
          visitedPlmn,
          eutranVectors,
          utranVectors,
          resynchronisation,
          ServingNode.NO_PLMN,
          ServingNode.NO_PLMN);
    }

    /** From an MME. */
    public Authenticate(
        long imsi,
        long hostKey,
        int visitedPlmn,
        int eutranVectors,
        int utranVectors,
        byte[] resynchronisation,
        int abroad,
        int sendersNetwork) {
      this(
          imsi,
          hostKey,
          visitedPlmn,
          eutranVectors,
          utranVectors,
          resynchronisation,
          abroad,
          sendersNetwork,
          null);
    }

    /** From an AAA server. */
    public Authenticate(long imsi, int vectors, byte[] resynchronisation, ServingRequest.Eap eap) {
      this(
          imsi,
          eap.sender().host().key(),
          0,
          0,
          vectors,
          resynchronisation,
          ServingNode.NO_PLMN,
          ServingNode.NO_PLMN,
          eap);
    }

    public boolean isFromHome() {
      return abroad == ServingNode.NO_PLMN;
    }

    public Authenticate withCounts(int eutran, int utran) {
      return new Authenticate(
          imsi,
          hostKey,
          visitedPlmn,
          eutran,
          utran,
          resynchronisation,
          abroad,
          sendersNetwork,
          eap);
    }

    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return eap != null && eap.takesOver() ? Operation.TAKING_MAR : Operation.AIR;
    }

    static Authenticate decode(Decoder in) {
      return new AirCall().read(in).toRequest();
    }

    @Override
    public void encode(Encoder out) {
      AirCall.put(out, this);
    }
  }

  /**
   * ULR. Answered with {@link Answer.Registered}.
   *
   * @param connection the Diameter connection that will carry the ULA; in the log, its route
   * @param retransmitted whether it had the T flag, or was held up on its way
   * @param ratRestriction the Access-Restriction-Data bits that bar the request's RAT-Type
   * @param flags {@link #ROAMING}, {@link #IGNORES_BARS}, {@link #KEEPS_SMS}, {@link #REPEATED} and
   *     {@link #missing}
   * @param device and {@code visit} are for the subscriber's {@link Activity}; see {@link
   *     Srvcc#withDevice}
   */
  record UpdateLocation(
      long imsi,
      ServingNode mme,
      long requestKey,
      long connection,
      boolean retransmitted,
      int ratRestriction,
      int flags,
      long device,
      long visit)
      implements Keyed, EpsChange {
    /** As it was before level 7. */
    public UpdateLocation(
        long imsi,
        ServingNode mme,
        long requestKey,
        long connection,
        boolean retransmitted,
        int ratRestriction,
        int flags) {
      this(
          imsi,
          mme,
          requestKey,
          connection,
          retransmitted,
          ratRestriction,
          flags,
          Digits.NONE,
          Visit.NONE);
    }

    public static final int ROAMING = 1;

    /** The MME has not announced that it enforces bars. */
    public static final int IGNORES_BARS = 2;

    public UpdateLocation via(long route) {
      return new UpdateLocation(
          imsi, mme, requestKey, route, retransmitted, ratRestriction, flags, device, visit);
    }

    /** It asks for no change in the MME's registration for SMS. */
    public static final int KEEPS_SMS = 4;

    /**
     * Its agent has given up an earlier attempt, which may take effect before or after this one.
     */
    public static final int REPEATED = 8;

    private static final int FEATURES_SHIFT = 4;
    private static final int FEATURES_MASK = 0xf;

    /**
     * It lacks the Initial-Attach flag, which its MME is known to use. The log has no room for this
     * among the other flags, and gives such a ULR its own tag.
     */
    public static final int NO_ATTACH = 1 << 8;

    /** It has Dual-Registration-5G-Indicator, so an AMF stays registered. From level 9 on. */
    public static final int DUAL = 1 << 9;

    /** It lacks that indicator. One with neither flag has come by way of an earlier level. */
    public static final int SINGLE = 1 << 11;

    /** It has the Initial-Attach flag. From level 9 on. */
    public static final int ATTACH = 1 << 10;

    public UpdateLocation repeated() {
      return new UpdateLocation(
          imsi,
          mme,
          requestKey,
          connection,
          retransmitted,
          ratRestriction,
          flags | REPEATED,
          device,
          visit);
    }

    public UpdateLocation asRetransmitted() {
      return new UpdateLocation(
          imsi, mme, requestKey, connection, true, ratRestriction, flags, device, visit);
    }

    public boolean isRepeated() {
      return (flags & REPEATED) != 0;
    }

    /** The flags for these {@link MissingFeatures}. */
    public static int missing(int features) {
      return features << FEATURES_SHIFT;
    }

    public int missingFeatures() {
      return missingFeaturesIn(flags);
    }

    public static int missingFeaturesIn(int flags) {
      return flags >> FEATURES_SHIFT & FEATURES_MASK;
    }

    public boolean isNoAttach() {
      return (flags & NO_ATTACH) != 0;
    }

    public boolean keepsSms() {
      return (flags & KEEPS_SMS) != 0;
    }

    public boolean roaming() {
      return (flags & ROAMING) != 0;
    }

    public boolean ignoresBars() {
      return (flags & IGNORES_BARS) != 0;
    }

    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return Operation.ULR;
    }

    static UpdateLocation decode(Decoder in) {
      return new UlrCall().read(in).toRequest();
    }

    @Override
    public void encode(Encoder out) {
      UlrCall.put(
          out,
          imsi,
          mme,
          requestKey,
          connection,
          retransmitted,
          ratRestriction,
          flags,
          device,
          visit);
    }
  }

  /** A ULR that is marked as retransmitted only because it may be this old when it arrives. */
  record HeldUp(long ageNanos, UpdateLocation update) implements Keyed {
    @Override
    public long key() {
      return update.key();
    }

    @Override
    public Operation operation() {
      return Operation.HELD_UP_ULR;
    }

    static HeldUp decode(Decoder in) {
      long ageNanos = in.getLong();
      return new HeldUp(ageNanos, (UpdateLocation) Operation.decodeOneOf(in, Operation.ULR));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(ageNanos).put(update);
    }
  }

  /**
   * Cancels a barred subscriber at an MME that would go on serving it (TS 29.272 7.3.10). Answered
   * with {@link Answer.Done}, or refused as a conflict if the subscriber is not barred.
   */
  record EnforceBar(long imsi, long hostKey) implements Keyed, EpsChange {
    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return Operation.ENFORCE_BAR;
    }

    static EnforceBar decode(Decoder in) {
      return new EnforceBar(in.getLong(), in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi).putLong(hostKey);
    }
  }

  /**
   * An AIR has been refused for want of an EPS subscription. Nobody waits for the answer. It needs
   * level 7.
   */
  record NoteDenial(long imsi, Host mme, long visit, Refusal reason) implements Keyed, EpsChange {
    private static final int REASON = 1;
    private static final Refusal FIRST_REASON = Refusal.NO_EPS_SUBSCRIPTION;

    public NoteDenial(long imsi, Host mme, long visit) {
      this(imsi, mme, visit, FIRST_REASON);
    }

    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return Operation.NOTE_DENIAL;
    }

    @Override
    public Level level() {
      return reason == FIRST_REASON ? Level.V7 : Level.V9;
    }

    static NoteDenial decode(Decoder in) {
      return new NoteDenial(
          in.getLong(),
          Host.decode(in),
          in.getLong(),
          in.getAdded(REASON, added -> added.getEnum(Refusal.values()), FIRST_REASON));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi).put(mme).putLong(visit);
      if (reason != FIRST_REASON) {
        out.putAdded(REASON, new Encoder().putEnum(reason).toBytes());
      }
    }
  }

  /**
   * Another HSS has accepted a ULR that we routed to it. Answered with {@link Answer.Done}.
   *
   * @param late whether 0.7.0 has repeated it, so that the phone may have registered here since
   */
  record RegisteredElsewhere(long imsi, long hostKey, boolean late) implements Keyed, EpsChange {
    public RegisteredElsewhere(long imsi, long hostKey) {
      this(imsi, hostKey, false);
    }

    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return Operation.REGISTERED_ELSEWHERE;
    }

    static RegisteredElsewhere decode(Decoder in) {
      return new RegisteredElsewhere(in.getLong(), in.getLong(), in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi).putLong(hostKey).putBoolean(late);
    }
  }

  /**
   * Word that another HSS has left an SMS centre waiting. Answered with {@link Answer.Done}.
   *
   * @param key the IMSI, or the number if no IMSI is known
   * @param moved whether the IMSI's route has since been taken out
   */
  record RoutedWait(long key, boolean byNumber, ServiceCentre centre, boolean moved)
      implements Keyed, EpsChange {
    @Override
    public Operation operation() {
      return Operation.WAITS_ELSEWHERE;
    }

    @Override
    public Level level() {
      return Level.V8;
    }

    static RoutedWait decode(Decoder in) {
      return new RoutedWait(
          in.getLong(), in.getBoolean(), ServiceCentre.decode(in), in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(key).putBoolean(byNumber).put(centre).putBoolean(moved);
    }
  }

  /**
   * Word that another HSS has accepted a ULR which took an IMSI's route. From level 8 on, it
   * replaces {@link RegisteredElsewhere}. Answered with {@link Answer.Done}.
   *
   * @param roster 0.8.1's agents set it, to ask for a {@linkplain Notice.Cancel parting cancel}
   * @param wallMillis the agent's time of day when the ULR came
   */
  record RoutedUlr(long imsi, Host mme, int roster, long wallMillis, Timing timing)
      implements Keyed, EpsChange {
    /** What may have come between the ULR and this word. */
    public enum Timing {
      PROMPT,
      /** Other routed ULRs. */
      REPEATED,
      /** Anything, since the range may have been here. */
      UNDATED
    }

    public RoutedUlr(long imsi, Host mme) {
      this(imsi, mme, 0, Timing.PROMPT);
    }

    public RoutedUlr(long imsi, Host mme, long wallMillis, Timing timing) {
      this(imsi, mme, Notice.Cancel.NO_ROSTER, wallMillis, timing);
    }

    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return Operation.ACCEPTED_ELSEWHERE;
    }

    @Override
    public Level level() {
      return Level.V8;
    }

    public RegisteredElsewhere withHostKey() {
      return new RegisteredElsewhere(imsi, mme.key());
    }

    static RoutedUlr decode(Decoder in) {
      return new RoutedUlr(
          in.getLong(), Host.decode(in), in.getInt(), in.getLong(), in.getEnum(Timing.values()));
    }

    @Override
    public void encode(Encoder out) {
      operation()
          .begin(out)
          .putLong(imsi)
          .put(mme)
          .putInt(roster)
          .putLong(wallMillis)
          .putEnum(timing);
    }
  }

  /**
   * SRR. Answered with {@link Answer.SmsRoute} or {@link Answer.Absent}.
   *
   * @param msisdn unless NONE, the subscriber must have this number, or counts as unknown
   * @param waitingCentre one or none: who is to be alerted if the subscriber is absent
   * @param mayStore without it, an SRR that would store its centre is refused as a conflict, so
   *     that a copy which its agent has given up leaves no trace
   * @param ofGateway whether an IP-SM-GW asks, which wants the MME
   */
  record RouteSms(
      long imsi,
      long msisdn,
      List<ServiceCentre> waitingCentre,
      boolean priority,
      boolean mayStore,
      boolean ofGateway)
      implements Keyed, EpsChange {
    public RouteSms(long imsi, long msisdn, List<ServiceCentre> waitingCentre, boolean priority) {
      this(imsi, msisdn, waitingCentre, priority, false, false);
    }

    public RouteSms storing() {
      return new RouteSms(imsi, msisdn, waitingCentre, priority, true, ofGateway);
    }

    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return mayStore ? Operation.STORING_SRR : Operation.SRR;
    }

    static RouteSms decode(Decoder in) {
      return new SrrCall().read(in).toRequest();
    }

    @Override
    public void encode(Encoder out) {
      Invariant.check(waitingCentre.size() <= 1, "an SRR names one centre at most");
      ServiceCentre centre = waitingCentre.isEmpty() ? null : waitingCentre.getFirst();
      SrrCall.put(out, imsi, msisdn, centre, priority, mayStore, ofGateway);
    }
  }

  /**
   * Reads the directory. Answered with {@link Answer.Claim}.
   *
   * @param fresh through the owner; otherwise the local copy gives a hint at once
   */
  record FindNumber(long msisdn, boolean fresh) implements Keyed {
    @Override
    public long key() {
      return msisdn;
    }

    @Override
    public Operation operation() {
      return fresh ? Operation.FIND_NUMBER : Operation.GUESS_NUMBER;
    }

    static FindNumber decode(Decoder in) {
      return new NumberCall().read(in).toRequest();
    }

    @Override
    public void encode(Encoder out) {
      NumberCall.put(out, msisdn, fresh);
    }
  }

  /**
   * A retransmitted or held-up PUR, NOR or RDR, which must not undo a later registration.
   *
   * @param heldUpNanos if it has no T flag, its greatest age at arrival; else 0. No log has it.
   */
  record Retransmitted(PeerReport original, long heldUpNanos) implements Keyed, EpsChange {
    /** No report has a field of this number. */
    private static final int HELD_UP = 16;

    public Retransmitted(PeerReport original) {
      this(original, 0);
    }

    @Override
    public long key() {
      return original.key();
    }

    @Override
    public Operation operation() {
      return Operation.RETRANSMITTED_REPORT;
    }

    static Retransmitted decode(Decoder in) {
      var report =
          (PeerReport) Operation.decodeOneOf(in, Operation.PUR, Operation.NOR, Operation.RDR);
      return new Retransmitted(report, in.getAdded(HELD_UP, 0));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).put(original).putAdded(HELD_UP, heldUpNanos, 0);
    }
  }

  /** This request's row in the table of operations. */
  Operation operation();

  static Request decode(Decoder in) {
    return Operation.decode(in);
  }
}
