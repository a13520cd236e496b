package io.kestrel.lab.chaos;

import io.kestrel.config.setup.FileTrees;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Harm to the data folder of a node that does not run. */
final class Disks {
  private Disks() {}

  static void copy(Path from, Path to) throws IOException {
    FileTrees.delete(to);
    try (Stream<Path> tree = Files.walk(from)) {
      for (Path each : tree.toList()) {
        Files.copy(each, to.resolve(from.relativize(each)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  /** Says which bit it flipped. */
  static String flipBit(Path dataDir, RandomGenerator random) throws IOException {
    List<Path> files;
    try (Stream<Path> tree = Files.walk(dataDir)) {
      files =
          tree.filter(Files::isRegularFile).filter(f -> f.toFile().length() > 0).sorted().toList();
    }
    Path victim = files.get(random.nextInt(files.size()));
    try (var file = new RandomAccessFile(victim.toFile(), "rw")) {
      // Skewed to the front, since a log's end may be unused space.
      long offset = (long) (Math.pow(random.nextDouble(), 4) * file.length());
      file.seek(offset);
      int flipped = file.read() ^ 1 << random.nextInt(Byte.SIZE);
      file.seek(offset);
      file.write(flipped);
      return "byte " + offset + " of " + dataDir.relativize(victim);
    }
  }
}
