package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.Program.TSHARK;
import static io.kestrel.interop.rig.Request.DELIVERED;
import static io.kestrel.interop.rig.Request.air;
import static io.kestrel.interop.rig.Request.hex;
import static io.kestrel.interop.rig.Request.nor;
import static io.kestrel.interop.rig.Request.pur;
import static io.kestrel.interop.rig.Request.rdr;
import static io.kestrel.interop.rig.Request.srr;
import static io.kestrel.interop.rig.Request.ulr;
import static io.kestrel.interop.rig.Request.vectors;
import static io.kestrel.interop.rig.TestLab.REALM;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.RawPeer;
import io.kestrel.interop.rig.Recording;
import io.kestrel.interop.rig.Request;
import io.kestrel.interop.rig.TestLab;
import io.kestrel.interop.rig.Tshark;
import io.kestrel.interop.rig.Tshark.Dissection;
import io.kestrel.lab.LabShape;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Has tshark read every kind of message that we send, and all that the other tests received. */
@Needs({ERLANG, TSHARK})
@Order(Integer.MAX_VALUE)
class TsharkTest extends LabTest {
  private static final List<String> BASE_COMMANDS = List.of("257", "280", "282");
  private static final String SESSION_ID = "263";

  @Test
  void nothingThatWeSendIsMalformedOrUnknown() throws Exception {
    RawPeer idle = rawPeer("tour-idle", "c");
    provokeProcedures();
    provokeTariffs();
    provokeSh();
    provokeServingNodes();
    provokeOverload();
    provokeDialling();
    assertThat(idle.read().command()).isEqualTo(Command.DEVICE_WATCHDOG);
    provokeBaseMessages();

    List<Dissection> messages = Tshark.dissect("sent", Recording.messages());
    assertThat(messages.stream().filter(TsharkTest::isFaulty)).isEmpty();
    assertThat(messages.stream().filter(Dissection::request).map(Dissection::command).distinct())
        .contains("257", "280", "282", "304", "305", "317", "319", "320", "322", "309", "8388648");
    assertThat(messages.stream().filter(m -> !m.request()).map(Dissection::command).distinct())
        .contains(
            "257", "280", "282", "316", "318", "321", "323", "301", "303", "306", "307", "308",
            "8388622", "8388647", "8388649");
    assertThat(messages.stream().map(Dissection::result).distinct())
        .contains("2001", "3003", "3004", "5005", "E5001", "E5550");
    assertThat(messages.stream().flatMap(message -> message.avps().stream()).distinct())
        .as("the AVPs of tariffs")
        .contains(
            "13 334 348 486 1427 1432 1433 1438 1440 1446 1616 1680 1681 1682 1684 1691 1692 3125"
                .split(" "));
    assertThat(messages).as("an OC-OLR").anyMatch(message -> message.avps().contains("623"));
    assertThat(messages.stream().filter(message -> !BASE_COMMANDS.contains(message.command())))
        .as("RFC 6733 8.8: Session-Id comes first")
        .allMatch(message -> message.avps().getFirst().equals(SESSION_ID));
  }

  @Test
  void plantedFaultsAreCaught() throws Exception {
    RawPeer mme = rawPeer("planted", "a");
    Message good = mme.exchange(mme.air(lab.provision()).end().toBytes());
    List<byte[]> messages = new ArrayList<>(List.of(good.copy()));
    List<String> faults =
        List.of(
            "0000010c4000004000000001", // A Result-Code that runs past the end.
            "0000010c4000000a00010000", // One of two octets.
            "00000578c000000c000028af", // An empty Subscription-Data, outside an IDR.
            "00fffffe0000000c00000001"); // An AVP that nobody has defined.
    for (String avp : faults) {
      messages.add(
          new MessageWriter()
              .beginLike(good, 1)
              .putAvpsOf(good)
              .putEncoded(hex(avp))
              .end()
              .toBytes());
    }
    assertThat(Tshark.dissect("planted", messages))
        .map(TsharkTest::isFaulty)
        .containsExactly(false, true, true, true, true);
  }

  /** A missing AVP is named by an example of the least length (RFC 6733 7.5), which may be none. */
  private static boolean isFaulty(Dissection message) {
    // An IDR that only asks has an empty Subscription-Data (TS 29.272 5.2.2.1.3).
    boolean asks =
        message.command().equals("319")
            && Collections.indexOfSubList(message.avps(), List.of("1400", "1490")) >= 0;
    boolean mayBeEmpty = asks || message.result().equals("5005");
    return !message.complaints().isEmpty()
        && !(mayBeEmpty && message.complaints().equals("Data is empty"));
  }

