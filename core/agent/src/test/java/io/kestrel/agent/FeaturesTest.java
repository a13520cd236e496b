package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static io.kestrel.agent.Rig.MS;
import static io.kestrel.agent.TestPeer.all;
import static io.kestrel.agent.TestPeer.at;
import static io.kestrel.agent.TestPeer.withFeatures;
import static io.kestrel.protocol.MissingFeatures.NR_AS_SECONDARY_RAT;
import static io.kestrel.protocol.MissingFeatures.REMOVAL_OF_MSISDN;
import static io.kestrel.protocol.MissingFeatures.SM_MO_PP;
import static io.kestrel.protocol.MissingFeatures.UNLICENSED_AS_SECONDARY_RAT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Encoder;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.Vendor;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.MissingFeatures;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscription;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an MME announces and asks for, and what it is then sent (TS 29.272 7.3.10). */
class FeaturesTest {
  private static final int ABSENT = -1;
  private static final Profile FAST =
      new Profile("fast", 1, 10_000_000_000L, 0x301, true, true, 0, Profile.DEFAULT.apns());

  private final Rig rig = new Rig();
  private final TestPeer mme = rig.open("mme1");

  @ParameterizedTest
  @CsvSource({
    "true, 0, 0x22, registers",
    "true, -1, 0x22, registers",
    "true, 1, 0xa2, ends",
    "true, 2, 0x22, ends",
    "true, 2, 0xa2, registers",
    "false, -1, 0x22, keeps",
    "false, 0, 0x22, keeps",
    "false, 1, 0x22, ends"
  })
  void theWishForSmsIsReadAsTs23272Says(boolean number, int wish, int flags, String effect) {
    MessageWriter ulr = mme.ulr(IMSI, 0x00f110, 1004, flags);
    if (number) {
      ulr.putTbcd(Avp.MME_NUMBER_FOR_MT_SMS, "4477");
    }
    if (wish != ABSENT) {
      ulr.putInt32(Avp.SMS_REGISTER_REQUEST, wish);
    }
    Request.UpdateLocation asked = asked(ulr);
    assertThat(asked.mme().smsNumber() != Digits.NONE).isEqualTo(effect.equals("registers"));
    assertThat(asked.keepsSms()).isEqualTo(effect.equals("keeps"));
  }

  @Test
  void anMmeThatDeniesSmsInMmeIsNotRegisteredForIt() {
    MessageWriter ulr = mme.ulr(IMSI).putTbcd(Avp.MME_NUMBER_FOR_MT_SMS, "4477");
    assertThat(asked(withFeatures(ulr, Vendor.TGPP, 2, 1 << 27)).mme().smsNumber())
        .isEqualTo(Digits.NONE);
  }

  @Test
  void eachUlrSaysWhatItsMmeLacks() {
    assertThat(asked(withFeatures(mme.ulr(IMSI), Vendor.TGPP, 2, 0x18800001)).missingFeatures())
        .isEqualTo(MissingFeatures.NONE);
    assertThat(asked(mme.ulr(IMSI)).missingFeatures())
        .isEqualTo(NR_AS_SECONDARY_RAT | UNLICENSED_AS_SECONDARY_RAT | REMOVAL_OF_MSISDN);
    MessageWriter open5gs = withFeatures(mme.ulr(IMSI), Vendor.TGPP, 1, 0xb);
    assertThat(asked(withFeatures(open5gs, Vendor.TGPP, 2, 0x08000001)).missingFeatures())
        .isEqualTo(SM_MO_PP | UNLICENSED_AS_SECONDARY_RAT | REMOVAL_OF_MSISDN);
  }

  @Test
  void anMmeIsSentNothingOfAFeatureThatItLacks() {
    assertSent(MissingFeatures.NONE, 0x301, true, "21", "22");
    assertSent(NR_AS_SECONDARY_RAT, 0x201, false, "21", "22");
    assertSent(UNLICENSED_AS_SECONDARY_RAT | SM_MO_PP, 0x101, true, "21");
  }

  @Test
  void aPcscfsRestorationIsFlagged() {
    Subscription same = Rig.subscription(Profile.DEFAULT);
    rig.deliver(1, mme, 400 * MS, new Notice.Update(same, 0, List.of(), true));
    assertThat(at(mme.read(), Avp.IDR_FLAGS).int32()).isEqualTo(1 << 8);
  }

