package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.admin.cluster.SqnMark;
import io.kestrel.api.SubscriberView;
import io.kestrel.api.TornSwaps;
import io.kestrel.client.HalfSwaps;
import io.kestrel.client.MissedSteps;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.SwapStep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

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
            steps.contains(SwapStep.FORGOTTEN) && !isOfOneMoment(copy),
            mended(copy, new HalfSwaps(steps), missed.sims())));
  }

  private static List<SubscriberView> mended(Cluster copy, HalfSwaps halves, Set<Long> sims) {
    SqnMark mark = copy.sqnMark();
    List<SubscriberView> rows = new ArrayList<>();
    for (Answer answer : read(copy, sims.stream()).values()) {
      if (answer instanceof Answer.Found(SubscriberState row)) {
        rows.add(mark.view(row.with(halves.mend(row)), copy.level()));
      }
    }
    LongFunction<Answer> stored =
        imsi -> copy.askAll(List.of(new Provision.Get(imsi, false, false))).getFirst();
    for (Subscriber open : halves.reopened(stored, () -> new byte[0])) {
      // A view has no keys, so it cannot bring back a SIM that was deleted.
      if (stored.apply(open.imsi()) instanceof Answer.Found(SubscriberState row)) {
        rows.add(mark.view(row.with(open), copy.level()));
      }
    }
    return rows;
  }

  /** It has {@link SwapStep#FORGOTTEN} if some may be missing. */
  static List<SwapStep> stepsIn(Cluster copy) {
    List<SwapStep> steps = new ArrayList<>();
    boolean allKeep = copy.level().atLeast(Level.V10);
    for (int at = 0; at < copy.topology().partitions() && copy.level().atLeast(Level.V8); at++) {
      steps.addAll(copy.ask(new Provision.GetSwapSteps(at), Answer.SwapSteps.class).steps());
      for (int from = 0; from >= 0 && copy.level().atLeast(Level.V10); ) {
        var page = copy.ask(new Provision.GetKeptSteps(at, from), Answer.KeptSteps.class);
        steps.addAll(missedOf(copy, page.steps()));
        allKeep &= page.keeps();
        from = page.next();
      }
    }
    if (allKeep) {
      steps.removeIf(SwapStep.FORGOTTEN::equals);
    }
    return steps;
  }

  /** The steps of all swaps ever would not fit the heap, so only those of stale SIMs stay. */
  private static List<SwapStep> missedOf(Cluster copy, List<SwapStep> steps) {
    Set<Long> stale = MissedSteps.of(steps, versionsIn(copy, steps)).sims();
    return steps.stream().filter(step -> stale.contains(step.otherImsi())).toList();
  }

  private static Map<Long, Integer> versionsIn(Cluster copy, List<SwapStep> steps) {
    Map<Long, Integer> versions = new HashMap<>();
    read(
            copy,
            steps.stream()
                .filter(step -> !step.equals(SwapStep.FORGOTTEN))
                .map(SwapStep::otherImsi))
        .forEach((imsi, answer) -> versions.put(imsi, versionIn(answer)));
    return versions;
  }

  private static Map<Long, Answer> read(Cluster copy, Stream<Long> imsis) {
    Map<Long, Answer> answers = new TreeMap<>();
    imsis
        .distinct()
        .map(imsi -> new Provision.Get(imsi, false, false))
        .gather(Gatherers.windowFixed(READS_AT_ONCE))
        .forEach(gets -> {
          Iterator<Answer> each = copy.askAll(gets).iterator();
          gets.forEach(get -> answers.put(get.imsi(), each.next()));
        });
    return answers;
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
