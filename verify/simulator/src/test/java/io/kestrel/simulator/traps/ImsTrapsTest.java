package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Event;
import io.kestrel.check.Outcome;
import io.kestrel.codec.Release;
import io.kestrel.node.Tuning;
import io.kestrel.simulator.Simulation;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Shape;
import io.kestrel.simulator.traffic.ApplicationServers;
import io.kestrel.simulator.traffic.Clients;
import io.kestrel.simulator.traffic.Cscfs;
import io.kestrel.simulator.traffic.History;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Orders of events that break a plausible Cx or Sh. */
class ImsTrapsTest {
  private static final int USER = Cscfs.USERS.getFirst();

  @Test
  void aSiteThatIsCutOffGivesNoVectorAndNamesNoScscf() {
    tell((story, cscfs) -> {
      story.cutOff(story.node(C), story.agent(C));
      story.run(3000);
      story.succeed(cscfs.challenge(1, USER, A));

      story.assertFails(cscfs.challenge(2, USER, C));
      story.assertFails(cscfs.query(USER, C));
      story.heal();
      assertThat(story.succeed(cscfs.query(USER, C)).value()).isEqualTo(1);
    });
  }

  @Test
  void aMarOutwaitsAShortSilenceOfTheOtherSiteAsAUlrDoes() {
    tell((story, cscfs) -> {
      story.node(B).kill();
      story.run(2000);
      story.node(A).pause();
      story.run(280);
      Reply ulr = story.first.register(0, C);
      Reply mar = cscfs.challenge(0, USER, C);
      story.run(20);
      story.node(A).resume();

      story.succeed(ulr);
      story.succeed(mar);
    });
  }

  @Test
  void aReplacedScscfUndoesNothing() {
    tell((story, cscfs) -> {
      story.succeed(cscfs.challenge(1, USER, A));

      story.assertFails(cscfs.deregister(0, USER, B));
      story.assertFails(cscfs.register(0, USER, B));
      assertThat(story.succeed(cscfs.query(USER, C)).value()).isEqualTo(1);
    });
  }

  @Test
  void aStalledRtrDoesNotHitThePhoneThatHasReturned() {
    tell((story, cscfs) -> {
      cscfs.port(0).sockets(B).forEach(socket -> socket.peer().setStalled(true));
      story.succeed(cscfs.challenge(1, USER, A));
      story.run(200);

      story.assertFails(cscfs.challenge(0, USER, C));
      story.heal();
      story.run(500);
      story.succeed(cscfs.challenge(0, USER, C));
      story.succeed(cscfs.register(0, USER, C));
      story.run(15_000);
      assertThat(cscfs.profileAt(0, USER)).isNotNull();
    });
  }

  @Test
  void anRtrThatFollowsTheSaaIsSentOnce() {
    tell((story, cscfs) -> {
      story.succeed(cscfs.challenge(0, USER, C));
      story.succeed(cscfs.register(0, USER, B));
      story.succeed(cscfs.challenge(1, USER, A));
      story.run(1000);
      assertThat(cscfs.profileAt(0, USER)).isNull();
      assertThat(story.replica(A).noticesOwed()).isZero();
    });
  }

  @Test
  void anRtrThatOvertakesAnSaaIsSentAgain() {
    tell((story, cscfs) -> {
      cscfs.port(0).sockets(C).forEach(socket -> socket.peer().setStalled(true));
      Reply slow = cscfs.register(0, USER, C);
      story.run(200);
      story.succeed(cscfs.register(0, USER, B));
      story.succeed(cscfs.challenge(1, USER, A));
      story.run(300);

      cscfs.port(0).sockets(C).forEach(socket -> socket.peer().setStalled(false));
      story.succeed(slow);
      assertThat(cscfs.profileAt(0, USER)).isNotNull();
      story.run(20_000);
      assertThat(cscfs.profileAt(0, USER)).isNull();
    });
  }

