package io.kestrel.operator;

import io.kestrel.api.AdminClient;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Makes one call for each partition, and shows the progress. */
final class EveryPartition {
  private EveryPartition() {}

  static <T> List<T> call(AdminClient api, String title, int atOnce, IntFunction<T> call) {
    int partitions = api.status().owners().size();
    try (TerminalProgress progress = TerminalProgress.ofSteps(title, partitions)) {
      return IntStream.range(0, partitions)
          .boxed()
          .gather(
              Gatherers.mapConcurrent(
                  atOnce,
                  partition -> {
                    T result = call.apply(partition);
                    progress.step(1);
                    return result;
                  }))
          .toList();
    }
  }
}
