package io.kestrel.node.notice;

import io.kestrel.node.context.Context;
import io.kestrel.node.link.Agents;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A shard's schedule of notices: those that are due, and those that await an answer. */
public final class Courier {
  private static final long TURN_NANOS = 10_000_000;
  private static final int WHEEL_TURNS = 1024;

  final Agents agents;
  final QuietTimes quietTimes;
  final Backlog backlog;
  private final Context context;
  private final List<List<@Nullable Delivery>> wheel = new ArrayList<>();

  private final Long2ObjectHashMap<Delivery> tickets = new Long2ObjectHashMap<>();
  private final ArrayDeque<Delivery> dueNow = new ArrayDeque<>();
  private long turn;
  private long turnNanos;

  /** Starts at random, so that an answer from before a restart settles nothing. */
  private long lastTicket;

  public Courier(Context context, Agents agents) {
    this.context = context;
    this.agents = agents;
    quietTimes = new QuietTimes(context);
    backlog = new Backlog(context, agents);
    lastTicket = context.random.nextLong(1, Long.MAX_VALUE / 2);
    for (int i = 0; i < WHEEL_TURNS; i++) {
      wheel.add(new ArrayList<>(0));
    }
  }

  public void start() {
    turnNanos = context.nowNanos();
  }

  public void onDelivered(long ticket) {
    Delivery delivery = tickets.get(ticket);
    if (delivery != null) {
      delivery.partition.onAnswered(delivery);
    }
  }

  public void tick() {
    quietTimes.tick();
    // After a pause the wheel goes on from where it was, so that its backlog stays spread out.
    if (context.nanosSince(turnNanos) > 10 * TURN_NANOS) {
      turnNanos = context.nowNanos() - 10 * TURN_NANOS;
    }
    while (context.nanosSince(turnNanos) >= TURN_NANOS) {
      turnNanos += TURN_NANOS;
      int slot = (int) (++turn % WHEEL_TURNS);
      if (!wheel.get(slot).isEmpty()) {
        for (Delivery delivery : wheel.set(slot, new ArrayList<>(0))) {
          if (delivery != null) {
            delivery.turn = null;
            delivery.partition.attempt(delivery);
          }
        }
      }
      backlog.turn();
    }
  }

  public void endTurn() {
    for (Delivery due = dueNow.poll(); due != null; due = dueNow.poll()) {
      due.partition.attempt(due);
    }
  }

  /** Has it attempted at the end of the turn, when the entry that owes it is wholly applied. */
  void scheduleNow(Delivery delivery) {
    dueNow.add(delivery);
  }

  /** Sets the next attempt, in place of any other. A long delay is cut to the wheel's length. */
  void schedule(Delivery delivery, long delayNanos) {
    unschedule(delivery);
    long dueTurn = turn + Math.clamp(delayNanos / TURN_NANOS + 2, 1, WHEEL_TURNS - 1);
    List<@Nullable Delivery> due = wheel.get((int) (dueTurn % WHEEL_TURNS));
    delivery.turn = due;
    delivery.place = due.size();
    due.add(delivery);
  }

  long ticketFor(Delivery delivery) {
    if (delivery.ticket == 0) {
      delivery.ticket = ++lastTicket;
      tickets.put(delivery.ticket, delivery);
    }
    return delivery.ticket;
  }

  void forget(Delivery delivery) {
    delivery.ended = true;
    unschedule(delivery);
    if (delivery.ticket != 0) {
      tickets.remove(delivery.ticket);
    }
  }

  /** Most end long before they are due. Left in the wheel, they would burden the collector. */
  static void unschedule(Delivery delivery) {
    if (delivery.turn != null) {
      delivery.turn.set(delivery.place, null);
      delivery.turn = null;
    }
  }
}
