package io.kestrel.node.notice;

import static io.kestrel.codec.Endpoint.SITES;

import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.node.link.Agents;
import io.kestrel.node.state.Carrier;
import io.kestrel.node.state.Command;
import io.kestrel.node.state.Owed;
import io.kestrel.node.state.PartitionLog;
import io.kestrel.node.state.PartitionMachine;
import io.kestrel.protocol.Timings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the notices that one partition owes, in an order that leaves no MME with a wrong belief.
 * Any replica may send a copy. This is the one place that trusts clocks, and only their rate:
 *
 * <ul>
 *   <li>a copy arrives within {@link Timings#noticeNanos} of a moment at which the notice had not
 *       ended anywhere, or never;
 *   <li>its answer settles the notice only if the copy cannot have overtaken a ULA: it took the
 *       ULA's own way, or {@link Timings#answerNanos} had passed.
 * </ul>
 */
public final class Deliveries implements PartitionMachine.Listener {
  private static final int MAX_DOUBLINGS = 2;

  /** Answers gather for this long, and then share one entry of the log. */
  private static final long SETTLE_NANOS = 50_000_000;

  private final Context context;
  private final Courier courier;
  private final IntPredicate servesAt;
  private final Long2ObjectHashMap<Delivery> deliveries = new Long2ObjectHashMap<>();

  private final List<Delivery> answered = new ArrayList<>();
  private long firstAnsweredNanos;

  /** Absent during the replay, when nothing is sent. */
  private @Nullable PartitionLog log;

  /** We do not know which notices ended before this replica's state began. */
  private long blindUntilNanos;

  /** {@code servesAt} tells whether another site's replica can be expected to send its share. */
  public Deliveries(Context context, Courier courier, IntPredicate servesAt) {
    this.context = context;
    this.courier = courier;
    this.servesAt = servesAt;
  }

  public void start(PartitionLog partitionLog) {
    log = partitionLog;
    onReplaced();
  }

  public void close() {
    deliveries.values().forEach(courier::forget);
    deliveries.clear();
    courier.backlog.removeAll(this);
    answered.clear();
  }

  public void tick() {
    if (!answered.isEmpty() && context.nanosSince(firstAnsweredNanos) >= SETTLE_NANOS) {
      settle(List.copyOf(answered));
      answered.clear();
    }
  }

  /** From when a ULA may go to the MME, with nothing older behind it. It may be in the past. */
  public long answerableNanos(long imsi, long hostKey) {
    // An update outlives a purge, and a change meanwhile does not replace it.
    return owedUpdate(imsi, hostKey) == null
        ? quietNanos(imsi, hostKey)
        : context.nowNanos() + context.timings.noticeNanos();
  }

  private @Nullable Owed owedUpdate(long imsi, long hostKey) {
    for (Owed owed : log().state().notices.of(imsi)) {
      if (owed.kind() == Owed.Kind.UPDATE && owed.target().key() == hostKey) {
        return owed;
      }
    }
    return null;
  }

  /** From when no copy of an ended notice can reach the MME. */
  private long quietNanos(long imsi, long hostKey) {
    long nanos = courier.quietTimes.quietNanos(imsi, hostKey);
    return blindUntilNanos - nanos > 0 ? blindUntilNanos : nanos;
  }

  @Override
  public void onOwed(Owed notice) {
    if (log == null) {
      return;
    }
    Delivery delivery = add(notice);
    // The site that carried the ULA goes first, and the others follow if it seems to have failed.
    int ahead = 0;
    for (int site = Carrier.site(notice.carrier());
        site != context.site();
        site = (site + 1) % SITES) {
      ahead += servesAt.test(site) ? 1 : 0;
    }
    if (ahead == 0) {
      delivery.mayProbe = true;
      courier.scheduleNow(delivery);
    } else {
      courier.schedule(
          delivery, ahead * (context.timings.noticeNanos() + 2 * context.timings.roundTripNanos()));
    }
  }

  @Override
  public void onEnded(Owed notice) {
    if (log == null) {
      return;
    }
    long hostKey = notice.target().key();
    Delivery delivery = deliveries.remove(notice.id());
    if (delivery != null) {
      courier.forget(delivery);
    } else if (parked(notice.imsi(), hostKey, notice.kind()).isEmpty()) {
      courier.backlog.remove(this, notice);
    }
    if (notice.kind() != Owed.Kind.ALERT) {
      courier.quietTimes.onEnded(notice.imsi(), hostKey);
    }
  }

  @Override
  public void onReplaced() {
    if (log != null) {
      close();
      blindUntilNanos = context.nowNanos() + context.timings.noticeNanos();
      log.state().notices.all().forEach(notice -> courier.backlog.park(this, notice));
    }
  }

  /** An IDA that ignores a bar settles nothing, but it shows that its MME is not deaf. */
  public void onBarIgnored(long imsi, long hostKey) {
    Owed update = owedUpdate(imsi, hostKey);
    if (update != null) {
      courier.backlog.onAnswered(update);
    }
  }

  void unpark(long imsi, long hostKey, Owed.Kind kind) {
    for (Owed notice : parked(imsi, hostKey, kind)) {
      Delivery delivery = add(notice);
      delivery.mayProbe = true;
      attempt(delivery);
    }
  }

  void attempt(Delivery delivery) {
    if (delivery.ended) {
      return;
    }
    long waitNanos = waitNanos(delivery);
    if (delivery.answered) {
      settleSoon(delivery);
    } else if (waitNanos > 0) {
      courier.schedule(delivery, waitNanos);
    } else if (routeFor(delivery) == null
        || (!delivery.mayProbe && courier.backlog.isDeaf(delivery.owed))) {
      park(delivery);
    } else if (log().stalenessNanos() < context.timings.noticeNanos() / 4) {
      send(delivery, true);
    } else {
      log().query(context.nowNanos(), current -> send(delivery, current));
    }
  }

  void onAnswered(Delivery delivery) {
    courier.backlog.onAnswered(delivery.owed);
    if (!delivery.answered) {
      delivery.answered = true;
      settleSoon(delivery);
    }
  }

  /** An update waits until no older one can follow it, and a second copy until it can settle. */
  private long waitNanos(Delivery delivery) {
    long nanos = delivery.copies > 0 ? nanosUntilAnyWaySettles(delivery) : 0;
    if (delivery.owed.kind() == Owed.Kind.UPDATE) {
      nanos =
          Math.max(nanos, -context.nanosSince(quietNanos(delivery.owed.imsi(), delivery.hostKey)));
    }
    return nanos;
  }

  private long nanosUntilAnyWaySettles(Delivery delivery) {
    return delivery.owed.followsAnswer()
        ? context.timings.answerNanos() - context.nanosSince(delivery.knownNanos)
        : 0;
  }

  private void send(Delivery delivery, boolean current) {
    if (delivery.ended || delivery.answered) {
      return;
    }
    Agents.Route route = routeFor(delivery);
    long leftNanos = context.timings.noticeNanos() - log().stalenessNanos();
    if (!current || route == null || leftNanos <= 0) {
      courier.schedule(delivery, context.timings.callNanos());
      return;
    }
    Owed owed = delivery.owed;
    boolean settles =
        nanosUntilAnyWaySettles(delivery) <= 0
            || (Carrier.site(owed.carrier()) == context.site()
                && Carrier.connection(owed.carrier()) == route.connection());
    context.count(settles ? Stat.NOTICES_SENT : Stat.NOTICES_SENT_EARLY);
    route.deliver(
        settles ? courier.ticketFor(delivery) : 0,
        context.nowNanos() + leftNanos,
        owed.imsi(),
        owed.target(),
        log().state().records.notice(owed));
    int doublings = Math.min(delivery.copies++, MAX_DOUBLINGS);
    if (settles) {
      // A probe is not repeated, so a slow peer gets the longest time to answer it.
      doublings = courier.backlog.isDeaf(owed) ? MAX_DOUBLINGS : doublings;
      delivery.mayProbe = false;
      courier.backlog.onSent(owed);
    }
    courier.schedule(delivery, context.timings.callNanos() << doublings);
  }

  private void park(Delivery delivery) {
    context.count(Stat.NOTICES_PARKED);
    deliveries.remove(delivery.owed.id());
    courier.forget(delivery);
    courier.backlog.park(this, delivery.owed);
  }

  private List<Owed> parked(long imsi, long hostKey, Owed.Kind kind) {
    return log().state().notices.of(imsi).stream()
        .filter(notice ->
            notice.kind() == kind
                && notice.target().key() == hostKey
                && !deliveries.containsKey(notice.id()))
        .toList();
  }

  private Agents.@Nullable Route routeFor(Delivery delivery) {
    Agents.Route carrier =
        delivery.copies == 0
            ? courier.agents.connection(Carrier.connection(delivery.owed.carrier()))
            : null;
    return carrier != null ? carrier : courier.agents.route(delivery.hostKey, delivery.copies);
  }

  private void settleSoon(Delivery delivery) {
    if (answered.isEmpty()) {
      firstAnsweredNanos = context.nowNanos();
    }
    Courier.unschedule(delivery);
    answered.add(delivery);
  }

  private void settle(List<Delivery> batch) {
    List<Command.Settle.Answered> notices = new ArrayList<>(batch.size());
    batch.forEach(one -> notices.add(new Command.Settle.Answered(one.owed.imsi(), one.owed.id())));
    log()
        .submit(
            new Command.Settle(notices),
            context.nowNanos(),
            _ -> {
              for (Delivery delivery : batch) {
                if (!delivery.ended) {
                  courier.schedule(delivery, context.timings.noticeNanos());
                }
              }
            });
  }

  private Delivery add(Owed notice) {
    Delivery delivery = new Delivery(this, notice, context.nowNanos());
    deliveries.put(notice.id(), delivery);
    return delivery;
  }

  private PartitionLog log() {
    return Objects.requireNonNull(log);
  }
}
