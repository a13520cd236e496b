package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.SubscriberView;
import io.kestrel.api.SubscriberWrite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The cluster's tokens, on real processes. Each is created at site a, and used at site b. */
@Timeout(value = 4, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TokensTest {
  private static final String KEY = "11".repeat(16);
  private static final String OWN = "001030000000001";
  private static final String SPARE = "001040000000001";
  private static final String FOREIGN = "001050000000001";
  private static final String ICCID = "8900101000000000090";

  @TempDir static Path work;
  @AutoClose static OperatedLab lab;

  @BeforeAll
  static void start() {
    lab = OperatedLab.ofNodes(work.resolve("lab"), 20);
  }

  @Test
  void aTokenThatCannotBePrintedIsRevoked() throws Exception {
    Process create =
        Run.started("token create unseen --role feed --expires 1d --dir", work.resolve("lab"));
    create.getInputStream().close();
    assertThat(create.waitFor()).isOne();
    assertThat(lab.ok("token list")).doesNotContain("unseen");
  }

  @Test
  void aTenantNeitherSeesNorChangesAnothersSubscribers() throws Exception {
    try (AdminClient admin = lab.api();
        AdminClient tenant =
            as(
                create(
                    "mvno",
                    "provisioning --imsi-prefix 00103,00104 --grant msisdn:4477,profile:default"))) {
      admin.put(FOREIGN, card(FOREIGN, "4477005"));
      lab.ok("subscriber set --iccid", ICCID, FOREIGN);
      SubscriberView before = admin.get(FOREIGN);
      tenant.put(OWN, card(OWN, "4477003"));
      tenant.put(SPARE, card(SPARE, ""));

      for (String path : List.of("numbers/4477005", "numbers/4477005/sites", "iccids/" + ICCID)) {
        assertThat(call(admin, "GET", path, null)).contains(FOREIGN);
        String ofNobody = path.replace("005", "006").replace("090", "082");
        assertThat(call(tenant, "GET", path, null))
            .startsWith("404")
            .isEqualTo(call(tenant, "GET", ofNobody, null));
      }
      for (String query : List.of("prefix=00105", "numberPrefix=4477005", "iccid=" + ICCID)) {
        assertThat(call(admin, "GET", "subscribers?" + query, null)).contains(FOREIGN);
        assertThat(call(tenant, "GET", "subscribers?local=true&" + query, null))
            .contains("[]")
            .doesNotContain(FOREIGN);
        assertThat(call(tenant, "GET", "subscribers:count?" + query, null))
            .isEqualTo("{\"count\":0}");
      }
      assertThat(tenant.list(null, 100).subscribers())
          .extracting(SubscriberView::imsi)
          .containsExactlyInAnyOrder(OWN, SPARE);
      assertThat(call(tenant, "GET", "subscribers:count", null)).isEqualTo("{\"count\":2}");

      String own = "subscribers/" + OWN;
      assertThat(call(tenant, "PATCH", own, Map.of("msisdn", "4477005")))
          .startsWith("409")
          .doesNotContain(FOREIGN);
      assertThat(call(tenant, "POST", own + ":swap", Map.of("to", FOREIGN))).startsWith("403");
      assertThat(call(tenant, "PATCH", own, Map.of("status", "swapping", "swappedTo", FOREIGN)))
          .startsWith("403");
      assertThat(call(tenant, "PUT", own, card(FOREIGN, ""))).startsWith("400");
      assertThat(admin.get(FOREIGN)).isEqualTo(before);

      assertThat(call(tenant, "POST", own + ":swap", Map.of("to", SPARE))).contains("swapped");
      assertThat(call(tenant, "GET", "numbers/4477003", null)).contains(SPARE);
    }
  }

  @Test
  void eachRoleRunsItsCommands() throws Exception {
    Path care = create("desk", "care");
    Path list = work.resolve("all.csv");
    succeed(create("noc", "monitor"), "peers");
    succeed(care, "subscriber set 001010000000001 --barred true");
    succeed(care, "subscriber show +999000000001");
    for (Run run :
        List.of(
            Run.hss("export", with(care, list)),
            Run.hss("export --local", with(care, list)),
            Run.hss("changes", with(care)),
            Run.hss("subscriber list --prefix 0", with(care)))) {
      assertThat(run.output()).contains("role is care");
    }
    Path export = create("warehouse", "export");
    succeed(export, "export", list);
    succeed(export, "export --local", work.resolve("local.csv"));
    succeed(export, "catalogue export");
    Path cards =
        Files.writeString(
            work.resolve("cards.csv"),
            "imsi,k,opc,sqn\n001060000000001,%1$s,%1$s,0\n".formatted(KEY));
    succeed(create("crm", "provisioning"), "import --sqn-base decimal", cards);
    succeed(create("vault", "backup"), "backup", work.resolve("full.backup"));
    assertThat(Run.hss("site drain a", with(care)).output()).contains("role is care");
  }

  @Test
  void aRevocationEndsAFeedAndAFollowerAndNoRestoreUndoesIt() throws Exception {
    Path billing = create("billing", "feed");
    Path backup = work.resolve("early.backup");
    lab.ok("backup", backup);
    Process feed = Run.started("changes --follow --from-now", with(billing));
    Process follower =
        Run.started("backup --follow", with(create("trail", "backup"), work.resolve("backups")));
    try (AdminClient revoked = as(billing)) {
      assertThat(feed.inputReader().lines().anyMatch(line -> line.contains("current"))).isTrue();
      assertThat(follower.inputReader().lines().anyMatch("following"::equals)).isTrue();
      lab.ok("token revoke billing");
      assertThat(call(revoked, "GET", "token", null)).startsWith("401");
      lab.ok("subscriber set 001010000000002 --barred true");
      lab.ok("token revoke trail");
      for (Process each : List.of(feed, follower)) {
        assertThat(String.join("\n", each.inputReader().readAllLines()))
            .contains("valid bearer token")
            .doesNotContain("001010000000002");
        assertThat(each.waitFor()).isOne();
      }
      try (AdminClient admin = lab.api()) {
        // A restore is refused beside a follower that has stopped.
        admin.call("DELETE", "/v1/backup/cursor", null, JsonNode.class);
      }
      lab.ok(
          "restore --overwrite --key", lab.dir.resolve("deployment/authority/backup.key"), backup);
      assertThat(call(revoked, "GET", "token", null)).startsWith("401");
      assertThat(lab.ok("token list")).doesNotContain("billing");
    } finally {
      feed.destroyForcibly();
      follower.destroyForcibly();
    }
  }

  @Test
  void aSiteThatIsCutOffTakesOnlyTokensInFiles() throws Exception {
    Path token = create("night", "operator");
    try (AdminClient api = as(token)) {
      lab.ok("lab split a,c b");
      // Any other refusal would come from a write that had begun.
      OperatedLab.await(
          "the token's lease has ended",
          () ->
              call(api, "PATCH", "subscribers/001010000000003", Map.of("barred", true))
                  .contains("cannot be asked about this token"));
      assertThat(call(api, "GET", "subscribers?local=true", null)).startsWith("503");
      Path inFile = Files.writeString(Files.createTempFile(work, "token", ""), lab.token());
      succeed(inFile, "backup --local", work.resolve("local.backup"));
    } finally {
      lab.ok("lab heal");
      lab.ok("lab up");
    }
  }

  private static Path create(String name, String role) {
    Path file = work.resolve(name + ".token");
    lab.ok("token create " + name + " --expires 1h --role " + role + " --out", file);
    return file;
  }

  private static void succeed(Path token, String words, Object... rest) throws IOException {
    Run run = Run.hss(words, with(token, rest));
    assertThat(run.exitCode()).as(words + ": " + run.output()).isZero();
  }

  private static Object[] with(Path token, Object... rest) throws IOException {
    return Stream.concat(Stream.of(rest), Stream.of("--admin", lab.admin(1), "--token-file", token))
        .toArray();
  }

  private static AdminClient as(Path token) throws IOException {
    return new AdminClient(lab.admin(1), Files.readString(token).strip());
  }

  /** The answer's JSON, or its status and reason. */
  private static String call(AdminClient api, String method, String path, Object body) {
    try {
      return api.call(method, "/v1/" + path, body, JsonNode.class).toString();
    } catch (ApiException e) {
      return e.status() + " " + e.reason();
    }
  }

  private static SubscriberWrite card(String imsi, String msisdn) {
    return SubscriberWrite.of(imsi, msisdn, KEY, KEY, "8000", 0);
  }
}
