package io.kestrel.raft;

import static io.kestrel.codec.Endpoint.SITES;

import io.kestrel.codec.Level;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Brings back a replica whose disk may have forgotten something. It fences its former self with a
 * new generation, and learns from both peers what it may have voted for and acknowledged. One peer
 * is enough if it reports the other as suspended or waived. That peer may itself be an old copy, so
 * a disk that is lost goes by it only if the witness, a sibling or the operator vouches for it. See
 * also {@link Trust}.
 */
final class Recovery {
  /** An ask that would replace this is never granted, and only draws a report. */
  private static final long NO_GENERATION = -1;

  private final Environment env;
  private final Pace pace;
  private final HardState hardState;
  private final Peers peers;
  private final IntConsumer onNewGeneration;
  private final Message.@Nullable Report[] reports = new Message.Report[SITES];
  private final long[] replacedGenerations = new long[SITES];
  private final Sources sources;
  private final Trust trust;
  private final Embargo embargo;

  /** The worst that each peer has reported. */
  private final Doubt[] doubts = {Doubt.NONE, Doubt.NONE, Doubt.NONE};

  // A peer may know any generation that this disk took. Only another one shows a successor.
  private final List<Long> taken = new ArrayList<>();
  private long inheritedGeneration;

  /** The latest generation of our site that a peer has reported, and that this run did not take. */
  private long formerGeneration;

  private boolean asking;
  private boolean pastUnseenTries;
  private boolean pastAbsentNode;

  /** Whether even a generation below our own may be that of a replica that runs. */
  private boolean isCopy;

  /** A bit for each site that has reported in this run. */
  private int heardSites;

  private long highestTerm;
  private long askNanos;

  Recovery(
      Environment env,
      Pace pace,
      HardState hardState,
      Peers peers,
      Trust trust,
      Embargo embargo,
      IntConsumer onNewGeneration) {
    this.embargo = embargo;
    this.trust = trust;
    this.env = env;
    this.pace = pace;
    this.hardState = hardState;
    this.peers = peers;
    this.onNewGeneration = onNewGeneration;
    sources = new Sources(env, hardState, peers, reports, this::isExcused);
  }

  void forgetGeneration() {
    isCopy = true;
    hardState.setGeneration(peers.self, Generation.before(hardState.generation(peers.self)));
  }

  void begin() {
    env.count(Environment.Event.RECOVERY_BEGUN);
    asking = true;
    hardState.setRecoveryNote(true);
    inheritedGeneration = hardState.generation(peers.self);
    Arrays.fill(replacedGenerations, inheritedGeneration);
    ask();
  }

  /** Whether it takes the place of a later replica, at a node of this site that is silent. */
  boolean displacesASuccessor() {
    return pastAbsentNode
        && formerGeneration > inheritedGeneration
        && (Generation.isOfAStandIn(formerGeneration) || env.isAwayFromHome());
  }

  /** While it asks, a replica takes no part in anything else. */
  boolean isAsking() {
    return asking;
  }

  /** Whether a log has everything that this replica may once have acknowledged. */
  boolean allowsVoteFor(Position last) {
    for (Message.Report report : reports) {
      if (report != null && hardState.hasRecoveryNote() && !last.reaches(report.last())) {
        return false;
      }
    }
    return !asking && !sources.mayLackChanges();
  }

  /**
   * A bit for each site whose report is still needed, or that alone has the best log reported. Our
   * own stands for the operator's word.
   */
  int awaitedSites() {
    int awaited = 0;
    for (int site : peers.sites) {
      if (asking
          ? isMissing(site) && !trust.excuses(site, reports[peers.third(site)])
          : hasBestLog(site)) {
        awaited |= 1 << site;
      }
    }
    boolean needsAWord =
        asking
            ? awaited == 0 && (sources.lacksAVoucher() || sources.mayLackChanges())
            : sources.mayLackChanges();
    return needsAWord ? 1 << peers.self : awaited;
  }

