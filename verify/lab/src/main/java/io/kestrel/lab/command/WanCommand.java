package io.kestrel.lab.command;

import io.kestrel.lab.LabFolder;
import io.kestrel.lab.LabShape;
import io.kestrel.lab.wan.Route;
import io.kestrel.lab.wan.Wan;
import io.kestrel.lab.wan.WanControl;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The WAN process, which {@code hss lab up} starts. */
@Command(name = "wan", hidden = true)
final class WanCommand implements Callable<Integer> {
  private static final int LINKS_PER_THREAD = 16;
  private static final int CORES_PER_THREAD = 8;

  @Mixin LabDirOption dir = new LabDirOption();

  @Override
  public Integer call() throws IOException {
    LabFolder folder = dir.lab().folder();
    try (var wan = new Wan(folder.shape().wanDelay(), threads(folder.shape()))) {
      if (!folder.hosting().toolCores().isEmpty()) {
        wan.goFirst();
      }
      WanControl.serve(
          folder.wanSocket(),
          () -> {
            wan.reroute(folder.detours());
            wan.configure(Route.of(folder.cluster()), folder.cuts());
          },
          wan::takeLateMicros);
    }
    return 0;
  }

  /** Each shard has a link to every shard of the other two sites. */
  private static int threads(LabShape shape) {
    int shards = shape.nodesPerSite() * shape.shards();
    return Math.min(
        Math.ceilDiv(LabShape.SITES.size() * shards * shards, LINKS_PER_THREAD),
        Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_THREAD));
  }
}
