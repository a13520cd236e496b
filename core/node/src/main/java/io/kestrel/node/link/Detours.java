package io.kestrel.node.link;

import static io.kestrel.codec.Endpoint.SITES;

import io.kestrel.node.context.Context;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes an AIR to the site that this shard leaves it to, for an agent that cannot get there itself.
 * Serving it here instead could use keys that the other site has replaced.
 */
public final class Detours {
  private static final int MAX_OPEN = 1 << 16;

  private record Open(
      Neighbour to, Request.Authenticate air, long arrivedNanos, Consumer<Answer> reply) {}

  private final Context context;
  private final Neighbours neighbours;
  private final Map<Long, Open> open = new LinkedHashMap<>();
  private final Set<Long> unsent = new HashSet<>();
  private long lastId;

  public Detours(Context context, Neighbours neighbours) {
    this.context = context;
    this.neighbours = neighbours;
  }

  /**
   * Answers NOT_HERE, unless another site serves and the agent may reach none that does. Where none
   * serves, the same goes for sites with later keys.
   *
   * @param keysIndex the last change of keys that this shard has applied
   * @param missedSites a bit for each site that the agent may not reach
   */
  public void sendOn(
      Request.Authenticate air,
      int partition,
      long keysIndex,
      int missedSites,
      long arrivedNanos,
      Consumer<Answer> reply) {
    Neighbour to = wayFor(partition, keysIndex, missedSites);
    if (to == null || !to.isWritable() || open.size() == MAX_OPEN) {
      reply.accept(Refusal.NOT_HERE.answer());
    } else {
      var call = new Open(to, air, arrivedNanos, reply);
      open.put(++lastId, call);
      unsent.add(lastId);
      sendIfDue(lastId, call);
    }
  }

  public void onReturn(Neighbour from, ToShard.Return back) {
    Open call = open.get(back.id());
    if (call != null && call.to.equals(from)) {
      open.remove(back.id());
      call.reply.accept(back.answer());
    }
  }

  /** Gives back the calls that will get no answer in time. The agent asks again. */
  public void tick() {
    for (long id : List.copyOf(open.keySet())) {
      Open call = open.get(id);
      if (call == null) {
        continue;
      }
      if (call.to.contact.isGood()
          && context.nanosSince(call.arrivedNanos) <= context.timings.callNanos()) {
        sendIfDue(id, call);
      } else {
        open.remove(id);
        unsent.remove(id);
        call.reply.accept(Refusal.NOT_HERE.answer());
      }
    }
  }

  /** A link that replays may yet prove to be cut, and vectors that nobody gets still take INDs. */
  private void sendIfDue(long id, Open call) {
    if (!call.to.contact.isReplaying() && unsent.remove(id)) {
      call.to.send(new ToShard.Detour(id, context.nanosSince(call.arrivedNanos), call.air));
    }
  }

  private @Nullable Neighbour wayFor(int partition, long keysIndex, int missedSites) {
    IntPredicate isBetter =
        neighbours.anotherSiteServes(partition)
            ? site -> neighbours.servesAt(site, partition)
            : site -> neighbours.keysIndexAt(site, partition) > keysIndex;
    Neighbour way = null;
    for (int site = 0; site < SITES; site++) {
      if (site != context.site() && isBetter.test(site)) {
        if ((missedSites & 1 << site) == 0) {
          return null;
        }
        way = neighbours.host(site, partition);
      }
    }
    return way;
  }
}
