package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.TestSubscribers;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.WriteDate;
import io.kestrel.simulator.FeedRun;
import io.kestrel.simulator.traffic.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Lost history takes versions back. A write that has read a lost record must not replace another.
 */
class LostVersionTest {
  /** The subscriber of every {@link Card}. */
  private static final int INDEX = 50;

  private static final long IMSI = TestSubscribers.packedImsi(INDEX);

  @Test
  void aWriteOnARecordThatAWaiverLostReplacesNoOther() {
    tell(s -> {
      Card card = new Card(s, 1).put(5000);
      int kept = card.version();
      int lost = loseAChangeAndWaive(s);
      s.run(5000);
      s.wipe(C);
      s.heal();
      boolean matched = writesOnTheLostVersion(s, kept, lost);
      card.delete();
      assertThat(matched).as("the lost change's ETag matched").isFalse();
    });
  }

  @Test
  void aReaderOfTheFeedForgetsWhatAWaiverLost() {
    tell(s -> {
      Card card = new Card(s, 1).put(5000);
      FeedRun reader = s.follow(Feed.Scope.BACKUP);
      loseAChangeAndWaive(s);
      s.run(5000);
      s.wipe(C);
      s.heal();
      reader.finish();
      card.delete();
    });
  }

  /** The recovering node restarts before it submits the entry that covers the waiver. */
  @Test
  void norOneThatIsOrderedBeforeTheWaiverIsCovered() {
    tell(s -> {
      Card card = new Card(s, 1).put(5000);
      int kept = card.version();
      int lost = loseAChangeAndWaive(s);
      restartAOnceBOwns(s);
      boolean matched = writesOnTheLostVersion(s, kept, lost);
      s.run(5000);
      s.wipe(C);
      card.delete();
      assertThat(matched).as("the lost change's ETag matched").isFalse();
    });
  }

  /** By the surcharge, a resumed import tells that its rows may be lost. */
  @Test
  void theSurchargeShowsTheWaiverFromTheFirstAnswerOn() {
    tell(s -> {
      Card card = new Card(s, 1).put(5000);
      loseAChangeAndWaive(s);
      restartAOnceBOwns(s);
      Answer answer = firstAnswerAtB(s, new Maintenance.GetSurcharge(0));
      s.run(5000);
      s.wipe(C);
      card.delete();
      assertThat(((Answer.Surcharged) answer).surcharge().totalSeqs()).isPositive();
    });
  }

  @Test
  void soDoesTheFeed() {
    tell(s -> {
      Card card = new Card(s, 1).put(5000);
      var first =
          (Feed.Changes) callAtB(s, new Feed.Read(0, Feed.Scope.PROVISIONING, FeedPosition.NOW));
      loseAChangeAndWaive(s);
      restartAOnceBOwns(s);

      Answer answer = firstAnswerAtB(s, new Feed.Read(0, Feed.Scope.PROVISIONING, first.next()));
      s.run(5000);
      s.wipe(C);
      card.delete();
      assertThat(((Feed.Changes) answer).reset()).as("it says that changes were lost").isTrue();
    });
  }

