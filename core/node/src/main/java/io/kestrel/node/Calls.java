package io.kestrel.node;

import io.kestrel.codec.Encoder;
import io.kestrel.codec.Link;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.ToShard;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CallBounds;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import io.kestrel.state.eps.Searches;
import io.kestrel.store.Lookahead;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Gathers the calls for partitions, and serves them in order once their rows are in the cache. */
final class Calls {
  private static final int AT_ONCE = 32;
  private static final int SMALL_BYTES = 1024;

  private record Pending(
      Calls calls, Link link, long id, long arrivedNanos, Request request, int partition)
      implements Consumer<Answer> {
    @Override
    public void accept(Answer answer) {
      if (Refusal.NOT_HERE.matches(answer) && request instanceof Request.Authenticate air) {
        Partition here = calls.partitions.get(partition);
        long keysIndex = here == null ? Long.MAX_VALUE : here.log.state().keysIndex();
        int missedSites = calls.shard.agents.missedSites(link);
        calls.shard.detours.sendOn(
            air, partition, keysIndex, missedSites, arrivedNanos, this::reply);
      } else {
        reply(answer);
      }
    }

    private void reply(Answer answer) {
      link.send(new ToAgent.Reply(id, fitting(answer, link.isNearlyClosed()), successor(answer)));
    }

    /** The usual AIR and ULR are spared the look. */
    private long successor(Answer answer) {
      if (answer instanceof Answer.Vectors || answer instanceof Answer.Registered) {
        return Digits.NONE;
      }
      Partition here = calls.partitions.get(partition);
      Searches searches = here == null ? null : here.log.state().eps.searches;
      return searches != null && searches.anyIsSwapping() && request instanceof Request.Keyed keyed
          ? searches.successorInASwap(keyed.key())
          : Digits.NONE;
    }
  }

  private final Services shard;
  private final Context context;
  private final Partitions partitions;
  private final Lookahead lookahead;
  private final List<Pending> pending = new ArrayList<>();

  Calls(Services shard, Partitions partitions) {
    this.shard = shard;
    context = shard.context;
    this.partitions = partitions;
    lookahead = shard.tables.lookahead;
  }

  /** A large answer is withheld rather than close a link, which carries others' calls too. */
  static Answer fitting(Answer answer, boolean nearlyClosed) {
    return nearlyClosed && Encoder.bytesOf(answer).length > SMALL_BYTES
        ? Refusal.FATE_UNKNOWN.answer()
        : answer;
  }

  void add(Link link, ToNode.Call call, int partition) {
    pending.add(new Pending(this, link, call.id(), call.arrivedNanos(), call.request(), partition));
    if (pending.size() == AT_ONCE) {
      serve();
    }
  }

  /** Call it before any event that must come after the calls so far. */
  void serve() {
    if (pending.isEmpty()) {
      return;
    }
    for (int i = 0; i < pending.size(); i++) {
      Partition partition = partitions.get(pending.get(i).partition);
      if (partition != null) {
        partition.reception.expect(pending.get(i).request, lookahead);
      }
    }
    lookahead.fetch();
    for (int i = 0; i < pending.size(); i++) {
      Pending call = pending.get(i);
      serve(call.partition, call.request, call.arrivedNanos, call);
    }
    pending.clear();
  }

  void serve(Neighbour sender, ToShard.Detour detour) {
    CallBounds.check(detour.air());
    serve(
        shard.settings.topology().partitionOf(detour.air().key()),
        detour.air(),
        context.nowNanos() - Math.clamp(detour.ageNanos(), 0, 2 * context.timings.callNanos()),
        answer -> sender.send(new ToShard.Return(detour.id(), answer)));
  }

  private void serve(int id, Request request, long arrivedNanos, Consumer<Answer> reply) {
    Partition hosted = partitions.get(id);
    Partition partition = hosted != null ? hosted : partitions.retirees.get(id);
    if (partition == null) {
      reply.accept(Refusal.NOT_HERE.answer());
    } else if (hosted != null && context.nanosSince(arrivedNanos) > context.timings.callNanos()) {
      context.count(Stat.CALLS_EXPIRED);
      // Our clock may have jumped. Another try of an AIR is harmless, so its agent judges the age.
      boolean declines = request instanceof Request.Authenticate && !partition.isCutOff();
      reply.accept((declines ? Refusal.NOT_HERE : Refusal.BUSY).answer());
    } else {
      partition.reception.serve(request, arrivedNanos, reply);
    }
  }
}
