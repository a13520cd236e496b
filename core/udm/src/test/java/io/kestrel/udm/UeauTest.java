package io.kestrel.udm;

import static io.kestrel.udm.Rig.HOME;
import static io.kestrel.udm.Rig.IMSI;
import static io.kestrel.udm.Rig.SUPI;
import static io.kestrel.udm.Rig.VECTOR;
import static io.kestrel.udm.Rig.parse;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Reveal;
import io.kestrel.udm.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class UeauTest {
  private final Rig rig = new Rig();

  @Test
  void aVectorComesFromTheSlotOfAll5g() {
    var stream = rig.ask("POST", VECTOR, HOME);
    var air = (Request.Authenticate) rig.reply(Rig.vector());
    assertThat(air.hostKey()).isEqualTo(Request.Authenticate.FIVE_G_HOST);
    assertThat(air.visitedPlmn()).isEqualTo(1001);
    assertThat(air.isFromHome()).isTrue();
    JsonNode vector = parse(stream.response.body()).get("authenticationVector");
    assertThat(vector.get("rand").asText()).isEqualTo("0102030405060708090a0b0c0d0e0f10");
    assertThat(vector.get("autn").asText()).isEqualTo("191a1b1c1d1e1f202122232425262728");
    assertThat(vector.get("kausf").asText()).hasSize(64).startsWith("292a");
    assertThat(vector.get("xresStar").asText()).isEqualTo("494a4b4c4d4e4f505152535455565758");
  }

  @Test
  void aPartnersNetworkAndAnAutsReachTheShard() {
    rig.ask(
        "POST",
        VECTOR,
        "{'servingNetworkName':'5G:mnc010.mcc208.3gppnetwork.org','resynchronizationInfo':{'auts':'%s','rand':'%s'}}"
            .formatted("bb".repeat(14), "AA".repeat(16)));
    var air = (Request.Authenticate) rig.reply(Rig.vector());
    assertThat(Digits.unpack(air.abroad())).isEqualTo("20810");
    assertThat(Digits.unpack(air.sendersNetwork())).isEqualTo("208010");
    assertThat(HexFormat.of().formatHex(air.resynchronisation()))
        .isEqualTo("aa".repeat(16) + "bb".repeat(14));
  }

  @Test
  void aNameToWhichTheKeysWouldNotBeBoundIsRefused() {
    for (String name :
        List.of(
            "5g:mnc001.mcc001.3gppnetwork.org",
            "5G:mnc001.mcc001.3gppnetwork.org:000007ed9d5",
            "5G:mnc٠01.mcc001.3gppnetwork.org")) {
      assertThat(rig.ask("POST", VECTOR, "{'servingNetworkName':'" + name + "'}").cause())
          .isEqualTo("403 SERVING_NETWORK_NOT_AUTHORIZED");
    }
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void aPhoneThatMayNotRoamIsSentToAnotherNetwork() {
    var stream =
        rig.ask("POST", VECTOR, "{'servingNetworkName':'5G:mnc070.mcc999.3gppnetwork.org'}");
    rig.reply(Refusal.ROAMING_NOT_ALLOWED.answer());
    assertThat(stream.cause()).isEqualTo("403 SERVING_NETWORK_NOT_AUTHORIZED");
  }

  @Test
  void aNodeRevealsASuci() {
    var stream = ask("suci-0-001-01-0-1-7-abcd");
    var reveal =
        (Reveal) rig.reply(new Answer.Revealed(true, HexFormat.of().parseHex("00012080f6")));
    assertThat(List.of(reveal.scheme(), reveal.keyId())).containsExactly(1, 7);
    rig.reply(Rig.vector());
    assertThat(parse(stream.response.body()).get("supi").asText()).isEqualTo("imsi-00101001002086");
  }

  @Test
  void eachFaultOfASuciHasItsCause() {
    var unknown = ask("suci-0-001-01-0-1-7-abcd");
    rig.reply(new Answer.Revealed(false, new byte[0]));
    assertThat(unknown.cause()).isEqualTo("403 INVALID_HN_PUBLIC_KEY_IDENTIFIER");
    for (String msin : List.of("", "ff", "0a", "000000000000")) {
      var forged = ask("suci-0-001-01-0-2-7-abcd");
      rig.reply(new Answer.Revealed(true, HexFormat.of().parseHex(msin)));
      assertThat(forged.cause()).isEqualTo("403 INVALID_SCHEME_OUTPUT");
    }
    assertThat(ask("suci-0-001-01-0-3-7-abcd").cause())
        .isEqualTo("501 UNSUPPORTED_PROTECTION_SCHEME");
    assertThat(ask("suci-1-example.org-0-0-0-me").cause()).isEqualTo("400 MANDATORY_IE_INCORRECT");
  }

  @Test
  void aResultIsAcceptedWithNoCall() {
    String events = "/nudm-ueau/v1/" + SUPI + "/auth-events";
    HttpResponse created = rig.ask("POST", events, "{'success':true}").response;
    assertThat(created.status()).isEqualTo(201);
    assertThat(created.location()).isEqualTo("http://udm" + events + "/1");
    assertThat(rig.ask("PUT", events + "/1", "{}").response.status()).isEqualTo(204);
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void aTraceHasNoPartOfAVector() {
    List<String> traced = new ArrayList<>();
    rig.agent.trace(
        IMSI,
        Digits.NONE,
        Duration.ofSeconds(1),
        seen -> traced.add(new String(seen.message(), UTF_8)));
    var stream = ask("suci-0-001-01-0-0-0-0000000001");
    rig.reply(Rig.vector());
    assertThat(traced).hasSize(2);
    assertThat(traced.getFirst()).startsWith("POST /nudm-ueau/v1/suci-0-");
    assertThat(traced.getLast()).startsWith("HTTP/1.1 200").contains(SUPI);
    for (String secret : List.of("rand", "autn", "xresStar", "kausf")) {
      assertThat(traced.getLast())
          .contains(secret)
          .doesNotContain(parse(stream.response.body()).findValue(secret).asText().substring(0, 8));
    }
  }

  private Rig.Stream ask(String suci) {
    return rig.ask("POST", VECTOR.replace(SUPI, suci), HOME);
  }
}
