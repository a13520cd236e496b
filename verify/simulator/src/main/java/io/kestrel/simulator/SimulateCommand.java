package io.kestrel.simulator;

import io.kestrel.simulator.world.World;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code hss simulate}. */
@Command(
    name = "simulate",
    description =
        "Run whole clusters under random faults in simulated time, and check the promises.")
public final class SimulateCommand implements Callable<Integer> {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,18})\\.\\.(\\d{1,18})");

  @SuppressWarnings("NullAway.Init") // Picocli sets it.
  @Spec
  private CommandSpec spec;

  @Option(
      names = "--seeds",
      paramLabel = "A..B",
      description = "The seeds to run (default: 1..200).")
  private String seeds = "1..200";

  @Option(names = "--seed", paramLabel = "N", description = "Replay one seed, with a trace.")
  private @Nullable Long seed;

  @Option(names = "--messages", description = "With --seed, also trace every message.")
  private boolean messages;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Seeds at a time (default: all cores).")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "Stop after so many (default: 20).")
  private int maxFailures = 20;

  @Option(names = "--counts", description = "Print how often each fault, check and rare path ran.")
  private boolean counts;

  @Override
  public Integer call() {
    PrintWriter out = spec.commandLine().getOut();
    return seed == null ? sweep(out) : replay(seed, out);
  }

  private int replay(long one, PrintWriter out) {
    RandomRun run = RandomRun.of(one, new World.Trace(out::println, messages));
    run.failure()
        .ifPresentOrElse(
            e -> e.printStackTrace(out), () -> out.println("Seed " + one + " passed."));
    out.flush();
    return run.failure().isPresent() ? 1 : 0;
  }

  private int sweep(PrintWriter out) {
    Matcher range = RANGE.matcher(seeds);
    if (!range.matches() || Long.parseLong(range.group(1)) > Long.parseLong(range.group(2))) {
      throw new ParameterException(
          spec.commandLine(), "give --seeds as first..last, such as 1..1000");
    }
    if (threads < 1 || maxFailures < 1) {
      throw new ParameterException(
          spec.commandLine(), "--threads and --max-failures must be above 0");
    }
    long startNanos = System.nanoTime();
    Sweep sweep = new Sweep(maxFailures, failure -> out.println(failure));
    sweep.run(Long.parseLong(range.group(1)), Long.parseLong(range.group(2)), threads);
    if (counts) {
      sweep.counts().forEach((name, count) -> out.printf(Locale.ROOT, "%,15d  %s%n", count, name));
    }
    out.printf(
        Locale.ROOT,
        "%,d seeds, %,d failed; %,.2f simulated hours in %,.1f s.%n",
        sweep.seeds(),
        sweep.failures(),
        sweep.simulatedSeconds() / 3600,
        (System.nanoTime() - startNanos) / 1e9);
    if (sweep.failures() > 0) {
      out.println("Replay a seed with: hss simulate --seed N");
    }
    return sweep.failures() > 0 ? 1 : 0;
  }
}
