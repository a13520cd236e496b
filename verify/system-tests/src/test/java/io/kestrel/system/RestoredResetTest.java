package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.MmeList;
import io.kestrel.check.TestSubscribers;
import io.kestrel.lab.Lab;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Uncancelled;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredResetTest {
  @Test
  void aClusterThatIsClosedForARestoreKnowsWhichImsisAnotherHssHas(@TempDir Path work)
      throws Exception {
    Path dir = work.resolve("lab");
    Lab laidOut = OperatedLab.layOut(dir);
    Path cluster = dir.resolve("deployment/hosts/127.0.0.1/cluster.yaml");
    String routed =
        """

          routes:
            - {firstImsi: '001010000000001', lastImsi: '001010000000001', via: [old.example]}
          peers:
            - {host: old.example, roles: [hss]}
        """;
    Files.writeString(cluster, Files.readString(cluster).replace("\n  peers:\n", routed));
    laidOut.found();
    try (var lab = OperatedLab.ofNodes(dir, 0);
        AdminClient api = lab.api()) {
      lab.closeForRestore();
      api.call(
          "POST", "/v1/unlocated", MmeList.of(List.of(new Host("mme", "epc"))), JsonNode.class);
      for (int phone : List.of(1, 2)) {
        api.call(
            "PUT",
            AdminClient.subscriberPath(TestSubscribers.imsi(phone)),
            Map.of("k", "11".repeat(16), "opc", "22".repeat(16), "barred", true),
            JsonNode.class);
        assertThat(api.get(TestSubscribers.imsi(phone)).state().noticesOwed())
            .isEqualTo(phone == 1 ? List.of() : List.of("mme"));
      }
    }
  }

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
