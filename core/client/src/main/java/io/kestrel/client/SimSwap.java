package io.kestrel.client;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.WriteDate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One call to move a subscriber's service to another SIM. The two and the number lie in three
 * partitions, so it takes steps.
 *
 * <ol>
 *   <li>The new SIM is reserved for the old one. Nothing shows that, and any write can release it.
 *   <li>The old SIM becomes SWAPPING, on a version that was read before step 1.
 * </ol>
 *
 * <p>Step 2 decides. The rest is an {@link OpenSwap}, which belongs to no caller. Step 1 is left
 * out below level 8, and by the repeat of a swap that is open without it.
 */
public final class SimSwap {
  private static final int MAX_RACES = 8;

  /** Step 2, the swap's end, and a write that removes their traces. */
  private static final int VERSIONS_THAT_HIDE_A_SWAP = 3;

  private final NodeClient client;
  private final Arrival arrival;
  private final Writer writer;
  private final Provisioning provisioning;
  private final Provisioning.Condition condition;
  private final long oldImsi;
  private final long newImsi;
  private final OpenSwap open;
  private String objection = "";
  private int races;
  private boolean gaveWay;

  /** The new SIM as this call first found it. */
  private @Nullable Subscriber chosen;

  /** The old SIM's version on which this call has sent step 2, or 0. */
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
    provisioning = new Provisioning(client, wanted, writer);
    this.condition = condition;
    this.oldImsi = oldImsi;
    this.newImsi = newImsi;
    open = new OpenSwap(client, oldImsi, newImsi);
  }

  /**
   * The answer is {@link Answer.Done}; or USER_UNKNOWN or CONFLICT, with an {@link #objection}; or
   * what a put was refused with. Only after a transient refusal may the swap have happened.
   */
  public void start(Consumer<Answer> done) {
    provisioning.expectWrite(oldImsi);
    provisioning.expectWrite(newImsi);
    SwapBreak.await(arrival, () -> read(done));
  }

  /** Empty if it is the caller's condition that does not hold. */
  public String objection() {
    return objection;
  }

  private void read(Consumer<Answer> done) {
    open.read(done, sims -> onRead(sims, done));
  }

  private void onRead(OpenSwap.Sims sims, Consumer<Answer> done) {
    SubscriberState old = sims.old();
    SubscriberState next = sims.next();
    if (old != null
        && next != null
        && open.hasReached(SimStatus.SWAPPING, old)
        && (open.isReserved(next) || OpenSwap.hasTakenTheService(old, next))) {
      open.settle(done, () -> onSettled(done));
    } else if (open.hasReached(SimStatus.SWAPPED, old) && decidedOn != 0) {
      end(done);
    } else if (old == null || next == null) {
      String imsi = Digits.unpack(old == null ? oldImsi : newImsi);
      refuse(sims, Refusal.USER_UNKNOWN, "no such subscriber: " + imsi, done);
    } else if (open.hasReached(SimStatus.SWAPPING, old)) {
      repeatUnreserved(sims, old, next, done);
    } else if (!open.hasReached(SimStatus.SWAPPED, old)) {
      begin(sims, old, next, done);
    } else if (next.subscriber().status() == SimStatus.STOCK) {
      // A backup may have read the new SIM before the swap, and the old one after it.
      String advice = ", which is in stock: set its status, number and plan yourself";
      refuse(sims, Refusal.CONFLICT, unfit(old.subscriber()) + advice, done);
    } else {
      end(done);
    }
  }

  private void begin(
      OpenSwap.Sims sims, SubscriberState old, SubscriberState next, Consumer<Answer> done) {
    Subscriber from = old.subscriber();
    String why = from.status() == SimStatus.ACTIVE ? objectionTo(old, next) : unfit(from);
    if (!why.isEmpty() || !condition.holdsFor(old)) {
      refuse(sims, Refusal.CONFLICT, why, done);
    } else {
      onceFree(
          OpenSwap.of(client, from),
          next,
          done,
          date -> reserve(next, done, () -> decide(old, next, date, done)));
    }
  }

  private void repeatUnreserved(
      OpenSwap.Sims sims, SubscriberState old, SubscriberState next, Consumer<Answer> done) {
    String why = objectionTo(old, next);
    if (!why.isEmpty()) {
      refuse(sims, Refusal.CONFLICT, why, done);
    } else {
      onceFree(
          null, next, done, date -> open.afterItsCaller(next, () -> decide(old, next, date, done)));
    }
  }

  /** Dates the write of the new SIM, unless another swap holds either SIM and must end first. */
  private void onceFree(
      @Nullable OpenSwap ofOld,
      SubscriberState next,
      Consumer<Answer> done,
      Consumer<WriteDate> dated) {
    OpenSwap earlier =
        ofOld == null && !open.isReserved(next) ? OpenSwap.of(client, next.subscriber()) : ofOld;
    if (earlier == null) {
      writer.date(newImsi, dated, done);
    } else if (gaveWay) {
      earlier.settle(done, () -> client.afterSwapPause(() -> again(done)));
    } else {
      // Its caller may be about to decide it. Otherwise each would release the other's SIM.
      gaveWay = true;
      client.afterSwapPause(() -> read(done));
    }
  }

  private String objectionTo(SubscriberState old, SubscriberState next) {
    Subscriber to = next.subscriber();
    chosen = chosen == null ? to : chosen;
    if (to.status() == SimStatus.SWAPPING || to.status() == SimStatus.SWAPPED) {
      return unfit(to);
    } else if (to.msisdn() != Digits.NONE) {
      return Digits.unpack(newImsi) + " has a number of its own";
    } else if (!to.hasServiceOf(chosen)) {
      return Digits.unpack(newImsi) + " has just been given another service";
    } else if (OpenSwap.hasTakenImsData(old, next) && !old.ims().ofNumber().isEmpty()) {
      return Digits.unpack(newImsi) + " has repository data of its own: put it into stock first";
    }
    return "";
  }

  /** It renews a reservation that it finds, which voids a release that is under way. */
  private void reserve(SubscriberState next, Consumer<Answer> done, Runnable then) {
    Subscriber to = next.subscriber();
    if (open.canReserve()) {
      provisioning.putOn(next, to.becoming(to.status(), oldImsi), step(done, then));
    } else {
      then.run();
    }
  }

  private void decide(
      SubscriberState old, SubscriberState next, WriteDate date, Consumer<Answer> done) {
    decidedOn = old.version();
    provisioning.putOn(
        old,
        old.subscriber().becoming(SimStatus.SWAPPING, newImsi),
        step(done, () -> open.finish(old, next, date, done, () -> onSettled(done))));
  }

  private void onSettled(Consumer<Answer> done) {
    if (open.hasMovedTheService()) {
      end(done);
    } else {
      again(done);
    }
  }

  /** The caller's next write, such as a swap of the new SIM, is one more step. */
  private void end(Consumer<Answer> done) {
    open.afterItsEnd(() -> done.accept(Answer.DONE));
  }

  private Consumer<Answer> step(Consumer<Answer> done, Runnable next) {
    return answer -> {
      if (answer instanceof Answer.Stored) {
        next.run();
      } else if (Refusal.CONFLICT.matches(answer)) {
        again(done);
      } else {
        done.accept(answer);
      }
    };
  }

  private void again(Consumer<Answer> done) {
    if (++races > MAX_RACES) {
      done.accept(Refusal.BUSY.answer());
    } else {
      read(done);
    }
  }

  private void refuse(OpenSwap.Sims sims, Refusal refusal, String why, Consumer<Answer> done) {
    objection = why;
    if (open.hasMovedTheService()) {
      end(done);
    } else if (decidedOn != 0 && sims.oldVersion() - decidedOn >= VERSIONS_THAT_HIDE_A_SWAP) {
      done.accept(Refusal.FATE_UNKNOWN.answer());
    } else if (decidedOn != 0 && open.isReserved(sims.next())) {
      open.settle(done, () -> onSettled(done));
    } else {
      done.accept(refusal.answer());
    }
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
