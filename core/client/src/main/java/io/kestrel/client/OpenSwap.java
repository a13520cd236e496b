package io.kestrel.client;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.WriteDate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a {@link SimSwap} to its end from what its two records show. Its caller does that, and so
 * does every write that meets one of the records, and {@link AbandonedSwaps}, even all at once.
 *
 * <ol start=3>
 *   <li>The new SIM gets the service.
 *   <li>The claims of the number and the addresses pass to it.
 *   <li>The old SIM becomes SWAPPED, on the version that step 3 copied.
 *   <li>The reservation ends.
 * </ol>
 *
 * <p>Nothing else writes a reserved SIM, so step 3 can be taken again, and it is if the old SIM has
 * changed. The claim always leads to a record that has the number. Steps 3 and 5 each follow a
 * pause, so that a backup's {@link Round} holds no step without those before it.
 *
 * <p>A swap from a backup, an import or a cluster below level 8 has no reservation. Its caller then
 * holds the new SIM only for as long as nobody else writes it.
 */
final class OpenSwap {
  private static final int MAX_READINGS = 32;

  /** A step that no caller could have given up is guarded only by its version. */
  private static final WriteDate UNDATED = new WriteDate(WriteDate.PROMPT.index(), WriteDate.SWAP);

  /** The default profile cannot be deleted, so a dead SIM keeps no other in use. */
  private static final Subscriber NO_SERVICE =
      new Subscriber(0, Digits.NONE, new byte[0], 0, 0, Profile.DEFAULT.name(), false, List.of());

  /** A SIM that is not stored is null, but has a version. */
  record Sims(@Nullable SubscriberState old, int oldVersion, @Nullable SubscriberState next) {}

  /** What becomes of a swap whose new SIM nobody holds, and which has not moved the service. */
  private enum Stranded {
    STAYS,
    IS_HALTED,
    IS_UNDONE
  }

  private final NodeClient client;
  private final long oldImsi;
  private final long newImsi;
  private boolean moved;

  /** The old SIM's version at which the swap was halted, or 0. */
  private int haltedVersion;

  private @Nullable SwapPause sinceRetiring;

  OpenSwap(NodeClient client, long oldImsi, long newImsi) {
    this.client = client;
    this.oldImsi = oldImsi;
    this.newImsi = newImsi;
  }

  /** Null unless a swap holds this SIM. */
  static @Nullable OpenSwap of(NodeClient client, Subscriber sim) {
    if (sim.status() == SimStatus.SWAPPING) {
      return new OpenSwap(client, sim.imsi(), sim.successor());
    }
    return sim.reservedFor() == Digits.NONE
        ? null
        : new OpenSwap(client, sim.reservedFor(), sim.imsi());
  }

  /** From then on servers write to the new SIM, so its repository data is not copied again. */
  static boolean hasTakenImsData(SubscriberState old, SubscriberState next) {
    Subscriber to = next.subscriber();
    return to.status() == SimStatus.ACTIVE
        && to.msisdn() == old.subscriber().msisdn()
        && (to.msisdn() != Digits.NONE || !next.ims().ofNumber().isEmpty());
  }

  static boolean hasTakenTheService(SubscriberState old, SubscriberState next) {
    Subscriber active = old.subscriber().becoming(SimStatus.ACTIVE, Digits.NONE);
    return hasNumberOf(old, next)
        || (next.subscriber().hasServiceOf(active) && !lacksImsData(old, next));
  }

  static Subscriber retired(Subscriber old, long newImsi) {
    return old.withServiceOf(NO_SERVICE).becoming(SimStatus.SWAPPED, newImsi);
  }

  boolean hasReached(SimStatus status, @Nullable SubscriberState old) {
    return old != null
        && old.subscriber().status() == status
        && old.subscriber().successor() == newImsi;
  }

  boolean isReserved(@Nullable SubscriberState next) {
    return next != null && next.subscriber().reservedFor() == oldImsi;
  }

