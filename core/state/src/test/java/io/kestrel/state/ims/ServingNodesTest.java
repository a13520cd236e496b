package io.kestrel.state.ims;

import static io.kestrel.state.ims.OneUser.IMSI;
import static io.kestrel.state.ims.OneUser.NUMBER;
import static io.kestrel.state.ims.OneUser.subscriber;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Age;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsAnswer;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Notice.Termination.Reason;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.ServingRequest;
import io.kestrel.protocol.ServingRequest.AaaStep;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Srvcc;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.state.entry.Command;
import io.kestrel.state.notice.Owed;
import io.kestrel.testing.FailsOnlyWith;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What every kind of serving node gets, shown on the IP-SM-GW and the AAA server. */
class ServingNodesTest {
  private static final Host ONE = new Host("one", "epc");
  private static final Host TWO = new Host("two", "epc");
  private static final ServiceCentre CENTRE = new ServiceCentre(new Host("centre", "epc"), NUMBER);
  private static final Notice TERMINATED = new Notice.AaaTermination(Reason.PERMANENT_TERMINATION);
  private static final Attributes WITH_GATEWAY =
      Attributes.NONE
          .with(Attribute.SMS_GATEWAY, "named.example.org")
          .with(Attribute.SMS_GATEWAY_NUMBER, "99866");

  private static final List<ImsiRange> EVERYONE = List.of(ImsiRange.of("00101", "00101"));

  private final OneUser user = new OneUser();

  @Test
  void aCopyUndoesNoLaterWrite() {
    ServingRequest.RegisterGateway first = gateway(ONE, NUMBER);
    user.succeed(first);
    user.succeed(gateway(TWO, NUMBER));

    assertThat(user.call(first)).isEqualTo(Refusal.OLD_COPY.answer());
    user.retransmitted();
    assertThat(user.call(gateway(ONE, NUMBER))).isEqualTo(Refusal.OLD_COPY.answer());
    assertThat(hosts()).containsExactly(TWO);
  }

  @Test
  void aLateRegistrationYieldsToALeavingThatFoundNothing() {
    user.waitLong();
    user.succeed(aaa(ONE, AaaStep.LEAVE));

    user.retransmitted();
    assertThat(user.call(aaa(ONE, AaaStep.REGISTER))).isEqualTo(Refusal.OLD_COPY.answer());
  }

  @Test
  void newKeysEndBothAndTheServerMustAnswerBeforeItReturns() {
    registerBoth();

    user.put(subscriber(IMSI, NUMBER, 1, false));
    user.waitLong();

    assertThat(hosts()).isEmpty();
    assertThat(user.notices()).containsExactly(TERMINATED);
    assertThat(user.call(aaa(ONE, AaaStep.REGISTER))).isEqualTo(Refusal.NOTICE_IN_FLIGHT.answer());
    user.answerAtOnce(CopyOutcome.ACCEPTED);
    user.succeed(aaa(ONE, AaaStep.REGISTER));
    assertThat(user.owed()).isEmpty();
  }

  @Test
  void aReplacedServerThatHasNotHeardMustDropTheOldSimToo() {
    user.succeed(aaa(ONE, AaaStep.REGISTER));
    user.succeed(aaa(TWO, AaaStep.TAKE_OVER));

    user.put(subscriber(IMSI, NUMBER, 1, false));

    assertThat(user.notices()).containsExactly(TERMINATED, TERMINATED);
  }

  @Test
  void aNewNumberEndsTheGatewayAndIsPushedToTheServer() {
    registerBoth();

    user.put(subscriber(IMSI, NUMBER + 1, 0, false));

    assertThat(nodes()).containsExactly(NodeRegistration.ofAaa(ONE));
    assertThat(user.notices()).singleElement().isInstanceOf(Notice.AaaPush.class);
  }

  @Test
  void theFirstStepOfASwapEndsBoth() {
    registerBoth();

    user.put(subscriber(IMSI, NUMBER, 0, false).becoming(SimStatus.SWAPPING, IMSI + 1));

    assertThat(hosts()).isEmpty();
    assertThat(user.notices()).containsExactly(TERMINATED);
  }

