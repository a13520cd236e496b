package io.kestrel.admin.provision;

import io.javalin.http.HttpStatus;
import io.kestrel.admin.access.AuditLog;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.SqnMark;
import io.kestrel.api.ApiException;
import io.kestrel.api.Existing;
import io.kestrel.api.RowErrors;
import io.kestrel.api.ServiceRules;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.client.Provisioning;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.KeptFields;
import io.kestrel.protocol.Plan;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Selection;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The writes that the lines of one bulk load stand for. They run on the reactor's thread. */
final class BulkWrites {
  private final Cluster cluster;
  private final Caller caller;
  private final Provisioning provisioning;
  private final Existing existing;
  private final SqnMark mark;
  private final Level level;
  private final boolean verbatim;
  private final AuditLog.Trail audit;
  private final MissingItems missing;

  /** Read when a row with static addresses first needs them, and again if one is not there. */
  private volatile Map<Item.Ref, Item> catalogue = Map.of();

  private final AtomicInteger profileReads = new AtomicInteger();

  BulkWrites(
      Cluster cluster, Caller caller, Existing existing, boolean verbatim, AuditLog.Trail audit) {
    this.cluster = cluster;
    this.caller = caller;
    Provisioning ofLoad = cluster.provisioningOfLoad(caller);
    this.provisioning = verbatim ? ofLoad.sharingAddresses() : ofLoad;
    this.existing = existing;
    this.verbatim = verbatim;
    this.mark = cluster.sqnMark();
    this.audit = audit;
    level = cluster.level();
    missing = new MissingItems(cluster);
  }

  /**
   * The subscriber is the row with its defaults. A CONFLICT means that it was there, and is kept;
   * {@link Answer.Found} that it was there with other keys.
   */
  BulkLoad.Operation of(SubscriberWrite row, Subscriber subscriber) {
    ImsData ims = subscriber.imsData();
    return new RowWrite(
        row, verbatim && ims != null ? subscriber.withImsData(ims.replacingAll()) : subscriber);
  }

  /** The keys for which a row must wait. A restore's rows may share their addresses. */
  List<Long> keysOf(Subscriber row) {
    List<Long> keys = row.claimedKeys();
    return verbatim ? keys.subList(0, row.msisdn() == Digits.NONE ? 0 : 1) : keys;
  }

  static boolean hasOtherKeys(Subscriber wanted, Subscriber stored) {
    return !wanted.keepsKeysOf(stored);
  }

  /** One row, through all its attempts. */
  private final class RowWrite implements BulkLoad.Operation {
    private final SubscriberWrite row;
    private final Subscriber fresh;
    private final int readsOnArrival = profileReads.get();

    /** An attempt found no such subscriber and wrote one, and then its answer was lost. */
    private boolean mayHaveAdded;

    /** The same without the read, so that only a first version that is this row tells. */
    private boolean mayHaveAddedUnread;

    /** So that a row which is sent again and again is announced once. */
    private @Nullable Change announced;

    /** By a reading in a swap, or before the row queued. */
    private boolean wasInService;

    private int attempts;
    private Plan sentPlan;

    RowWrite(SubscriberWrite row, Subscriber fresh) {
      this.row = row;
      this.fresh = fresh;
      sentPlan = fresh.plan();
    }

    @Override
    public void start(Consumer<Answer> answered, BulkLoad.Turn turn) {
      int before = attempts;
      provisioning.awaitTurn(fresh.imsi(), () -> attempt(answered, turn));
      if (attempts == before && WriteIntent.dependsOnItsArrival(row)) {
        // It may outwait a whole swap in the queue.
        cluster.call(new Provision.Get(fresh.imsi(), false, false)).start(this::noteService);
      }
    }

    private void noteService(Answer read) {
      wasInService |=
          read instanceof Answer.Found(SubscriberState state)
              && state.subscriber().status().hasService();
    }

