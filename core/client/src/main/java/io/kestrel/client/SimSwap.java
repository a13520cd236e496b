package io.kestrel.client;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Moves a subscriber's service to another SIM. The two and the number lie in three partitions, so
 * it takes four steps, and a repeat goes on where the last one stopped.
 *
 * <ol>
 *   <li>The old SIM becomes SWAPPING. That cancels it, but it still answers for the number.
 *   <li>The new SIM gets the service, on a version that was read before step 1.
 *   <li>The number's claim passes to the new SIM.
 *   <li>The old SIM becomes SWAPPED, and gives the number up.
 * </ol>
 *
 * <p>So the claim always leads to a record that has the number, and nobody can take it. Steps 2 and
 * 4, and the answer, each follow a pause, so that a backup's {@link Round} holds no step without
 * those before it.
 */
public final class SimSwap {
  private static final int MAX_RACES = 8;

  /** The four steps take less time than this many pauses. */
  private static final int PAUSES_OF_A_SWAP = 4;

  /** The default profile cannot be deleted, so a dead SIM keeps no other in use. */
  private static final Subscriber NO_SERVICE =
      new Subscriber(0, Digits.NONE, new byte[0], 0, 0, Profile.DEFAULT.name(), false, List.of());

  private final NodeClient client;
  private final Provisioning provisioning;
  private final long oldImsi;
  private final long newImsi;
  private String objection = "";
  private int races;
  private int pausesLeft;

  /** The old SIM's version after this call's last step 1. */
  private int ownMark;

  /** It goes on while it is {@code wanted}. {@code ageNanos} is the age of its request. */
  public SimSwap(
      NodeClient client,
      BooleanSupplier wanted,
      LongSupplier ageNanos,
      long oldImsi,
      long newImsi) {
    this.client = client;
    // All calls of one swap are one writer, so that none yields to another's steps or to its own.
    int writer = (int) Hashes.mix(Hashes.mix(oldImsi) + newImsi);
    provisioning = new Provisioning(client, wanted, Writer.ofLoad(client, ageNanos, writer));
    this.oldImsi = oldImsi;
    this.newImsi = newImsi;
  }

  /**
   * The answer is {@link Answer.Done}; or USER_UNKNOWN or CONFLICT, with an {@link #objection}; or
   * what a put was refused with, and the swap may then have begun.
   */
  public void start(Consumer<Answer> done) {
    provisioning.expectWrite(newImsi);
    read(oldImsi, done, old -> read(newImsi, done, next -> onRead(old, next, done)));
  }

  public String objection() {
    return objection;
  }

  /**
   * Comes before any write that takes a SIM out of its swap. Step 2 either has happened, and then
   * so does step 3, or is made void. CONFLICT means that another writer came between.
   */
  static void settle(NodeClient client, Subscriber swapping, Consumer<Answer> done) {
    call(
        client,
        new Request.FindNumber(swapping.msisdn(), true),
        found -> {
          if (found instanceof Answer.Claim claim) {
            settle(client, swapping, claim, done);
          } else {
            done.accept(found);
          }
        });
  }

  /** The claim is read first, so that it passes only if nobody has renewed it since step 2. */
  private static void settle(
      NodeClient client, Subscriber swapping, Answer.Claim claim, Consumer<Answer> done) {
    long successor = swapping.successor();
    call(
        client,
        new Provision.Disown(successor, swapping.msisdn()),
        disowned -> {
          if (!Refusal.CONFLICT.matches(disowned)) {
            done.accept(disowned);
          } else if (claim.imsi() == successor) {
            done.accept(Answer.DONE);
          } else {
            call(
                client,
                new Provision.ClaimNumber(swapping.msisdn(), successor, claim.version()),
                passed ->
                    done.accept(
                        switch (passed) {
                          case Answer.Claim now when now.imsi() == successor -> Answer.DONE;
                          case Answer.Claim _ -> Refusal.CONFLICT.answer();
                          default -> passed;
                        }));
          }
        });
  }

  private void read(long imsi, Consumer<Answer> done, Consumer<SubscriberState> next) {
    read(Provision.Get.beforeWrite(imsi), done, next);
  }

