package io.kestrel.client;

import io.kestrel.codec.Endpoint;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.KeptFields;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.WriteDate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes subscribers so that a number or a static address never belongs to two of them.
 *
 * <p>A write reads the record's version, then claims the number, then puts on that version. To take
 * a claim over, it first raises the claimant's version, which voids any put that rests on the old
 * claim, and then swaps the claim only if nobody has renewed it meanwhile.
 *
 * <p>The first read is of the nearest copy, which takes no round trip. A put on a stale version
 * only fails, and the write then reads through the owner.
 */
public final class Provisioning {
  /** What a write demands of the subscriber that it finds, or of null if there is none. */
  @FunctionalInterface
  public interface Condition {
    boolean holdsFor(@Nullable SubscriberState stored);
  }

  public static final Condition ALWAYS = _ -> true;
  public static final Condition ABSENT = stored -> stored == null;

  private static final int MAX_RACES = 8;
  private static final int UNCLAIMED = 0;
  private static final int ANY_SITE = -1;

  private final NodeClient client;
  private final BooleanSupplier wanted;
  private final Writer writer;
  private boolean sharesAddresses;
  private boolean wasVoided;

  /** Holds while nothing has been written since this was read, even if history was lost. */
  public static Condition asRead(@Nullable SubscriberState read) {
    return read == null
        ? ABSENT
        : stored ->
            stored != null
                && stored.version() == read.version()
                && stored.subscriber().changesNothingIn(read.subscriber());
  }

  /** For one write, which arrives now. */
  public Provisioning(NodeClient client) {
    this(client, () -> true, Writer.single(new Arrival(client, client.nowNanos())));
  }

  /**
   * A write is BUSY unless it is still wanted once its version has been read. So whatever is
   * written after it has ceased to be wanted raises that version, and is never overwritten.
   */
  public Provisioning(NodeClient client, BooleanSupplier wanted, Writer writer) {
    this.writer = writer;
    this.client = client;
    this.wanted = wanted;
  }

  /** For a restore, which must put back two holders of one address too. */
  public Provisioning sharingAddresses() {
    sharesAddresses = true;
    return this;
  }

  /**
   * Creates or replaces a subscriber. The answer is {@link Answer.Stored}; or the {@link
   * Answer.Claim} of the subscriber who has the number; or a refusal, where CONFLICT means that
   * {@code condition} does not hold, and STRAGGLER that it has yielded as {@link Writer} says.
   */
  public void put(Subscriber subscriber, Condition condition, Consumer<Answer> done) {
    new Put(subscriber, condition, done).begin();
  }

  /** A {@link #put} on the record as it was read, which has given it the fields that it keeps. */
  public void putOver(
      @Nullable SubscriberState read, Subscriber wanted, KeptFields kept, Consumer<Answer> done) {
    var put = new Put(wanted, asRead(read), done);
    put.kept = read == null ? KeptFields.NONE : kept.alikeIn(wanted, read.subscriber());
    put.begin();
  }

  /** A {@link #put} on {@link #ABSENT} that saves a round trip if the IMSI was never seen. */
  public void putLikelyNew(Subscriber subscriber, Consumer<Answer> done) {
    new Put(subscriber, ABSENT, done).writeOn(0);
  }

  /**
   * Has a stored subscriber's number and addresses lead to it, and leaves the record alone. The
   * answer is {@link Answer.Done} if the number had to be claimed; CONFLICT if there was nothing to
   * mend; the {@link Answer.Claim} of another subscriber who has it too; or a transient refusal.
   */
  public static void mendNumber(NodeClient client, Subscriber stored, Consumer<Answer> done) {
    Consumer<Answer> next =
        claimed -> {
          if (!(claimed instanceof Answer.Done)) {
            done.accept(claimed);
          } else if (stored.msisdn() == Digits.NONE) {
            done.accept(Refusal.CONFLICT.answer());
          } else {
            checkNumber(client, stored, done);
          }
        };
    new AddressClaims(client, stored.imsi(), true, next).claim(stored.staticAddresses());
  }

