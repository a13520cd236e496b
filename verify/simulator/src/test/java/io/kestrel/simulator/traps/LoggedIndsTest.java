package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.loseForGood;
import static io.kestrel.simulator.traps.LostNodeTest.standIn;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.codec.Level;
import io.kestrel.codec.Release;
import io.kestrel.node.Tuning;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.world.Disk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lane returns to a half of the INDs that its own disk has never seen, and the log knows it. */
class LoggedIndsTest {
  /** With 4 before it, the holder has the slot that an empty disk gives first. With 5, the last. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4, 5, 7})
  void aHeldVectorOutlastsAnEmptyDiskAndAReboot(int earlierMmes) {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      long held = hold(card, A, earlierMmes);
      s.run(500);
      wipeAndReboot(s, A);
      assertOutlastsFourOthers(card, A, held);
    });
  }

  @Test
  void andFourEmptyDisks() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      long held = hold(card, B, 0);
      s.run(500);
      for (int disk = 0; disk < 4; disk++) {
        s.wipe(B);
        s.heal();
      }
      assertOutlastsFourOthers(card, B, held);
    });
  }

  @Test
  void andAnOldImage() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      List<Disk.Copy> image = s.node(A).copyDisks();
      long held = hold(card, A, 0);
      s.run(500);
      s.restore(A, image);
      s.heal();
      s.reboot(A);
      s.heal();
      assertOutlastsFourOthers(card, A, held);
    });
  }

  @Test
  void andARebootAndARebuildByAStandIn() {
    tell(
        2,
        QUICK,
        s -> {
          Card card = new Card(s, 1).put(0);
          long held = hold(card, A, 4);
          s.run(500);
          s.reboot(A);
          s.heal();
          loseForGood(s.node(A));
          s.run(11_000);
          assertThat(standIn(s, A)).isNotNull();
          assertOutlastsFourOthers(card, A, held);
        });
  }

  /** The node that returns has all five slots of its stand-in's half, in an outdated order. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andTheLossOfTheStandInThatGaveIt(boolean restartsAlone) {
    tell(
        2,
        QUICK,
        s -> {
          Card card = new Card(s, 1).put(0);
          hold(card, A, 4);
          s.run(500);
          s.reboot(A);
          s.heal();
          if (restartsAlone) {
            s.cutOff(s.node(A), s.agent(A));
            s.restart(A);
            s.outwaitItsDials();
            s.seqFrom(A);
            s.node(A).kill();
            s.network.rejoin();
          } else {
            s.node(A).losePower();
          }
          s.run(11_000);
          long held = card.fetchAs(20, A, 1).getFirst();
          s.run(500);
          standIn(s, A).wipe();
          s.heal();
          if (!restartsAlone
              || Sqn.ind(s.succeed(s.first.fetch(Story.ALICE, A, 1)).value()) / 5
                  != Sqn.ind(held) / 5) {
            s.reboot(A);
            s.heal();
          }
          assertOutlastsFourOthers(card, A, held);
        });
  }

  /** The log has never heard of the slot. With 5 before it, the log has it as the next to go. */
  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void andTheRebootOfAStandInThatWasToldOfItInASplit(int earlierMmes) {
    tell(
        2,
        QUICK,
        s -> {
          Card card = new Card(s, 1).put(0);
          hold(card, A, earlierMmes - 1);
          s.run(500);
          s.cutOff(s.node(A), s.agent(A));
          s.run(11_000);
          long held = card.fetchAs(20, A, 1).getFirst();
          NodeHost standIn = standIn(s, A);
          s.network.isolate(A);
          s.network.rejoin();
          s.run(4000);
          standIn.losePower();
          standIn.start();
          s.heal();
          assertOutlastsFourOthers(card, A, held);
        });
  }

  @Test
  void soDoesOneFromASplitWithARestartInIt() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      s.network.isolate(A);
      s.run(1000);
      long held = hold(card, A, 4);
      s.run(500);
      s.restart(A);
      s.heal();
      s.run(500);
      wipeAndReboot(s, A);
      assertOutlastsFourOthers(card, A, held);
    });
  }

  @Test
  void andOneWhoseReportMeetsTheOwnersDeath() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      long held = hold(card, C, 4);
      s.runUpTo(150);
      s.node(A).losePower();
      s.run(2000);
      s.heal();
      wipeAndReboot(s, C);
      assertOutlastsFourOthers(card, C, held);
    });
  }

  @Test
  void andOneWhoseReportMeetsASplit() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      s.run(500);
      s.network.isolate(C);
      long held = hold(card, C, 4);
      s.run(3000);
      s.heal();
      s.run(500);
      wipeAndReboot(s, C);
      assertOutlastsFourOthers(card, C, held);
    });
  }

  @Test
  void andOneFromBeforeAnUpgrade() {
    Story.tellOfAnUpgrade(
        1,
        Tuning.DEFAULT,
        s -> {
          Card card = new Card(s, 1).put(0);
          long held = hold(card, A, 4);
          s.cluster.hosts().forEach(host -> host.install(Release.CURRENT));
          s.cluster.hosts().forEach(Host::restart);
          s.heal();
          s.agent(B).administer((client, _) -> client.raiseLevel(Level.LATEST), _ -> {});
          s.run(1000);
          wipeAndReboot(s, A);
          assertOutlastsFourOthers(card, A, held);
        });
  }

  private static long hold(Card card, int site, int earlierMmes) {
    for (long mme = 1; mme <= earlierMmes; mme++) {
      assertThat(card.fetchAs(mme, site, 1)).hasSize(1);
    }
    return card.fetchAs(10, site, 1).getFirst();
  }

  private static void wipeAndReboot(Story s, int site) {
    s.wipe(site);
    s.heal();
    s.reboot(site);
    s.heal();
  }

  private static void assertOutlastsFourOthers(Card card, int site, long held) {
    for (long mme = 11; mme < 15; mme++) {
      long used = card.fetchAs(mme, site, 1).getFirst();
      assertThat(Sqn.ind(used) / 5).as("the half").isEqualTo(Sqn.ind(held) / 5);
      assertThat(card.accepts(used)).isTrue();
    }
    assertThat(card.accepts(held)).as("the held vector").isTrue();
    card.delete();
  }
}
