package io.kestrel.process;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.codec.Endpoint;
import io.kestrel.config.ConfigException;
import io.kestrel.config.Member;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  @TempDir Path root;

  @Test
  void dataOfAnotherNodeOrShapeIsRefused() throws IOException {
    try (DataFolder first = open(0, 1, 2, 256)) {
      first.folder(0).close();
    }
    for (int[] other : new int[][] {{1, 1, 2, 256}, {0, 2, 2, 256}, {0, 1, 4, 256}, {0, 1, 2, 8}}) {
      assertThatThrownBy(() -> open(other[0], other[1], other[2], other[3]))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining("holds node-0-1.shard-0-of-2.partitions-256");
    }
    assertThatCode(() -> open(0, 1, 2, 256).close()).doesNotThrowAnyException();
  }

  @Test
  void aFolderInUseIsRefused() throws IOException {
    try (DataFolder _ = open(0, 1, 2, 256)) {
      assertThatThrownBy(() -> open(0, 1, 2, 256)).hasMessageContaining("in use");
    }
  }

  private DataFolder open(int site, int id, int shards, int partitions) throws IOException {
    var self = new Member(Endpoint.Role.NODE, site, "a", id, "localhost");
    return new DataFolder(root.resolve("data"), root.resolve("witness"), self, shards, partitions);
  }
}