  private static void checkNumber(NodeClient client, Subscriber stored, Consumer<Answer> done) {
    client.call(
        new Request.FindNumber(stored.msisdn(), true),
        client.nowNanos(),
        answer -> {
          if (!(answer instanceof Answer.Claim claim)) {
            done.accept(answer);
          } else if (claim.imsi() == stored.imsi()) {
            done.accept(Refusal.CONFLICT.answer());
          } else {
            new Provisioning(client).reclaim(stored, done);
          }
        });
  }

  /**
   * Takes a number that the {@code keeper} has too. SWAPPED means that it was left alone, since a
   * swap is about to part the two.
   */
  void takeNumberFrom(long imsi, long keeper, long msisdn, Consumer<Answer> done) {
    // The keeper is read last: without a reservation, only the old SIM shows a swap.
    ifHolder(
        imsi,
        msisdn,
        done,
        read ->
            ifHolder(
                keeper,
                msisdn,
                done,
                kept -> {
                  if (isInASwap(read.subscriber())
                      || (isInASwap(kept.subscriber()) && kept.subscriber().successor() == imsi)) {
                    done.accept(Refusal.SWAPPED.answer());
                  } else {
                    putOver(read, read.subscriber().withoutNumber(), KeptFields.ALL, done);
                  }
                }));
  }

  private static boolean isInASwap(Subscriber sim) {
    return sim.status() == SimStatus.SWAPPING || sim.reservedFor() != Digits.NONE;
  }

  private void ifHolder(
      long imsi, long msisdn, Consumer<Answer> otherwise, Consumer<SubscriberState> then) {
    client.call(
        Provision.Get.beforeWrite(imsi),
        client.nowNanos(),
        answer -> {
          if (answer instanceof Answer.Found(SubscriberState read)
              && read.subscriber().msisdn() == msisdn) {
            then.accept(read);
          } else {
            otherwise.accept(answer);
          }
        });
  }

  private void reclaim(Subscriber scanned, Consumer<Answer> done) {
    Condition stillHasIt = now -> now != null && now.subscriber().msisdn() == scanned.msisdn();
    new Put(scanned, stillHasIt, done) {
      @Override
      void onClaimed(int version) {
        done.accept(Answer.DONE);
      }

      @Override
      void writeOnceFree(SubscriberState stored) {
        writeOn(stored.version()); // A lock does not cover the claims.
      }

      @Override
      void writeOn(int version) {
        claim(UNCLAIMED, version);
      }
    }.read(true); // No put follows, which would find out a stale version.
  }

  /** The answer is {@link Answer.Done} or a refusal: USER_UNKNOWN, CONFLICT or a transient one. */
  public void delete(long imsi, Condition condition, Consumer<Answer> done) {
    delete(imsi, condition, Provision.Delete.NO_SEQ, done);
  }

  /** Leaves the IMSI deleted, with this SEQ used, whether or not it exists. */
  public void bury(long imsi, long usedSeq, Consumer<Answer> done) {
    delete(imsi, ALWAYS, usedSeq, done);
  }

  private void delete(long imsi, Condition condition, long usedSeq, Consumer<Answer> done) {
    new Write(imsi, condition, done) {
      @Override
      void writeOn(int version) {
        // Also where there is none, to void a creation that is still on its way.
        var delete = new Provision.Delete(imsi, version, usedSeq, client.isRoutedAway(imsi));
        writer.arrival.awaitAll(imsi, () -> commit(delete));
      }
    }.begin();
  }

  /** A request makes its first reading once this agent's earlier writes of the SIM have ended. */
  public void awaitTurn(long imsi, Runnable then) {
    writer.arrival.await(imsi, then);
  }

