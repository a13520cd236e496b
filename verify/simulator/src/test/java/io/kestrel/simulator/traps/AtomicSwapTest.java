package io.kestrel.simulator.traps;

import static io.kestrel.check.TestSubscribers.packedImsi;
import static io.kestrel.check.TestSubscribers.packedMsisdn;
import static io.kestrel.simulator.traps.LostNumbersTest.all;
import static io.kestrel.simulator.traps.LostNumbersTest.delete;
import static io.kestrel.simulator.traps.NumberMovesInASwapTest.stock;
import static io.kestrel.simulator.traps.NumberMovesInASwapTest.swap;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.TestSubscribers;
import io.kestrel.client.Arrival;
import io.kestrel.client.NodeClient;
import io.kestrel.client.Provisioning;
import io.kestrel.client.SimSwap;
import io.kestrel.codec.Level;
import io.kestrel.codec.Release;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.CatalogueApn;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.SwapIntent;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.WriteDate;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.traps.LostNumbersTest.Call;
import io.kestrel.simulator.traps.SwapModel.Act;
import io.kestrel.simulator.traps.SwapModel.Sim;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A SIM swap is all or nothing, whatever else is written meanwhile. */
class AtomicSwapTest {
  // Two customers, and two SIMs in stock.
  private static final int OLD = 500;
  private static final int NEW = 501;
  private static final int RIVAL = 502;
  private static final int SPARE = 503;
  private static final int ROUNDS = 12;
  private static final int ACTS = 6;
  private static final int UNTIL_THE_CLUSTER_FINISHES_MILLIS = 13_000;

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void everyOutcomeIsThatOfSomeOrder(boolean hasNumbers, boolean agentsDie) {
    tell(s -> {
      for (int round = 0; round < (agentsDie ? ROUNDS / 3 : ROUNDS); round++) {
        add(s, hasNumbers);
        new Race(s).run(agentsDie);
        clear(s);
      }
    });
  }

