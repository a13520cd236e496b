package io.kestrel.state.eps;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.Feed.Scope;
import io.kestrel.protocol.FeedEvent;
import io.kestrel.protocol.FeedEvent.Kind;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Selection;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.Uncancelled;
import io.kestrel.state.Logged;
import io.kestrel.state.PartitionMachine;
import io.kestrel.state.PartitionState;
import io.kestrel.state.Snapshots;
import io.kestrel.state.entry.EntryTimes;
import io.kestrel.state.table.Journal;
import io.kestrel.testing.FailsOnlyWith;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A reader follows random logs in tiny pages, at two replicas that keep losing their events. */
class FeedPageTest {
  private static final int SEEDS = 60;
  private static final int ENTRIES = 600;

  private final Set<Kind> heard = EnumSet.noneOf(Kind.class);
  private int entriesCompared;
  private int catchUps;
  private int resets;

  @ParameterizedTest
  @EnumSource
  void itHearsEachChangeInOrderOrIsToldThatItIsBehind(Scope scope) {
    for (int seed = 0; seed < SEEDS; seed++) {
      new Run(seed, scope).play();
    }
    assertThat(catchUps).isGreaterThan(100);
    assertThat(resets).isPositive();
    if (scope != Scope.BACKUP) {
      assertThat(entriesCompared).isGreaterThan(5000);
      assertThat(heard).contains(Kind.ADDED, Kind.CHANGED, Kind.REKEYED);
      assertThat(heard.contains(Kind.NEW_DEVICE)).isEqualTo(scope != Scope.PROVISIONING);
      assertThat(heard.contains(Kind.PURGED)).isEqualTo(scope == Scope.REGISTRATIONS);
    }
  }

