package io.kestrel.client;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.SwapIntent;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One call to move a subscriber's service to another SIM. It judges the two SIMs, and begins an
 * {@link OpenSwap} on the versions that it has read. It needs level 9.
 */
public final class SimSwap {
  private static final int MAX_RACES = 8;

  /** GIVE, RETIRE, and a write that removes their traces. */
  private static final int VERSIONS_THAT_HIDE_A_SWAP = 3;

  private record Judged(SubscriberState old, SubscriberState next) {}

  private final NodeClient client;
  private final Arrival arrival;
  private final Writer writer;
  private final BooleanSupplier wanted;
  private final Provisioning.Condition condition;
  private final long oldImsi;
  private final long newImsi;
  private final SwapLocks locks;
  private String objection = "";
  private int races;

  /** The new SIM as this call first found it. */
  private @Nullable Subscriber chosen;

  /** The readings of an attempt whose end is unknown. */
  private @Nullable Judged unfinished;

  /** The old SIM's version on which this call may have decided the swap, or 0. */
  private int decidedOn;

  /** It begins only while it is {@code wanted}, and if the old SIM meets the {@code condition}. */
  public SimSwap(
      Arrival arrival,
      BooleanSupplier wanted,
      Provisioning.Condition condition,
      long oldImsi,
      long newImsi) {
    client = arrival.client;
    this.arrival = arrival;
    writer = Writer.ofSwap(arrival);
    this.wanted = wanted;
    this.condition = condition;
    this.oldImsi = oldImsi;
    this.newImsi = newImsi;
    locks = new SwapLocks(client);
  }

  /**
   * The answer is {@link Answer.Done}; or USER_UNKNOWN or CONFLICT, with an {@link #objection}; or
   * what a step was refused with. Only after a transient refusal or SWAPPED may the swap have
   * happened. After the former it can be started again.
   */
  public void start(Consumer<Answer> done) {
    if (unfinished != null) {
      attempt(unfinished, done);
      return;
    }
    Runnable begin = () -> SwapBreak.await(arrival, () -> read(done));
    arrival.awaitAll(oldImsi, () -> arrival.awaitAll(newImsi, begin));
  }

  /** Empty if it is the caller's condition that does not hold. */
  public String objection() {
    return objection;
  }

  /** The old SIM is read last, so that it shows the end of a swap that has unlocked the new one. */
  private void read(Consumer<Answer> done) {
    readFree(newImsi, done, next -> readFree(oldImsi, done, old -> onRead(old, next, done)));
  }

  private void readFree(long imsi, Consumer<Answer> failed, Consumer<Answer> got) {
    client.call(
        new Provision.Get(imsi, true),
        client.nowNanos(),
        answer -> {
          if (answer instanceof Answer.Found(SubscriberState sim)) {
            locks.ifFree(sim.subscriber(), () -> got.accept(answer), () -> read(failed), failed);
          } else {
            (answer instanceof Answer.Missing ? got : failed).accept(answer);
          }
        });
  }

  private void onRead(Answer ofOld, Answer ofNew, Consumer<Answer> done) {
    SubscriberState old = ofOld instanceof Answer.Found found ? found.state() : null;
    SubscriberState next = ofNew instanceof Answer.Found found ? found.state() : null;
    int oldVersion = old == null ? ((Answer.Missing) ofOld).version() : old.version();
    boolean hasMoved = old != null && hasReached(SimStatus.SWAPPED, old.subscriber());
    if (hasMoved && decidedOn != 0) {
      done.accept(Answer.DONE);
    } else if (decidedOn != 0 && oldVersion - decidedOn >= VERSIONS_THAT_HIDE_A_SWAP) {
      done.accept(Refusal.FATE_UNKNOWN.answer());
    } else if (old == null || next == null) {
      String imsi = Digits.unpack(old == null ? oldImsi : newImsi);
      refuse(Refusal.USER_UNKNOWN, "no such subscriber: " + imsi, done);
    } else if (hasMoved) {
      confirmRepeat(old.subscriber(), next, done);
    } else {
      String why = objectionTo(old.subscriber(), next.subscriber());
      if (!why.isEmpty() || !condition.holdsFor(old)) {
        refuse(Refusal.CONFLICT, why, done);
      } else if (wanted.getAsBoolean()) {
        attempt(new Judged(old, next), done);
      } else {
        done.accept(Refusal.BUSY.answer());
      }
    }
  }

  /** A backup of release 0.8.0 may have read the new SIM before the swap, and the old one after. */
  private void confirmRepeat(Subscriber old, SubscriberState next, Consumer<Answer> done) {
    if (next.subscriber().status() != SimStatus.STOCK) {
      done.accept(Answer.DONE);
      return;
    }
    readFree(
        newImsi,
        done,
        again -> {
          if (again instanceof Answer.Found found && found.state().version() == next.version()) {
            String advice = ", which is in stock: set its status, number and plan yourself";
            refuse(Refusal.CONFLICT, unfit(old) + advice, done);
          } else {
            read(done);
          }
        });
  }

  private void attempt(Judged sims, Consumer<Answer> done) {
    unfinished = sims;
    var intent = new SwapIntent(oldImsi, sims.old.version(), newImsi, sims.next.version());
    Consumer<Answer> ended =
        answer -> {
          if (Refusal.FATE_UNKNOWN.matches(answer)) {
            decidedOn = intent.oldVersion();
            done.accept(answer);
            return;
          }
          unfinished = null;
          if (!Refusal.CONFLICT.matches(answer)) {
            done.accept(answer);
          } else if (++races > MAX_RACES) {
            done.accept(Refusal.BUSY.answer());
          } else {
            decidedOn = intent.oldVersion();
            read(done);
          }
        };
    new OpenSwap(client, intent, ended).begin(writer, sims.old, sims.next);
  }

  private String objectionTo(Subscriber from, Subscriber to) {
    // A restore or an import can leave a SIM so, with no intent.
    boolean wasLeftOpen = hasReached(SimStatus.SWAPPING, from);
    chosen = chosen == null ? to : chosen;
    if (from.status() != SimStatus.ACTIVE && !wasLeftOpen) {
      return unfit(from);
    } else if (to.status() == SimStatus.SWAPPING || to.status() == SimStatus.SWAPPED) {
      return unfit(to);
    } else if (to.msisdn() != Digits.NONE && !(wasLeftOpen && to.msisdn() == from.msisdn())) {
      return Digits.unpack(newImsi) + " has a number of its own";
    } else if (to.barred() && !(wasLeftOpen && (from.barred() || to.msisdn() != Digits.NONE))) {
      // A swap that was left open may have moved the bar there, and ends without lifting it.
      return Digits.unpack(newImsi) + " is barred: lift its bar first, or take another SIM";
    } else if (!to.hasServiceOf(chosen)) {
      return Digits.unpack(newImsi) + " has just been given another service";
    }
    return "";
  }

  private boolean hasReached(SimStatus status, Subscriber old) {
    return old.status() == status && old.successor() == newImsi;
  }

  private void refuse(Refusal refusal, String why, Consumer<Answer> done) {
    objection = why;
    done.accept(refusal.answer());
  }

  private static String unfit(Subscriber sim) {
    String successor = Digits.unpack(sim.successor());
    return Digits.unpack(sim.imsi())
        + switch (sim.status()) {
          case SWAPPING -> " is being swapped to " + successor;
          case SWAPPED -> " has been swapped to " + successor;
          case STOCK, ACTIVE -> " is in stock, and has no service to move";
        };
  }
}
