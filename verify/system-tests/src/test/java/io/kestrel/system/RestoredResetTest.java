package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.MmeList;
import io.kestrel.protocol.Uncancelled;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredResetTest {
  @Test
  void aRestoreTellsTheNewClusterThatAResetIsAwaited(@TempDir Path work) throws Exception {
    Path backup = work.resolve("a.backup");
    Path key = work.resolve("backup.key");
    try (var lab = OperatedLab.ofNodes(work.resolve("first"), 50);
        AdminClient api = lab.api()) {
      var marks = MmeList.of(List.of(Uncancelled.OF_FORMER_HSS));
      api.call("POST", "/v1/unlocated", marks, JsonNode.class);
      lab.ok("backup", backup);
      Files.copy(lab.dir.resolve("deployment/authority/backup.key"), key);
    }
    try (var lab = OperatedLab.ofNodes(work.resolve("second"), 0)) {
      lab.closeForRestore();
      lab.ok("restore --key", key, backup);
      assertThat(lab.dir.resolve("data/a-node1/audit.log"))
          .content()
          .contains(Uncancelled.OF_FORMER_HSS.name());
    }
  }
}
