package io.kestrel.client;

import static io.kestrel.client.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Provision;
import io.kestrel.protocol.ToAgent;
import org.junit.jupiter.api.Test;

class OwnPauseTest {
  private final Rig rig = new Rig();
  private final Rig.Shard home = rig.serving(0);

  @Test
  void aHeartbeatThatWaitedOutOurPauseMakesNoCallLookOld() {
    rig.run(100);
    var early = new ToAgent.Heartbeat(rig.nowNanos + home.clockOffsetNanos, true);
    rig.jump(1700);
    home.say(early);
    rig.client.endTurn();
    assertThat(errorOfANewCallsDate()).isZero();
  }

  @Test
  void norDoesOneThatAnotherThreadHandsOverATurnLater() {
    rig.run(100);
    var early = new ToAgent.Heartbeat(rig.nowNanos + home.clockOffsetNanos, true);
    rig.jump(1700);
    rig.client.endTurn();
    rig.jump(5);
    home.say(early);
    assertThat(errorOfANewCallsDate()).isZero();
  }

  @Test
  void aClockThatStoodStillIsSoonFollowed() {
    rig.run(100);
    rig.jump(1700);
    rig.client.endTurn();
    rig.run(200);
    home.say(new ToAgent.Heartbeat(rig.nowNanos + home.clockOffsetNanos - 1700 * MS, true));
    assertThat(errorOfANewCallsDate()).isEqualTo(-1700 * MS);
  }

  private long errorOfANewCallsDate() {
    rig.client.call(new Provision.Get(11, false), rig.nowNanos, _ -> {});
    return home.calls.getLast().arrivedNanos() - rig.nowNanos - home.clockOffsetNanos;
  }
}
