package io.kestrel.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The {@code bin/hss} of a release with which this one is compared. */
record OtherRelease(Path launcher) {
  /** Has it make a lab, so that the files are its own, and leaves that lab down. */
  void make(LabFolder folder, LabShape shape) throws IOException, InterruptedException {
    List<String> up =
        List.of(
            "up",
            "--subscribers=" + shape.subscribers(),
            "--seed=" + shape.seed(),
            "--nodes-per-site=" + shape.nodesPerSite(),
            "--agents-per-site=" + shape.agentsPerSite(),
            "--shards=" + shape.shards(),
            "--agent-threads=" + shape.agentThreads(),
            "--partitions=" + shape.partitions(),
            "--wan-delay=" + shape.wanDelay().toMillis() + "ms",
            "--base-port=" + shape.basePort());
    lab(folder, up);
    lab(folder, List.of("down"));
  }

  private void lab(LabFolder folder, List<String> words) throws IOException, InterruptedException {
    var builder = new ProcessBuilder(launcher.toAbsolutePath().toString(), "lab").inheritIO();
    builder.command().addAll(words);
    builder.command().add("--dir=" + folder.root());
    builder.environment().remove("HSS_CLASSPATH");
    if (builder.start().waitFor() != 0) {
      throw new LabException("'" + String.join(" ", builder.command()) + "' failed");
    }
  }
}
