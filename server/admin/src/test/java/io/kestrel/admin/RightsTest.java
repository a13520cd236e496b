package io.kestrel.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.admin.access.Token;
import io.kestrel.api.AdminClient;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.api.TokenSpec;
import io.kestrel.client.NodeClient;
import io.kestrel.client.TokenWatch;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.AccessToken;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TokenList;
import io.kestrel.protocol.Topology;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RightsTest {
  private static final String LATE = "2999-01-01T00:00:00Z";
  private static final String OWN = "001010000000001";
  private static final String FOREIGN = "001020000000001";
  private static final String KEY = "11".repeat(16);

  /**
   * Who may make each call, apart from what openapi.yaml says: Monitor, Care, Export, Feed,
   * Provisioning, Backup, Operator, a Read-only file, and in lower case a tenant.
   */
  private static final String TABLE =
      """
      MCEFPBORcp GET token
      MCEFPBOR GET status peers traffic
      EPORp    GET subscribers
      CEPORcp  GET subscribers:count
      CPORcp   GET iccids/{iccid} profiles
      CPORcp   GET subscribers/{imsi} subscribers/{imsi}/sites numbers/{msisdn} numbers/{msisdn}/sites
      EPOR     GET partitions/{partition}/subscribers subscribers:rewritten
      FPOR     GET changes
      EPOBR    GET subscribers:torn
      CEPOR    GET catalogue
      CPOR     GET profiles/{name} apns apns/{name} ims ims/{name} roaming roaming/{name}
      CPOcp    PATCH subscribers/{imsi}
      CPOcp    POST subscribers/{imsi}/cancel
      CPO      POST subscribers/{imsi}/trace
      POp      PUT,DELETE subscribers/{imsi}
      POp      POST subscribers/{imsi}:swap
      PO       POST subscribers:bulk subscribers:check
      PO       PUT,DELETE profiles/{name} profiles/{name}/apns/{apn} apns/{name} ims/{name} roaming/{name}
      PO       PUT catalogue
      POR      GET surcharge surcharge/partitions cluster/id
      BO       POST backup
      BO       GET,DELETE backup/cursor
      O        DELETE backup/ledger
      BO       GET backup/changes
      OR       GET audit/{partition} cancels reset
      O        GET,POST tokens
      O        DELETE tokens/{name} peers/{host}/notices
      O        PUT,DELETE sites/{site}/drain nodes/{node}/drain
      O        PUT subscribers/{imsi}/tombstone
      O        POST,DELETE surcharge unlocated
      O        POST sites/{site}/waive cluster/finalize partitions/{partition}/claims reset
      O        POST cluster/undos cluster/restored sites/{site}/suspend
      O        POST partitions/{partition}/compare partitions/{partition}/sites/{site}/rebuild
      BOR      GET faults
      O        POST partitions/{partition}/faults/{entry}/set-aside
      O        POST partitions/{partition}/faults/{entry}/resume
      O        POST partitions/{partition}/faults/{entry}/discard
      O        POST unlocated/registrations unlocated/cancels unlocated/centres unlocated/debts
      """;

  private final NodeClient client = PlayedAgent.clientOf(1);
  private volatile TokenList stored = TokenList.NONE;
  private final PlayedNode node =
      new PlayedNode(client) {
        @Override
        Answer serve(Request request) {
          return switch (request) {
            case Maintenance.GetTokens _ -> new Answer.Tokens(stored, 0);
            case Maintenance.ReplaceTokens(TokenList next) -> {
              stored = next;
              yield Answer.DONE;
            }
            case Provision.DateWrite _ -> new Answer.Dated(0);
            case Maintenance.GetStatus _ -> new Answer.Status(List.of(), List.of(), List.of());
            default -> super.serve(request);
          };
        }
      };

  @AutoClose private final HttpClient http = HttpClient.newHttpClient();
  @AutoClose private PlayedAgent agent;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    client.raiseLevel(Level.V7);
    agent = new PlayedAgent(client, node, folder);
  }

  /** An unknown parameter stops each call that is allowed just behind the check, with 400. */
  @Test
  void aTenantNamesNoServerOfTheIms() throws Exception {
    String tenant = create("mvno", "provisioning", "00101");
    for (String ims :
        List.of(
            "'subscriptions':[{'host':'as','realm':'ims','publicIdentity':'tel:+4477','data':'scscf-name'}]",
            "'registration':{'state':'registered','scscf':'sip:s','host':'s','realm':'ims'}")) {
      String body = "{'msisdn':'4477','ims':{" + ims + "}}";
      assertThat(status(tenant, "PATCH", AdminClient.subscriberPath(OWN), body)).isEqualTo(403);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          msisdn:4477          | msisdn:4478          | 'msisdn':'447700'
          iccid:8944           | iccid:8945           | 'iccid':'8944000000000000001'
          profile:gold         | profile:gol          | 'profile':'gold'
          apn:Corp             | profile:*            | 'extraApns':['corp']
          agreement:*          | agreement:asia       | 'roaming':'europe'
          rate:5000000         | rate:500000          | 'uplinkBitsPerSecond':5000000
          agreement:*          | agreement:europe     | 'roaming':true
          address:192.0.2.0/25 | address:192.0.2.0/30 | 'staticAddresses':{'internet':'192.0.2.9'}
          """)
  void aTenantGivesOnlyWhatIsGrantedToIt(String fitting, String other, String field)
      throws Exception {
    finalizeUpgrade();
    String path = AdminClient.subscriberPath(OWN);
    String body = "{" + field + "}";
    assertThat(status(create("none", "provisioning", "00101"), "PATCH", path, body)).isEqualTo(403);
    assertThat(status(tenantWith("other", other), "PATCH", path, body)).isEqualTo(403);
    assertThat(status(tenantWith("fitting", fitting), "PATCH", path, body))
        .isEqualTo(status(PlayedAgent.TOKEN, "PATCH", path, body));
  }

  @Test
  void aTenantNeedsNoGrantForWhatItsSubscriberHas() throws Exception {
    finalizeUpgrade();
    String tenant = create("mvno", "provisioning", "00101");
    assertThat(status(tenant, "PATCH", AdminClient.subscriberPath(OWN), "{'barred':true}"))
        .isEqualTo(200);
  }

  @Test
  void grantsMustMakeSenseAndWaitForTheirLevel() {
    assertThatThrownBy(() -> tenantWith("early", "msisdn:44")).hasMessageContaining("level 8");
    finalizeUpgrade();
    for (String grant : List.of("", "4477", "msisdn:", "address:10.1", "profile:a b")) {
      assertThatThrownBy(() -> tenantWith("bad", grant)).hasMessageContaining("in grants");
    }
    var _ = tenantWith("good", "msisdn:44");
    assertThat(TokenList.decode(new Decoder(Encoder.bytesOf(stored)))).isEqualTo(stored);
  }

  @Test
  void aTokenEndsWithTheOneThatCreatedIt() throws Exception {
    String other = create("other", "operator");
    try (AdminClient leaked = as(create("leaked", "operator"));
        AdminClient heir =
            as(create(leaked, new TokenSpec("heir", "operator", LATE, null, null)))) {
      String last = create(heir, new TokenSpec("last", "care", LATE, null, null));
      assertThat(
              agent.api.call("DELETE", TokenSpec.PATH + "/leaked", null, TokenSpec.Revoked.class))
          .isEqualTo(new TokenSpec.Revoked("leaked", List.of("heir", "last")));
      assertThat(status(last, "GET", "/v1/token", "")).isEqualTo(401);
      assertThat(status(other, "GET", "/v1/token", "")).isEqualTo(200);
    }
  }

  @Test
  void aWriteOfShDataIsAuditedWithItsValues() throws Exception {
    String document =
        "{'serviceIndication':'mmtel','sequenceNumber':0,'serviceData':'<ServiceData>onward</ServiceData>'}";
    String body = "{'msisdn':'4477','ims':{'stnSr':'4499','repositoryData':[" + document + "]}}";
    assertThat(status(PlayedAgent.TOKEN, "PATCH", AdminClient.subscriberPath(OWN), body))
        .isEqualTo(200);
    assertThat(Files.readString(agent.auditLog)).contains("mmtel", "onward", "4499");
  }

  @Test
  void aChangesQueryIsAuditedUnlessItWasRefused() throws Exception {
    assertThat(status(PlayedAgent.TOKEN, "POST", "/v1/subscribers:bulk?verbatim=true", ""))
        .isEqualTo(200);
    assertThat(status(PlayedAgent.TOKEN, "POST", "/v1/subscribers:bulk?k=secret", ""))
        .isEqualTo(400);
    assertThat(Files.readString(agent.auditLog)).contains("verbatim=true").doesNotContain("secret");
  }

  @Test
  void everyRouteIsOpenToItsRolesAlone() throws Exception {
    Map<String, String> allowed = new HashMap<>();
    for (String line : TABLE.lines().toList()) {
      List<String> words = List.of(line.split(" +", -1));
      for (String method : words.get(1).split(",", -1)) {
        words.stream().skip(2).forEach(path -> allowed.put(method + " /v1/" + path, words.get(0)));
      }
    }
    assertThat(agent.server.routes())
        .filteredOn(route -> !route.matches("GET /(healthz|readyz|metrics)"))
        .containsExactlyInAnyOrderElementsOf(allowed.keySet());
    agent.server.reconfigure(
        client.topology(),
        List.of(new Token("crm", PlayedAgent.TOKEN, true), new Token("noc", "reader", false)),
        Optional.empty());
    client.raiseLevel(Level.V9);
    Map<String, String> letters = new HashMap<>(Map.of(PlayedAgent.TOKEN, "O", "reader", "R"));
    for (String role : "Monitor Care Export Feed Provisioning Backup Operator".split(" ", -1)) {
      letters.put(create(role, role), role.substring(0, 1));
    }
    letters.put(create("tc", "care", "00101"), "c");
    letters.put(create("tp", "provisioning", "00109", "00101"), "p");
    for (var route : allowed.entrySet()) {
      String[] call = route.getKey().replaceAll("\\{(?!imsi)\\w+}", "1").split(" ", -1);
      for (var token : letters.entrySet()) {
        for (String imsi : List.of(OWN, FOREIGN)) {
          String path = call[1].replace("{imsi}", imsi) + "?unknown=1";
          boolean open =
              route.getValue().contains(token.getValue())
                  && !(path.contains(FOREIGN) && token.getValue().matches("[cp]"));
          for (String method : call[0].equals("GET") ? List.of("GET", "HEAD") : List.of(call[0])) {
            assertThat(status(token.getKey(), method, path, ""))
                .as("%s %s by %s", method, path, token.getValue())
                .isEqualTo(open ? 400 : 403);
          }
        }
      }
    }
  }

  @Test
  void careListsByNoFilterButTheIccid() throws Exception {
    for (String care : List.of(create("desk", "care"), create("mvno", "care", "00101"))) {
      for (String query :
          List.of("prefix=0", "barred=false", "status=active", "profile=default", "local=true")) {
        assertThat(status(care, "GET", "/v1/subscribers?" + query, "")).isEqualTo(403);
      }
      for (String iccid : List.of("", "%20", "89", "*")) {
        assertThat(status(care, "GET", "/v1/subscribers?iccid=" + iccid, "")).isEqualTo(400);
      }
    }
  }

  @Test
  void theRolesOfLevel9WaitForIt() {
    finalizeUpgrade();
    assertThatThrownBy(() -> create("early", "feed")).hasMessageContaining("level 9");
    client.raiseLevel(Level.V9);
    var _ = create("billing", "feed");
    assertThat(TokenList.decode(new Decoder(Encoder.bytesOf(stored)))).isEqualTo(stored);
    assertThat(stored.level()).isEqualTo(Level.V9);
  }

  @Test
  void careChangesOnlyTheBarAndOnlyAnOperatorWritesVerbatim() throws Exception {
    String care = create("desk", "care");
    String path = AdminClient.subscriberPath(OWN);
    assertThat(status(care, "PATCH", path, "{'barred':true}")).isEqualTo(200);
    for (String field :
        List.of(
            "'msisdn':'4477'",
            "'k':'%1$s','opc':'%1$s'".formatted(KEY),
            "'sqn':1",
            "'profile':'gold'",
            "'status':'stock'",
            "'ims':{'stnSr':'4477'}")) {
      assertThat(status(care, "PATCH", path, "{'barred':true," + field + "}")).isEqualTo(403);
    }
    assertThat(
            status(create("p", "provisioning"), "POST", "/v1/subscribers:bulk?verbatim=true", ""))
        .isEqualTo(403);
  }

  @Test
  void aTokenThatIsBadlyAskedForIsNotCreated() throws Exception {
    create("taken", "care");
    Map.of(
            new TokenSpec("a b", "care", LATE, null, null), "name must",
            new TokenSpec("x", "root", LATE, null, null), "role must",
            new TokenSpec("x", "care", null, null, null), "expires must",
            new TokenSpec("x", "care", "2020-01-01T00:00:00Z", null, null), "in the past",
            new TokenSpec("x", "care", LATE, List.of(), null), "number of imsiPrefixes",
            new TokenSpec("x", "care", LATE, Collections.singletonList(null), null), "a prefix is",
            new TokenSpec("x", "operator", LATE, List.of("00101"), null), "only the roles",
            new TokenSpec("taken", "care", LATE, null, null), "this name already",
            new TokenSpec("crm", "care", LATE, null, null), "in a file")
        .forEach((spec, why) ->
            assertThatThrownBy(() -> create(agent.api, spec)).hasMessageContaining(why));
    assertThat(stored.tokens()).hasSize(1);
  }

  @Test
  void theLongestListFitsOneMessage() {
    String name = "n".repeat(63);
    List<String> prefixes =
        IntStream.range(0, AccessToken.MAX_PREFIXES).mapToObj(at -> "00101" + at).toList();
    AccessToken token =
        new TokenSpec(name, "care", LATE, prefixes, null).toToken("h".repeat(64), name, Level.V8);
    stored = new TokenList(1, Collections.nCopies(AccessToken.MAX_TOKENS, token));
    assertThat(Encoder.bytesOf(stored).length).isLessThan(Item.MAX_BYTES);
    assertThatThrownBy(() -> create("more", "care")).hasMessageContaining("revoke some");
  }

  @Test
  void aTokenExpiresAndCreatesNoneThatOutlivesIt() throws Exception {
    Instant end = Instant.now().plusSeconds(5);
    String brief =
        create(agent.api, new TokenSpec("brief", "operator", end.toString(), null, null));
    try (AdminClient api = as(brief)) {
      assertThatThrownBy(() -> create(api, new TokenSpec("heir", "operator", LATE, null, null)))
          .hasMessageContaining("cannot outlive");
    }
    Thread.sleep(Duration.between(Instant.now(), end).plusMillis(10));
    assertThat(status(brief, "GET", "/v1/token", "")).isEqualTo(401);
    assertThat(Files.readAllLines(agent.auditLog).getLast()).contains("\"expired\":\"brief\"");
  }

  @Test
  void aRevocationEndsALoadAndARequestWhoseBodyIsLate() throws Exception {
    String secret = create("loader", "provisioning");
    try (AdminClient api = as(secret);
        var slow = new Socket(InetAddress.getLoopbackAddress(), agent.port)) {
      String head =
          "PATCH %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: 15\r\n\r\n{"
              .formatted(AdminClient.subscriberPath(OWN), secret);
      slow.getOutputStream().write(head.getBytes(UTF_8));
      while (!Files.readString(agent.auditLog).contains("PATCH")) {
        Thread.sleep(10);
      }
      var revoked = new AtomicBoolean();
      var rows =
          IntStream.range(0, 200_000)
              .mapToObj(at -> {
                if (at % 100 == 0
                    && !revoked.get()
                    && node.served.stream().anyMatch(Provision.Put.class::isInstance)) {
                  agent.api.call("DELETE", TokenSpec.PATH + "/loader", null, JsonNode.class);
                  revoked.set(true);
                }
                return SubscriberWrite.of("00103%010d".formatted(at), "", KEY, KEY, "8000", 0);
              });
      assertThatThrownBy(() -> api.bulk(rows.iterator()))
          .hasMessageContaining("valid bearer token");
      slow.getOutputStream().write("\"barred\":true}".getBytes(UTF_8));
      assertThat(new String(slow.getInputStream().readNBytes(12), UTF_8)).endsWith("401");
    }
  }

  @Test
  void aRevocationStopsTheRowsThatALoadHasAlreadyRead() throws Exception {
    String secret = create("loader", "provisioning");
    node.afterAnswer =
        request -> {
          if (request instanceof Provision.Put && !stored.tokens().isEmpty()) {
            revokeAllAndOutlastTheLease();
          }
        };
    // Rows for one IMSI go one by one.
    String rows = "{'imsi':'%s','barred':true}\n".formatted(OWN).repeat(20);

    assertThat(status(secret, "POST", "/v1/subscribers:bulk", rows)).isEqualTo(401);
    assertThat(node.served).filteredOn(Provision.Put.class::isInstance).hasSize(1);
  }

  @Test
  void aCheckReadsNothingForRowsThatComeAfterARevocation() throws Exception {
    String secret = create("checker", "provisioning");
    String row = "{\"imsi\":\"%s\"}".formatted(OWN);
    try (var slow = new Socket(InetAddress.getLoopbackAddress(), agent.port)) {
      String head =
          "POST /v1/subscribers:check HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n\n"
              .formatted(secret, row.length() + 1);
      slow.getOutputStream().write(head.getBytes(UTF_8));
      while (!Files.readString(agent.auditLog).contains("subscribers:check")) {
        Thread.sleep(10);
      }
      agent.api.call("DELETE", TokenSpec.PATH + "/checker", null, JsonNode.class);
      slow.getOutputStream().write(row.getBytes(UTF_8));

      assertThat(new String(slow.getInputStream().readNBytes(12), UTF_8)).endsWith("401");
    }
  }

  /** On the client's thread, which stands still meanwhile. */
  private void revokeAllAndOutlastTheLease() {
    stored = new TokenList(stored.version() + 1, List.of());
    long untilNanos = System.nanoTime() + TokenWatch.LEASE_NANOS;
    while (System.nanoTime() - untilNanos < 0) {
      LockSupport.parkNanos(1_000_000);
    }
    client.setTime(client.nowNanos() + TokenWatch.LEASE_NANOS);
  }

  @Test
  void lookUpsAndAFewFailedLoginsAreAuditedWithoutSecrets() throws Exception {
    String care = create("desk", "care");
    assertThat(stored.toString()).doesNotContain(care.substring(4));
    int before = Files.readAllLines(agent.auditLog).size();
    assertThat(status(care, "GET", "/v1/traffic", "")).isEqualTo(200);
    assertThat(status(care, "GET", AdminClient.subscriberPath(OWN), "")).isEqualTo(200);
    assertThat(status(care, "GET", "/v1/tokens?token=" + care, "")).isEqualTo(403);
    for (int i = 0; i < 200; i++) {
      assertThat(status(care + "0", "GET", "/v1/" + "x".repeat(4000), "")).isEqualTo(401);
    }
    List<String> lines = Files.readAllLines(agent.auditLog);
    assertThat(lines.get(before)).contains("\"token\":\"desk\"", OWN, "\"status\":200");
    assertThat(lines.get(before + 1)).contains("\"token\":\"desk\"", "\"status\":403");
    assertThat(lines.subList(before + 2, lines.size()))
        .hasSize(20)
        .allMatch(line -> line.contains("\"status\":401") && line.length() < 700);
    assertThat(lines).noneMatch(line -> line.contains(care));
  }

  @Test
  void theMetricsCountTokensThatEndSoonAndNameNone() throws Exception {
    create("lasting", "care");
    createUntil("later", Instant.now().plus(Duration.ofDays(15)));
    Instant end = Instant.now().plusSeconds(2);
    createUntil("ended", end);
    Thread.sleep(Duration.between(Instant.now(), end).plusMillis(1));
    assertThat(metrics()).contains("\nhss_tokens_expiring 0");
    createUntil("billing", Instant.now().plus(Duration.ofDays(13)));
    assertThat(metrics()).contains("\nhss_tokens_expiring 1").doesNotContain("billing");
  }

  @Test
  void theMetricsCountCallsByRouteAndHoldNothingThatACallerTyped() throws Exception {
    String care = create("desk", "care");
    status(care, "GET", AdminClient.subscriberPath(OWN), "");
    status(care, "GET", AdminClient.subscriberPath(OWN), "");
    status(care, "DELETE", AdminClient.subscriberPath(OWN), "");
    status(care, "GET", "/v1/" + OWN, "");
    status("wrong", "GET", AdminClient.subscriberPath(OWN), "");
    assertThat(metrics().lines().filter(line -> line.startsWith("hss_api_calls_total")))
        .containsExactlyInAnyOrder(
            "hss_api_calls_total{call=\"POST /v1/tokens\",status=\"201\"} 1.0",
            "hss_api_calls_total{call=\"GET /v1/subscribers/{imsi}\",status=\"200\"} 2.0",
            "hss_api_calls_total{call=\"DELETE /v1/subscribers/{imsi}\",status=\"403\"} 1.0",
            "hss_api_calls_total{call=\"other\",status=\"404\"} 1.0",
            "hss_api_calls_total{call=\"other\",status=\"401\"} 1.0");
  }

  /** The page surveys the three sites, so the agent must know of a node at each. */
  private String metrics() throws IOException {
    var nodes = IntStream.range(0, 3).mapToObj(at -> new Topology.Node(at, 1, 1, false)).toList();
    agent.server.reconfigure(
        new Topology(1, nodes),
        List.of(new Token("crm", PlayedAgent.TOKEN, true)),
        Optional.empty());
    try (var page = agent.api.download("GET", "/metrics", null)) {
      return new String(page.readAllBytes(), UTF_8);
    }
  }

  private void createUntil(String name, Instant end) {
    create(agent.api, new TokenSpec(name, "care", end.toString(), null, null));
  }

  private String create(String name, String role, String... prefixes) {
    return create(
        agent.api,
        new TokenSpec(name, role, LATE, prefixes.length == 0 ? null : List.of(prefixes), null));
  }

  private void finalizeUpgrade() {
    CompletableFuture.runAsync(() -> client.raiseLevel(Level.V8), agent.reactor).join();
  }

  private String tenantWith(String name, String grant) {
    return create(
        agent.api, new TokenSpec(name, "provisioning", LATE, List.of("00101"), List.of(grant)));
  }

  private static String create(AdminClient api, TokenSpec spec) {
    return api.call("POST", TokenSpec.PATH, spec, TokenSpec.View.class).secret();
  }

  private AdminClient as(String secret) {
    return new AdminClient(URI.create("http://127.0.0.1:" + agent.port), secret);
  }

  private int status(String secret, String method, String path, String body) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + agent.port + path))
            .header("Authorization", "Bearer " + secret)
            .method(method, BodyPublishers.ofString(body.replace('\'', '"')));
    return http.send(request.build(), BodyHandlers.discarding()).statusCode();
  }
}
