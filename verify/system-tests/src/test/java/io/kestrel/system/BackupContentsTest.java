package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ClusterId;
import io.kestrel.api.MmeList;
import io.kestrel.api.WaitingTexts;
import io.kestrel.backup.BackupKeys;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a backup is sealed to, and what it holds beside the subscribers. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackupContentsTest {
  private static final int VERSION_OFFSET = 9;
  private static final String IMSI = "001010000000001";

  @TempDir Path work;
  private int backups;

  @Test
  void theKeyOfTheLastAcceptedConfigurationIsTheOneInUse() throws Exception {
    KeyPair pair = KeyPairGenerator.getInstance(BackupKeys.ALGORITHM).generateKeyPair();
    Path key =
        Files.write(
            Files.createTempFile(work, "second", ".key"),
            Base64.getEncoder().encode(pair.getPrivate().getEncoded()));
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 2)) {
      Path host = lab.dir.resolve("deployment/hosts/127.0.0.1");
      Path second =
          Files.write(
              host.resolve("second.pub"),
              Base64.getEncoder().encode(pair.getPublic().getEncoded()));
      Path file = host.resolve("a-node1.yaml");
      Path draft =
          Files.writeString(
              host.resolve("draft"), Files.readString(file).replace("backup.pub", "second.pub"));
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      OperatedLab.await(
          "backups have the new key",
          () -> lab.run("restore --dry-run --key", key, backUp(lab)).exitCode() == 0);

      Files.writeString(second, "no key");

      lab.ok("restore --dry-run --key", key, backUp(lab));
    }
  }

  @Test
  void itNamesItsClusterAndTheCentresThatWait() throws Exception {
    Path key = work.resolve("lab/deployment/authority/backup.key");
    Path backup;
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 2);
        AdminClient api = lab.api()) {
      api.call(
          "POST",
          WaitingTexts.PATH,
          new WaitingTexts(
              new MmeList.Mme("smsc.example", "example"), "4477", false, List.of(IMSI)),
          JsonNode.class);
      api.call("PATCH", AdminClient.subscriberPath(IMSI), Map.of("barred", true), JsonNode.class);
      backup = backUp(lab);
      assertThat(api.get(IMSI).state().noticesOwed()).isEmpty();

      // As after a change of master keys, no ledger lists the cluster's.
      lab.ok(
          "restore --key",
          key,
          backup,
          "--ledger",
          work.resolve("other.ledger"),
          "--only",
          Files.writeString(work.resolve("imsis"), IMSI));
      assertThat(api.call("GET", ClusterId.PATH, null, ClusterId.class).undos())
          .as("what keeps an earlier import from being resumed")
          .isPositive();
      try (var in = api.download("POST", "/v1/backup", null)) {
        assertThat(in.readAllBytes()[VERSION_OFFSET])
            .as("the header for a follower of 0.8.0")
            .isEqualTo((byte) 4);
      }
      assertThat(Files.readAllBytes(backup)[VERSION_OFFSET]).isEqualTo((byte) 7);
    }
    try (var lab = OperatedLab.ofNodes(work.resolve("new"), 0);
        AdminClient api = lab.api()) {
      lab.closeForRestore();
      lab.ok("restore --key", key, backup);

      assertThat(api.get(IMSI).state().noticesOwed()).containsExactly("smsc.example");
    }
  }

  private Path backUp(OperatedLab lab) {
    Path file = work.resolve(++backups + ".backup");
    lab.ok("backup", file);
    return file;
  }
}
