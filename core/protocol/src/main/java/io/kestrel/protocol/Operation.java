package io.kestrel.protocol;

import static io.kestrel.protocol.Operation.Access.LOCAL_READ;
import static io.kestrel.protocol.Operation.Access.READ;
import static io.kestrel.protocol.Operation.Access.VECTORS;
import static io.kestrel.protocol.Operation.Access.WRITE;
import static io.kestrel.protocol.Operation.Access.WRITE_AND_VECTORS;
import static io.kestrel.protocol.Operation.Doubt.TOLD_AT_ONCE;
import static io.kestrel.protocol.Operation.Doubt.TOLD_ONCE_IT_EXPIRES;
import static io.kestrel.protocol.Operation.Doubt.TOLD_ONCE_IT_YIELDS;
import static io.kestrel.protocol.Operation.Failover.EAGER;
import static io.kestrel.protocol.Operation.Failover.EAGER_AND_PATIENT;
import static io.kestrel.protocol.Operation.Failover.PATIENT;
import static io.kestrel.protocol.Operation.Failover.PLAIN;
import static io.kestrel.protocol.Operation.Repeat.APPLIES_AGAIN;
import static io.kestrel.protocol.Operation.Repeat.HARMLESS;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rules by which agents and shards carry each {@link Request}. No column has a default, so a
 * new request does not compile until it has answered them all. A request whose rules depend on one
 * of its fields has a row for each case, under one tag.
 */
@SuppressWarnings("ImmutableEnumChecker") // The decoders have no state.
public enum Operation {
  // S6a
  AIR(AirCall.TAG, VECTORS, HARMLESS, TOLD_AT_ONCE, PLAIN, Request.Authenticate::decode),
  ULR(UlrCall.TAG, WRITE, HARMLESS, TOLD_ONCE_IT_YIELDS, EAGER, Request.UpdateLocation::decode),
  HELD_UP_ULR(23, WRITE, HARMLESS, TOLD_ONCE_IT_YIELDS, EAGER, Request.HeldUp::decode),
  PUR(3, WRITE, APPLIES_AGAIN, TOLD_AT_ONCE, PLAIN, PeerReport.Purge::decode),
  NOR(4, WRITE, APPLIES_AGAIN, TOLD_AT_ONCE, PLAIN, PeerReport.Notify::decode),
  ENFORCE_BAR(22, WRITE, HARMLESS, TOLD_AT_ONCE, PLAIN, Request.EnforceBar::decode),
  NOTE_DENIAL(101, WRITE, HARMLESS, TOLD_AT_ONCE, PLAIN, Request.NoteDenial::decode),
  RETRANSMITTED_REPORT(
      20, WRITE, APPLIES_AGAIN, TOLD_AT_ONCE, PLAIN, Request.Retransmitted::decode),

  // S6c
  SRR(SrrCall.TAG, READ, HARMLESS, TOLD_AT_ONCE, EAGER_AND_PATIENT, Request.RouteSms::decode),
  STORING_SRR(
      SrrCall.TAG, WRITE, APPLIES_AGAIN, TOLD_AT_ONCE, EAGER_AND_PATIENT, Request.RouteSms::decode),
  RDR(6, WRITE, APPLIES_AGAIN, TOLD_AT_ONCE, PLAIN, PeerReport.ReportDelivery::decode),

  // Cx
  UAR(110, READ, HARMLESS, TOLD_AT_ONCE, EAGER_AND_PATIENT, ImsRequest.Authorize::decode),
  LIR(111, READ, HARMLESS, TOLD_AT_ONCE, EAGER_AND_PATIENT, ImsRequest.Locate::decode),
  MAR(112, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_YIELDS, PLAIN, ImsRequest.Challenge::decode),
  SAR(113, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_YIELDS, PLAIN, ImsRequest.Assign::decode),
  UNASSIGN(114, WRITE, APPLIES_AGAIN, TOLD_AT_ONCE, PLAIN, ImsRequest.Unassign::decode),
  REASSIGN(115, WRITE, APPLIES_AGAIN, TOLD_AT_ONCE, PLAIN, ImsRequest.Reassign::decode),

