package io.kestrel.raft;

import io.kestrel.codec.Endpoint;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the generations and the term of each message, and gives it to the part that it is for.
 *
 * @param <R> the result of a command
 */
final class Inbox<R> {
  private final Environment env;
  private final Pace pace;
  private final HardState hardState;
  private final Peers peers;
  private final Proposals<R> proposals;
  private final Queries queries;
  private final SnapshotReceiver snapshotReceiver;
  private final Silence silence;
  private final Recovery recovery;
  private final Waiver waiver;
  private final FarPeer farPeer;
  private final Founding founding;
  private final Election election;
  private final Standings<R> standings;

  // By site: the last generation to take part, and our last grant that our siblings have noted.
  private final long[] activeGenerations = new long[Endpoint.SITES];
  private final long[] notedGrants = new long[Endpoint.SITES];

  /** By site. */
  private final Pass[] passes = {new Pass(), new Pass(), new Pass()};

  /** A heading that has passed every check, and what the timers have yet to learn of its sender. */
  private static final class Pass {
    @Nullable Heading heading;
    int edition;
    boolean heard;
    long heardNanos;
    boolean owns;
    long ownsNanos;
  }

  Inbox(
      Environment env,
      Pace pace,
      HardState hardState,
      Peers peers,
      Proposals<R> proposals,
      Queries queries,
      SnapshotReceiver snapshotReceiver,
      Silence silence,
      Recovery recovery,
      Waiver waiver,
      FarPeer farPeer,
      Founding founding,
      Election election,
      Standings<R> standings) {
    this.env = env;
    this.pace = pace;
    this.hardState = hardState;
    this.peers = peers;
    this.proposals = proposals;
    this.queries = queries;
    this.snapshotReceiver = snapshotReceiver;
    this.silence = silence;
    this.recovery = recovery;
    this.waiver = waiver;
    this.farPeer = farPeer;
    this.founding = founding;
    this.election = election;
    this.standings = standings;
  }

  /**
   * Returns whether the message may have given the replica something to apply or to send. A usual
   * one with the same heading as the last is spared the checks, whose outcome cannot have changed.
   */
  @SuppressWarnings("ReferenceEquality")
  boolean receive(Heading heading, Message message, Origin origin) {
    int site = heading.from();
    Pass pass = passes[site];
    if (heading == pass.heading
        && pass.edition == hardState.edition()
        && !recovery.isAsking()
        && message instanceof Message.Usual usual) {
      pass.heard = true;
      pass.heardNanos = env.nowNanos();
      return receiveUsual(site, usual);
    }
    env.count(Environment.Event.LOG_MESSAGES_OFF_FLAT_PATH);
    tellTimers();
    pass.heading = null;
    boolean current =
        check(heading.around(message), answer -> origin.answer(peers.partition, answer));
    if (current && heading.term() == hardState.term()) {
      pass.heading = heading;
      pass.edition = hardState.edition();
    }
    return current;
  }

  /** Passes on when each site was last heard. Call it before anything that goes by silence. */
  void tellTimers() {
    for (int site = 0; site < passes.length; site++) {
      Pass pass = passes[site];
      if (pass.heard) {
        pass.heard = false;
        silence.onHeard(site, pass.heardNanos);
      }
      if (pass.owns) {
        pass.owns = false;
        standings.follow(site, pass.ownsNanos);
      }
    }
  }

  /** The message is of this term, and both generations are current. */
  private boolean receiveUsual(int site, Message.Usual message) {
    @Nullable Leader leader = standings.current() instanceof Leader own ? own : null;
    if (message instanceof Probe probe) {
      long readIndex = leader != null && peers.counts(site) ? leader.readIndex() : 0;
      peers.send(site, peers.usual.confirmed.set(probe.id, readIndex));
      return false;
    } else if (message instanceof Confirmed confirmed) {
      // A former owner that has stepped down or restarted no longer vouches for an index.
      if (leader != null ? peers.counts(site) : confirmed.readIndex > 0) {
        queries.onConfirmed(confirmed);
      }
    } else if (message instanceof AppendEntries append) {
      followerOf(site).onAppend(append);
    } else if (leader != null && message instanceof Forward forward) {
      leader.onForward(site, forward);
      return false;
    } else if (leader != null && message instanceof Accepted accepted) {
      leader.onAccepted(site, accepted);
    }
    return true;
  }

