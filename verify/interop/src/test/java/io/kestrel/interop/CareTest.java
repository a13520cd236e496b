package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.Request.air;
import static io.kestrel.interop.rig.Request.hex;
import static io.kestrel.interop.rig.Request.ulr;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.TestLab;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What another site can tell customer care of a phone's last requests. */
@Needs(ERLANG)
class CareTest extends LabTest {
  @Test
  void theLastUlrGivesTheDeviceNetworkRadioAndTime() throws Exception {
    Phone phone = lab.provision();
    OtpPeer mme = peer("care-mme", "a");
    Instant before = Instant.now().minusSeconds(1);
    mme.get(ulr(phone));
    JsonNode state = state(phone);
    assertThat(state.path("imeisv").asText()).isEqualTo("0010000000000101");
    assertThat(state.path("visitedPlmn").asText()).isEqualTo("00101");
    assertThat(state.path("rat").asText()).isEqualTo("wb-eutran");
    assertThat(Instant.parse(state.path("registeredAt").asText())).isBetween(before, Instant.now());

    mme.get(ulr(phone).with("RAT-Type", 1005).with("Terminal-Information", Map.of("IMEI", "junk")));
    assertThat(state(phone).path("imeisv").asText()).isEqualTo("0010000000000101");
    assertThat(state(phone).path("rat").asText()).isEqualTo("nb-iot");
    mme.get(ulr(phone).with("Terminal-Information", Map.of("IMEI", "490154203237518")));
    assertThat(state(phone).path("imeisv").asText()).isEqualTo("49015420323751");

    lab.admin("a", "DELETE", phone.path(), "");
    lab.admin("a", "PUT", phone.path(), "{k: '%s', opc: '%s'}".formatted(phone.k(), phone.opc()));
    assertThat(state(phone).has("imeisv")).isFalse();
  }

  @Test
  void theLastRefusalOfAUlrOrAnAirIsKept() throws Exception {
    Phone phone = lab.provision("roaming: false");
    OtpPeer mme = peerOfAnyNetwork("care-abroad", "a");
    assertThat(mme.ask(ulr(phone).with("Visited-PLMN-Id", hex("02f810"))).result())
        .isEqualTo("E5004");
    mme.get(ulr(phone));
    JsonNode last = state(phone).path("lastRefusal");
    assertThat(last.path("result").asInt()).isEqualTo(5004);
    assertThat(last.path("visitedPlmn").asText()).isEqualTo("20801");
    assertThat(last.path("mme").asText()).isEqualTo(mme.host());

    lab.admin("a", "PATCH", phone.path(), "{status: stock}");
    assertThat(mme.ask(air(phone, 1)).result()).isEqualTo("E5420");
    TestLab.await(
        "the AIR's refusal", () -> state(phone).at("/lastRefusal/result").asInt() == 5420);
  }

  private static JsonNode state(Phone phone) throws IOException {
    return lab.admin("c", "GET", phone.path(), "").path("state");
  }
}
