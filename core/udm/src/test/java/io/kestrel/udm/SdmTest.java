package io.kestrel.udm;

import static io.kestrel.udm.Rig.CALLBACK;
import static io.kestrel.udm.Rig.SDM;
import static io.kestrel.udm.Rig.parse;
import static io.kestrel.udm.Rig.subscription;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Syntax;
import io.kestrel.protocol.UdmRequest;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SdmTest {
  private static final Apn INTERNET = Profile.DEFAULT.apns().getFirst();
  private static final Apn FACTORY =
      new Apn(
          2,
          "factory",
          0,
          7,
          3,
          true,
          false,
          10,
          20,
          Attributes.NONE.with(Attribute.SLICES, "2-00000a").with(Attribute.INTERWORKING, "true"));
  private static final Profile PROFILE =
      Profile.DEFAULT
          .withAccess(Syntax.RATS.bitsOf("nb-iot,geran"), true)
          .with(
              List.of(INTERNET, FACTORY),
              Attributes.NONE
                  .with(Attribute.SLICES, "1,2-00000a")
                  .with(Attribute.RFSP, "3")
                  .with(Attribute.EDRX, "nb-iot=5")
                  .with(Attribute.BARRING, "roamer-home-apns"));

  private final Rig rig = new Rig();

  @Test
  void amDataFollowsTheProfile() {
    assertThat(get("/am-data"))
        .isEqualTo(
            parse(
                """
                {'gpsis':['msisdn-15550100123'],'subscribedUeAmbr':{'uplink':'100 Mbps','downlink':'200 Mbps'},
                 'nssai':{'defaultSingleNssais':[{'sst':1},{'sst':2,'sd':'00000a'}]},'ratRestrictions':['NBIOT'],
                 'subscribedDnnList':['internet','factory'],'odbPacketServices':'ROAMER_ACCESS_HPLMN_AP',
                 'edrxParametersList':[{'ratType':'NBIOT','edrxValue':'0101'}],'subsRegTimer':3240,'rfspIndex':3}\
                """));
  }

  @Test
  void eachSliceHasItsOwnDnns() {
    JsonNode sets = get("?dataset-names=SMF_SEL%2CLCS_MO,SMF_SEL");
    assertThat(sets).hasSize(1);
    JsonNode slices = sets.at("/smfSelData/subscribedSnssaiInfos");
    assertThat(slices.get("1").findValuesAsText("dnn")).containsExactly("internet");
    assertThat(slices.get("2-00000a").findValuesAsText("dnn"))
        .containsExactly("internet", "factory");
  }

  @ParameterizedTest
  @CsvSource({
    "roamer-home-apns, ROAMER_ACCESS_HPLMN_AP, true",
    "roamer-visited-apns, ROAMER_ACCESS_VPLMN_AP, false",
    "'roamer-home-apns,roamer-visited-apns', ROAMER_ACCESS_HPLMN_AP, false"
  })
  void eachBarOfARoamerArrives(String bars, String packetBar, boolean breaksOut) {
    Attributes breakout = Attributes.NONE.with(Attribute.LOCAL_BREAKOUT, "true");
    Apn apn = new Apn(1, "internet", 0, 9, 8, false, true, 10, 20, breakout);
    Profile profile =
        Profile.DEFAULT.with(List.of(apn), Attributes.NONE.with(Attribute.BARRING, bars));
    var stream = rig.ask("GET", SDM + "?dataset-names=AM,SMF_SEL", "");
    rig.reply(Rig.data(subscription(profile)));

    JsonNode sets = parse(stream.response.body());
    assertThat(sets.findValuesAsText("odbPacketServices")).containsExactly(packetBar);
    assertThat(sets.findPath("lboRoamingAllowed").asBoolean()).isEqualTo(breaksOut);
  }

  @Test
  void smDataIsFilteredBySliceAndDnn() {
    assertThat(get("/sm-data?single-nssai=%7B%22sst%22:2,%22sd%22:%2200000A%22%7D&dnn=Factory"))
        .isEqualTo(
            parse(
                """
                [{'singleNssai':{'sst':2,'sd':'00000a'},'odbPacketServices':'ROAMER_ACCESS_HPLMN_AP','dnnConfigurations':{'Factory':{
                  'pduSessionTypes':{'defaultSessionType':'IPV4','allowedSessionTypes':['IPV4']},
                  'sscModes':{'defaultSscMode':'SSC_MODE_1','allowedSscModes':['SSC_MODE_1']},'iwkEpsInd':true,
                  '5gQosProfile':{'5qi':7,'arp':{'priorityLevel':3,'preemptCap':'MAY_PREEMPT','preemptVuln':'NOT_PREEMPTABLE'}},
                  'staticIpAddress':[{'ipv4Addr':'10.1.1.1'}],'sessionAmbr':{'uplink':'10 bps','downlink':'20 bps'}}}}]\
                """));
    assertThat(get("/sm-data")).hasSize(2);
    assertThat(get("/sm-data?dnn=factory&single-nssai=%7B%22sst%22:1%7D").get("cause").asText())
        .isEqualTo("DATA_NOT_FOUND");
  }

  @Test
  void theWildcardAnswersUnderTheDnnThatWasAskedFor() {
    Apn any = new Apn(1, Apn.WILDCARD, 0, 9, 8, false, true, 1_500_000, 2_000_000_000);
    var stream = rig.ask("GET", SDM + "/sm-data?dnn=Plant.mnc001.mcc001.gprs", "");
    rig.reply(Rig.data(subscription(Profile.DEFAULT.with(List.of(any), Attributes.NONE))));

    assertThat(
            parse(stream.response.body())
                .at("/0/dnnConfigurations/Plant.mnc001.mcc001.gprs/sessionAmbr"))
        .isEqualTo(parse("{'uplink':'1500 Kbps','downlink':'2 Gbps'}"));
  }

  @ParameterizedTest
  @CsvSource({
    "2001:0DB8:0000:0001:0000:0000:0000:0001, 2001:db8:0:1::1",
    "2001:db8:0:0:10:0:0:0, 2001:db8:0:0:10::",
    "2001:db8::1:1:1:1:1, 2001:db8:0:1:1:1:1:1"
  })
  void aStaticIpv6AddressGoesOutInItsOneForm(String typed, String sent) {
    Apn apn = new Apn(1, "six", 1, 9, 8, false, true, 1, 1);
    var stream = rig.ask("GET", SDM + "/sm-data", "");
    rig.reply(
        Rig.data(
            subscription(
                Profile.DEFAULT.with(List.of(apn), Attributes.NONE),
                new StaticAddress("six", typed))));

    assertThat(parse(stream.response.body()).findValuesAsText("ipv6Addr")).containsExactly(sent);
  }

  @Test
  void aListOfDataSetsGivesNoneThatTheCallersRoleMayNotRead() {
    String all = "?dataset-names=AM,SMF_SEL,UEC_SMF,SM,SMS_SUB,SMS_MNG";
    assertThat(get(all)).hasSize(6);
    rig.caller = Nf.certified(List.of("smf.example"), "");
    assertThat(get(all).fieldNames()).toIterable().containsExactly("smData");
  }

  @Test
  void aNamedNetworkNarrowsTheRead() {
    rig.ask("GET", SDM + "/nssai?plmn-id=%7B%22mcc%22:%22208%22,%22mnc%22:%2210%22%7D", "");
    assertThat(((UdmRequest.Read) rig.calls.element().request()).abroad())
        .isEqualTo(Digits.pack("20810"));
  }

  @Test
  void aSubscriptionThatCannotBeStoredFailsNoPhone() {
    String body =
        "{'nfInstanceId':'a-1','callbackReference':'"
            + CALLBACK
            + "','monitoredResourceUris':['"
            + SDM
            + "/am-data']}";
    var ofOldAmf = rig.ask("POST", SDM + "/sdm-subscriptions", body);
    rig.reply(Refusal.NOT_SERVING_NODE.answer());
    assertThat(ofOldAmf.response.location())
        .isEqualTo("http://udm" + SDM + "/sdm-subscriptions/a-1");
    rig.caller = Nf.certified(List.of("smf.example"), "");
    assertThat(rig.ask("POST", SDM + "/sdm-subscriptions", body).response.status()).isEqualTo(201);
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void anAmfThatIsNotTheRegisteredOneIsToldThatItsSubscriptionIsOver() {
    var ofRegistered = subscribe(SDM, CALLBACK, "/am-data");
    rig.reply(Answer.DONE);
    var ofOther = subscribe(SDM, CALLBACK, "/am-data");
    rig.reply(Refusal.NOT_SERVING_NODE.answer());

    assertThat(Rig.parse(ofRegistered.response.body()).has("expires")).isFalse();
    assertThat(Instant.parse(Rig.parse(ofOther.response.body()).path("expires").asText()))
        .isEqualTo(Instant.ofEpochMilli(rig.wallMillis()));
  }

  @Test
  void onlyASubscriptionThatCoversAmDataIsStored() {
    for (String tail : List.of("/smf-select-data", "/sm-data", "?dataset-names=SMF_SEL,UEC_AMF")) {
      assertThat(subscribe(SDM, CALLBACK, tail).response).as(tail).isNotNull();
    }
    assertThat(rig.calls).isEmpty();
    for (String tail : List.of("/am-data", "/am-data?plmn-id=1", "?dataset-names=SM%2CAM", "")) {
      subscribe(SDM, CALLBACK, tail);
      assertThat(rig.reply(Answer.DONE)).isInstanceOf(UdmRequest.Subscribe.class);
    }
  }

  @Test
  void aCallbackIsGuessedOnlyWhileTwoPhonesHaveSharedIt() {
    assertThat(guessAfter(1, "/context-7")).isEmpty();
    assertThat(guessAfter(1, "/context-7")).isEmpty();
    assertThat(guessAfter(2, "/data")).isEmpty();
    assertThat(guessAfter(3, "/data")).isEqualTo("http://10.0.0.5/{supi}/data");
    assertThat(guessAfter(3, "/data")).isEqualTo("http://10.0.0.5/{supi}/data");
    assertThat(guessAfter(4, "/context-9")).isEmpty();
  }

  private String guessAfter(int phone, String tail) {
    String supi = "imsi-00101000000000" + phone;
    subscribe("/nudm-sdm/v2/" + supi, "http://10.0.0.5/" + supi + tail, "/am-data");
    rig.reply(Answer.DONE);
    rig.ask("PUT", Rig.REGISTRATION, Rig.registration(CALLBACK));
    var put = (UdmRequest.RegisterAmf) rig.reply(new ServingAnswer.NodeStored(true));
    return put.amf().dataCallback();
  }

  private Rig.Stream subscribe(String root, String callback, String tail) {
    return rig.ask(
        "POST",
        root + "/sdm-subscriptions",
        "{'nfInstanceId':'a-1','callbackReference':'%s','monitoredResourceUris':['%s']}"
            .formatted(callback, root + tail));
  }

  private JsonNode get(String tail) {
    var stream = rig.ask("GET", SDM + tail, "");
    rig.reply(Rig.data(subscription(PROFILE, new StaticAddress("factory", "10.1.1.1"))));
    return parse(stream.response.body());
  }
}