  /** The operator accepts that the one remaining source may lack changes. */
  void acceptSource() {
    sources.accept();
  }

  /** The same as a waiver of our own lost disk, whose step has the log pass what that had. */
  void waiveLostDisk() {
    env.count(Environment.Event.LOST_DISK_WAIVED);
    acceptSource();
    asking = true;
    pastUnseenTries = true;
    long own = hardState.generation(peers.self);
    Arrays.fill(replacedGenerations, own);
    takeGenerationAbove(Generation.waiverOf(own));
  }

  Overlap overlap() {
    Doubt[] all = doubts.clone();
    all[peers.self] = ownDoubt();
    List<Long> generations =
        IntStream.range(0, SITES)
            .mapToObj(site ->
                site != peers.self && all[site] == Doubt.NONE ? 0 : hardState.generation(site))
            .toList();
    boolean two =
        ownDoubt() != Doubt.NONE && peers.sites.stream().anyMatch(site -> all[site] != Doubt.NONE);
    return new Overlap(generations, two && Arrays.stream(all).anyMatch(Doubt::isLoss));
  }

  void witness() {
    // What came before the disk was lost stays in the witness until the recovery has ended.
    if (!hardState.hasRecoveryNote()) {
      env.witness(hardState.log.positionAt(hardState.settledIndex()));
    }
  }

  /** Asks afresh if a trusted disk waits only for the log of a site that has fallen silent. */
  boolean givesUpASource() {
    if (asking || !trust.holds()) {
      return false;
    }
    for (int site : peers.sites) {
      if (hasBestLog(site) && trust.hasLost(site, reports[peers.third(site)])) {
        asking = true;
        forgetReports();
        Arrays.fill(replacedGenerations, hardState.generation(peers.self));
      }
    }
    return asking;
  }

  void tick() {
    witness();
    // The best log reported may itself be lost, so the reports are renewed while we are behind.
    if (hardState.hasRecoveryNote()
        && env.nowNanos() - askNanos >= 2 * pace.roundTripNanos()
        && !allowsVoteFor(hardState.log.last())) {
      ask();
    }
  }

  /** Grants a peer's new generation. Naming the old one keeps a stray copy from being granted. */
  Message.Report onAsk(Envelope envelope, Message.Ask ask) {
    if (ask.replacedGeneration() == hardState.generation(envelope.from())) {
      learn(envelope.from(), envelope.fromGeneration());
    }
    int third = peers.third(envelope.from());
    if (ask.replacedGeneration() != NO_GENERATION
        && !isFromWaived(envelope)
        && Generation.isWaiver(ask.generations().get(third))) {
      learn(third, ask.generations().get(third));
    }
    List<Long> granted = new ArrayList<>(hardState.generations());
    if (asking) {
      // We may yet abandon ours. A peer that learned it late would fence our next, lower one.
      granted.set(peers.self, 0L);
    }
    return new Message.Report(
        granted,
        hardState.log.last(),
        hardState.excusedSite(),
        hardState.suspension.lastChangeIndex(),
        hardState.unanimousIndex(),
        ownDoubt(),
        sources.shortfall(third),
        trust.seemsWhole(),
        env.level().atLeast(Level.V10)
            ? Math.max(0, hardState.log.lastIndex() - embargo.lastShared(envelope.from()))
            : 0);
  }

