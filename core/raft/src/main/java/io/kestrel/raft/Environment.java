package io.kestrel.raft;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What a replica needs from the node around it. */
public interface Environment {
  long nowNanos();

  RandomGenerator random();

  /** Begins a record in the open batch. Nothing else may be written until {@link #endWrite}. */
  Encoder beginWrite();

  /** Ends it, and calls {@link #requestFlush}. */
  void endWrite();

  default void write(Encodable record) {
    record.encode(beginWrite());
    endWrite();
  }

  /** Asks for {@link Replica#onSeal} as the open batch closes, then {@link Replica#onFlushed}. */
  void requestFlush();

  /**
   * The entry after {@link Replica#appliedIndex} has thrown. The replica goes on storing and
   * voting, and applies nothing until {@link Replica#applyUpTo} or an owner's state ends that.
   */
  default void onHalted(Throwable fault) {
    throw new IllegalStateException(fault);
  }

  /** Whether both other sites serve the partition. */
  default boolean othersCarryOn() {
    return false;
  }

  /** Asks for {@link Replica#save} soon, then {@link Replica#onSaved}. */
  void requestCheckpoint();

  /** Whether the write-ahead log is at its limit, so that a catch-up must wait for checkpoints. */
  boolean isLogTooLong();

  /** Asks for {@link Replica#apply} before the turn ends. */
  void requestApply();

  /** The owner's state is about to take the place of the machine's. */
  default void beforeInstalling() {}

  /**
   * Encodes a message now, and sends it. It may be lost, delayed or overtaken, but never doubled.
   */
  void send(Heading heading, Message message);

  /** Whether there is a way to a site, and it is not congested. */
  boolean canStreamTo(int site);

  /** Whether the direct link to a site's replica works both ways. */
  boolean reaches(int site);

  /**
   * Whether it does, but with a round trip that comes near the time for an election, or over it.
   */
  boolean reachesSlowly(int site);

  /**
   * Whether the direct link works, and says that a site's replica can store nothing: its disk is
   * full or hung, or it is still asking for a generation.
   */
  boolean isDisabled(int site);

  /** Whether a site's replica has said that its node is sick, and that nobody need wait for it. */
  boolean hasWithdrawn(int site);

  /** Whether the operator has just asked for a site to be suspended. */
  boolean isOrderedSuspended(int site);

  /** Tells apart the threads of a site: the one that has its replica, or null if none is known. */
  @Nullable Endpoint host(int site);

  Hearing hearing(int site);

  Fitness fitness();

  /** Whether flushes take so long that nothing should wait for one. */
  boolean isStalled();

  /** Whether flushes keep taking far longer than those of a replica that is not slow. */
  boolean isTooSlowToOwn();

  /** Whether any follower that is {@link Fitness#FIT} would own better than this replica. */
  boolean yieldsOwnership();

  /** Whether this is a new cluster, so that an empty log may win an election. */
  boolean isFounding();

  /** No site has a log, and this replica is about to begin the first. */
  void onFounding();

  /** Whether this replica should live here, and may take the place of any other of its site. */
  boolean mayReplace();

  /** Whether this replica belongs elsewhere, and its site may have another copy. */
  boolean mayHaveMoved();

  /** Whether this replica takes the place of one on a node that is silent or cannot write. */
  boolean displacesAbsentNode();

  /** Whether every other shard of this site has just answered, and none has a log beyond ours. */
  boolean hasBestLogOfSite();

  /** Whether a site may have a copy on a node that the cluster file has dropped. */
  boolean hasDroppedNode(int site);

  /** Whether every other shard of this site has just said that it lacks the replica. */
  boolean displacesNobody();

  /** Runs this, if ever, once every other shard of this site knows the generations stored here. */
  void onceSiblingsKnow(Runnable answer);

  /**
   * Whether those shards are sure that a site's replica of this generation has had no successor.
   */
  boolean hadNoSuccessor(int site, long generation);

  /** Whether this was a dormant copy, and has yet to be granted its site's place. */
  boolean isWaking();

  Level level();

  /** Whether a generation that is taken now is that of a stand-in. */
  boolean isAwayFromHome();

  /** Notes a committed entry where it outlives the disk, though not a reboot. */
  void witness(Position committed);

  /** What was last given to {@link #witness} on this machine, or zeros. */
  Position witnessed();

  /**
   * The highest generation of a site's replica that any node of our site remembers, or 0. For our
   * own site, that shows a node whose memory reaches back to this replica's predecessor.
   */
  long seenGeneration(int site);

  /** A site's replica claims to hold every change, and is known to have had a successor. */
  void onStaleSource(int site);

  /** Another site knows that this one has stored entries which its disk now lacks. */
  void onOldDisk();

  /** What this replica may have forgotten, given that it is recovering. */
  Doubt doubt();

  /** The same for all copies at this site together. */
  default Doubt doubtOfSite() {
    return doubt();
  }

  /** Shared by the replicas of a thread. */
  Workspace workspace();

  /** Shared by the replicas of a thread. */
  Transfers transfers();

  /** A later generation has this replica's place. It must be closed. */
  void onSuperseded(long generation);

  /**
   * The other two sites have gone on without this replica, which may hold the only copy of an
   * acknowledged change. Unless its log is empty or it {@link #isWaking}, the process must stop and
   * leave its disk as it is.
   */
  void onWaived();

  /**
   * The other sites went on without an entry that this replica has committed. It follows nobody.
   */
  void onLeftBehind();

  /**
   * This owner has learned that its log went on without an entry that another site has committed.
   */
  void onLostHistory();

  /** Whether the operator vouches that no disk is ever put back to an earlier state. */
  boolean trustsDisks();

  /** Both other sites belong to another founding of the cluster. This process must stop. */
  void onForeign();

  void count(Event event);

  /** The rare paths. */
  enum Event {
    ELECTION_WON,
    TAKEOVER,
    HANDOVER,
    RESIGNATION,
    QUORUM_LOST,
    ENTRIES_OVERWRITTEN,
    PROPOSAL_REPEATED,
    PROPOSAL_CARRIED,
    FORWARD_REPEATED,
    STATE_SENT,
    STATE_INSTALLED,
    RECOVERY_BEGUN,
    RECOVERY_FROM_ONE_SITE,
    RECOVERY_ON_TRUST,
    SITE_SUSPENDED,
    SITE_READMITTED,
    SITE_WAIVED,
    LOST_DISK_WAIVED,
    OLD_GENERATION_DROPPED,
    LOG_MESSAGES_OFF_FLAT_PATH
  }
}
