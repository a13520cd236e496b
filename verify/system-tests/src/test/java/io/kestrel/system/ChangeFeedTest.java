package io.kestrel.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.Json;
import io.kestrel.api.SubscriberPage;
import io.kestrel.api.SubscriberView;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The change feed, through the API and its command. */
class ChangeFeedTest {
  private static final String KEY = "00112233445566778899aabbccddeeff";
  private static final String PATH = AdminClient.subscriberPath("001019000000001");
  private static final Map<String, String> CARD = Map.of("k", KEY, "opc", KEY);

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aReaderThatKeepsUpHearsEachChangeAtAnySite(@TempDir Path work) throws Exception {
    String cursor;
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 20);
        AdminClient api = lab.api();
        var other = new AdminClient(lab.admin(2), lab.token())) {
      read(api, "cursor=now");
      cursor = read(api, "cursor=now").getLast().path("cursor").asText();
      Instant before = Instant.now();
      api.call("PUT", "/v1/profiles/gold", Map.of(), JsonNode.class);
      api.call("PUT", PATH, CARD, JsonNode.class);
      api.call("PATCH", PATH, Map.of("barred", true), JsonNode.class);
      api.call("PATCH", PATH, Map.of("k", KEY.replace('0', '7'), "opc", KEY), JsonNode.class);
      api.call("DELETE", PATH, null, JsonNode.class);
      api.call("DELETE", "/v1/profiles/gold", null, JsonNode.class);

      List<JsonNode> lines = read(other, "cursor=" + cursor);
      assertThat(ofType(lines, "subscriber"))
          .extracting(
              line -> line.path("event").asText() + (line.has("keysChanged") ? " keys" : ""))
          .containsExactly("added", "changed", "changed keys", "deleted");
      assertThat(ofType(lines, "subscriber"))
          .allSatisfy(line ->
              assertThat(Instant.parse(line.path("time").asText()))
                  .isBetween(before, Instant.now()));
      assertThat(ofType(lines, "item"))
          .extracting(line -> line.path("event").asText() + " " + line.path("name").asText())
          .containsExactly("stored gold", "deleted gold");
      assertThat(lines.toString()).doesNotContain("behind", "reset", KEY.substring(2));
      String cut = cursor.substring(0, cursor.length() - 4);
      assertThatThrownBy(() -> read(api, "cursor=" + cut)).hasMessageContaining("cut short");
      String wider = cursor + "&include=devices";
      assertThatThrownBy(() -> read(api, "cursor=" + wider)).hasMessageContaining("include");
    }
    try (var another = OperatedLab.ofNodes(work.resolve("another"), 300);
        AdminClient api = another.api()) {
      List<JsonNode> lines = read(api, "cursor=" + cursor);
      assertThat(lines.getFirst().path("type").asText()).isEqualTo("reset");
      assertThat(ofType(lines, "subscriber")).hasSize(300);
      assertThat(ofType(lines, "catalogue")).hasSize(1);
    }
  }

  @Test
  void aReaderThatIsKilledThroughASitesLossEndsWithTheClustersState(@TempDir Path work)
      throws Exception {
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 500);
        var api = new AdminClient(lab.admin(2), lab.token())) {
      Path cursor = work.resolve("cursor");
      List<JsonNode> heard = new ArrayList<>();
      Future<Run> load = lab.play(40, 500);
      for (String fault : List.of("lab status", "lab kill a", "lab start a")) {
        Process reader =
            Run.started(
                "changes --follow --include registrations --cursor-file", cursor, "--dir", lab.dir);
        try {
          var output = new FutureTask<>(() -> linesOf(reader.getInputStream()));
          Thread.ofPlatform().start(output);
          provisionUntilItMoves(api, cursor);
          lab.ok(fault);
          provisionUntilItMoves(api, cursor);
          reader.toHandle().destroyForcibly();
          heard.addAll(output.get());
        } finally {
          reader.destroyForcibly();
        }
        provision(api);
      }
      load.get();
      // Site a has restarted since the cursor, so it has states and no events.
      lab.ok("lab kill a");
      lab.ok("lab start a");
      try (AdminClient restarted = lab.api()) {
        OperatedLab.await("site a serves", restarted::isReady);
        heard.addAll(read(restarted, "cursor=" + Files.readString(cursor).strip()));
      }

      assertThat(ofType(heard, "reset")).hasSize(1);
      assertThat(ofType(heard, "registration")).isNotEmpty();
      assertThat(mirrorOf(heard)).isEqualTo(stateOf(api));
    }
  }

  private void provisionUntilItMoves(AdminClient api, Path cursor) throws Exception {
    OperatedLab.await("the reader has a cursor", () -> Files.exists(cursor));
    String before = Files.readString(cursor);
    OperatedLab.await(
        "the reader goes on",
        () -> {
          provision(api);
          return !Files.readString(cursor).equals(before);
        });
  }

  private void provision(AdminClient api) {
    for (int i = 0; i < 10; i++) {
      String path = AdminClient.subscriberPath("00101900000000" + random.nextInt(10));
      try {
        switch (random.nextInt(4)) {
          case 0, 1 -> api.call("PUT", path, CARD, JsonNode.class);
          case 2 -> api.call("PATCH", path, Map.of("barred", random.nextBoolean()), JsonNode.class);
          default -> api.call("DELETE", path, null, JsonNode.class);
        }
      } catch (ApiException e) {
        assertThat(e.status())
            .as(e.reason())
            .isIn(ApiException.NOT_FOUND, ApiException.UNAVAILABLE);
      }
    }
  }

  private static Map<String, List<Object>> mirrorOf(List<JsonNode> lines) {
    Map<String, List<Object>> mirror = new HashMap<>();
    for (JsonNode line : lines) {
      String imsi = line.path("imsi").asText();
      if (line.has("subscriber")) {
        JsonNode now = line.path("subscriber");
        mirror.put(
            imsi,
            Arrays.asList(
                now.path("msisdn").textValue(),
                now.path("profile").asText(),
                now.path("barred").asBoolean()));
      } else if (line.has("mme")) {
        boolean purged = line.path("event").asText().equals("purged");
        mirror.put(
            "MME of " + imsi,
            List.of(line.path("mme").asText(), purged, line.path("registeredAt").asText()));
      } else if (line.has("imsi")) {
        mirror.remove("MME of " + imsi);
        if (line.path("event").asText().equals("deleted")) {
          mirror.remove(imsi);
        }
      }
    }
    return mirror;
  }

  private static Map<String, List<Object>> stateOf(AdminClient api) {
    Map<String, List<Object>> state = new HashMap<>();
    String next = null;
    do {
      SubscriberPage page = api.list(next, 1000);
      for (SubscriberView one : page.subscribers()) {
        state.put(one.imsi(), Arrays.asList(one.msisdn(), one.profile(), one.barred()));
        SubscriberView.State at = one.state();
        if (at.mme() != null) {
          state.put(
              "MME of " + one.imsi(), Arrays.asList(at.mme(), at.purged(), at.registeredAt()));
        }
      }
      next = page.next();
    } while (next != null);
    return state;
  }

  private static List<JsonNode> read(AdminClient api, String query) throws IOException {
    return linesOf(api.download("GET", "/v1/changes?" + query, null));
  }

  /** The command's warnings are among them. */
  private static List<JsonNode> linesOf(InputStream in) throws IOException {
    try (in) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("hss: "))
          .map(line -> Json.parse(line.getBytes(UTF_8), JsonNode.class))
          .toList();
    }
  }

  private static List<JsonNode> ofType(List<JsonNode> lines, String type) {
    return lines.stream().filter(line -> line.path("type").asText().equals(type)).toList();
  }
}
