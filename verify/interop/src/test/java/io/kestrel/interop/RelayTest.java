package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.Program.FREEDIAMETER;
import static io.kestrel.interop.rig.Program.OPENSSL;
import static io.kestrel.interop.rig.Request.air;
import static io.kestrel.interop.rig.Request.srr;
import static io.kestrel.interop.rig.Request.ulr;
import static io.kestrel.interop.rig.TestLab.HSS;
import static io.kestrel.interop.rig.TestLab.REALM;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Result;
import io.kestrel.interop.rig.Avps;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.RawPeer;
import io.kestrel.interop.rig.Relay;
import io.kestrel.interop.rig.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An MME of another realm, behind freeDiameter. */
@Needs({ERLANG, FREEDIAMETER, OPENSSL})
class RelayTest extends LabTest {
  private static final String VISITED_REALM = "epc.mnc410.mcc310.3gppnetwork.org";

  @ParameterizedTest
  @CsvSource({"dra, false", "dra-tls, true"})
  void requestsPassBothWays(String name, boolean tls) throws Exception {
    int port = lab.sparePort();
    OtpPeer mme = closedLater(new OtpPeer("behind-" + name, VISITED_REALM)).listen(port);
    Relay relay = closedLater(new Relay(lab, name, tls, mme, port));
    relay.awaitOpen(HSS);
    relay.awaitOpen(mme.host());
    mme.awaitConnections(1);
    assertThat(relay.log()).contains("Connected to '" + HSS + (tls ? "' (TCP,TLS" : "' (TCP,soc"));

    Phone phone = lab.provision();
    Avps vectors = mme.get(air(phone, 2).with("Visited-PLMN-Id", Request.hex("130014")));
    assertThat(vectors.all("Authentication-Info/E-UTRAN-Vector")).hasSize(2);
    assertThat(mme.ask(air(phone, 2)).result()).as("for our network").isEqualTo("5003");
    assertThat(mme.ask(ulr(phone)).result()).as("in our network").isEqualTo("5003");
    assertThat(mme.ask(srr(phone)).result()).isEqualTo("E5550");
    assertThat(
            mme.get(abroad(phone).enforcingBars().with("Destination-Host", HSS))
                .has("Subscription-Data"))
        .isTrue();
    mme.await("ALR");
    assertThat(mme.get(srr(phone)).text("Serving-Node/MME-Realm")).isEqualTo(VISITED_REALM);

    lab.admin("b", "PATCH", phone.path(), "barred: true");
    mme.await("IDR");
    assertThat(reset().get("confirmed")).map(JsonNode::textValue).contains(mme.host());

    peer("after-" + name, "c").get(ulr(phone).enforcingBars());
    Avps cancel = mme.await("CLR");
    assertThat(cancel.text("User-Name")).isEqualTo(phone.imsi());
    assertThat(cancel.texts("Route-Record")).containsExactly(HSS);
  }

  @Test
  void aResetReachesAnMmeBehindARelayThatHasReconnected() throws Exception {
    int port = lab.sparePort();
    OtpPeer mme = closedLater(new OtpPeer("behind-dra-again", VISITED_REALM)).listen(port);
    try (Relay relay = new Relay(lab, "dra-before", false, mme, port)) {
      relay.awaitOpen(HSS);
      mme.awaitConnections(1);
      mme.get(abroad(lab.provision()));
    }
    mme.awaitConnections(0);
    assertThat(reset().get("unreached")).map(JsonNode::textValue).contains(mme.host());
    Relay relay = closedLater(new Relay(lab, "dra-again", false, mme, port));
    relay.awaitOpen(HSS);
    relay.awaitOpen(mme.host());
    mme.awaitConnections(1);
    assertThat(reset().get("confirmed")).map(JsonNode::textValue).contains(mme.host());
    mme.await("RSR");
  }

  @Test
  void aRelayThatMustUseTlsIsRefusedWithout() throws Exception {
    RawPeer plain = closedLater(new RawPeer("dra-tls." + REALM, lab.port("a")));
    assertThat(plain.ask(plain.cer().putInt32(Avp.AUTH_APPLICATION_ID, -1)))
        .isEqualTo(Result.UNKNOWN_PEER);
  }

  private JsonNode reset() throws Exception {
    return lab.admin("a", "POST", "/v1/reset?gapMillis=10", "");
  }

  private static Request abroad(Phone phone) {
    return ulr(phone).with("Visited-PLMN-Id", Request.hex("130014"));
  }
}