  @Test
  void aBackupsNodesAndDebtsComeBackUnlessANodeHasWrittenSince() {
    registerBoth();
    user.succeed(aaa(TWO, AaaStep.TAKE_OVER));
    user.reload();
    var page = user.state().eps.records.scan(new Provision.Scan(0, 0, 9, true, true), _ -> 0);
    Subscriber saved = page.subscribers().getFirst().subscriber();
    var restored = new OneUser();

    restored.put(saved);
    restored.succeed(new Maintenance.Renew(IMSI, page.uncancelled().getFirst().debt()));
    user.succeed(gateway(ONE, Digits.NONE));
    user.put(saved);

    assertThat(nodesOf(restored).stream().map(NodeRegistration::host)).containsExactly(ONE, TWO);
    assertThat(restored.notices())
        .containsExactly(new Notice.AaaTermination(Reason.NEW_SERVER_ASSIGNED));
    assertThat(hosts()).containsExactly(TWO);
  }

  @Test
  void aHostThatIsForgottenLosesItsSubscribers() {
    registerBoth();

    user.succeed(new Maintenance.Forget(0, ONE.key()));

    assertThat(hosts()).isEmpty();
  }

  @Test
  void aRefreshAtTheScscfAlertsACentreThatWaitsForTheGateway() {
    user.register(OneUser.FIRST);
    user.succeed(gateway(ONE, NUMBER));
    user.succeed(absent(PeerReport.Paths.GATEWAY));
    assertThat(user.owed()).isEmpty();

    user.succeed(user.sar(OneUser.FIRST, ImsRequest.AssignmentType.RE_REGISTRATION, ""));

    assertThat(user.notices()).singleElement().isInstanceOf(Notice.Alert.class);
    assertThat(routed()).isInstanceOf(ServingAnswer.ViaGateway.class);
  }

  @Test
  void eachFailureAtTheGatewayIsAlertedButForThatOfTheTryThatWeAskedFor() {
    user.succeed(gateway(ONE, NUMBER));
    for (boolean alerts : List.of(true, false, true)) {
      user.succeed(absent(PeerReport.Paths.GATEWAY));
      user.waitLong();
      user.send();
      assertThat(user.owed()).hasSize(alerts ? 1 : 0);
      user.owed().forEach(owed -> user.state().notices.remove(IMSI, owed.id()));
    }
  }

  @Test
  void aReportThatMayBeOlderThanTheReturnHoldsNothingBack() {
    user.succeed(gateway(ONE, NUMBER));
    user.succeed(gateway(ONE, NUMBER));

    user.succeed(absent(PeerReport.Paths.BOTH));

    assertThat(user.notices()).singleElement().isInstanceOf(Notice.Alert.class);
    assertThat(routed()).isInstanceOf(ServingAnswer.ViaGateway.class);
  }

  @Test
  void aCentreThatMissedANewGatewayIsAskedToTryAgain() {
    user.succeed(gateway(ONE, NUMBER));

    user.succeed(absent(PeerReport.Paths.MME));

    assertThat(user.notices()).singleElement().isInstanceOf(Notice.Alert.class);
  }

  @Test
  void aSimThatWasAuthenticatedJustBeforeItsKeysWereReplacedIsNotRegistered() {
    user.put(OneUser.subscriber(IMSI, NUMBER, 1, false));
    user.reload();
    assertThat(user.call(aaa(ONE, AaaStep.REGISTER))).isEqualTo(Refusal.BUSY.answer());

    user.waitLong();
    user.succeed(aaa(ONE, AaaStep.REGISTER));
  }

  @Test
  void aPdnGatewayOfEitherSideGoesToTheOtherAlone() {
    attachAndRegister();

    user.succeed(nor("first"));
    assertThat(user.notices())
        .singleElement()
        .isInstanceOfSatisfying(
            Notice.AaaPush.class,
            push -> assertThat(push.subscription().gateways()).containsExactly(pdn("first")));
    user.answer(CopyOutcome.ACCEPTED);
    user.succeed(nor("first"));
    assertThat(user.notices()).isEmpty();

    user.waitLong();
    user.succeed(sar("second"));
    assertThat(user.notices())
        .singleElement()
        .isInstanceOfSatisfying(
            Notice.Update.class,
            idr -> assertThat(idr.subscription().gateways()).containsExactly(pdn("second")));
  }

  @Test
  void aLateReportOfAPdnGatewayUndoesNoLaterOne() {
    attachAndRegister();
    user.succeed(sar("second"));
    assertThat(user.call(copyOf(nor("first")))).isEqualTo(Refusal.OLD_COPY.answer());
    user.succeed(copyOf(nor("second")));

    user.succeed(nor("third"));
    user.retransmitted();
    assertThat(user.call(sar("second"))).isEqualTo(Refusal.OLD_COPY.answer());
    assertThat(pdnGateways()).containsExactly(pdn("third"));
  }

