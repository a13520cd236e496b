package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.TestSubscribers;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.EntryFault;
import io.kestrel.protocol.EntryFault.Stage;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedEvent;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberFilter;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.simulator.FeedRun;
import io.kestrel.simulator.cluster.Bugs;
import io.kestrel.simulator.cluster.Host;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No read of many gives a state that a bug has outdated, or fails for one subscriber. */
class WithheldTest {
  private static final long IMSI = TestSubscribers.packedImsi(ALICE);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatIsSetAsideIsNamedByEveryRead(boolean isNew) {
    Story.tellOnce(
        1,
        QUICK,
        s -> {
          Card card = new Card(s, 1);
          if (!isNew) {
            card.put(0);
          }
          s.run(1000);
          Runnable cure = s.cluster.bugs().plant(Card.IMSI, _ -> true, Bugs.EVERYWHERE, false);
          s.assertFails(card.beginWrite(0));
          awaitStage(s, Stage.SET_ASIDE);
          FeedPosition before = read(s, Feed.Scope.PROVISIONING, FeedPosition.NOW).next();

          assertThat(scan(s).withheld().imsis()).containsExactly(Card.IMSI);
          assertThat(imsisOf(scan(s).current())).contains(IMSI).doesNotContain(Card.IMSI);
          assertIsLeftOut(s, Card.IMSI);

          long index = s.replica(B).faults().getFirst().index();
          s.succeed(s.operator.call(B, new Maintenance.Resume(0, index, true)));
          Feed.Changes since = read(s, Feed.Scope.PROVISIONING, before);
          assertThat(since.withheld().imsis()).isEmpty();
          assertThat(since.events().getFirst().event())
              .as("what takes the discarded write back")
              .isInstanceOf(isNew ? FeedEvent.Deleted.class : FeedEvent.Stored.class);
          cure.run();
          if (!isNew) {
            card.delete();
          }
        });
  }

  @Test
  void aSubscriberWhoseReadingThrowsIsPassedOverNamedAndServed() {
    Story.tell(s -> {
      long seq = stateOf(scan(s), IMSI).subscriber().seq();
      Runnable cure = s.cluster.bugs().plantInReads(IMSI);
      Answer.Page page = scan(s);
      assertThat(imsisOf(page.subscribers())).isNotEmpty().doesNotContain(IMSI);
      assertThat(page.withheld().unread()).extracting(Subscriber::seq).containsExactly(seq);
      s.cluster.nodes().forEach(Host::restart);
      s.heal();
      assertThat(s.replica(B).faults()).extracting(EntryFault::key).containsExactly(IMSI);
      assertIsLeftOut(s, IMSI);
      s.succeed(s.first.authenticate(ALICE, C, 1));
      s.succeed(s.first.register(ALICE, C));

      resume(s);
      assertIsLeftOut(s, IMSI);
      cure.run();
      resume(s);
      assertThat(imsisOf(scan(s).current())).contains(IMSI);
    });
  }

  @ParameterizedTest
  @EnumSource(names = {"REGISTRATIONS", "BACKUP"})
  void aReaderGetsWhatItWasNotGivenOnceTheSubscriberIsResumed(Feed.Scope scope) {
    Story.tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      Runnable cure = s.cluster.bugs().plantInReads(IMSI);
      FeedRun reader = s.follow(scope);
      awaitStage(s, Stage.UNREADABLE);
      s.succeed(s.second.register(ALICE, B));
      s.run(20_000);
      cure.run();
      resume(s);
      reader.finish();
    });
  }

  @Test
  void aBugThatHitsEveryReadingIsNotHidden() {
    int many = 20;
    Story.tell(
        1,
        Tuning.DEFAULT,
        many,
        s -> {
          List<Runnable> cures = new ArrayList<>();
          for (int each = 0; each < many; each++) {
            cures.add(s.cluster.bugs().plantInReads(TestSubscribers.packedImsi(each)));
          }
          for (int tries = 0; tries < 3; tries++) {
            assertThat(ask(s, new Provision.Scan(0, 0, many, true, true)))
                .isInstanceOf(Answer.Refused.class);
          }
          assertThat(s.replica(B).faults()).hasSize(16);
          cures.forEach(Runnable::run);
          resume(s);
        });
  }

  private static void assertIsLeftOut(Story s, long imsi) {
    var matches =
        (Answer.Matches) ask(s, new Provision.Search(0, 0, 100, true, SubscriberFilter.ALL));
    assertThat(imsisOf(matches.subscribers())).isNotEmpty().doesNotContain(imsi);
    assertThat(matches.withheld().imsis()).containsExactly(imsi);
    Feed.Changes all = read(s, Feed.Scope.PROVISIONING, FeedPosition.START);
    assertThat(all.events())
        .isNotEmpty()
        .noneMatch(
            one -> one.event() instanceof FeedEvent.Stored row && row.subscriber().imsi() == imsi);
    assertThat(all.withheld().imsis()).containsExactly(imsi);
    assertThat(read(s, Feed.Scope.BACKUP, FeedPosition.START).withheld().imsis())
        .containsExactly(imsi);
  }

  private static void awaitStage(Story s, Stage stage) {
    assertThat(
            s.world.poll(
                () -> s.replica(B).faults().stream().anyMatch(one -> one.stage() == stage),
                20 * SECOND))
        .as(s.cluster::describe)
        .isTrue();
    s.run(2000);
  }

  private static void resume(Story s) {
    for (EntryFault fault : s.replica(B).faults()) {
      s.succeed(s.operator.call(B, new Maintenance.Resume(0, fault.index(), false)));
    }
  }

  private static List<Long> imsisOf(List<SubscriberState> rows) {
    return rows.stream().map(row -> row.subscriber().imsi()).toList();
  }

  private static SubscriberState stateOf(Answer.Page page, long imsi) {
    return page.subscribers().get(imsisOf(page.subscribers()).indexOf(imsi));
  }

  private static Answer.Page scan(Story s) {
    return (Answer.Page) ask(s, new Provision.Scan(0, 0, Provision.Scan.MAX_ROWS, true, true));
  }

  private static Feed.Changes read(Story s, Feed.Scope scope, FeedPosition from) {
    return (Feed.Changes) ask(s, new Feed.Read(0, scope, from));
  }

  private static Answer ask(Story s, Request request) {
    List<Answer> answers = new ArrayList<>();
    s.agent(B)
        .administer((client, done) -> client.call(request, client.nowNanos(), done), answers::add);
    s.world.runUntil(() -> !answers.isEmpty(), 5 * SECOND);
    return answers.getFirst();
  }
}
