package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static io.kestrel.agent.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Limits;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** RFC 6733 5.5.4. */
class RelayFailoverTest {
  private static final String FIRST = "first.old.example";
  private static final String SECOND = "second.old.example";
  private static final AgentSettings SETTINGS =
      Rig.settings(
          List.of(PeerRule.of("*.old.example", Role.HSS), Rig.ANYONE),
          List.of(),
          List.of(Route.toHss("", "00101", "00101", List.of(FIRST, SECOND))));

  private final Rig rig = new Rig(SETTINGS);
  private final TestPeer mme = rig.open("mme1");

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aPendingRequestGoesToTheNextPeerWithTheTFlag(int onOtherThread) {
    List<Rig> threads = List.of(rig, new Rig(SETTINGS));
    var switchboard =
        new Switchboard(
            threads.stream().map(each -> new Switchboard.Line(each.agent, Runnable::run)).toList());
    threads.forEach(each -> each.agent.join(switchboard, (_, _, _) -> {}));
    TestPeer first = threads.get(onOtherThread & 1).open(FIRST);
    TestPeer second = threads.get(onOtherThread >> 1).open(SECOND);

    mme.write(mme.ulr(IMSI));
    assertThat(first.read().isRetransmitted()).isFalse();
    first.agent.onClose();
    assertThat(mme.inbox).isEmpty();
    Message again = second.read();
    assertThat(again.isRetransmitted()).isTrue();
    assertThat(again.endToEndId()).isEqualTo(mme.lastId);
    assertThat(TestPeer.all(again.avps(), Avp.ROUTE_RECORD)).hasSize(1);
    second.write(second.answer(again, Result.SUCCESS));
    assertThat(mme.inbox.element().hopByHopId()).isEqualTo(mme.lastId);
    assertThat(mme.result()).isEqualTo(Result.SUCCESS);

    mme.write(mme.ulr(IMSI));
    assertThat(second.read().isRetransmitted()).as("one that was never sent").isFalse();
  }

  @Test
  void soDoesOneAtAPeerThatHangs() {
    rig.open(FIRST);
    TestPeer second = rig.open(SECOND);
    mme.write(mme.ulr(IMSI));
    rig.advance(9000 * MS);
    assertThat(second.inbox).extracting(Message::command).contains(Command.UPDATE_LOCATION);
  }

