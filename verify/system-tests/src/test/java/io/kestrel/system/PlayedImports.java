package io.kestrel.system;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Imports texts into a played cluster, which is new for each test. */
abstract class PlayedImports {
  final StringWriter printed = new StringWriter();
  @TempDir Path work;
  @AutoClose PlayedCluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster = new PlayedCluster(work);
  }

  int load(String text, String... options) throws IOException {
    printed.getBuffer().setLength(0);
    return cluster.runImport(Files.writeString(work.resolve("cards"), text), printed, options);
  }
}
