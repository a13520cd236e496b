package io.kestrel.lab.command;

import io.kestrel.lab.Lab;
import io.kestrel.lab.ShapeOptions;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hss lab up}. */
@Command(
    name = "up",
    description = {
      "Start three sites in the background, and load the test subscribers.",
      "An existing lab restarts with its own data and shape."
    })
final class UpCommand implements Callable<Integer> {
  @Mixin LabDirOption dir = new LabDirOption();
  @Mixin ShapeOptions shape = new ShapeOptions(10_000);

  @Option(
      names = "--mix",
      description = "Give the subscribers many tariffs, for a load with --mix.")
  boolean mix;

  @Override
  public Integer call() throws Exception {
    Lab lab = dir.lab();
    if (lab.folder().isComplete()) {
      System.out.println("this lab exists, so it keeps its subscribers, shape and ports");
    }
    lab.up(shape.shape(), shape.hosting(lab), mix, System.out::println);
    System.out.println("all sites serve; addresses and token: " + lab.folder().manifestFile());
    return 0;
  }
}
