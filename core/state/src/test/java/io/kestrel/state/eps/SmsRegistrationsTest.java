package io.kestrel.state.eps;

import static io.kestrel.protocol.MwdStatus.MNRF;
import static io.kestrel.protocol.MwdStatus.SC_ADDRESS_NOT_INCLUDED;
import static io.kestrel.protocol.Request.UpdateLocation.KEEPS_SMS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.MissingFeatures;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.PeerReport.DeliveryCause;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscriber;
import io.kestrel.state.Logged;
import io.kestrel.state.PartitionMachine;
import io.kestrel.state.PartitionState;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.EntryTimes;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.Withdrawn;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An SRR names an MME only while that MME has been told that it takes texts. */
class SmsRegistrationsTest {
  private static final long ALICE = Digits.pack("001010000000001");
  private static final long NUMBER = Digits.pack("4477");
  private static final Host MME = new Host("mme1", "realm");
  private static final ServiceCentre CENTRE = new ServiceCentre(new Host("smsc", "realm"), NUMBER);

  private final PartitionMachine machine = Logged.newMachine();
  private boolean earlierRelease;
  private Level level = Level.LATEST;
  private long index;

  @BeforeEach
  void provision() {
    putProfile("plan", true);
    putProfile("data", false);
    put("plan", NUMBER);
  }

