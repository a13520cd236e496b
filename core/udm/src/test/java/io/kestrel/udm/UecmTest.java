package io.kestrel.udm;

import static io.kestrel.udm.Rig.CALLBACK;
import static io.kestrel.udm.Rig.HOME;
import static io.kestrel.udm.Rig.IMSI;
import static io.kestrel.udm.Rig.MS;
import static io.kestrel.udm.Rig.REGISTRATION;
import static io.kestrel.udm.Rig.SDM;
import static io.kestrel.udm.Rig.SUPI;
import static io.kestrel.udm.Rig.VECTOR;
import static io.kestrel.udm.Rig.parse;
import static io.kestrel.udm.Rig.registration;
import static io.kestrel.udm.Rig.subscription;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.protocol.Amf;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.udm.http.HttpResponse;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UecmTest {
  private final Rig rig = new Rig();

  @Test
  void aRegistrationsFieldsReachTheShard() {
    var stream =
        rig.ask(
            "PUT",
            REGISTRATION,
            registration(CALLBACK)
                .replace("'001'", "'208'")
                .replace(
                    "'NR'",
                    "'NR','drFlag':true,'initialRegistrationInd':true,'pei':null,'x':[{}]"));
    var put = (UdmRequest.RegisterAmf) rig.reply(new ServingAnswer.NodeStored(false));
    assertThat(put.amf())
        .isEqualTo(new Amf("amf-20801-cafe00", "a-1", "http://10.0.0.5:80/{supi}/gone", ""));
    assertThat(Digits.unpack(put.abroad())).isEqualTo("20801");
    assertThat(put.ratRestriction()).isEqualTo(1 << 10);
    assertThat(put.initial() && put.dual()).isTrue();
    assertThat(stream.response.status()).isEqualTo(200);
  }

  @Test
  void whatTheSubscriptionSaysIsFinal() {
    Map.of(
            Refusal.USER_UNKNOWN, "404 USER_NOT_FOUND",
            Refusal.NO_EPS_SUBSCRIPTION, "403 UNKNOWN_5GS_SUBSCRIPTION",
            Refusal.ROAMING_NOT_ALLOWED, "403 ROAMING_NOT_ALLOWED",
            Refusal.RAT_NOT_ALLOWED, "403 RAT_NOT_ALLOWED",
            Refusal.BARRED, "403 ACCESS_NOT_ALLOWED")
        .forEach((refusal, cause) -> {
          var stream = rig.ask("PUT", REGISTRATION, registration(CALLBACK));
          rig.reply(refusal.answer());
          assertThat(stream.cause()).isEqualTo(cause);
        });
  }

  @Test
  void aCallbackWithHalfACharacterIsMalformed() {
    var stream = rig.ask("PUT", REGISTRATION, registration("http://10.0.0.5/\\ud800"));
    assertThat(stream.cause()).isEqualTo("400 MANDATORY_IE_INCORRECT");
  }

  @Test
  void aCallbackMustBeOnTheList() {
    for (String refused :
        List.of(
            "http://10.0.1.5/x",
            "https://10.0.0.5/x",
            "http://10.0.0.5@10.0.1.5/",
            "http://010.0.0.5/",
            "http://167772165/",
            "http://10.0.0.5.evil.test/",
            "http://5gc.example/",
            "http://[2001:db9::1]/",
            "http://[::ffff:10.0.1.5]/",
            "file:///x",
            "/x",
            "http://10.0.0.5:99999/",
            "http://10.0.0.5/a b",
            "http://10.0.0.5/é")) {
      assertThat(rig.ask("PUT", REGISTRATION, registration(refused)).response.status())
          .as(refused)
          .isIn(400, 403);
    }
    assertThat(rig.calls).isEmpty();
    for (String allowed :
        List.of(CALLBACK, "http://[2001:db8::1]:8/x?y", "HTTP://AMF1.5gc.example")) {
      assertThat(rig.ask("PUT", REGISTRATION, registration(allowed)).isOpen()).as(allowed).isTrue();
    }
  }

  @Test
  void aCertificateMayAskOnlyWhatItsRolesAllow() {
    rig.caller = Nf.certified(List.of("other.test", "amf7.example"), "");
    assertThat(rig.ask("PUT", REGISTRATION, registration(CALLBACK)).isOpen()).isTrue();
    assertThat(rig.ask("POST", VECTOR, HOME).response.status()).isEqualTo(403);
    rig.udm.reconfigure(new UdmSettings(List.of(), List.of(), List.of(), List.of()), Rig.AGENT);
    assertThat(rig.ask("GET", SDM + "/am-data", "").response.status()).isEqualTo(403);
    rig.udm.reconfigure(Rig.settings(), Rig.AGENT);
    for (List<String> names :
        List.of(List.of("smf.example"), List.of("amf7.test"), List.<String>of())) {
      rig.caller = Nf.certified(names, "");
      assertThat(rig.ask("PUT", REGISTRATION, registration(CALLBACK)).response.status())
          .isEqualTo(403);
    }
  }

  @Test
  void aResentRequestKeepsItsKeyAndIsAsOldAsItIsLate() {
    rig.timestamp = "Sat, 09 Jan 2027 11:55:00.000 GMT"; // The AMF's clock is five minutes slow.
    register();
    rig.advance(1000 * MS);
    rig.timestamp = "Sat, 09 Jan 2027 11:55:01.000 GMT";
    UdmRequest.Sent first = register();
    assertThat(first.ageNanos()).isZero();
    rig.advance(2000 * MS);
    assertThat(register()).isEqualTo(first.olderBy(2000 * MS));
  }

  @Test
  void lateCopiesAreNotTakenForASlowClock() {
    rig.timestamp = stampIn(-3000);
    for (int i = 0; i < 3; i++) {
      assertThat(register().ageNanos()).isGreaterThanOrEqualTo(3000 * MS);
    }
  }

  @Test
  void norAreVeryOldOnesUnlessTheirLagStaysTheSame() {
    String old = stampIn(-100_000);
    for (int i = 0; i < 6; i++) {
      rig.timestamp = i % 2 == 0 ? old : stampIn(-100_000 + i * 1000L);
      assertThat(register().ageNanos()).isGreaterThan(90_000 * MS);
      rig.advance(1000 * MS);
    }

    for (int i = 0; i < 5; i++) {
      rig.timestamp = stampIn(-80_000);
      assertThat(register().ageNanos() / MS).isEqualTo(i == 0 ? 80_000 : 0);
      rig.advance(1000 * MS);
    }
    assertThat(register().ageNanos() / MS).isEqualTo(1000);
  }

  @Test
  void aFastClockHidesNoDelay() {
    rig.timestamp = stampIn(5000);
    assertThat(register().ageNanos()).isZero();
    rig.advance(2000 * MS);
    assertThat(register().ageNanos()).isGreaterThanOrEqualTo(2000 * MS);
  }

  @Test
  void theWaitInOurSocketCountsOnce() {
    rig.heldNanos = 2000 * MS;
    assertThat(register().ageNanos()).isEqualTo(2000 * MS);
    rig.timestamp = stampIn(-3000);
    assertThat(register().ageNanos()).isEqualTo(3000 * MS);
  }

  private String stampIn(long millis) {
    return String.format(
        Locale.US,
        "%1$ta, %1$td %1$tb %1$tY %1$tT.%1$tL GMT",
        Instant.ofEpochMilli(rig.wallMillis() + millis).atZone(ZoneOffset.UTC));
  }

  @Test
  void aMarkedRetransmissionMayBeOfAnyAge() {
    rig.requestInfo = "idempotency-key=k1";
    UdmRequest.Sent first = register();
    rig.requestInfo = "retrans=true; idempotency-key=k1";
    assertThat(register())
        .isEqualTo(new UdmRequest.Sent(first.requestKey(), UdmRequest.Sent.UNKNOWN_AGE));
    rig.requestInfo = "";
    assertThat(register().requestKey()).isNotEqualTo(register().requestKey());
  }

  @Test
  void butNoYoungerThanItsTimestampAndItTeachesNoClock() {
    rig.requestInfo = "retrans=true";
    for (int i = 0; i < 4; i++) {
      rig.timestamp = stampIn(-80_000);
      assertThat(register().ageNanos()).isEqualTo(80_000 * MS);
      rig.advance(1000 * MS);
    }
  }

  @Test
  void aChangeNamesTheDeniedRadiosAlsoIfThereAreNone() {
    deliver(new Notice.AmfUpdate(CALLBACK, subscription(Profile.DEFAULT)));
    assertThat(
            parse(rig.sent.remove().request().body())
                .at("/notifyItems/0/changes/0/newValue/ratRestrictions"))
        .isEqualTo(parse("[]"));
  }

  @Test
  void anSmfWritesOnlyItsGateway() {
    String path = "/nudm-uecm/v1/" + SUPI + "/registrations/smf-registrations/5";
    String body =
        "{'smfInstanceId':'s','pduSessionId':5,'singleNssai':{'sst':1},'plmnId':{'mcc':'001','mnc':'01'},'dnn':'IMS.mnc001.mcc001.gprs'";
    assertThat(rig.ask("PUT", path, body + "}").response.status()).isEqualTo(201);
    var stream = rig.ask("PUT", path, body + ",'pgwFqdn':'pgw.example.'}");
    PdnGateway gateway = ((UdmRequest.StoreGateway) rig.reply(Answer.DONE)).gateway();
    assertThat(gateway.apn() + " " + gateway.host()).isEqualTo("ims pgw.example@example");
    assertThat(stream.response.status()).isEqualTo(201);
  }

  @Test
  void anEmergencySessionNeverFailsAndItsAnswerShowsOnlyAStoredGateway() {
    String path = "/nudm-uecm/v1/" + SUPI + "/registrations/smf-registrations/5";
    String body =
        "{'smfInstanceId':'s','pduSessionId':5,'singleNssai':{'sst':1},'plmnId':{'mcc':'001','mnc':'01'},'emergencyServices':true,'pgwFqdn':'pgw.example'}";
    for (Answer answer :
        List.of(Answer.DONE, Refusal.BUSY.answer(), Refusal.USER_UNKNOWN.answer())) {
      var stream = rig.ask("PUT", path, body);
      assertThat(((UdmRequest.StoreGateway) rig.reply(answer)).gateway().isForEmergency()).isTrue();
      assertThat(stream.response).extracting(HttpResponse::status).isEqualTo(201);
      assertThat(parse(stream.response.body()).has("pgwFqdn"))
          .isEqualTo(answer instanceof Answer.Done);
    }
  }

  @Test
  void aCopyOfANoticeEndsOnlyOnEvidence() {
    var notice =
        new Notice.AmfDeregistration(CALLBACK, Notice.AmfDeregistration.Reason.TO_EPS_MOBILITY);
    for (int status :
        new int[] {
          204, 404, 500, 503, HttpResponse.UNSENT.status(), HttpResponse.SILENCE.status()
        }) {
      deliver(notice);
      Rig.Sent sent = rig.sent.remove();
      assertThat(parse(sent.request().body()))
          .isEqualTo(parse("{'deregReason':'5GS_TO_EPS_MOBILITY','accessType':'3GPP_ACCESS'}"));
      sent.done().accept(new HttpResponse(status, "", new byte[0]));
    }
    deliver(new Notice.AmfDeregistration("http://10.0.1.5/", notice.reason()));
    assertThat(rig.sent).isEmpty();
    assertThat(
            rig.told.stream()
                .filter(ToNode.Delivered.class::isInstance)
                .map(each -> ((ToNode.Delivered) each).outcome()))
        .containsExactly(
            CopyOutcome.ACCEPTED,
            CopyOutcome.ACCEPTED,
            CopyOutcome.REFUSED,
            CopyOutcome.BUSY,
            CopyOutcome.UNWRITTEN,
            CopyOutcome.UNWRITTEN);
  }

  @Test
  void aChangeReplacesTheWholeOfAmData() {
    deliver(new Notice.AmfUpdate(CALLBACK, subscription(Profile.DEFAULT.withRates(7, 8))));
    JsonNode item = parse(rig.sent.remove().request().body()).at("/notifyItems/0");
    assertThat(item.get("resourceId").asText()).isEqualTo(SDM + "/am-data");
    assertThat(item.at("/changes/0/path").textValue()).isEmpty();
    assertThat(item.at("/changes/0/newValue/subscribedUeAmbr/downlink").asText())
        .isEqualTo("8 bps");
  }

  @Test
  void anyErrorRejectsAChangeUnlessItAsksForALaterTry() {
    Map<Integer, CopyOutcome> outcomes = new HashMap<>();
    for (int status : List.of(307, 400, 403, 429, 500, 501, 503)) {
      deliver(new Notice.AmfUpdate(CALLBACK, subscription(Profile.DEFAULT)));
      rig.sent.remove().done().accept(new HttpResponse(status, "", new byte[0]));
      outcomes.put(status, ((ToNode.Delivered) rig.told.getLast()).outcome());
    }

    assertThat(outcomes)
        .allSatisfy((status, outcome) ->
            assertThat(outcome)
                .isEqualTo(
                    status == 429 || status == 503 ? CopyOutcome.REFUSED : CopyOutcome.REJECTED));
  }

  private void deliver(Notice notice) {
    rig.tell(new ToAgent.Deliver(0, 1, 1, rig.nowNanos + 2000 * MS, IMSI, null, notice));
  }

  private UdmRequest.Sent register() {
    rig.ask("PUT", REGISTRATION, registration(CALLBACK));
    return ((UdmRequest.Write) rig.reply(new ServingAnswer.NodeStored(false))).sent();
  }
}
