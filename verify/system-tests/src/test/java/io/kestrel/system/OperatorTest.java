package io.kestrel.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.aka.Sqn;
import io.kestrel.api.AdminClient;
import io.kestrel.api.BackupPiece;
import io.kestrel.api.CatalogueSpec;
import io.kestrel.api.Json;
import io.kestrel.api.MmeList;
import io.kestrel.api.ProfileSpec;
import io.kestrel.api.SubscriberPage;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** An operator's work, on a lab of real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OperatorTest {
  private static final int SUBSCRIBERS = 20;
  private static final String FIRST = "001010000000000";
  private static final String K = "465b5ce8b199b49faa5f0a2ee238a6bc";
  private static final String OPC = "cd63cb71954a9f4e48a5994e37a02baf";

  private Path work;
  private OperatedLab lab;
  private AdminClient api;
  private Path backupKey;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    work = folder;
    lab = new OperatedLab(work.resolve("lab"), SUBSCRIBERS);
    api = lab.api();
    backupKey = lab.dir.resolve("deployment/authority/backup.key");
  }

  @AfterAll
  void stop() {
    api.close();
    lab.close();
  }

  @Test
  void changesAreConditionalAndNumbersExclusive() throws IOException {
    Path keys =
        Files.writeString(
            work.resolve("keys.json"), "{\"k\":\"%s\",\"opc\":\"%s\"}".formatted(K, OPC));
    lab.ok("subscriber add 001017000000001 --msisdn 4470 --sqn 64000 --keys-file", keys);
    assertThat(lab.run("subscriber add 001017000000001 --keys-file", keys).exitCode()).isOne();
    assertThat(lab.run("subscriber add 001017000000002 --msisdn 4470 --keys-file", keys).output())
        .contains("belongs to 001017000000001");
    String etag = lab.ok("subscriber show 001017000000001").replaceAll("(?s).*ETag (\\w+).*", "$1");
    String written =
        lab.ok(
            "subscriber set 001017000000001 --msisdn 4471 --barred true --sqn 0 --if-match", etag);
    assertThat(lab.ok("subscriber show --json 001017000000001"))
        .contains(written.replaceAll("(?s).*ETag (\\w+).*", "\"etag\" : \"$1\""));
    assertThat(lab.run("subscriber delete 001017000000001 --if-match", etag).output())
        .contains("has changed");
    assertThat(lab.ok("subscriber show +4471")).contains("001017000000001", "BARRED");
    assertThat(lab.run("subscriber show +4470").output()).contains("no such subscriber");
    assertThat(api.get("001017000000001").state().nextSeq()).isGreaterThan(2000);
    lab.ok("subscriber add 001017000000002 --msisdn 4470 --keys-file", keys);
  }

  @Test
  void aSlipInAnOptionIsNotReportedAsAChange() throws IOException {
    String imsi = "001017400000001";
    api.put(imsi, SubscriberWrite.of(imsi, "", K, OPC, "8000", 0));
    String set = "subscriber set " + imsi;
    lab.ok(set + " --barred true --address internet=10.9.0.1 --address internet=2001:db8:9::");
    assertThat(lab.run(set + " --barred", "").output()).contains("true or false");
    assertThat(
            lab.run(set + " --keys-file", Files.writeString(work.resolve("none.json"), "{}"))
                .output())
        .contains("needs k");
    assertThat(lab.ok("subscriber show " + imsi)).contains("BARRED", "10.9.0.1,2001:db8:9::");
    api.delete(imsi);
  }

  @Test
  void aProfileInUseSurvivesItsDeletionInEveryPartition() throws IOException {
    lab.ok(
        "profile put gold",
        Files.writeString(work.resolve("gold.json"), "{\"downlinkBitsPerSecond\": 10000000000}"));
    lab.ok("profile put-apn gold ims", Files.writeString(work.resolve("ims.json"), "{\"qci\": 5}"));
    lab.ok("profile delete-apn gold internet");
    api.put(
        "001017100000001",
        new SubscriberWrite(null, null, K, null, OPC, null, null, "gold", null, null, null));
    assertThat(lab.run("profile delete gold").output()).contains("still have");
    assertThat(api.profiles().incomplete()).isEmpty();
    assertThat(lab.ok("profile show gold"))
        .contains("\"contextId\" : 2", "10000000000")
        .doesNotContain("internet");
    api.delete("001017100000001");
    lab.ok("profile delete gold");
    assertThat(lab.ok("profile list")).doesNotContain("gold");
  }

  @Test
  void anAuditNamesSharedAddressesAndAnImportRefusesImpossibleOnes() throws IOException {
    Path file =
        Files.writeString(
            work.resolve("addresses.csv"),
            """
            imsi,ki,opc,static_addresses
            001017300000001,$,internet=10.45.0.7
            001017300000002,$,internet=10.45.0.7
            001017300000003,$,internet=2001:db8::3
            001017300000004,$,internet=2001:DB8:0::4
            001017300000005,$,internet=224.0.0.1
            001017300000006,$,intrenet=10.45.0.8
            """
                .replace("$", K + "," + OPC));
    assertThat(Run.hss("import --dry-run", file).output())
        .contains("multicast")
        .doesNotContain("lacks");
    for (String command : List.of("import --dry-run", "import")) {
      assertThat(lab.run(command, file).output())
          .contains(
              "multicast",
              "profile default lacks",
              "belongs to 001017300000001",
              "belongs to 001017300000003");
    }
    Map<String, Map<String, String>> restored =
        Map.of(
            "001017300000002", Map.of("internet", "10.45.0.7"),
            "001017300000004", Map.of("internet", "2001:DB8:0::4"),
            "001017300000005", Map.of("other", "10.45.0.7"));
    api.restore(
        restored.entrySet().stream()
            .map(row ->
                new SubscriberWrite(
                    row.getKey(), null, K, null, OPC, null, null, null, null, row.getValue(), null))
            .iterator());
    Run audit = lab.run("audit");
    api.delete("001017300000001");
    api.delete("001017300000003");
    assertThat(audit.exitCode()).isOne();
    assertThat(audit.output())
        .contains("both have 10.45.0.7 on APN internet", "both have the /64 of 2001:")
        .contains("5 static addresses: 2 are another subscriber's too, 1 cannot serve");
    assertThat(lab.ok("audit")).contains("001017300000005: staticAddresses names APN other");
    api.delete("001017300000005");
  }

  @Test
  void aProfileBeyondTheirRoomIsRefusedWithTheRemedy() throws IOException {
    String apns =
        IntStream.range(0, 50)
            .mapToObj("{\"name\": \"%063d\"}"::formatted)
            .collect(Collectors.joining(",", "{\"apns\": [", "]}"));
    Path large = Files.writeString(work.resolve("large.json"), apns);
    // A catalogue that is full but for less than one such profile.
    try (var full = OperatedLab.ofNodes(work.resolve("full"), 0);
        AdminClient client = full.api()) {
      ProfileSpec spec = Json.parse(Files.readAllBytes(large), ProfileSpec.class);
      List<Item> before = client.catalogue();
      int fit =
          (Item.room(Level.LATEST) - before.stream().mapToInt(Item::bytes).sum())
              / spec.toNamed("another").bytes();
      List<Profile> all =
          IntStream.rangeClosed(0, fit)
              .mapToObj(each -> spec.toNamed("%07d".formatted(each)))
              .toList();
      List<Item.Kind> kinds = List.of(Item.Kind.PROFILE);
      assertThatThrownBy(() -> client.putCatalogue(CatalogueSpec.show(kinds, all), false))
          .hasMessageContaining("delete what is unused");
      assertThat(client.catalogue()).isEqualTo(before);
      client.putCatalogue(CatalogueSpec.show(kinds, all.subList(0, fit)), false);
      assertThat(client.catalogue()).hasSize(fit + before.size());
      assertThat(full.run("profile put another", large).output()).contains("delete what is unused");
    }
  }

  @Test
  void anImportNamesBadLinesResumesAndUndoesNothing() throws IOException {
    String rows =
        IntStream.range(0, 300)
            .mapToObj(i -> "0010172%08d,4480%d,%s,%s\n".formatted(i, i, K, OPC))
            .collect(Collectors.joining());
    Path file =
        Files.writeString(
            work.resolve("cards.csv"),
            "imsi,msisdn,ki,opc\n"
                + rows
                + "3.1041E+14,,,\n001017299999999,44800,"
                + K
                + ","
                + OPC);
    // An import that may not write breaks off after its first note.
    Path readOnly = lab.dir.resolve("deployment/authority/monitor.token");
    Run.hss("import --admin", lab.admin(), "--token-file", readOnly, file);
    Path note = work.resolve("cards.csv.progress");
    String noted = Files.readString(note).replace("\"kept\":0", "\"kept\":100");
    Files.writeString(note, noted.replace("\"cluster\":\"", "\"cluster\":\"another "));
    assertThat(lab.run("import --resume", file).output()).contains("the cluster is another");
    Files.writeString(note, noted);
    assertThat(lab.run("import --resume --update", file).output()).contains("options have changed");
    assertThat(lab.run("import --resume", file).output())
        .contains("cards.csv:302: imsi was damaged", "201 added, 0 updated, 100 already there");
    api.delete("001017299999999");
    lab.ok("subscriber set 001017200000200 --barred true");
    assertThat(lab.run("import", file).output())
        .contains(
            "cards.csv:303: the msisdn belongs to 001017200000000",
            "100 added, 0 updated, 200 already there, 2 refused");
    assertThat(lab.run("import --update", file).output()).contains("0 added, 300 updated");
    assertThat(api.get("001017200000200").barred()).isTrue();

    Set<String> listed = new HashSet<>();
    for (SubscriberPage page = api.list(null, 7); ; page = api.list(page.next(), 7)) {
      page.subscribers().forEach(each -> assertThat(listed.add(each.imsi())).isTrue());
      if (page.next() == null) {
        break;
      }
    }
    assertThat(listed).filteredOn(imsi -> imsi.startsWith("0010172")).hasSize(300);
  }

  @Test
  @Order(Order.DEFAULT + 1) // Another test takes the first registration for the start of its load.
  void noticesForARetiredMmeGoOnlyWhenTheOperatorConfirms() throws Exception {
    try (var retired = ScriptedPeer.mme(lab, 0, "retired")) {
      retired.register(FIRST);
    }
    String mme = api.get(FIRST).state().mme();
    lab.ok("profile put silver", Files.writeString(work.resolve("silver.json"), "{}"));
    lab.ok("subscriber set " + FIRST + " --profile silver");
    lab.ok("subscriber set " + FIRST + " --profile default");
    lab.ok("profile delete silver");
    assertThat(lab.run("forget", mme).exitCode()).isOne();
    assertThat(lab.ok("forget other.example --confirm other.example")).contains("check the name");
    assertThat(api.get(FIRST).state().noticesOwed()).contains(mme);
    assertThat(lab.ok("forget", mme, "--confirm", mme)).contains("Notices dropped");
    assertThat(api.get(FIRST).state().noticesOwed()).doesNotContain(mme);
    assertThat(api.get(FIRST).state().mme()).isEqualTo(mme);
  }

  @Test
  void underTrafficEverythingCanBeWatchedAndNothingShowsAKey() throws Exception {
    OperatedLab.await("a Reset to nobody fails", () -> lab.run("reset").exitCode() == 1);
    Future<Run> load = lab.play(12, SUBSCRIBERS);
    OperatedLab.await("an MME has registered", () -> api.get(FIRST).state().mme() != null);
    Path seen = Files.createDirectory(work.resolve("seen"));
    assertThat(lab.ok("reset --gap 1ms")).contains("3 MMEs confirmed");
    lab.ok("trace --duration 2s " + FIRST, seen.resolve("trace.pcap"));
    assertThat(Files.readString(seen.resolve("trace.pcap"), ISO_8859_1)).contains(FIRST);
    Path late = Files.writeString(work.resolve("late.csv"), "imsi,ki,opc\n" + FIRST + ",,");
    OperatedLab.await(
        "an import yields to the traffic", () -> lab.ok("import", late).contains("live traffic"));
    assertThat(lab.ok("import --rate 0", late)).doesNotContain("live traffic");
    assertThat(lab.ok("audit")).contains(" 0 differ");
    lab.ok("backup", seen.resolve("backup"), "--ledger", seen.resolve("ledger"));
    lab.ok("export", seen.resolve("export.csv"));
    assertThat(lab.ok("site drain b")).contains("owns nothing");
    lab.ok("site undrain b");
    assertThat(lab.run("site waive b --confirm b").output()).contains("still answers");
    assertThat(load.get().exitCode()).as(load.get().output()).isZero();

    byte[] keys = MessageDigest.getInstance("SHA-256").digest(("1:" + FIRST).getBytes(US_ASCII));
    String k = HexFormat.of().formatHex(keys, 0, 16);
    Process follower = Run.started("backup --follow", work.resolve("followed"), "--dir", lab.dir);
    assertThat(follower.inputReader().lines().anyMatch("following"::equals)).isTrue();
    follower.destroyForcibly().waitFor();
    for (String path :
        List.of(
            "/metrics",
            "/v1/status",
            "/v1/traffic",
            "/v1/subscribers",
            "/v1/subscribers/" + FIRST,
            "/v1/subscribers/" + FIRST + "/sites")) {
      Files.copy(api.download("GET", path, null), seen.resolve(path.replace('/', '_')));
    }
    api.call("DELETE", BackupPiece.Start.PATH, null, JsonNode.class);
    assertThat(api.status().shards())
        .noneMatch(shard -> shard.counters().containsKey("backup_age_seconds"));
    assertThat(Files.readString(seen.resolve("_metrics")))
        .contains("hss_wait_seconds_bucket", "hss_shard_vectors_total")
        .contains("# HELP hss_shard_vectors_total Authentication vectors")
        .doesNotContainPattern("(?m)^# HELP \\S+ *$")
        .doesNotContainPattern("(?m)^[^#].*\\n# TYPE")
        .doesNotContain(FIRST);
    // The lab has no routes, and its shards have heard the backup. FiveGLoadTest has a UDM.
    MetricsPage.assertMatchesTheManual(
        Files.readString(seen.resolve("_metrics")), "(?!route_|udm_|shard_backup_unheard)");
    api.patch(
        FIRST,
        SubscriberWrite.of(FIRST, null, k, HexFormat.of().formatHex(keys, 16, 32), "8000", 0));
    lab.printed.append(
        api.bulk(
            List.of(
                    SubscriberWrite.of(k, k, k, k, k, 0),
                    SubscriberWrite.of(FIRST, "", k + "0", k, k, 0))
                .iterator()));
    Files.writeString(seen.resolve("printed"), lab.printed);
    assertThat(filesWith(keys, seen, lab.dir.resolve("data"), lab.dir.resolve("logs"))).isEmpty();

    // The search finds a key that is there, in hex and in binary.
    lab.ok(
        "export --clear-keys --key",
        backupKey,
        "--backup",
        seen.resolve("backup"),
        seen.resolve("clear.csv"));
    Files.write(seen.resolve("planted"), Arrays.copyOfRange(keys, 16, 32));
    assertThat(filesWith(keys, seen))
        .containsExactlyInAnyOrder(seen.resolve("clear.csv"), seen.resolve("planted"));
  }

  @Test
  void oneBackupRestoredTwiceIntoNothingRepeatsNoSqn() throws Exception {
    String deleted = "001017300000001";
    SubscriberWrite card = SubscriberWrite.of(deleted, "", K, OPC, "8000", 0);
    api.put(deleted, SubscriberWrite.of(deleted, "", K, OPC, "8000", 1L << 40));
    api.delete(deleted);
    var far = new MmeList.Mme("far.example", "example");
    api.call("POST", "/v1/unlocated", new MmeList(List.of(far)), MmeList.class);
    Path backup = Files.createDirectory(work.resolve("backups")).resolve("first");
    lab.ok("backup", backup, "--ledger", backup.resolveSibling("restores.ledger"));
    lab.ok("reset --finish");
    assertThat(lab.run("restore --key", backupKey, backup).output()).contains("--overwrite");
    long subscribers = api.status().subscribers();
    long passed = api.get(FIRST).sqn();
    for (int life = 1; life <= 2; life++) {
      try (var empty = OperatedLab.ofNodes(work.resolve("life" + life), 0);
          AdminClient restored = empty.api()) {
        assertThat(empty.run("restore --overwrite --key", backupKey, backup).output())
            .contains("hss init --restoring");
        empty.closeForRestore();
        if (life == 1) {
          assertRefusesWhatCouldRepeatTheLostCluster(empty, backup);
        }
        empty.ok("restore --key", backupKey, backup);
        assertThat(restored.isReady()).isFalse();
        assertThat(empty.ok("subscriber cancel", FIRST)).contains(far.host());
        assertThat(restored.get(FIRST).state().noticesOwed()).contains(far.host());
        empty.open();
        assertThat(Sqn.of(restored.get(FIRST).state().nextSeq(), 0)).isGreaterThan(passed);
        OperatedLab.await("all are counted", () -> restored.status().subscribers() == subscribers);
        Run load = empty.play(1, SUBSCRIBERS).get();
        assertThat(load.exitCode()).as(load.output()).isZero();
        passed = restored.get(FIRST).sqn();
        assertThat(restored.put(deleted, card).created()).isTrue();
        assertThat(restored.get(deleted).state().nextSeq()).isGreaterThan(Sqn.seq(1L << 40));
      }
    }
  }

  private void assertRefusesWhatCouldRepeatTheLostCluster(OperatedLab empty, Path backup)
      throws Exception {
    Path copy = Files.copy(backup, Files.createDirectory(work.resolve("copies")).resolve("first"));
    assertThat(empty.run("restore --key", backupKey, copy).output()).contains("--extra-jump");
    assertThat(empty.ok("restore --dry-run --extra-jump 0 --key", backupKey, copy))
        .doesNotContain("--extra-jump");
    // A ledger appears beside the copy. It knows this cluster's key, but not that backup.
    empty.ok("backup", copy.resolveSibling("second"));
    Run check = empty.run("restore --dry-run --key", backupKey, copy);
    assertThat(check.output()).contains("--extra-jump");
    assertThat(check.exitCode()).isOne();
    assertThat(empty.run("restore --extra-jump 0 --key", backupKey, copy).output())
        .contains("master key was in use before");
  }

  /** The files that hold K or OPc, as bytes, hex or Base64. */
  private static List<Path> filesWith(byte[] keys, Path... folders) throws IOException {
    List<String> forms =
        Stream.of(Arrays.copyOf(keys, 16), Arrays.copyOfRange(keys, 16, 32))
            .flatMap(key ->
                Stream.of(
                    new String(key, ISO_8859_1),
                    HexFormat.of().formatHex(key),
                    HexFormat.of().withUpperCase().formatHex(key),
                    Base64.getEncoder().encodeToString(Arrays.copyOf(key, 15))))
            .toList();
    List<Path> found = new ArrayList<>();
    for (Path folder : folders) {
      try (Stream<Path> files = Files.walk(folder)) {
        List<Path> all = files.filter(Files::isRegularFile).toList();
        assertThat(all).isNotEmpty();
        for (Path file : all) {
          if (forms.stream().anyMatch(Files.readString(file, ISO_8859_1)::contains)) {
            found.add(file);
          }
        }
      }
    }
    return found;
  }
}