    private void attempt(Consumer<Answer> answered, BulkLoad.Turn turn) {
      attempts++;
      Consumer<Answer> done =
          answer -> {
            if (Refusal.UNKNOWN_PROFILE.matches(answer)) {
              turn.refuseOrRepeat(() -> missing.of(sentPlan).map(RowErrors::lacks));
            } else {
              answered.accept(mayHaveAdded ? asAdded(answer) : answer);
            }
          };
      if (existing == Existing.MERGE) {
        update(row::over, done, turn);
      } else if (existing == Existing.RAISE) {
        update(sqnOf(row)::over, done, turn);
      } else if (existing == Existing.KEEP) {
        add(done, turn);
      } else if (!verbatim && mark.isOn(row.sqn(), fresh.imsi())) {
        update(_ -> fresh, done, turn);
      } else if (isAllowed(fresh, null, turn)) {
        replace(done, turn);
      }
    }

    /** Only a subscriber that turns out to exist is read, for the number that it gives up. */
    private void replace(Consumer<Answer> done, BulkLoad.Turn turn) {
      Consumer<Answer> otherwise =
          answer -> {
            mayHaveAddedUnread |= Refusal.FATE_UNKNOWN.matches(answer);
            // An address counts as added only if the subscriber lacks it.
            if (Refusal.CONFLICT.matches(answer)
                || (answer instanceof Answer.Claim holder && holder.address() != null)) {
              update(_ -> fresh, done, turn);
            } else {
              done.accept(answer);
            }
          };
      audited(fresh, null, otherwise, turn, logged -> provisioning.putLikelyNew(fresh, logged));
    }

    private void add(Consumer<Answer> done, BulkLoad.Turn turn) {
      put(
          fresh,
          null,
          answer -> {
            if (Refusal.CONFLICT.matches(answer) && fresh.keys().length > 0) {
              read(stored -> done.accept(compareKeys(fresh, stored)));
            } else {
              done.accept(answer);
            }
          },
          turn);
    }

    private void update(
        UnaryOperator<Subscriber> change, Consumer<Answer> done, BulkLoad.Turn turn) {
      Consumer<Answer> againAfterRace =
          answer -> done.accept(Refusal.CONFLICT.matches(answer) ? Refusal.BUSY.answer() : answer);
      read(answer -> {
        switch (answer) {
          case Answer.Found(SubscriberState state)
              when existing == Existing.RAISE && hasOtherKeys(fresh, state.subscriber()) ->
              done.accept(answer);
          case Answer.Found(SubscriberState state) -> {
            mayHaveAdded |=
                mayHaveAddedUnread
                    && state.version() % Provision.VERSIONS_OF_A_LIFE == 1
                    && fresh.changesNothingIn(state.subscriber());
            Subscriber wanted = change.apply(state.subscriber());
            boolean shown = !verbatim && mark.wasShown(row.sqn(), state.subscriber());
            put(shown ? wanted.withSeq(0) : wanted, state, againAfterRace, turn);
          }
          case Answer.Missing deleted ->
              put(
                  verbatim ? fresh : mark.toAdd(fresh, row.sqn(), deleted),
                  null,
                  againAfterRace,
                  turn);
          default -> done.accept(answer);
        }
      });
    }

    private void read(Consumer<Answer> done) {
      cluster
          .call(new Provision.Get(fresh.imsi(), true, fresh.imsData() != null && !verbatim))
          .start(done);
    }

    private void put(
        Subscriber wanted,
        @Nullable SubscriberState before,
        Consumer<Answer> done,
        BulkLoad.Turn turn) {
      if (!isAllowed(
          wanted, before == null ? null : before.subscriber().withImsData(before.ims()), turn)) {
        return;
      }
      Consumer<Answer> noted =
          answer -> {
            mayHaveAdded |= before == null && Refusal.FATE_UNKNOWN.matches(answer);
            done.accept(answer);
          };
      Runnable write =
          () ->
              audited(
                  wanted,
                  before,
                  noted,
                  turn,
                  logged -> provisioning.putOver(before, wanted, keptFields(), logged));
      for (long held : before == null ? List.<Long>of() : before.subscriber().claimedKeys()) {
        if (!wanted.claimedKeys().contains(held)) {
          Runnable next = write;
          write = () -> turn.beforeFreeing(held, next);
        }
      }
      write.run();
    }