  /** Reads a version and writes on it, again if another writer comes between. */
  private abstract class Write {
    private final long imsi;
    private final Condition condition;
    private final SwapLocks locks = new SwapLocks(client);
    private Consumer<Answer> done;
    private int races;
    private int judge = ANY_SITE;
    private WriteDate basis = WriteDate.PROMPT;
    long storedMsisdn = Digits.NONE;
    List<StaticAddress> storedAddresses = List.of();

    Write(long imsi, Condition condition, Consumer<Answer> done) {
      this.imsi = imsi;
      this.condition = condition;
      this.done = done;
    }

    abstract void writeOn(int version);

    /** A write that finds its SIM in a swap comes after that swap. */
    void writeOnceFree(SubscriberState stored) {
      locks.ifFree(
          stored.subscriber(), () -> writeOn(stored.version()), () -> read(true), this::giveUp);
    }

    final void begin() {
      Runnable withdraw = writer.isSingle() ? writer.arrival.hold(imsi) : () -> {};
      Consumer<Answer> caller = done;
      done =
          answer -> {
            withdraw.run();
            caller.accept(answer);
          };
      awaitTurn(imsi, () -> read(false));
    }

    final void read(boolean fresh) {
      call(
          new Provision.Get(imsi, fresh, false),
          answer -> {
            storedMsisdn =
                answer instanceof Answer.Found found
                    ? found.state().subscriber().msisdn()
                    : Digits.NONE;
            switch (answer) {
              case Answer.Found found -> onRead(found.state().version(), found.state(), fresh);
              case Answer.Missing missing -> onRead(missing.version(), null, fresh);
              default -> giveUp(answer);
            }
          });
    }

    final void commit(Provision.Dated write) {
      writer.onceDated(imsi, () -> send(write.dated(writer.date(imsi, basis))), this::giveUp);
    }

    private void send(Provision.Dated write) {
      if (judge == ANY_SITE) {
        call(write, this::onOutcome);
      } else {
        client.callSite(
            judge,
            write,
            answer ->
                onOutcome(Refusal.BUSY.matches(answer) ? Refusal.STRAGGLER.answer() : answer));
      }
    }

    /** A replica that was behind, or is new, yields in doubt. Any site's verdict is sound. */
    private void onOutcome(Answer answer) {
      if (Refusal.STRAGGLER.matches(answer) && writer.isSingle() && judge + 1 < Endpoint.SITES) {
        judge++;
        read(true);
      } else if (!Refusal.CONFLICT.matches(answer)) {
        done.accept(answer);
      } else if (writer.isSingle() && writer.arrival.ageNanos() < Writer.PATIENCE_NANOS) {
        wasVoided = true;
        read(true);
      } else {
        afterRace(() -> read(true));
      }
    }

    final void afterRace(Runnable again) {
      if (++races > MAX_RACES) {
        giveUp(Refusal.BUSY.answer());
      } else {
        again.run();
      }
    }

    /** Ends before the record is written, so its fate is known whatever became of a claim. */
    final void giveUp(Answer answer) {
      done.accept(Refusal.FATE_UNKNOWN.matches(answer) ? Refusal.BUSY.answer() : answer);
    }

    final void call(Request request, Consumer<Answer> next) {
      client.call(request, client.nowNanos(), next);
    }

    private void onRead(int version, @Nullable SubscriberState stored, boolean fresh) {
      storedAddresses = stored == null ? List.of() : stored.subscriber().staticAddresses();
      boolean holds = condition.holdsFor(stored);
      if (!holds && !fresh) {
        read(true);
        return;
      }
      if (!holds) {
        giveUp(Refusal.CONFLICT.answer());
      } else if (!wanted.getAsBoolean()) {
        giveUp(Refusal.BUSY.answer());
      } else {
        basis = WriteDate.PROMPT.over(stored == null ? null : stored.subscriber());
        if (stored == null) {
          writeOn(version);
        } else {
          writeOnceFree(stored);
        }
      }
    }
  }

