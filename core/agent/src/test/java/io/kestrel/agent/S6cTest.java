package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static io.kestrel.agent.Rig.MS;
import static io.kestrel.agent.TestPeer.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.messages.FeatureLists;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CallBounds;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.MwdStatus;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.ServingNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class S6cTest {
  private static final String MSISDN = "15550100123";
  private static final Answer CLAIM = new Answer.Claim(Digits.pack(IMSI), 1);
  private static final Answer ABSENT =
      new Answer.Absent(Digits.pack(IMSI), Digits.pack(MSISDN), Absence.PURGED, MwdStatus.MNRF);

  private final Rig rig = new Rig();
  private final TestPeer smsc = rig.open("smsc");
  private final ServiceCentre centre =
      new ServiceCentre(new Host(smsc.host, Rig.REALM), Digits.pack("4477"));

  @Test
  void anSrrByNumberNamesTheImsiAndTheMme() {
    smsc.write(smsc.request(Command.SEND_ROUTING_INFO_FOR_SM).putTbcd(Avp.MSISDN, MSISDN));
    assertThat(rig.reply(CLAIM)).isEqualTo(new Request.FindNumber(Digits.pack(MSISDN), false));
    rig.reply(
        new Answer.SmsRoute(
            Digits.pack(IMSI),
            Digits.pack(MSISDN),
            new ServingNode(new Host("mme", "realm"), Digits.pack("123")),
            Absence.UNEXPLAINED,
            MwdStatus.MCEF));
    Message sra = smsc.read();
    assertThat(at(sra, Avp.USER_NAME).text()).isEqualTo(IMSI);
    assertThat(at(sra, Avp.SERVING_NODE, Avp.MME_NAME).text()).isEqualTo("mme");
    assertThat(at(sra, Avp.SERVING_NODE, Avp.MME_REALM).text()).isEqualTo("realm");
    assertThat(at(sra, Avp.SERVING_NODE, Avp.MME_NUMBER_FOR_MT_SMS).tbcd()).isEqualTo("123");
    assertThat(at(sra, Avp.MWD_STATUS).int32()).isEqualTo(4);
  }

  @Test
  void anSmsfIsNamedAsSuchOnlyToACentreThatKnowsOfThem() {
    var smsf =
        new NodeRegistration(
            NodeRegistration.Kind.SMSF, new Host("smsf", "5gc"), Digits.pack("55"));
    var mme = new ServingNode(new Host("mme", "realm"), Digits.pack("123"));
    var alone = new ServingAnswer.ViaSmsf(Digits.pack(IMSI), Digits.NONE, smsf, null, 0, 0);
    var both = new ServingAnswer.ViaSmsf(Digits.pack(IMSI), Digits.NONE, smsf, mme, 0, 0);
    for (ServingAnswer.ViaSmsf route : List.of(alone, both, alone)) {
      smsc.write(FeatureLists.put(srr(), 1, 1));
      rig.reply(route);
      Message sra = smsc.read();
      assertThat(at(sra, Avp.SMSF_3GPP_ADDRESS, Avp.SMSF_3GPP_NAME).text()).isEqualTo("smsf");
      assertThat(at(sra, Avp.SMSF_3GPP_ADDRESS, Avp.SMSF_3GPP_NUMBER).tbcd()).isEqualTo("55");
      assertThat(sra.avps().find(Avp.SERVING_NODE)).isEqualTo(route.equals(both));

      smsc.write(srr());
      rig.reply(route);
      sra = smsc.read();
      assertThat(sra.avps().find(Avp.SMSF_3GPP_ADDRESS)).isFalse();
      assertThat(at(sra, Avp.SERVING_NODE, Avp.MME_NAME).text())
          .isEqualTo(route.equals(both) ? "mme" : "smsf");
    }
  }

  @Test
  void theMmesRealmAndNumberHaveTheMBitOnS6cAlone() {
    smsc.write(srr());
    var mme = new ServingNode(new Host("mme", "realm"), Digits.pack("123"));
    rig.reply(new Answer.SmsRoute(Digits.pack(IMSI), Digits.NONE, mme, Absence.UNEXPLAINED, 0));
    Message sra = smsc.read();
    for (Avp avp : List.of(Avp.MME_REALM, Avp.MME_NUMBER_FOR_MT_SMS)) {
      assertThat(at(sra, Avp.SERVING_NODE, avp).encoded()[4] & 0xff).isEqualTo(0xc0);
      assertThat(new MessageWriter(Application.S6A).putText(avp, "x").array()[4] & 0xff)
          .isEqualTo(0x80);
    }
  }

  @Test
  void theCentreWaitsForAnAbsentUserUnlessItTriesOnce() {
    smsc.write(srr());
    assertThat(((Request.RouteSms) rig.reply(ABSENT)).waitingCentre()).containsExactly(centre);
    Message sra = smsc.read();
    assertThat(Result.of(sra)).isEqualTo(Result.tgpp(5550));
    assertThat(at(sra, Avp.MWD_STATUS).int32()).isEqualTo(2);
    assertThat(at(sra, Avp.MME_ABSENT_USER_DIAGNOSTIC_SM).int32()).isEqualTo(4);
    smsc.write(srr().putInt32(Avp.SRR_FLAGS, 6));
    assertThat(rig.reply(ABSENT))
        .isEqualTo(new Request.RouteSms(Digits.pack(IMSI), Digits.NONE, List.of(), true));
  }

  @Test
  void anAbsenceWithoutAReasonIsGivenNone() {
    smsc.write(srr());
    rig.reply(
        new Answer.Absent(
            Digits.pack(IMSI), Digits.pack(MSISDN), Absence.UNEXPLAINED, MwdStatus.MNRF));
    assertThat(smsc.read().avps().find(Avp.MME_ABSENT_USER_DIAGNOSTIC_SM)).isFalse();
  }

  @Test
  void aQueryForTheNetworkAloneGetsNoMore() {
    smsc.write(srr().putInt32(Avp.SM_DELIVERY_NOT_INTENDED, 1));
    rig.reply(ABSENT);
    Message sra = smsc.read();
    assertThat(Result.of(sra)).isEqualTo(Result.SUCCESS);
    assertThat(at(sra, Avp.USER_NAME).text()).isEqualTo("001010000000000");
  }

  @Test
  void everySraHasTheStoredNumberAndTheStoredReason() {
    var mme = new ServingNode(new Host("mme", "realm"), Digits.pack("123"));
    int reason = Absence.PURGED;
    var route =
        new Answer.SmsRoute(Digits.pack(IMSI), Digits.pack(MSISDN), mme, reason, MwdStatus.MNRF);
    for (Answer answer : List.of(route, ABSENT)) {
      smsc.write(srr());
      rig.reply(answer);
      Message sra = smsc.read();
      assertThat(at(sra, Avp.USER_IDENTIFIER, Avp.MSISDN).tbcd()).isEqualTo(MSISDN);
      assertThat(at(sra, Avp.MME_ABSENT_USER_DIAGNOSTIC_SM).int32()).isEqualTo(reason);
    }
  }

  @Test
  void aReportNamesTheMmeThatFailedAndItsAnswerThePresentOne() {
    var present = new ServingNode(new Host("present", "realm"), Digits.pack("123"));
    for (Avp node : List.of(Avp.SERVING_NODE, Avp.ADDITIONAL_SERVING_NODE)) {
      smsc.write(rdr().beginGroup(node).putText(Avp.MME_NAME, "FORMER").endGroup());
      rig.reply(CLAIM);
      assertThat(rig.reply(new Answer.Reported(Digits.pack("55"), present)))
          .isInstanceOfSatisfying(
              PeerReport.ReportDelivery.class,
              rdr -> assertThat(rdr.mmeKey()).isEqualTo(Hashes.hostKey("former")));
      Message rda = smsc.read();
      assertThat(Result.of(rda)).isEqualTo(Result.SUCCESS);
      assertThat(at(rda, Avp.USER_IDENTIFIER, Avp.MSISDN).tbcd()).isEqualTo("55");
      assertThat(at(rda, Avp.SERVING_NODE, Avp.MME_NAME).text()).isEqualTo("present");
    }
    smsc.write(rdr().beginGroup(Avp.SERVING_NODE).putTbcd(Avp.MSC_NUMBER, "1").endGroup());
    rig.reply(CLAIM);
    assertThat(((PeerReport.ReportDelivery) rig.reply(Answer.DONE)).namesMme()).isFalse();
  }

  @Test
  void theTimeOfAvailabilityGoesFromTheNorToTheAlert() {
    int time = 0xeeeeeeee;
    TestPeer mme = rig.open("mme");
    mme.write(
        mme.request(Command.NOTIFY, IMSI)
            .putInt32(Avp.ALERT_REASON, 0)
            .putInt32(Avp.MAXIMUM_UE_AVAILABILITY_TIME, time));
    assertThat(((PeerReport.Notify) rig.reply(Answer.DONE)).availableUntil()).isEqualTo(time);
    rig.deliver(1, smsc, 400 * MS, new Notice.Alert(Digits.pack(MSISDN), centre.address(), time));
    assertThat(at(smsc.read(), Avp.MAXIMUM_UE_AVAILABILITY_TIME).int32()).isEqualTo(time);
  }

  @Test
  void refusalsHaveTheirCodes() {
    Map.of(
            Refusal.BARRED,
            5557,
            Refusal.SMS_NOT_SUBSCRIBED,
            5556,
            Refusal.WAITING_LIST_FULL,
            5558,
            Refusal.USER_UNKNOWN,
            5001)
        .forEach((reason, code) -> {
          smsc.write(srr());
          rig.reply(reason.answer());
          assertThat(smsc.result()).isEqualTo(Result.tgpp(code));
        });
    smsc.write(smsc.request(Command.SEND_ROUTING_INFO_FOR_SM));
    assertThat(smsc.result()).isEqualTo(Result.MISSING_AVP);
  }

  @Test
  void aReportIsPassedOnAndTheAlertComesBack() {
    smsc.write(rdr());
    rig.reply(CLAIM);
    assertThat(rig.reply(Answer.DONE))
        .isEqualTo(
            new PeerReport.ReportDelivery(
                Digits.pack(IMSI),
                Digits.pack(MSISDN),
                centre,
                PeerReport.DeliveryCause.MEMORY_FULL,
                false,
                1));
    assertThat(smsc.result()).isEqualTo(Result.SUCCESS);
    rig.deliver(1, smsc, 400 * MS, new Notice.Alert(Digits.pack(MSISDN), centre.address()));
    Message alr = smsc.read();
    assertThat(alr.command()).isEqualTo(Command.ALERT_SERVICE_CENTRE);
    assertThat(at(alr, Avp.SC_ADDRESS).tbcd()).isEqualTo("4477");
    assertThat(at(alr, Avp.USER_IDENTIFIER, Avp.MSISDN).tbcd()).isEqualTo(MSISDN);
  }

  private MessageWriter rdr() {
    return smsc.request(Command.REPORT_SM_DELIVERY_STATUS)
        .beginGroup(Avp.USER_IDENTIFIER)
        .putTbcd(Avp.MSISDN, MSISDN)
        .endGroup()
        .putTbcd(Avp.SC_ADDRESS, "4477")
        .beginGroup(Avp.SM_DELIVERY_OUTCOME)
        .beginGroup(Avp.MME_SM_DELIVERY_OUTCOME)
        .putInt32(Avp.SM_DELIVERY_CAUSE, 0)
        .putInt32(Avp.ABSENT_USER_DIAGNOSTIC_SM, 1)
        .endGroup()
        .endGroup();
  }

  private MessageWriter srr() {
    return smsc.request(Command.SEND_ROUTING_INFO_FOR_SM, IMSI).putTbcd(Avp.SC_ADDRESS, "4477");
  }

  @Test
  void anSraHasThePriorityOfASubscriberWhoseTextsHaveOne() {
    var mme = new ServingNode(new Host("mme", "realm"), Digits.pack("123"));
    smsc.write(srr());
    rig.reply(new Answer.SmsRoute(Digits.pack(IMSI), Digits.NONE, mme, Absence.UNEXPLAINED, 0, 6));
    assertThat(at(smsc.read(), Avp.MPS_PRIORITY).int32()).isEqualTo(6);
    smsc.write(srr());
    rig.reply(new Answer.SmsRoute(Digits.pack(IMSI), Digits.NONE, mme, Absence.UNEXPLAINED, 0, 2));
    assertThat(smsc.read().avps().find(Avp.MPS_PRIORITY)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"447700900000", "+447700900000"})
  void numbersMayComeInAscii(String address) {
    smsc.write(
        smsc.request(Command.SEND_ROUTING_INFO_FOR_SM, IMSI)
            .putText(Avp.MSISDN, MSISDN)
            .putText(Avp.SC_ADDRESS, address));
    var waiting = centre.host().asCentre(Digits.pack("447700900000"));
    assertThat(rig.reply(ABSENT))
        .isEqualTo(
            new Request.RouteSms(Digits.pack(IMSI), Digits.pack(MSISDN), List.of(waiting), false));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "no number"})
  void anUnreadableAddressFailsOnlyAReportThatMustStoreIt(String address) {
    smsc.write(
        smsc.request(Command.SEND_ROUTING_INFO_FOR_SM, IMSI).putText(Avp.SC_ADDRESS, address));
    assertThat(((Request.RouteSms) rig.reply(ABSENT)).waitingCentre()).isEmpty();
    assertThat(smsc.result()).isEqualTo(Result.ABSENT_USER);
    smsc.write(rdrByImsi(address, PeerReport.DeliveryCause.ABSENT));
    assertThat(smsc.result()).isEqualTo(Result.INVALID_AVP_VALUE);
    smsc.write(rdrByImsi(address, PeerReport.DeliveryCause.DELIVERED));
    CallBounds.check(rig.reply(Answer.DONE));
    assertThat(smsc.result()).isEqualTo(Result.SUCCESS);
  }

  @Test
  void theDummyNumberBesideAnImsiIsNoNumber() {
    smsc.write(srr().putTbcd(Avp.MSISDN, "0".repeat(15)));
    assertThat(((Request.RouteSms) rig.reply(ABSENT)).msisdn()).isEqualTo(Digits.NONE);
    smsc.write(rdrByImsi("447700900000", PeerReport.DeliveryCause.ABSENT));
    assertThat(((PeerReport.ReportDelivery) rig.reply(Answer.DONE)).msisdn())
        .isEqualTo(Digits.NONE);
  }

  private MessageWriter rdrByImsi(String address, PeerReport.DeliveryCause cause) {
    return smsc.request(Command.REPORT_SM_DELIVERY_STATUS)
        .beginGroup(Avp.USER_IDENTIFIER)
        .putText(Avp.USER_NAME, IMSI)
        .putTbcd(Avp.MSISDN, "0".repeat(15))
        .endGroup()
        .putText(Avp.SC_ADDRESS, address)
        .beginGroup(Avp.SM_DELIVERY_OUTCOME)
        .beginGroup(Avp.MME_SM_DELIVERY_OUTCOME)
        .putInt32(Avp.SM_DELIVERY_CAUSE, cause.ordinal())
        .endGroup()
        .endGroup();
  }
}
