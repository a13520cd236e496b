package io.kestrel.udm;

import static io.kestrel.udm.Rig.MS;
import static io.kestrel.udm.Rig.parse;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.codec.Bulkhead;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.ToAgent;
import io.kestrel.udm.http.HttpResponse;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class NrfTest {
  private final Rig rig = new Rig("http://nrf.example");

  @Test
  void itRegistersAndBeatsWithinTheNrfsPeriod() {
    rig.advance(200 * MS);
    JsonNode profile = answer("PUT", 201, "{'heartBeatTimer':4}");
    assertThat(UUID.fromString(profile.get("nfInstanceId").asText()).version()).isEqualTo(4);
    assertThat(profile.at("/nfServiceList/nudm-sdm/ipEndPoints/0"))
        .isEqualTo(parse("{'ipv4Address':'192.0.2.1','port':7777}"));
    assertThat(profile.findValuesAsText("fqdn")).hasSize(7).containsOnly("udm.example");
    for (int beat = 0; beat < 3; beat++) {
      rig.advance(2500 * MS);
      assertThat(rig.sent).isEmpty();
      rig.advance(600 * MS);
      assertThat(answer("PATCH", 204, "").at("/0/value").asText()).isEqualTo("REGISTERED");
    }
  }

  @Test
  void itRegistersAgainWithAnNrfThatHasForgottenIt() {
    rig.advance(200 * MS);
    answer("PUT", 201, "");
    rig.advance(8000 * MS);
    answer("PATCH", 404, "");
    rig.advance(200 * MS);
    answer("PUT", 503, "");
    rig.advance(2200 * MS);
    answer("PUT", 201, "");
    rig.udm.stop(() -> rig.log.add("stopped"));
    answer("DELETE", 204, "");
    assertThat(rig.log).endsWith("stopped");
  }

  @Test
  void itLeavesWhileItsSiteIsCutOff() {
    rig.advance(200 * MS);
    answer("PUT", 201, "");
    rig.tell(new ToAgent.Hosting(0, 1, Readiness.ISOLATED));
    rig.advance(2200 * MS);
    answer("DELETE", 503, "");
    rig.advance(2200 * MS);
    answer("DELETE", 404, "");
    rig.advance(30_000 * MS);
    assertThat(rig.sent).isEmpty();
    rig.tell(new ToAgent.Hosting(0, 1, Readiness.SERVING));
    rig.advance(200 * MS);
    assertThat(answer("PUT", 201, "").get("nfStatus").asText()).isEqualTo("REGISTERED");
  }

  @Test
  void aBugInASendOrAfterItEndsNeitherTheThreadNorTheRegistration() {
    rig.advance(200 * MS);
    answer("PUT", 503, "");
    rig.sender =
        _ -> {
          throw new IllegalStateException("in a send");
        };
    rig.advance(2200 * MS);
    rig.sender = rig.sent::add;
    rig.advance(2200 * MS);
    answer("PUT", 201, "");

    rig.udm.stop(() -> {
      throw new IllegalStateException("after an answer");
    });
    answer("DELETE", 204, "");

    assertThat(rig.log).filteredOn(line -> line.startsWith(Bulkhead.PREFIX)).hasSize(2);
  }

  private JsonNode answer(String method, int status, String body) {
    Rig.Sent sent = rig.sent.remove();
    assertThat(sent.request().method()).isEqualTo(method);
    sent.done().accept(new HttpResponse(status, "", Rig.bytes(body)));
    return parse(sent.request().body());
  }
}
