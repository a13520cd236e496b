package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.CURL;
import static io.kestrel.interop.rig.Program.NGHTTP2;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.config.UdmConfig;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.Program;
import io.kestrel.lab.Lab;
import io.kestrel.lab.LabShape;
import io.kestrel.lab.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** h2load against a lab whose agents are inside its nodes, on plain HTTP/2. */
@Needs({CURL, NGHTTP2})
class UdmLoadTest {
  private static final Path FOLDER = Path.of("target/interop-5g-load").toAbsolutePath();
  private static final String SUBSCRIBER = "001010000000001";

  private static Lab lab;
  private static String uri;

  @BeforeAll
  static void start() throws Exception {
    lab = new Lab(FOLDER.resolve("lab"));
    lab.destroy();
    var udm = new UdmConfig(List.of(), List.of("127.0.0.1"), List.of());
    lab.layOut(new LabShape(0, 1, 1, 0, 2, 1, 3, 2000, Ports.findFree(3 * 5), false, false, udm));
    lab.found();
    try (var api = lab.admin(lab.agents().getFirst())) {
      api.call(
          "PUT",
          "/v1/subscribers/" + SUBSCRIBER,
          Map.of("k", "0f".repeat(16), "opc", "e1".repeat(16)),
          JsonNode.class);
    }
    uri =
        "http://%s/nudm-ueau/v1/imsi-%s/security-information/generate-auth-data"
            .formatted(lab.folder().cluster().agent(0, 1).udm(), SUBSCRIBER);
  }

  @AfterAll
  static void stop() throws Exception {
    lab.destroy();
  }

  @Test
  void everyRequestIsAnsweredAndCounted() throws Exception {
    assertThat(load("{\"servingNetworkName\":\"5G:mnc001.mcc001.3gppnetwork.org\"}", 2000))
        .contains("2000 succeeded", "2000 2xx");
    assertThat(metrics())
        .contains(
            "hss_udm_requests_total{operation=\"generate_auth_data\",status=\"200\"} 2000.0",
            "hss_udm_wait_seconds_bucket");
  }

  @Test
  void floodsOfDeepAndOfLargeBodiesAreRefused() throws Exception {
    assertThat(load("{\"a\":" + "[".repeat(30_000), 500)).contains("500 4xx");
    assertThat(load(" ".repeat(100_000), 500)).contains("500 4xx");
    assertThat(metrics()).contains("hss_udm_refusals_total{reason=\"too_large\"} 500.0");
  }

  private static String load(String body, int requests) throws Exception {
    return Program.run(
        "h2load -c 4 -m 8 -n",
        requests,
        "-d",
        Files.writeString(FOLDER.resolve("body.json"), body),
        uri);
  }

  private static String metrics() throws Exception {
    String token = "Authorization: Bearer " + lab.folder().deployment().adminToken();
    return Program.run(
        "curl -sS --noproxy * -H",
        token,
        "http://" + lab.folder().cluster().agent(0, 1).admin() + "/metrics");
  }
}
