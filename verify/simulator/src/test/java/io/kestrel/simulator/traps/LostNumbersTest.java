package io.kestrel.simulator.traps;

import static io.kestrel.check.TestSubscribers.packedImsi;
import static io.kestrel.check.TestSubscribers.packedMsisdn;
import static io.kestrel.simulator.traps.OneHolderTest.give;
import static io.kestrel.simulator.traps.SickSiteTest.IMPATIENT;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.TestSubscribers;
import io.kestrel.client.NodeClient;
import io.kestrel.client.NumberedCall;
import io.kestrel.client.Provisioning;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.world.Disk;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Half of the partitions lose their last changes, and a number's is seldom its subscriber's. */
class LostNumbersTest {
  private static final int PARTITIONS = 4;
  private static final int COUNT = 16;

  // The first indexes of subscribers that the checker does not watch, and of their numbers.
  private static final int OLD = 500;
  private static final int NEW = OLD + COUNT;
  private static final int STRANGER = NEW + COUNT;

  enum Loss {
    WAIVER_BESIDE_AN_EMPTY_DISK,
    WAIVER_BESIDE_AN_IMAGE,
    TWO_EMPTY_DISKS
  }

  interface Call extends BiConsumer<NodeClient, Consumer<Answer>> {}

  @ParameterizedTest
  @EnumSource
  void aStoredNumberIsNeitherUnknownNorGivenAway(Loss loss) {
    Story.tellOfPartitions(
        PARTITIONS,
        Tuning.DEFAULT,
        s -> {
          Map<Integer, Integer> numbers = lose(s, loss);
          Map<Integer, Integer> kept = new HashMap<>(numbers);
          kept.keySet().removeIf(each -> isLost(s, each));
          for (int round = 0; !isServed(s); round++) {
            assertThat(round).as("rounds until a and b serve").isLessThan(100);
            probe(s, kept);
          }
          probe(s, numbers);
          awaitMending(s, numbers);
        });
  }

  @Test
  void anotherAgentGoesOnIfTheMendersDie() {
    Story.tellOfPartitions(
        PARTITIONS,
        Tuning.DEFAULT,
        s -> {
          Map<Integer, Integer> numbers = lose(s, Loss.WAIVER_BESIDE_AN_EMPTY_DISK);
          s.world.runUntil(() -> s.cluster.total("replicas_in_doubt") > 0, 10 * SECOND);
          s.runUpTo(300);
          s.agent(A).kill();
          s.agent(B).kill();
          s.agent(C).kill();
          s.cluster.nodes(B).forEach(NodeHost::restart);
          s.run(5000);
          s.agent(B).start();
          s.run(300);
          probe(s, numbers);
          awaitMending(s, numbers);
        });
  }

  @Test
  void noTwoSubscribersAreLeftWithOneNumber() {
    leaveNoTwoHolders(false);
  }

  private static void leaveNoTwoHolders(boolean wholeSiteReboots) {
    Story.tellOfPartitions(
        PARTITIONS,
        Tuning.DEFAULT,
        s -> {
          Map<Integer, Integer> numbers =
              lose(s, Loss.WAIVER_BESIDE_AN_EMPTY_DISK, wholeSiteReboots);
          s.run(15_000);
          assertThat(readLocally(s, B, numbers.keySet()))
              .map(answer -> ((Answer.Found) answer).state().subscriber().msisdn())
              .filteredOn(msisdn -> msisdn != Digits.NONE)
              .as("the stored numbers")
              .doesNotHaveDuplicates();
          awaitMending(s, numbers);
        });
  }

  @Test
  void norIfBothLieInPartitionsThatMayHaveLostChanges() {
    leaveNoTwoHolders(true);
  }

  @Test
  void aStoredAddressIsNotGivenAwayEither() {
    Story.tellOfPartitions(
        PARTITIONS,
        Tuning.DEFAULT,
        s -> {
          List<Integer> kept =
              IntStream.range(0, COUNT).filter(i -> !isLost(s, OLD + i)).boxed().toList();
          s.cluster.nodes(B).forEach(NodeHost::kill);
          s.run(1500);
          store(s, i -> give(OLD + i, "10.0.%d.1".formatted(i)));
          s.cluster.nodes(C).forEach(NodeHost::kill);
          s.node(A).losePower();
          s.restore(A, List.of(Disk.Copy.EMPTY));
          s.cluster.nodes(B).forEach(NodeHost::start);
          s.run(2000);
          s.operator.waive(A, C, shard -> shard.site() != C);

          List<Answer> answers = new ArrayList<>();
          for (int round = 0; round < 30; round++) {
            for (int i : kept) {
              s.agent(B).administer(give(NEW + i, "10.0.%d.1".formatted(i)), answers::add);
            }
            s.run(100);
          }
          s.run(5000);
          assertThat(answers)
              .as("the rivals for stored addresses")
              .noneMatch(Answer.Stored.class::isInstance);
          all(s, B, kept.stream().map(i -> delete(OLD + i)).toList());
          rebuild(s, C);
        });
  }

  /** Nobody reboots, so no recovery names it. */
  @Test
  void aWaiverBesideASuspendedSiteIsCoveredToo() {
    Story.tellOfPartitions(
        PARTITIONS,
        IMPATIENT,
        s -> {
          long epoch = s.replica(A).epoch();
          s.cluster.nodes(C).forEach(NodeHost::kill);
          s.run(4500);
          s.cluster.nodes(B).forEach(NodeHost::kill);
          s.run(1000);
          s.cluster.nodes(C).forEach(NodeHost::start);
          s.run(2000);
          s.operator.waive(A, B, shard -> shard.site() != B);
          s.run(5000);
          assertThat(s.replica(A).epoch()).isGreaterThan(epoch + 1000);
          assertThat(all(s, A, List.of(put(STRANGER, STRANGER))).getFirst())
              .isInstanceOf(Answer.Stored.class);
          all(s, A, List.of(delete(STRANGER)));
          rebuild(s, B);
        });
  }

