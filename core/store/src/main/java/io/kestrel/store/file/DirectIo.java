package io.kestrel.store.file;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Writes that pass the system's cache by. Filling and emptying that is most of a write's cost. */
final class DirectIo {
  /** Each write's position, length and memory must be aligned to this. */
  static final int PAGE_BYTES = 4096;

  private DirectIo() {}

  /** Opens a file that exists, or returns null if its file system has no such writes. */
  static @Nullable FileChannel open(Path file) {
    try {
      // It is the JDK's only way, and naming it is a warning that cannot be silenced.
      var direct =
          (OpenOption)
              Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
      return PAGE_BYTES % Files.getFileStore(file).getBlockSize() == 0
          ? FileChannel.open(file, WRITE, direct)
          : null;
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException e) {
      return null;
    }
  }
}
