package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Event;
import io.kestrel.check.Outcome;
import io.kestrel.node.Tuning;
import io.kestrel.simulator.traffic.Cscfs;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.ServingNodes;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** IP-SM-GWs and AAA servers beside faults. */
class ServingNodeTrapsTest {
  private static final int USER = Cscfs.USERS.getFirst();

  @Test
  void aRegistrationThatStuckOnItsWayTakesNobodyBack() {
    tell((story, nodes) -> {
      List.of(A, B, C).forEach(site -> story.stall(story.agent(C), story.node(site)));
      Reply straggler = nodes.registerGateway(0, USER, C, true);
      story.run(900);
      story.succeed(nodes.registerGateway(1, USER, A, true));

      story.heal();
      story.await(straggler);
      story.run(500);
      assertThat(story.succeed(nodes.route(USER, B)).value()).isEqualTo(1);
    });
  }

  @Test
  void aSiteThatIsCutOffAuthenticatesAnyServerAndNamesNoNode() {
    tell((story, nodes) -> {
      story.succeed(nodes.assign(0, USER, A, true));
      story.cutOff(story.node(C), story.agent(C));
      story.run(3000);

      for (int server = 0; server < ServingNodes.COUNT; server++) {
        assertThat(story.succeed(nodes.authenticate(server, USER, C, false)).value() / 10)
            .as("the site of the IND")
            .isEqualTo(C);
      }
      story.assertFails(nodes.assign(0, USER, C, false));
      story.assertFails(nodes.registerGateway(0, USER, C, true));
      story.assertFails(nodes.route(USER, C));
      story.assertFails(nodes.locate(USER, C));
    });
  }

  @Test
  void aTakeoverThatCannotBeStoredGetsNoVector() {
    tell((story, nodes) -> {
      story.succeed(nodes.assign(0, USER, A, true));
      story.cutOff(story.node(C), story.agent(C));
      story.run(3000);

      story.assertFails(nodes.authenticate(1, USER, C, true));

      story.succeed(nodes.authenticate(1, USER, B, true));
      assertThat(story.succeed(nodes.locate(USER, A)).value()).isEqualTo(1);
    });
  }

  @Test
  void norDoesOneThatMayBeOlderThanTheRegistration() {
    tell((story, nodes) -> {
      story.succeed(nodes.assign(0, USER, A, true));

      story.assertFails(nodes.retransmitted().authenticate(1, USER, B, true));

      assertThat(story.succeed(nodes.locate(USER, A)).value()).isZero();
    });
  }

  @Test
  void aTakeoverThatTookEffectIsNotCalledRefused() {
    tell((story, nodes) -> {
      story.succeed(nodes.assign(0, USER, A, true));
      story.stall(story.node(C), story.agent(C));
      Reply repeated = nodes.authenticate(1, USER, C, true);
      story.run(150);
      assertThat(story.succeed(nodes.locate(USER, A)).value()).isEqualTo(1);
      List.of(A, B).forEach(site -> story.stall(story.agent(C), story.node(site)));

      assertThat(story.await(repeated).outcome()).isEqualTo(Outcome.IN_DOUBT);
    });
  }

  @Test
  void aSiteThatHasYetToHearOfANewSubscriberHeedsItsBar() {
    Story.tell(story -> {
      Cscfs cscfs = story.openIms();
      ServingNodes nodes = cscfs.addServingNodes();
      story.world.poll(nodes::isConnected, World.SECOND);
      for (int each = 0; each < 9; each++) {
        int fresh = Cscfs.USERS.getLast() + 1 + each;
        story.succeed(cscfs.putService(fresh, A, "aaa://cdf"));
        story.succeed(cscfs.put(fresh, each % 3, true));

        Reply mar = nodes.authenticate(0, fresh, each / 3, false);

        story.await(mar);
        assertThat(mar.value()).isEqualTo(5450);
        story.succeed(cscfs.delete(fresh, A));
      }
      Cscfs.USERS.forEach(user -> story.succeed(cscfs.delete(user, A)));
    });
  }

  @Test
  void bothRegistrationsOutliveTheOwnersDisk() {
    tell((story, nodes) -> {
      story.succeed(nodes.registerGateway(1, USER, A, true));
      story.succeed(nodes.assign(1, USER, A, true));
      story.node(A).losePower();
      story.run(1000);
      assertThat(story.succeed(nodes.route(USER, B)).value()).isEqualTo(1);

      story.wipe(A);
      story.heal();

      assertThat(story.succeed(nodes.route(USER, A)).value()).isEqualTo(1);
      assertThat(story.succeed(nodes.locate(USER, A)).value()).isEqualTo(1);
    });
  }

  @Test
  void aQueryTakesOneRoundTripAndAMarNone() {
    tell((story, nodes) -> {
      story.succeed(nodes.registerGateway(0, USER, A, true));
      for (int site : List.of(A, B, C)) {
        story.succeed(nodes.authenticate(0, USER, site, false));
        story.run(200);
        assertThat(story.millisOf(nodes.route(USER, site))).isLessThan(2 * 56);
        assertThat(story.millisOf(nodes.locate(USER, site))).isLessThan(2 * 56);
        assertThat(story.millisOf(nodes.authenticate(0, USER, site, false))).isLessThan(28);
      }
    });
  }

  @Test
  void oneReportOfAbsenceHoldsTextsBackOnlyForAWhile() {
    Story.tellOnce(
        1,
        Tuning.DEFAULT,
        withNodes((story, nodes) -> {
          story.succeed(nodes.registerGateway(1, ServingNodes.UNLUCKY, A, true));
          story.succeed(nodes.reportAbsent(B));
          assertThat(story.succeed(nodes.route(ServingNodes.UNLUCKY, C)).value())
              .isEqualTo(Event.ABSENT);
          assertThat(nodes.awaitsAlert()).isTrue();

          story.run(120_000);

          assertThat(nodes.awaitsAlert()).isFalse();
          assertThat(story.succeed(nodes.route(ServingNodes.UNLUCKY, C)).value()).isEqualTo(1);
        }));
  }

  private static void tell(BiConsumer<Story, ServingNodes> plot) {
    Story.tell(withNodes(plot));
  }

  private static Consumer<Story> withNodes(BiConsumer<Story, ServingNodes> plot) {
    return story -> {
      Cscfs cscfs = story.openIms();
      ServingNodes nodes = cscfs.addServingNodes();
      story.world.poll(nodes::isConnected, World.SECOND);
      plot.accept(story, nodes);
      story.heal();
      Cscfs.USERS.forEach(user -> story.succeed(cscfs.delete(user, A)));
    };
  }
}
