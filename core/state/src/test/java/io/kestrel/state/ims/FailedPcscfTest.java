package io.kestrel.state.ims;

import static io.kestrel.state.ims.OneUser.FIRST;
import static io.kestrel.state.ims.OneUser.IMSI;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Level;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsAnswer;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.ImsRequest.AssignmentType;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.TariffFeatures;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FailedPcscfTest {
  private static final Host MME = new Host("mme", "epc");

  private final OneUser user = new OneUser();

  @ParameterizedTest
  @EnumSource(names = {"UNWRITTEN", "UNANSWERED", "UNDELIVERED"})
  void itsRestorationIsOwedUntilTheMmeAccepts(CopyOutcome failure) {
    assertThat(reportFailure().mme()).as("the agent sends none itself").isNull();
    user.answer(failure);
    user.reload();
    assertUpdate(true);

    user.answer(CopyOutcome.ACCEPTED);
    assertThat(user.owed()).isEmpty();
  }

  @Test
  void aLaterChangeKeepsIt() {
    reportFailure();
    user.answer(CopyOutcome.UNWRITTEN);
    user.succeed(new ImsRequest.SetStnSr(user.user(), false, Digits.pack("99")));
    assertUpdate(true);
  }

  @Test
  void aPhoneThatHasRegisteredAgainIsLeftAlone() {
    reportFailure();
    user.answer(CopyOutcome.UNANSWERED);
    user.register(FIRST);
    assertUpdate(false);
  }

  @Test
  void itFollowsThePhoneToAnotherMme() {
    reportFailure();
    user.answer(CopyOutcome.UNWRITTEN);
    attach(user, new Host("other", "epc"));
    assertThat(user.notices())
        .as("the new MME's restoration")
        .anyMatch(notice -> notice instanceof Notice.Update update && update.restoresPcscf());
  }

  @Test
  void butNotToAnAttachWhichBringsANewPcscf() {
    reportFailure();
    user.answer(CopyOutcome.UNWRITTEN);
    attach(user, new Host("other", "epc"), Request.UpdateLocation.ATTACH);
    assertThat(user.notices()).containsExactly(new Notice.Cancel(false));
  }

  @Test
  void beforeFinalizingTheAgentSendsIt() {
    var earlier = new OneUser(Level.V9);
    assertThat(reportFailure(earlier).mme()).isEqualTo(MME);
    assertThat(earlier.owed()).isEmpty();
  }

  private ImsAnswer reportFailure() {
    return reportFailure(user);
  }

  private static ImsAnswer reportFailure(OneUser user) {
    attach(user, MME);
    user.register(FIRST);
    user.waitLong();
    var restoration = new ImsRequest.Restoration(true, false, true, new byte[0]);
    return (ImsAnswer)
        user.call(
            new ImsRequest.Assign(
                user.user(),
                0,
                FIRST,
                false,
                AssignmentType.UNREGISTERED_USER,
                false,
                restoration,
                OneUser.ROUTE));
  }

  private static void attach(OneUser user, Host host) {
    attach(user, host, 0);
  }

  private static void attach(OneUser user, Host host, int flags) {
    var mme =
        new ServingNode(host, Digits.NONE, TariffFeatures.PCSCF_RESTORATION, ServingNode.NO_PLMN);
    user.succeed(new Request.UpdateLocation(IMSI, mme, host.key(), OneUser.ROUTE, false, 0, flags));
  }

  private void assertUpdate(boolean restores) {
    assertThat(user.notices())
        .singleElement()
        .isInstanceOfSatisfying(
            Notice.Update.class,
            update -> {
              assertThat(update.restoresPcscf()).isEqualTo(restores);
              assertThat(update.withdrawn()).as("DSR-Flags").isZero();
            });
  }
}