  @Test
  void aNodeHearsOfItsOwnGatewayIfANoticeOfTheFormerMayHaveCrossedItsReport() {
    attachAndRegister();
    user.succeed(sar("first"));
    user.answerAtOnce(CopyOutcome.ACCEPTED);
    user.succeed(nor("second"));
    assertThat(user.owed()).extracting(Owed::kind).contains(Owed.Kind.UPDATE);

    user.answer(CopyOutcome.ACCEPTED);
    user.answer(CopyOutcome.ACCEPTED);
    user.succeed(nor("third"));
    assertThat(user.owed()).extracting(Owed::kind).containsExactly(Owed.Kind.AAA_PUSH);

    user.answerAtOnce(CopyOutcome.ACCEPTED);
    user.succeed(sar("fourth"));
    assertThat(user.owed()).extracting(Owed::kind).contains(Owed.Kind.AAA_PUSH);
  }

  @Test
  void andAlsoIfThatNoticeWasForAnotherChange() {
    attachAndRegister();
    user.succeed(nor("first"));
    user.answer(CopyOutcome.ACCEPTED);
    user.answer(CopyOutcome.ACCEPTED);
    PeerReport onItsWay = nor("second");
    user.succeed(new ImsRequest.SetStnSr(user.user(), false, Digits.pack("99")));
    user.answerAtOnce(CopyOutcome.ACCEPTED);
    user.succeed(onItsWay);
    assertThat(user.owed())
        .extracting(Owed::kind)
        .as("the MME's own gateway")
        .contains(Owed.Kind.UPDATE);
  }

  @Test
  void aLateReportOfAPdnGatewayYieldsOnlyToOneForItsOwnApn() {
    attachAndRegister();
    user.succeed(nor("first"));
    user.waitLong();
    PdnGateway emergency = pdn("sos").forApn("");
    user.succeed(new UdmRequest.StoreGateway(IMSI, emergency, new UdmRequest.Sent(1, 0)));
    user.reload();

    user.succeed(copyOf(nor("second")));
    var late = new UdmRequest.Sent(2, UdmRequest.Sent.UNKNOWN_AGE);
    assertThat(user.call(new UdmRequest.StoreGateway(IMSI, pdn("old").forApn(""), late)))
        .isEqualTo(Refusal.OLD_COPY.answer());

    assertThat(pdnGateways()).containsExactly(emergency, pdn("second"));
  }

  @Test
  void aPdnGatewayOutlastsWifiButNotItsSim() {
    attachAndRegister();
    user.succeed(sar("first"));
    user.succeed(aaa(ONE, AaaStep.LEAVE));
    assertThat(user.call(sar("second"))).isInstanceOf(Answer.Refused.class);
    assertThat(pdnGateways()).containsExactly(pdn("first"));

    user.put(OneUser.subscriber(IMSI, NUMBER, 1, false));
    assertThat(pdnGateways()).isEmpty();
  }

  @Test
  void aNorThatFailsOverJustAfterTheAttachStoresItsGatewayButUndoesNothingOfTheUlr() {
    attach();

    user.succeed(copyOf(nor("first")));

    assertThat(pdnGateways()).containsExactly(pdn("first"));
    assertThat(user.call(copyOf(nor(Srvcc.SUPPORTED)))).isEqualTo(Refusal.BUSY.answer());
  }

  @Test
  void aLateReportYieldsToADeletionOfItsGateway() {
    attachAndRegister();
    var none = new PdnGateway("internet", 0, List.of(), null, "");
    user.succeed(
        new ServingRequest.AssignAaa(IMSI, senderOf(ONE, user.user()), AaaStep.READ, none));

    assertThat(user.call(copyOf(nor("first")))).isEqualTo(Refusal.OLD_COPY.answer());
  }

  @Test
  void aDuplicateWithoutTheTFlagBringsNoPdnGatewayBack() {
    attachAndRegister();
    ServingRequest.AssignAaa first = sar("first");
    user.succeed(first);
    user.succeed(first);
    user.succeed(nor("second"));

    assertThat(user.call(first)).isEqualTo(Refusal.OLD_COPY.answer());
    assertThat(pdnGateways()).containsExactly(pdn("second"));
  }

