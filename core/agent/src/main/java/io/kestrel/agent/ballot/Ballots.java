package io.kestrel.agent.ballot;

import io.kestrel.client.AgentLinks;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Asks every agent process before a parting cancel, which goes to the MME that a phone has left by
 * the old HSS. The phone may return through any of them, unseen by the nodes. One that agrees has
 * seen no such ULR, and holds the next back until the CLR has ended.
 */
public final class Ballots {
  private enum Word {
    ROSTER,
    QUESTION,
    VOTE,
    END,
    /** A voter still waits for the end, which may have been lost or have overtaken the question. */
    REMINDER
  }

  private record Promise(Endpoint asker, long subject, long id, long remindNanos) {}

  private static final long REMIND_NANOS = 500_000_000;

  private static final Word[] WORDS = Word.values();

  private final LinkedHashMap<Long, Ballot> open = new LinkedHashMap<>();

  /** Until when the CLR of each ballot that was won may arrive, unless it is answered. */
  private final LinkedHashMap<Long, Long> sent = new LinkedHashMap<>();

  private final ArrayDeque<Promise> promises = new ArrayDeque<>();
  private final Endpoint self;
  private final NodeClient client;
  private final AgentLinks links;
  private final Supplier<Common> common;
  private final Supplier<Encoder> parcels;
  private final long firstId;
  private long lastId;

  /**
   * Starts with none open.
   *
   * @param parcels begins one that will come to another's {@link #onParcel}
   * @param firstId must be far from that of any other thread or run
   */
  public Ballots(
      Endpoint self,
      NodeClient client,
      AgentLinks links,
      Supplier<Common> common,
      Supplier<Encoder> parcels,
      long firstId) {
    this.self = self;
    this.client = client;
    this.links = links;
    this.common = common;
    this.parcels = parcels;
    this.firstId = firstId;
    lastId = firstId;
  }

  /**
   * Runs one of the two.
   *
   * @param mark the runs that would remember a return
   * @param agreed gets what it must run once the CLR can no longer arrive
   */
  public void ask(long subject, int mark, Consumer<Runnable> agreed, Runnable refused) {
    var ballot = new Ballot(subject, mark, agreed, refused);
    if (mark != roster().mark()
        || !ballot.voters.stream().allMatch(this::isInReach)
        || !fence(subject, ballot.id)) {
      refused.run();
      return;
    }
    open.put(ballot.id, ballot);
    ballot.tell(Word.QUESTION);
    ballot.onVote(true, roster().run());
  }

  public void poll() {
    long nowNanos = client.nowNanos();
    while (!open.isEmpty() && nowNanos - open.firstEntry().getValue().untilNanos >= 0) {
      open.firstEntry().getValue().close(false);
    }
    while (!sent.isEmpty() && nowNanos - sent.firstEntry().getValue() >= 0) {
      sent.pollFirstEntry();
    }
    while (!promises.isEmpty() && nowNanos - promises.getFirst().remindNanos >= 0) {
      Promise due = promises.removeFirst();
      if (common.get().returns().stands(due.subject, due.id)) {
        say(due.asker, Word.REMINDER, due.subject, due.id);
        remindLater(due.asker, due.subject, due.id);
      }
    }
    if (self.thread() == 0 && client.level().atLeast(Level.V8)) {
      common.get().returns().expire(nowNanos);
      roster().tell(links.best(), () -> begin(Word.ROSTER), nowNanos);
    }
  }

  public void onParcel(AgentLinks.Way way, Decoder in) {
    switch (in.getEnum(WORDS)) {
      case ROSTER -> roster().onTold(way.agent(), in, client.nowNanos());
      case QUESTION -> {
        long subject = in.getLong();
        long id = in.getLong();
        Encoder vote = begin(Word.VOTE).putLong(id).putBoolean(fence(subject, id));
        way.send(vote.putLong(roster().run()).toBytes(), false);
        remindLater(way.agent(), subject, id);
      }
      case REMINDER -> {
        long subject = in.getLong();
        long id = in.getLong();
        if (hasEnded(id)) {
          say(way.agent(), Word.END, subject, id);
        }
      }
      case VOTE -> {
        Ballot ballot = open.get(in.getLong());
        if (ballot != null) {
          ballot.onVote(in.getBoolean(), in.getLong());
        }
      }
      case END -> common.get().returns().lift(in.getLong(), in.getLong());
    }
  }

  /** The CLR of an earlier run may still be on its way. */
  private boolean hasEnded(long id) {
    return Long.compareUnsigned(id - firstId, lastId - firstId) <= 0
        && !open.containsKey(id)
        && !sent.containsKey(id);
  }

  private void remindLater(Endpoint asker, long subject, long id) {
    promises.add(new Promise(asker, subject, id, client.nowNanos() + REMIND_NANOS));
  }

  private void say(Endpoint agent, Word word, long subject, long id) {
    AgentLinks.Way way = links.best().get(agent);
    if (way != null) {
      way.send(begin(word).putLong(subject).putLong(id).toBytes(), false);
    }
  }

  private boolean isInReach(Endpoint agent) {
    AgentLinks.Way way = links.best().get(agent);
    return way != null && way.isGood() && way.takesNewWork();
  }

  private boolean fence(long subject, long id) {
    long untilNanos = client.nowNanos() + client.timings().quietNanos();
    return common.get().returns().fence(subject, id, untilNanos);
  }

  private Encoder begin(Word word) {
    return parcels.get().putEnum(word);
  }

  private Roster roster() {
    return common.get().roster();
  }

  private final class Ballot {
    final long id = ++lastId;
    final Set<Endpoint> voters = roster().others();

    /** A ULR that waits at a fence then still hears of the end. */
    final long untilNanos = client.nowNanos() + 2 * client.timings().stragglerNanos();

    private final long subject;
    private final int mark;
    private final Consumer<Runnable> agreed;
    private final Runnable refused;
    private long sumOfRuns;
    private int votes;

    Ballot(long subject, int mark, Consumer<Runnable> agreed, Runnable refused) {
      this.subject = subject;
      this.mark = mark;
      this.agreed = agreed;
      this.refused = refused;
    }

    void onVote(boolean agrees, long run) {
      sumOfRuns += run;
      if (!agrees || ++votes > voters.size()) {
        close(agrees && Roster.markOf(sumOfRuns) == mark);
      }
    }

    void close(boolean won) {
      open.remove(id);
      if (won) {
        sent.put(id, client.nowNanos() + client.timings().quietNanos());
        agreed.accept(this::end);
      } else {
        end();
        refused.run();
      }
    }

    void tell(Word word) {
      voters.forEach(voter -> say(voter, word, subject, id));
    }

    private void end() {
      sent.remove(id);
      common.get().returns().lift(subject, id);
      tell(Word.END);
    }
  }
}
