package io.kestrel.agent;

import static io.kestrel.agent.Rig.MS;
import static io.kestrel.agent.TestPeer.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Limits;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.aka.Vector;
import io.kestrel.client.Window;
import io.kestrel.codec.Link;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ImsAnswer;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A model node on the rig's clock: one queue, 10 calls a millisecond, and 60 ms more for a ULR.
 * That is a tenth of a real thread, so the agent has a tenth of the usual places.
 */
class OverloadTest {
  private static final int CAPACITY_PER_MS = 10;
  private static final Answer VECTOR =
      new Answer.Vectors(Rig.vectors(1), 0, Vector.BYTES, 0, 0, 0, 1);
  private static final Answer REGISTERED = Rig.registered();

  private static final int MAX_IN_FLIGHT = Limits.DEFAULT.maxInFlight() / 10;

  private final Rig rig =
      new Rig(
          settings(
              PeerRule.of(Rig.ANYONE.host(), Role.MME, Role.SMS_CENTRE, Role.RELAY, Role.CSCF)));
  private final TreeMap<Long, List<ToAgent.Reply>> committing = new TreeMap<>();
  private final Map<String, Integer> tally = new HashMap<>();
  private final List<TestPeer> mmes =
      IntStream.range(0, 4).mapToObj(i -> rig.open("mme" + i)).toList();
  private final Map<Long, Integer> passesDone = new HashMap<>();
  private final List<Integer> refusedIds = new ArrayList<>();
  private int capacityPerMs = CAPACITY_PER_MS;
  private int ulrPasses = 1;
  private long commitNanos = 60 * MS;
  private long vectorNanos;
  private long nextImsi = 1;
  private Message lastAnswer;
  private int lastServedId;
  private int callsServed;

  @Test
  void atThreeTimesCapacityTheNodeStaysBusyWithAShortQueueAndUlrsComeFirst() {
    Runnable storm =
        () -> {
          mmes.forEach(mme -> repeat(7, () -> mme.write(mme.air(imsi()))));
          repeat(2, () -> mme(0).write(mme(0).ulr(imsi())));
        };
    run(2000, storm);
    run(1000, storm);
    assertThat(total("AIR 2001") + total("ULR 2001")).isGreaterThan(950 * CAPACITY_PER_MS);
    assertThat(total("ULR 3004")).isZero();
    assertThat(rig.calls.size()).isLessThan(25 * CAPACITY_PER_MS);
    assertThat(rig.agent.metrics().gauges().overloaded()).isTrue();

    Runnable calm = () -> repeat(5, () -> mme(0).write(mme(0).air(imsi())));
    run(1000, calm);
    run(500, calm);
    assertThat(total("3004")).isZero();
    assertThat(rig.agent.metrics().gauges().overloaded()).isFalse();
  }

  @Test
  void ulrsThatCrossManyQueuesStillComeBeforeAirs() {
    stormOfUlrsThatCrossManyQueues();
    assertThat(total("ULR 3004")).isZero();
    assertThat(total("AIR 2001") + ulrPasses * total("ULR 2001"))
        .isGreaterThan(950 * CAPACITY_PER_MS);
    assertThat(rig.calls.size()).isLessThan(60 * CAPACITY_PER_MS);
  }

  @Test
  void ulrsThatCrossManyQueuesLeaveTheNodesQueueShort() {
    stormOfUlrsThatCrossManyQueues();
    assertThat(rig.calls.size()).isLessThan(15 * CAPACITY_PER_MS);
  }

  private void stormOfUlrsThatCrossManyQueues() {
    ulrPasses = 8;
    Runnable storm =
        () -> {
          mmes.forEach(mme -> repeat(7, () -> mme.write(mme.air(imsi()))));
          mme(0).write(mme(0).ulr(imsi()));
        };
    run(2000, storm);
    run(1000, storm);
  }

  @Test
  void aSlowDiskAfterAnOverloadGetsNoAirRefused() {
    run(1000, () -> repeat(30, () -> mme(0).write(mme(0).air(imsi()))));
    commitNanos = 600 * MS;
    Runnable load =
        () -> {
          repeat(5, () -> mme(0).write(mme(0).air(imsi())));
          repeat(3, () -> mme(0).write(mme(0).ulr(imsi())));
        };
    run(1000, load);
    run(2000, load);
    assertThat(total("AIR 3004")).isZero();
  }

  @Test
  void airsThatAreStuckOnAnOwnerDoNotKeepOthersOut() {
    lightLoadAfterStuckAirs(2000);
    assertThat(total("AIR 2001")).isEqualTo(500);
  }

  @Test
  void norDoThoseOfAShortOverload() {
    lightLoadAfterStuckAirs(1000);
    assertThat(total("mme1.epc.example AIR 2001")).isEqualTo(500);
  }

  @Test
  void aShortOverloadLeavesNoBacklog() {
    lightLoadAfterStuckAirs(1000);
    assertThat(total("AIR 2001")).isEqualTo(500);
  }

  private void lightLoadAfterStuckAirs(int overloadMillis) {
    run(overloadMillis, () -> repeat(30, () -> mme(0).write(mme(0).air(imsi()))));
    takeAllAndAnswerNone();
    Runnable light = () -> mme(1).write(mme(1).air(imsi()));
    run(500, light);
    run(500, light);
  }

  @Test
  void vectorsThatAllWaitForTheLogAreNoOverload() {
    vectorNanos = 1000 * MS;
    run(12_000, () -> mme(0).write(mme(0).air(imsi())));
    assertThat(total("2001")).isEqualTo(11_000);
    assertThat(total("3004")).isZero();
    assertThat(rig.agent.metrics().gauges().overloaded()).isFalse();
  }

