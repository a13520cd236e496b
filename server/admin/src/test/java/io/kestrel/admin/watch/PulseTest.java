package io.kestrel.admin.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class PulseTest {
  @Test
  void oneFrozenThreadStopsThePulseAndCollectsNoTasks() {
    var waiting = new ArrayDeque<Runnable>();
    var frozen = new AtomicBoolean(true);
    var pulse =
        new Pulse(
            List.of(
                Runnable::run,
                task -> {
                  if (frozen.get()) {
                    waiting.add(task);
                  } else {
                    task.run();
                  }
                }));
    assertThat(List.of(pulse.beats(), pulse.beats())).containsOnly(false);
    assertThat(waiting).hasSize(1);
    frozen.set(false);
    waiting.remove().run();
    assertThat(pulse.beats()).isTrue();
  }
}
