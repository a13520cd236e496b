package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.SubscriberPage;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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
      assertThat(lab.run("status").output()).contains("ALARM SET_ASIDE").doesNotContain(IMSI);
      assertThat(lab.ok("partition faults")).contains("PUT for " + IMSI);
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
      assertThatThrownBy(() -> api.get(IMSI))
          .hasFieldOrPropertyWithValue("status", 503)
          .hasMessageContaining("set aside");
      assertIsWithheld(lab, api, IMSI, work);
      api.delete("001010000000199");
      assertThat(restore(lab, work, "--overwrite").output())
          .contains(IMSI + " is not restored: a bug has set aside", "Restored in");
      assertThat(api.get("001010000000199").imsi()).isEqualTo("001010000000199");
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
  void keptWritesThatAreRefusedStayAndEachIsNamed(@TempDir Path work) throws Exception {
    List<String> imsis = List.of("001010000000003", "001010000000004");
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 20);
        AdminClient api = lab.api()) {
      api.call("PUT", "/v1/profiles/gold", Map.of(), JsonNode.class);
      for (String imsi : imsis) {
        lab.ok("lab poison", imsi);
        String path = "/v1/subscribers/" + imsi;
        assertThatThrownBy(() -> api.call("PATCH", path, Map.of("profile", "gold"), JsonNode.class))
            .isInstanceOf(ApiException.class);
        OperatedLab.await(
            "it is set aside",
            () -> {
              String faults = lab.ok("partition faults");
              return faults.contains(imsi) && !faults.contains("Site ");
            });
        lab.ok("lab poison --cure", imsi);
      }
      api.call("DELETE", "/v1/profiles/gold", null, JsonNode.class);
      Run refused = lab.run("partition resume");
      assertThat(refused.output()).contains(imsis).contains("no such profile");
      assertThat(refused.exitCode()).isOne();
      api.call("PUT", "/v1/profiles/gold", Map.of(), JsonNode.class);
      lab.ok("partition resume");
      imsis.forEach(imsi -> assertThat(api.get(imsi).profile()).isEqualTo("gold"));
    }
  }

  @Test
  void aCallThatThrowsAtEverySiteFailsAlone(@TempDir Path work) throws Exception {
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 20);
        AdminClient api = lab.api()) {
      lab.ok("lab poison --in call 001010000000003");
      lab.ok("lab poison --in agent 001010000000004");
      for (int site = 0; site < 3; site++) {
        try (var mme = ScriptedPeer.mme(lab, site, "mme" + site)) {
          mme.authenticate("001010000000005");
          assertThat(Result.of(mme.air("001010000000003")))
              .isIn(Result.TOO_BUSY, Result.AUTHENTICATION_DATA_UNAVAILABLE);
          assertThat(Result.of(mme.air("001010000000004"))).isEqualTo(Result.UNABLE_TO_COMPLY);
          for (int other = 5; other < 20; other++) {
            mme.authenticate(TestSubscribers.imsi(other));
            mme.register(TestSubscribers.imsi(5 + 5 * site + other % 5));
          }
        }
      }
      assertThatThrownBy(() -> api.get("001010000000003")).isInstanceOf(ApiException.class);
      assertThat(api.get("001010000000005").imsi()).isEqualTo("001010000000005");
      for (String site : List.of("a", "b", "c")) {
        Path log = lab.dir.resolve("logs/" + site + "-node1.log");
        for (String line :
            List.of("contained: AIR for 001010000000003", "poisoned 001010000000004")) {
          OperatedLab.await(log + " has " + line, () -> Files.readString(log).contains(line));
        }
        assertThat(log).content().doesNotContain("halts at");
      }
      assertThat(lab.ok("lab status")).doesNotContain("stopped");
    }
  }

  @Test
  void aSubscriberWhoseReadingThrowsStopsNoBackupAndKeepsItsSqn(@TempDir Path work)
      throws Exception {
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 20);
        AdminClient api = lab.api()) {
      api.put(IMSI, SubscriberWrite.of(IMSI, "4915100000001", KEY, KEY, "8000", 0));
      lab.ok("lab poison --in call", IMSI);
      lab.ok("changes"); // The lab's bug lies in a look-up, which a scan does not need.
      assertIsWithheld(lab, api, IMSI, work);
      assertThat(lab.ok("partition faults")).contains("cannot read " + IMSI);
      assertThat(restore(lab, work, "--dry-run").output()).contains("20 subscribers, 1 deleted");

      lab.ok("lab poison --cure", IMSI);
      lab.ok("partition resume");
      Files.writeString(work.resolve("only"), IMSI);
      assertThat(restore(lab, work, "--only", work.resolve("only")).output())
          .contains("Restored 0 subscribers")
          .doesNotContain("did not exist");
      assertThat(api.list(null, 100).subscribers()).hasSize(21);
    }
  }

  private static void assertIsWithheld(OperatedLab lab, AdminClient api, String imsi, Path work)
      throws Exception {
    List<Run> runs =
        List.of(
            lab.run("backup", work.resolve("backup")),
            lab.run("export", work.resolve("all.csv")),
            restore(lab, work, "--dry-run"),
            lab.run(
                "export --clear-keys",
                work.resolve("keys.csv"),
                "--backup",
                work.resolve("backup"),
                "--key",
                keyOf(lab)));
    for (Run run : runs) {
      assertThat(run.output()).contains(imsi);
      assertThat(run.exitCode()).as(run.output()).isOne();
    }
    for (String file : List.of("all.csv", "keys.csv")) {
      assertThat(work.resolve(file)).content().contains("001010000000005").doesNotContain(imsi);
    }
    SubscriberPage page = api.list(null, 1000);
    assertThat(page.withheld()).containsExactly(imsi);
    assertThat(page.subscribers()).isNotEmpty().noneMatch(one -> one.imsi().equals(imsi));
    assertThat(lab.ok("subscriber count")).contains(imsi + " is left out");
    assertThat(lab.ok("changes"))
        .containsOnlyOnce(imsi)
        .contains("{\"type\":\"withheld\",\"imsi\":\"" + imsi);
  }

  private static Run restore(OperatedLab lab, Path work, Object... options) throws Exception {
    return lab.run(
        "restore",
        Stream.concat(Stream.of(work.resolve("backup"), "--key", keyOf(lab)), Stream.of(options))
            .toArray());
  }

  private static Path keyOf(OperatedLab lab) {
    return lab.dir.resolve("deployment/authority/backup.key");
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