  @Test
  void aLateReportOfTheSrvccCapabilityUndoesNoLaterOne() {
    attachAndRegister();
    user.succeed(copyOf(nor(Srvcc.UNSUPPORTED)));
    user.succeed(nor(Srvcc.SUPPORTED));
    user.reload();

    assertThat(user.call(copyOf(nor(Srvcc.UNSUPPORTED)))).isEqualTo(Refusal.OLD_COPY.answer());
    user.succeed(copyOf(nor(Srvcc.SUPPORTED)));
    assertThat(user.state().eps.srvccOf(user.state().subscribers.find(IMSI)))
        .isEqualTo(Srvcc.SUPPORTED);
  }

  @Test
  void anAttachWithoutSmsAlertsACentreThatWaitedBeforeTheProfileNamedAGateway() {
    user.succeed(new Request.RouteSms(IMSI, NUMBER, List.of(CENTRE), false));
    user.putService("aaa://first", WITH_GATEWAY);

    user.succeed(
        new Request.UpdateLocation(
            IMSI, new ServingNode(TWO, Digits.NONE), 1, OneUser.ROUTE, false, 0, 0));

    assertThat(user.notices()).singleElement().isInstanceOf(Notice.Alert.class);
  }

  @Test
  void aFirstRegistrationMayHaveOvertakenAFailureAtTheProfilesGateway() {
    user.putService("aaa://first", WITH_GATEWAY);
    user.succeed(gateway(ONE, NUMBER));

    user.succeed(absent(PeerReport.Paths.GATEWAY));

    assertThat(user.notices()).singleElement().isInstanceOf(Notice.Alert.class);
    assertThat(routed()).isInstanceOf(ServingAnswer.ViaGateway.class);
  }

  @Test
  void aRestoreCutsOffAServerThatTheLostSweepHadNotReached() {
    Subscriber saved = savedWithServer();
    var restored = new OneUser();
    restored.putService("aaa://first", Attributes.NONE.with(Attribute.DENY_WIFI, "true"));

    restored.put(saved);

    assertThat(nodesOf(restored)).doesNotContain(NodeRegistration.ofAaa(ONE));
    assertThat(restored.notices()).containsExactly(TERMINATED);
  }

  @Test
  void aRestoredServerGetsTheProfileThatItMayHaveMissed() {
    Subscriber saved = savedWithServer();
    var restored = new OneUser();
    sweep(restored);

    restored.put(saved);
    restored.reload();
    sweep(restored);

    assertThat(nodesOf(restored)).hasSize(2);
    assertThat(restored.notices()).singleElement().isInstanceOf(Notice.AaaPush.class);
  }

  /** As an agent passes on a request with the T flag. */
  @Test
  void aReportAboutAFormerGatewayKeepsNoTextFromItsSuccessor() {
    attach();
    user.succeed(gateway(TWO, NUMBER));
    user.waitLong();
    for (Host tried : List.of(ONE, TWO)) {
      user.succeed(
          new PeerReport.ReportDelivery(
              IMSI,
              NUMBER,
              CENTRE,
              PeerReport.DeliveryCause.ABSENT,
              false,
              Absence.UNEXPLAINED,
              tried.key(),
              PeerReport.Paths.GATEWAY));
      assertThat(routed() instanceof ServingAnswer.ViaGateway).isEqualTo(tried.equals(ONE));
    }
  }

  @Test
  void aGatewaysLateRegistrationYieldsToItsOwnLeavingAlsoBesideAnother() {
    user.succeed(gateway(TWO, NUMBER));
    user.waitLong();
    user.succeed(gateway(ONE, Digits.NONE));
    user.retransmitted();
    assertThat(user.call(gateway(ONE, NUMBER))).isEqualTo(Refusal.OLD_COPY.answer());
  }

  @Test
  void theLossOfRoamingEndsARegistrationOnWifiAndItsGrantDoesNot() {
    user.succeed(aaa(ONE, AaaStep.REGISTER));
    Profile roams = user.state().eps.profileOf(user.state().subscribers.find(IMSI));
    user.succeed(
        new Provision.PutProfile(
            0,
            new Profile(roams.name(), 1, 1, 0, false, true, 0, roams.apns(), roams.attributes())));
    sweep(user);
    assertThat(user.notices()).containsExactly(TERMINATED);

    user.answer(CopyOutcome.ACCEPTED);
    user.answer(CopyOutcome.ACCEPTED);
    user.succeed(aaa(ONE, AaaStep.REGISTER));
    user.succeed(new Provision.PutProfile(0, roams));
    sweep(user);
    assertThat(user.notices()).singleElement().isInstanceOf(Notice.AaaPush.class);
  }

