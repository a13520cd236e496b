package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.Program.FREEDIAMETER;
import static io.kestrel.interop.rig.Program.OPENSSL;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.interop.rig.CreditPeer;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.Relay;
import io.kestrel.interop.rig.TestLab;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * OTP's credit-control sessions through the lab, with the client and each server at another site.
 */
@Needs({ERLANG, FREEDIAMETER, OPENSSL})
class CreditControlTest extends LabTest {
  private static final String ONE = "one.ocs.example";
  private static final String TWO = "two.ocs.example";
  private static final String GATEWAY = "pgw." + TestLab.REALM;
  private static final String NEXT_HOP = "credit-dra." + TestLab.REALM;

  private final Map<String, Integer> seen = new TreeMap<>();

  @BeforeAll
  static void compile() throws Exception {
    CreditPeer.compile();
  }

  @BeforeEach
  void allow() throws Exception {
    closedLater(() -> {
      lab.configure("routes: []");
      lab.allow("");
    });
    long reloads = lab.logged("a", "Reloaded");
    lab.allow(
        """
        - {host: '*.ocs.example', applications: [gy]}
        - {host: %s, applications: [4]}
        - {host: %s, applications: [gy], roles: [relay]}\
        """
            .formatted(GATEWAY, NEXT_HOP));
    TestLab.await("the reload", () -> lab.logged("a", "Reloaded") > reloads);
  }

  @Test
  void sessionsCrossSitesAndFailOverWhenAServerIsKilled() throws Exception {
    route("{host: %s, weight: 70}, {host: %s, weight: 30}".formatted(ONE, TWO));
    CreditPeer one = start("server", ONE, "connect:" + lab.port("a"));
    CreditPeer two = start("server", TWO, "connect:" + lab.port("c"));
    CreditPeer client = startClient(ONE, TWO);

    play(client, "termination 2001 " + TWO, 60);
    assertThat(seen.keySet()).hasSize(6).allMatch(outcome -> outcome.contains(" 2001 "));
    assertThat(seen.get("initial 2001 " + ONE)).isGreaterThan(seen.get("initial 2001 " + TWO));
    assertThat(two.counts()).isEmpty();

    one.close();
    play(client, "termination 2001 " + TWO, 400);
    assertThat(two.counts()).containsKey("retransmitted");
    assertThat(seen.keySet())
        .as("only the sessions that it had are lost")
        .allMatch(outcome -> outcome.matches("\\w+ 2001 .*|(update|termination) 3002 .*"));
    TestLab.await("the alarm", () -> status().get("alarms").toString().contains("'gy *': " + ONE));
    assertThat(status().at("/routes/0/targets/0/open").asInt(-1)).as("left unanswered").isZero();
  }

  @Test
  void freeDiameterIsANextHopInBothDirections() throws Exception {
    route(NEXT_HOP);
    int port = lab.sparePort();
    start("server", ONE, "listen:" + port);
    closedLater(new Relay(lab, "credit-dra", ONE, port)).awaitOpen(ONE);

    play(startClient(ONE), "termination 2001 " + ONE, 100);
    assertThat(seen.keySet()).hasSize(3).allMatch(outcome -> outcome.endsWith(" 2001 " + ONE));
  }

  /** Returns once a whole session has reached each server. */
  private CreditPeer startClient(String... servers) throws Exception {
    CreditPeer client = start("client", GATEWAY, "connect:" + lab.port("b"));
    for (String server : servers) {
      play(client, "update 2001 " + server, 20);
    }
    return client;
  }

  private void play(CreditPeer client, String outcome, int times) throws Exception {
    seen.clear();
    TestLab.await(
        outcome,
        () -> {
          client.counts().forEach((key, count) -> seen.merge(key, count, Integer::sum));
          return seen.getOrDefault(outcome, 0) >= times;
        });
  }

  private CreditPeer start(String role, String host, String transport) throws IOException {
    return closedLater(new CreditPeer(role, host, transport));
  }

  private static void route(String via) throws IOException {
    lab.configure("routes: [{application: gy, realm: '*', via: [" + via + "]}]");
  }

  private static JsonNode status() throws IOException {
    return lab.admin("b", "GET", "/v1/status", "");
  }
}
