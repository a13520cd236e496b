package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.SubscriberWrite;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manual's procedure "A bug has halted a partition", on processes that really throw. */
class PoisonTest {
  private static final String IMSI = "001019999999999";
  private static final String KEY = "5a".repeat(16);

  @Test
  void aSubscriberIsSetAsideThroughARestartAndABackupAndItsChangeIsKept(@TempDir Path work)
      throws Exception {
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 200);
        AdminClient api = lab.api()) {
      api.put(IMSI, SubscriberWrite.of(IMSI, "4915100000001", KEY, KEY, "8000", 0));
      lab.ok("lab poison", IMSI);
      var changed = SubscriberWrite.of(IMSI, "4915100000001", KEY, KEY, "9001", 0);
      assertThatThrownBy(() -> api.put(IMSI, changed)).isInstanceOf(ApiException.class);
      awaitSetAside(lab);
      assertThat(lab.run("status").output()).contains("ALARM SET_ASIDE", "PUT for " + IMSI);
      try (Stream<Path> kept = Files.list(lab.dir.resolve("data/b-node1/faults"))) {
        assertThat(kept.toList().getFirst())
            .content()
            .contains("the lab has poisoned", "its bytes", "subscriber before it")
            .doesNotContain("5a5a5a5a");
      }

      lab.ok("lab kill b");
      lab.ok("lab start b");
      assertThat(lab.run("partition resume").exitCode()).as("the bug is still there").isOne();
      awaitSetAside(lab);
      assertThatThrownBy(() -> api.get(IMSI)).hasFieldOrPropertyWithValue("status", 503);
      lab.ok("backup", work.resolve("backup"));
      lab.ok("export", work.resolve("all.csv"));
      assertThat(work.resolve("all.csv")).content().contains(IMSI).doesNotContain("9001");
      Run load = lab.play(2, 200).get();
      assertThat(load.exitCode()).as(load.output()).isZero();

      lab.ok("lab poison --cure", IMSI);
      assertThat(lab.ok("partition resume")).contains(IMSI + " is served again");
      assertThat(api.get(IMSI).amf()).isEqualTo("9001");
      assertThat(lab.ok("partition faults")).contains("nothing is set aside");
      lab.ok("partition compare");
    }
  }

  @Test
  void aCallThatThrowsAtEverySiteFailsAlone(@TempDir Path work) throws Exception {
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 20);
        AdminClient api = lab.api()) {
      lab.ok("lab poison --in call 001010000000003");
      lab.ok("lab poison --in agent 001010000000004");
      lab.play(2, 20).get();
      assertThatThrownBy(() -> api.get("001010000000003")).isInstanceOf(ApiException.class);
      assertThat(api.get("001010000000005").imsi()).isEqualTo("001010000000005");
      assertThat(lab.dir.resolve("logs/a-node1.log"))
          .content()
          .contains("contained: AIR for 001010000000003", "poisoned 001010000000004")
          .doesNotContain("halts at");
      assertThat(lab.ok("lab status")).doesNotContain("stopped");
    }
  }

  private static void awaitSetAside(OperatedLab lab) throws Exception {
    OperatedLab.await(
        "it is set aside at all sites",
        () -> {
          String faults = lab.ok("partition faults");
          return faults.startsWith("All sites") && faults.lines().count() == 1;
        });
  }
}