  @Test
  void anAaaServerThatWasLostTrackOfIsFoundByTheGatewayThatItNames() {
    assertThat(user.call(sar("first"))).isEqualTo(Refusal.APN_NOT_SUBSCRIBED.answer());
    user.succeed(new Maintenance.Suspect(0, List.of()));
    user.succeed(sar("first"));
    assertThat(pdnGateways()).hasSize(1);

    user.succeed(new Maintenance.Release(0, EVERYONE, EVERYONE));
    user.succeed(new Maintenance.EndSuspicion(0));
    user.waitLong();
    user.succeed(sar("second"));
    assertThat(user.call(aaa(TWO, AaaStep.REGISTER)))
        .isEqualTo(ImsAnswer.Outcome.ALREADY_REGISTERED.naming(ONE.name()));
  }

  @Test
  void keysThatAreCopiedFromAnotherHssRefuseNoRefresh() {
    user.succeed(
        new Provision.Put(
            OneUser.subscriber(IMSI, NUMBER, 1, false),
            user.state().subscribers.versionOf(IMSI),
            true));
    user.succeed(user.sar(OneUser.FIRST, ImsRequest.AssignmentType.RE_REGISTRATION, ""));
    assertThat(user.scscf()).isEqualTo(OneUser.FIRST);
  }

  @Test
  void aSpareScscfThatFetchesADeadOnesUserHearsOfItsBar() {
    user.register(OneUser.FIRST);
    user.succeed(new Maintenance.Release(0, EVERYONE, EVERYONE));
    user.succeed(user.sar(OneUser.SECOND, ImsRequest.AssignmentType.NO_ASSIGNMENT, ""));
    user.put(OneUser.subscriber(IMSI, NUMBER, 0, true));
    assertThat(user.owed())
        .anyMatch(owed ->
            owed.kind() == Owed.Kind.TERMINATION && owed.target().equals(OneUser.SECOND.host()));
  }

  @Test
  void aRegistrationInTheImsThatWeNeverSawIsNotRefreshedWithANewNumber() {
    user.put(OneUser.subscriber(IMSI, NUMBER + 1, 0, false));
    assertThat(user.call(user.sar(OneUser.FIRST, ImsRequest.AssignmentType.RE_REGISTRATION, "")))
        .isEqualTo(ImsAnswer.Outcome.ERROR_IN_ASSIGNMENT_TYPE.answer());
    user.register(OneUser.FIRST);
  }

  @Test
  void norWithNewKeys() {
    user.put(OneUser.subscriber(IMSI, NUMBER, 1, false));
    assertThat(user.call(user.sar(OneUser.FIRST, ImsRequest.AssignmentType.RE_REGISTRATION, "")))
        .isEqualTo(Refusal.BARRED.answer());
    user.register(OneUser.FIRST);
  }

  @Test
  void aServerThatHasRefusedItsRtrTwiceDoesNotKeepTheOldSim() {
    assertTheOldSimIsNotRegisteredAgain(2);
  }

  @Test
  void norDoesOneThatHasRefusedItThrice() {
    assertTheOldSimIsNotRegisteredAgain(3);
  }

  @ParameterizedTest
  @EnumSource(names = {"AAA_SERVER", "SCSCF"})
  void aServerThatRefusesEveryRtrGetsTheNewSimAndItsChanges(Played server) {
    registerTheNewSimPastARefusedRtr(server);

    user.putService("aaa://second", Attributes.NONE.with(Attribute.UE_USAGE_TYPE, "5"));
    sweep(user);
    assertThat(user.owed()).extracting(owed -> owed.kind().isRtr()).containsOnly(true, false);
    user.answer(owed -> owed.kind().isRtr() ? CopyOutcome.REFUSED : CopyOutcome.ACCEPTED);
    user.waitLong();
    registerBetweenRefusals(server);

    assertThat(server.named(user)).isEqualTo(server.host('a'));
    assertThat(user.owed()).singleElement().matches(owed -> owed.kind().isRtr());
  }

