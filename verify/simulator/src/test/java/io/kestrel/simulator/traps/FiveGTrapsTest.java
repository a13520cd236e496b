package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traffic.FiveGCore.NOBODY;
import static io.kestrel.simulator.traffic.FiveGCore.WITHOUT_N26;
import static io.kestrel.simulator.traffic.FiveGCore.WITH_N26;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Outcome;
import io.kestrel.check.TestSubscribers;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.Srvcc;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.simulator.FiveGRun;
import io.kestrel.simulator.traffic.FiveGCore;
import io.kestrel.simulator.traffic.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** What real AMFs do, and the requests of 5G that come late or twice. */
class FiveGTrapsTest {
  private static final int USER = WITH_N26;
  private static final PdnGateway GATEWAY =
      new PdnGateway("internet", 0, List.of("192.0.2.1"), null, "");

  @Test
  void aRegistrationTakesOneRoundTripFromAnySite() {
    tell((story, core) -> {
      for (int site : List.of(A, B, C)) {
        long startNanos = story.world.nowNanos();
        story.succeed(core.register(site, USER, site, true));
        assertThat((core.registeredNanos(site, USER) - startNanos) / MS).isBetween(56L, 90L);
      }
    });
  }

  @Test
  void aRegistrationInASplitIsNeverRefusedAndSucceedsOnceItEnds() {
    tell((story, core) -> {
      story.cutOff(story.node(C), story.agent(C));
      story.run(3000);
      assertThat(story.await(core.register(0, USER, C, true)).outcome())
          .isEqualTo(Outcome.IN_DOUBT);

      Reply waiting = core.register(0, USER, C, true);
      story.run(4000);
      assertThat(waiting.hasEnded()).isFalse();
      story.heal();

      story.succeed(waiting);
    });
  }

  @Test
  void aRegistrationThatHasWaitedTakesNobodyBack() {
    tell((story, core) -> {
      story.cutOff(story.node(C), story.agent(C));
      story.run(3000);
      Reply waiting = core.register(0, USER, C, true);
      story.run(1000);
      story.succeed(core.attach(1, USER, A, true));

      story.heal();

      story.assertFails(waiting);
      assertThat(story.succeed(core.queryMme(USER, C)).value()).isEqualTo(1);
    });
  }

  @Test
  void registrationsGoOnThroughATakeover() {
    tell((story, core) -> {
      story.succeed(core.register(0, USER, B, true));
      story.run(200);
      Reply move = core.register(1, USER, B, false);
      story.runUpTo(60);

      story.node(A).kill();
      story.agent(A).kill();

      story.succeed(move);
      story.run(14_000);
      assertThat(core.amfServes(0, USER)).isFalse();
      assertThat(story.succeed(core.queryAmf(USER, C)).value()).isEqualTo(1);
    });
  }

  @Test
  void aPhoneThatReturnsIsRegisteredBehindTheNoticeOfItsLeaving() {
    tell((story, core) -> {
      core.setConditions(() -> 3000 * MS, () -> 0, 0);
      story.succeed(core.register(0, USER, A, true));
      story.succeed(core.register(1, USER, B, false));

      story.succeed(core.register(0, USER, C, false));

      story.run(30_000);
      assertThat(core.amfServes(0, USER)).isTrue();
      assertThat(core.amfServes(1, USER)).isFalse();
    });
  }

  @Test
  void aPhoneThatReturnsBeforeItsMoveIsStoredGetsItsAnswer() {
    tell((story, core) -> {
      for (int site : List.of(A, B, C)) {
        story.succeed(core.register(0, USER, site, true));
        story.run(1000);
        Reply move = core.register(1, USER, site, false);
        story.run(20);

        story.succeed(core.register(0, USER, site, false));

        story.await(move);
        assertThat(story.succeed(core.queryAmf(USER, C)).value()).isZero();
      }
    });
  }

  @Test
  void aReturnThatWaitsForItsNoticeYieldsToAMoveMeanwhile() {
    tell((story, core) -> {
      core.setConditions(() -> 300 * MS, () -> 0, 0);
      story.succeed(core.register(0, USER, A, true));
      core.register(1, USER, A, false);
      story.run(20);
      Reply held = core.register(0, USER, A, false);
      story.run(100);
      story.succeed(core.register(2, USER, A, false));

      story.assertFails(held);

      assertThat(story.succeed(core.queryAmf(USER, C)).value()).isEqualTo(2);
    });
  }

  @Test
  void aRestartedAmfIsNotToldOfItself() {
    tell((story, core) -> {
      for (int life = 0; life < 3; life++) {
        story.succeed(core.register(0, USER, B, true));
        story.run(1000);
        assertThat(core.amfServes(0, USER)).isTrue();
        core.restart(0);
      }
    });
  }

  @Test
  void aRepeatIsKnownByItsKeyOrByItsTimestamp() {
    tell((story, core) -> {
      for (boolean dated : List.of(false, true)) {
        Reply first = core.register(0, USER, A, true);
        IntFunction<Reply> copy = core.copyOfLast(dated);
        story.succeed(first);
        for (int later = 0; later < 4; later++) {
          story.succeed(core.register(1, USER, B, false));
        }
        story.run(1000);

        story.assertFails(copy.apply(C));

        assertThat(story.succeed(core.queryAmf(USER, C)).value()).isEqualTo(1);
      }
    });
  }

  @Test
  void aCopyThatIsOlderThanAnyRetransmissionTakesNobodyBack() {
    tell((story, core) -> {
      Reply first = core.register(0, USER, A, true);
      IntFunction<Reply> copy = core.copyOfLast(true);
      story.succeed(first);
      for (int later = 0; later < 4; later++) {
        story.succeed(core.register(1, USER, B, false));
      }
      story.run(100_000);

      story.assertFails(copy.apply(C));

      assertThat(story.succeed(core.queryAmf(USER, C)).value()).isEqualTo(1);
    });
  }