  @Test
  void anScscfThatReturnsAtOnceWaitsForItsRta() {
    tell((story, cscfs) -> {
      story.succeed(cscfs.challenge(1, USER, A));
      story.succeed(cscfs.challenge(0, USER, C));
      story.succeed(cscfs.register(0, USER, C));
      story.run(15_000);
      assertThat(cscfs.profileAt(0, USER)).isNotNull();
    });
  }

  @Test
  void soDoesOneWhoseSaasTookTwoConnections() {
    tell((story, cscfs) -> {
      story.succeed(cscfs.challenge(0, USER, C));
      story.succeed(cscfs.register(0, USER, C));
      story.succeed(cscfs.challenge(1, USER, A));
      story.succeed(cscfs.register(1, USER, A));
      story.run(2000);
      story.succeed(cscfs.challenge(0, USER, C));
      story.succeed(cscfs.register(0, USER, C));
    });
  }

  @Test
  void anAbridgedMarThatAnotherOvertakesIsSentAgainInFull() {
    for (int site : List.of(A, B, C)) {
      tell((story, cscfs) -> {
        Reply rival = cscfs.challenge(1, USER, site);
        story.run(5);
        story.succeed(cscfs.challenge(0, USER, site));
        story.succeed(rival);
        assertThat(story.succeed(cscfs.query(USER, B)).value()).isZero();
      });
    }
  }

  @Test
  void anRtrThatOvertakesAHeldSaaIsSentAgain() {
    for (int site : List.of(A, B)) {
      tell((story, cscfs) -> {
        story.succeed(cscfs.deregister(0, USER, B));
        story.run(2000);
        story.stall(story.agent(C), story.node(C));
        Reply repeated = cscfs.register(0, USER, C);
        story.run(900);
        story.succeed(cscfs.challenge(1, USER, site));
        story.succeed(repeated);
        assertThat(cscfs.profileAt(0, USER)).isNotNull();
        story.run(20_000);
        assertThat(cscfs.profileAt(0, USER)).isNull();
      });
    }
  }

  @Test
  void aMarThatStuckOnItsWayTakesNobodyBack() {
    tell((story, cscfs) -> {
      story.stall(story.agent(C), story.node(A));
      story.stall(story.agent(C), story.node(B));
      story.stall(story.agent(C), story.node(C));
      Reply straggler = cscfs.challenge(2, USER, C);
      story.run(900);
      story.succeed(cscfs.challenge(1, USER, A));

      story.heal();
      story.await(straggler);
      story.run(500);
      assertThat(story.succeed(cscfs.query(USER, B)).value()).isEqualTo(1);
    });
  }

  @Test
  void aSarThatTookEffectIsNotToldThatAnotherHasTheUser() {
    tellAtLevel7Too((story, cscfs) -> {
      story.succeed(cscfs.deregister(0, USER, B));
      story.stall(story.node(C), story.agent(C));
      Reply repeated = cscfs.register(1, USER, C);
      story.run(35);
      story.succeed(cscfs.challenge(2, USER, A));
      assertThat(story.await(repeated).outcome()).isEqualTo(Outcome.IN_DOUBT);
    });
  }

  @Test
  void aPurThatTookEffectIsNotToldThatItIsOutOfSync() {
    tell((story, cscfs) -> {
      ApplicationServers servers = cscfs.servers;
      story.stall(story.node(C), story.agent(C));
      Reply repeated = servers.write(USER, C, Event.ABSENT);
      assertThat(story.await(repeated).outcome()).isNotEqualTo(Outcome.REFUSED);
      assertThat(story.succeed(servers.read(USER, A)).value()).isNotEqualTo(Event.ABSENT);
    });
  }