  @ParameterizedTest
  @EnumSource(names = {"AAA_SERVER", "SCSCF"})
  void oneThatWasOnlyThrottlingDropsBothSimsAndIsNoLongerNamed(Played server) {
    registerTheNewSimPastARefusedRtr(server);

    user.answer(CopyOutcome.ACCEPTED);

    assertThat(server.named(user)).isNull();
    assertThat(user.owed()).isEmpty();
    server.register(user, IMSI, 'a');
    assertThat(user.owed()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"AAA_SERVER", "SCSCF"})
  void norDoesItsLeavingEndThatRtr(Played server) {
    registerTheNewSimPastARefusedRtr(server);

    user.succeed(server.leaving(user, 'a'));

    assertThat(user.owed()).singleElement().matches(owed -> owed.kind().isRtr());
  }

  @ParameterizedTest
  @EnumSource(names = {"AAA_SERVER", "SCSCF"})
  void norDoesARestore(Played server) {
    registerTheNewSimPastARefusedRtr(server);
    var page = user.state().eps.records.scan(new Provision.Scan(0, 0, 9, true, true), _ -> 0);
    var restored = OneUser.empty();

    restored.put(page.subscribers().getFirst().subscriber());
    page.uncancelled().stream()
        .filter(owed -> owed.debt().cause() != Debt.Cause.CUT_OFF)
        .forEach(owed -> restored.succeed(new Maintenance.Renew(IMSI, owed.debt())));
    restored.waitLong();

    assertThat(server.named(restored)).isEqualTo(server.host('a'));
    assertThat(restored.owed()).anyMatch(owed -> owed.kind().isRtr());
    restored.answer(CopyOutcome.ACCEPTED);
    assertThat(server.named(restored)).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/refusing-node-locks-a-sim-out.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the kept RTR]")
  void norDoesAPprForASubscriberWithoutANumber() {
    user.put(subscriber(IMSI, Digits.NONE, 0, false));
    registerTheNewSimPastARefusedRtr(Played.SCSCF, Digits.NONE);

    user.putService("aaa://second", Attributes.NONE.with(Attribute.UE_USAGE_TYPE, "5"));
    sweep(user);

    assertThat(user.owed()).as("the kept RTR").anyMatch(owed -> owed.kind().isRtr());
  }

  private void registerTheNewSimPastARefusedRtr(Played server) {
    registerTheNewSimPastARefusedRtr(server, NUMBER);
  }

  private void registerTheNewSimPastARefusedRtr(Played server, long number) {
    server.register(user, IMSI, 'a');
    user.put(subscriber(IMSI, number, 1, false));
    for (int copy = 0; copy < 3; copy++) {
      user.answer(CopyOutcome.REFUSED);
    }
    registerBetweenRefusals(server);
    user.reload();
    assertThat(server.named(user)).isEqualTo(server.host('a'));
  }

  /** A request waits while a copy is on its way. */
  private void registerBetweenRefusals(Played server) {
    for (Request.Change request : server.registration(user, IMSI, 'a')) {
      user.succeed(request);
      user.answer(CopyOutcome.REFUSED);
      user.answer(CopyOutcome.REFUSED);
    }
  }

  @Test
  void anEditThatKeepsRoamingSparesAPhoneOnWifiAtHome() {
    assertWifiAtHomeOutlastsAnEdit(true);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/wifi-outlives-roaming.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the notices for a phone at home]")
  void soDoesTheLossOfRoaming() {
    assertWifiAtHomeOutlastsAnEdit(false);
  }

  @Test
  void aGatewayLastsAsLongAsItsScscfThroughAnEdit() {
    assertTheGatewayLastsAsLongAsTheScscf(false);
  }

  @Test
  void alsoIfTheEditTakesTheImsServiceAwayAndIsUndone() {
    assertTheGatewayLastsAsLongAsTheScscf(true);
  }

  @Test
  void aBarAfterARestoreReachesAnScscfThatIsKnown() {
    assertABarReachesTheScscf(false);
  }

  @Test
  void andOneThatTheBackupLacks() {
    assertABarReachesTheScscf(true);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/bar-misses-a-lost-scscf.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the notices of the bar]")
  void andOneThatShowsItselfOnlyLater() {
    user.succeed(new Maintenance.Suspect(0, List.of()));
    user.put(subscriber(IMSI, NUMBER, 0, true));
    user.put(subscriber(IMSI + 1, NUMBER + 1, 0, false));

    Played.SCSCF.register(user, IMSI + 1, 'a');

    assertThat(user.owed()).as("the notices of the bar").isNotEmpty();
  }