  @Test
  void aUlrThatSaysNothingKeepsOnlyItsOwnMmesRegistration() {
    register(MME, NUMBER, 0);
    register(MME, Digits.NONE, KEEPS_SMS);
    assertThat(isRouted()).isTrue();
    register(new Host("mme2", "realm"), Digits.NONE, KEEPS_SMS);
    assertThat(isRouted()).isFalse();

    register(MME, NUMBER, 0);
    call(new PeerReport.Purge(ALICE, MME.key()));
    register(MME, Digits.NONE, KEEPS_SMS);
    assertThat(isRouted()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void gainingSmsRegistersNoMmeThatWasTurnedDown(boolean byEarlierRelease, boolean wholeProfile) {
    level = byEarlierRelease ? Level.V6 : Level.LATEST;
    put("data", NUMBER);
    earlierRelease = byEarlierRelease;
    register(MME, NUMBER, 0);
    earlierRelease = false;
    level = Level.LATEST;
    assertThat(isConfirmed()).isFalse();
    setSms(wholeProfile, "data", true);
    assertThat(isRouted()).isFalse();
    assertThat(update().subscription().registeredForSms()).isFalse();
    register(MME, NUMBER, 0);
    assertThat(isRouted()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void losingSmsEndsTheRegistrationForGoodAndTellsTheMme(boolean wholeProfile) {
    register(MME, NUMBER, 0);
    setSms(wholeProfile, "plan", false);
    assertThat(update().withdrawsSms()).isTrue();
    setSms(wholeProfile, "plan", true);
    assertThat(update().withdrawsSms()).isTrue();
    assertThat(isRouted()).isFalse();
  }

  @Test
  void aLossThatIsUndoneBeforeItsSweepCostsNoRegistration() {
    register(MME, NUMBER, 0);
    putProfile("plan", false);
    setSms(true, "plan", true);
    assertThat(update().withdrawsSms()).isFalse();
    assertThat(isRouted()).isTrue();
  }

  @Test
  void nothingIsWithdrawnThatTheMmeNeverHadOrCannotDelete() {
    register(MME, Digits.NONE, Request.UpdateLocation.missing(MissingFeatures.REMOVAL_OF_MSISDN));
    put("data", Digits.NONE);
    assertThat(update().withdrawn()).isZero();
    register(MME, Digits.NONE, 0);
    assertThat(update().withdrawn()).isEqualTo(Withdrawn.MSISDN);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, Absence.UNEXPLAINED})
  void aRegisteredPhoneIsAbsentForTheReasonThatWasReported(int absence) {
    register(MME, NUMBER, 0);
    call(
        new PeerReport.ReportDelivery(ALICE, NUMBER, CENTRE, DeliveryCause.ABSENT, false, absence));
    int status = MNRF | SC_ADDRESS_NOT_INCLUDED;
    assertThat(route(false)).isEqualTo(new Answer.Absent(ALICE, NUMBER, absence, status));
    assertThat(route(true))
        .isEqualTo(
            new Answer.SmsRoute(ALICE, NUMBER, new ServingNode(MME, NUMBER), absence, status));
  }

  @Test
  void aDeliveryThatWasOvertakenByItsCentresNextReportStillAlertsIt() {
    register(MME, NUMBER, 0);
    for (DeliveryCause cause : List.of(DeliveryCause.ABSENT, DeliveryCause.DELIVERED)) {
      call(new PeerReport.ReportDelivery(ALICE, NUMBER, CENTRE, cause, false, 0));
    }
    assertThat(machine.state().notices.of(ALICE))
        .extracting(Owed::kind)
        .containsExactly(Owed.Kind.ALERT);
  }

  @ParameterizedTest
  @CsvSource({"INTERNET, 0, true", "ims, 1, false", "'', 1, true", "'', 2, false"})
  void aGatewayNeedsASubscribedApn(String apn, int context, boolean accepted) {
    register(MME, NUMBER, 0);
    assertThat(call(new PeerReport.Notify(ALICE, MME.key(), false, false, false, apn, context)))
        .isEqualTo(accepted ? Answer.DONE : Refusal.APN_NOT_SUBSCRIBED.answer());
  }

  @Test
  void anEarlierReleasesReportsAreStillRead() {
    Encoder nor = new Encoder().putByte(4).putLong(ALICE).putLong(7);
    nor.putBoolean(true).putBoolean(false).putBoolean(true);
    assertThat(readChange(nor))
        .isEqualTo(new PeerReport.Notify(ALICE, 7, true, false, true, "", 0));
    Encoder rdr = new Encoder().putByte(6).putLong(ALICE).putLong(NUMBER).put(CENTRE);
    rdr.putEnum(DeliveryCause.ABSENT).putBoolean(true);
    assertThat(readChange(rdr))
        .isEqualTo(
            new PeerReport.ReportDelivery(
                ALICE, NUMBER, CENTRE, DeliveryCause.ABSENT, true, Absence.UNEXPLAINED));
  }

  /** By changing the subscriber's profile, or by giving it the other one. */
  private void setSms(boolean wholeProfile, String profile, boolean sms) {
    if (wholeProfile) {
      putProfile(profile, sms);
      apply(new Command.Sweep());
    } else {
      put(sms ? "plan" : "data", NUMBER);
    }
  }

  private void putProfile(String name, boolean sms) {
    call(
        new Provision.PutProfile(
            0, new Profile(name, 1, 1, 0, true, sms, 0, Profile.DEFAULT.apns())));
  }

  private void put(String profile, long msisdn) {
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    var subscriber = new Subscriber(ALICE, msisdn, keys, 0, 0, profile, false, List.of());
    call(new Provision.Put(subscriber, machine.state().eps.records.version(ALICE)));
  }

  private void register(Host host, long number, int flags) {
    var mme = new ServingNode(host, number);
    assertThat(call(new Request.UpdateLocation(ALICE, mme, Hashes.mix(index), 1, false, 0, flags)))
        .isEqualTo(Answer.DONE);
  }

  private Answer route(boolean priority) {
    return machine
        .state()
        .eps
        .messageWaiting
        .route(new Request.RouteSms(ALICE, Digits.NONE, List.of(), priority));
  }

  private boolean isRouted() {
    boolean routed = route(false) instanceof Answer.SmsRoute;
    assertThat(isConfirmed()).isEqualTo(routed);
    return routed;
  }

  private boolean isConfirmed() {
    PartitionState state = machine.state();
    return state.eps.records.subscription(state.subscribers.find(ALICE)).registeredForSms();
  }

  private Notice.Update update() {
    PartitionState state = machine.state();
    return (Notice.Update) state.eps.records.notice(state.notices.of(ALICE).getFirst());
  }

  private Answer call(Request.Change request) {
    return apply(new Command.Call(0, request));
  }

  private Answer apply(Command command) {
    byte[] entry = Logged.proposal(command, level);
    new EntryTimes(index, false, index, index).writeInto(entry, 0);
    if (earlierRelease) {
      entry = Logged.earlierEntry(index, false, true, command);
    }
    return machine.apply(++index, new Decoder(entry));
  }

  private static Request.EpsChange readChange(Encoder logged) {
    var in = new Decoder(logged.toBytes());
    return EpsChanges.read(in.getByte(), in, Level.V6);
  }
}
