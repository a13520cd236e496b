package io.kestrel.lab.trial;

import io.kestrel.lab.ShapeOptions;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that brings up a lab for one run. */
public final class TrialOptions {
  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Use or make a lab here, and keep its data (default: a temporary one).")
  @Nullable Path dir;

  @Option(
      names = "--report",
      paramLabel = "DIR",
      description = "Write report.html and report.json.")
  @Nullable Path report;

  @Mixin ShapeOptions shape;

  /** It is killed before any load, so the load may have its cores. */
  boolean siteAStaysDead;

  public TrialOptions(int defaultSubscribers) {
    shape = new ShapeOptions(defaultSubscribers);
  }

  public long seed() {
    return shape.seed();
  }
}