  void onReport(Envelope envelope, Message.Report report) {
    int site = envelope.from();
    long own = hardState.generation(peers.self);
    long known = envelope.toGeneration();
    if (!asking) {
      if (known == own && envelope.fromGeneration() >= hardState.generation(site)) {
        keep(site, report);
      }
      return;
    }
    if (isFromWaived(envelope)) {
      return;
    }
    if (showsOldDisk(report)) {
      env.onOldDisk();
    }
    if (env.isWaking() && (heardSites & 1 << site) == 0 && knowsALaterWaiver(report)) {
      env.onWaived(); // Its log may have been given up while it slept.
      return;
    }
    heardSites |= 1 << site;
    if (sources.isStale(site, report) || sources.isOutlived(envelope, report)) {
      env.onStaleSource(site);
      return;
    }
    if (Founding.areApart(envelope.term(), highestTerm)) {
      // An empty disk cannot tell which peer is right, and waits until the two agree.
      forgetReports();
    }
    for (int peer : peers.sites) {
      learn(peer, report.generations().get(peer));
    }
    if (!taken.contains(known)) {
      formerGeneration = Math.max(formerGeneration, known);
      if (known > hardState.servedGeneration() && known != inheritedGeneration) {
        hardState.doubtDisk(); // Another disk has had our place since.
      }
    }
    if (known == own && !taken.isEmpty()) {
      if (envelope.fromGeneration() == hardState.generation(site)) {
        keep(site, report);
        highestTerm = Math.max(highestTerm, envelope.term());
        finishIfReported();
      }
    } else if (Generation.isWaivedBetween(inheritedGeneration, known)
        && !taken.contains(known)
        && hardState.log.lastIndex() > 0) {
      env.onWaived();
    } else if ((isCopy || known > inheritedGeneration)
        && !taken.contains(known)
        && !env.mayReplace()) {
      env.onSuperseded(known);
    } else if (env.mayHaveMoved() && hardState.log.lastIndex() == 0) {
      env.onSuperseded(known); // It has nothing to lose, and would hold up the copy that has.
    } else {
      boolean isNews = replacedGenerations[site] != known;
      replacedGenerations[site] = known;
      boolean behind = known > own || Generation.waivedPart(known) > Generation.waivedPart(own);
      if (!pastAbsentNode && env.displacesAbsentNode()) {
        // That node knows a successor by a generation above its own tries, which nobody has seen.
        pastAbsentNode = true;
        takeGenerationAbove(Generation.pastUnseenTries(behind ? known : own));
      } else if (behind) {
        takeGenerationAbove(known);
      } else if (isNews) {
        ask();
      }
    }
  }

  /** Stores a peer's generation if it is later, and forgets what its former self said. */
  void learn(int site, long generation) {
    if (generation > hardState.generation(site)) {
      if (!asking && Generation.isWaivedBetween(hardState.generation(site), generation)) {
        sources.accept(); // One waiver is enough for a partition.
      }
      hardState.setGeneration(site, generation);
      if (asking) {
        forgetReports(); // Its former self may have named a founding that no disk has any more.
      } else if (hardState.isWaived(site)) {
        reports[site] = null;
      }
      onNewGeneration.accept(site);
    }
  }

  /** Whether the sender's data was given up, so that nothing it knows of the others counts. */
  boolean isFromWaived(Envelope envelope) {
    return hardState.isWaived(envelope.from())
        && envelope.fromGeneration() < hardState.generation(envelope.from());
  }

  /**
   * Our own disk may be old, so what it says of a suspension counts only if the third site holds
   * nothing later. One of the two disks is whole, and would hold a Readmit that was committed.
   */
  private boolean isExcused(int site) {
    Message.Report other = reports[peers.third(site)];
    if (other == null) {
      return false;
    }
    return other.excusedSite() == site
        || (hardState.excusedSite() == site && other.lastChangeIndex() <= hardState.settledIndex())
        || (hardState.isWaived(site)
            && other.generations().get(site) == hardState.generation(site));
  }

  private boolean isMissing(int site) {
    return reports[site] == null && !isExcused(site);
  }

  private boolean knowsALaterWaiver(Message.Report report) {
    return IntStream.range(0, SITES)
        .anyMatch(site ->
            Generation.waivedPart(report.generations().get(site))
                > Generation.waivedPart(hardState.generation(site)));
  }

