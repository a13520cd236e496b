package io.kestrel.store.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskOutputTest {
  private boolean failing;

  @Test
  void whatAFailedSyncCoveredCannotBeReadBack(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("log");
    try (var output =
        new DiskOutput(FileChannel.open(file, CREATE, WRITE), 64, Room.UNGUARDED) {
          @Override
          void force() throws IOException {
            if (failing) {
              throw new IOException("Input/output error");
            }
          }
        }) {
      output.append(new byte[] {1, 2}, 2);
      output.sync();
      output.append(new byte[] {3}, 1);
      failing = true;
      assertThatIOException().isThrownBy(output::sync).withMessage("Input/output error");
    }
    assertThat(file).hasBinaryContent(new byte[] {1, 2});
  }
}
