package io.kestrel.lab.trial;

import io.kestrel.lab.Lab;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A lab that is borrowed for one run, and left as it was found, also after Ctrl-C. */
final class Stage implements AutoCloseable {
  private final Lab lab;
  private final boolean temporary;
  private final boolean wasRunning;
  private boolean keepFiles;
  private boolean closed;

  /** With no folder, the lab is a temporary one. */
  Stage(@Nullable Path dir) throws IOException {
    temporary = dir == null;
    lab = new Lab(dir == null ? Files.createTempDirectory("kestrel-lab-") : dir);
    wasRunning = lab.network().daemon().isRunning();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  Lab lab() {
    return lab;
  }

  /** Whether a temporary lab's logs and data stay, as they should after a failure. */
  synchronized void keepFiles(boolean keep) {
    keepFiles = keep;
  }

  @Override
  public synchronized void close() {
    if (closed || wasRunning) {
      return;
    }
    closed = true;
    try {
      if (!temporary) {
        if (lab.folder().isMade()) {
          lab.down();
        }
      } else if (keepFiles && lab.folder().isMade()) {
        lab.powerOff();
        System.err.println("the lab's logs and data are kept in " + lab.folder().root());
      } else {
        lab.destroy();
        Files.delete(lab.folder().root());
      }
    } catch (IOException | InterruptedException e) {
      System.err.println("hss: run 'hss lab destroy --dir " + lab.folder().root() + "': " + e);
    }
  }
}
