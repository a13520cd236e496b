package io.kestrel.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.provision.CatalogueWatch;
import io.kestrel.api.Json;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.protocol.Selection;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Topology;
import io.kestrel.protocol.Turn;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes that meet a condition, a rival, a half-made change or a stop. */
@Timeout(60)
class WritesTest {
  private static final Topology TOPOLOGY = new Topology(4, List.of());
  private static final String IMSI = "001010000000001";
  private static final String OTHER_IMSI = "001010000000002";
  private static final String ALICE = "subscribers/" + IMSI;
  private static final String GOLD = "profiles/gold";
  private static final String BULK = "subscribers:bulk";

  private final NodeClient client = PlayedAgent.clientOf(TOPOLOGY.partitions());
  private final StoringNode node = new StoringNode(client);
  private final HttpClient http = HttpClient.newHttpClient();
  private PlayedAgent agent;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    agent = new PlayedAgent(client, node, folder);
    node.store(alice("default", false));
  }

  @AfterEach
  void stop() throws IOException {
    http.shutdownNow();
    agent.close();
  }

  /** The bar is named, though the copy that was read has it already. */
  @ParameterizedTest
  @CsvSource({
    "PATCH, " + ALICE + ", true",
    "POST, " + BULK + "?existing=merge, true",
    "PUT, " + ALICE + ", false"
  })
  void eachReplicaKeepsItsOwnValueOfWhatAWriteDoesNotName(
      String method, String path, boolean keeps) {
    node.store(alice("default", true));
    assertThat(status(method, path, row(IMSI, "'barred': true"))).isEqualTo(200);
    var put =
        (Provision.Put)
            node.served.stream().filter(Provision.Put.class::isInstance).findAny().orElseThrow();
    Subscriber written = put.kept().merge(put.subscriber(), alice("gold", false));
    assertThat(written.barred()).isTrue();
    assertThat(written.profile()).isEqualTo(keeps ? "gold" : "default");
  }

  @Test
  void aPatchNeverWritesOnAVersionThatItHasNotRead() {
    barAfterReads(1);
    assertThat(status("PATCH", ALICE, "{'amf': '9000'}", "If-Match", "\"2\"")).isEqualTo(412);
    assertThat(stored().barred()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"PATCH,X-None", "PATCH,If-Match", "PUT,X-None", "PUT,If-Match"})
  void aWriteThatAsksForNoVersionOutlastsItsRivals(String method, String header) {
    barAfterReads(100);
    assertThat(status(method, ALICE, "{'amf': '9000'}", header, "*")).isEqualTo(200);
    assertThat(stored().amf()).isEqualTo(0x9000);
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, profiles/default, If-None-Match, *, 412",
    "DELETE, profiles/default/apns/internet, If-None-Match, *, 400",
    "PATCH, " + ALICE + ", If-None-Match, *, 412",
    "DELETE, " + ALICE + ", If-None-Match, *, 412",
    "PUT, " + ALICE + ", If-None-Match, \"1\", 400",
    "PUT, " + ALICE + ", If-Unmodified-Since, 2001, 400",
    "PUT, subscribers/" + OTHER_IMSI + ", If-Match, \"0\", 412",
    "PUT, subscribers/" + OTHER_IMSI + ", If-Match, *, 412",
    "POST, " + ALICE + "/cancel, If-Match, \"7\", 400",
    "GET, " + ALICE + ", X-HTTP-Method-Override, PUT, 400",
    "POST, " + BULK + ", If-Match, \"7\", 400"
  })
  void noConditionIsIgnored(String method, String path, String header, String value, int status) {
    assertThat(status(method, path, "{}", header, value)).isEqualTo(status);
    assertThat(node.served)
        .noneMatch(one -> one instanceof Provision.Put || one instanceof Provision.PutProfile);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "PUT | " + ALICE + " | {} | only a row of a bulk merge",
        "PATCH | " + ALICE + " | {} | only a row of a bulk merge",
        "POST | " + BULK + "?existing=replace | {} | only a row of a bulk merge",
        "POST | " + BULK + " | {'exists': false} | in ifStored",
        "POST | " + BULK + " | {'staticAddresses': [{'internet': 'x'}]} | in ifStored",
        "POST | " + BULK + " | {'profiles': ['silver']} | got the profile 'default'"
      })
  void norIsThatOfARow(String method, String path, String condition, String error) {
    String body = row(IMSI, "'profile': 'gold', 'ifStored': " + condition);
    assertThat(send(method, path, body).join().body()).contains(error);
    assertThat(node.served).noneMatch(Provision.Put.class::isInstance);
  }

  /** A restore or a waiver takes versions back, as a second node does here. */
  @ParameterizedTest
  @CsvSource({"4477, 0, false, 412", "'', 1, false, 412", "'', 0, true, 412", "'', 0, false, 200"})
  void anETagMatchesNoOtherRecordOfItsVersion(String msisdn, byte key, boolean barred, int status) {
    String etag = etagOf(send("GET", ALICE, ""));
    byte[] keys = new byte[32];
    keys[31] = key;
    long imsi = Digits.pack(IMSI);
    node.subscribers.put(
        imsi, new Subscriber(imsi, Digits.pack(msisdn), keys, 0, 99, "default", barred, List.of()));
    assertThat(status("PATCH", ALICE, "{'amf': '9000'}", "If-Match", etag)).isEqualTo(status);
  }

  @Test
  void aWriteThatChangesNothingStillChangesTheETag() {
    String read = etagOf(send("GET", ALICE, ""));
    assertThat(etagOf(send("PATCH", ALICE, "{}", "If-Match", read))).isNotEqualTo(read);
    assertThat(send("PATCH", ALICE, "{}", "If-Match", "\"2\"").join().body())
        .contains("a version is no ETag");
  }

  private static String etagOf(CompletableFuture<HttpResponse<String>> answer) {
    return answer.join().headers().firstValue("ETag").orElseThrow();
  }

  @Test
  void aTombstoneTakesNoSqnThatAPatchWouldRefuse() {
    assertThat(status("PUT", ALICE + "/tombstone", "{'sqn': 281474976710655}")).isEqualTo(400);
    assertThat(node.subscribers).isNotEmpty();
  }

  @Test
  void aNullInAChangeOfSomeFieldsIsRefused() {
    assertThat(send("PATCH", ALICE, "{'msisdn': null}").join().body()).contains("msisdn is null");
    assertThat(send("POST", BULK, row(IMSI, "'barred': null")).join().body())
        .contains("barred is null");
  }

  @Test
  void theRepeatOfAConditionalProfileChangeThatBrokeOffFinishesIt() {
    String etag = etagOf(send("PUT", GOLD, "{}"));
    Profile old = node.profiles.getLast().get("gold");
    assertThat(status("PUT", GOLD, "{'roaming': false}", "If-Match", etag)).isEqualTo(200);
    node.profiles.getLast().put("gold", old);
    assertThat(send("GET", "profiles", "").join().body()).contains("\"incomplete\":[\"gold\"]");

    assertThat(status("PUT", GOLD, "{'roaming': false}", "If-Match", etag)).isEqualTo(412);
    assertThat(node.profiles).noneMatch(copies -> copies.get("gold").roaming());
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, {'roaming': false}, " + GOLD + ", {}",
    "DELETE, '', " + GOLD + ", {}",
    "GET, '', catalogue, {'profiles': [{'name': 'gold'}]}"
  })
  void anItemsETagDoesNotComeBackWithItsContent(
      String method, String body, String pathBack, String bodyBack) {
    finalizeUpgrade();
    String etag = etagOf(send("PUT", GOLD, "{}"));
    assertThat(status("PUT", "profiles/silver", "{}")).isEqualTo(200);
    assertThat(etagOf(send("GET", GOLD, ""))).isEqualTo(etag);
    assertThat(status(method, GOLD, body)).isEqualTo(200);
    assertThat(status("PUT", pathBack, bodyBack)).isEqualTo(200);
    assertThat(status("PUT", GOLD, "{'roaming': false}", "If-Match", etag)).isEqualTo(412);
    assertThat(status("DELETE", GOLD, "", "If-Match", etag)).isEqualTo(412);
    assertThat(status("DELETE", GOLD, "", "If-Match", etagOf(send("GET", GOLD, ""))))
        .isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({
    GOLD + ", {}, 503",
    "catalogue, {'profiles': [{'name': 'gold'}]}, 503",
    "profiles/silver, {}, 200",
    "catalogue, {'profiles': [{'name': 'silver'}]}, 200"
  })
  void aChangeOfTheCatalogueThatWasHeldUpYields(String path, String body, int status)
      throws Exception {
    finalizeUpgrade();
    try (Socket held = sendHead(path, body)) {
      Thread.sleep(600); // A request's age is by the real clock.
      assertThat(status("PUT", GOLD, "{'roaming': false}")).isEqualTo(200);
      assertThat(sendBody(held, body)).contains("HTTP/1.1 " + status);
    }
    assertThat(node.profiles).noneMatch(copies -> copies.get("gold").roaming());
  }

  @Test
  void aChangeOfTheCatalogueCountsAsNoUndo() throws Exception {
    String before = send("GET", "cluster/id", "").join().body();
    assertThat(status("PUT", GOLD, "{}")).isEqualTo(200);
    assertThat(send("GET", "cluster/id", "").join().body()).contains("undos").isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource({"profiles/trial", "profiles/default/apns/corp"})
  void soItDoesToADeletionThatFoundNothing(String path) throws Exception {
    finalizeUpgrade();
    try (Socket held = sendHead(path, "{}")) {
      Thread.sleep(600);
      assertThat(status("DELETE", path, "")).isEqualTo(404);
      assertThat(sendBody(held, "{}")).contains("HTTP/1.1 503");
    }
    assertThat(status("DELETE", path, "")).isEqualTo(404);
    assertThat(status("PUT", path, "{}")).isEqualTo(200);
  }

  /** Returns once the agent waits for the body. */
  private Socket sendHead(String path, String body) throws IOException {
    var caller = new Socket(InetAddress.getLoopbackAddress(), agent.port);
    String head =
        "PUT /v1/%s HTTP/1.1\r\nHost: hss\r\nAuthorization: Bearer %s\r\nConnection: close\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
            .formatted(path, PlayedAgent.TOKEN, body.length());
    caller.getOutputStream().write(head.getBytes(UTF_8));
    assertThat(new String(caller.getInputStream().readNBytes(12), UTF_8)).endsWith("100");
    return caller;
  }

  private static String sendBody(Socket caller, String body) throws IOException {
    caller.getOutputStream().write(body.replace('\'', '"').getBytes(UTF_8));
    return new String(caller.getInputStream().readNBytes(40), UTF_8);
  }

  @Test
  void anEditInsideTheStateOfAnAnswerIsRefused() throws IOException {
    assertThat(send("GET", ALICE, "").join().body()).doesNotContain("checksum");
    finalizeUpgrade();
    var answer = Json.MAPPER.readTree(send("GET", ALICE, "").join().body());
    assertThat(status("PUT", ALICE, answer.toString())).isEqualTo(200);
    answer.required("state").withObject("").put("purged", true);
    assertThat(status("PUT", ALICE, answer.toString())).isEqualTo(400);
    assertThat(send("POST", BULK, answer.toString()).join().body()).contains("has been edited");
  }

  @Test
  void anAgentMendsAChangeThatBrokeOff() {
    assertThat(status("PUT", "profiles/default", "{'roaming': false}")).isEqualTo(200);
    node.profiles.getLast().put("default", Profile.DEFAULT);
    var watch = new CatalogueWatch(cluster());
    watch.look();
    watch.look();
    assertThat(node.profiles).noneMatch(copies -> copies.get("default").roaming());
  }

  @ParameterizedTest
  @CsvSource({"PUT, " + ALICE, "POST, " + BULK + "?existing=replace"})
  void aSimIsNotActivatedByLeavingItsStatusOut(String method, String path) {
    finalizeUpgrade();
    for (String status : List.of("swapped", "stock")) {
      assertThat(status("PATCH", ALICE, "{'status': '" + status + "'}")).isEqualTo(200);
      assertThat(send(method, path, row(IMSI, "'amf': '8000'")).join().body())
          .contains("give its status");
    }
    send(method, path, row(IMSI, "'msisdn': '4477'")).join();
    assertThat(stored().status()).isEqualTo(SimStatus.ACTIVE);
  }

  @Test
  void aCatalogueOfTinyValuesIsRefusedUnparsed() {
    assertThat(status("PUT", "catalogue", "{'profiles': [" + "[],".repeat(900_000) + "{}]}"))
        .isEqualTo(413);
  }

  @ParameterizedTest
  @CsvSource({"PUT", "PATCH"})
  void aBodyHasRoomForAllRepositoryDataWithItsEscapes(String method) {
    finalizeUpgrade();
    String body =
        "{'ims': {'repositoryData': [{'serviceIndication': 'a', 'serviceData': '<ServiceData><a>%s</a></ServiceData>'}]}}"
            .formatted(("\\" + "u0078").repeat(RepositoryData.MAX_BYTES - 200));
    assertThat(status(method, ALICE, body)).isEqualTo(200);
    assertThat(status(method, ALICE, "{" + " ".repeat(64 << 10) + "}")).isEqualTo(413);
    assertThat(status(method, ALICE, "{'x': '" + "x".repeat(64 << 10) + "'}")).isEqualTo(413);
  }

  @Test
  void swapsArePausedUntilTheUpgradeIsFinalized() {
    cluster().raiseLevel(Level.V8);
    var answer = send("POST", ALICE + ":swap", "{'to': '" + OTHER_IMSI + "'}").join();
    assertThat(answer.statusCode()).isEqualTo(503);
    assertThat(answer.body()).contains("paused until the upgrade is finalized");
  }

  @Test
  void aSubscribersOwnBarringWaitsForLevel10() {
    String body = "{'extraBarring': ['international']}";
    cluster().raiseLevel(Level.V9);
    assertThat(send("PATCH", ALICE, body).join().body()).contains("level 10");
    assertThat(send("POST", BULK, row(IMSI, "'extraBarring': ['international']")).join().body())
        .contains("level 10");
    cluster().raiseLevel(Level.V10);
    assertThat(status("PATCH", ALICE, body)).isEqualTo(200);
  }

  @Test
  void aSwapHeedsTheOldSimsETag() {
    finalizeUpgrade();
    assertThat(status("PUT", "subscribers/" + OTHER_IMSI, "{'status': 'stock'}")).isEqualTo(201);
    String shown = etagOf(send("GET", ALICE, ""));
    assertThat(status("PATCH", ALICE, "{'msisdn': '4477'}")).isEqualTo(200);
    String to = "{'to': '" + OTHER_IMSI + "'}";
    assertThat(status("POST", ALICE + ":swap", to, "If-Match", shown)).isEqualTo(412);
    assertThat(node.served).noneMatch(Provision.Swap.class::isInstance);
    node.afterAnswer =
        request -> {
          if (request instanceof Provision.Swap) {
            endSwap();
          }
        };
    String current = etagOf(send("GET", ALICE, ""));
    for (int call = 0; call < 2; call++) {
      assertThat(status("POST", ALICE + ":swap", to, "If-Match", current)).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "'barred': true;409",
        "'barred': true, 'amf': '9000';409",
        "'profile': 'default';409",
        "'amf': '9000';200",
        "'status': 'active';409",
        "'status': 'swapping', 'barred': true;409",
        "'status': 'stock';200",
        "'msisdn': '4478';409"
      })
  void aChangeThatWaitsForASwapIsNeverSentOn(String fields, int status) {
    finalizeUpgrade();
    long other = Digits.pack(OTHER_IMSI);
    assertThat(status("PUT", "subscribers/" + OTHER_IMSI, "{'status': 'stock'}")).isEqualTo(201);
    node.store(node.subscribers.get(other).becoming(SimStatus.STOCK, Digits.pack(IMSI)));
    node.store(stored().becoming(SimStatus.SWAPPING, other));
    node.afterAnswer =
        request -> {
          if (request instanceof Provision.Get get
              && get.imsi() == other
              && stored().status() == SimStatus.SWAPPING) {
            endSwap();
          }
        };
    var answer = send("PATCH", ALICE, "{" + fields + "}").join();
    assertThat(answer.statusCode()).isEqualTo(status);
    assertThat(answer.body().contains(OTHER_IMSI)).isEqualTo(status == 409);
    assertThat(node.subscribers.get(other).barred()).isFalse();
    assertThat(stored().barred()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"4477", "4478"})
  void aRepeatedNumberThatOutwaitsASwapRenumbersNobody(String numberSince) {
    finalizeUpgrade();
    long other = Digits.pack(OTHER_IMSI);
    assertThat(status("PATCH", ALICE, "{'msisdn': '4477'}")).isEqualTo(200);
    String sale = "{'msisdn': '4478'}";
    assertThat(status("PUT", "subscribers/" + OTHER_IMSI, sale)).isEqualTo(201);
    Subscriber renumbered = node.subscribers.get(other);
    node.store(renumbered.withoutNumber().becoming(SimStatus.STOCK, Digits.pack(IMSI)));
    node.store(stored().becoming(SimStatus.SWAPPING, other));
    node.afterAnswer =
        request -> {
          // The swap ends after the first reading, and a write of the new SIM may follow it.
          if (request instanceof Provision.Get && stored().status() == SimStatus.SWAPPING) {
            endSwap();
            if (renumbered.msisdn() == Digits.pack(numberSince)) {
              node.store(renumbered);
            }
          }
        };
    assertThat(status("PATCH", ALICE, "{'msisdn': '4477', 'barred': true}")).isEqualTo(409);
    assertThat(node.subscribers.get(other).msisdn()).isEqualTo(Digits.pack(numberSince));
    assertThat(node.subscribers.get(other).barred()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"PATCH, " + ALICE, "POST, " + BULK})
  void aLiftThatOutwaitsASwapIsRefused(String method, String path) {
    finalizeUpgrade();
    long other = Digits.pack(OTHER_IMSI);
    assertThat(status("PUT", "subscribers/" + OTHER_IMSI, "{'status': 'stock'}")).isEqualTo(201);
    node.store(node.subscribers.get(other).becoming(SimStatus.STOCK, Digits.pack(IMSI)));
    node.store(stored().becoming(SimStatus.SWAPPING, other));
    node.afterAnswer =
        request -> {
          // The swap ends after the first reading, and the new SIM is barred.
          if (request instanceof Provision.Get && stored().status() == SimStatus.SWAPPING) {
            endSwap();
            node.store(node.subscribers.get(other).withServiceOf(alice("default", true)));
          }
        };
    assertThat(send(method, path, row(IMSI, "'barred': false")).join().body())
        .contains("has been swapped to " + OTHER_IMSI);
    assertThat(node.subscribers.get(other).barred()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"PATCH, " + ALICE, "POST, " + BULK})
  void soIsOneThatComesLaterButNotAWriteThatKnowsOfTheSwap(String method, String path) {
    finalizeUpgrade();
    assertThat(status("PUT", "subscribers/" + OTHER_IMSI, "{'status': 'stock'}")).isEqualTo(201);
    endSwap();
    String refusal = "has been swapped to " + OTHER_IMSI;
    assertThat(send(method, path, row(IMSI, "'barred': false")).join().body()).contains(refusal);
    for (String status : List.of("swapped", "active")) {
      String fields = "'barred': false, 'status': '" + status + "'";
      assertThat(send(method, path, row(IMSI, fields)).join().body()).doesNotContain(refusal);
      assertThat(stored().status().name()).isEqualToIgnoringCase(status);
    }
  }

  @Test
  void norDoesARowPassThatOutwaitsItInTheQueue() throws Exception {
    finalizeUpgrade();
    assertThat(status("PUT", "subscribers/" + OTHER_IMSI, "{'status': 'stock'}")).isEqualTo(201);
    try (Socket earlier = sendHead(ALICE, "{}")) {
      var load = send("POST", BULK, row(IMSI, "'barred': false"));
      Thread.sleep(1500); // The queue goes by the real clock.
      endSwap();
      sendBody(earlier, "{}");
      assertThat(load.join().body()).contains("has been swapped");
    }
  }

  @Test
  void anOldSimWhoseSuccessorIsDeletedMeanwhileIsNotCalledUnknown() {
    finalizeUpgrade();
    long other = Digits.pack(OTHER_IMSI);
    assertThat(status("PUT", "subscribers/" + OTHER_IMSI, "{'status': 'stock'}")).isEqualTo(201);
    node.store(stored().becoming(SimStatus.SWAPPING, other));
    node.afterAnswer =
        request -> {
          if (request instanceof Provision.Get && stored().status() == SimStatus.SWAPPING) {
            endSwap();
            node.subscribers.remove(other);
          }
        };
    assertThat(status("PATCH", ALICE, "{'barred': true}")).isEqualTo(409);
  }

  @Test
  void aBarThatComesAfterASwapSparesTheNewSimThoughTheNearestCopyIsBehind() {
    finalizeUpgrade();
    long other = Digits.pack(OTHER_IMSI);
    assertThat(status("PUT", "subscribers/" + OTHER_IMSI, "{'status': 'stock'}")).isEqualTo(201);
    node.freezeNearestCopy(Digits.pack(IMSI));
    endSwap();

    assertThat(status("PATCH", ALICE, "{'barred': true}")).isEqualTo(409);
    assertThat(node.subscribers.get(other).barred()).isFalse();
  }

  private void endSwap() {
    Subscriber next = node.subscribers.get(Digits.pack(OTHER_IMSI));
    node.store(next.withServiceOf(stored()).becoming(SimStatus.ACTIVE, Digits.NONE));
    node.store(stored().retired(next.imsi()));
  }

  @Test
  void aProfileInUseIsDeletedNowhere() {
    assertThat(status("PUT", GOLD, "{}")).isEqualTo(200);
    node.store(alice("gold", false));
    assertThat(status("DELETE", GOLD, "")).isEqualTo(409);
    assertThat(node.served).noneMatch(Provision.DeleteProfile.class::isInstance);
  }

  @Test
  void aProfileThatIsTakenJustAfterTheCheckIsDeletedNowhere() {
    send("PUT", GOLD, "{}").join();
    var check =
        new Provision.GetItems(
            TOPOLOGY.partitionOf(Digits.pack(IMSI)),
            true,
            Selection.of(Item.Kind.PROFILE.named("gold")).withUse());
    var fewestCopies = new AtomicInteger(TOPOLOGY.partitions());
    node.afterAnswer =
        request -> {
          if (request.equals(check)) {
            node.store(alice("gold", false));
          }
          long copies = node.profiles.stream().filter(each -> each.containsKey("gold")).count();
          fewestCopies.accumulateAndGet((int) copies, Math::min);
        };
    assertThat(status("DELETE", GOLD, "")).isEqualTo(409);
    assertThat(fewestCopies).hasValue(TOPOLOGY.partitions());
    assertThat(node.closed).allMatch(Set::isEmpty);
  }

  @ParameterizedTest
  @CsvSource({"PATCH, " + ALICE, "POST, " + BULK})
  void aDeletionWhoseAgentDiedAfterClosingTheProfileLeavesNoTrace(String method, String path) {
    assertThat(status("PUT", GOLD, "{}")).isEqualTo(200);
    node.closed.forEach(names -> names.add("gold"));
    assertThat(send("GET", "profiles", "").join().body()).contains("gold", "\"incomplete\":[]");
    send(method, path, row(IMSI, "'profile': 'gold'")).join();
    assertThat(stored().profile()).isEqualTo("gold");
  }

  @Test
  void aProfileForWhichOnePartitionLacksRoomIsStoredNowhere() {
    String name = "x".repeat(Item.room(Level.V6) - 150);
    node.profiles.getLast().put(name, new Profile(name, 1, 1, 0, true, true, 0, List.of()));
    assertThat(status("PUT", GOLD, "{}")).isEqualTo(409);
    assertThat(node.served).noneMatch(Provision.PutProfile.class::isInstance);
  }

  /** As a creation or a deletion leaves it whose agent died. */
  @ParameterizedTest
  @CsvSource({"PATCH, " + ALICE, "POST, " + BULK})
  void aProfileThatSomePartitionsLackCanBeGivenToAnyone(String method, String path) {
    assertThat(status("PUT", GOLD, "{}")).isEqualTo(200);
    node.profiles.get(TOPOLOGY.partitionOf(Digits.pack(IMSI))).remove("gold");
    send(method, path, row(IMSI, "'profile': 'gold'")).join();
    assertThat(stored().profile()).isEqualTo("gold");
    assertThat(send(method, path, row(IMSI, "'profile': 'lead'")).join().body())
        .contains("no such profile");
  }

  @ParameterizedTest
  @CsvSource({
    "PATCH, " + ALICE,
    "PUT, " + ALICE,
    "POST, " + BULK,
    "POST, " + BULK + "?existing=replace"
  })
  void anAddressIsHeldToAProfileThatItsOwnPartitionLacks(String method, String path) {
    assertThat(status("PUT", GOLD, "{}")).isEqualTo(200);
    node.profiles.get(TOPOLOGY.partitionOf(Digits.pack(IMSI))).remove("gold");
    String row = row(IMSI, "'profile': '%s', 'staticAddresses': {'%s': '10.0.0.1'}");
    assertThat(send(method, path, row.formatted("gold", "intrenet")).join().body())
        .contains("which the profile gold lacks");
    assertThat(send(method, path, row.formatted("lead", "internet")).join().body())
        .contains("no such profile");
    send(method, path, row.formatted("gold", "internet")).join();
    assertThat(stored().staticAddresses()).hasSize(1);
  }

  @Test
  void aRestoreTakesAnAddressThatProvisioningRefuses() {
    String row = row(IMSI, "'staticAddresses': {'intrenet': '0.0.0.0'}");
    assertThat(send("POST", BULK + "?existing=replace&verbatim=true", row).join().body())
        .contains("\"updated\":1");
    assertThat(send("POST", BULK, row(IMSI, "'barred': true")).join().body())
        .contains("\"updated\":1");
    assertThat(status("PUT", ALICE, send("GET", ALICE, "").join().body())).isEqualTo(200);
    assertThat(stored().staticAddresses()).hasSize(1);
  }

  @Test
  void aReplacingRowDoesNotGetANumberThatOnlyALaterRowFrees() {
    assertThat(status("PATCH", ALICE, "{'msisdn': '4477'}")).isEqualTo(200);
    String updated = "001010000000003";
    assertThat(status("PUT", "subscribers/" + updated, "{}")).isEqualTo(201);
    String rows =
        row(updated, "'barred': true")
            + row(OTHER_IMSI, "'msisdn': '4477'")
            + row(IMSI, "'msisdn': ''");
    assertThat(send("POST", BULK + "?existing=replace", rows).join().body())
        .contains("\"created\":0", "\"updated\":2", "\"failed\":1");
  }

  @ParameterizedTest
  @CsvSource({"STRAGGLER", "SWAPPED", "NO_ROOM_FOR_PLAN"})
  void aRowThatWasInDoubtIsNeverCalledNotStored(Refusal ofItsRepeat) {
    node.script.addAll(List.of(Refusal.FATE_UNKNOWN.answer(), ofItsRepeat.answer()));
    assertThat(send("POST", BULK, row(IMSI, "'barred': true")).join().body())
        .contains("\"failed\":1", "may have been stored")
        .doesNotContain("not stored");
  }

  @Test
  void aReplacingRowKeepsAnAddressThatItShares() {
    finalizeUpgrade();
    String address = "'staticAddresses': {'internet': '10.0.0.1'}";
    String rows = row(IMSI, address) + row(OTHER_IMSI, address);
    for (String query : List.of("?existing=replace&verbatim=true", "?existing=replace")) {
      assertThat(send("POST", BULK + query, rows).join().body()).contains("\"failed\":0");
    }
  }

  @Test
  void onlyASwapOrALoadLeavesASimSwapping() {
    finalizeUpgrade();
    String body = "{'status': 'swapping', 'swappedTo': '" + IMSI + "'}";
    assertThat(status("PUT", "subscribers/" + OTHER_IMSI, body)).isEqualTo(400);
  }

  @Test
  void aReplacingRowWhoseAnswerWasLostCountsAsAdded() {
    node.script.add(Refusal.FATE_UNKNOWN.answer());
    assertThat(
            send("POST", BULK + "?existing=replace", row(OTHER_IMSI, "'barred': false"))
                .join()
                .body())
        .contains("\"created\":1", "\"updated\":0");
  }

  @ParameterizedTest
  @CsvSource({"PATCH, " + ALICE, "POST, " + BULK})
  void aStopAnswersAndLogsTheWritesUnderWay(String method, String path) throws Exception {
    agent.paused = true;
    var answer = send(method, path, row(IMSI, "'barred': true"));
    agent.awaitCall();
    var stopping =
        new FutureTask<>(() -> {
          agent.server.close();
          return true;
        });
    Thread stopper = Thread.ofPlatform().start(stopping);
    while (isListening()) {
      Thread.sleep(1);
    }
    // A stop that does not wait for the write is over by then.
    stopper.join(500);
    agent.paused = false;
    stopping.get();
    assertThat(Files.readAllLines(agent.auditLog).getLast())
        .contains("\"status\":" + answer.join().statusCode());
    assertThat(Files.readString(agent.auditLog)).contains("\"barred\":true");
  }

  /** A kill leaves what the file holds at that moment. */
  @ParameterizedTest
  @CsvSource({
    "PATCH, " + ALICE + ", {'barred': true}, \"barred\":true",
    "POST, " + BULK + ", {'imsi': '" + IMSI + "'; 'amf': '9000'}, \"amf\":\"9000\"",
    "PUT, " + GOLD + ", {'roaming': false}, \"roaming\":false",
    "DELETE, " + ALICE + ", {}, " + IMSI,
    "POST, " + ALICE + "/cancel, {}, /cancel"
  })
  void aChangeIsInTheAuditLogByTheTimeThatItIsStored(
      String method, String path, String body, String named) {
    var logged = new CompletableFuture<String>();
    node.beforeChange = () -> logged.complete(contentOf(agent.auditLog.toFile()));
    assertThat(status(method, path, body.replace(';', ','))).isEqualTo(200);
    assertThat(logged.join()).contains(named);
  }

  @Test
  void aChangeOfAnItemFollowsAnEarlierOneHoweverLongItWaits() throws Exception {
    finalizeUpgrade();
    String ban = "{'roaming': false}";
    try (Socket first = sendHead(GOLD, ban);
        Socket second = sendHead(GOLD, "{}")) {
      assertThat(sendBody(first, ban)).contains("HTTP/1.1 200");
      Thread.sleep(Duration.ofNanos(3 * client.timings().callNanos()));
      assertThat(sendBody(second, "{}")).contains("HTTP/1.1 200");
    }
  }

  @Test
  void aWriteThatQueuesBehindASlowOneIsStillInTime() throws Exception {
    finalizeUpgrade();
    try (Socket first = sendHead("subscribers/" + OTHER_IMSI, "{}")) {
      var second = send("PATCH", "subscribers/" + OTHER_IMSI, "{'barred': true}");
      Thread.sleep(1500); // A request's age is by the real clock.
      assertThat(sendBody(first, "{}")).contains("HTTP/1.1 201");
      assertThat(second.join().statusCode()).isEqualTo(200);
    }
    var last =
        (Provision.Put)
            node.served.stream().filter(Provision.Put.class::isInstance).toList().getLast();
    assertThat(last.date().turn().has(Turn.IN_TIME)).isTrue();
  }

  private Cluster cluster() {
    return new Cluster(agent.reactor, client, List.of("a", "b", "c"), 0, TOPOLOGY);
  }

  private void finalizeUpgrade() {
    cluster().raiseLevel(Level.LATEST);
  }

  private boolean isListening() {
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), agent.port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** A rival writes just after each of the next reads. */
  private void barAfterReads(int reads) {
    var left = new AtomicInteger(reads);
    node.afterAnswer =
        request -> {
          if (request instanceof Provision.Get && left.getAndDecrement() > 0) {
            node.store(alice("default", true));
          }
        };
  }

  private Subscriber stored() {
    return node.subscribers.get(Digits.pack(IMSI));
  }

  private static Subscriber alice(String profile, boolean barred) {
    return new Subscriber(Digits.pack(IMSI), 0, new byte[32], 0, 1, profile, barred, List.of());
  }

  private static String row(String imsi, String fields) {
    return "{'imsi': '" + imsi + "', " + fields + "}\n";
  }

  private int status(String method, String path, String body, String... headers) {
    return send(method, path, body, headers).join().statusCode();
  }

  private CompletableFuture<HttpResponse<String>> send(
      String method, String path, String body, String... headers) {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + agent.port + "/v1/" + path))
            .header("Authorization", "Bearer " + PlayedAgent.TOKEN)
            .timeout(Duration.ofSeconds(30))
            .method(method, BodyPublishers.ofString(body.replace('\'', '"')));
    return http.sendAsync(
        (headers.length == 0 ? request : request.headers(headers)).build(),
        BodyHandlers.ofString());
  }
}
