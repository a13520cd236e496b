package io.kestrel.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Our classes that the training run of {@code hss prepare} used. The JVM optimises a trained method
 * only once every class that it met then is initialised. So without this, one that has seen an
 * overload stays slow until the first real one. See journal/starting.md.
 */
final class TrainedClasses {
  private TrainedClasses() {}

  /** Call it before other threads use them: two that initialise related classes can deadlock. */
  static void initialise() {
    String list = System.getProperty("hss.trainedClasses");
    if (list != null) {
      initialise(Path.of(list));
    }
  }

  static void initialise(Path list) {
    try {
      for (String name : Files.readAllLines(list)) {
        Class.forName(name);
      }
    } catch (IOException | ClassNotFoundException e) {
      LoggerFactory.getLogger(TrainedClasses.class)
          .warn("Code is compiled later, since {} is of no use: {}", list, e.toString());
    }
  }
}
