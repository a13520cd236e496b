package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.TornSwaps;
import io.kestrel.client.MissedSteps;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.SwapStep;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Gives the {@link TornSwaps} of this site's copy. */
public final class TornSwapsRoute {
  private static final int READS_AT_ONCE = 1000;

  /** An idle partition learns only twice a second that it is current. */
  private static final long TOGETHER_NANOS = 1_000_000_000;

  private final Cluster cluster;

  public TornSwapsRoute(Cluster cluster) {
    this.cluster = cluster;
  }

  public void get(Context http) {
    Cluster copy = cluster.ownCopy();
    List<SwapStep> steps = stepsIn(copy);
    MissedSteps missed = MissedSteps.of(steps, versionsIn(copy, steps));
    http.json(
        new TornSwaps(
            missed.sims().stream().map(Digits::unpack).toList(),
            missed.doubtful().stream().map(Digits::unpack).toList(),
            steps.contains(SwapStep.FORGOTTEN) && !isOfOneMoment(copy)));
  }

  static List<SwapStep> stepsIn(Cluster copy) {
    if (!copy.level().atLeast(Level.V8)) {
      return List.of();
    }
    return IntStream.range(0, copy.topology().partitions())
        .mapToObj(at -> copy.ask(new Provision.GetSwapSteps(at), Answer.SwapSteps.class))
        .flatMap(answer -> answer.steps().stream())
        .toList();
  }

  private static Map<Long, Integer> versionsIn(Cluster copy, List<SwapStep> steps) {
    Map<Long, Integer> versions = new HashMap<>();
    steps.stream()
        .filter(step -> !step.equals(SwapStep.FORGOTTEN))
        .map(step -> new Provision.Get(step.otherImsi(), false, false))
        .distinct()
        .gather(Gatherers.windowFixed(READS_AT_ONCE))
        .forEach(gets -> {
          Iterator<Answer> answers = copy.askAll(gets).iterator();
          gets.forEach(get -> versions.put(get.imsi(), versionIn(answers.next())));
        });
    return versions;
  }

  private static int versionIn(Answer read) {
    return read instanceof Answer.Missing missing
        ? missing.version()
        : Refusals.expect(read, Answer.Found.class).state().version();
  }

  private static boolean isOfOneMoment(Cluster copy) {
    LongSummaryStatistics ages =
        copy.askEveryPartition(Maintenance.GetSurcharge::new).stream()
            .mapToLong(answer -> Refusals.expect(answer, Answer.Surcharged.class).stalenessNanos())
            .summaryStatistics();
    return ages.getMax() != Answer.Surcharged.NEVER_CURRENT
        && ages.getMax() - ages.getMin() <= TOGETHER_NANOS;
  }
}