    private KeptFields keptFields() {
      return switch (existing) {
        case MERGE -> row.absentFields();
        case RAISE -> KeptFields.ALL;
        default -> KeptFields.NONE;
      };
    }

    private boolean isAllowed(Subscriber wanted, @Nullable Subscriber stored, BulkLoad.Turn turn) {
      try {
        if (!level.atLeast(wanted.level())) {
          throw Cluster.unfinalized(wanted.level(), ItemRoutes.FEATURE);
        }
        if (row.ifStored() != null) {
          row.ifStored().check(wanted, stored);
        }
        if (!verbatim) {
          if (stored != null && existing != Existing.RAISE) {
            wasInService |= stored.status().hasService();
            WriteIntent.checkSwapped(row, wanted, stored, () -> wasInService);
            WriteIntent.checkStatus(row, wanted, stored);
          }
          boolean unread = profileReads.get() == readsOnArrival;
          Map<Item.Ref, Item> known = catalogue;
          ServiceRules.check(wanted, stored, known::get);
          if (!wanted.staticAddresses().isEmpty()
              && !known.keySet().containsAll(wanted.plan().references())
              && unread) {
            turn.answerWith(this::readProfiles);
            return false;
          }
        }
        return true;
      } catch (ApiException e) {
        turn.refuse(e.reason());
        return false;
      }
    }

    /**
     * It blocks, and has the row sent again. One read serves all the rows that arrived before it.
     */
    private Answer readProfiles() {
      if (profileReads.get() == readsOnArrival) {
        catalogue = cluster.catalogue(Selection.EVERYTHING).items();
        profileReads.incrementAndGet();
      }
      return Refusal.BUSY.answer();
    }

    /**
     * Announces a change, sends it, and logs it as it ends, even if the load has broken off by
     * then. New subscribers come in millions, so they are only counted, unless they are barred.
     */
    private void audited(
        Subscriber wanted,
        @Nullable SubscriberState before,
        Consumer<Answer> done,
        BulkLoad.Turn turn,
        Cluster.Operation write) {
      sentPlan = wanted.plan();
      boolean notable =
          before == null
              ? wanted.barred()
              : !wanted.changesNothingIn(before.subscriber()) || wanted.seq() >= before.nextSeq();
      if (notable && !Change.to(wanted).equals(announced)) {
        announced = Change.to(wanted);
        if (!audit.announce(announced)) {
          turn.breakOff(AuditLog.UNWRITABLE + ", so use another. It stopped");
          return;
        }
      }
      caller
          .whilePermitted(write)
          .start(answer -> {
            if (Refusal.FATE_UNKNOWN.matches(answer)) {
              audit.add(ApiException.UNAVAILABLE, Change.to(wanted));
            } else if (notable && answer instanceof Answer.Stored(_, boolean created)) {
              audit.add(
                  (created ? HttpStatus.CREATED : HttpStatus.OK).getCode(), Change.to(wanted));
            }
            done.accept(answer);
          });
    }
  }

  /** The subscriber that a row meets when it is sent again is the one that it added itself. */
  private static Answer asAdded(Answer answer) {
    if (answer instanceof Answer.Stored stored) {
      return new Answer.Stored(stored.version(), true);
    }
    return Refusal.CONFLICT.matches(answer) ? new Answer.Stored(1, true) : answer;
  }

  private static Answer compareKeys(Subscriber wanted, Answer stored) {
    if (stored instanceof Answer.Found(SubscriberState state)) {
      return hasOtherKeys(wanted, state.subscriber()) ? stored : Refusal.CONFLICT.answer();
    }
    return stored instanceof Answer.Missing ? Refusal.BUSY.answer() : stored;
  }

  private static SubscriberWrite sqnOf(SubscriberWrite row) {
    return new SubscriberWrite(
        row.imsi(), null, null, null, null, null, row.sqn(), null, null, null, null);
  }
}