  @Test
  void vectorsThatAreAsLateForAQueueShowOverload() {
    Runnable load = () -> mme(0).write(mme(0).air(imsi()));
    capacityPerMs = 0;
    run(1000, load);
    capacityPerMs = 1;
    run(9500, load);
    assertThat(rig.agent.metrics().gauges().overloaded()).isTrue();
    run(1000, load);
    assertThat(mme(0).lastId - lastServedId).isLessThan(150);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 1000, 1400})
  void aStalledNodeFailsNothing(int stallMillis) {
    run(500, this::halfLoad);
    tally.clear();
    capacityPerMs = 0;
    carryOn(stallMillis, this::halfLoad);
    capacityPerMs = CAPACITY_PER_MS;
    carryOn(3000, this::halfLoad);
    assertNoFailure(5 * (stallMillis + 2900));
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 2000, 3000})
  void aStallOfOurOwnFailsNothingThatIsStillSafe(int stallMillis) {
    run(500, this::halfLoad);
    run(100, () -> {});
    tally.clear();
    long arrivedNanos = rig.nowNanos;
    rig.nowNanos += stallMillis * MS;
    rig.agent.setTime(rig.nowNanos);
    repeat(
        stallMillis,
        () -> {
          mmes.forEach(mme -> mme.write(mme.air(imsi()).end().toBytes(), arrivedNanos));
          mme(0).write(mme(0).ulr(imsi()).end().toBytes(), arrivedNanos);
        });
    carryOn(4000, this::halfLoad);
    assertThat(total("AIR 2001")).isEqualTo(4 * (stallMillis + 4000));
    // A ULR that may have passed its deadline goes back, to be sent again.
    assertThat(total("ULR 3002") + total("ULR 3004"))
        .isEqualTo(stallMillis > 1500 ? stallMillis : 0);
  }

  @Test
  void theBacklogOfAVeryLongStallIsShedAndDelaysNewAirsOnlyBriefly() {
    run(500, this::halfLoad);
    run(100, () -> {});
    tally.clear();
    long arrivedNanos = rig.nowNanos;
    rig.nowNanos += 10_000 * MS;
    rig.agent.setTime(rig.nowNanos);
    repeat(
        10_000,
        () -> mmes.forEach(mme -> mme.write(mme.air(imsi()).end().toBytes(), arrivedNanos)));
    carryOn(1000, this::halfLoad);
    assertThat(total("AIR 3004")).isGreaterThan(30_000);
    carryOn(1000, this::halfLoad);
    tally.clear();
    carryOn(1000, this::halfLoad);
    assertNoFailure(4900);
  }

  @Test
  void secondsOfRequestsAtOnceFailNothing() {
    run(500, this::halfLoad);
    repeat(3000, this::halfLoad);
    run(4000, this::halfLoad);
    assertNoFailure(5 * 6900);
  }

  @Test
  void aUlrThatWaitedKeepsItsAge() {
    long sentNanos = rig.nowNanos;
    repeat(MAX_IN_FLIGHT, () -> mme(0).write(mme(0).ulr(imsi())));
    rig.advance(1000 * MS);
    takeAllAndAnswerNone();
    rig.advance(MS);
    assertThat(rig.calls)
        .filteredOn(call -> !isProbe(call))
        .isNotEmpty()
        .allMatch(call -> call.arrivedNanos() == sentNanos);
  }

  @Test
  void srrsGiveWayOnlyWhileAirsAreShed() {
    Runnable query = () -> mme(1).write(srr(mme(1)));
    repeat(30, query);
    assertThat(rig.calls).hasSize(30);

    Runnable storm =
        () -> {
          repeat(30, () -> mme(0).write(mme(0).air(imsi())));
          repeat(5, query);
        };
    run(2000, storm);
    run(1000, storm);
    assertThat(total("SRR e5001")).isBetween(total("AIR 2001") / 6, total("AIR 2001") / 4);
  }

  @Test
  void aSlightOverloadDoesNotKeepEveryoneLate() {
    Runnable load = () -> repeat(11, () -> mme(0).write(mme(0).air(imsi())));
    run(12_000, load);
    run(1000, load);
    assertThat(total("3004")).isBetween(900, 1100);
    assertThat(mme(0).lastId - lastServedId).isLessThan(50 * CAPACITY_PER_MS);
  }

  @Test
  void everyShedAirMayTryAnotherSite() {
    run(3500, () -> repeat(30, () -> mme(0).write(mme(0).air(imsi()))));
    assertThat(total("3004")).isGreaterThan(10 * MAX_IN_FLIGHT);
    assertThat(tally.keySet()).allMatch(key -> key.endsWith("2001") || key.endsWith("3004"));
  }

  @Test
  void noneIsSentOnOnceEverySiteInReachIsOverloaded() {
    Link b = rig.linkToSite(1);
    Link c = rig.linkToSite(2);
    storm(2000, Map.of(b, true, c, false));
    assertThat(storm(500, Map.of(b, true, c, false))).containsExactly("3004");
    storm(200, Map.of(b, true, c, true));
    assertThat(storm(500, Map.of(b, true, c, true))).containsExactly("e4181");
    assertThat(storm(500, Map.of(b, true))).containsExactly("e4181");
    storm(200, Map.of(b, false));
    assertThat(storm(500, Map.of(b, false))).containsExactly("3004");
  }

  @Test
  void anSrrIsAlwaysToldToTryAgain() {
    Map<Link, Boolean> full = Map.of(rig.linkToSite(1), true, rig.linkToSite(2), true);
    storm(2000, full);
    for (int i = 0; i < 20; i++) {
      repeat(500, () -> mme(1).write(srr(mme(1))));
      storm(100, full);
    }
    assertThat(total("SRR 5012")).isZero();
    assertThat(total("SRR 3004")).isPositive();
  }

  /** An MME that has one more try left may spend it on a site with room. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void anMmeThatOnlyBringsRefusalsBackIsNotSentOn(int returns, boolean told) {
    List<TestPeer> others = List.of(rig.open("mme0"), rig.open("mme0")).subList(0, returns);
    Runnable load =
        () -> {
          byte[] air = mme(0).air(imsi()).end().toBytes();
          mme(0).write(air, rig.nowNanos);
          TestPeer last = mme(0);
          for (TestPeer next : others) {
            if (last.inbox.stream().anyMatch(m -> m.isError() && m.endToEndId() == mme(0).lastId)) {
              next.write(air, rig.nowNanos);
            }
            last = next;
          }
          others.forEach(this::read);
          mme(1).write(mme(1).air(imsi()));
        };
    run(3000, () -> repeat(15, load));
    run(5000, () -> repeat(15, load));
    assertThat(total("mme0.epc.example AIR e4181") > 0).isEqualTo(told);
    assertThat(total("mme0.epc.example AIR 3004") < 50).isEqualTo(told);
    assertThat(total("mme1.epc.example AIR e4181")).isZero();
    assertThat(total("AIR 2001")).isGreaterThan(4900 * CAPACITY_PER_MS);

    storm(2500, Map.of());
    assertThat(storm(500, Map.of())).containsExactly("3004");
  }

  @Test
  void requestsThatAreReadTogetherGetWhatTheyWouldOneByOne() {
    var together = new OverloadTest();
    assertThat(together.answersToAMixedStorm(TestPeer::writeTogether))
        .hasSizeGreaterThan(40_000)
        .isEqualTo(
            answersToAMixedStorm((mme, all) -> all.forEach(one -> mme.write(one, rig.nowNanos))));
    assertThat(together.rig.agent.metrics().total(AgentMetrics.Event.SHED))
        .isGreaterThan(20_000)
        .isEqualTo(rig.agent.metrics().total(AgentMetrics.Event.SHED));
  }

  /** The last three kinds of request differ in nothing but one AVP's code or value. */
  private List<String> answersToAMixedStorm(BiConsumer<TestPeer, List<byte[]>> writer) {
    var random = new SplittableRandom(1);
    TestPeer mme = mme(0);
    Supplier<MessageWriter> request =
        () ->
            switch (random.nextInt(20)) {
              case 0 -> mme.ulr(imsi());
              case 1 -> srr(mme);
              case 2 -> mme.air(imsi()).putText(Avp.PROXY_INFO, "");
              case 3 -> mme.air(imsi()).putInt32(Avp.PROXY_INFO, 10);
              case 4 -> mme.air(imsi()).putInt32(Avp.DRMP, 0);
              default -> mme.air(imsi()).putInt32(Avp.DRMP, 10);
            };
    List<String> answers = new ArrayList<>();
    for (int millis = 0; millis < 2000; millis++) {
      writer.accept(mme, Stream.generate(request).limit(40).map(m -> m.end().toBytes()).toList());
      rig.advance(MS);
      serve(capacityPerMs);
      commit();
      mme.inbox.forEach(answer -> answers.add(HexFormat.of().formatHex(answer.copy())));
      read(mme);
    }
    return answers;
  }

  private MessageWriter srr(TestPeer centre) {
    return centre.request(Command.SEND_ROUTING_INFO_FOR_SM, imsi()).putTbcd(Avp.SC_ADDRESS, "4477");
  }

  /** Phones try five times, 10 s apart, and then not for 12 minutes (TS 24.301 5.5.1.2.6). */
  @ParameterizedTest
  @CsvSource({"45, 10", "25, 10", "8, 1"})
  void phonesThatAllComeBackAttachWithinTheirFiveTries(int secondsOfWork, int overSeconds) {
    assertThat(phonesLeftAfterARound(secondsOfWork, overSeconds, false)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"56, 10", "52, 10", "53, 20", "30, 5"})
  void lateRefusalsLetMorePhonesAttachInARound(int secondsOfWork, int overSeconds) {
    assertThat(phonesLeftAfterARound(secondsOfWork, overSeconds, true)).isZero();
    assertThat(total("ULR 2001")).isEqualTo(total("AIR 2001"));
  }

  private int phonesLeftAfterARound(int secondsOfWork, int overSeconds, boolean register) {
    List<Link> fullSites = List.of(rig.linkToSite(1), rig.linkToSite(2));
    capacityPerMs = register ? 4 : 2;
    int phones = 2000 * secondsOfWork;
    int registering = 0;
    record Attempt(long dueNanos, int number) {}
    var due = new PriorityQueue<>(Comparator.comparingLong(Attempt::dueNanos));
    for (int i = 0; i < phones; i++) {
      due.add(new Attempt(rig.nowNanos + 1000 * MS * overSeconds * i / phones, 1));
    }
    Map<Integer, Attempt> open = new HashMap<>();
    for (int millis = 0; millis < 65_000 + (overSeconds > 10 ? 10_000 : 0); millis++) {
      fullSites.forEach(
          link -> rig.tell(link, new ToAgent.Heartbeat(rig.nowNanos, true, rig.nowNanos, true)));
      while (!due.isEmpty() && due.element().dueNanos() <= rig.nowNanos) {
        mme(0).write(mme(0).air(imsi()));
        open.put(mme(0).lastId, due.remove());
      }
      for (int served = register ? total("AIR 2001") : 0; registering < served; registering++) {
        mme(0).write(mme(0).ulr(imsi()));
      }
      refusedIds.clear();
      carryOn(1, () -> {});
      for (int id : refusedIds) {
        int number = open.remove(id).number();
        if (number < 5) {
          due.add(new Attempt(rig.nowNanos + 10_000 * MS, number + 1));
        }
      }
    }
    return phones - total("AIR 2001");
  }

  /** The updates in flight reach their bound, as behind a slow site or disk. */
  @Test
  void noAttachBeginsThatItsUpdateCouldNotEnd() {
    commitNanos = 900 * MS;
    int registering = 0;
    for (int millis = 0; millis < 10_000; millis++) {
      for (int served = total("AIR 2001"); registering < served; registering++) {
        mme(0).write(mme(0).ulr(imsi()));
      }
      carryOn(1, () -> repeat(30, () -> mme(0).write(mme(0).air(imsi()))));
    }
    assertThat(total("ULR 2001")).isGreaterThan(8 * MAX_IN_FLIGHT * 9 / 10);
    assertThat(total("ULR 3004") + total("ULR 3002")).isZero();
  }

  /** A second of a fast node's work, or of long requests, is more than the gate's memory holds. */
  @ParameterizedTest
  @CsvSource({"80, 0", "10, 1500"})
  void aWaveLeavesALightMmeRoomInMemory(int callsPerMs, int paddingBytes) {
    List<Link> fullSites = List.of(rig.linkToSite(1), rig.linkToSite(2));
    capacityPerMs = callsPerMs;
    byte[] padding = new byte[paddingBytes];
    run(
        2000,
        () -> {
          fullSites.forEach(link ->
              rig.tell(link, new ToAgent.Heartbeat(rig.nowNanos, true, rig.nowNanos, true)));
          for (TestPeer heavy : mmes.subList(1, 4)) {
            repeat(callsPerMs, () -> heavy.write(heavy.air(imsi()).putOctets(Avp.CLASS, padding)));
          }
          if (rig.nowNanos / MS % 10 == 0) {
            mme(0).write(mme(0).air(imsi()));
          }
        });
    assertThat(total("AIR e4181")).isPositive();
    assertThat(total("mme0.epc.example AIR 2001")).isGreaterThan(195);
    assertThat(total("mme0.epc.example AIR e4181") + total("mme0.epc.example AIR 3004")).isZero();
    assertThat(total("AIR 2001")).isGreaterThan(1950 * callsPerMs);
  }

  @Test
  void aLastingOverloadOfEverySiteIsWorkedOffInASecond() {
    Map<Link, Boolean> full = Map.of(rig.linkToSite(1), true, rig.linkToSite(2), true);
    storm(15_000, full);
    run(600, () -> {});
    run(2000, () -> {});
    assertThat(total("2001")).isZero();
    run(1000, () -> {});
    assertThat(tally).isEmpty();
  }

  @Test
  void refusalsThatAreHeldAreDroppedWithTheirConnection() {
    storm(6000, Map.of(rig.linkToSite(1), true, rig.linkToSite(2), true));
    mme(0).agent.onClose();
    run(3000, () -> mme(1).write(mme(1).air(imsi())));
    assertThat(total("e4181")).isZero();
    assertThat(total("mme1.epc.example AIR 2001")).isEqualTo(3000);
  }

  /** One that was too long in our socket begins an overload of the updates. */
  @Test
  void whileNoSiteHasRoomABurstOfUpdatesKeepsItsPlaces() {
    Map<Link, Boolean> full = Map.of(rig.linkToSite(1), true, rig.linkToSite(2), true);
    storm(3000, full);
    mme(1).write(mme(1).ulr(imsi()).end().toBytes(), rig.nowNanos - 2000 * MS);
    repeat(5000, () -> mme(0).write(mme(0).ulr(imsi())));
    storm(1200, full);
    assertThat(total("mme0.epc.example ULR 2001")).isEqualTo(5000);
  }

  @Test
  void everyRefusalThatIsHeldComesOnceAndBeforeItsMmeGivesUp() {
    List<Link> fullSites = List.of(rig.linkToSite(1), rig.linkToSite(2));
    Map<Integer, Long> sentNanos = new HashMap<>();
    long longestNanos = 0;
    for (int millis = 0; millis < 18_000; millis++) {
      fullSites.forEach(
          link -> rig.tell(link, new ToAgent.Heartbeat(rig.nowNanos, true, rig.nowNanos, true)));
      for (int i = 0; i < 30 && millis < 15_000; i++) {
        mme(0).write(mme(0).air(imsi()));
        sentNanos.put(mme(0).lastId, rig.nowNanos);
      }
      refusedIds.clear();
      carryOn(1, () -> {});
      for (int id : refusedIds) {
        long waitNanos = rig.nowNanos - sentNanos.remove(id);
        // The backlog from before the overload was known has an AIR's longest wait.
        longestNanos = Math.max(longestNanos, millis > 4000 ? waitNanos : 0);
        assertThat(waitNanos / MS).isLessThan(2510);
      }
    }
    assertThat(sentNanos).hasSize(total("AIR 2001"));
    assertThat(longestNanos / MS).isBetween(1800L, 1900L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"s", "se", "ses", "sess"})
  void aRefusalRepeatsItsRequestsSessionWithZerosForPadding(String session) {
    run(2000, () -> repeat(30, () -> mme(0).write(mme(0).air(imsi()))));
    repeat(100, () -> mme(0).write(mme(0).air(imsi())));
    mme(0).inbox.clear();
    var out = new MessageWriter();
    out.beginRequest(Command.AUTHENTICATION_INFORMATION, 7, 8).putText(Avp.SESSION_ID, session);
    byte[] clean = out.end().toBytes();
    byte[] dirty = clean.clone();
    Arrays.fill(dirty, dirty.length - 4 + session.length(), dirty.length, (byte) -1);
    mme(0).write(dirty, rig.nowNanos);
    Message answer = mme(0).read();
    assertThat(Result.of(answer)).isEqualTo(Result.TOO_BUSY);
    assertThat(List.of(answer.isError(), answer.isProxiable())).containsOnly(true);
    assertThat(Arrays.copyOfRange(answer.copy(), 5, clean.length))
        .isEqualTo(Arrays.copyOfRange(clean, 5, clean.length));
  }

  /** Other sites' shards say whether theirs is overloaded too. Returns the refusals' codes. */
  private List<String> storm(int millis, Map<Link, Boolean> overloaded) {
    run(
        millis,
        () -> {
          overloaded.forEach((link, is) ->
              rig.tell(link, new ToAgent.Heartbeat(rig.nowNanos, true, rig.nowNanos, is)));
          repeat(30, () -> mme(0).write(mme(0).air(imsi())));
        });
    return Stream.of("3004", "e4181").filter(code -> total(code) > 0).toList();
  }

  @Test
  void everyClassGetsAShare() {
    Runnable load =
        () -> {
          repeat(20, () -> mme(0).write(mme(0).air(imsi())));
          repeat(20, () -> mme(1).write(mme(1).ulr(imsi())));
          repeat(20, () -> mme(2).write(srr(mme(2))));
        };
    run(2000, load);
    run(1000, load);
    assertThat(List.of(total("AIR 2001"), total("ULR 2001"), total("SRR e5001")))
        .allMatch(served -> served > 50 * CAPACITY_PER_MS);
  }

  @Test
  void callsAreRoutedThroughAStormOfAttaches() {
    rig.announceLevel7();
    TestPeer icscf = rig.accept("icscf");
    icscf.write(icscf.cer().putApplication(Application.CX));
    Runnable load =
        () -> {
          repeat(20, () -> mme(0).write(mme(0).air(imsi())));
          repeat(2, () -> mme(1).write(mme(1).ulr(imsi())));
          repeat(
              3,
              () ->
                  icscf.write(
                      icscf
                          .request(Command.LOCATION_INFO)
                          .putText(Avp.PUBLIC_IDENTITY, "sip:" + imsi() + "@ims")));
          read(icscf);
        };
    run(3000, load);
    run(1000, load);
    assertThat(total("LIR 2001")).as("%s", tally).isGreaterThan(2900);
    assertThat(total("ULR 2001")).isGreaterThan(1900);
  }

  @Test
  void aFloodingMmeTakesTheRefusals() {
    Runnable load =
        () -> {
          repeat(40, () -> mme(0).write(mme(0).air(imsi())));
          mme(1).write(mme(1).air(imsi()));
        };
    run(2000, load);
    run(1000, load);
    assertThat(total("mme1.epc.example AIR 3004")).isZero();
    assertThat(total("mme0.epc.example AIR 3004")).isPositive();
  }

  @Test
  void aHotSubscriberTakesTheRefusals() {
    Runnable load =
        () -> {
          repeat(10, () -> mme(0).write(mme(0).air(Rig.IMSI)));
          repeat(5, () -> mme(1).write(mme(1).air(imsi())));
        };
    run(1000, load);
    assertThat(total("mme1.epc.example AIR 3004")).isZero();
    run(1000, load);
    assertThat(total("mme1.epc.example AIR 3004")).isZero();
    assertThat(total("mme1.epc.example AIR 2001")).isGreaterThan(4950);
    assertThat(total("mme0.epc.example AIR 3004")).isGreaterThan(4500);
    run(30_000, load);
    assertThat(total("mme1.epc.example AIR 3004")).isZero();
  }

  /** What is unanswered at the end is what the other MME sent in its last wait. */
  @ParameterizedTest
  @ValueSource(ints = {500, 2000, 12_000})
  void aHotSubscriberThatGetsTheSpareRoomKeepsNoOtherMmeWaiting(int millis) {
    run(
        millis,
        () -> {
          repeat(10, () -> mme(0).write(mme(0).air(Rig.IMSI)));
          repeat(5, () -> mme(1).write(mme(1).air(imsi())));
        });
    assertThat(total("mme1.epc.example AIR 2001")).isGreaterThan(5 * (millis - 30));
  }

  @Test
  void aHotSubscriberCostsTheOtherPhonesOfItsMmeNothing() {
    Runnable load =
        () -> {
          repeat(20, () -> mme(0).write(mme(0).air(Rig.IMSI)));
          repeat(5, () -> mme(0).write(mme(0).air(imsi()).putText(Avp.PROXY_INFO, "")));
        };
    run(15_000, load);
    assertThat(total("AIR 3004")).isPositive();
    assertThat(total("proxied AIR 3004")).isZero();
    assertThat(total("proxied AIR 2001")).isGreaterThan(5 * 14_700);
  }

  @Test
  void aHotSubscriberIsServedAgainOnceAnOverloadThatItDidNotCauseIsOver() {
    assertThat(hotAirsShedInAnOverload(2000)).isPositive();
    assertThat(total("3004")).isZero();
  }

  @Test
  void oneSubscribersBurstInAStallIsServed() {
    run(500, this::halfLoad);
    capacityPerMs = 0;
    run(200, this::halfLoad);
    carryOn(
        75,
        () -> {
          halfLoad();
          repeat(2, () -> mme(0).write(mme(0).air(Rig.IMSI)));
        });
    capacityPerMs = CAPACITY_PER_MS;
    carryOn(1000, this::halfLoad);
    assertNoFailure(5 * 1200);
  }

  @Test
  void aHotSubscriberIsShedInAShortOverload() {
    assertThat(hotAirsShedInAnOverload(1000)).isPositive();
  }

  @Test
  void aHotSubscriberIsServedAgainAfterAShortOverload() {
    hotAirsShedInAnOverload(1000);
    assertThat(total("3004")).isZero();
  }

  /** Leaves the tally of the fourth second after the overload. */
  private int hotAirsShedInAnOverload(int overloadMillis) {
    Runnable hot = () -> repeat(4, () -> mme(0).write(mme(0).air(Rig.IMSI)));
    run(
        overloadMillis,
        () -> {
          hot.run();
          repeat(30, () -> mme(1).write(mme(1).air(imsi())));
        });
    int shed = total("mme0.epc.example AIR 3004");
    run(3000, hot);
    run(1000, hot);
    return shed;
  }

  @Test
  void higherPriorityGetsThrough() {
    Runnable load =
        () -> {
          repeat(30, () -> mme(0).write(mme(0).air(imsi())));
          mme(0).write(mme(0).air(imsi()).putInt32(Avp.DRMP, 0));
          assertThat(mme(0).inbox).noneMatch(answer -> answer.hopByHopId() == mme(0).lastId);
        };
    run(2000, () -> repeat(30, () -> mme(0).write(mme(0).air(imsi()))));
    run(500, load);
    assertThat(total("3004")).isPositive();
  }

  @Test
  void aHandoverRefusesNothing() {
    long handoverEndNanos = rig.nowNanos + 1500 * MS;
    run(
        3000,
        () -> {
          long leftNanos = handoverEndNanos - rig.nowNanos;
          boolean held = leftNanos > 0 && leftNanos < 1000 * MS && rig.nowNanos / MS % 4 == 0;
          commitNanos = 60 * MS + (held ? leftNanos : 0);
          repeat(5, () -> mme(0).write(mme(0).air(imsi())));
          repeat(3, () -> mme(0).write(mme(0).ulr(imsi())));
        });
    assertThat(total("3004")).isZero();
    assertThat(total("ULR 2001")).isGreaterThan(8500);
  }

  @Test
  void aRateLimitHoldsAPeerBack() {
    rig.agent.reconfigure(settings(new Entry("*." + Rig.REALM, Role.MME).perSecond(1000).rule()));
    run(1000, () -> repeat(5, () -> mme(0).write(mme(0).air(imsi()))));
    assertThat(total("2001")).isBetween(1000, 1110);
  }

  @Test
  void doicAsksForTheExcessAndThenEndsTheReport() {
    SplittableRandom random = new SplittableRandom(1);
    Runnable obedient =
        () -> {
          if (random.nextInt(100) >= reduction()) {
            mme(0).write(mme(0).air(imsi()).beginGroup(Avp.OC_SUPPORTED_FEATURES).endGroup());
          }
        };
    run(3000, () -> repeat(30, obedient));
    run(3000, () -> repeat(30, obedient));
    assertThat(total("2001")).isGreaterThan(2700 * CAPACITY_PER_MS);
    assertThat(total("3004")).isLessThan(total("2001") / 4);
    long sequence = at(lastAnswer, Avp.OC_OLR, Avp.OC_SEQUENCE_NUMBER).int64();
    run(2000, obedient);
    assertThat(at(lastAnswer, Avp.OC_OLR, Avp.OC_VALIDITY_DURATION).int32()).isZero();
    assertThat(at(lastAnswer, Avp.OC_OLR, Avp.OC_SEQUENCE_NUMBER).int64()).isGreaterThan(sequence);
    run(50, () -> mme(0).write(mme(0).air(imsi())));
    assertThat(lastAnswer.avps().find(Avp.OC_SUPPORTED_FEATURES)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 30, 130})
  void doicHoldsTheLoadNearCapacityWithoutSwinging(int wantedPerMs) {
    SplittableRandom random = new SplittableRandom(1);
    Runnable obedient =
        () ->
            repeat(
                (int) random.ints(wantedPerMs, 0, 100).filter(n -> n >= reduction()).count(),
                () ->
                    mme(0)
                        .write(
                            mme(0).air(imsi()).beginGroup(Avp.OC_SUPPORTED_FEATURES).endGroup()));
    run(5000, obedient);
    for (int i = 0; i < 12; i++) {
      run(250, obedient);
      assertThat(total("2001")).isGreaterThan(245 * CAPACITY_PER_MS);
      assertThat(total("3004")).isLessThan(total("2001") / 4);
    }
  }

  @Test
  void aBacklogInOurOwnSocketsShedsNoUlr() {
    backlogInOurOwnSockets();
    assertThat(total("ULR 3004")).isZero();
  }

  @Test
  void aThreadThatIsShortOfTimeKeepsItsTurnsShortAndShedsAirsFirst() {
    rig.agent.reconfigure(AgentSettings.of(Rig.HSS, Rig.REALM, List.of(Rig.ANYONE)));
    turnsThatTakeTime(3000);
    assertThat(turnsThatTakeTime(2000) * MS).isLessThan(Rig.TIMINGS.fadingNanos());
    assertThat(total("AIR 3004")).isPositive();
    assertThat(total("ULR 3004") + total("ULR 3002")).isZero();
    assertThat(total("2001")).isGreaterThan(1800 * CAPACITY_PER_MS);
  }

  /** The node is on our own thread, so requests gather while it works. Returns the longest turn. */
  private int turnsThatTakeTime(int millis) {
    tally.clear();
    int longest = 0;
    for (int left = millis, turn = 1; left > 0; left -= turn) {
      long sinceNanos = rig.nowNanos - turn * MS;
      for (int i = 0; i < turn; i++) {
        mmes.forEach(
            mme -> repeat(7, () -> mme.write(mme.air(imsi()).end().toBytes(), sinceNanos)));
        mme(0).write(mme(0).ulr(imsi()).end().toBytes(), sinceNanos);
      }
      turn = 1 + rig.calls.size() / CAPACITY_PER_MS;
      longest = Math.max(longest, turn);
      rig.nowNanos += (turn - 1) * MS;
      serve(rig.calls.size());
      commit();
      rig.advance(MS);
      mmes.forEach(this::read);
    }
    return longest;
  }

  private void backlogInOurOwnSockets() {
    Runnable late =
        () -> {
          mme(0).write(mme(0).air(imsi()).end().toBytes(), rig.nowNanos - 50 * MS);
          mme(0).write(mme(0).ulr(imsi()).end().toBytes(), rig.nowNanos - 50 * MS);
        };
    run(2000, late);
    assertThat(total("3004")).isZero();
    run(200, () -> writeLate(mme(0)));
    run(500, late);
  }

  @Test
  void aThreadThatMostlyRefusesServesOnAndResetsNobody() {
    Runnable load =
        () -> {
          repeat(100, () -> writeLate(mme(0)));
          writeLate(mme(1));
          writeLate(mme(0), mme(0).ulr(imsi()));
        };
    run(1000, load);
    run(1000, load);
    assertThat(total("2001")).isGreaterThan(950 * CAPACITY_PER_MS);
    assertThat(total("mme1.epc.example AIR 3004")).isZero();
    assertThat(total("ULR 3004")).isZero();
    assertThat(total("ULR 2001")).isPositive();
    assertThat(mmes).noneMatch(mme -> mme.closed);
    assertThat(rig.open("mme4").closed).isFalse();
  }

  @Test
  void aThreadThatIsLateAtALowRateResetsNobody() {
    run(3000, () -> repeat(20, () -> writeLate(mme(0))));
    assertThat(mmes).noneMatch(mme -> mme.closed);
  }

  @Test
  void aThreadThatIsLateAtALowRateSheds() {
    run(3000, () -> repeat(20, () -> writeLate(mme(0))));
    assertThat(total("3004")).isPositive();
  }

  @Test
  void whatWaitsIsDroppedWithItsConnection() {
    repeat(1000, () -> mme(0).write(mme(0).air(imsi())));
    int started = rig.calls.size();
    mme(0).agent.onClose();
    run(500, () -> {});
    assertThat(callsServed).isEqualTo(started).isLessThan(1000);
  }

  @Test
  void ourOwnLongTurnsAreNotTakenForAQueueAtTheNodes() {
    run(500, () -> repeat(30, () -> mme(0).write(mme(0).air(imsi()))));
    for (int turn = 0; turn < 100; turn++) {
      repeat(100, () -> mme(0).write(mme(0).air(imsi())));
      rig.nowNanos += 29 * MS;
      rig.advance(MS);
      serve(rig.calls.size());
    }
    assertThat(rig.agent.metrics().gauges().overloaded()).isFalse();
  }

  /** The same slow node behind an agent whose operator has not lowered {@code maxInFlight}. */
  @Nested
  @SuppressWarnings("JUnitMethodInvoked") // Each reruns a whole test on a fresh rig.
  class WithTheUsualPlaces {
    @BeforeEach
    void useTheDefaults() {
      rig.agent.reconfigure(AgentSettings.of(Rig.HSS, Rig.REALM, List.of(Rig.ANYONE)));
    }

    @Test
    void aHotSubscriberIsRefused() {
      aHotSubscriberTakesTheRefusals();
    }

    @Test
    void aHandoverIsServed() {
      aHandoverRefusesNothing();
    }

    @Test
    void aBacklogShedsNoUlr() {
      aBacklogInOurOwnSocketsShedsNoUlr();
    }

    @Test
    void aLateThreadResetsNobody() {
      aThreadThatIsLateAtALowRateResetsNobody();
    }

    @Test
    void longTurnsAreNoQueue() {
      ourOwnLongTurnsAreNotTakenForAQueueAtTheNodes();
    }

    @Test
    void anOverloadKeepsTheQueueShort() {
      atThreeTimesCapacityTheNodeStaysBusyWithAShortQueueAndUlrsComeFirst();
    }

    @Test
    void ulrsComeBeforeAirs() {
      ulrsThatCrossManyQueuesStillComeBeforeAirs();
    }

    @Test
    void aSlowDiskGetsNoAirRefused() {
      aSlowDiskAfterAnOverloadGetsNoAirRefused();
    }

    @Test
    void stuckAirsKeepNoOthersOut() {
      airsThatAreStuckOnAnOwnerDoNotKeepOthersOut();
    }

    @Test
    void aFloodIsRefused() {
      aFloodingMmeTakesTheRefusals();
    }

    @Test
    void aHotSubscriberIsServedAgain() {
      aHotSubscriberIsServedAgainOnceAnOverloadThatItDidNotCauseIsOver();
    }

    @Test
    void onlyLowerPriorityIsShed() {
      higherPriorityGetsThrough();
    }

    @Test
    void doicAsksForTheExcess() {
      doicAsksForTheExcessAndThenEndsTheReport();
    }

    @Test
    void noClassStarves() {
      everyClassGetsAShare();
    }

    @Test
    void aSlightOverloadEndsTheLongWaits() {
      aSlightOverloadDoesNotKeepEveryoneLate();
    }

    @Test
    void aBurstIsServed() {
      secondsOfRequestsAtOnceFailNothing();
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 1000, 1400})
    void aStallIsOutwaited(int stallMillis) {
      aStalledNodeFailsNothing(stallMillis);
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 2000})
    void soIsOurOwn(int stallMillis) {
      aStallOfOurOwnFailsNothingThatIsStillSafe(stallMillis);
    }

    @Test
    void aNodeThatCrawlsForASecondFailsNothing() {
      run(2000, OverloadTest.this::halfLoad);
      capacityPerMs = 1;
      run(1200, OverloadTest.this::halfLoad);
      capacityPerMs = CAPACITY_PER_MS;
      carryOn(3000, OverloadTest.this::halfLoad);
      assertNoFailure(5 * 4100);
    }

    @Test
    void aSlowNodeThatHasLostItsOwnerServesWhatItCan() {
      rig.tell(new ToAgent.Hosting(0, 1, Readiness.ISOLATED));
      capacityPerMs = 2;
      Runnable load = () -> repeat(6, () -> mme(0).write(mme(0).air(imsi())));
      run(4000, load);
      run(1000, load);
      assertThat(total("AIR 2001")).isGreaterThan(1000);
    }

    /** The node has room for all, and each answer takes this long whatever the load. */
    @ParameterizedTest
    @ValueSource(ints = {20, 60, 110, 400})
    void aDelayThatLoadDoesNotCauseFailsNothing(int delayMillis) {
      capacityPerMs = 1000;
      vectorNanos = delayMillis * MS;
      int airsPerMs = 1000 / delayMillis;
      repeat(300 * airsPerMs, () -> mme(0).write(mme(0).air(imsi())));
      Runnable load =
          () -> {
            repeat(airsPerMs, () -> mme(0).write(mme(0).air(imsi())));
            repeat(5, () -> mme(1).write(mme(1).ulr(imsi())));
          };
      run(12_000, load);
      assertNoFailure((airsPerMs + 5) * 11_000);
    }
  }

  private void halfLoad() {
    mmes.forEach(mme -> mme.write(mme.air(imsi())));
    mme(0).write(mme(0).ulr(imsi()));
  }

  private void assertNoFailure(int leastServed) {
    assertThat(tally.keySet()).allMatch(key -> key.endsWith("2001"));
    assertThat(total("2001")).isGreaterThan(leastServed);
  }

  private static AgentSettings settings(PeerRule rule) {
    return AgentSettings.of(Rig.HSS, Rig.REALM, List.of(rule))
        .with(Limits.DEFAULT.withMaxInFlight(MAX_IN_FLIGHT));
  }

  private void writeLate(TestPeer mme) {
    writeLate(mme, mme.air(imsi()));
  }

  private void writeLate(TestPeer mme, MessageWriter request) {
    mme.write(request.end().toBytes(), rig.nowNanos - 250 * MS);
  }

  private int reduction() {
    boolean reported = lastAnswer != null && lastAnswer.avps().find(Avp.OC_OLR);
    return reported ? at(lastAnswer, Avp.OC_OLR, Avp.OC_REDUCTION_PERCENTAGE).int32() : 0;
  }

  /** Offers a load each millisecond, and tallies the answers afresh. */
  private void run(int millis, Runnable offer) {
    tally.clear();
    carryOn(millis, offer);
  }

  private void carryOn(int millis, Runnable offer) {
    for (int i = 0; i < millis; i++) {
      offer.run();
      rig.advance(MS);
      serve(capacityPerMs);
      commit();
      mmes.forEach(this::read);
    }
  }

  private void commit() {
    while (!committing.isEmpty() && committing.firstKey() <= rig.nowNanos) {
      committing.pollFirstEntry().getValue().forEach(rig::tell);
    }
  }

  private void read(TestPeer mme) {
    while (!mme.inbox.isEmpty()) {
      Message message = mme.read();
      if (message.command() == Command.DEVICE_WATCHDOG) {
        mme.write(mme.answer(message, Result.SUCCESS));
        continue;
      }
      lastAnswer = message;
      Result result = Result.of(message);
      if (result.isSuccess()) {
        lastServedId = message.hopByHopId();
      } else {
        refusedIds.add(message.hopByHopId());
      }
      String who = message.avps().find(Avp.PROXY_INFO) ? "proxied" : mme.host;
      tally.merge(who + " " + message.command().abbreviation() + " " + result, 1, Integer::sum);
    }
  }

  /** Probes cost the node nothing. */
  private void serve(int calls) {
    for (int left = calls; calls > 0 && !rig.calls.isEmpty(); ) {
      if (isProbe(rig.calls.element())) {
        rig.reply(Refusal.USER_UNKNOWN.answer());
      } else if (left-- > 0) {
        serveOne();
      } else {
        return;
      }
    }
  }

  /** The calls leave the node's queue, and then wait for ever. */
  private void takeAllAndAnswerNone() {
    rig.calls.removeIf(call -> !isProbe(call));
    serve(1);
  }

  private static boolean isProbe(ToNode.Call call) {
    return call.request().equals(Window.PROBE);
  }

  private void serveOne() {
    callsServed++;
    if (rig.calls.element().request() instanceof Request.Authenticate) {
      replyAfter(vectorNanos, VECTOR);
    } else if (rig.calls.element().request() instanceof Request.RouteSms) {
      rig.reply(Refusal.USER_UNKNOWN.answer());
    } else if (rig.calls.element().request() instanceof ImsRequest) {
      replyAfter(commitNanos, ImsAnswer.Outcome.SUCCESS.answer());
    } else if (passesDone.merge(rig.calls.element().id(), 1, Integer::sum) < ulrPasses) {
      rig.calls.add(rig.calls.remove());
    } else {
      replyAfter(commitNanos, REGISTERED);
    }
  }

  private void replyAfter(long nanos, Answer answer) {
    if (nanos == 0) {
      rig.reply(answer);
    } else {
      committing
          .computeIfAbsent(rig.nowNanos + nanos, _ -> new ArrayList<>())
          .add(new ToAgent.Reply(rig.calls.remove().id(), answer));
    }
  }

  private int total(String ending) {
    return tally.entrySet().stream()
        .filter(entry -> entry.getKey().endsWith(ending))
        .mapToInt(Map.Entry::getValue)
        .sum();
  }

  private TestPeer mme(int index) {
    return mmes.get(index);
  }

  private String imsi() {
    return "00101" + (1_000_000_000 + nextImsi++);
  }

  private static void repeat(int times, Runnable action) {
    for (int i = 0; i < times; i++) {
      action.run();
    }
  }
}
