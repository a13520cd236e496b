package io.kestrel.lab.command;

import io.kestrel.lab.Lab;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Names a lab that outlives the command. */
@SuppressWarnings("NullAway.Init") // picocli fills the field in.
final class LabDirOption {
  @Option(names = "--dir", required = true, paramLabel = "D", description = "The lab's folder.")
  Path dir;

  Lab lab() throws IOException {
    return new Lab(dir);
  }
}
