package io.kestrel.state.ims;

import static io.kestrel.protocol.ImsRequest.AssignmentType.REGISTRATION;
import static io.kestrel.protocol.ImsRequest.AssignmentType.RE_REGISTRATION;
import static io.kestrel.state.ims.OneUser.FIRST;
import static io.kestrel.state.ims.OneUser.IMSI;
import static io.kestrel.state.ims.OneUser.SECOND;
import static io.kestrel.state.ims.OneUser.subscriber;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.ImsRequest.AssignmentType;
import io.kestrel.protocol.Refusal;
import io.kestrel.state.entry.Command;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No copy of a peer's write undoes a newer one. */
class LateCopiesTest {
  private final OneUser user = new OneUser();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anSnrYieldsToItsOpposite(boolean ends) {
    user.succeed(user.pur(0, "a"));
    user.waitLong();
    user.succeed(user.snr(!ends));
    user.reload();

    assertRefused(user.retransmitted().snr(ends));
    assertThat(user.data().subscriptions()).hasSize(ends ? 1 : 0);
  }

  @Test
  void aPurDoesNotReviveADeletedDocument() {
    user.succeed(user.pur(0, "a"));
    user.waitLong();
    user.succeed(user.pur(1, ""));

    assertRefused(user.retransmitted().pur(0, "a"));
    assertThat(user.data().documents()).isEmpty();
  }

  @Test
  void aCopyWithoutTheFlagIsKnownByItsKey() {
    ImsRequest.Update first = user.pur(0, "a");
    user.succeed(first);
    user.succeed(user.pur(1, ""));
    user.waitLong();
    user.reload();

    assertRefused(first);
  }

  @Test
  void aPurDoesNotReachTheNumbersNextHolder() {
    user.waitLong();
    user.put(subscriber(IMSI, Digits.pack("4488"), 0, false));

    assertRefused(user.retransmitted().pur(0, "the former holder's"));
  }

  @Test
  void aSarLeavesNewerRestorationData() {
    user.succeed(user.sar(FIRST, RE_REGISTRATION, "new"));

    assertRefused(user.retransmitted().sar(FIRST, REGISTRATION, "old"));
  }

  @Test
  void aUarForCapabilitiesDoesNotGiveTheHeirUp() {
    user.register(SECOND);

    assertRefused(
        new ImsRequest.Reassign(
            new ImsRequest.Authorize(
                user.retransmitted().user(),
                ImsRequest.AuthorizationType.REGISTRATION_AND_CAPABILITIES,
                "ims",
                false)));
    user.call(user.sar(FIRST, AssignmentType.TIMEOUT_DEREGISTRATION, ""));
    assertThat(user.scscf()).isEqualTo(SECOND);
  }

  @Test
  void aCopyPassesIfItChangesNothingOrNothingIsRecent() {
    user.succeed(user.sar(FIRST, REGISTRATION, "same"));
    user.succeed(user.retransmitted().sar(FIRST, REGISTRATION, "same"));
    user.succeed(user.retransmitted().mar(FIRST));
    user.waitLong();
    user.succeed(user.retransmitted().pur(0, "a"));
    user.succeed(user.snr(false));
    user.succeed(user.retransmitted().snr(false));

    assertThat(user.data().subscriptions()).hasSize(1);
  }

  @Test
  void theAnswerToAPprEndsNoLaterRegistration() {
    user.register(FIRST);
    user.putService("aaa://second");
    user.apply(new Command.Sweep());
    user.register(FIRST);
    var unknownUser = new ImsRequest.Unassign(IMSI, FIRST.host().key());

    user.succeed(unknownUser);
    user.answer(CopyOutcome.ACCEPTED);
    assertThat(user.scscf()).isEqualTo(FIRST);

    user.send();
    user.succeed(unknownUser);
    assertThat(user.scscf()).as("after the same answer to the next copy").isNull();
  }

  private void assertRefused(ImsRequest.ImsChange copy) {
    assertThat(user.call(copy)).isEqualTo(Refusal.OLD_COPY.answer());
  }
}