  @ParameterizedTest
  @CsvSource({"500, true", "500, false", "501, true", "501, false"})
  void aBarOfEitherSimWaitsForTheSwap(int sim, boolean hasNumbers) {
    tell(s -> {
      List<Answer> swapped = begin(s, hasNumbers);
      s.runUpTo(1000);
      assertThat(all(s, B, List.of(bar(sim)))).allMatch(Answer.Stored.class::isInstance);
      assertThat(read(s, OLD).subscriber().status()).isEqualTo(SimStatus.SWAPPED);
      s.run(3000);
      assertThat(swapped).containsExactly(Answer.DONE);
      assertThat(all(s, B, List.of(swap(OLD)))).containsExactly(Answer.DONE);
      assertThat(read(s, sim).subscriber().barred()).isTrue();
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {OLD, NEW})
  void thePartitionsThemselvesRefuseAWriteOfALockedSim(int sim) {
    tell(s -> {
      begin(s, true);
      SubscriberState read = read(s, sim);
      Subscriber barred = with(read.subscriber(), true, read.subscriber().attributes());
      Call put = call(new Provision.Put(barred, read.version()));
      Call delete = call(new Provision.Delete(packedImsi(sim), read.version()));
      assertThat(all(s, A, List.of(put, delete))).allMatch(Refusal.CONFLICT::matches);
    });
  }

  @Test
  void aSwapThatItsCallerNeverDecidedEndsForGood() {
    tell(s -> {
      add(s, true);
      Map<Long, Sim> before = sims(s);
      var intent =
          new SwapIntent(
              packedImsi(OLD), read(s, OLD).version(), packedImsi(NEW), read(s, NEW).version());
      assertThat(take(s, intent, SwapIntent.Step.OPEN)).isInstanceOf(Answer.Stored.class);
      s.run(UNTIL_THE_CLUSTER_FINISHES_MILLIS);
      assertThat(read(s, NEW).subscriber().reservedFor()).isEqualTo(Digits.NONE);
      assertThat(take(s, intent, SwapIntent.Step.GIVE)).matches(Refusal.CONFLICT::matches);
      assertThat(sims(s)).isEqualTo(before);
    });
  }

  private static Answer take(Story s, SwapIntent intent, SwapIntent.Step step) {
    var request = new Provision.Swap(intent, step, false, null, 0, WriteDate.PROMPT);
    return all(s, A, List.of(call(request))).getFirst();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void finalizingEndsASwapThatTheFormerReleaseLeftOpen(int steps) {
    afterFormerSteps(
        steps,
        s -> {
          all(
              s,
              A,
              List.of((client, done) -> {
                client.raiseLevel(Level.LATEST);
                done.accept(Answer.DONE);
              }));
          s.run(UNTIL_THE_CLUSTER_FINISHES_MILLIS);
          assertThat(read(s, NEW).subscriber().reservedFor()).isEqualTo(Digits.NONE);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void oneThatWasDecidedEndsWithoutThat(int steps) {
    afterFormerSteps(steps, s -> s.run(UNTIL_THE_CLUSTER_FINISHES_MILLIS));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aWriteEndsASwapThatTheFormerReleaseLeftOpen(int steps) {
    afterFormerSteps(
        steps,
        s -> {
          int versionOfOld = read(s, OLD).version();
          assertThat(all(s, B, List.of(bar(NEW)))).allMatch(Answer.Stored.class::isInstance);
          assertThat(read(s, NEW).subscriber().reservedFor()).isEqualTo(Digits.NONE);
          if (steps < 4) {
            assertThat(read(s, OLD).version())
                .as("so nobody decides it later")
                .isGreaterThan(versionOfOld);
          }
          s.run(UNTIL_THE_CLUSTER_FINISHES_MILLIS);
          Subscriber barred = read(s, NEW).subscriber();
          assertThat(barred.barred()).isTrue();
          Subscriber lifted = with(barred, false, barred.attributes());
          all(s, A, List.of(call(new Provision.Put(lifted, read(s, NEW).version()))));
        });
  }

  /** The steps are the puts of release 0.8.1: it reserves, decides, copies and retires. */
  private static void afterFormerSteps(int steps, Consumer<Story> ending) {
    Story.tellAt(
        Story.AT_LEVEL_8,
        1,
        Tuning.DEFAULT,
        s -> {
          add(s, true);
          for (Host host : s.cluster.hosts()) {
            host.install(Release.CURRENT);
            host.restart();
            s.run(2000);
          }
          Subscriber old = read(s, OLD).subscriber();
          Subscriber next = read(s, NEW).subscriber();
          for (Subscriber step :
              List.of(
                      next.becoming(SimStatus.STOCK, old.imsi()),
                      old.becoming(SimStatus.SWAPPING, next.imsi()),
                      next.withServiceOf(old).becoming(SimStatus.ACTIVE, old.imsi()),
                      old.retired(next.imsi()))
                  .subList(0, steps)) {
            int version = read(s, step.imsi() == old.imsi() ? OLD : NEW).version();
            all(s, A, List.of(call(new Provision.Put(step, version))));
            if (step.msisdn() == old.msisdn() && steps == 4) {
              all(s, A, List.of(call(new Provision.ClaimNumber(old.msisdn(), next.imsi(), 1))));
            }
          }
          ending.accept(s);
          int holder = steps == 1 ? OLD : NEW;
          assertThat(read(s, holder).subscriber().hasServiceOf(customer(OLD, true))).isTrue();
          assertThat(read(s, OLD).subscriber().status())
              .isEqualTo(steps == 1 ? SimStatus.ACTIVE : SimStatus.SWAPPED);
          assertThat(foundByNumber(s)).isEqualTo(packedImsi(holder));
          assertThat(all(s, B, List.of(bar(OLD), bar(NEW))))
              .allMatch(Answer.Stored.class::isInstance);
          clear(s);
        });
  }

  @Test
  void aSwapEndsThoughANodeRestartsOrASiteIsLostAtAnyStep() {
    tell(s -> {
      begin(s, true);
      s.runUpTo(2000);
      s.node(B).restart();
      s.runUpTo(1000);
      s.network.isolate(A);
      s.run(UNTIL_THE_CLUSTER_FINISHES_MILLIS);
      assertThat(read(s, OLD).subscriber().status()).isEqualTo(SimStatus.SWAPPED);
      assertThat(foundByNumber(s)).isEqualTo(packedImsi(NEW));
      assertThat(read(s, NEW).subscriber().reservedFor()).isEqualTo(Digits.NONE);
      s.heal();
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theClusterFinishesAnAbandonedSwap(boolean hasNumbers) {
    tell(s -> {
      begin(s, hasNumbers);
      s.runUpTo(1500);
      s.agent(A).kill();
      s.run(UNTIL_THE_CLUSTER_FINISHES_MILLIS);
      assertThat(read(s, OLD).subscriber().status()).isEqualTo(SimStatus.SWAPPED);
      assertThat(read(s, NEW).subscriber().hasServiceOf(customer(OLD, hasNumbers))).isTrue();
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSwapOntoABarredSimIsRefused(boolean wasLeftOpen) {
    tell(s -> {
      add(s, true);
      if (wasLeftOpen) {
        leaveOpen(s, OLD, NEW);
      }
      assertThat(all(s, B, List.of(bar(NEW)))).allMatch(Answer.Stored.class::isInstance);
      Map<Long, Sim> before = sims(s);
      assertThat(all(s, B, List.of(swap(OLD)))).allMatch(Refusal.CONFLICT::matches);
      assertThat(sims(s)).isEqualTo(before);
    });
  }

  @Test
  void aSwapThatWasGivenUpUndoesNoBarOfItsNewSim() {
    tell(s -> {
      add(s, true);
      assertThatALateSwapYields(s);
    });
  }

  @Test
  void norDoesTheRepeatOfAnUnreservedOne() {
    tell(s -> {
      add(s, true);
      leaveOpen(s, OLD, NEW);
      assertThatALateSwapYields(s);
    });
  }

  @Test
  void aSwapThatTheNewSimsPartitionRefusesIsUndone() {
    tell(s -> {
      add(s, true);
      int partition = s.cluster.topology().partitionOf(packedImsi(OLD));
      int far = s.cluster.topology().partitionOf(packedImsi(NEW)) == partition ? SPARE : NEW;
      var apn = new CatalogueApn(Profile.DEFAULT.apns().getFirst());
      all(s, A, List.of(call(new Provision.PutProfile(partition, apn))));
      all(
          s,
          A,
          List.of(
              edit(
                  OLD,
                  sim ->
                      with(sim, false, sim.attributes().with(Attribute.EXTRA_APNS, apn.name())))));
      Map<Long, Sim> before = sims(s);
      assertThat(all(s, A, List.of(swap(OLD, far)))).allMatch(Refusal.UNKNOWN_PROFILE::matches);
      assertThat(sims(s)).isEqualTo(before);
      clear(s);
      all(s, A, List.of(call(new Provision.DeleteProfile(partition, apn.ref(), false))));
    });
  }

  @Test
  void aBarLeavesASwapOpenThatAnImportOrAnEarlierReleaseBegan() {
    tell(s -> {
      add(s, true);
      all(
          s,
          A,
          List.of(
              edit(
                  OLD,
                  sim ->
                      with(sim, false, sim.attributes())
                          .becoming(SimStatus.SWAPPING, packedImsi(NEW)))));
      s.run(1000);

      assertThat(all(s, B, List.of(bar(OLD)))).allMatch(Answer.Stored.class::isInstance);

      assertThat(read(s, OLD).subscriber().status()).isEqualTo(SimStatus.SWAPPING);
      s.run(1000);
      assertThat(all(s, A, List.of(swap(OLD)))).containsExactly(Answer.DONE);
      assertThat(read(s, NEW).subscriber().barred()).isTrue();
    });
  }

  @Test
  void aRefusedRepeatOfAnUnreservedSwapChangesNothing() {
    tell(s -> {
      add(s, true);
      leaveOpen(s, OLD, NEW);
      all(s, A, List.of(LostNumbersTest.put(NEW, NEW)));
      assertThat(all(s, A, List.of(swap(OLD)))).allMatch(Refusal.CONFLICT::matches);
      all(s, A, List.of(delete(NEW)));
      assertThat(all(s, A, List.of(swap(OLD)))).allMatch(Refusal.USER_UNKNOWN::matches);
      assertThat(read(s, OLD).subscriber().status()).isEqualTo(SimStatus.SWAPPING);
    });
  }

  @Test
  void aWriteWithAnETagTakesItsSimOutOfAnUnreservedSwap() {
    tell(s -> {
      add(s, true);
      leaveOpen(s, OLD, NEW);
      var asRead = Provisioning.asRead(read(s, OLD));
      Call delete =
          (client, done) -> new Provisioning(client).delete(packedImsi(OLD), asRead, done);
      assertThat(all(s, A, List.of(delete))).containsExactly(Answer.DONE);
    });
  }

  /** As a restore, an import or release 0.8.0 leaves a swap. */
  private static void leaveOpen(Story s, int from, int to) {
    all(s, A, List.of(edit(from, sim -> sim.becoming(SimStatus.SWAPPING, packedImsi(to)))));
    s.run(1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shDataStaysWithNeitherASwappedSimNorOneFromStock(boolean hasNumbers) {
    tell(s -> {
      add(s, hasNumbers);
      var document = RepositoryData.of("a", 0, "<ServiceData><x/></ServiceData>");
      var data = new ImsData(null, Digits.pack("4477001"), List.of(document), List.of());
      UnaryOperator<Subscriber> give = sim -> with(sim, false, sim.attributes()).withImsData(data);
      all(s, A, List.of(edit(OLD, give), edit(SPARE, give)));
      assertThat(all(s, A, List.of(swap(OLD), swap(RIVAL, SPARE)))).containsOnly(Answer.DONE);
      assertThat(read(s, NEW).ims()).isEqualTo(data);
      assertThat(read(s, OLD).ims()).isEqualTo(ImsData.NONE);
      assertThat(read(s, SPARE).ims()).isEqualTo(ImsData.NONE);
    });
  }

  @Test
  void aWrittenStnSrMovesAndNoLaterOneIsAcknowledgedInVain() {
    tell(s -> {
      add(s, true);
      long first = Digits.pack("4477001");
      long second = Digits.pack("4477002");
      all(s, A, List.of(setStnSr(first)));
      s.agent(A).administer(swap(OLD), _ -> {});
      s.runUpTo(1500);
      boolean stored = all(s, B, List.of(setStnSr(second))).getFirst() instanceof Answer.Stored;
      s.run(3000);
      assertThat(all(s, A, List.of(swap(OLD)))).containsExactly(Answer.DONE);
      assertThat(read(s, NEW).ims().stnSr()).isEqualTo(stored ? second : first);
    });
  }

  /** A restore leaves the two SIMs of an open swap so. */
  @Test
  void aDocumentMovesToASimThatHasTheSameButNoNumber() {
    tell(s -> {
      add(s, true);
      var data =
          new ImsData(
              null,
              Digits.NONE,
              List.of(RepositoryData.of("a", 0, "<ServiceData><x/></ServiceData>")),
              List.of());
      for (int sim : List.of(OLD, NEW)) {
        all(s, A, List.of(edit(sim, was -> with(was, false, was.attributes()).withImsData(data))));
      }
      assertThat(all(s, A, List.of(swap(OLD)))).containsExactly(Answer.DONE);
      assertThat(read(s, NEW).ims().documents()).isEqualTo(data.documents());
    });
  }

  @Test
  void noRoundOfABackupFitsBetweenTwoSteps() {
    tell(s -> {
      add(s, true);
      s.agent(A).administer(swap(OLD), _ -> {});
      long decidedNanos = nanosOnceItIs(s, OLD, SimStatus.SWAPPING);
      long copiedNanos = nanosOnceItIs(s, NEW, SimStatus.ACTIVE);
      long retiredNanos = nanosOnceItIs(s, OLD, SimStatus.SWAPPED);
      assertThat(List.of(copiedNanos - decidedNanos, retiredNanos - copiedNanos))
          .allMatch(gap -> gap > Timings.DEFAULT.roundNanos());
    });
  }

  static long nanosOnceItIs(Story s, int sim, SimStatus status) {
    for (int millis = 0;
        ((Answer.Found) LostNumbersTest.readLocally(s, A, List.of(sim)).getFirst())
                .state()
                .subscriber()
                .status()
            != status;
        millis++) {
      assertThat(millis).isLessThan(3000);
      s.run(1);
    }
    return s.world.nowNanos();
  }

  /** A swap, and other calls at any of its steps. */
  private static final class Race {
    private final Story s;
    private final List<Act> acts = new ArrayList<>();
    private int answers;

    Race(Story s) {
      this.s = s;
    }

    void run(boolean agentsDie) {
      Map<Long, Sim> before = sims(s);
      sendSwap(OLD, NEW);
      int gapMillis = List.of(30, 200, 700).get(s.world.random().nextInt(3));
      for (int act = 1; act < ACTS; act++) {
        s.runUpTo(gapMillis);
        sendAny(1000L * act);
        if (agentsDie && s.world.random().nextInt(3) == 0) {
          s.agent(s.world.random().nextInt(3)).restart();
        }
      }
      assertThat(s.world.runUntil(() -> answers == ACTS, 30_000_000_000L)).isTrue();
      if (acts.stream().anyMatch(act -> act.endedNanos() == Act.NEVER)) {
        s.run(UNTIL_THE_CLUSTER_FINISHES_MILLIS);
      }
      Map<Long, Sim> after = sims(s);
      assertThat(SwapModel.explains(acts, before, after)).as("%s end in %s", acts, after).isTrue();
      after.forEach((imsi, sim) -> {
        if (sim.msisdn() != Digits.NONE) {
          Answer claim =
              all(s, B, List.of(call(new Request.FindNumber(sim.msisdn(), true)))).getFirst();
          assertThat(((Answer.Claim) claim).imsi())
              .as("the SIM that gets the texts")
              .isEqualTo(imsi);
        }
      });
    }

    private void sendAny(long rate) {
      int sim = s.world.random().nextBoolean() ? OLD : NEW;
      switch (s.world.random().nextInt(9)) {
        case 0 -> sendSwap(OLD, NEW);
        case 1 -> sendSwap(RIVAL, NEW);
        case 2 -> sendSwap(sim, SPARE);
        case 3 -> sendSwap(RIVAL, sim);
        case 4 -> send("delete " + sim, delete(sim), SwapModel.delete(packedImsi(sim)));
        case 5, 6 ->
            send(
                "bar " + sim,
                bar(sim),
                SwapModel.edit(
                    packedImsi(sim),
                    was ->
                        new Sim(was.status(), was.successor(), was.msisdn(), true, was.ownRate())));
        default ->
            send(
                "give " + sim + " " + rate,
                edit(
                    sim,
                    was ->
                        with(
                            was, was.barred(), was.attributes().with(Attribute.UPLINK, "" + rate))),
                SwapModel.edit(
                    packedImsi(sim),
                    was ->
                        new Sim(was.status(), was.successor(), was.msisdn(), was.barred(), rate)));
      }
    }

    private void sendSwap(int from, int to) {
      send(
          "swap " + from + " " + to,
          swap(from, to),
          SwapModel.swap(packedImsi(from), packedImsi(to)));
    }

    private void send(String name, Call call, SwapModel.Effect effect) {
      long beganNanos = s.world.nowNanos();
      s.agent(s.world.random().nextInt(3))
          .administer(
              call,
              answer -> {
                answers++;
                if (answer instanceof Answer.Done || answer instanceof Answer.Stored) {
                  acts.add(new Act(name, effect, beganNanos, s.world.nowNanos()));
                } else if (Refusal.BUSY.matches(answer) || Refusal.FATE_UNKNOWN.matches(answer)) {
                  acts.add(new Act(name, effect, beganNanos, Act.NEVER));
                }
              });
    }
  }

  private static void tell(Consumer<Story> plot) {
    Story.tellOfPartitions(4, Tuning.DEFAULT, plot.andThen(AtomicSwapTest::clear));
  }

  /** Runs a swap until it has been decided. */
  private static void assertThatALateSwapYields(Story s) {
    s.run(3000);
    long sentNanos = s.world.nowNanos();
    s.run(3000);
    assertThat(all(s, B, List.of(bar(NEW)))).allMatch(Answer.Stored.class::isInstance);
    Call late =
        (client, done) -> {
          long arrivedNanos = client.nowNanos() - (s.world.nowNanos() - sentNanos);
          new SimSwap(
                  new Arrival(client, arrivedNanos),
                  () -> true,
                  Provisioning.ALWAYS,
                  packedImsi(OLD),
                  packedImsi(NEW))
              .start(done);
        };
    assertThat(all(s, A, List.of(late))).doesNotContain(Answer.DONE);
    assertThat(read(s, NEW).subscriber().barred()).isTrue();
    clear(s);
  }

  private static List<Answer> begin(Story s, boolean hasNumbers) {
    add(s, hasNumbers);
    List<Answer> answers = new ArrayList<>();
    s.agent(A).administer(swap(OLD), answers::add);
    while (read(s, OLD).subscriber().status() == SimStatus.ACTIVE) {
      assertThat(answers).isEmpty();
    }
    return answers;
  }

  private static void add(Story s, boolean hasNumbers) {
    List<Call> calls = new ArrayList<>(List.of(stock(NEW), stock(SPARE)));
    for (int sim : List.of(OLD, RIVAL)) {
      calls.add((client, done) ->
          new Provisioning(client).put(customer(sim, hasNumbers), Provisioning.ABSENT, done));
    }
    assertThat(all(s, A, calls)).allMatch(Answer.Stored.class::isInstance);
  }

  private static void clear(Story s) {
    all(s, B, IntStream.rangeClosed(OLD, SPARE).mapToObj(LostNumbersTest::delete).toList());
  }

  private static Subscriber customer(int sim, boolean hasNumber) {
    return new Subscriber(
        packedImsi(sim),
        hasNumber ? packedMsisdn(sim) : Digits.NONE,
        new TestSubscribers(1).keys(sim),
        TestSubscribers.AMF,
        0,
        "default",
        false,
        List.of(),
        Attributes.NONE.with(Attribute.UPLINK, sim + "000"));
  }

  private static Map<Long, Sim> sims(Story s) {
    Map<Long, Sim> sims = new HashMap<>();
    for (Answer answer :
        all(s, B, IntStream.rangeClosed(OLD, SPARE).mapToObj(AtomicSwapTest::get).toList())) {
      if (answer instanceof Answer.Found(SubscriberState state)) {
        Subscriber sim = state.subscriber();
        long rate = sim.attributes().number(Attribute.UPLINK, 0);
        sims.put(
            sim.imsi(), new Sim(sim.status(), sim.successor(), sim.msisdn(), sim.barred(), rate));
      }
    }
    return sims;
  }

  private static SubscriberState read(Story s, int sim) {
    return ((Answer.Found) all(s, B, List.of(get(sim))).getFirst()).state();
  }

  private static Call get(int sim) {
    return call(new Provision.Get(packedImsi(sim), true));
  }

  private static Call call(Request request) {
    return (client, done) -> client.call(request, client.nowNanos(), done);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLookUpByNumberFindsTheNewSimAsSoonAsItServes(boolean agentDies) {
    tell(s -> {
      begin(s, true);
      assertThat(foundByNumber(s)).isEqualTo(packedImsi(OLD));
      nanosOnceItIs(s, NEW, SimStatus.ACTIVE);
      if (agentDies) {
        s.agent(A).kill();
      }
      assertThat(foundByNumber(s)).isEqualTo(packedImsi(NEW));
      s.run(UNTIL_THE_CLUSTER_FINISHES_MILLIS);
    });
  }

  private static long foundByNumber(Story s) {
    return ((Answer.Absent) all(s, B, List.of(LostNumbersTest.find(OLD))).getFirst()).imsi();
  }

  private static Call bar(int sim) {
    return edit(sim, was -> with(was, true, was.attributes()));
  }

  /** A write with an ETag. */
  private static Call setStnSr(long stnSr) {
    var data =
        new ImsData(null, stnSr, List.of(), List.of(), ImsData.Extent.ITS_DOCUMENTS_AND_STN_SR);
    return (client, done) ->
        get(OLD)
            .accept(
                client,
                answer -> {
                  SubscriberState read = ((Answer.Found) answer).state();
                  Subscriber was = read.subscriber().unreserved();
                  if (was.status() == SimStatus.SWAPPED) {
                    done.accept(Refusal.SWAPPED.answer()); // As the API's ServiceRules do.
                  } else {
                    new Provisioning(client)
                        .put(
                            with(was, false, was.attributes()).withImsData(data),
                            Provisioning.asRead(read),
                            done);
                  }
                });
  }

  /** As the API makes a PATCH. */
  private static Call edit(int sim, UnaryOperator<Subscriber> change) {
    return (client, done) -> insist(client, new Provisioning(client), sim, change, done);
  }

  private static void insist(
      NodeClient client,
      Provisioning writes,
      int sim,
      UnaryOperator<Subscriber> change,
      Consumer<Answer> done) {
    writeOver(
        client,
        writes,
        sim,
        change,
        answer -> {
          if (Refusal.CONFLICT.matches(answer)) {
            insist(client, writes, sim, change, done);
          } else {
            done.accept(answer);
          }
        });
  }

  private static void writeOver(
      NodeClient client,
      Provisioning writes,
      int sim,
      UnaryOperator<Subscriber> change,
      Consumer<Answer> done) {
    get(sim)
        .accept(
            client,
            answer -> {
              if (answer instanceof Answer.Found(SubscriberState read)) {
                writes.put(
                    change.apply(read.subscriber().unreserved()), Provisioning.asRead(read), done);
              } else {
                done.accept(answer);
              }
            });
  }

  private static Subscriber with(Subscriber sim, boolean barred, Attributes own) {
    return new Subscriber(
        sim.imsi(), sim.msisdn(), new byte[0], sim.amf(), 0, sim.profile(), barred, List.of(), own);
  }
}