  /** After a rollback, release 0.8.0 could neither export nor restore a reserved SIM. */
  boolean canReserve() {
    return client.level().atLeast(Level.V8);
  }

  /** Whether this object has seen that itself. */
  boolean hasMovedTheService() {
    return moved;
  }

  /** The new SIM is read first, so that a write on its version rests on no older reading. */
  void read(Consumer<Answer> failed, Consumer<Sims> then) {
    get(
        newImsi,
        failed,
        next ->
            get(
                oldImsi,
                failed,
                old -> then.accept(new Sims(stateIn(old), versionIn(old), stateIn(next)))));
  }

  /** Finishes the swap if it can go on, and releases the new SIM if it was not decided. */
  void settle(Consumer<Answer> failed, Runnable then) {
    new Settling(Stranded.STAYS, failed, then).next();
  }

  /** The same, and one that cannot go on will not until step 2 is taken again. */
  void settleOrHalt(Consumer<Answer> failed, Runnable then) {
    new Settling(Stranded.IS_HALTED, failed, then).next();
  }

  /** Whether a write on this reading may take the old SIM out of the swap. */
  boolean isHaltedAt(SubscriberState sim) {
    return sim.subscriber().imsi() == oldImsi && sim.version() == haltedVersion;
  }

  /** For the caller that has just taken step 2 on these readings. The date is for the new SIM. */
  void finish(
      SubscriberState old,
      SubscriberState next,
      WriteDate date,
      Consumer<Answer> failed,
      Runnable then) {
    boolean wasActive = old.subscriber().status() == SimStatus.ACTIVE;
    var settling = new Settling(wasActive ? Stranded.IS_UNDONE : Stranded.STAYS, failed, then);
    settling.heldVersion = next.version();
    settling.chosen = next.subscriber();
    settling.callersDate = date;
    settling.rest();
  }

  /**
   * Without a reservation, a write to the new SIM can hide step 3. Whoever has taken that step gets
   * the time for step 5.
   */
  void afterItsCaller(@Nullable SubscriberState next, Runnable then) {
    if (canReserve() || (next != null && next.subscriber().status() == SimStatus.STOCK)) {
      then.run();
    } else {
      client.afterSwapPause(() -> client.afterSwapPause(then));
    }
  }

  /** Runs a pause after step 5, for a swap that has ended. */
  void afterItsEnd(Runnable next) {
    (sinceRetiring == null ? new SwapPause(client) : sinceRetiring).then(next);
  }

  private final class Settling {
    private final Consumer<Answer> failed;
    private final List<Long> passedKeys = new ArrayList<>();
    private Runnable then;
    private int readings;
    private boolean rested;
    private Stranded stranded;

    /** The new SIM's version before the caller's step 2, or after its step 3. Otherwise 0. */
    private int heldVersion;

    /** A version of the new SIM that is known to have the service, or 0. */
    private int copiedVersion;

    /** The new SIM as the caller has judged it. */
    private @Nullable Subscriber chosen;

    /**
     * Without a reservation, step 3 is the first that can yield to a later write of the new SIM.
     */
    private WriteDate callersDate = UNDATED;

    Settling(Stranded stranded, Consumer<Answer> failed, Runnable then) {
      this.stranded = stranded;
      this.failed = failed;
      this.then = then;
    }

    void next() {
      if (++readings > MAX_READINGS) {
        failed.accept(Refusal.BUSY.answer());
      } else {
        read(failed, sims -> onRead(sims.old(), sims.next()));
      }
    }

    private void onRead(@Nullable SubscriberState old, @Nullable SubscriberState next) {
      if (old == null || !hasReached(SimStatus.SWAPPING, old)) {
        release(old, next);
      } else if (next == null || !(isReserved(next) || next.version() == heldVersion)) {
        if (moved) {
          retire(old);
        } else if (next != null && chosen != null && chosen.changesNothingIn(next.subscriber())) {
          holdAgain(old, next);
        } else {
          settleUnreserved(old, next);
        }
      } else if (rested || hasNumberOf(old, next)) {
        copy(old, next);
      } else {
        rest();
      }
    }