  @Test
  void aServerThatWasAwayHearsOfTheLastUpdateAndOfTheDeletion() {
    tell((story, cscfs) -> {
      ApplicationServers servers = cscfs.servers;
      long value = story.succeed(servers.write(USER, A, Event.ABSENT)).value();
      story.succeed(servers.subscribe(USER, A));
      servers.listener().setAway(true);
      story.run(100);
      for (int site : List.of(B, C)) {
        value = story.succeed(servers.write(USER, site, value)).value();
      }
      story.wipe(A);
      story.heal();
      story.restart(B);
      servers.listener().setAway(false);
      story.run(20_000);
      assertThat(servers.wasTold(USER, value)).isTrue();
      story.succeed(cscfs.delete(USER, B));
      story.run(1000);
      assertThat(servers.wasTold(USER, Event.ABSENT)).isTrue();
      story.succeed(cscfs.put(USER, B, false));
    });
  }

  @Test
  void aSiteThatIsCutOffNeitherReadsNorWritesRepositoryData() {
    tell((story, cscfs) -> {
      ApplicationServers servers = cscfs.servers;
      story.cutOff(story.node(C), story.agent(C));
      story.run(3000);
      long value = story.succeed(servers.write(USER, A, Event.ABSENT)).value();
      story.assertFails(servers.read(USER, C));
      story.assertFails(servers.write(USER, C, Event.ABSENT));
      story.heal();
      assertThat(story.succeed(servers.read(USER, C)).value()).isEqualTo(value);
    });
  }

  @Test
  void theHeirOfADeadScscfGetsItsDataThroughTheLossOfItsSite() {
    tell((story, cscfs) -> {
      cscfs.port(0).setAway(true);
      story.cutOff(story.node(B), story.agent(B));
      story.run(1000);
      story.assertFails(cscfs.inherit(1, USER, A));
      story.succeed(cscfs.reportDead(USER, C));
      assertThat(story.succeed(cscfs.inherit(1, USER, A)).value()).isZero();
      story.assertFails(cscfs.inherit(2, USER, C));
      cscfs.port(0).setAway(false);
      story.heal();
      story.run(20_000);
      assertThat(story.succeed(cscfs.query(USER, B)).value()).isEqualTo(1);
      assertThat(cscfs.profileAt(0, USER)).isNull();
    });
  }

  @Test
  void aMarThatIsRepeatedDoesNotTakeTheUserASecondTime() {
    tellAtLevel7Too((story, cscfs) -> {
      story.succeed(cscfs.deregister(0, USER, B));
      story.stall(story.node(C), story.agent(C));
      Reply repeated = cscfs.challenge(1, USER, C);
      story.run(35);
      story.succeed(cscfs.challenge(2, USER, A));
      story.await(repeated);
      assertThat(story.succeed(cscfs.query(USER, B)).value()).isEqualTo(2);
    });
  }

  @Test
  void anStnSrThatStuckOnItsWayYieldsToOneThatOutlivesADisk() {
    tell((story, cscfs) -> {
      List.of(A, B, C).forEach(site -> story.stall(story.agent(C), story.node(site)));
      Reply straggler = cscfs.servers.writeStnSr(USER, C, 2);
      story.run(900);
      story.succeed(cscfs.servers.writeStnSr(USER, A, 3));
      story.heal();
      story.await(straggler);
      story.wipe(B);
      story.heal();
      assertThat(story.succeed(cscfs.servers.readStnSr(USER, B)).value()).isEqualTo(3);
    });
  }

  @Test
  void aBarReachesAnScscfThatWasAwayThroughARestart() {
    tell((story, cscfs) -> {
      cscfs.port(0).setAway(true);
      story.run(100);
      story.succeed(cscfs.put(USER, A, true));
      story.restart(A);
      story.restart(B);
      story.run(3000);

      cscfs.port(0).setAway(false);
      story.run(20_000);
      assertThat(cscfs.profileAt(0, USER)).isNull();
      assertThat(story.await(cscfs.challenge(0, USER, B)).value()).isEqualTo(5003);
    });
  }

