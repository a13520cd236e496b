package io.kestrel.udm;

import static io.kestrel.udm.Rig.CALLBACK;
import static io.kestrel.udm.Rig.GUAMI;
import static io.kestrel.udm.Rig.HOME;
import static io.kestrel.udm.Rig.MS;
import static io.kestrel.udm.Rig.REGISTRATION;
import static io.kestrel.udm.Rig.SDM;
import static io.kestrel.udm.Rig.VECTOR;
import static io.kestrel.udm.Rig.registration;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.UdmRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An AMF takes any error after the vector for an invalid SIM. */
class BusyTest {
  private static final List<List<String>> AFTER_THE_VECTOR =
      List.of(
          List.of("PUT", REGISTRATION, registration(CALLBACK)),
          List.of("PATCH", REGISTRATION, "{'purgeFlag':true," + GUAMI + "}"),
          List.of("GET", SDM + "?dataset-names=AM", ""),
          List.of("GET", SDM + "/ue-context-in-smf-data", ""),
          List.of(
              "POST",
              SDM + "/sdm-subscriptions",
              "{'nfInstanceId':'a-1','callbackReference':'" + CALLBACK + "'}"));

  private final Rig rig = new Rig();

  @Test
  void onlyARequestForAVectorIsToldSo() {
    for (Refusal busy :
        List.of(
            Refusal.BUSY,
            Refusal.FATE_UNKNOWN,
            Refusal.NOTICE_IN_FLIGHT,
            Refusal.STRAGGLER,
            Refusal.OLD_COPY)) {
      for (List<String> request : AFTER_THE_VECTOR) {
        var stream = rig.ask(request.get(0), request.get(1), request.get(2));
        refuseFor(10_500 * MS, busy);
        assertThat(stream.response).as(busy + " " + request).isNull();
        assertThat(stream.cancelled).isTrue();
      }
    }
    var vector = rig.ask("POST", VECTOR, HOME);
    refuseFor(100 * MS, Refusal.BUSY);
    assertThat(vector.cause()).isEqualTo("503 NF_CONGESTION");
  }

  @Test
  void aRegistrationOutlastsAShortFaultAndKnowsItsAge() {
    var stream = rig.ask("PUT", REGISTRATION, registration(CALLBACK));
    long key = ((UdmRequest.Write) rig.calls.element().request()).sent().requestKey();
    refuseFor(3000 * MS, Refusal.BUSY);
    rig.advance(400 * MS);
    var last = (UdmRequest.Write) rig.reply(new ServingAnswer.NodeStored(true));
    assertThat(stream.response.status()).isEqualTo(201);
    assertThat(last.sent().requestKey()).isEqualTo(key);
    assertThat(last.sent().ageNanos()).isBetween(3000 * MS, 3400 * MS);
  }

  @Test
  void nothingIsTriedAfterTheCallersDeadline() {
    rig.maxResponseTime = "1000";
    var stream = rig.ask("PUT", REGISTRATION, registration(CALLBACK));
    refuseFor(1000 * MS, Refusal.BUSY);
    assertThat(stream.cancelled).isTrue();
    rig.advance(1000 * MS);
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void aFloodOfVectorsIsBoundedAndDelaysNoRegistration() {
    List<Rig.Stream> flood =
        IntStream.range(0, 100_000)
            .mapToObj(_ -> rig.offer("POST", VECTOR, Rig.bytes(HOME)))
            .toList();
    assertThat(flood.stream().filter(Rig.Stream::isOpen).count()).isBetween(10_000L, 33_000L);
    rig.ask("PUT", REGISTRATION, registration(CALLBACK));
    assertThat(rig.calls.element().request()).isInstanceOf(UdmRequest.RegisterAmf.class);
    rig.advance(4000 * MS);
    assertThat(flood).allMatch(stream -> stream.response.status() == 503);
    rig.calls.clear();
    assertThat(rig.ask("POST", VECTOR, HOME).isOpen()).isTrue();
  }

  @Test
  void registrationsThatWaitOutASplitCrowdOutNoVector() {
    long held =
        IntStream.range(0, 100_000)
            .mapToObj(_ -> rig.offer("PUT", REGISTRATION, Rig.bytes(registration(CALLBACK))))
            .filter(Rig.Stream::isOpen)
            .count();

    assertThat(rig.offer("POST", VECTOR, Rig.bytes(HOME)).isOpen()).isTrue();
    assertThat(held).isBetween(20_000L, 33_000L);
  }

  @Test
  void nobodyIsUnknownBeforeARestore() {
    rig.udm.reconfigure(Rig.settings(), Rig.AGENT.closedForRestore());
    assertThat(rig.ask("POST", VECTOR, HOME).response.status()).isEqualTo(503);
    assertThat(rig.ask("PUT", REGISTRATION, registration(CALLBACK)).cancelled).isTrue();
    assertThat(rig.calls).isEmpty();
  }

  private void refuseFor(long nanos, Refusal refusal) {
    for (long left = nanos; left > 0; left -= 10 * MS) {
      while (!rig.calls.isEmpty()) {
        rig.reply(refusal.answer());
      }
      rig.advance(10 * MS);
    }
  }
}