  private void read(Provision.Get get, Consumer<Answer> done, Consumer<SubscriberState> next) {
    call(
        client,
        get,
        answer -> {
          switch (answer) {
            case Answer.Found found -> next.accept(found.state());
            case Answer.Missing _ -> {
              objection = "no such subscriber: " + Digits.unpack(get.imsi());
              done.accept(Refusal.USER_UNKNOWN.answer());
            }
            default -> done.accept(answer);
          }
        });
  }

  private void onRead(SubscriberState old, SubscriberState next, Consumer<Answer> done) {
    Subscriber from = old.subscriber();
    Subscriber to = next.subscriber();
    boolean begun = from.status() == SimStatus.SWAPPING && from.successor() == newImsi;
    if (from.status() == SimStatus.SWAPPED && from.successor() == newImsi) {
      if (to.status() == SimStatus.STOCK) {
        // A backup may have read the new SIM before the swap, and the old one after it.
        refuse(unfit(from) + ", which is in stock: set its status, number and plan yourself", done);
      } else {
        end(done);
      }
    } else if (from.status() != SimStatus.ACTIVE && !begun) {
      refuse(unfit(from), done);
    } else if (to.msisdn() != Digits.NONE && to.msisdn() == from.msisdn()) {
      if (begun) {
        retire(from, old.version(), done);
      } else {
        again(done); // Another call of this swap ran between the two reads.
      }
    } else if (to.status() == SimStatus.SWAPPING || to.status() == SimStatus.SWAPPED) {
      refuse(unfit(to), done);
    } else if (to.msisdn() != Digits.NONE) {
      refuse(Digits.unpack(newImsi) + " has a number of its own", done);
    } else if (begun && old.version() != ownMark && pausesLeft-- > 0) {
      // Another call is at work. Taking step 1 again would void its step 4, and it would void ours.
      client.afterSwapPause(() -> start(done));
    } else {
      provisioning.put(
          from.becoming(SimStatus.SWAPPING, newImsi),
          Provisioning.asRead(old),
          step(
              done,
              marked -> client.afterSwapPause(() -> carry(from, marked.version(), next, done))));
    }
  }

  /** Since step 1, no application server can change the old SIM's repository data. */
  private void carry(Subscriber from, int marked, SubscriberState next, Consumer<Answer> done) {
    ownMark = marked;
    read(
        new Provision.Get(oldImsi, true),
        done,
        old ->
            activate(old.ims().isEmpty() ? from : from.withImsData(old.ims()), marked, next, done));
  }

  private void activate(Subscriber from, int marked, SubscriberState next, Consumer<Answer> done) {
    provisioning.putUnclaimed(
        next.subscriber().withServiceOf(from).becoming(SimStatus.ACTIVE, Digits.NONE),
        next,
        step(done, _ -> retire(from, marked, done)));
  }

  private void retire(Subscriber from, int marked, Consumer<Answer> done) {
    provisioning.put(
        from.withServiceOf(NO_SERVICE).becoming(SimStatus.SWAPPED, newImsi),
        stored -> stored != null && stored.version() == marked,
        step(done, _ -> end(done)));
  }

  /** The caller's next write, such as a swap of the new SIM, is one more step. */
  private void end(Consumer<Answer> done) {
    client.afterSwapPause(() -> done.accept(Answer.DONE));
  }

  private Consumer<Answer> step(Consumer<Answer> done, Consumer<Answer.Stored> next) {
    return answer -> {
      if (answer instanceof Answer.Stored stored) {
        next.accept(stored);
      } else if (Refusal.CONFLICT.matches(answer)
          || (answer instanceof Answer.Claim holder && holder.imsi() == newImsi)) {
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
      pausesLeft = PAUSES_OF_A_SWAP;
      start(done);
    }
  }

  private void refuse(String why, Consumer<Answer> done) {
    objection = why;
    done.accept(Refusal.CONFLICT.answer());
  }

  private static String unfit(Subscriber sim) {
    String successor = Digits.unpack(sim.successor());
    return Digits.unpack(sim.imsi())
        + switch (sim.status()) {
          case SWAPPING -> " is being swapped to " + successor + ": repeat that swap first";
          case SWAPPED -> " has been swapped to " + successor;
          case STOCK, ACTIVE -> " is in stock, and has no service to move";
        };
  }

  private static void call(NodeClient client, Request request, Consumer<Answer> next) {
    client.call(request, client.nowNanos(), next);
  }
}