  @Test
  void anRtrThatIsNeverAnsweredHoldsItsUserBackOnlyForAWhile() {
    tell((story, cscfs) -> {
      cscfs.setDeaf(0, true);
      story.succeed(cscfs.put(USER, A, true));
      story.succeed(cscfs.put(USER, A, false));
      story.run(20_000);
      story.assertFails(cscfs.challenge(0, USER, B));
      story.run(40_000);

      assertThat(story.replica(A).noticesOwed()).isOne();
      story.succeed(cscfs.challenge(0, USER, B));
      story.succeed(cscfs.register(0, USER, B));
      story.run(15_000);
      assertThat(story.replica(A).noticesOwed()).isZero();
      cscfs.setDeaf(0, false);
    });
  }

  @Test
  void thatWhileDoesNotGrowWithTheBatch() {
    tell((story, cscfs) -> {
      List<Integer> batch = IntStream.range(800, 950).boxed().toList();
      batch.forEach(user -> story.succeed(cscfs.put(user, A, false)));
      batch.forEach(user -> story.succeed(cscfs.register(0, user, B)));
      cscfs.setDeaf(0, true);
      for (boolean barred : List.of(true, false)) {
        batch.stream().map(user -> cscfs.put(user, A, barred)).toList().forEach(story::succeed);
      }
      story.run(55_000);

      batch.stream().map(user -> cscfs.register(0, user, B)).toList().forEach(story::succeed);
      cscfs.setDeaf(0, false);
      batch.forEach(user -> story.succeed(cscfs.delete(user, A)));
    });
  }

  @Test
  void aBarReachesAnScscfThatWasDeafForMinutes() {
    tell((story, cscfs) -> {
      cscfs.setDeaf(0, true);
      story.succeed(cscfs.put(USER, A, true));
      story.run(120_000);
      cscfs.setDeaf(0, false);
      story.run(60_000);

      assertThat(cscfs.profileAt(0, USER)).isNull();
    });
  }

  @Test
  void aBarReachesAnScscfSoonAfterItsRelayDoes() {
    tell((story, cscfs) -> {
      cscfs.setUnreachable(0, true);
      story.succeed(cscfs.put(USER, A, true));
      story.run(100_000);
      cscfs.setUnreachable(0, false);
      story.run(25_000);

      assertThat(cscfs.profileAt(0, USER)).isNull();
    });
  }

  @Test
  void anUpgradedClusterRefusesCxUntilItIsFinalized() {
    var world = new World(1, null);
    var cluster =
        new Cluster(
            world,
            new Shape(1, 1, 1, 1, 28 * World.MS, World.MS, Tuning.DEFAULT, 1 << 16, 1 << 20));
    cluster.hosts().forEach(host -> host.install(Release.OLDEST));
    var history = new History(world, 1, Tuning.DEFAULT);
    var clients = Clients.create(world, cluster, history, 1, 1, false);
    var simulation = new Simulation(world, cluster, history, clients);
    var cscfs = new Cscfs(world, cluster, history, clients.operator());
    simulation.start(_ -> 0);
    simulation.require("the CSCFs connect", cscfs::isConnected);

    for (Reply reply :
        List.of(cscfs.challenge(0, USER, A), cscfs.register(0, USER, B), cscfs.query(USER, C))) {
      assertThat(simulation.await(reply).value()).isEqualTo(3004);
    }
  }

  /** At level 7 the nodes cannot tell a repeat, so all rests on the agent. */
  private static void tellAtLevel7Too(BiConsumer<Story, Cscfs> plot) {
    tellAt(Story.AT_LEVEL_7, plot);
    tell(plot);
  }

  private static void tell(BiConsumer<Story, Cscfs> plot) {
    tellAt(Release.CURRENT, plot);
  }

  /** The user begins registered at S-CSCF 0, through site B. */
  private static void tellAt(Release release, BiConsumer<Story, Cscfs> plot) {
    Story.tellAt(
        release,
        1,
        Tuning.DEFAULT,
        story -> {
          Cscfs cscfs = story.openIms();
          story.succeed(cscfs.challenge(0, USER, B));
          story.succeed(cscfs.register(0, USER, B));
          story.run(10);
          plot.accept(story, cscfs);
          story.heal();
          Cscfs.USERS.forEach(user -> story.succeed(cscfs.delete(user, A)));
        });
  }
}
