package io.kestrel.agent;

import static io.kestrel.agent.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Limits;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.ToNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Watchdogs, rates and ids over time. */
class PeerTimingTest {
  private static final String MME = "mme1." + Rig.REALM;

  @Test
  void aStrictPeerThatAnswersEveryDwrStaysUnderAShortWatchdog() {
    Rig rig = new Rig(settings(rule(true, 0), 6));
    TestPeer mme = rig.open(MME);
    for (int i = 0; i < 1200; i++) {
      rig.advance(100 * MS);
      while (!mme.inbox.isEmpty()) {
        mme.write(mme.answer(mme.read(), Result.SUCCESS));
      }
    }
    assertThat(mme.closed).isFalse();
  }

  @Test
  void aNewWatchdogPeriodHoldsForOpenConnections() {
    Rig rig = new Rig(settings(rule(false, 0), 30));
    TestPeer mme = rig.open(MME);
    rig.agent.reconfigure(settings(rule(false, 0), 6));
    rig.advance(8200 * MS);
    assertThat(mme.inbox).extracting(Message::command).containsExactly(Command.DEVICE_WATCHDOG);
  }

  @Test
  void whatGathersInAStallOfOursIsNoBurstOfThePeers() {
    Rig rig = new Rig(rule(false, 1000));
    TestPeer mme = rig.open(MME);
    long stalledNanos = rig.nowNanos;
    rig.advance(400 * MS);
    for (int i = 0; i < 1000; i++) {
      mme.write(mme.air("00101%010d".formatted(i)).end().toBytes(), stalledNanos);
    }
    assertThat(mme.inbox).as("refused: all beyond 0.4 s and the burst").hasSizeBetween(495, 500);
  }

  @Test
  void updatesLeaveEnoughEndToEndIdsForFourMinutes() {
    Rig rig = new Rig();
    TestPeer mme = rig.open(MME);
    var update = new Notice.Update(Rig.subscription(Profile.DEFAULT), 0, List.of());
    rig.deliver(1, mme, 400 * MS, update);
    List<ToNode> routes = List.copyOf(rig.told);
    int written = 0;
    for (int i = 0; i < 200_000; i++) {
      for (; !mme.inbox.isEmpty(); written++) {
        mme.write(mme.answer(mme.read(), Result.SUCCESS));
      }
      rig.told.retainAll(routes);
      rig.deliver(1, mme, 400 * MS, update);
    }
    assertThat(written).isBetween(100_000, 130_000);
    mme.inbox.clear();
    rig.deliver(1, mme, 400 * MS, new Notice.Cancel(false));
    rig.advance(5 * MS);
    rig.deliver(1, mme, 400 * MS, update);
    assertThat(mme.inbox)
        .extracting(Message::command)
        .containsExactly(Command.CANCEL_LOCATION, Command.INSERT_SUBSCRIBER_DATA);
  }

  @Test
  void cancelsAtAModestRateHoldNoLaterUpdateBack() {
    Rig rig = new Rig();
    TestPeer mme = rig.open(MME);
    List<ToNode> routes = List.copyOf(rig.told);
    for (int i = 0; i < 130_000; i++) {
      rig.deliver(1, mme, 400 * MS, new Notice.Cancel(false));
      mme.write(mme.answer(mme.read(), Result.SUCCESS));
      rig.told.retainAll(routes);
      rig.advance(MS / 5);
    }
    rig.deliver(
        1, mme, 400 * MS, new Notice.Update(Rig.subscription(Profile.DEFAULT), 0, List.of()));
    assertThat(mme.inbox)
        .extracting(Message::command)
        .containsExactly(Command.INSERT_SUBSCRIBER_DATA);
  }

  private static PeerRule rule(boolean strict, int perSecond) {
    return new Entry(MME, Role.MME).strictWatchdog(strict).perSecond(perSecond).rule();
  }

  private static AgentSettings settings(PeerRule rule, int watchdogSeconds) {
    return AgentSettings.of(Rig.HSS, Rig.REALM, List.of(rule))
        .with(new Limits(16, 1000, 100, 10, watchdogSeconds, 0));
  }
}
