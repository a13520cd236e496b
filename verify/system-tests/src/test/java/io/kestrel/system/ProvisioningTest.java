package io.kestrel.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.aka.Sqn;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.BulkResult;
import io.kestrel.api.Existing;
import io.kestrel.api.Json;
import io.kestrel.api.ProfileSpec;
import io.kestrel.api.SubscriberView;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Profile;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What provisioning must not lose, spend or get wrong by default, on a lab of real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ProvisioningTest {
  private static final String K = "1".repeat(32);
  private static final String OTHER_K = "2".repeat(32);

  private Path work;
  private OperatedLab lab;
  private AdminClient api;
  private AdminClient atB;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    work = folder;
    lab = new OperatedLab(work.resolve("lab"), 20);
    api = lab.api();
    atB = new AdminClient(lab.admin(1), lab.token());
  }

  @AfterAll
  void stop() {
    api.close();
    atB.close();
    lab.close();
  }

  @Test
  void aStaticAddressHasOneHolder() throws IOException {
    Function<String, SubscriberWrite> row =
        imsi ->
            new SubscriberWrite(
                imsi, "", K, null, K, null, null, null, null, Map.of("internet", "10.9.8.7"), null);
    String first = "001017400000001";
    String second = "001017400000002";
    api.put(first, row.apply(first));
    try {
      assertThatThrownBy(
              () -> {
                api.put(second, row.apply(second));
                api.delete(second);
              })
          .hasMessageContaining("10.9.8.7");
      String card = "ue,mil,%s," + K + ",opc," + K + ",8000,000000000000,9,%s\n";
      Path file = work.resolve("addresses.csv");
      Files.writeString(file, card.formatted(second, "10.9.8.7"));
      for (String command : List.of("import --dry-run", "import")) {
        assertThat(lab.run(command + " --format srsran", file).output())
            .contains("belongs to " + first);
      }
      assertThat(api.restore(List.of(row.apply(second)).iterator()).failed()).isZero();
      api.delete(second);
    } finally {
      api.delete(first);
    }
  }

  @Test
  void aShownSqnThatComesBackSpendsNothingButARealOneCounts() throws IOException {
    String imsi = "001010000000001";
    String path = AdminClient.subscriberPath(imsi);
    SubscriberView before = api.get(imsi);
    atB.call("PUT", path, before, JsonNode.class);
    api.call("PATCH", path, before, JsonNode.class);
    api.call("POST", "/v1/subscribers:bulk?existing=replace", before, BulkResult.class);
    lab.ok("export", work.resolve("all.csv"));
    lab.ok("import --update --sqn-base decimal", work.resolve("all.csv"));
    lab.ok("import --update --sqn-base decimal", exportWithKeys("csv"));
    assertThat(api.get(imsi))
        .usingRecursiveComparison()
        .ignoringFields("version")
        .isEqualTo(before);

    for (long real : List.of(64_000L, before.sqn() - 32, before.sqn() + 1)) {
      lab.ok("subscriber set " + imsi + " --sqn", real);
      assertThat(api.get(imsi).state().nextSeq()).isGreaterThan(Sqn.seq(real));
    }
  }

  @ParameterizedTest
  @CsvSource({"srsran, 001017400000001", "open5gs, 001017400000002"})
  void anUpdateResetsNothingForWhichItsFormatHasNoPlace(String format, String imsi)
      throws IOException {
    var apns = List.of(Map.of("name", "web"), Map.of("name", "ims", "qci", 5));
    api.call("PUT", "/v1/profiles/home", Map.of("roaming", false, "apns", apns), JsonNode.class);
    api.call("PUT", "/v1/profiles/home/apns/other", Map.of(), JsonNode.class);
    var addresses = Map.of("web", "10.0.0.7", "other", "2001:db8::");
    api.put(
        imsi,
        new SubscriberWrite(imsi, null, K, null, K, null, null, "home", null, addresses, null));
    api.call("DELETE", "/v1/profiles/home/apns/other", null, JsonNode.class);
    String row =
        Files.readAllLines(exportWithKeys(format)).stream()
            .filter(line -> line.contains(imsi))
            .findFirst()
            .orElseThrow();
    assertThat(lab.printed).contains("no place for a ban on roaming");
    Path file = work.resolve("update." + format);
    String update = "import --update --format " + format;
    long sqn = api.get(imsi).sqn();

    assertThat(
            lab.ok(
                update,
                Files.writeString(
                    file, row.replace(",8000,", ",9000,").replace("\"8000\"", "\"9000\""))))
        .contains("1 updated");
    String otherQci = row.replace(",9,", ",7,").replace("\"index\":9", "\"index\":7");
    assertThat(lab.run(update, Files.writeString(file, otherQci)).output())
        .contains(":1: the subscriber exists, and its profile 'home'", "1 refused");
    assertThat(
            lab.run(update, Files.writeString(file, row.replace("10.0.0.7", "10.0.0.8"))).output())
        .contains("static addresses", "1 refused");
    assertThat(api.get(imsi))
        .extracting(SubscriberView::amf, SubscriberView::profile, SubscriberView::staticAddresses)
        .containsExactly("9000", "home", addresses);
    assertThat(api.get(imsi).sqn()).as("the bound, after its export came back").isEqualTo(sqn);
    api.delete(imsi); // The next case needs its addresses.
  }

  @Test
  void anImportRefusesOtherKeysForOneImsi() throws IOException {
    String first = "imsi,ki,opc\n001017000000001,%s,%s\n".formatted(K, K);
    String second = "001017000000001,%s,%s\n".formatted(K, OTHER_K);
    Run run = lab.run("import", Files.writeString(work.resolve("twice.csv"), first + second));
    assertThat(run.exitCode()).isOne();
    assertThat(run.output())
        .contains("twice.csv:3: 001017000000001 has other keys", "1 added", "1 refused")
        .doesNotContain(K, OTHER_K);
    assertThat(lab.ok("import", Files.writeString(work.resolve("once.csv"), first)))
        .contains("1 already there");
    assertThat(api.get("001017000000001").version()).isOne();
  }

  @Test
  void anImportReadsAPipe() throws Exception {
    Process run = Run.started("import /dev/fd/0 --dir", lab.dir);
    try (var in = run.outputWriter(UTF_8)) {
      in.write("imsi,ki,opc\n001017000000077,%s,%s\n".formatted(K, K));
    }
    assertThat(new String(run.getInputStream().readAllBytes(), UTF_8)).contains("1 added");
    assertThat(run.waitFor()).isZero();
  }

  @Test
  void aSeqJumpRaisesStoredCardsAndChangesNothingElse() throws IOException {
    String imsi = "001017000000002";
    String row = "imsi,ki,opc,msisdn\n" + imsi + ",%s," + K + ",%s\n";
    Path file = work.resolve("jump.csv");
    lab.ok("import", Files.writeString(file, row.formatted(K, "4401")));
    Files.writeString(file, row.formatted(K, "4402") + "001017000000003,%s,%s,\n".formatted(K, K));
    assertThat(lab.ok("import --seq-jump 5000000", file)).contains("1 added, 1 updated");
    assertThat(api.get(imsi).state().nextSeq()).isGreaterThan(5_000_000);
    assertThat(api.get("001017000000003").state().nextSeq()).isGreaterThan(5_000_000);
    assertThat(api.get(imsi).msisdn()).isEqualTo("4401");

    Files.writeString(file, row.formatted(OTHER_K, "4401"));
    assertThat(lab.run("import --seq-jump 9000000", file).output()).contains("has other keys");
    assertThat(api.get(imsi).state().nextSeq()).isLessThan(9_000_000);
  }

  @Test
  void anImportThatStoresNobodyLeavesNoProfile() throws IOException {
    api.putProfile(Profile.DEFAULT); // The lab's names an IMS service, which no import may drop.
    String imsi = "001017000000004";
    api.put(imsi, SubscriberWrite.of(imsi, "", K, K, "8000", 0));
    String document =
        """
        {"imsi": "%s", "security": {"k": "%s", "opc": "%s"}, "slice": [{"session": [{"name": "iot"}]}]}
        """
            .formatted(imsi, K, K);
    Path file = Files.writeString(work.resolve("open5gs.json"), document);
    assertThat(lab.ok("import --format open5gs", file)).contains("0 added", "1 already there");
    assertThat(lab.ok("profile list")).doesNotContain("open5gs-");

    lab.ok("import --update --format open5gs", file);
    assertThat(lab.ok("profile list")).contains(api.get(imsi).profile(), "open5gs-");
  }

  @Test
  void aBulkBarIsLoggedOutlivesALaterRowAndIsMissedInAVendorFile() throws IOException {
    String imsi = "001010000000002";
    var bar =
        new SubscriberWrite(
            imsi,
            null,
            null,
            null,
            null,
            "8001",
            null,
            null,
            true,
            Map.of("internet", "10.0.0.1"),
            null);
    api.bulk(List.of(bar).iterator(), Existing.MERGE);
    api.call(
        "POST", "/v1/subscribers:bulk", Map.of("imsi", imsi, "profile", "default"), JsonNode.class);
    assertThat(api.get(imsi).barred()).isTrue();
    assertThat(api.get(imsi).msisdn()).isEqualTo("999000000002");
    assertThat(Files.readAllLines(lab.dir.resolve("data/a-agent1/audit.log")))
        .filteredOn(line -> line.contains(imsi) && !line.contains("\"GET\""))
        .allSatisfy(
            line -> assertThat(line).contains("\"barred\":true", "\"amf\":\"8001\"", "10.0.0.1"))
        .satisfiesExactly(
            line -> assertThat(line).contains("\"status\":102"),
            line -> assertThat(line).contains("\"status\":200"));

    exportWithKeys("vendor");
    assertThat(lab.printed).contains("no place for bars: 1 barred");
  }

  @Test
  void aDryRunFindsWhatTheImportFinds() throws IOException {
    api.call(
        "PUT",
        "/v1/profiles/four",
        Map.of("apns", List.of(Map.of("name", "a", "pdnType", "ipv4"))),
        JsonNode.class);
    var random = new Random(1);
    var all = new StringBuilder();
    for (String options : List.of("", " --update", "", " --seq-jump 1", " --update")) {
      var text = new StringBuilder("imsi,msisdn,ki,opc,profile,static_addresses\n");
      for (int row = 0; row < 60; row++) {
        text.append(
            "0010171000000%02d,%s,%s,%s,%s\n"
                .formatted(
                    random.nextInt(60),
                    pick(
                        random,
                        "",
                        "0770",
                        "4490" + random.nextInt(30),
                        "4490" + random.nextInt(30)),
                    pick(random, ",", K + "," + K, K + "," + K, K + "," + OTHER_K),
                    pick(random, "", "", "", "four", "none"),
                    pick(random, "", "", "a=10.0.0.1", "a=10.0.0.1 a=2001:db8::")));
      }
      Path file = Files.writeString(work.resolve("random.csv"), text);
      String dry = lab.run("import --dry-run" + options, file).output();
      String real = lab.run("import" + options, file).output();
      assertThat(refusals(dry)).isEqualTo(refusals(real));
      assertThat(dry)
          .containsPattern(
              real.replaceAll(
                  "(?s).*\\b(\\d+) added, (\\d+) updated, (\\d+) already.*",
                  " $1 would be added, $2 updated and $3 left"));
      all.append(real);
    }
    assertThat(all)
        .contains(
            "belongs to", "other keys", "no such profile", "needs k", "international", "ipv6");
  }

  @Test
  void aDryRunWithNoClusterFindsANumberThatIsThereTwice() throws Exception {
    String rows = "imsi,msisdn,ki,opc\n001017200000001,44,$K,$K\n001017200000002,+44,$K,$K\n";
    Run run =
        Run.hss(
            "import --dry-run", Files.writeString(work.resolve("same.csv"), rows.replace("$K", K)));
    assertThat(run.exitCode()).isOne();
    assertThat(run.output()).contains("same.csv:3: the msisdn belongs to 001017200000001");
  }

  @Test
  void anEncryptedExportComesBackOnlyWithItsKnownCard() throws IOException {
    Path key = Files.writeString(work.resolve("transport.hex"), "000102030405060708090a0b0c0d0e0f");
    String transport =
        " --transport-check c6a13b --transport-key-file " + key + " --transport-cipher ";
    Path backup = work.resolve("encrypted.backup");
    Path file = work.resolve("encrypted.csv");
    lab.ok("backup", backup);
    String printed =
        lab.ok("export" + transport + "aes_cbc --key", backupKey(), "--backup", backup, file);
    Path card =
        Files.writeString(
            work.resolve("card.json"),
            printed.substring(printed.indexOf('{'), printed.indexOf('}') + 1));
    String command = "import --sqn-base decimal" + transport;
    assertThat(lab.run(command + "aes_cbc", file).output()).contains("need --known-card");
    assertThat(lab.run(command + "aes_ecb --known-card", card, file).output())
        .contains("no row was taken");
    assertThat(lab.ok(command + "aes_cbc --known-card", card, file)).contains(" 0 refused");
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void whatProvisioningRefusesIsStillRestoredAndCanBeBarred() {
    String imsi = "001017300000001";
    var apn = new Apn(1, "a", 0, 1, 8, false, true, 1, 1);
    var profile = new Profile("old", 0, 0, 0, true, true, 0, List.of(apn));
    var row =
        new SubscriberWrite(
            imsi, "0770", K, null, K, null, null, "old", null, Map.of("a", "2001:db8::"), null);
    assertThatThrownBy(() -> api.putProfile(profile)).hasMessageContainingAll("GBR", "UE-AMBR");
    api.call(
        "PUT",
        ProfileSpec.path(profile.name()) + "?verbatim=true",
        ProfileSpec.of(profile),
        JsonNode.class);
    assertThatThrownBy(() -> api.put(imsi, row)).hasMessageContaining("international");
    assertThat(api.restore(List.of(row).iterator()).created()).isOne();
    assertThat(lab.run("subscriber set " + imsi + " --address a=2001:db8:1::").output())
        .contains("static ipv6");

    Path backup = work.resolve("old.backup");
    lab.ok("backup", backup);
    api.delete(imsi);
    lab.ok("profile delete old");
    lab.ok("restore --overwrite --extra-jump 0 --key", backupKey(), backup);
    lab.ok("subscriber set " + imsi + " --barred true");
    assertThat(api.get(imsi))
        .extracting(SubscriberView::msisdn, SubscriberView::staticAddresses)
        .containsExactly(row.msisdn(), row.staticAddresses());
    assertThat(lab.ok("profile list")).contains("Mend old: the UE-AMBR");
  }

  @Test
  void aSubscriberCanBeBarredByItsNumber() {
    String imsi = "001017400000001";
    api.put(
        imsi,
        new SubscriberWrite(null, "447700974001", K, null, K, null, null, null, null, null, null));
    assertThat(lab.ok("subscriber set +447700974001 --barred true")).contains("Changed " + imsi);
    assertThat(api.get(imsi).barred()).isTrue();
    api.delete(imsi);
    assertThat(lab.run("subscriber set +447700974001 --barred true").exitCode()).isOne();
  }

  @Test
  void otherUsersCannotReadTheData() throws IOException {
    for (String name : List.of("a-agent1", "a-agent1/audit.log", "a-node1")) {
      assertThat(
              PosixFilePermissions.toString(
                  Files.getPosixFilePermissions(lab.dir.resolve("data").resolve(name))))
          .endsWith("------");
    }
  }

  @Test
  void racingProfileWritesLeaveOneWinnerEverywhere() {
    for (int race = 1; race <= 30; race++) {
      int timer = 100 * race;
      var rival = CompletableFuture.supplyAsync(() -> putsProfile(atB, timer + 1));
      List<Boolean> stored = List.of(putsProfile(api, timer), rival.join());
      JsonNode profile = atB.call("GET", "/v1/profiles/raced", null, JsonNode.class);
      int winner = profile.path("periodicUpdateSeconds").asInt() - timer;
      assertThat(stored.get(winner)).as("the write that stands was acknowledged").isTrue();
      assertThat(api.profiles().incomplete()).isEmpty();
    }
  }

  @Test
  void ofRacingProfileWritesOnOneETagExactlyOneWins() throws Exception {
    try (var http = HttpClient.newHttpClient()) {
      var first = http.send(profileWrite(0, 1).build(), BodyHandlers.discarding());
      String etag = first.headers().firstValue("ETag").orElseThrow();
      for (int race = 1; race <= 20; race++) {
        List<CompletableFuture<HttpResponse<String>>> rivals = new ArrayList<>();
        for (int site = 0; site < 3; site++) {
          var write = profileWrite(site, 100 * race + site).header("If-Match", etag).build();
          rivals.add(http.sendAsync(write, BodyHandlers.ofString()));
        }
        var answers =
            rivals.stream()
                .map(CompletableFuture::join)
                .sorted(Comparator.comparingInt(HttpResponse::statusCode))
                .toList();
        assertThat(answers).extracting(HttpResponse::statusCode).containsExactly(200, 412, 412);
        assertThat(atB.call("GET", "/v1/profiles/tagged", null, JsonNode.class))
            .isEqualTo(Json.MAPPER.readTree(answers.getFirst().body()));
        etag = answers.getFirst().headers().firstValue("ETag").orElseThrow();
      }
    }
  }

  @Test
  @Order(Order.DEFAULT + 2)
  void aSiteThatIsCutOffPassesNothingOffAsCurrent() throws Exception {
    String imsi = "001010000000003";
    Path token = lab.dir.resolve("deployment/authority/monitor.token");
    String atA = " --admin " + lab.admin(0) + " --token-file " + token;
    lab.ok("lab split a b,c");
    assertThatThrownBy(() -> api.list(null, 100)).hasMessageContaining("try again");
    assertThat(Run.hss("export" + atA, work.resolve("stale.csv")).exitCode()).isOne();
    assertThat(work.resolve("stale.csv")).doesNotExist();
    Run show = Run.hss("subscriber show " + imsi + atA);
    assertThat(show.exitCode()).isOne();
    assertThat(show.output()).contains("may be out of date", "NEXT SEQ");
    assertThat(atB.list(null, 100).subscribers()).extracting(SubscriberView::imsi).contains(imsi);
  }

  private HttpRequest.Builder profileWrite(int site, int timer) throws IOException {
    return HttpRequest.newBuilder(lab.admin(site).resolve("/v1/profiles/tagged"))
        .header("Authorization", "Bearer " + lab.token())
        .PUT(BodyPublishers.ofString("{\"periodicUpdateSeconds\": " + timer + "}"));
  }

  private static boolean putsProfile(AdminClient at, int timer) {
    try {
      at.call("PUT", "/v1/profiles/raced", Map.of("periodicUpdateSeconds", timer), JsonNode.class);
      return true;
    } catch (ApiException e) {
      assertThat(e.status()).isEqualTo(ApiException.CONFLICT);
      return false;
    }
  }

  private static String pick(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static List<String> refusals(String output) {
    return output.lines().filter(line -> line.contains(".csv:")).sorted().toList();
  }

  private Path backupKey() {
    return lab.dir.resolve("deployment/authority/backup.key");
  }

  private Path exportWithKeys(String format) {
    Path backup = work.resolve(format + ".backup");
    Path file = work.resolve("keys." + format);
    lab.ok("backup", backup);
    lab.ok("export --clear-keys --format", format, "--key", backupKey(), "--backup", backup, file);
    return file;
  }
}
