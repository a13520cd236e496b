package io.kestrel.simulator.traffic;

import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
import io.kestrel.simulator.model.Attachment;
import io.kestrel.simulator.world.World;
import org.junit.jupiter.api.Test;

class ClockJumpsTest {
  private final World world = new World(1, null);
  private final ClockJumps jumps = new History(world, 1, Tuning.DEFAULT).jumps();

  @Test
  void aJumpExcusesALateUlaThatItsMmeHadAskedForByThen() {
    Belief belief = asking();
    long sentNanos = world.nowNanos();
    jumps.onJump(30 * SECOND);
    world.run(SECOND);
    belief.onLateSuccess(sentNanos);
    assertThat(belief.fault(1, Attachment.NONE)).isEmpty();
  }

  @Test
  void aJumpTooShortToEndTheWaitExcusesNothing() {
    Belief belief = asking();
    long sentNanos = world.nowNanos();
    jumps.onJump(10 * MS);
    world.run(5 * SECOND);
    belief.onLateSuccess(sentNanos);
    assertThat(belief.fault(1, Attachment.NONE)).isPresent();
  }

  @Test
  void aJumpExcusesNothingThatWasCausedAfterIt() {
    jumps.onJump(30 * SECOND);
    world.run(SECOND);
    Belief belief = asking();
    belief.onLateSuccess(world.nowNanos());
    assertThat(belief.fault(1, Attachment.NONE)).isPresent();
  }

  @Test
  void theExcuseEndsOnceNothingFromBeforeTheJumpCanArrive() {
    long causedNanos = world.nowNanos();
    jumps.onJump(SECOND);
    world.run(12 * SECOND);
    assertThat(jumps.mayHaveOutwaited(causedNanos)).isTrue();
    world.run(2 * SECOND);
    assertThat(jumps.mayHaveOutwaited(causedNanos)).isFalse();
  }

  private Belief asking() {
    var belief = new Belief(true, jumps::mayHaveOutwaited);
    belief.onUpdateSent(world.nowNanos());
    return belief;
  }
}