  private class Put extends Write {
    private final Subscriber subscriber;
    private KeptFields kept = KeptFields.NONE;
    private long claimedNanos;

    Put(Subscriber subscriber, Condition condition, Consumer<Answer> done) {
      super(subscriber.imsi(), condition, done);
      this.subscriber = subscriber;
    }

    @Override
    void writeOn(int version) {
      claimedNanos = client.nowNanos();
      if (subscriber.msisdn() == Digits.NONE) {
        onClaimed(version);
      } else if (subscriber.msisdn() == storedMsisdn) {
        keepClaim(version);
      } else {
        claim(UNCLAIMED, version);
      }
    }

    /** Nobody can take a number from a record that has it. Only a waiver can lose its claim. */
    private void keepClaim(int version) {
      call(
          new Request.FindNumber(subscriber.msisdn(), false),
          answer -> {
            if (answer instanceof Answer.Claim claim && claim.imsi() == subscriber.imsi()) {
              onClaimed(version);
            } else {
              claim(UNCLAIMED, version);
            }
          });
    }

    void onClaimed(int version) {
      var put =
          new Provision.Put(subscriber, version, client.isRoutedAway(subscriber.imsi()))
              .keeping(kept);
      Consumer<Answer> next =
          claimed -> {
            if (claimed instanceof Answer.Done) {
              writer.arrival.awaitAll(
                  subscriber.imsi(),
                  () ->
                      newClaims().confirm(() -> commit(put), () -> giveUp(Refusal.BUSY.answer())));
            } else {
              giveUp(claimed);
            }
          };
      List<StaticAddress> added = new ArrayList<>(subscriber.staticAddresses());
      added.removeAll(storedAddresses);
      var claims = new AddressClaims(client, subscriber.imsi(), sharesAddresses, next);
      (sharesAddresses ? claims.takingNone() : claims).claim(added);
    }

    private NewClaims newClaims() {
      List<Long> keys = new ArrayList<>(subscriber.claimedKeys());
      keys.remove(Long.valueOf(storedMsisdn));
      for (StaticAddress known : sharesAddresses ? subscriber.staticAddresses() : storedAddresses) {
        keys.remove(Long.valueOf(known.key()));
      }
      return new NewClaims(client, subscriber.imsi(), keys, claimedNanos);
    }

    final void claim(int takeOverVersion, int version) {
      call(
          new Provision.ClaimNumber(subscriber.msisdn(), subscriber.imsi(), takeOverVersion),
          answer -> {
            if (!(answer instanceof Answer.Claim claim)) {
              giveUp(answer);
            } else if (claim.imsi() != subscriber.imsi() && wasVoided) {
              wasVoided = false;
              // Otherwise each could void the other's put, again and again.
              client.afterSwapPause(() -> afterRace(() -> takeOver(claim, version)));
            } else if (claim.imsi() != subscriber.imsi()) {
              afterRace(() -> takeOver(claim, version));
            } else {
              onClaimed(version);
            }
          });
    }

    private void takeOver(Answer.Claim rival, int version) {
      call(
          new Provision.Disown(rival.imsi(), subscriber.msisdn()),
          answer -> {
            if (answer instanceof Answer.Done) {
              claim(rival.version(), version);
            } else if (!Refusal.CONFLICT.matches(answer)) {
              giveUp(answer);
            } else if (subscriber.msisdn() == storedMsisdn) {
              giveUpIfCurrent(rival, version);
            } else {
              giveUp(rival);
            }
          });
    }

    /** The number came from the record, so the refusal holds only if that was not stale. */
    private void giveUpIfCurrent(Answer.Claim rival, int version) {
      call(
          Provision.Get.beforeWrite(subscriber.imsi()),
          answer -> {
            if (answer instanceof Answer.Found found && found.state().version() == version) {
              giveUp(rival);
            } else {
              afterRace(() -> read(true));
            }
          });
    }
  }
}
