package io.kestrel.lab.command;

import io.kestrel.lab.LabFolder;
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
  @Mixin LabDirOption dir = new LabDirOption();

  @Override
  public Integer call() throws IOException {
    LabFolder folder = dir.lab().folder();
    int threads = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 12);
    try (var wan = new Wan(folder.shape().wanDelay(), threads)) {
      WanControl.serve(
          folder.wanSocket(), () -> wan.configure(Route.of(folder.cluster()), folder.cuts()));
    }
    return 0;
  }
}