  @Test
  void butNotForASpareThatIsDown() {
    TestPeer first = rig.open(FIRST);
    mme.write(mme.ulr(IMSI));
    rig.advance(1800 * MS);
    first.write(first.answer(first.read(), Result.SUCCESS));
    mme.inbox.removeIf(each -> each.command() == Command.DEVICE_WATCHDOG);
    assertThat(mme.result()).isEqualTo(Result.SUCCESS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norForOneThatLacksTheApplicationOrThatItHasCrossed(boolean crossed) {
    TestPeer first = rig.open(FIRST);
    MessageWriter ulr = mme.ulr(IMSI);
    if (crossed) {
      rig.open(SECOND);
      ulr.putText(Avp.ROUTE_RECORD, SECOND);
    } else {
      TestPeer second = rig.accept(SECOND);
      second.write(second.cer().putApplication(Application.S6C));
    }
    mme.write(ulr);
    rig.advance(1800 * MS);
    first.write(first.answer(first.read(), Result.SUCCESS));
    mme.inbox.removeIf(each -> each.command() == Command.DEVICE_WATCHDOG);
    assertThat(mme.result()).isEqualTo(Result.SUCCESS);
  }

  @Test
  void oneThatWasTooLateToBeWrittenEndsAtOnce() {
    TestPeer first = rig.open(FIRST);
    mme.write(mme.ulr(IMSI));
    assertThat(first.deadlineNanos - rig.nowNanos).isEqualTo(2000 * MS);
    first.ifLate.accept(first.read());
    assertThat(mme.result()).isEqualTo(Result.UNABLE_TO_DELIVER);
  }

  @Test
  void norOnceItIsTooLateForAnother() {
    List<String> names = List.of(FIRST, SECOND, "third.old.example");
    rig.agent.reconfigure(
        Rig.settings(
            List.of(PeerRule.of("*.old.example", Role.HSS), Rig.ANYONE),
            List.of(),
            List.of(Route.toHss("", "00101", "00101", names))));
    TestPeer second = names.stream().map(rig::open).toList().get(1);
    mme.write(mme.ulr(IMSI));
    rig.advance(3400 * MS);
    second.inbox.removeIf(each -> each.command() == Command.DEVICE_WATCHDOG);
    second.write(second.answer(second.read(), Result.SUCCESS));
    mme.inbox.removeIf(each -> each.command() == Command.DEVICE_WATCHDOG);
    assertThat(mme.result()).isEqualTo(Result.SUCCESS);
  }

  @ParameterizedTest
  @ValueSource(ints = {3002, 3004})
  void soDoesOneThatItsTargetRefuses(int code) {
    TestPeer first = rig.open(FIRST);
    TestPeer second = rig.open(SECOND);
    mme.write(mme.air(IMSI));
    first.write(first.answer(first.read(), Result.base(code)));
    assertThat(second.inbox).singleElement().matches(Message::isRetransmitted);
  }

  @ParameterizedTest
  @CsvSource({"0, 3002", "3002, 3002", "3004, 3004"})
  void itIsCalledBusyOnlyIfNoAttemptCanHaveTakenEffect(int firstResult, int told) {
    TestPeer first = rig.open(FIRST);
    TestPeer second = rig.open(SECOND);
    mme.write(mme.ulr(IMSI));
    if (firstResult == 0) {
      first.agent.onClose();
    } else {
      first.write(first.answer(first.read(), Result.base(firstResult)));
    }
    second.write(second.answer(second.read(), Result.TOO_BUSY));
    assertThat(mme.result()).isEqualTo(Result.base(told));
  }

  @Test
  void itsSendersOwnEarlierAttemptCountsToo() {
    TestPeer first = rig.open(FIRST);
    mme.write(mme.ulr(IMSI).putText(Avp.DESTINATION_HOST, FIRST).markRetransmitted());
    first.write(first.answer(first.read(), Result.TOO_BUSY));
    assertThat(mme.result()).isEqualTo(Result.UNABLE_TO_DELIVER);
  }

  @Test
  void aUlrIsNotSentAgainAfterAPauseOfOurs() {
    TestPeer first = rig.open(FIRST);
    TestPeer second = rig.open(SECOND);
    mme.write(mme.ulr(IMSI));
    rig.agent.setTime(rig.nowNanos + 3000 * MS);
    first.agent.onClose();
    assertThat(second.inbox).isEmpty();
    assertThat(mme.result()).isEqualTo(Result.UNABLE_TO_DELIVER);
  }

  @Test
  void aCancelThatHasWaitedInOurSocketIsNotPassedOn() {
    TestPeer first = rig.open(FIRST);
    first.write(cancel(first).end().toBytes(), rig.nowNanos - 3000 * MS);
    assertThat(mme.inbox).isEmpty();
    assertThat(first.result()).isEqualTo(Result.UNABLE_TO_DELIVER);
  }

  @Test
  void aCancelAvoidsAConnectionForAsLongAsThatHangs() {
    TestPeer first = rig.open(FIRST);
    TestPeer newer = rig.open("mme1");
    first.write(cancel(first));
    rig.advance(2100 * MS);
    first.write(cancel(first));
    assertThat(newer.inbox).extracting(Message::command).contains(Command.CANCEL_LOCATION);

    mme.write(mme.answer(mme.inbox.getLast(), Result.SUCCESS));
    rig.advance(100 * MS);
    first.write(cancel(first));
    assertThat(mme.inbox.getLast().command()).isEqualTo(Command.CANCEL_LOCATION);
  }

  @Test
  void aRequestGoesToNoPeerThatItHasCrossed() {
    TestPeer first = rig.open(FIRST);
    TestPeer second = rig.open(SECOND);
    mme.write(mme.air(IMSI).putText(Avp.ROUTE_RECORD, "FIRST.old.example"));
    assertThat(List.of(first.inbox.size(), second.inbox.size())).containsExactly(0, 1);
  }

  @Test
  void norBackToItsSender() {
    rig.agent.reconfigure(
        Rig.settings(
            List.of(PeerRule.of("*.old.example", Role.HSS, Role.MME)),
            List.of(),
            SETTINGS.routes()));
    TestPeer first = rig.open(FIRST);
    TestPeer second = rig.open(SECOND);
    first.write(first.air(IMSI));
    assertThat(List.of(first.inbox.size(), second.inbox.size())).containsExactly(0, 1);
  }

  @Test
  void aPeerIsReadForAsLongAsItOwesAnswers() {
    TestPeer first = rig.open(FIRST);
    mme.write(mme.air(IMSI));
    mme.write(mme.air(IMSI));
    first.write(first.answer(first.read(), Result.SUCCESS));
    assertThat(first.isKeptRead).isTrue();
    first.write(first.answer(first.read(), Result.SUCCESS));
    assertThat(first.isKeptRead).isFalse();
  }

  @Test
  void aProxyIsStillKnownAsOneWhenItHasReconnected() {
    TestPeer proxy = rig.open("proxy");
    proxy.originHost = mme.host;
    proxy.write(proxy.air(IMSI));
    List.of(proxy, mme).forEach(peer -> peer.agent.onClose());
    TestPeer again = rig.open("proxy");
    TestPeer hss = rig.open(FIRST);
    hss.write(cancel(hss));
    assertThat(again.inbox).hasSize(1);
  }

  @Test
  void aPendingCancelLeavesAHungConnectionForItsMmesOther() {
    TestPeer first = rig.open(FIRST);
    TestPeer newer = rig.open("mme1");
    first.write(cancel(first));
    rig.advance(9000 * MS);
    assertThat(newer.inbox).extracting(Message::command).contains(Command.CANCEL_LOCATION);
  }

  private MessageWriter cancel(TestPeer hss) {
    return hss.request(Command.CANCEL_LOCATION, IMSI).putText(Avp.DESTINATION_HOST, mme.host);
  }

  @Test
  void aBurstWaitsForAStalledPeer() {
    TestPeer first = rig.open(FIRST);
    first.writable = false;
    for (int i = 0; i < 30_000; i++) {
      mme.write(mme.air(IMSI));
    }
    rig.advance(400 * MS);
    assertThat(first.inbox).hasSize(Limits.DEFAULT.maxInFlight() / 2);
    while (!first.inbox.isEmpty()) {
      while (!first.inbox.isEmpty()) {
        first.write(first.answer(first.read(), Result.SUCCESS));
      }
      rig.advance(MS);
    }
    assertThat(mme.inbox).hasSize(30_000).allMatch(answer -> Result.of(answer).isSuccess());
  }

  @Test
  void aRequestThatKillsEachPeerIsNotSentForEver() {
    List<TestPeer> connections = Stream.generate(() -> rig.open(FIRST)).limit(4).toList();
    mme.write(mme.air(IMSI));
    for (TestPeer each : connections.subList(0, 3)) {
      assertThat(each.inbox).hasSize(1);
      each.agent.onClose();
    }
    assertThat(connections.getLast().inbox).isEmpty();
    assertThat(mme.result()).isEqualTo(Result.UNABLE_TO_DELIVER);
  }

  @Test
  void aRequestIsNotSentAgainOnceItsSenderOrItsTimeHasGone() {
    TestPeer first = rig.open(FIRST);
    TestPeer second = rig.open(SECOND);
    TestPeer leaving = rig.open("mme2");
    mme.write(mme.ulr(IMSI));
    for (int i = 0; i < 101; i++) {
      rig.advance(100 * MS);
      if (first.inbox.getLast().command() == Command.DEVICE_WATCHDOG) {
        first.write(first.answer(first.inbox.removeLast(), Result.SUCCESS));
      }
    }
    assertThat(Result.of(mme.inbox.getLast())).isEqualTo(Result.UNABLE_TO_DELIVER);

    leaving.write(leaving.ulr(IMSI));
    assertThat(first.inbox)
        .filteredOn(each -> each.command() == Command.UPDATE_LOCATION)
        .hasSize(2);
    leaving.agent.onClose();
    first.agent.onClose();
    assertThat(second.inbox).extracting(Message::command).doesNotContain(Command.UPDATE_LOCATION);
  }
}