  /**
   * While b is away, each subscriber gets a new number, and a new subscriber gets the old one.
   * Returns the number that each subscriber has after the loss.
   */
  private static Map<Integer, Integer> lose(Story s, Loss loss) {
    return lose(s, loss, false);
  }

  private static Map<Integer, Integer> lose(Story s, Loss loss, boolean wholeSiteReboots) {
    store(s, i -> put(OLD + i, OLD + i));
    s.run(500);
    s.cluster.nodes(B).forEach(NodeHost::kill);
    s.run(1500);
    List<Disk.Copy> image = s.node(A).copyDisks();
    store(s, i -> put(OLD + i, NEW + i));
    store(s, i -> put(NEW + i, OLD + i));
    s.cluster.nodes(C).forEach(NodeHost::kill);
    if (wholeSiteReboots) {
      // An image that lacks nothing looks like any other.
      for (NodeHost node : s.cluster.nodes(A)) {
        List<Disk.Copy> whole = node.copyDisks();
        node.losePower();
        node.restoreDisks(whole);
        node.start();
      }
    }
    s.node(A).losePower();
    s.restore(A, loss == Loss.WAIVER_BESIDE_AN_IMAGE ? image : List.of(Disk.Copy.EMPTY));
    s.cluster.nodes(B).forEach(NodeHost::start);
    s.run(2000);
    if (loss == Loss.TWO_EMPTY_DISKS) {
      s.node(C).losePower();
      s.wipe(C);
      s.cluster.nodes(C).forEach(NodeHost::start);
    } else {
      s.operator.waive(A, C, shard -> shard.site() != C);
    }
    Map<Integer, Integer> numbers = new HashMap<>();
    for (int i = 0; i < COUNT; i++) {
      numbers.put(OLD + i, isLost(s, OLD + i) ? OLD + i : NEW + i);
      if (!isLost(s, NEW + i)) {
        numbers.put(NEW + i, OLD + i);
      }
    }
    return numbers;
  }

  private static boolean isLost(Story s, int subscriber) {
    int partition = s.cluster.topology().partitionOf(packedImsi(subscriber));
    return s.cluster.holder(A, partition).equals(s.node(A));
  }

  private static boolean isServed(Story s) {
    return s.cluster.hasRecovered(A) && s.cluster.hasRecovered(B);
  }

  /** Looks each number up, and offers it to a stranger. */
  private static void probe(Story s, Map<Integer, Integer> numbers) {
    List<Call> calls = new ArrayList<>();
    numbers.values().forEach(number -> calls.add(find(number)));
    numbers.values().stream()
        .distinct()
        .forEach(number -> calls.add(put(STRANGER + number - OLD, number)));
    assertThat(all(s, B, calls))
        .as("the answers for stored numbers")
        .noneMatch(
            answer -> Refusal.USER_UNKNOWN.matches(answer) || answer instanceof Answer.Stored);
  }

  private static void awaitMending(Story s, Map<Integer, Integer> numbers) {
    s.run(5000);
    assertThat(all(s, B, numbers.values().stream().map(LostNumbersTest::find).toList()))
        .as("the answers after the mending")
        .allMatch(Answer.Absent.class::isInstance);
    assertThat(all(s, B, List.of(find(STRANGER)))).allMatch(Refusal.USER_UNKNOWN::matches);
    all(s, B, numbers.keySet().stream().map(LostNumbersTest::delete).toList());
    rebuild(s, C);
  }

  private static void rebuild(Story s, int site) {
    for (NodeHost node : s.cluster.nodes(site)) {
      if (!node.isUp()) {
        node.wipe();
      }
    }
  }

  private static void store(Story s, IntFunction<Call> put) {
    assertThat(all(s, A, IntStream.range(0, COUNT).mapToObj(put).toList()))
        .allMatch(Answer.Stored.class::isInstance);
  }

  static Call put(int subscriber, int number) {
    var record =
        new Subscriber(
            packedImsi(subscriber),
            packedMsisdn(number),
            new TestSubscribers(1).keys(subscriber),
            TestSubscribers.AMF,
            0,
            "default",
            false,
            List.of());
    return (client, done) -> new Provisioning(client).put(record, Provisioning.ALWAYS, done);
  }

  static Call delete(int subscriber) {
    return (client, done) ->
        new Provisioning(client).delete(packedImsi(subscriber), Provisioning.ALWAYS, done);
  }

  /** As an agent serves an SRR. */
  static Call find(int number) {
    long msisdn = packedMsisdn(number);
    return (client, done) ->
        new NumberedCall(client, msisdn) {
          @Override
          protected Request requestFor(long imsi) {
            return new Request.RouteSms(imsi, msisdn, List.of(), false);
          }

          @Override
          protected void onResult(Answer answer) {
            done.accept(answer);
          }
        }.start(client.nowNanos());
  }

  static List<Answer> readLocally(Story s, int site, Collection<Integer> subscribers) {
    return all(
        s,
        site,
        subscribers.stream()
            .map(subscriber -> new Provision.Get(packedImsi(subscriber), false))
            .<Call>map(get -> (client, done) -> client.call(get, client.nowNanos(), done))
            .toList());
  }

  static List<Answer> all(Story s, int site, List<Call> calls) {
    List<Answer> answers = new ArrayList<>();
    calls.forEach(call -> s.agent(site).administer(call, answers::add));
    assertThat(s.world.runUntil(() -> answers.size() == calls.size(), 30 * SECOND)).isTrue();
    return answers;
  }
}