  @Test
  void anEditThatAnAmfHasReadIsUndoneThereToo() {
    tell((story, core) -> {
      story.succeed(core.setRate(USER, A, 5));
      story.succeed(core.register(0, USER, A, true));
      story.run(15_000);

      // The registration's read falls between the two, and no step of the sweep does.
      Reply again = core.register(0, USER, A, true);
      story.run(45);
      core.setRate(USER, A, 6);
      story.run(40);
      story.succeed(core.setRate(USER, A, 5));

      story.succeed(again);
    });
  }

  @Test
  void aUlrThatStuckOnItsWayTakesNobodyBackFromAnAmf() {
    tell((story, core) -> {
      List.of(A, B, C).forEach(site -> story.stall(story.agent(C), story.node(site)));
      Reply straggler = core.attach(0, USER, C, true);
      story.run(900);
      story.succeed(core.register(1, USER, A, true));

      story.heal();
      story.await(straggler);
      story.run(500);
      assertThat(story.succeed(core.queryAmf(USER, B)).value()).isEqualTo(1);
      assertThat(story.succeed(core.queryMme(USER, B)).value()).isEqualTo(NOBODY);
    });
  }

  @Test
  void onlyWithoutN26DoBothCoresKeepThePhone() {
    tell((story, core) -> {
      for (int user : FiveGCore.USERS) {
        story.succeed(core.attach(0, user, B, true));
        story.succeed(core.register(0, user, C, false));
        story.run(500);
        assertThat(core.mmeServes(0, user)).isEqualTo(user == WITHOUT_N26);
        story.succeed(core.attach(1, user, B, false));
        story.run(500);
        assertThat(core.amfServes(0, user)).isEqualTo(user == WITHOUT_N26);
      }
    });
  }

  @Test
  void withoutWifiAnMmesGatewayIsKeptOnlyForAnApnThatInterworks() {
    tell((story, core) -> {
      story.succeed(core.attach(0, USER, A, true));
      for (String interworks : List.of("", "true")) {
        story.succeed(story.operator.call(A, interworking(interworks)));
        story.run(200);

        story.succeed(story.operator.call(B, norWithGateway()));

        assertThat(gateways(story)).isEqualTo(interworks.isEmpty() ? List.of() : List.of(GATEWAY));
      }
    });
  }

  @Test
  void aSiteThatHasYetToHearOfInterworkingKeepsTheGatewayToo() {
    var ofSmf =
        new UdmRequest.StoreGateway(
            TestSubscribers.packedImsi(USER), GATEWAY, new UdmRequest.Sent(1, 0));
    for (Request report : List.of(norWithGateway(), ofSmf)) {
      tell((story, core) -> {
        story.succeed(core.attach(0, USER, A, true));
        story.run(1000);
        List.of(A, B).forEach(site -> story.stall(story.node(site), story.node(C)));
        story.succeed(story.operator.call(A, interworking("true")));

        Reply stored = story.operator.call(C, report);
        story.run(10);
        story.heal();

        story.succeed(stored);
        assertThat(gateways(story)).containsExactly(GATEWAY);
      });
    }
  }

  private static Request interworking(String value) {
    Apn apn =
        Profile.DEFAULT.apns().getFirst().with(Attributes.NONE.with(Attribute.INTERWORKING, value));
    return new Provision.PutProfile(
        0, new Profile(FiveGCore.PROFILE + USER, 1, 1, 0, true, true, 0, List.of(apn)));
  }

  private static Request norWithGateway() {
    return new PeerReport.Notify(
        TestSubscribers.packedImsi(USER),
        Hashes.hostKey(FiveGCore.mme(0)),
        false,
        false,
        false,
        "internet",
        0,
        0,
        GATEWAY,
        Srvcc.UNKNOWN,
        false);
  }

  private static List<PdnGateway> gateways(Story story) {
    List<Answer> read = new ArrayList<>();
    var request = new UdmRequest.Read(TestSubscribers.packedImsi(USER), 0);
    story.agent(C).callUdm(() -> request, 1000 * MS, read::add);
    story.run(500);
    return ((ServingAnswer.UdmData) read.getFirst()).subscription().gateways();
  }

  @Test
  void aRestoreYieldsToAnAmfThatHasRegisteredSince() {
    tell((story, core) -> {
      story.succeed(core.restore(USER, A, 0));
      story.succeed(core.register(1, USER, B, false));

      story.succeed(core.restore(USER, A, 2));

      assertThat(story.succeed(core.queryAmf(USER, C)).value()).isEqualTo(1);
    });
  }

  @Test
  void nothingOf5gIsStoredBeforeAnUpgradeIsFinalized() {
    Story.tellAt(
        Story.AT_LEVEL_8,
        1,
        Tuning.DEFAULT,
        withCore((story, core) -> {
          story.succeed(core.attach(0, USER, A, true));
          assertThat(story.await(core.register(0, USER, B, true)).outcome())
              .isEqualTo(Outcome.IN_DOUBT);
          assertThat(story.succeed(core.queryMme(USER, C)).value()).isZero();
        }));
  }

  private static void tell(BiConsumer<Story, FiveGCore> plot) {
    Story.tellThrice(1, 1, Tuning.DEFAULT, withCore(plot));
  }

  private static Consumer<Story> withCore(BiConsumer<Story, FiveGCore> plot) {
    return story -> {
      FiveGRun run = story.open5g();
      story.run(200);
      plot.accept(story, run.core);
      story.heal();
      run.finish();
    };
  }
}
