package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static io.kestrel.agent.Rig.MS;
import static io.kestrel.agent.TestPeer.all;
import static io.kestrel.agent.TestPeer.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.watch.Series;
import io.kestrel.agent.watch.Traces;
import io.kestrel.aka.Vector;
import io.kestrel.codec.Encoder;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Reason;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.StaticAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class S6aTest {
  private final Rig rig = new Rig(Rig.settings(List.of(Rig.ANYONE), List.of(), List.of()));
  private final TestPeer mme = rig.open("mme1");

  @Test
  void anAirPassesOnItsCountsPlmnAndAuts() {
    byte[] auts = Arrays.copyOf(Rig.vectors(1), 30);
    mme.write(
        mme.request(Command.AUTHENTICATION_INFORMATION, IMSI)
            .putInt24(Avp.VISITED_PLMN_ID, 0x130014)
            .beginGroup(Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO)
            .putInt32(Avp.NUMBER_OF_REQUESTED_VECTORS, -1)
            .putOctets(Avp.RE_SYNCHRONIZATION_INFO, auts)
            .endGroup()
            .beginGroup(Avp.REQUESTED_UTRAN_GERAN_AUTHENTICATION_INFO)
            .endGroup());
    assertThat(
            rig.reply(
                new Answer.Vectors(
                    new Encoder()
                        .putRaw(Rig.vectors(5), 0, 5 * Vector.BYTES)
                        .putRaw(Rig.vectors(1), 0, Vector.BYTES)
                        .toBytes(),
                    0,
                    5 * Vector.BYTES,
                    Vector.BYTES,
                    0,
                    0,
                    1)))
        .usingRecursiveComparison()
        .isEqualTo(
            new Request.Authenticate(
                Digits.pack(IMSI),
                Hashes.hostKey(mme.host),
                0x130014,
                5,
                1,
                auts,
                1_310410,
                1_310410));
    Message aia = mme.read();
    assertThat(all(at(aia, Avp.AUTHENTICATION_INFO).group(), Avp.E_UTRAN_VECTOR)).hasSize(5);
    assertThat(at(aia, Avp.AUTHENTICATION_INFO, Avp.E_UTRAN_VECTOR, Avp.XRES).octets())
        .hasSize(8)
        .startsWith(17);
    assertThat(at(aia, Avp.AUTHENTICATION_INFO, Avp.E_UTRAN_VECTOR, Avp.AUTN).octets())
        .hasSize(16)
        .startsWith(25);
    assertThat(at(aia, Avp.AUTHENTICATION_INFO, Avp.E_UTRAN_VECTOR, Avp.KASME).octets())
        .hasSize(32)
        .startsWith(41);
    assertThat(at(aia, Avp.AUTHENTICATION_INFO, Avp.UTRAN_VECTOR, Avp.INTEGRITY_KEY).octets())
        .hasSize(16)
        .startsWith(57);

    mme.write(mme.air(IMSI));
    assertThat(((Request.Authenticate) rig.calls.remove().request()).resynchronisation()).isEmpty();
  }

  @Test
  void userUnknownNeverStandsForCannotTell() {
    for (Refusal reason :
        List.of(Refusal.BUSY, Refusal.FATE_UNKNOWN, Refusal.VECTORS_UNAVAILABLE)) {
      assertThat(resultOf(mme.air(IMSI), reason)).isEqualTo(Result.AUTHENTICATION_DATA_UNAVAILABLE);
    }
    assertThat(resultOf(mme.air(IMSI), Refusal.USER_UNKNOWN)).isEqualTo(Result.tgpp(5001));
    rig.agent.onClose(rig);
    mme.write(mme.air(IMSI));
    rig.advance(300 * MS);
    assertThat(mme.result()).isEqualTo(Result.AUTHENTICATION_DATA_UNAVAILABLE);
  }

  @Test
  void busyIsSaidOnlyWhenNothingCanHaveHappened() {
    assertThat(resultOf(mme.ulr(IMSI), Refusal.BUSY).code()).isEqualTo(3004);
    mme.write(mme.ulr(IMSI));
    rig.reply(Refusal.FATE_UNKNOWN.answer());
    rig.advance(600 * MS); // The answer waits until the ULR could no longer displace a newer one.
    assertThat(mme.result().code()).isEqualTo(3002);
    assertThat(resultOf(mme.ulr(IMSI).markRetransmitted(), Refusal.BUSY).code()).isEqualTo(3002);
  }

  @ParameterizedTest
  @CsvSource({
    "BUSY, node_busy",
    "FATE_UNKNOWN, unconfirmed",
    "STRAGGLER, straggler",
    "OLD_COPY, old_copy",
    "NOTICE_IN_FLIGHT, notice_in_flight",
    "KEYS_MISSING, internal_error",
    "USER_UNKNOWN, ''"
  })
  void aResultWithSeveralCausesNamesItsOwn(Refusal refusal, String reason) {
    mme.write(mme.ulr(IMSI));
    rig.reply(refusal.answer());
    rig.advance(600 * MS);
    assertThat(Reason.textIn(mme.read())).isEqualTo(reason);
  }

  @Test
  void theAgentsOwnCausesAreNamedAndNoneOutlastsItsRequest() {
    mme.write(mme.air(IMSI));
    rig.advance(1700 * MS);
    mme.inbox.removeIf(Message::isRequest); // Watchdogs.
    assertThat(Reason.textIn(mme.read())).isEqualTo("timeout");
    rig.calls.clear();
    mme.write(mme.air(IMSI));
    rig.reply(Refusal.VECTORS_UNAVAILABLE.answer());
    assertThat(Reason.textIn(mme.read())).isEqualTo("no_safe_vector");
    mme.write(mme.ulr(IMSI, 0x00f110, 1004, 0));
    assertThat(Reason.textIn(mme.read())).isEqualTo("unsupported");
    rig.agent.onClose(rig);
    mme.write(mme.air(IMSI));
    rig.advance(300 * MS);
    assertThat(Reason.textIn(mme.read())).isEqualTo("no_node");
  }

  @Test
  void theBusyCodeIsSetForEachPeerAndReloads() {
    PeerRule mild = new Entry(mme.host, Role.MME).busyCode(5012).rule();
    rig.agent.reconfigure(Rig.settings(List.of(mild, Rig.ANYONE), List.of(), List.of()));
    assertThat(resultOf(mme.ulr(IMSI), Refusal.BUSY).code()).isEqualTo(5012);
  }

  @Test
  void aRememberedDestinationHostKeepsWorking() {
    for (String host : List.of(Rig.HSS, "agent7.epc.example")) {
      mme.write(mme.ulr(IMSI).putText(Avp.DESTINATION_HOST, host));
      rig.reply(Rig.registered());
      assertThat(at(mme.read(), Avp.ORIGIN_HOST).text()).isEqualTo(Rig.HSS);
    }
  }

  @Test
  void aUlrSaysWhetherItRoamsAndWhatBarsItsRadio() {
    assertThat(asked(mme.ulr(IMSI, 0x00f110, 1005, 2)).ratRestriction()).isEqualTo(1 << 6);
    assertThat(asked(mme.ulr(IMSI, 0x00f110, 1004, 2)).roaming()).isFalse();
    assertThat(asked(mme.ulr(IMSI, 0x001100, 1004, 2)).roaming()).isTrue();
    assertThat(asked(mme.ulr(IMSI, 0x02f810, 1004, 2)).roaming()).isFalse();
    assertThat(asked(mme.ulr("310410123456789", 0x130014, 1004, 2)).roaming()).isFalse();
    assertThat(asked(mme.ulr(IMSI).putTbcd(Avp.MME_NUMBER_FOR_MT_SMS, "4477")).mme().smsNumber())
        .isEqualTo(Digits.pack("4477"));
    assertThat(asked(mme.ulr(IMSI)).mme().smsNumber()).isEqualTo(Digits.NONE);
  }

  @ParameterizedTest
  @CsvSource({"1011, 13", "1014, 16", "1021, 17", "1024, 20", "1031, 21", "1034, 24"})
  void eachSatelliteRadioHasItsRestriction(int ratType, int bit) {
    assertThat(asked(mme.ulr(IMSI, 0x00f110, ratType, 2)).ratRestriction()).isEqualTo(1 << bit);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 1001, 1002, 1003, 1004})
  void anSgsnsUpdateNeverReachesTheRegistration(int ratType) {
    mme.write(mme.ulr(IMSI, 0x00f110, ratType, 0x20));
    assertThat(rig.calls).isEmpty();
    assertThat(mme.result()).isEqualTo(Result.UNABLE_TO_COMPLY);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "64, true", "4, false", "68, true"})
  void anAlertReasonCountsUnlessItIsTheSgsns(int flags, boolean ready) {
    mme.write(
        mme.request(Command.NOTIFY, IMSI)
            .putInt32(Avp.NOR_FLAGS, flags)
            .putInt32(Avp.ALERT_REASON, 1));
    var nor = (PeerReport.Notify) rig.reply(Answer.DONE);
    assertThat(List.of(nor.readyForSm(), nor.memoryAvailable())).containsOnly(ready);
  }

  @Test
  void aSubscriberWithoutApnsIsNotToldToGiveEpsUp() {
    mme.write(mme.ulr(IMSI));
    rig.reply(Refusal.NO_EPS_SUBSCRIPTION.answer());
    Message ula = mme.read();
    assertThat(Result.of(ula)).isEqualTo(Result.tgpp(5420));
    assertThat(ula.avps().find(Avp.ERROR_DIAGNOSTIC)).isFalse();
    assertThat(ula.avps().find(Avp.VENDOR_SPECIFIC_APPLICATION_ID)).isFalse();
  }

  @Test
  void anErrorAnswerStillSaysThatWeSpeakDoic() {
    mme.write(mme.ulr("nobody").beginGroup(Avp.OC_SUPPORTED_FEATURES).endGroup());
    Message ula = mme.read();
    assertThat(Result.of(ula)).isEqualTo(Result.INVALID_AVP_VALUE);
    assertThat(at(ula, Avp.OC_SUPPORTED_FEATURES, Avp.OC_FEATURE_VECTOR).int64()).isEqualTo(1);
    mme.write(mme.ulr("nobody"));
    assertThat(mme.read().avps().find(Avp.OC_SUPPORTED_FEATURES)).isFalse();
  }

  @Test
  void theProfileHasItsNumberRatesApnsAndAddresses() {
    Apn ims = new Apn(7, "ims", 0, 5, 1, true, false, 1000, 1000);
    Profile fast =
        new Profile(
            "fast",
            3_000_000_000L,
            10_000_000_000L,
            0,
            true,
            true,
            60,
            List.of(ims, Profile.DEFAULT.apns().getFirst()));
    mme.write(mme.ulr(IMSI));
    rig.reply(new Answer.Registered(Rig.subscription(fast, new StaticAddress("IMS", "10.0.0.9"))));
    Message ula = mme.read();
    assertThat(at(ula, Avp.ULA_FLAGS).int32()).isEqualTo(3);
    assertThat(all(at(ula, Avp.SUBSCRIPTION_DATA).group(), Avp.MSISDN))
        .containsExactly("5155100021f3");
    assertThat(ambr(ula, Avp.MAX_REQUESTED_BANDWIDTH_UL)).containsExactly("b2d05e00");
    assertThat(ambr(ula, Avp.MAX_REQUESTED_BANDWIDTH_DL)).containsExactly("ffffffff");
    assertThat(ambr(ula, Avp.EXTENDED_MAX_REQUESTED_BW_DL)).containsExactly("00989680");
    assertThat(ambr(ula, Avp.EXTENDED_MAX_REQUESTED_BW_UL)).isEmpty();
    assertThat(
            at(ula, Avp.SUBSCRIPTION_DATA, Avp.APN_CONFIGURATION_PROFILE, Avp.CONTEXT_IDENTIFIER)
                .int32())
        .isEqualTo(7);
    List<String> apns =
        all(
            at(ula, Avp.SUBSCRIPTION_DATA, Avp.APN_CONFIGURATION_PROFILE).group(),
            Avp.APN_CONFIGURATION);
    assertThat(apns).extracting(apn -> apn.contains("00010a000009")).containsExactly(true, false);

    mme.write(mme.ulr(IMSI));
    rig.reply(new Answer.Registered(Rig.subscription(fast)));
    assertThat(all(mme.read().avps(), Avp.SUBSCRIPTION_DATA).getFirst())
        .doesNotContain("00010a000009");

    mme.write(mme.ulr(IMSI));
    rig.reply(
        new Answer.Registered(Rig.subscription(fast, new StaticAddress("ims", "2001:db8::"))));
    assertThat(all(mme.read().avps(), Avp.SUBSCRIPTION_DATA).getFirst()).doesNotContain("20010db8");
  }

  @Test
  void supportedFeaturesAreAnsweredWithOurOwn() {
    mme.write(
        mme.ulr(IMSI).beginGroup(Avp.SUPPORTED_FEATURES).putInt32(Avp.FEATURE_LIST, -1).endGroup());
    rig.reply(Rig.registered());
    assertThat(all(mme.read().avps(), Avp.SUPPORTED_FEATURES))
        .extracting(list -> list.substring(list.length() - 8))
        .containsExactly("382003ff", "18b10001");
  }

  @Test
  void onlyTheServingMmeFreezesOrNotifies() {
    mme.write(mme.request(Command.PURGE_UE, IMSI));
    rig.reply(Answer.DONE);
    assertThat(at(mme.read(), Avp.PUA_FLAGS).int32()).isEqualTo(1);
    assertThat(resultOf(mme.request(Command.PURGE_UE, IMSI), Refusal.NOT_SERVING_NODE))
        .isEqualTo(Result.SUCCESS);
    assertThat(resultOf(mme.request(Command.NOTIFY, IMSI), Refusal.NOT_SERVING_NODE))
        .isEqualTo(Result.tgpp(5423));
    mme.write(
        mme.request(Command.NOTIFY, IMSI)
            .putInt32(Avp.NOR_FLAGS, 1 << 6)
            .putInt32(Avp.ALERT_REASON, 1));
    assertThat(rig.reply(Answer.DONE))
        .isEqualTo(
            new PeerReport.Notify(
                Digits.pack(IMSI), Hashes.hostKey(mme.host), true, true, false, "", 0));
    assertThat(mme.result()).isEqualTo(Result.SUCCESS);
  }

  @Test
  void aTraceHasOneSubscriberForAWhileAndNoVectors() {
    List<Traces.Traced> traced = new ArrayList<>();
    rig.agent.trace(Digits.pack(IMSI), Digits.NONE, Duration.ofSeconds(1), traced::add);
    for (String imsi : List.of(IMSI, "001010000000002", IMSI)) {
      mme.write(mme.air(imsi));
      rig.reply(new Answer.Vectors(Rig.vectors(1), 0, Vector.BYTES, 0, 0, 0, 1));
      rig.advance(600 * MS);
    }
    Avp[] kasme = {Avp.AUTHENTICATION_INFO, Avp.E_UTRAN_VECTOR, Avp.KASME};
    assertThat(traced).extracting(Traces.Traced::inbound).containsExactly(true, false);
    assertThat(at(new Message().wrap(traced.get(1).message(), 0), kasme).octets()).containsOnly(0);
    assertThat(at(mme.read(), kasme).octets()).doesNotContain(0);
  }

  @Test
  void waitsAreCountedByPeerCommandAndResult() {
    mme.write(mme.ulr(IMSI));
    rig.advance(60 * MS);
    rig.reply(Rig.registered());
    Series series = rig.agent.metrics().series().iterator().next();
    assertThat(
            List.<Object>of(
                series.peer(),
                series.command(),
                series.result(),
                series.count(),
                series.sumNanos()))
        .containsExactly(mme.host, Command.UPDATE_LOCATION, Result.SUCCESS, 1L, 60 * MS);
  }

  private Result resultOf(MessageWriter request, Refusal reason) {
    mme.write(request);
    rig.reply(reason.answer());
    return mme.result();
  }

  private Request.UpdateLocation asked(MessageWriter ulr) {
    mme.write(ulr);
    return (Request.UpdateLocation) rig.calls.remove().request();
  }

  private static List<String> ambr(Message ula, Avp rate) {
    return all(at(ula, Avp.SUBSCRIPTION_DATA, Avp.AMBR).group(), rate);
  }

  @Test
  void anMmesNumberForSmsMayBeInAsciiAndAnUnreadableOneFailsNoAttach() {
    for (String number : List.of("447700900000", "", "no number")) {
      mme.write(mme.ulr(IMSI).putText(Avp.MME_NUMBER_FOR_MT_SMS, number));
      var ulr = (Request.UpdateLocation) rig.reply(Rig.registered());
      assertThat(ulr.mme().smsNumber()).isEqualTo(Digits.pack(number));
      assertThat(mme.result()).isEqualTo(Result.SUCCESS);
    }
  }

  @Test
  void aPhoneThatItsMmeCallsReachableIsReadyForTexts() {
    mme.write(mme.request(Command.NOTIFY, IMSI).putInt32(Avp.NOR_FLAGS, 1 << 3));
    assertThat(((PeerReport.Notify) rig.reply(Answer.DONE)).readyForSm()).isTrue();
  }
}