    void rest() {
      rested = true;
      client.afterSwapPause(this::next);
    }

    /** A write has halted the swap. The pause lets it go first. */
    private void holdAgain(SubscriberState old, SubscriberState next) {
      Runnable held =
          () -> {
            heldVersion = next.version();
            next();
          };
      client.afterSwapPause(() -> voidWritesOn(old, held));
    }

    private void release(@Nullable SubscriberState old, @Nullable SubscriberState next) {
      if (!canReserve() && sinceRetiring == null && old != null) {
        moved &= old.subscriber().status() != SimStatus.ACTIVE; // It was called off after all.
      }
      if (next == null || !isReserved(next)) {
        then.run();
      } else if (old != null && old.subscriber().status() == SimStatus.ACTIVE) {
        voidWritesOn(old, () -> unreserve(next, then));
      } else {
        unreserve(next, then);
      }
    }

    private void copy(SubscriberState old, SubscriberState next) {
      // Equal data must be sent too, since a SIM drops its own as it gets a number.
      boolean anyHasData = !old.ims().ofNumber().isEmpty() || !next.ims().ofNumber().isEmpty();
      Subscriber from =
          anyHasData && !hasTakenImsData(old, next)
              ? old.subscriber().withImsData(old.ims())
              : old.subscriber();
      long reservation = canReserve() ? oldImsi : Digits.NONE;
      put(
          next,
          next.subscriber().withServiceOf(from).becoming(SimStatus.ACTIVE, reservation),
          isReserved(next) ? UNDATED : callersDate,
          old.version(),
          refused -> {
            if (isTransient(refused) || hasNumberOf(old, next)) {
              failed.accept(Refusal.FATE_UNKNOWN.answer());
            } else {
              // Its partition cannot take the service. Without the reservation, all is undone.
              stranded = isReserved(next) ? Stranded.IS_UNDONE : stranded;
              chosen = null;
              then = () -> failed.accept(refused);
              unreserve(next, this::next);
            }
          },
          () -> {
            copiedVersion = next.version() + 1;
            heldVersion = isReserved(next) ? 0 : next.version() + 1;
            retire(old);
          });
    }

    private void settleUnreserved(SubscriberState old, @Nullable SubscriberState next) {
      Subscriber active = old.subscriber().becoming(SimStatus.ACTIVE, Digits.NONE);
      Runnable end =
          switch (stranded) {
            case STAYS -> then;
            case IS_HALTED ->
                () -> {
                  haltedVersion = old.version();
                  afterItsCaller(next, then);
                };
            case IS_UNDONE -> () -> put(old, active, failed, this::next);
          };
      if (next == null || oldImsi == newImsi) {
        end.run();
      } else if (hasTakenTheService(old, next)) {
        retire(old);
      } else if (stranded == Stranded.STAYS) {
        end.run();
      } else {
        voidWritesOn(next, end);
      }
    }

    private void retire(SubscriberState old) {
      moved = true;
      Subscriber dead =
          retired(old.subscriber(), newImsi)
              .withImsData(old.ims().ofNumber().isEmpty() ? null : ImsData.NONE);
      Runnable retired =
          () -> {
            sinceRetiring = new SwapPause(client);
            next();
          };
      Runnable write = () -> put(old, dead, UNDATED, copiedVersion, failed, retired);
      var pause = new SwapPause(client);
      Runnable end = () -> pause.then(write);
      // An unreserved SIM may have passed its claims on since.
      List<Long> keys = new ArrayList<>(old.subscriber().claimedKeys());
      keys.removeAll(passedKeys);
      passClaims(old, keys, end);
    }

