package io.kestrel.raft;

import static io.kestrel.raft.HardState.NOBODY;

import java.util.function.Consumer;

/**
 * Gives up a site that the partition waits for. Both other replicas must have had the same order
 * from the operator a moment ago, and neither may hear the site. One proposes, and the waiver is in
 * force once the other has stored it.
 *
 * <p>An order that names a replica's own site gives up its lost disk. That fences nobody, so the
 * replica acts alone.
 */
final class Waiver {
  private final Environment env;
  private final Pace pace;
  private final HardState hardState;
  private final Peers peers;
  private final Silence silence;
  private final Recovery recovery;
  private int orderedSite = NOBODY;
  private boolean wasWaivedBefore;
  private long orderId;
  private long orderedNanos;
  private long proposedNanos;

  Waiver(
      Environment env,
      Pace pace,
      HardState hardState,
      Peers peers,
      Silence silence,
      Recovery recovery) {
    this.env = env;
    this.pace = pace;
    this.hardState = hardState;
    this.peers = peers;
    this.silence = silence;
    this.recovery = recovery;
  }

  void order(int site, long id, long bornNanos) {
    orderedSite = site;
    wasWaivedBefore = hardState.isWaived(site);
    orderId = id;
    orderedNanos = bornNanos;
    proposedNanos = orderedNanos - pace.roundTripNanos();
  }

  boolean isOrdered() {
    return orderedSite != NOBODY && env.nowNanos() - orderedNanos < pace.expiryNanos();
  }

  /** Proposes the waiver, if its site is among those awaited. */
  void propose(int awaitedSites) {
    if (!wasWaivedBefore && hardState.isWaived(orderedSite)) {
      recovery.acceptSource();
    }
    boolean awaited = (awaitedSites & 1 << orderedSite) != 0;
    if (awaited && orderedSite == peers.self) {
      recovery.waiveLostDisk();
    } else if (awaited
        && agreesTo(orderedSite)
        && env.nowNanos() - proposedNanos >= pace.roundTripNanos()) {
      proposedNanos = env.nowNanos();
      peers.send(
          peers.third(orderedSite),
          new Message.Waive(orderId, waiverOf(orderedSite), canCarryOn()));
    }
  }

  void onProposed(Envelope envelope, Message.Waive proposal, Consumer<Envelope> sender) {
    int site = peers.third(envelope.from());
    if (envelope.fromGeneration() == hardState.generation(envelope.from())
        && proposal.orderId() == orderId
        && agreesTo(site)
        && (proposal.canCarryOn() || canCarryOn())) {
      env.count(Environment.Event.SITE_WAIVED);
      recovery.learn(site, Math.max(waiverOf(site), proposal.generation()));
      peers.reply(envelope.from(), new Message.Waived(hardState.generation(site)), sender);
    }
  }

  void onAgreed(Envelope envelope, Message.Waived waived) {
    if (envelope.fromGeneration() >= hardState.generation(envelope.from())) {
      recovery.learn(peers.third(envelope.from()), waived.generation());
    }
  }

  private boolean agreesTo(int site) {
    return isOrdered()
        && site == orderedSite
        && silence.hasLasted(site, pace.electionNanos())
        && !hardState.isWaived(peers.third(site));
  }

  /** Two empty disks would gain nothing by fencing the only copy. */
  private boolean canCarryOn() {
    return hardState.log.lastIndex() > 0 || env.isFounding();
  }

  private long waiverOf(int site) {
    long known = hardState.generation(site);
    return Generation.isWaiver(known)
        ? known
        : Generation.waiverOf(Generation.widened(known, env.level()));
  }
}