  private void provokeProcedures() throws Exception {
    Phone phone = lab.provision();
    OtpPeer peer = peer("tour", "a");
    peer.get(air(phone, 2).with("Requested-UTRAN-GERAN-Authentication-Info", vectors(1)));
    peer.ask(air(Phone.stranger(), 1));
    peer.ask(air(phone, 1).without("User-Name"));
    peer.ask(air(phone, 1).with("Destination-Realm", "example.org"));
    peer.ask(srr(phone));
    peer.get(ulr(phone).withLaterFeatures());
    peer.await("ALR");
    for (Request request : List.of(srr(phone), rdr(phone, DELIVERED), nor(phone, 0))) {
      peer.get(request);
    }
    lab.admin("a", "PATCH", phone.path(), "msisdn: ''");
    peer.await("DSR");
    peer.await("IDR");
    lab.admin("a", "POST", "/v1/reset?gapMillis=1", "");
    peer("tour-next", "b").get(ulr(phone));
    peer.await("CLR");
    peer.get(pur(phone));
  }

  private void provokeTariffs() throws Exception {
    lab.admin("a", "PUT", "/v1/profiles/tour", TariffsTest.EVERY_FIELD);
    peer("tour-tariffs", "a")
        .get(TariffsTest.withEveryFeature(ulr(lab.provision("profile: tour"))));
  }

  private void provokeSh() throws Exception {
    lab.admin("a", "PUT", "/v1/ims/tour", "domain: " + LabShape.IMS_DOMAIN);
    lab.admin("a", "PUT", "/v1/profiles/tour-ims", "{ims: tour, apns: [{name: ims}]}");
    Phone phone = lab.provision("profile: tour-ims");
    peer("tour-asked", "a").get(ulr(phone));
    OtpPeer server = closedLater(new OtpPeer("tour", LabShape.IMS_DOMAIN)).connect(lab.port("a"));
    Function<String, Request> about =
        name ->
            Request.inIms(name, 16777217)
                .with("User-Identity", Map.of("Public-Identity", "tel:+" + phone.msisdn()))
                .with("Data-Reference", 0);
    server.get(
        about
            .apply("PUR")
            .with(
                "User-Data",
                "<Sh-Data><RepositoryData><ServiceIndication>tour</ServiceIndication><SequenceNumber>0</SequenceNumber><ServiceData><a/></ServiceData></RepositoryData></Sh-Data>"));
    server.get(about.apply("SNR").with("Service-Indication", "tour").with("Subs-Req-Type", 0));
    server.get(about.apply("UDR").with("Data-Reference", List.of(10, 14, 26)));
    lab.admin("a", "DELETE", phone.path(), "");
    server.await("PNR");
  }

  private void provokeServingNodes() throws Exception {
    Phone phone = lab.provision();
    peer("tour-located", "a").get(ulr(phone));
    OtpPeer server = peer("aaa-tour", "a");
    server.get(Request.swxMar(phone, "EAP-AKA", 2));
    server.get(Request.swxSar(phone, 1));
    server.get(Request.withGateway(Request.swxSar(phone, 13), "internet", "pgw.example.org"));
    server.get(Request.swxSar(phone, 12));
    peer("gmlc-tour", "a").get(Request.rir(phone));
    lab.admin("a", "PATCH", phone.path(), "msisdn: ''");
    server.await("PPR");
    lab.admin("a", "DELETE", phone.path(), "");
    server.await("RTR");
    lab.admin(
        "a",
        "PUT",
        "/v1/profiles/tour-gateway",
        "{smsGateway: gateway.example, smsGatewayNumber: '996', apns: [{name: ims}]}");
    peer("tour-centre", "a").get(srr(lab.provision("profile: tour-gateway")));
  }

  private void provokeOverload() throws Exception {
    Request offer =
        ulr(lab.provision()).with("OC-Supported-Features", Map.of("OC-Feature-Vector", 1));
    OtpPeer limited = peer("limited", "a");
    TestLab.await("a busy answer", () -> limited.askOnce(offer).result().equals("3004"));
    OtpPeer reported = peer("limited-5012", "a");
    TestLab.await("an overload report", () -> reported.askOnce(offer).has("OC-OLR"));
  }

  private void provokeDialling() throws Exception {
    int port = lab.sparePort();
    OtpPeer dialled = closedLater(new OtpPeer("tour-dialled", REALM)).listen(port);
    lab.configure("dial: [{host: %s, address: '127.0.0.1:%d'}]".formatted(dialled.host(), port));
    dialled.awaitConnections(LabShape.SITES.size());
    lab.configure("dial: []");
  }

  private void provokeBaseMessages() throws Exception {
    RawPeer leaving = rawPeer("tour-leaving", "c");
    leaving.ask(leaving.begin(Command.DEVICE_WATCHDOG));
    leaving.ask(leaving.begin(Command.DISCONNECT_PEER).putInt32(Avp.DISCONNECT_CAUSE, 0));
    RawPeer staying = rawPeer("tour-staying", "c");
    closedLater(lab::repair);
    var stop =
        new FutureTask<>(() -> {
          lab.lab().processes().stop(lab.named("c-agent1"));
          return true;
        });
    Thread.ofPlatform().start(stop);
    assertThat(staying.read().command()).isEqualTo(Command.DISCONNECT_PEER);
    staying.close();
    stop.get();
  }
}
