package io.kestrel.node.link;

import static io.kestrel.codec.Endpoint.SITES;

import io.kestrel.node.context.Context;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes an AIR to the site that this shard leaves it to, for an agent that cannot get there itself.
 * Serving it here instead could use keys that the other site has replaced.
 */
public final class Detours {
  private static final int MAX_OPEN = 1 << 16;

  private record Open(Neighbour to, long arrivedNanos, Consumer<Answer> reply) {}

  private final Context context;
  private final Neighbours neighbours;
  private final Map<Long, Open> open = new LinkedHashMap<>();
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
    if (to == null || !to.isWritable() || to.contact.isReplaying() || open.size() == MAX_OPEN) {
      reply.accept(Refusal.NOT_HERE.answer());
    } else {
      open.put(++lastId, new Open(to, arrivedNanos, reply));
      to.send(new ToShard.Detour(lastId, context.nanosSince(arrivedNanos), air));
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
      if (call != null
          && (!call.to.contact.isGood()
              || context.nanosSince(call.arrivedNanos) > context.timings.callNanos())) {
        open.remove(id);
        call.reply.accept(Refusal.NOT_HERE.answer());
      }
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
