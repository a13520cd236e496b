package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static io.kestrel.agent.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.codec.Encoder;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Activity;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PeerReport.DeliveryCause;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.Subscription;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import io.kestrel.testing.FailsOnlyWith;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A range that has gone back to the old HSS. */
class MigrationTest {
  private static final String OLD = "old.epc.example";
  private static final String NUMBER = "4477009";
  private static final String CENTRE = "4477";

  private final Rig rig = routing();
  private final TestPeer old = rig.open("old");
  private final TestPeer mme = rig.open("mme1");

  @Test
  void theNodesHearOfEachUlrThatTheOldHssAccepts() {
    mme.write(mme.ulr(IMSI));
    old.write(old.answer(old.read(), Result.UNABLE_TO_COMPLY));
    assertThat(rig.calls).isEmpty();
    mme.write(mme.ulr(IMSI));
    old.write(old.answer(old.read(), Result.SUCCESS));
    assertThat(rig.calls).hasSize(2);
    assertThat(rig.reply(Answer.DONE))
        .isEqualTo(new Request.RegisteredElsewhere(Digits.pack(IMSI), Hashes.hostKey(mme.host)));
  }

  @Test
  void aReportThatTheNodesRefuseIsRepeated() {
    rig.announceLevel8();
    mme.write(mme.ulr(IMSI));
    old.write(old.answer(old.read(), Result.SUCCESS));
    assertThat(rig.reply(Refusal.BUSY.answer())).isInstanceOf(Request.RoutedUlr.class);
    for (int step = 0; step < 50; step++) {
      while (!rig.calls.isEmpty()) {
        rig.reply(Refusal.BUSY.answer());
      }
      rig.advance(100 * MS);
    }
    rig.advance(15_000 * MS);
    assertThat(rig.calls)
        .extracting(ToNode.Call::request)
        .as("the reports after the fault")
        .hasAtLeastOneElementOfType(Request.RoutedUlr.class);
  }

  @Test
  void aUlrLeavesAtOnceAndChangesNothingHereIfItIsRefused() {
    rig.announceLevel8();
    mme.write(mme.ulr(IMSI));
    old.write(old.answer(old.read(), Result.UNABLE_TO_COMPLY));
    assertThat(rig.calls).isEmpty();
    mme.write(mme.ulr(IMSI));
    old.write(old.answer(old.read(), Result.SUCCESS));
    assertThat(rig.reply(Answer.DONE)).isInstanceOf(Request.RoutedUlr.class);
  }

