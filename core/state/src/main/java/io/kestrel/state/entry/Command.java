package io.kestrel.state.entry;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Operation;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.raft.Overlap;
import java.util.List;

/** What an entry of the ownership log does. */
public sealed interface Command {
  int NO_SITE = -1;

  /** Work that is proposed again and again, so that each kind rests as a whole if it throws. */
  enum Upkeep {
    NONE,
    SWEEPS,
    BURIALS,
    COMPARISONS
  }

  default Upkeep upkeep() {
    return switch (this) {
      case Sweep _ -> Upkeep.SWEEPS;
      case Bury _ -> Upkeep.BURIALS;
      case ReportDigest _, Call(int _, Maintenance.Compare _) -> Upkeep.COMPARISONS;
      default -> Upkeep.NONE;
    };
  }

  /** The site that it speaks for, if any. */
  default int site() {
    return NO_SITE;
  }

  /** The IMSI or number that it is about, or {@link Digits#NONE} if that is none or several. */
  default long key() {
    return switch (this) {
      case Call(int _, Request.Keyed request) -> request.key();
      case Register ulr -> ulr.ulr().imsi;
      case Overtaken late -> late.request().imsi();
      case RaiseOffset raise -> raise.imsi();
      case Walk walk -> walk.imsi();
      default -> Digits.NONE;
    };
  }

  /** What an operator is told that it is. */
  default String kind() {
    return switch (this) {
      case Call call -> call.request().operation().name();
      case Register _, Overtaken _ -> Operation.ULR.name();
      default -> getClass().getSimpleName();
    };
  }

  /** Whether a lane may act on it, and so must still know of it after a restart. */
  default boolean needsDurableCommit() {
    return true;
  }

  /** Whether its entry's retransmission index is its own, and says nothing of the owner's time. */
  default boolean hasOwnDate() {
    return switch (this) {
      case Register(UlrEntry ulr) -> ulr.retransmitted;
      case Call(int _, Request.UpdateLocation ulr) -> ulr.retransmitted();
      case Overtaken _ -> true; // It may be dated by its wait for a revocation.
      case Call(int _, Request.Retransmitted(PeerReport.Purge _, long _)) -> true;
      case Call(int _, UdmRequest.Write write) -> write.sent().mayBeACopy();
      default -> false;
    };
  }

  /** A caller's change, taken at a site. */
  record Call(int site, Request.Change request) implements Command {
    @Override
    public boolean needsDurableCommit() {
      return request instanceof Provision.Put
          || request instanceof Provision.Delete
          || request instanceof Provision.Swap
          || request instanceof Provision.PutProfile
          || request instanceof Provision.DeleteProfile
          || request instanceof ImsRequest.Challenge // It may raise an offset.
          || request instanceof Maintenance.Cover
          || request instanceof Maintenance.EndCover
          || request instanceof Maintenance.AnnounceSurcharge
          || request instanceof Maintenance.RaiseSurcharge;
    }
  }

  /**
   * A ULR from an MME that other subscribers of the partition have too, so that a fingerprint can
   * stand for its names. It is refused as a conflict if none has that MME any more.
   */
  record Register(UlrEntry ulr) implements Command {
    public Register(int site, Request.UpdateLocation request, long route) {
      this(UlrEntry.of(site, request.via(route)));
    }

    @Override
    public int site() {
      return ulr.site;
    }

    @Override
    public boolean needsDurableCommit() {
      return false;
    }
  }

  /**
   * A ULR that had to wait, while another took effect. It keeps its place ahead of that one, so it
   * succeeds and is cancelled.
   */
  record Overtaken(int site, Request.UpdateLocation request) implements Command {

    @Override
    public boolean needsDurableCommit() {
      return false;
    }
  }

  /** A site's evidence on the copies of notices, and its claims to send more. */
  record Settle(int site, Settlement batch) implements Command {
    @Override
    public boolean needsDurableCommit() {
      return false;
    }
  }

  /**
   * A site that cannot apply these committed entries in time will send none of their copies. From
   * level 7 on.
   */
  record Disown(int site, long afterIndex, long lastIndex) implements Command {
    @Override
    public boolean needsDurableCommit() {
      return false;
    }
  }

  /** These notices were answered. Only logs of formats 1 to 4 have it. */
  record EndDebts(List<Answered> notices) implements Command {
    /** One subscriber's notice. */
    public record Answered(long imsi, long id) {}

