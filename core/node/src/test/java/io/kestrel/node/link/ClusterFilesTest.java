package io.kestrel.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.Timings;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ClusterFilesTest {
  private static final Endpoint AGENT = new Endpoint(Endpoint.Role.AGENT, 0, 1, 0);

  private final Context context =
      new Context(
          new Endpoint(Endpoint.Role.NODE, 0, 1, 0), Timings.DEFAULT, new SplittableRandom(1));
  private final ClusterFiles files = new ClusterFiles(context);

  @Test
  void aDifferenceLastsFromTheLaterChangeUntilTheFilesAgreeOrTheAgentIsGone() {
    files.setOwn(1);
    assertThat(differenceAfter(20, 1)).isZero();
    files.setOwn(2);
    assertThat(differenceAfter(20, 1)).isEqualTo(20);
    assertThat(differenceAfter(5, 3)).isEqualTo(5);
    assertThat(differenceAfter(5, 0)).isZero();
    assertThat(differenceAfter(5, 2)).isZero();
  }

  private long differenceAfter(int seconds, int agentsFile) {
    for (int tick = 0; tick < 100 * seconds; tick++) {
      files.onAgent(AGENT, agentsFile);
      context.setTime(context.nowNanos() + Timings.TICK_NANOS);
    }
    return files.counters().getLast().value();
  }
}