  // Sh
  UDR(116, READ, HARMLESS, TOLD_AT_ONCE, EAGER_AND_PATIENT, ImsRequest.Pull::decode),
  UPDATE_REPOSITORY(
      117, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_EXPIRES, PLAIN, ImsRequest.Update::decode),
  SET_STN_SR(118, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_YIELDS, PLAIN, ImsRequest.SetStnSr::decode),
  SNR(119, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_EXPIRES, PLAIN, ImsRequest.Subscribe::decode),
  REGISTER_GATEWAY(
      231,
      WRITE,
      APPLIES_AGAIN,
      TOLD_ONCE_IT_YIELDS,
      PLAIN,
      ServingRequest.RegisterGateway::decode),

  // SWx. Its MAR is an AIR, unless it takes the subscriber from another server.
  TAKING_MAR(
      AirCall.TAG,
      WRITE_AND_VECTORS,
      APPLIES_AGAIN,
      TOLD_ONCE_IT_YIELDS,
      PLAIN,
      Request.Authenticate::decode),
  ASSIGN_AAA(
      232, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_YIELDS, PLAIN, ServingRequest.AssignAaa::decode),

  // Nudm_UEAU. Its request for a vector is an AIR.
  REVEAL(240, LOCAL_READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Reveal::decode),
  // 5G. Its vector is an AIR.
  REGISTER_AMF(
      241, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_YIELDS, PLAIN, UdmRequest.RegisterAmf::decode),
  PURGE_AMF(242, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_YIELDS, PLAIN, UdmRequest.PurgeAmf::decode),
  SUBSCRIBE_AMF(
      243, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_YIELDS, PLAIN, UdmRequest.Subscribe::decode),
  REGISTER_SMSF(
      244, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_YIELDS, PLAIN, UdmRequest.RegisterSmsf::decode),
  RELEASE_SMSF(
      245, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_YIELDS, PLAIN, UdmRequest.ReleaseSmsf::decode),
  STORE_GATEWAY(
      246, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_YIELDS, PLAIN, UdmRequest.StoreGateway::decode),
  READ_UDM(247, READ, HARMLESS, TOLD_AT_ONCE, EAGER_AND_PATIENT, UdmRequest.Read::decode),
  REVIEW_AMF(248, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_YIELDS, PLAIN, UdmRequest.Review::decode),

  // SLh
  RIR(230, READ, HARMLESS, TOLD_AT_ONCE, EAGER_AND_PATIENT, ServingRequest.Locate::decode),

  // Numbers. A late claim or disowning only makes a rival write start again.
  FIND_NUMBER(NumberCall.TAG, READ, HARMLESS, TOLD_AT_ONCE, PATIENT, Request.FindNumber::decode),
  GUESS_NUMBER(
      NumberCall.TAG, LOCAL_READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Request.FindNumber::decode),
  CLAIM_NUMBER(8, WRITE, HARMLESS, TOLD_AT_ONCE, PLAIN, Provision.ClaimNumber::decode),
  END_DOUBT(85, WRITE, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.EndDoubt::decode),
  DISOWN(9, WRITE, HARMLESS, TOLD_AT_ONCE, PLAIN, Provision.Disown::decode),

  // Subscribers and profiles
  GET(10, READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Provision.Get::decode),
  GET_LOCALLY(10, LOCAL_READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Provision.Get::decode),
  PUT(11, WRITE, HARMLESS, TOLD_ONCE_IT_EXPIRES, PLAIN, Provision.Put::decode),
  DELETE(12, WRITE, HARMLESS, TOLD_ONCE_IT_EXPIRES, PLAIN, Provision.Delete::decode),
  SWAP(185, WRITE, HARMLESS, TOLD_ONCE_IT_EXPIRES, PLAIN, Provision.Swap::decode),
  DATE_WRITE(80, READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Provision.DateWrite::decode),
  ANNOUNCE_WRITE(183, LOCAL_READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Provision.Announce::decode),
  GET_SWAP_STEPS(184, LOCAL_READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Provision.GetSwapSteps::decode),
  GET_KEPT_STEPS(186, LOCAL_READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Provision.GetKeptSteps::decode),
  PUT_ITEMS(13, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_EXPIRES, PLAIN, Provision.PutProfile::decode),
  DELETE_ITEM(
      14, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_EXPIRES, PLAIN, Provision.DeleteProfile::decode),
  GET_ITEMS(15, READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Provision.GetItems::decode),
  GET_ITEMS_LOCALLY(15, LOCAL_READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Provision.GetItems::decode),
  SCAN(16, READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Provision.Scan::decode),
  SCAN_LOCALLY(16, LOCAL_READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Provision.Scan::decode),
  SEARCH(100, READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Provision.Search::decode),
  SEARCH_LOCALLY(100, LOCAL_READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Provision.Search::decode),
  CHANGE_HOME(
      157, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_EXPIRES, PLAIN, Maintenance.ChangeHome::decode),
  CANCEL(40, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_EXPIRES, PLAIN, Maintenance.Cancel::decode),

