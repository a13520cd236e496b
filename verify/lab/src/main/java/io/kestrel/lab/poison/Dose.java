package io.kestrel.lab.poison;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** One line of the file that tells a process what goes wrong. */
public record Dose(String imsi, Place place) {
  /** Where the subscriber makes the code throw, or its replica differ. */
  public enum Place {
    /** An entry that looks it up throws at its end, when it has changed the state. */
    ENTRY,
    /** A shard throws as it looks the subscriber up for a call. */
    CALL,
    /** An agent throws as it reads the IMSI from a Diameter request. */
    AGENT,
    /** Nothing throws, but an entry that looks it up also bars it. */
    EFFECT,
    /** Nothing throws, but a bit of its key flips in memory, once. */
    MEMORY
  }

  public static List<Dose> read(Path file) throws IOException {
    try {
      return Files.readAllLines(file).stream()
          .map(line -> line.split(" ", -1))
          .map(words -> new Dose(words[0], Place.valueOf(words[1])))
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  public static void write(Path file, List<Dose> doses) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    Files.write(draft, doses.stream().map(one -> one.imsi + " " + one.place).toList());
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Holds the first entry that it has hit. As with a real bug, earlier ones replay as before. */
  public Path firstHitBeside(Path file) {
    return file.resolveSibling(file.getFileName() + "-" + imsi);
  }
}