  private Follower followerOf(int site) {
    if (standings.current() instanceof Follower follower && follower.ownerSite == site) {
      passes[site].owns = true;
      passes[site].ownsNanos = env.nowNanos();
      return follower;
    }
    return standings.follow(site, env.nowNanos());
  }

  /** Returns whether the message was one of Raft's own, from and to a current generation. */
  private boolean check(Envelope envelope, Consumer<Envelope> sender) {
    if (!founding.admits(envelope, sender)) {
      return false;
    }
    int site = envelope.from();
    silence.onMessage(site, envelope.message());
    long own = hardState.generation(peers.self);
    boolean outlived = envelope.toGeneration() > own && !recovery.isAsking();
    // A stand-in or its home may have given way to the other after its grant. A peer that is asking
    // has no other way to say so.
    boolean standsIn =
        Generation.isOfAStandIn(own) || Generation.isOfAStandIn(envelope.toGeneration());
    if (envelope.message() instanceof Message.Ask ask && !(outlived && standsIn)) {
      onAsk(envelope, ask, sender);
    } else if (outlived) {
      onLaterGeneration(envelope);
    } else if (envelope.message() instanceof Message.Waive proposal) {
      waiver.onProposed(envelope, proposal, sender);
    } else if (envelope.message() instanceof Message.Waived waived) {
      waiver.onAgreed(envelope, waived);
    } else if (envelope.message() instanceof Message.Report report) {
      recovery.onReport(envelope, report);
    } else if (!recovery.isAsking()) {
      recovery.learn(site, envelope.fromGeneration());
      if (envelope.toGeneration() == own
          && envelope.fromGeneration() == hardState.generation(site)) {
        if (activeGenerations[site] != envelope.fromGeneration()
            && standings.owner() == Replica.NO_OWNER) {
          election.onNewVoter();
        }
        activeGenerations[site] = envelope.fromGeneration();
        receiveCurrent(envelope);
        return true;
      } else if (!(envelope.message() instanceof Message.Outdated)) {
        env.count(Environment.Event.OLD_GENERATION_DROPPED);
        peers.reply(site, new Message.Outdated(), sender);
      }
    }
    return false;
  }

  /**
   * A grant that no third site stores must outlast this disk before the asker may go by it. Any one
   * since the site last took part shows that its former replica is outlived.
   */
  private void onAsk(Envelope envelope, Message.Ask ask, Consumer<Envelope> sender) {
    int site = envelope.from();
    long before = hardState.generation(site);
    Message.Report report = recovery.onAsk(envelope, ask);
    if (hardState.suspension.latest() != peers.third(site)
        || report.shortfall() != Shortfall.NONE
        || notedGrants[site] > activeGenerations[site]) {
      peers.reply(site, report, sender);
      return;
    }
    long granted = hardState.generation(site) > before ? hardState.generation(site) : 0;
    peers.reply(
        site,
        report,
        answer ->
            env.onceSiblingsKnow(() -> {
              notedGrants[site] = Math.max(notedGrants[site], granted);
              sender.accept(answer);
            }));
  }

  private void onLaterGeneration(Envelope envelope) {
    if (recovery.isFromWaived(envelope)) {
      // Two waivers have crossed. Neither of us can tell which has the third site's support.
      return;
    }
    if (Generation.isWaivedBetween(hardState.generation(peers.self), envelope.toGeneration())) {
      env.onWaived();
    } else {
      env.onSuperseded(envelope.toGeneration());
    }
  }

  private void receiveCurrent(Envelope envelope) {
    int site = envelope.from();
    if (envelope.message() instanceof Message.Departing) {
      silence.onDeparting(site);
      peers.send(site, new Message.Kept(hardState.settledIndex()));
    } else if (!(envelope.message() instanceof Message.Kept)) {
      receiveInTerm(site, envelope);
    }
  }

