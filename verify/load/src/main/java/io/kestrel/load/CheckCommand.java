package io.kestrel.load;

import io.kestrel.check.Verdict;
import io.kestrel.load.history.HistoryReader;
import io.kestrel.load.history.HistoryWriter;
import io.kestrel.load.report.TextReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code hss check}. */
@Command(
    name = "check",
    description = "Hold recorded histories against each promise. Exits 1 on a violation.")
public final class CheckCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Parameters(
      arity = "1..*",
      paramLabel = "HISTORY",
      description = "A folder that 'hss load --history' wrote, or one of its files.")
  private List<Path> paths = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path path : paths) {
      files.addAll(Files.isDirectory(path) ? historiesIn(path) : List.of(path));
    }
    List<Verdict> verdicts =
        Verdict.merge(files.parallelStream().map(CheckCommand::check).toList());
    TextReport.print(verdicts, spec.commandLine().getOut());
    return verdicts.stream().anyMatch(verdict -> verdict.violations() > 0) ? 1 : 0;
  }

  private static List<Path> historiesIn(Path folder) throws IOException {
    try (Stream<Path> all = Files.list(folder)) {
      List<Path> files =
          all.filter(file -> file.toString().endsWith(HistoryWriter.SUFFIX)).sorted().toList();
      if (files.isEmpty()) {
        throw new IOException(folder + " has no histories: record some with 'hss load --history'");
      }
      return files;
    }
  }

  private static List<Verdict> check(Path file) {
    try {
      return HistoryReader.check(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