  // The change feed
  READ_CHANGES(90, READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Feed.Read::decode),
  WATCH_CHANGES(91, LOCAL_READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Feed.Watch::decode),

  // Migration and restores
  REGISTERED_ELSEWHERE(
      46, WRITE, APPLIES_AGAIN, TOLD_AT_ONCE, PLAIN, Request.RegisteredElsewhere::decode),
  ACCEPTED_ELSEWHERE(156, WRITE, APPLIES_AGAIN, TOLD_AT_ONCE, PLAIN, Request.RoutedUlr::decode),
  WAITS_ELSEWHERE(159, WRITE, HARMLESS, TOLD_AT_ONCE, PLAIN, Request.RoutedWait::decode),
  SUSPECT(41, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_EXPIRES, PLAIN, Maintenance.Suspect::decode),
  END_SUSPICION(
      42, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_EXPIRES, PLAIN, Maintenance.EndSuspicion::decode),
  RENEW(177, WRITE, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.Renew::decode),
  LOCATE(96, WRITE, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.Locate::decode),
  BACKED_UP(95, WRITE, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.BackedUp::decode),
  COVER(97, WRITE, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.Cover::decode),
  END_COVER(98, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_EXPIRES, PLAIN, Maintenance.EndCover::decode),
  NOTE_LEDGER(
      205, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_EXPIRES, PLAIN, Maintenance.NoteLedger::decode),
  GET_MMES(43, READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.GetMmes::decode),
  GET_MMES_LOCALLY(43, LOCAL_READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.GetMmes::decode),
  GET_CANCELS(55, READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.GetCancels::decode),
  RELEASE(45, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_EXPIRES, PLAIN, Maintenance.Release::decode),
  SHARE_HSSES(
      47, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_EXPIRES, PLAIN, Maintenance.ShareHsses::decode),
  RAISE_SURCHARGE(
      60, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_EXPIRES, PLAIN, Maintenance.RaiseSurcharge::decode),
  ANNOUNCE_SURCHARGE(
      63, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_EXPIRES, PLAIN, Maintenance.AnnounceSurcharge::decode),
  END_SURCHARGE(
      61, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_EXPIRES, PLAIN, Maintenance.EndSurcharge::decode),
  GET_SURCHARGE(62, READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.GetSurcharge::decode),
  GET_SURCHARGE_LOCALLY(
      62, LOCAL_READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.GetSurcharge::decode),

  // The admin API's tokens
  GET_TOKENS(86, READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.GetTokens::decode),
  GET_TOKENS_LOCALLY(86, LOCAL_READ, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.GetTokens::decode),
  REPLACE_TOKENS(87, WRITE, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.ReplaceTokens::decode),

  // The cluster
  DRAIN(17, WRITE, APPLIES_AGAIN, TOLD_ONCE_IT_EXPIRES, PLAIN, Maintenance.Drain::decode),
  COMPARE(215, WRITE, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.Compare::decode),
  REBUILD(216, WRITE, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.Rebuild::decode),
  DRAIN_NODE(120, WRITE, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.DrainNode::decode),
  GET_STATUS(18, LOCAL_READ, HARMLESS, TOLD_AT_ONCE, PLAIN, _ -> new Maintenance.GetStatus()),
  SUSPEND(150, WRITE, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.Suspend::decode),
  SET_ASIDE(220, WRITE, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.SetAside::decode),
  RESUME(221, WRITE, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.Resume::decode),
  WAIVE(19, WRITE, HARMLESS, TOLD_AT_ONCE, PLAIN, Maintenance.Waive::decode),
  FORGET(21, WRITE, HARMLESS, TOLD_ONCE_IT_EXPIRES, PLAIN, Maintenance.Forget::decode);