  private void receiveInTerm(int site, Envelope envelope) {
    if (envelope.term() < hardState.term()) {
      if (envelope.message() instanceof AppendEntries
          || envelope.message() instanceof Message.RequestVote) {
        peers.send(site, new Message.Outdated());
      }
      return;
    }
    if (envelope.term() > hardState.term()) {
      hardState.vote(envelope.term(), HardState.NOBODY);
      standings.leave();
    }
    @Nullable Leader leader = standings.current() instanceof Leader own ? own : null;
    switch (envelope.message()) {
      case Message.Usual usual -> receiveUsual(site, usual);
      case Message.Chunk chunk -> standings.follow(site, env.nowNanos()).onChunk(chunk);
      case Message.ToLeader message -> {
        if (leader != null) {
          receiveAsLeader(leader, site, message);
        }
      }
      case Message.Declined declined -> {
        if (standings.current() instanceof Follower follower) {
          follower.ownerClock.observe(declined.ownerNanos(), env.nowNanos());
          proposals.onDeclined(declined.proposalId(), envelope.term(), follower::wasMisdated);
        } else {
          proposals.onDeclined(declined.proposalId(), envelope.term(), _ -> false);
        }
      }
      case Message.History history -> {
        if (standings.current() instanceof Follower follower) {
          follower.onHistory(history);
        }
      }
      case Message.RequestVote request -> onRequestVote(site, request);
      case Message.Vote vote -> standings.onVote(site, vote);
      case Message.Generations generations -> onGenerations(site, generations);
      case Message.Resigned _ -> standings.onResigned(site);
      case Message.Orphaned word -> standings.onOrphaned(site, word);
      case Message.Recovered _ -> farPeer.onRecovered(site);
      case Message.Outdated _ -> {} // Its envelope has said all.
      case Message.Ask _,
          Message.Report _,
          Message.Waive _,
          Message.Waived _,
          Message.Departing _,
          Message.Kept _ ->
          throw new IllegalStateException("it belongs to no term");
    }
  }

  private void receiveAsLeader(Leader leader, int site, Message.ToLeader message) {
    switch (message) {
      case Message.Rejected rejected -> leader.feed(site).onRejected(rejected);
      case Message.WantsState(long lastIndex) -> leader.feed(site).onWantsState(lastIndex);
      case Message.CheckHistory(Position committed) -> {
        boolean lacksIt = hardState.log.lacks(committed);
        if (lacksIt) {
          env.onLostHistory();
        }
        peers.send(site, new Message.History(lacksIt));
      }
      case Message.Missing _ -> leader.attendance.onMissedByFollower(peers.third(site));
      case Message.ChunkTaken taken -> leader.feed(site).onChunkTaken(taken);
      case Message.Carried(long afterIndex, long bornNanos, Entry entry) -> {
        if (leader.canAdopt(entry.proposalId(), bornNanos, afterIndex)
            && leader.feed(site).forwards.add(entry.proposalId())) {
          leader.order(entry, bornNanos);
        }
      }
    }
  }

  private void onGenerations(int site, Message.Generations generations) {
    int third = peers.third(site);
    recovery.learn(third, generations.all().get(third));
    if (standings.current() instanceof Leader leader) {
      leader.attendance.onGenerations(site, generations.all());
    } else if (standings.owner() == site) {
      peers.send(site, new Message.Generations(hardState.generations()));
    }
  }

  private void onRequestVote(int site, Message.RequestVote request) {
    // Our view of the owner's silence may lag the candidate's by a heartbeat or two.
    long silenceNanos = pace.electionNanos() - 3 * pace.heartbeatNanos();
    boolean ownerAlive =
        standings.current() instanceof Leader
            || (standings.current() instanceof Follower follower
                && follower.ownerSite != site
                && follower.ownerClock.heardWithin(silenceNanos, env.nowNanos()));
    if (!snapshotReceiver.isComplete()) {
      election.onRequestVote(site, request, ownerAlive);
    }
  }
}