  @Test
  void itsRtrEndsAfterThreeSilences() {
    assertABarReachesTheScscf(true);
    for (int copy = 0; copy < 3; copy++) {
      assertThat(user.owed()).hasSize(1);
      user.answer(CopyOutcome.UNANSWERED);
    }
    assertThat(user.owed()).isEmpty();
  }

  @Test
  void andHoldsNoPhoneBackMeanwhile() {
    assertABarReachesTheScscf(true);
    user.put(subscriber(IMSI, NUMBER, 0, false));
    user.succeed(Played.SCSCF.registration(user, IMSI, 'a').getFirst());
    assertThat(user.owed()).isEmpty();
  }

  @Test
  void anOldSimThatWeNeverSawIsNotRefreshedAfterAMarThatNobodyAnswers() {
    user.put(subscriber(IMSI, NUMBER, 1, false));
    user.succeed(user.mar(OneUser.FIRST));
    assertRefusesARefresh(user);
  }

  @Test
  void norAfterARestore() {
    user.put(subscriber(IMSI, NUMBER, 1, false));
    assertThat(user.call(refresh(user))).isEqualTo(Refusal.BARRED.answer());
    var page = user.state().eps.records.scan(new Provision.Scan(0, 0, 9, true, true), _ -> 0);
    Subscriber saved = page.subscribers().getFirst().subscriber();
    var restored = OneUser.empty();

    restored.put(saved);
    page.uncancelled().stream()
        .filter(owed -> owed.debt().cause() != Debt.Cause.CUT_OFF)
        .forEach(owed -> restored.succeed(new Maintenance.Renew(IMSI, owed.debt())));

    assertRefusesARefresh(restored);
  }

  private static void assertRefusesARefresh(OneUser one) {
    one.succeed(new Maintenance.Suspect(0, List.of()));
    assertThat(one.call(refresh(one)))
        .as("the old SIM's refresh")
        .isEqualTo(ImsAnswer.Outcome.ERROR_IN_ASSIGNMENT_TYPE.answer());
    assertThat(one.scscf()).isNull();
    assertThat(one.owed()).extracting(Owed::target).containsExactly(OneUser.FIRST.host());
    one.answer(CopyOutcome.ACCEPTED);
    one.register(OneUser.FIRST);
    one.succeed(refresh(one));
  }

  private static ImsRequest.Assign refresh(OneUser one) {
    return one.sar(OneUser.FIRST, ImsRequest.AssignmentType.RE_REGISTRATION, "");
  }

  /** The partition knows the S-CSCF from another subscriber. */
  private void assertABarReachesTheScscf(boolean isLost) {
    user.succeed(new Maintenance.Suspect(0, List.of()));
    user.put(subscriber(IMSI + 1, NUMBER + 1, 0, false));
    Played.SCSCF.register(user, IMSI + 1, 'a');
    if (!isLost) {
      Played.SCSCF.register(user, IMSI, 'a');
    }

    user.put(subscriber(IMSI, NUMBER, 0, true));

    assertThat(user.owed())
        .extracting(Owed::kind)
        .as("the notices of the bar")
        .contains(Owed.Kind.TERMINATION);
  }

  /** Phones without a gateway hold the sweep of S-CSCFs up, so that of gateways is ahead. */
  private void assertTheGatewayLastsAsLongAsTheScscf(boolean losesIms) {
    long last = IMSI + 20;
    for (long imsi = IMSI + 1; imsi <= last; imsi++) {
      user.put(subscriber(imsi, NUMBER + imsi - IMSI, 0, false));
      Played.SCSCF.register(user, imsi, 'a');
    }
    Played.IP_SM_GW.register(user, last, 'a');
    sweep(user);
    int row = user.state().subscribers.find(last);
    Profile was = user.state().eps.profileOf(row);
    Attributes meanwhile = losesIms ? Attributes.NONE : was.attributes();
    user.succeed(
        new Provision.PutProfile(
            0, new Profile(was.name(), 2, 2, 0, true, true, 0, was.apns(), meanwhile)));
    user.apply(new Command.Sweep());
    user.succeed(new Provision.PutProfile(0, was));
    sweep(user);

    assertThat(user.state().eps.gateways.node(row) != null)
        .as("the gateway beside its S-CSCF")
        .isEqualTo(user.state().ims.table.scscf(row) != null);
  }