  /** A reboot takes the witness, but not what the other sites saw this one store. */
  private boolean showsOldDisk(Message.Report report) {
    Position last = hardState.log.last();
    return last.index() > 0
        && last.index() < report.unanimousIndex()
        && !Founding.areApart(report.last().term(), last.term());
  }

  private boolean hasBestLog(int site) {
    Message.Report report = reports[site];
    Message.Report other = reports[peers.third(site)];
    return hardState.hasRecoveryNote()
        && report != null
        && !hardState.log.last().reaches(report.last())
        && (other == null || !other.last().reaches(report.last()));
  }

  private Doubt ownDoubt() {
    return hardState.hasRecoveryNote() ? env.doubtOfSite() : Doubt.NONE;
  }

  private void keep(int site, Message.Report report) {
    reports[site] = report;
    trust.onReport();
    doubts[site] = doubts[site].then(report.doubt());
  }

  private void forgetReports() {
    Arrays.fill(reports, null);
    highestTerm = 0;
  }

  private void finishIfReported() {
    if (awaitedSites() != 0) {
      return;
    }
    boolean waived = peers.sites.stream().anyMatch(hardState::isWaived);
    if (!waived
        && !pastUnseenTries
        && peers.sites.stream().anyMatch(site -> reports[site] == null)) {
      // The absent site may have granted a try that our disk forgot, and would call it our
      // successor.
      env.count(Environment.Event.RECOVERY_FROM_ONE_SITE);
      pastUnseenTries = true;
      long own = hardState.generation(peers.self);
      Arrays.fill(replacedGenerations, own);
      takeGenerationAbove(Generation.pastUnseenTries(own));
      return;
    }
    boolean onTrust = peers.sites.stream().anyMatch(this::isMissing);
    if (onTrust) {
      env.count(Environment.Event.RECOVERY_ON_TRUST);
    }
    asking = false;
    sources.onAgreed();
    embargo.inherit(lastIndexOfFormerSelf());
    long term = Math.max(highestTerm, hardState.term());
    hardState.vote(
        (waived || onTrust || sources.areAccepted()) && term != 0 ? term + Eras.JUMP : term,
        HardState.FORGOTTEN);
    if (pastUnseenTries) {
      peers.sendToBoth(new Message.Outdated()); // The one other site is waiting for our vote.
    }
  }

  /** How far an earlier process of this site can have got. An absent peer may have sent it any. */
  private long lastIndexOfFormerSelf() {
    boolean fromBoth = peers.sites.stream().allMatch(site -> reports[site] != null);
    long furthest = hardState.log.lastIndex();
    for (Message.Report report : reports) {
      if (report != null) {
        long unshared = fromBoth ? report.unsharedEntries() : 0;
        furthest = Math.max(furthest, report.last().index() - unshared);
      }
    }
    return furthest;
  }

  private void takeGenerationAbove(long generation) {
    Arrays.fill(reports, null);
    // A first try knows of no waiver yet, and in the wide range it would pass one.
    long base = taken.isEmpty() ? generation : Generation.widened(generation, env.level());
    // A dropped node that is listed again must retire, and not take us for a second process.
    boolean standsIn =
        env.isAwayFromHome() || (env.doubt() == Doubt.LOST && env.hasDroppedNode(peers.self));
    hardState.setGeneration(peers.self, Generation.after(base, standsIn, env.random()));
    taken.add(hardState.generation(peers.self));
    ask();
  }

  private void ask() {
    // A moved replica takes none, or its starts would raise it past its successor's.
    if (taken.isEmpty() && !env.mayHaveMoved()) {
      takeGenerationAbove(inheritedGeneration);
      return;
    }
    askNanos = env.nowNanos();
    for (int site : peers.sites) {
      // A peer with an old disk would grant a moved replica's request, and so fence its successor.
      long replaced = env.mayHaveMoved() ? NO_GENERATION : replacedGenerations[site];
      peers.send(site, new Message.Ask(replaced, hardState.generations()));
    }
  }
}