  /** Two old disks lose a change as a waiver does, and both nodes restart before they cover it. */
  @ParameterizedTest
  @CsvSource({"50, false", "100, false", "50, true", "100, true"})
  void norAfterTwoOldDisks(int restartMillis, boolean throughTheThird) {
    tell(s -> {
      Card card = new Card(s, 1).put(5000);
      int kept = card.version();
      s.run(500);
      var oldA = s.node(A).copyDisks();
      var oldC = s.node(C).copyDisks();
      s.network.isolate(B);
      s.run(1000);
      int lost = new Card(s, 2).putUnconfirmed(5000).version();
      s.restore(A, oldA);
      s.restore(C, oldC);
      s.waiveLostDisksOnAlarm(A);
      s.network.heal();
      if (throughTheThird) {
        s.network.cut(A, B);
      }
      s.world.runUntil(() -> s.replica(B).owner() != B, 10 * SECOND);
      s.world.runUntil(() -> s.replica(B).owner() == B, 10 * SECOND);
      s.world.after(
          restartMillis * MS,
          () -> {
            s.node(A).restart();
            s.node(C).restart();
          });
      boolean matched = writesOnTheLostVersion(s, kept, lost);
      s.run(5000);
      card.delete();
      assertThat(matched).as("the lost change's ETag matched").isFalse();
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoSitesThatTalkThroughARebuildingOneTakeWrites(boolean atTheOwner) {
    tell(s -> {
      Card card = new Card(s, 1).put(5000);
      int version = card.version();
      s.network.cut(A, B);
      s.run(1000);
      s.node(C).setSlow(100 * MS);
      s.wipe(C);
      s.run(600);
      Answer written = callAt(s, atTheOwner ? A : B, put(1, version));
      s.node(C).setSlow(0);
      card.delete();
      assertThat(written).as("the write").isInstanceOf(Answer.Stored.class);
    });
  }

  @Test
  void aSiteWhoseOnlyPeerIsRecoveringTakesWrites() {
    tell(s -> {
      Card card = new Card(s, 1).put(5000);
      int version = card.version();
      s.node(B).kill();
      s.run(70_000); // B is suspended, so C can recover without it.
      s.node(C).setSlow(100 * MS);
      s.reboot(C);
      s.world.runUntil(
          () -> s.cluster.replica(C, 0).filter(c -> c.owner() == A).isPresent(), 10 * SECOND);
      assertThat(s.replica(C).readiness()).isEqualTo(Readiness.RECOVERING);
      Reply ulr = s.first.register(Story.ALICE, A);
      Answer written = callAt(s, A, put(2, version));
      s.succeed(ulr); // The log commits.
      s.heal();
      card.delete();
      assertThat(written).as("the write").isInstanceOf(Answer.Stored.class);
    });
  }

  private static boolean writesOnTheLostVersion(Story s, int kept, int lost) {
    // Its agent read the version before the faults.
    Answer held;
    int attempts = 0;
    do {
      held = callAtB(s, put(3, kept));
      s.run(1);
    } while (!(held instanceof Answer.Stored)
        && !Refusal.CONFLICT.matches(held)
        && ++attempts < 5000);
    var other = ((Answer.Found) callAtB(s, new Provision.Get(IMSI, true))).state();
    assertThat(other.version()).as("the version, which recurs").isEqualTo(lost);
    assertThat(other.subscriber().keys()).isEqualTo(put(3, kept).subscriber().keys());
    WriteDate onTheLost = WriteDate.PROMPT.over(put(2, kept).subscriber());
    Answer late = callAtB(s, new Provision.Put(put(4, lost).subscriber(), lost, false, onTheLost));
    return late instanceof Answer.Stored;
  }

  /** Returns the version of the change. */
  private static int loseAChangeAndWaive(Story s) {
    s.run(500);
    var old = s.node(A).copyDisks();
    s.network.isolate(B);
    s.run(1000);
    int lost = new Card(s, 2).putUnconfirmed(5000).version();
    s.node(C).kill();
    s.restore(A, old);
    s.network.heal();
    s.run(3000);
    s.operator.waive(A, C, shard -> shard.site() != C);
    return lost;
  }

  private static void restartAOnceBOwns(Story s) {
    if (s.replica(B).owner() == B) {
      s.node(A).restart();
    } else {
      s.world.after(MS, () -> restartAOnceBOwns(s));
    }
  }

  private static Provision.Put put(long keySeed, int version) {
    byte[] keys = new TestSubscribers(keySeed).keys(INDEX);
    return new Provision.Put(
        new Subscriber(IMSI, Digits.NONE, keys, 0x8000, 0, "default", false, List.of()), version);
  }

  private static Answer firstAnswerAtB(Story s, Request request) {
    Answer answer;
    int attempts = 0;
    do {
      answer = callAtB(s, request);
      s.run(1);
    } while (answer instanceof Answer.Refused && ++attempts < 5000);
    return answer;
  }

  private static Answer callAtB(Story s, Request request) {
    return callAt(s, B, request);
  }

  private static Answer callAt(Story s, int site, Request request) {
    List<Answer> answers = new ArrayList<>();
    s.agent(site)
        .administer((client, done) -> client.call(request, client.nowNanos(), done), answers::add);
    s.world.runUntil(() -> !answers.isEmpty(), 5 * SECOND);
    return answers.getFirst();
  }
}
