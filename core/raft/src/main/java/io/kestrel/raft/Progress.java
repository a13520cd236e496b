package io.kestrel.raft;

import org.jspecify.annotations.Nullable;

/** The owner's stream to one follower: entries while the log has them, else the whole state. */
final class Progress {

  final int site;
  final SeenForwards forwards = new SeenForwards();
  final CatchUp catchUp;
  private final Leader leader;
  private final Environment env;
  private final Pace pace;
  private final HardState hardState;
  private final Peers peers;
  private final Applier<?> applier;
  private final long openedNanos;
  private @Nullable SnapshotSender transfer;
  private int round;
  private long startIndex;
  private long sentIndex;
  private long matchIndex;
  private long appliedIndex;

  /** The follower needs the entries after this index, as far as we know. */
  private long neededIndex;

  private boolean needsState;
  private boolean outrun;
  private long sentNanos;
  private long heardNanos;
  private boolean fit;
  private long fitSinceNanos;

  Progress(
      int site,
      Leader leader,
      Environment env,
      Pace pace,
      HardState hardState,
      Peers peers,
      Applier<?> applier) {
    this.site = site;
    this.leader = leader;
    this.env = env;
    this.pace = pace;
    this.hardState = hardState;
    this.peers = peers;
    this.applier = applier;
    catchUp = new CatchUp(site, env, pace);
    openedNanos = env.nowNanos();
    heardNanos = openedNanos;
    sentNanos = heardNanos - pace.heartbeatNanos();
    forget();
  }

  /** Starts afresh: nothing is known of the follower's disk. */
  void forget() {
    resumeAfter(hardState.durableIndex());
    matchIndex = 0;
    appliedIndex = 0;
    neededIndex = hardState.log.baseIndex();
    fit = false;
  }

  /** A vote has told where the follower's log ends, which spares a rejection. */
  void startAt(Position last) {
    if (last.index() > 0 && last.index() < sentIndex && hardState.log.contains(last)) {
      resumeAfter(last.index());
    }
  }

  long matchIndex() {
    return matchIndex;
  }

  /** The owner and both followers have applied the entries up to here. */
  long unanimousIndex() {
    long otherIndex = leader.feed(peers.third(site)).appliedIndex;
    return Math.min(applier.appliedIndex(), Math.min(appliedIndex, otherIndex));
  }

  /** The entries up to here are of no more use to this follower. */
  long trimIndex() {
    boolean awayTooLong =
        !isInTouch()
            && !catchUp.isUnderWay()
            && (applier.appliedIndex() - neededIndex > pace.retainedEntries()
                || hardState.log.oversizeBytes() > pace.retainedOversizeBytes());
    boolean getsState = placeIndex() < hardState.log.baseIndex() && !applier.embargo.keepsState();
    return awayTooLong || getsState ? Long.MAX_VALUE : placeIndex();
  }

  /** {@code wantedIndex} was its {@link #trimIndex} before. */
  void onTrimmed(long wantedIndex) {
    long baseIndex = hardState.log.baseIndex();
    long behindEntries = applier.appliedIndex() - placeIndex();
    boolean streams = !needsState && placeIndex() >= baseIndex;
    boolean back = streams && behindEntries <= catchUp.windowEntries();
    outrun = !back && (outrun || (wantedIndex < baseIndex && isInTouch()));
    if (transfer == null && (back || !streams)) {
      catchUp.end();
    } else if (transfer == null) {
      catchUp.onReached(neededIndex);
    }
    catchUp.setLongLog(placeIndex() >= baseIndex && applier.isBeyondTheLog(placeIndex()));
  }

  /** Whether it was taking entries or a state when the log left it behind, and is still behind. */
  boolean isOutrun() {
    return outrun && isInTouch();
  }

  private long placeIndex() {
    return transfer == null ? neededIndex : transfer.position.index();
  }

  boolean isInTouch() {
    return env.nowNanos() - heardNanos < pace.electionNanos();
  }

  boolean makesMajority() {
    return (isInTouch() || mayYetAnswer()) && peers.counts(site);
  }

  boolean hasBeenSentAll() {
    return sentIndex == hardState.log.lastIndex();
  }

  /**
   * Whether the follower could take over now, and has been able to, and not slow, for this long.
   */
  boolean hasBeenFitFor(long nanos) {
    return fit
        && peers.counts(site)
        && env.nowNanos() - heardNanos < pace.electionNanos() / 2
        && env.nowNanos() - fitSinceNanos >= nanos;
  }

  void onAccepted(Accepted accepted) {
    if (accepted.fitness != Fitness.FIT || !fit || !isInTouch()) {
      fitSinceNanos = env.nowNanos();
    }
    fit = accepted.fitness != Fitness.UNFIT;

    heardNanos = env.nowNanos();
    matchIndex = Math.max(matchIndex, accepted.matchIndex);
    appliedIndex = Math.max(appliedIndex, accepted.matchIndex - accepted.unapplied);
    neededIndex = Math.max(neededIndex, matchIndex);
    sentIndex = Math.max(sentIndex, matchIndex);
    catchUp.onAccepted(matchIndex);
    if (needsState
        && matchIndex >= hardState.log.baseIndex()
        && (transfer == null || matchIndex >= transfer.position.index())) {
      resumeAfter(matchIndex);
    }
    stream();
  }