    @Override
    public boolean needsDurableCommit() {
      return false;
    }
  }

  /** Moves a subscriber's window up to start at this SEQ, unless it is higher already. */
  record RaiseOffset(long imsi, long seq) implements Command {}

  /**
   * Reserves SEQs on the spare IND for a card that is far behind. It names the waivers so far,
   * since one may have set the count of walks back.
   */
  record Walk(long imsi, int vectors, long waiver) implements Command {}

  /** Names the waivers so far, for one that no recovery follows. From level 7 on. */
  record CoverWaiver(long waiver) implements Command {}

  /** A site has shown a committed entry that the log went on without. From level 9 on. */
  record CoverLoss() implements Command {}

  /** A lane has taken an epoch by itself. */
  record ReportEpoch(int site, long epoch, int restarts, Issuers issuers) implements Command {
    public ReportEpoch(int site, long epoch, int restarts) {
      this(site, epoch, restarts, Issuers.UNKNOWN);
    }
  }

  /** Which INDs a lane has lately given to MMEs, for a later lane of its site. From level 9 on. */
  record ReportInds(int site, byte[] report) implements Command {
    @Override
    public boolean needsDurableCommit() {
      return false;
    }
  }

  /**
   * A lane that may have forgotten its epoch starts above the ceiling.
   *
   * @param released it follows a lane whose epochs the log knows, so the next one is enough
   * @param issuers who may then be using each half of the site's INDs
   */
  record RecoverLane(
      int site,
      int restarts,
      long waiver,
      long id,
      Overlap overlap,
      boolean released,
      Issuers issuers)
      implements Command {
    /** Before format 6, each copy of a recovery counted. */
    public static final long NO_ID = 0;

    public static final long NO_WAIVER = 0;

    /** Format 1 does not say which. */
    public static final long SOME_WAIVER = -1;

    public RecoverLane(int site, int restarts, long waiver, long id) {
      this(site, restarts, waiver, id, Overlap.NONE);
    }

    public RecoverLane(int site, int restarts, long waiver, long id, Overlap overlap) {
      this(site, restarts, waiver, id, overlap, false, Issuers.UNKNOWN);
    }
  }

  /** A replica's sums for the comparison that began at this index. From level 9 on. */
  record ReportDigest(int site, long index, Sums sums) implements Command {
    @Override
    public boolean needsDurableCommit() {
      return false;
    }
  }

  /** Frees those deleted subscribers' rows that can be spared. Only release 0.9.0 proposes it. */
  record Bury(List<Long> imsis) implements Command {
    @Override
    public boolean needsDurableCommit() {
      return false;
    }
  }

  /** Tells the MMEs of a few more subscribers that their profile has changed. */
  record Sweep() implements Command {
    @Override
    public boolean needsDurableCommit() {
      return false;
    }
  }

  /**
   * A site's word that it has never applied this entry, and will not before a {@link Retry}. Those
   * of level 9 promised less, and never count.
   *
   * @param readIndex how far it had read the log, so that a late word cannot undo its next step
   * @param generation its own
   * @param waiver the waivers so far
   * @param unsentSites a bit for each site that it has not had the entry from, has never sent it
   *     to, and will not
   */
  record Halted(int site, long index, long readIndex, long generation, long waiver, int unsentSites)
      implements Command {}

  /** A site takes its word back, and tries the entry if no verdict came first. From level 10 on. */
  record Retry(int site, long id) implements Command {}

  /** Has reads of many pass over a subscriber whose reading throws. From level 10 on. */
  record Withhold(long imsi) implements Command {}

  /**
   * The verdict on an entry that no site has applied. From level 9 on.
   *
   * @param ownIndex where it must stand to count, since it rests on all entries before it
   * @param expiringImsi if the entry threw in the timeout of this subscriber's notice, that one is
   *     set aside in place of the entry's own. It is {@link Digits#NONE} before level 10.
   */
  record SetAside(long index, long ownIndex, long expiringImsi) implements Command {}

  /** Takes up the next entry that was kept with the one at this index. From level 9 on. */
  record Resume(long index, boolean discards) implements Command {}

  /** Up to 0.8.1, a site took this lock before it gave up its copy to another node. */
  record BeginMove(int site) implements Command {}

  /** The move was called off. */
  record EndMove(int site) implements Command {}
}
