package io.kestrel.node;

import io.kestrel.codec.Link;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import io.kestrel.store.Lookahead;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gathers the calls for partitions, and serves them in order once their rows are in the cache. */
final class Calls {
  private static final int AT_ONCE = 32;

  private record Pending(Link link, long id, long arrivedNanos, Request request, int partition)
      implements Consumer<Answer> {
    @Override
    public void accept(Answer answer) {
      link.send(new ToAgent.Reply(id, answer));
    }
  }

  private final Context context;
  private final Partitions partitions;
  private final Lookahead lookahead;
  private final List<Pending> pending = new ArrayList<>();

  Calls(Context context, Partitions partitions, Lookahead lookahead) {
    this.context = context;
    this.partitions = partitions;
    this.lookahead = lookahead;
  }

  void add(Link link, ToNode.Call call, int partition) {
    pending.add(new Pending(link, call.id(), call.arrivedNanos(), call.request(), partition));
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
        partition.expect(pending.get(i).request, lookahead);
      }
    }
    lookahead.fetch();
    for (int i = 0; i < pending.size(); i++) {
      serve(pending.get(i), partitions.get(pending.get(i).partition));
    }
    pending.clear();
  }

  private void serve(Pending call, @Nullable Partition partition) {
    if (partition == null) {
      call.accept(Refusal.NOT_HERE.answer());
    } else if (context.nanosSince(call.arrivedNanos) > context.timings.callNanos()) {
      context.count(Stat.CALLS_EXPIRED);
      call.accept(Refusal.BUSY.answer());
    } else {
      partition.serve(call.request, call.arrivedNanos, call);
    }
  }
}