  /** In this log, a ULR at another HSS changes what stands for a replaced SIM's cut-off. */
  @Test
  void aFollowerHearsOfAnOldSimThatAnotherHssMayHaveAttached() {
    new Run(408, Scope.BACKUP).play();
    assertThat(catchUps + entriesCompared).isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/follower-misses-a-routed-ulr.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[seed 777, at the end")
  void andThatThisIsOver() {
    new Run(777, Scope.BACKUP).play();
    assertThat(catchUps + entriesCompared).isPositive();
  }

  private final class Run implements Journal.Clock {
    final int seed;
    final Scope scope;
    final SplittableRandom random;
    final List<PartitionMachine> replicas = List.of(Logged.newMachine(), Logged.newMachine());

    /** What the reader should know after each entry. */
    final List<Map<Object, Object>> truths = new ArrayList<>(List.of(Map.of()));

    final Map<Object, Object> known = new HashMap<>();
    final Map<Long, Long> lastIndexes = new HashMap<>();
    FeedPosition position = FeedPosition.START;
    boolean behind = true;

    Run(int seed, Scope scope) {
      this.seed = seed;
      this.scope = scope;
      random = new SplittableRandom(seed);
    }

    @Override
    public long nowNanos() {
      return truths.size();
    }

    @Override
    public boolean isPrompt() {
      return random.nextInt(30) > 0;
    }

    void play() {
      var commands = new RandomCommands(random, replicas.getFirst().state());
      for (long index = 1; index <= ENTRIES; index++) {
        byte[] entry = Logged.proposal(commands.next());
        new EntryTimes(index - 1, false, index - 1, index - 1).writeInto(entry, 0);
        for (PartitionMachine replica : replicas) {
          replica.apply(index, new Decoder(entry));
        }
        truths.add(truthOf(replicas.getFirst().state()));
        if (random.nextInt(40) == 0) {
          Snapshots.copy(replicas.getFirst(), replicas.getLast());
        }
        while (random.nextInt(8) == 0) {
          read(replicas.get(random.nextInt(2)).state(), index);
        }
      }
      replicas.forEach(PartitionMachine::close);
    }

    void read(PartitionState state, long index) {
      var read = new Feed.Read(0, scope, position);
      state.eps.watch(read, index, 256 << 10, this);
      Feed.Changes changes =
          new FeedPage(
                  state.eps,
                  read,
                  new FeedPage.Size(random.nextInt(1, 1000), random.nextInt(1, 5)),
                  index,
                  index,
                  row -> state.eps.records.scan(new Provision.Scan(0, row, 1, true, true), _ -> 0))
              .build(1);
      assertThat(changes.next().isSound()).isTrue();
      if (changes.reset()) {
        resets++;
        known.clear();
        lastIndexes.clear();
      }
      catchUps += changes.missed() ? 1 : 0;
      behind |= changes.missed() || changes.reset();
      long compared = position.index();
      for (FeedEvent.Dated dated : changes.events()) {
        assertThat(dated.state() && !behind && scope != Scope.BACKUP).as("untold").isFalse();
        compared = compare(compared, dated.index() - 1);
        long imsi = learn(dated, state, changes.boundSeq());
        assertThat(lastIndexes.merge(imsi, dated.index(), Math::max))
            .as("seed %d: the order of %s", seed, dated)
            .isEqualTo(dated.index());
        assertThat(dated.nanos()).isEqualTo(dated.state() ? index : dated.index());
      }
      position = changes.next();
      compare(compared, position.index());
      if (!changes.more()) {
        behind = false;
        assertThat(known).as("seed %d, at the end %d", seed, index).isEqualTo(truths.getLast());
      }
    }

    /** A reader that is not behind passes through the state after every entry. */
    long compare(long afterIndex, long lastIndex) {
      for (long at = afterIndex + 1; at <= lastIndex && !behind && scope != Scope.BACKUP; at++) {
        entriesCompared++;
        assertThat(known).as("seed %d, entry %d", seed, at).isEqualTo(truths.get((int) at));
      }
      return Math.max(afterIndex, lastIndex);
    }

    long learn(FeedEvent.Dated dated, PartitionState state, long boundSeq) {
      Map<Object, Object> then = truths.get((int) dated.index());
      switch (dated.event()) {
        case FeedEvent.Stored(Kind kind, Subscriber subscriber) -> {
          heard.add(kind);
          assertThat(subscriber.keys()).isEmpty();
          putRecord(known, subscriber, 0);
          assertThat(known.get(subscriber.imsi())).isEqualTo(then.get(subscriber.imsi()));
          return subscriber.imsi();
        }
        case FeedEvent.Deleted(long imsi) -> {
          return delete(imsi);
        }
        case FeedEvent.Registration now -> {
          heard.add(dated.state() ? Kind.REGISTERED : now.kind());
          putPlace(known, now.imsi(), now.mme(), now.kind() == Kind.PURGED, now.device());
          return now.imsi();
        }
        case FeedEvent.Location now -> {
          putNode(known, now.imsi(), now.mme(), now.purged());
          return now.imsi();
        }
        case FeedEvent.Row row -> {
          delete(row.imsi());
          known.remove("debts of " + row.imsi());
          known.remove("centres of " + row.imsi());
          putPage(known, row.page(), boundSeq);
          return row.imsi();
        }
        case FeedEvent.ItemStored(Item item) -> known.put(item.ref(), item);
        case FeedEvent.ItemDeleted(Item.Ref item) -> known.remove(item);
        case FeedEvent.Catalogue _ -> {
          known.keySet().removeIf(Item.Ref.class::isInstance);
          putItems(known, state);
        }
      }
      return Digits.NONE;
    }

    long delete(long imsi) {
      known.remove(imsi);
      putPlace(known, imsi, "", false, Digits.NONE);
      return imsi;
    }

    Map<Object, Object> truthOf(PartitionState state) {
      Map<Object, Object> truth = new HashMap<>();
      var all = new Provision.Scan(0, 0, Provision.Scan.MAX_ROWS, true, scope == Scope.BACKUP);
      if (scope == Scope.BACKUP) {
        putPage(truth, state.eps.records.scan(all, _ -> 0), state.epochs.boundFor(0));
        return truth;
      }
      for (SubscriberState one : state.eps.records.scan(all, _ -> 0).subscribers()) {
        putRecord(truth, one.subscriber(), state.epochs.boundFor(0));
        if (scope != Scope.PROVISIONING) {
          String mme = nameOf(one.servingNode());
          putPlace(truth, one.subscriber().imsi(), mme, one.purged(), one.activity().device());
        }
      }
      putItems(truth, state);
      return truth;
    }

    /** All that a backup holds of these rows. */
    void putPage(Map<Object, Object> into, Answer.Page page, long boundSeq) {
      for (SubscriberState one : page.subscribers()) {
        putRecord(into, one.subscriber(), boundSeq);
        putNode(into, one.subscriber().imsi(), one.servingNode(), one.purged());
        into.put("centres of " + one.subscriber().imsi(), one.waitingCentres());
      }
      page.deleted().forEach(one -> into.put(one.imsi(), one.seq() - boundSeq));
      Map<String, Set<Object>> debts = new HashMap<>();
      for (Uncancelled owed : page.uncancelled()) {
        owed.imsis()
            .forEach(imsi ->
                debts
                    .computeIfAbsent("debts of " + imsi, _ -> new HashSet<>())
                    .add(List.of(owed.mme().key(), owed.debt().cause())));
      }
      into.putAll(debts);
    }

    void putNode(Map<Object, Object> into, long imsi, List<ServingNode> mme, boolean purged) {
      into.compute("MME of " + imsi, (_, _) -> mme.isEmpty() ? null : List.of(mme, purged));
    }

    void putRecord(Map<Object, Object> into, Subscriber subscriber, long boundSeq) {
      long offset = scope == Scope.BACKUP ? subscriber.seq() - boundSeq : 0;
      into.put(subscriber.imsi(), List.of(subscriber.fingerprint(), offset));
    }

    void putPlace(Map<Object, Object> into, long imsi, String mme, boolean purged, long device) {
      boolean hasMme = scope != Scope.DEVICES && !mme.isEmpty();
      boolean hasDevice = scope != Scope.BACKUP && device != Digits.NONE;
      // The end of its SMS registration may give an MME the other spelling of its name.
      into.compute(
          "MME of " + imsi,
          (_, _) -> hasMme ? List.of(mme.toLowerCase(Locale.ROOT), purged) : null);
      into.compute("device of " + imsi, (_, _) -> hasDevice ? device : null);
    }
  }

  private static void putItems(Map<Object, Object> into, PartitionState state) {
    state
        .eps
        .records
        .items(Selection.EVERYTHING, state.level())
        .items()
        .forEach(item -> into.put(item.ref(), item));
  }

  private static String nameOf(List<ServingNode> mme) {
    return mme.isEmpty() ? "" : mme.getFirst().host().name();
  }
}
