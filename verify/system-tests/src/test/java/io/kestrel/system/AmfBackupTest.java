package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ImsDataSpec;
import io.kestrel.check.TestSubscribers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A phone's AMF and SMSF, and what an AMF is owed, outlive their cluster. */
@Timeout(value = 8, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AmfBackupTest {
  private static final String SERVED = TestSubscribers.imsi(1);
  private static final String BARRED = TestSubscribers.imsi(2);
  private static final String AMF = "amf-00101-cafe00";
  private static final List<Map<String, Object>> NODES =
      List.of(
          Map.of(
              "kind",
              "amf",
              "host",
              AMF,
              "instanceId",
              "id",
              "callback",
              "http://amf.example/{supi}/end",
              "dataCallback",
              "http://amf.example/{supi}/data",
              "roamingIn",
              "20801",
              "ratType",
              "LTE-M",
              "purged",
              true),
          Map.of("kind", "smsf", "host", "smsf.example", "realm", "example"));

  @Test
  void aRestoreIntoTheRunningClusterBringsNoNode(@TempDir Path work) throws Exception {
    Path backup = work.resolve("5g.backup");

    try (var lab = OperatedLab.ofNodes(work.resolve("first"), 10);
        AdminClient api = lab.api()) {
      api.call(
          "PATCH",
          AdminClient.subscriberPath(SERVED),
          Map.of("ims", Map.of("servingNodes", NODES)),
          Object.class);
      lab.ok("backup", backup);
      Files.copy(lab.dir.resolve("deployment/authority/backup.key"), work.resolve("backup.key"));
    }

    // Its row has no trace of a node, as after a burial.
    try (var lab = OperatedLab.ofNodes(work.resolve("second"), 10);
        AdminClient api = lab.api()) {
      lab.ok("restore --overwrite --key", work.resolve("backup.key"), backup);
      assertThat(api.get(SERVED).state().ims()).isNull();
      assertThat(api.get(SERVED).state().noticesOwed()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFolderHoldsThemAndASingleFileOnlyWhomToTell(boolean isFolder, @TempDir Path work)
      throws Exception {
    Path backup = work.resolve("5g.backup");
    Path key = work.resolve("backup.key");
    ImsDataSpec written;
    try (var lab = OperatedLab.ofNodes(work.resolve("first"), 10);
        AdminClient api = lab.api()) {
      for (String imsi : List.of(SERVED, BARRED)) {
        api.call(
            "PATCH",
            AdminClient.subscriberPath(imsi),
            Map.of("ims", Map.of("servingNodes", NODES)),
            Object.class);
      }
      lab.ok("subscriber set --barred=true", BARRED);
      written = api.get(SERVED).state().ims();
      assertThat(lab.ok("subscriber show", SERVED))
          .contains(
              "Purged by the amf " + AMF + ", roaming in 20801", "Served by the smsf smsf.example");
      if (isFolder) {
        lab.follow(backup).destroyForcibly().waitFor();
      } else {
        lab.ok("backup", backup);
      }
      Files.copy(lab.dir.resolve("deployment/authority/backup.key"), key);
    }

    try (var lab = OperatedLab.ofNodes(work.resolve("second"), 0);
        AdminClient api = lab.api()) {
      lab.closeForRestore();
      lab.ok("restore --key", key, backup);
      lab.open();

      assertThat(api.get(SERVED).state().ims()).isEqualTo(isFolder ? written : null);
      assertThat(api.get(BARRED).state().ims()).isNull();
      assertThat(api.get(BARRED).state().noticesOwed()).containsExactly(AMF);

      lab.ok("subscriber set --barred=true", SERVED);
      assertThat(api.get(SERVED).state().noticesOwed()).containsExactly(AMF);

      lab.ok("forget --confirm", AMF, AMF);
      assertThat(api.get(BARRED).state().noticesOwed()).isEmpty();
    }
  }
}
