package io.kestrel.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.Limits;
import io.kestrel.diameter.Application;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionBoundsTest {
  private final Rig rig = new Rig();

  @Test
  void callersThatNeverFinishTheirCerMakeWayForAnMme() {
    TestPeer earlier = rig.open("mme1");
    List<TestPeer> idle = IntStream.range(0, 5000).mapToObj(_ -> rig.accept("idle")).toList();
    TestPeer later = rig.open("mme2");
    assertThat(List.of(earlier.closed, later.closed)).containsOnly(false);
    assertThat(idle.stream().filter(each -> !each.closed)).hasSize(1023);
    assertThat(idle.getFirst().closed).isTrue();
    assertThat(idle.getLast().closed).isFalse();
  }

  @Test
  void maxConnectionsHoldsForPeersThatConnectAllAtOnce() {
    int most = Limits.DEFAULT.maxConnections();
    TestPeer first = rig.open("mme");
    IntStream.range(2, most).forEach(i -> rig.open("mme" + i));
    List<TestPeer> racing = List.of(rig.accept("one"), rig.accept("other"));
    racing.forEach(each -> each.write(each.cer().putApplication(Application.S6A)));
    assertThat(racing).extracting(each -> each.closed).containsExactly(false, true);
    assertThat(racing.getLast().inbox).as("an error would stop it from trying again").isEmpty();

    first.agent.onClose();
    assertThat(rig.open("other").closed).isFalse();
  }
}