  @Test
  void theEndOfSmsIsFlaggedAndEachRequestHasOurFeatures() {
    Subscription none = new Subscription(1, false, false, Encoder.bytesOf(FAST), List.of(), 0);
    rig.deliver(1, mme, 400 * MS, new Notice.Update(none, Notice.Update.SMS_WITHDRAWN, List.of()));
    Message idr = mme.read();
    assertThat(at(idr, Avp.IDR_FLAGS).int32()).isEqualTo(1 << 6);
    for (Message request : List.of(idr, mme.read())) {
      assertThat(all(request.avps(), Avp.SUPPORTED_FEATURES)).hasSize(2);
      assertThat(request.avps().find(Avp.VENDOR_SPECIFIC_APPLICATION_ID)).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 0, ims", "true, 1, ''", "false, 0, ''"})
  void aGatewaysApnIsCheckedUnlessItIsForEmergencies(boolean gateway, int emergency, String apn) {
    MessageWriter nor =
        mme.request(Command.NOTIFY, IMSI)
            .putText(Avp.SERVICE_SELECTION, "ims")
            .putInt32(Avp.EMERGENCY_SERVICES, emergency);
    mme.write(gateway ? nor.beginGroup(Avp.MIP6_AGENT_INFO).endGroup() : nor);
    var asked = (PeerReport.Notify) rig.reply(Refusal.APN_NOT_SUBSCRIBED.answer());
    assertThat(asked.gatewayApn()).isEqualTo(apn);
    assertThat(mme.result()).isEqualTo(Result.UNABLE_TO_COMPLY);
  }

  @Test
  void anEmergencyGatewayIsStoredAndHandedToTheNextMme() {
    rig.announceLevel(10);
    mme.write(
        mme.request(Command.NOTIFY, IMSI)
            .putText(Avp.SERVICE_SELECTION, "sos")
            .putInt32(Avp.EMERGENCY_SERVICES, 1)
            .beginGroup(Avp.MIP6_AGENT_INFO)
            .putAddress(Avp.MIP_HOME_AGENT_ADDRESS, new byte[] {10, 0, 0, 1})
            .endGroup());
    PdnGateway stored = ((PeerReport.Notify) rig.reply(Answer.DONE)).gateway();
    assertThat(stored).isEqualTo(new PdnGateway("", 0, List.of("10.0.0.1"), null, ""));
    assertThat(mme.result()).isEqualTo(Result.SUCCESS);

    mme.write(mme.ulr(IMSI));
    rig.reply(
        new Answer.Registered(
            new Subscription(
                1, false, true, Encoder.bytesOf(FAST), List.of(), 0, List.of(stored))));

    assertThat(
            at(
                    mme.read(),
                    Avp.SUBSCRIPTION_DATA,
                    Avp.EMERGENCY_INFO,
                    Avp.MIP6_AGENT_INFO,
                    Avp.MIP_HOME_AGENT_ADDRESS)
                .octets())
        .endsWith(10, 0, 0, 1);
  }

  @Test
  void aUlaSaysWhatMayMoveTo5g() {
    Apn apn = FAST.apns().getFirst().with(Attributes.NONE.with(Attribute.INTERWORKING, "true"));
    byte[] profile =
        Encoder.bytesOf(FAST.with(List.of(apn), Attributes.NONE.with(Attribute.DENY_5G, "true")));
    mme.write(mme.ulr(IMSI));
    rig.reply(new Answer.Registered(new Subscription(1, false, true, profile, List.of(), 0)));

    Message ula = mme.read();
    assertThat(at(ula, Avp.SUBSCRIPTION_DATA, Avp.CORE_NETWORK_RESTRICTIONS).int32()).isEqualTo(2);
    assertThat(
            at(
                    ula,
                    Avp.SUBSCRIPTION_DATA,
                    Avp.APN_CONFIGURATION_PROFILE,
                    Avp.APN_CONFIGURATION,
                    Avp.INTERWORKING_5GS_INDICATOR)
                .int32())
        .isOne();
  }

  private void assertSent(int missing, int restrictions, boolean extended, String... services) {
    mme.write(mme.ulr(IMSI));
    byte[] profile = Encoder.bytesOf(FAST);
    rig.reply(new Answer.Registered(new Subscription(1, false, true, profile, List.of(), missing)));
    Message ula = mme.read();
    assertThat(at(ula, Avp.SUBSCRIPTION_DATA, Avp.ACCESS_RESTRICTION_DATA).int32())
        .isEqualTo(restrictions);
    assertThat(
            at(ula, Avp.SUBSCRIPTION_DATA, Avp.AMBR).group().find(Avp.EXTENDED_MAX_REQUESTED_BW_DL))
        .isEqualTo(extended);
    assertThat(all(at(ula, Avp.SUBSCRIPTION_DATA, Avp.TELESERVICE_LIST).group(), Avp.TS_CODE))
        .containsExactly(services);
    assertThat(all(ula.avps(), Avp.SUPPORTED_FEATURES)).hasSize(2);
  }

  private Request.UpdateLocation asked(MessageWriter ulr) {
    mme.write(ulr);
    return (Request.UpdateLocation) rig.calls.remove().request();
  }
}