  /** What a replica does to serve the request. */
  public enum Access {
    /**
     * Its lane issues vectors, under the guards against old keys and a successor's SQNs. Only a
     * {@link Request.Authenticate} can be sent on to another site, so only that issues any.
     */
    VECTORS,

    /** It reads its own copy, which may be stale. */
    LOCAL_READ,

    /** It makes sure through the owner that its copy is current, and then reads. */
    READ,

    /** The request may take effect even if its answer is lost. */
    WRITE,

    /** {@link #WRITE}, and then {@link #VECTORS}. */
    WRITE_AND_VECTORS
  }

  /** What an attempt does if it arrives after the agent has made another. */
  public enum Repeat {
    /** Nothing: the nodes recognise the copy, or refuse it by its version. */
    HARMLESS,

    /** It could undo what the caller does next, so the answer waits until it has expired. */
    APPLIES_AGAIN
  }

  /** When the caller hears that the request's fate is unknown. */
  public enum Doubt {
    TOLD_AT_ONCE,

    /** Once it is a straggler, which yields to any registration since its arrival. */
    TOLD_ONCE_IT_YIELDS,

    /** Once no node would serve it any more. */
    TOLD_ONCE_IT_EXPIRES
  }

  /** What the agent does when the request's replica is in trouble. */
  public enum Failover {
    /** It asks another site if the replica declines or is lost, and refuses if there is none. */
    PLAIN(false, false),

    /** It also asks again as soon as another replica is better placed to finish the request. */
    EAGER(true, false),

    /**
     * It also waits a moment for the links of a site that is cut off. That does not suit an MME's
     * request, whose phone needs another site soon.
     */
    PATIENT(false, true),

    EAGER_AND_PATIENT(true, true);

    public final boolean followsBestReplica;
    public final boolean awaitsLinks;

    Failover(boolean followsBestReplica, boolean awaitsLinks) {
      this.followsBestReplica = followsBestReplica;
      this.awaitsLinks = awaitsLinks;
    }
  }

  private static final @Nullable Operation[] BY_TAG = new Operation[1 << Byte.SIZE];

  static {
    for (Operation operation : values()) {
      BY_TAG[operation.tag] = operation;
    }
  }

  public final Access access;
  public final Repeat repeat;
  public final Doubt doubt;
  public final Failover failover;
  private final int tag;
  private final Function<Decoder, Request> decoder;

  Operation(
      int tag,
      Access access,
      Repeat repeat,
      Doubt doubt,
      Failover failover,
      Function<Decoder, Request> decoder) {
    this.tag = tag;
    this.access = access;
    this.repeat = repeat;
    this.doubt = doubt;
    this.failover = failover;
    this.decoder = decoder;
  }

  public boolean issuesVectors() {
    return access == VECTORS || access == WRITE_AND_VECTORS;
  }

  public boolean mayWrite() {
    return access == WRITE || access == WRITE_AND_VECTORS;
  }

  /** Whether a replica that reaches no owner can only wait or refuse. */
  public boolean needsOwner() {
    return access == READ || mayWrite();
  }

  /** The answer to a request that was begun and cannot be finished. */
  public Answer brokenOff() {
    return (mayWrite() ? Refusal.FATE_UNKNOWN : Refusal.BUSY).answer();
  }

  /** Writes the tag, which the request's fields follow. */
  Encoder begin(Encoder out) {
    return out.putByte(tag);
  }

  static Request decode(Decoder in) {
    int tag = in.getByte();
    Operation operation = BY_TAG[tag];
    if (operation == null) {
      throw MalformedException.unknown("Request", tag);
    }
    return operation.decoder.apply(in);
  }

  /** Reads a request that another wraps. Wrappers cannot nest, so no message exhausts the stack. */
  static Request decodeOneOf(Decoder in, Operation... allowed) {
    int tag = in.getByte();
    for (Operation operation : allowed) {
      if (operation.tag == tag) {
        return operation.decoder.apply(in);
      }
    }
    throw MalformedException.unknown("wrapped Request", tag);
  }
}