  /** A server that throttles answers 5012, and goes on with the session that it has. */
  private void assertTheOldSimIsNotRegisteredAgain(int refusals) {
    user.succeed(aaa(ONE, AaaStep.REGISTER));
    user.put(subscriber(IMSI, NUMBER, 1, false));
    for (int copy = 0; copy < refusals; copy++) {
      user.answer(CopyOutcome.REFUSED);
    }

    user.call(aaa(ONE, AaaStep.REGISTER));

    assertThat(user.notices()).as("the old SIM's server").contains(TERMINATED);
  }

  /** A registration has no network yet. Once it has one, this one's must be the home network. */
  private void assertWifiAtHomeOutlastsAnEdit(boolean keepsRoaming) {
    user.succeed(aaa(ONE, AaaStep.REGISTER));
    Profile was = user.state().eps.profileOf(user.state().subscribers.find(IMSI));
    user.succeed(
        new Provision.PutProfile(
            0,
            new Profile(was.name(), 2, 2, 0, keepsRoaming, true, 0, was.apns(), was.attributes())));
    sweep(user);

    assertThat(user.notices()).as("the notices for a phone at home").doesNotContain(TERMINATED);
  }

  private static Request.Change copyOf(PeerReport report) {
    return (Request.Change) Age.RETRANSMITTED.mark(report);
  }

  private static void sweep(OneUser one) {
    while (one.state().isSweeping()) {
      one.apply(new Command.Sweep());
    }
  }

  private Subscriber savedWithServer() {
    registerBoth();
    var page = user.state().eps.records.scan(new Provision.Scan(0, 0, 9, true, true), _ -> 0);
    return page.subscribers().getFirst().subscriber();
  }

  private static PeerReport nor(Srvcc srvcc) {
    return new PeerReport.Notify(
        IMSI, TWO.key(), false, false, false, "", 0, Notice.Alert.NO_TIME, null, srvcc);
  }

  private void attach() {
    user.succeed(
        new Request.UpdateLocation(
            IMSI, new ServingNode(TWO, NUMBER), 1, OneUser.ROUTE, false, 0, 0));
  }

  private void attachAndRegister() {
    attach();
    user.succeed(aaa(ONE, AaaStep.REGISTER));
    user.waitLong();
  }

  private static PdnGateway pdn(String host) {
    return new PdnGateway("internet", 0, List.of(), new Host(host, "epc"), "");
  }

  private static PeerReport nor(String gateway) {
    return new PeerReport.Notify(
        IMSI,
        TWO.key(),
        false,
        false,
        false,
        "internet",
        0,
        Notice.Alert.NO_TIME,
        pdn(gateway),
        Srvcc.UNKNOWN);
  }

  private ServingRequest.AssignAaa sar(String gateway) {
    return new ServingRequest.AssignAaa(
        IMSI, senderOf(ONE, user.user()), AaaStep.READ, pdn(gateway));
  }

  private List<PdnGateway> pdnGateways() {
    return user.state().eps.wholeSubscription(user.state().subscribers.find(IMSI)).gateways();
  }

  private void registerBoth() {
    user.succeed(gateway(ONE, NUMBER));
    user.succeed(aaa(ONE, AaaStep.REGISTER));
  }

  private ServingRequest.RegisterGateway gateway(Host host, long number) {
    ImsRequest.User named = user.user();
    return new ServingRequest.RegisterGateway(named, senderOf(host, named), number);
  }

  private ServingRequest.AssignAaa aaa(Host host, AaaStep step) {
    return new ServingRequest.AssignAaa(IMSI, senderOf(host, user.user()), step);
  }

  private static ServingRequest.Sender senderOf(Host host, ImsRequest.User request) {
    return new ServingRequest.Sender(host, request.requestKey(), request.mayBeACopy());
  }

  private static PeerReport absent(PeerReport.Paths paths) {
    return new PeerReport.ReportDelivery(
        IMSI,
        NUMBER,
        CENTRE,
        PeerReport.DeliveryCause.ABSENT,
        false,
        Absence.UNEXPLAINED,
        PeerReport.ReportDelivery.NO_MME,
        paths);
  }

  private Answer routed() {
    return user.state()
        .eps
        .messageWaiting
        .route(new Request.RouteSms(IMSI, NUMBER, List.of(), false));
  }

  private List<Host> hosts() {
    return nodes().stream().map(NodeRegistration::host).toList();
  }

  private List<NodeRegistration> nodes() {
    return nodesOf(user);
  }

  private static List<NodeRegistration> nodesOf(OneUser one) {
    return one.state().serving.nodesOf(one.state().subscribers.find(IMSI));
  }
}
