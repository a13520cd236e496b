package io.kestrel.client;

import static io.kestrel.client.Provisioning.ALWAYS;
import static io.kestrel.protocol.Refusal.BUSY;
import static io.kestrel.protocol.Refusal.CONFLICT;
import static io.kestrel.protocol.Refusal.FATE_UNKNOWN;
import static io.kestrel.protocol.Refusal.USER_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Activity;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import io.kestrel.protocol.WriteDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProvisioningTest {
  private static final int SEEDS = 300;

  private final World world = new World(true);

  @Test
  void aTakenNumberNamesItsHolderUntilThatOneGivesItUp() {
    assertThat(world.put(1, 100, ALWAYS)).isEqualTo(new Answer.Stored(1, true));
    assertThat(world.put(2, 100, ALWAYS)).isEqualTo(new Answer.Claim(1, 1));
    world.put(1, 101, ALWAYS);
    assertThat(world.put(2, 100, ALWAYS)).isInstanceOf(Answer.Stored.class);
  }

  private static Provisioning.Condition asRead(long msisdn, int version) {
    return Provisioning.asRead(
        new SubscriberState(
            subscriber(1, msisdn),
            version,
            List.of(),
            0,
            false,
            0,
            List.of(),
            List.of(),
            Activity.NONE));
  }

  /** History may be lost between its read and its put. */
  @Test
  void aWriteNamesTheRecordThatItHasRead() {
    world.put(1, 100, ALWAYS);
    assertThat(world.lastPut.date().basis()).isEqualTo(WriteDate.NO_RECORD);
    world.put(1, 101, ALWAYS);
    assertThat(world.lastPut.date().basis()).isEqualTo(subscriber(1, 100).fingerprint());
  }

  @Test
  void aConditionThatFailsIsAConflict() {
    Provisioning.Condition absent = Provisioning.ABSENT;
    world.put(1, 100, absent);
    assertThat(world.put(1, 100, absent)).isEqualTo(CONFLICT.answer());
    assertThat(world.delete(1, asRead(100, 7))).isEqualTo(CONFLICT.answer());
    assertThat(world.delete(1, asRead(101, 1))).isEqualTo(CONFLICT.answer());
    assertThat(world.delete(1, asRead(100, 1))).isEqualTo(Answer.DONE);
    assertThat(world.delete(1, ALWAYS)).isEqualTo(USER_UNKNOWN.answer());
    assertThat(world.put(1, 100, absent)).isEqualTo(new Answer.Stored(4, true));
  }

  @Test
  void aLikelyNewSubscriberTakesTwoCallsAndAnOldOneIsLeftAlone() {
    world.provisioning.putLikelyNew(subscriber(1, 100), world.answers::add);
    assertThat(world.settle()).isEqualTo(new Answer.Stored(1, true));
    assertThat(world.served).isEqualTo(2);
    world.provisioning.putLikelyNew(subscriber(1, 100), world.answers::add);
    assertThat(world.settle()).isEqualTo(CONFLICT.answer());
  }

  @Test
  void aNewSubscriberTakesTwoRoundTripsAndOneThatKeepsItsNumberOne() {
    world.put(1, 100, ALWAYS);
    assertThat(world.roundTrips).isEqualTo(2);
    world.put(1, 100, ALWAYS);
    assertThat(world.roundTrips).isEqualTo(3);
  }

  @Test
  void aStaleCopyNeitherFailsAConditionNorPassesOne() {
    world.lags = () -> true;
    world.put(1, 100, ALWAYS);
    assertThat(world.put(1, 101, asRead(100, 1))).isEqualTo(new Answer.Stored(2, false));
    assertThat(world.put(1, 102, Provisioning.ABSENT)).isEqualTo(CONFLICT.answer());
  }

  @Test
  void noNumberIsRefusedThatOnlyAStaleCopyHas() {
    world.put(1, 100, ALWAYS);
    world.put(1, 101, ALWAYS);
    world.put(2, 100, ALWAYS);
    world.put(2, 100, ALWAYS);
    world.lags = () -> true;
    assertThat(world.put(1, 100, asRead(100, 1))).isEqualTo(CONFLICT.answer());
  }

  @Test
  void aWriteSaysWhetherItsImsiIsRoutedAway() {
    world.rig.client.routeAway(imsi -> imsi == 1);
    world.provisioning.putLikelyNew(subscriber(1, 0), world.answers::add);
    world.provisioning.putLikelyNew(subscriber(2, 0), world.answers::add);
    assertThat(world.shard.calls)
        .extracting(call -> ((Provision.Put) call.request()).routedAway())
        .containsExactly(true, false);
  }

  @Test
  void anUncertainClaimLeavesTheRecordCertainlyUnwritten() {
    world.provisioning.putLikelyNew(subscriber(1, 100), world.answers::add);
    world.shard.answer(FATE_UNKNOWN.answer());
    assertThat(world.answers).containsExactly(BUSY.answer());
  }

  /** A waiver may have lost the claim meanwhile, and the mending may be over. */
  @Test
  void aPutThatWasHeldUpLooksAtItsClaimAgain() {
    world.provisioning.putLikelyNew(subscriber(1, 100), world.answers::add);
    world.rig.jump(60_000);
    world.shard.beat();
    world.shard.answer(new Answer.Claim(1, 1));
    assertThat(world.settle()).isEqualTo(BUSY.answer());
    assertThat(world.lastPut).isNull();
  }

  /** Each can void the other's put in less time than that takes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4, 6})
  void oneOfTwoSlowPutsOfANumberWinsSoon(int stepsApart) {
    new Provisioning(world.rig.client).put(subscriber(1, 100), ALWAYS, world.answers::add);
    Map<ToNode.Call, Integer> steps = new HashMap<>();
    for (int step = 0; step < 50; step++) {
      if (step == stepsApart) {
        new Provisioning(world.rig.client).put(subscriber(2, 100), ALWAYS, world.answers::add);
      }
      world.rig.run(50);
      for (ToNode.Call call : List.copyOf(world.shard.calls)) {
        if (steps.merge(call, 1, Integer::sum)
            > (call.request() instanceof Provision.Put ? 7 : 0)) {
          world.shard.calls.remove(call);
          world.shard.say(new ToAgent.Reply(call.id(), world.serve(call.request())));
        }
      }
    }
    assertThat(world.answers).hasExactlyElementsOfTypes(Answer.Stored.class, Answer.Claim.class);
  }

  @Test
  void aVoidedPutPausesOnlyOnceThoughTheNumberKeepsChangingHands() {
    world.provisioning.put(subscriber(1, 100), ALWAYS, world.answers::add);
    boolean voided = false;
    for (int step = 0, since = 0; step < 50; step++) {
      world.rig.run(50);
      if (voided && since++ % 8 == 0) {
        var claim = (Answer.Claim) world.serve(new Request.FindNumber(100, true));
        world.serve(new Provision.ClaimNumber(100, 10 + step, claim.version()));
      }
      for (ToNode.Call call : List.copyOf(world.shard.calls)) {
        if (call.request() instanceof Provision.Put && !voided) {
          voided = world.serve(new Provision.Disown(1, 100)) instanceof Answer.Done;
        }
        world.shard.calls.remove(call);
        world.shard.say(new ToAgent.Reply(call.id(), world.serve(call.request())));
      }
    }
    assertThat(world.answers).hasExactlyElementsOfTypes(Answer.Stored.class);
  }

  /** The mender has seen both with the number, and the second has no reservation. */
  @ParameterizedTest
  @CsvSource({
    "SWAPPING, 0010102, 100, 100",
    "SWAPPED, 0010102, 0, 100",
    "SWAPPING, 0010103, 100, 0",
    "ACTIVE, '', 100, 0"
  })
  void mendingTakesNoNumberFromTheNewSimOfASwap(
      SimStatus status, String successor, long keepersNumber, long left) {
    world.put(1, 101, ALWAYS);
    long next = Digits.pack("0010102");
    world.put(next, 100, ALWAYS);
    world.records.put(1L, subscriber(1, keepersNumber).becoming(status, Digits.pack(successor)));
    world.provisioning.takeNumberFrom(next, 1, 100, world.answers::add);
    world.settle();
    assertThat(world.records.get(next).msisdn()).isEqualTo(left);
  }

  @Test
  void noRaceGivesANumberTwoHoldersOrAHolderWithoutItsClaim() {
    assertThat(IntStream.range(0, SEEDS).filter(seed -> !new World(true).survives(seed))).isEmpty();
  }

  @Test
  void theRacesCatchANodeWhoseDisownRaisesNoVersion() {
    assertThat(IntStream.range(0, SEEDS).filter(seed -> !new World(false).survives(seed)))
        .hasSizeGreaterThan(SEEDS / 3);
  }

  private static Subscriber subscriber(long imsi, long msisdn) {
    return new Subscriber(imsi, msisdn, new byte[0], 0, 0, "", false, List.of());
  }

  /** A node that does just what each request's contract says. */
  private static final class World {
    final Rig rig = new Rig();
    final Rig.Shard shard = rig.serving(0);
    final Provisioning provisioning = new Provisioning(rig.client);
    final List<Answer> answers = new ArrayList<>();
    int served;
    int roundTrips;

    /** Whether the nearest copy repeats what it said last. */
    BooleanSupplier lags = () -> false;

    private final Map<Request, Answer> saidLocally = new HashMap<>();
    private final Map<Long, Subscriber> records = new HashMap<>();
    private final Map<Long, Integer> versions = new HashMap<>();
    private final Map<Long, Answer.Claim> claims = new HashMap<>();
    private final boolean disownRaises;

    Provision.Put lastPut;

    World(boolean disownRaises) {
      this.disownRaises = disownRaises;
    }

    Answer put(long imsi, long msisdn, Provisioning.Condition condition) {
      provisioning.put(subscriber(imsi, msisdn), condition, answers::add);
      return settle();
    }

    Answer delete(long imsi, Provisioning.Condition condition) {
      provisioning.delete(imsi, condition, answers::add);
      return settle();
    }

    Answer settle() {
      while (!shard.calls.isEmpty()) {
        shard.answer(serve(shard.calls.getFirst().request()));
      }
      return answers.getLast();
    }

    /** Writers race for two numbers. Calls are served in any order, and some again much later. */
    boolean survives(int seed) {
      Random random = new Random(seed);
      lags = random::nextBoolean;
      List<Request> stragglers = new ArrayList<>();
      int started = 0;
      while (started < 40 || !shard.calls.isEmpty()) {
        if (started < 40 && (shard.calls.isEmpty() || random.nextInt(4) == 0)) {
          started++;
          Subscriber wanted = subscriber(1 + random.nextInt(4), 100 + random.nextInt(2));
          // It remembers a lost race and pauses for it, so no two requests share one.
          var request = new Provisioning(rig.client);
          switch (random.nextInt(3)) {
            case 0 -> request.put(wanted, ALWAYS, answers::add);
            case 1 -> request.putLikelyNew(wanted, answers::add);
            default -> request.delete(wanted.imsi(), ALWAYS, answers::add);
          }
        } else if (!stragglers.isEmpty() && random.nextInt(8) == 0) {
          serve(stragglers.get(random.nextInt(stragglers.size())));
        } else {
          ToNode.Call call = shard.calls.remove(random.nextInt(shard.calls.size()));
          stragglers.add(call.request());
          shard.say(new ToAgent.Reply(call.id(), serve(call.request())));
        }
        if (!isSound()) {
          return false;
        }
        if (shard.calls.isEmpty()) {
          rig.run(600); // A voided put pauses.
        }
      }
      return answers.size() == started;
    }

    private boolean isSound() {
      Set<Long> numbers = new HashSet<>();
      return records.values().stream()
          .allMatch(
              each -> numbers.add(each.msisdn()) && claim(each.msisdn()).imsi() == each.imsi());
    }

    private Answer serve(Request request) {
      served++;
      if (request.operation().needsOwner()) {
        roundTrips++;
        return apply(request);
      }
      return saidLocally.compute(
          request, (_, said) -> said != null && lags.getAsBoolean() ? said : apply(request));
    }

    private Answer apply(Request request) {
      if (request instanceof Provision.Put put) {
        lastPut = put;
      }
      long key = ((Request.Keyed) request).key();
      Subscriber held = records.get(key);
      int version = versions.getOrDefault(key, 0);
      return switch (request) {
        case Provision.Get _ when held == null -> new Answer.Missing(version);
        case Provision.Get _ ->
            new Answer.Found(
                new SubscriberState(
                    held, version, List.of(), 0, false, 0, List.of(), List.of(), Activity.NONE));
        case Request.FindNumber _ -> claim(key);
        case Provision.ClaimNumber wish -> {
          Answer.Claim standing = claim(key);
          if (standing.version() == wish.takeOverVersion() || standing.imsi() == wish.imsi()) {
            claims.put(key, new Answer.Claim(wish.imsi(), standing.version() + 1));
          }
          yield claim(key);
        }
        case Provision.Disown disown when held == null || held.msisdn() != disown.msisdn() -> {
          versions.put(key, disownRaises ? version + 1 : version);
          yield Answer.DONE;
        }
        case Provision.Put put when put.expectedVersion() == version -> {
          records.put(key, put.subscriber());
          versions.put(key, version + 1);
          yield new Answer.Stored(version + 1, held == null);
        }
        case Provision.Delete delete when delete.expectedVersion() == version -> {
          versions.put(key, version + 1);
          yield records.remove(key) == null ? USER_UNKNOWN.answer() : Answer.DONE;
        }
        default -> CONFLICT.answer();
      };
    }

    private Answer.Claim claim(long msisdn) {
      return claims.getOrDefault(msisdn, new Answer.Claim(Digits.NONE, 0));
    }
  }
}