  void onRejected(Message.Rejected rejected) {
    heardNanos = env.nowNanos();
    fit = false;
    if (rejected.round() == round && transfer == null) {
      resumeAfter(Math.min(Math.max(matchIndex, rejected.commitIndex()), hardState.durableIndex()));
      stream();
    }
  }

  void onWantsState(long lastIndex) {
    heardNanos = env.nowNanos();
    fit = false;
    needsState |= applier.appliedIndex() >= lastIndex;
  }

  void onChunkTaken(Message.ChunkTaken taken) {
    heardNanos = env.nowNanos();
    if (transfer != null) {
      transfer.onTaken(taken);
    }
  }

  /**
   * Sends what has reached our disk. A follower takes any entry of this term as committed once it
   * has it too, so a suspended one gets only those that are.
   */
  void stream() {
    needsState |= sentIndex < Math.max(hardState.log.baseIndex(), applier.embargo.setAsideIndex());
    // Nobody could prove that a silent site has not applied what it was sent in the dark.
    if (needsState || !isInTouch() || (heardNanos == openedNanos && !env.reaches(site))) {
      return;
    }
    long readyIndex = peers.counts(site) ? hardState.durableIndex() : hardState.commitIndex();
    long limit = Math.min(readyIndex, Math.max(matchIndex, startIndex) + catchUp.windowEntries());
    limit = Math.min(limit, allowedIndex());
    while (sentIndex < limit && env.canStreamTo(site)) {
      int count = hardState.log.run(sentIndex, limit, peers.usual.append.entries).count();
      append(sentIndex);
      applier.embargo.onSent(site, sentIndex, sentIndex + count);
      sentIndex += count;
      if (sentIndex == limit) {
        catchUp.onSent(sentIndex);
      }
    }
  }

  boolean isHeldBack() {
    return allowedIndex() != Long.MAX_VALUE;
  }

  /** Beside a suspended site, this follower has had every committed entry, and is needed. */
  private long allowedIndex() {
    long allowed = applier.embargo.limit(site, sentIndex);
    return allowed != Long.MAX_VALUE
            && hardState.suspension.at(hardState.commitIndex()) != peers.third(site)
        ? allowed
        : Long.MAX_VALUE;
  }

  void tick() {
    stream();
    // A hung disk would have us keep its state, and the log since then, for ever.
    boolean unable = leader.attendance.isLongUnable(site);
    if (transfer != null && (transfer.isAbandoned() || unable)) {
      close();
      needsState = false; // The follower's next rejection tells whether it still does.
      sentIndex = hardState.durableIndex();
    } else if (transfer == null
        && needsState
        && isInTouch()
        && !unable
        && !applier.isInDoubt()
        && !applier.embargo.keepsState()
        && env.transfers().hasRoomFor(site, env.host(site))) {
      env.count(Environment.Event.STATE_SENT);
      transfer =
          new SnapshotSender(
              site,
              env,
              pace,
              peers,
              hardState.baseAt(applier.appliedIndex()),
              applier.machine.snapshot());
      env.transfers().begin(site, transfer, env.nowNanos());
      catchUp.begin(transfer);
    }
    if (env.nowNanos() - sentNanos >= pace.heartbeatNanos()) {
      peers.usual.append.entries.clear();
      append(needsState ? indexToOffer() : sentIndex);
    }
  }

  /** A rejection shows only what the follower knows to be committed. Its log may reach ours. */
  private long indexToOffer() {
    return applier.embargo.keepsState() ? hardState.log.baseIndex() : hardState.durableIndex();
  }

  void close() {
    endTransfer();
    catchUp.end();
  }

  private void endTransfer() {
    if (transfer != null) {
      transfer.close();
      env.transfers().end(site, transfer);
      transfer = null;
    }
  }

  /** Later answers come a heartbeat apart, but the first takes a whole round trip. */
  private boolean mayYetAnswer() {
    return heardNanos == openedNanos
        && env.nowNanos() - openedNanos < pace.expiryNanos()
        && env.reachesSlowly(site);
  }

  private void resumeAfter(long index) {
    endTransfer();
    round++;
    startIndex = index;
    sentIndex = index;
    neededIndex = index;
    needsState = false;
  }

  /** Sends the entries that the message has been given. */
  private void append(long previousIndex) {
    sentNanos = env.nowNanos();
    AppendEntries append = peers.usual.append;
    append.round = round;
    append.previousTerm = hardState.log.termAt(previousIndex);
    append.previousIndex = previousIndex;
    append.commitIndex = hardState.commitIndex();
    append.trimIndex = hardState.log.baseIndex();
    append.everywhereIndex = leader.everywhereIndex();
    append.unanimousIndex = unanimousIndex();
    append.ownerNanos = sentNanos;
    peers.send(site, append);
  }
}
