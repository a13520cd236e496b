package io.kestrel.lab.process;

import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Freezes processes for a third of the time, in random bursts, as a crowded hypervisor does. */
public final class Stalls {
  /** A new process for each signal would take longer than a burst. However it ends, they wake. */
  private static final String SIGNALLER =
      "trap 'kill -s CONT $@' EXIT; while read -r signal; do kill -s $signal $@; done";

  private final Process signaller;
  private final Thread timer;

  /** Begins at once. Bursts and the gaps between them are exponentially distributed. */
  public Stalls(List<Daemon> daemons, Duration meanBurst) throws IOException {
    List<String> command = new ArrayList<>(List.of("bash", "-c", SIGNALLER, "stalls"));
    daemons.forEach(daemon -> daemon.stat().ifPresent(stat -> command.add("" + stat.pid())));
    signaller = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    Writer signals = signaller.outputWriter();
    timer = Thread.ofPlatform().daemon().start(() -> play(signals, meanBurst.toNanos()));
  }

  /** Returns once the processes run freely. */
  public void end() throws InterruptedException {
    timer.interrupt();
    signaller.waitFor();
  }

  private static void play(Writer signals, long burstNanos) {
    RandomGenerator random = new SplittableRandom(1);
    try (signals) {
      for (boolean frozen = true; ; frozen = !frozen) {
        signals.write(frozen ? "STOP\n" : "CONT\n");
        signals.flush();
        double nanos = random.nextExponential() * burstNanos * (frozen ? 1 : 2);
        Thread.sleep(Duration.ofNanos((long) nanos));
      }
    } catch (IOException | InterruptedException _) {
      // The signaller's input has ended, so it wakes them.
    }
  }
}
