package io.kestrel.agent.migration;

import io.kestrel.client.AgentLinks;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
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
    END
  }

  private static final Word[] WORDS = Word.values();

  private final LinkedHashMap<Long, Ballot> open = new LinkedHashMap<>();
  private final Endpoint self;
  private final NodeClient client;
  private final AgentLinks links;
  private final Supplier<Common> common;
  private final Supplier<Encoder> parcels;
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
        agreed.accept(this::end);
      } else {
        end();
        refused.run();
      }
    }

    void tell(Word word) {
      byte[] parcel = begin(word).putLong(subject).putLong(id).toBytes();
      for (Endpoint voter : voters) {
        AgentLinks.Way way = links.best().get(voter);
        if (way != null) {
          way.send(parcel, false);
        }
      }
    }

    private void end() {
      common.get().returns().lift(subject, id);
      tell(Word.END);
    }
  }
}