  @Test
  void anSgsnTakesThePhoneFromNoMme() {
    mme.write(mme.ulr(IMSI, 0x00f110, 1000, 0));
    old.write(old.answer(old.read(), Result.SUCCESS));
    assertThat(mme.result()).isEqualTo(Result.SUCCESS);
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void aTextThatIsAtTheOldHssAsItsRangeMovesGetsThatAnswer() {
    TestPeer centre = askForTheNumber(Digits.pack(IMSI));
    takeTheRouteOut();
    old.write(old.answer(old.read(), Result.SUCCESS).putText(Avp.USER_NAME, IMSI));
    assertThat(centre.result()).isEqualTo(Result.SUCCESS);
  }

  @Test
  void aNumberThatCameHereMeanwhileIsNotCalledUnknown() {
    TestPeer centre = askForTheNumber(Digits.NONE);
    takeTheRouteOut();
    old.write(old.answer(old.read(), Result.SUCCESS).putText(Avp.USER_NAME, IMSI));
    var stored =
        new Subscriber(
            Digits.pack(IMSI), Digits.pack(NUMBER), new byte[0], 0, 1, "default", false, List.of());
    rig.reply(
        new Answer.Found(
            new SubscriberState(
                stored, 1, List.of(), 0, false, 0, List.of(), List.of(), Activity.NONE)));
    assertThat(centre.result()).isEqualTo(Result.UNABLE_TO_DELIVER);
  }

  @Test
  void aUlaThatOutlivesItsRouteIsNotPassedOn() {
    mme.write(mme.ulr(IMSI));
    takeTheRouteOut();
    old.write(old.answer(old.read(), Result.SUCCESS));
    assertThat(mme.result()).isEqualTo(Result.UNABLE_TO_DELIVER);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/ula-outlives-its-route.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[what the nodes are asked]")
  void aUlrThatOutlivesItsRouteIsServedHere() {
    mme.write(mme.ulr(IMSI));
    takeTheRouteOut();
    old.write(old.answer(old.read(), Result.SUCCESS));
    assertThat(rig.calls)
        .extracting(ToNode.Call::request)
        .as("what the nodes are asked")
        .hasAtLeastOneElementOfType(Request.UpdateLocation.class);
  }

  @Test
  void aBarStaysOwedWhileItsRouteStands() {
    var barred =
        new Subscription(Digits.NONE, true, false, Encoder.bytesOf(Profile.DEFAULT), List.of(), 0);
    rig.deliver(1, mme, 400 * MS, new Notice.Update(barred, 0, List.of()));
    assertThat(mme.inbox).isEmpty();
    assertThat(rig.outcomes()).containsExactly(CopyOutcome.HELD);
  }

  @Test
  void aPartingCancelOf081EndsUnsentEvenOnceTheRouteIsOut() {
    takeTheRouteOut();
    rig.deliver(1, mme, 400 * MS, new Notice.Cancel(false, false, 7));
    assertThat(mme.inbox).isEmpty();
    assertThat(rig.outcomes()).containsExactly(CopyOutcome.ACCEPTED);
  }

  @Test
  void aCentreThatWaitsAtTheOldHssIsListedHere() {
    rig.announceLevel8();
    TestPeer centre = askForTheNumber(Digits.pack(IMSI));
    old.write(old.answer(old.read(), Result.ABSENT_USER));
    assertThat(centre.result()).isEqualTo(Result.ABSENT_USER);
    var waiting = new ServiceCentre(new Host(centre.host, Rig.REALM), Digits.pack(CENTRE));
    assertThat(rig.reply(Answer.DONE))
        .isEqualTo(new Request.RoutedWait(Digits.pack(IMSI), false, waiting, false));
  }

  @ParameterizedTest
  @EnumSource
  void soIsOneThatReportsAFailedText(DeliveryCause cause) {
    rig.announceLevel8();
    TestPeer centre = rig.open("smsc");
    centre.write(
        centre
            .request(Command.REPORT_SM_DELIVERY_STATUS)
            .beginGroup(Avp.USER_IDENTIFIER)
            .putText(Avp.USER_NAME, IMSI)
            .endGroup()
            .putTbcd(Avp.SC_ADDRESS, CENTRE)
            .beginGroup(Avp.SM_DELIVERY_OUTCOME)
            .beginGroup(Avp.MME_SM_DELIVERY_OUTCOME)
            .putInt32(Avp.SM_DELIVERY_CAUSE, cause.ordinal())
            .endGroup()
            .endGroup());
    old.write(old.answer(old.read(), Result.SUCCESS));
    assertThat(centre.result()).isEqualTo(Result.SUCCESS);
    assertThat(rig.calls)
        .hasSize(cause == DeliveryCause.DELIVERED ? 0 : 1)
        .allMatch(call -> call.request() instanceof Request.RoutedWait);
  }

  @Test
  void aRequestGoesToTheHssOfItsRouteThatItNames() {
    String second = "second.epc.example";
    rig.agent.reconfigure(
        Rig.settings(
            List.of(PeerRule.of(OLD, Role.HSS), PeerRule.of(second, Role.HSS), Rig.ANYONE),
            List.of(),
            List.of(Route.toHss("", "00101", "00101", List.of(OLD, second)))));
    TestPeer named = rig.open("second");
    mme.write(mme.air(IMSI).putText(Avp.DESTINATION_HOST, "Second.epc.example"));
    assertThat(named.inbox).hasSize(1);
    mme.write(mme.air(IMSI));
    assertThat(old.inbox).hasSize(1);
  }

  @Test
  void anMmeThatTheOldHssHasAcceptedGetsNoCancelThoughTheNodesCannotBeTold() {
    mme.write(mme.ulr(IMSI));
    old.write(old.answer(old.read(), Result.SUCCESS));
    mme.read();
    rig.reply(Refusal.BUSY.answer());
    rig.reply(new Answer.Mmes(List.of()));
    for (int copy = 1; copy <= 3; copy++) {
      rig.deliver(copy, mme, 400 * MS, new Notice.Cancel(false));
      rig.advance(1000 * MS);
    }
    assertThat(rig.outcomes()).hasSize(3).containsOnly(CopyOutcome.HELD);
    assertThat(mme.inbox).extracting(Message::command).doesNotContain(Command.CANCEL_LOCATION);
  }

  @Test
  void norDoesItGetOneFromAnAgentThatHasRestarted() {
    mme.write(mme.ulr(IMSI));
    old.write(old.answer(old.read(), Result.SUCCESS));
    rig.reply(Refusal.BUSY.answer());
    boolean wasAccepted = mme.inbox.stream().anyMatch(ula -> Result.orNone(ula).isSuccess());

    Rig restarted = routing();
    TestPeer again = restarted.open("mme1");
    restarted.deliver(1, again, 400 * MS, new Notice.Cancel(false));
    assertThat(wasAccepted && !again.inbox.isEmpty()).as("accepted, then cancelled").isFalse();
  }

  @Test
  void norFromAnotherAgentWhileTheReportIsUnderWay() {
    Rig other = routing();
    TestPeer sameMme = other.open("mme1");
    mme.write(mme.ulr(IMSI));
    old.write(old.answer(old.read(), Result.SUCCESS));
    boolean wasAccepted = mme.inbox.stream().anyMatch(ula -> Result.orNone(ula).isSuccess());

    other.deliver(1, sameMme, 400 * MS, new Notice.Cancel(false));
    assertThat(wasAccepted && !sameMme.inbox.isEmpty()).as("accepted, then cancelled").isFalse();
  }

  @Test
  void aNameOfTheOldHssIsSentToTheClusterUntilThatHasIt() {
    old.originHost = "front1.old.example";
    for (Answer answer : List.of(Refusal.CONFLICT.answer(), new Answer.Mmes(List.of()))) {
      register();
      assertThat(((Maintenance.ShareHsses) rig.reply(answer)).names())
          .extracting(Host::name)
          .containsExactly(old.originHost);
    }
    register();
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void aResetNeedNotReachAnMmeThatIsForgotten() {
    register();
    rig.agent.forget(Hashes.hostKey(mme.host));
    assertThat(rig.agent.migration().mmes()).isEmpty();
  }

  @Test
  void anMmeThatIsForgottenAtAnotherAgentIsForgottenHere() {
    register();
    rig.tell(new ToAgent.Retired(Hashes.hostKey(mme.host)));
    rig.advance(2000 * MS);
    assertThat(rig.agent.migration().mmes()).isEmpty();
  }

  @Test
  void aChangeHereReachesNoPhoneOfTheOldHss() {
    var update = new Notice.Update(Rig.subscription(Profile.DEFAULT), 0, List.of());
    rig.deliver(1, mme, 400 * MS, new Notice.Cancel(true));
    rig.deliver(2, mme, 400 * MS, update);
    assertThat(mme.inbox).isEmpty();
    assertThat(rig.outcomes()).containsExactly(CopyOutcome.HELD, CopyOutcome.ACCEPTED);

    takeTheRouteOut();
    rig.deliver(3, mme, 400 * MS, new Notice.Cancel(false));
    assertThat(mme.read().command()).isEqualTo(Command.CANCEL_LOCATION);
  }

  private static Rig routing() {
    return new Rig(settings(List.of(Route.toHss("", "00101", "00101", List.of(OLD)))));
  }

  private static AgentSettings settings(List<Route> routes) {
    return Rig.settings(List.of(PeerRule.of(OLD, Role.HSS), Rig.ANYONE), List.of(), routes);
  }

  private void takeTheRouteOut() {
    rig.agent.reconfigure(settings(List.of()));
  }

  /** Leaves an SRR at the old HSS, for a number that this IMSI has here. */
  private TestPeer askForTheNumber(long holder) {
    TestPeer centre = rig.open("smsc");
    centre.write(
        centre
            .request(Command.SEND_ROUTING_INFO_FOR_SM)
            .putTbcd(Avp.MSISDN, NUMBER)
            .putTbcd(Avp.SC_ADDRESS, CENTRE));
    rig.reply(new Answer.Claim(holder, 1));
    rig.reply(holder == Digits.NONE ? new Answer.Claim(holder, 1) : Refusal.BARRED.answer());
    return centre;
  }

  private void register() {
    mme.write(mme.ulr(IMSI));
    old.write(old.answer(old.read(), Result.SUCCESS));
    rig.reply(Answer.DONE);
  }
}