    private void passClaims(SubscriberState old, List<Long> keys, Runnable passed) {
      if (keys.isEmpty()) {
        passed.run();
        return;
      }
      long key = keys.getFirst();
      Runnable rest =
          () -> {
            passedKeys.add(key);
            passClaims(old, keys.subList(1, keys.size()), passed);
          };
      askForClaim(
          new Request.FindNumber(key, true),
          rest,
          claim -> {
            if (key == old.subscriber().msisdn() || claim.imsi() == oldImsi || !canReserve()) {
              passClaim(old, key, claim, rest);
            } else {
              // The second time voids a write whose search of the holders has missed the first.
              shareAddress(old, key, () -> shareAddress(old, key, rest));
            }
          });
    }

    /** Another holder of the address must keep its claim. */
    private void shareAddress(SubscriberState old, long key, Runnable claimed) {
      Consumer<Answer> done =
          answer -> {
            if (answer instanceof Answer.Done) {
              claimed.run();
            } else {
              failed.accept(answer);
            }
          };
      new AddressClaims(client, newImsi, true, done)
          .claim(
              old.subscriber().staticAddresses().stream().filter(it -> it.key() == key).toList());
    }

    /** The swap must still be open after the claim was read, or a later one may have moved it. */
    private void passClaim(SubscriberState old, long key, Answer.Claim claim, Runnable passed) {
      var pass = new Provision.ClaimNumber(key, newImsi, claim.version());
      get(
          oldImsi,
          failed,
          now -> {
            if (versionIn(now) == old.version()) {
              askForClaim(pass, passed, _ -> next());
            } else {
              next();
            }
          });
    }

    private void askForClaim(Request request, Runnable passed, Consumer<Answer.Claim> otherwise) {
      call(
          request,
          answer -> {
            switch (answer) {
              case Answer.Claim claim when claim.imsi() == newImsi -> passed.run();
              case Answer.Claim claim -> otherwise.accept(claim);
              default -> failed.accept(answer);
            }
          });
    }

    private void unreserve(SubscriberState sim, Runnable stored) {
      put(sim, sim.subscriber().unreserved(), failed, stored);
    }

    private void voidWritesOn(SubscriberState sim, Runnable stored) {
      put(sim, sim.subscriber(), failed, stored);
    }

    private void put(
        SubscriberState read, Subscriber wanted, Consumer<Answer> refused, Runnable stored) {
      put(read, wanted, UNDATED, 0, refused, stored);
    }

    private void put(
        SubscriberState read,
        Subscriber wanted,
        WriteDate date,
        int otherVersion,
        Consumer<Answer> refused,
        Runnable stored) {
      call(
          new Provision.Put(
              wanted.withKeys(new byte[0]).withSeq(0),
              read.version(),
              client.isRoutedAway(wanted.imsi()),
              date.over(read.subscriber()),
              canReserve() ? otherVersion : 0),
          answer -> {
            if (answer instanceof Answer.Stored) {
              stored.run();
            } else if (Refusal.CONFLICT.matches(answer)) {
              next();
            } else {
              refused.accept(answer);
            }
          });
    }
  }

  private static boolean lacksImsData(SubscriberState old, SubscriberState next) {
    return !old.ims().ofNumber().equals(next.ims().ofNumber()) && !hasTakenImsData(old, next);
  }

  private static boolean hasNumberOf(SubscriberState old, SubscriberState next) {
    long msisdn = old.subscriber().msisdn();
    return msisdn != Digits.NONE && msisdn == next.subscriber().msisdn();
  }

  private static boolean isTransient(Answer answer) {
    return Refusal.BUSY.matches(answer) || Refusal.FATE_UNKNOWN.matches(answer);
  }

  private static @Nullable SubscriberState stateIn(Answer got) {
    return got instanceof Answer.Found found ? found.state() : null;
  }

  private static int versionIn(Answer got) {
    return got instanceof Answer.Found found
        ? found.state().version()
        : ((Answer.Missing) got).version();
  }

  private void get(long imsi, Consumer<Answer> failed, Consumer<Answer> got) {
    call(
        new Provision.Get(imsi, true),
        answer -> (answer instanceof Answer.Refused ? failed : got).accept(answer));
  }

  private void call(Request request, Consumer<Answer> next) {
    client.call(request, client.nowNanos(), next);
  }
}
