package io.kestrel.check;

import static io.kestrel.check.Event.ABSENT;
import static io.kestrel.check.Outcome.IN_DOUBT;
import static io.kestrel.check.Outcome.REFUSED;
import static io.kestrel.check.Outcome.SUCCESS;
import static io.kestrel.check.Outcome.USER_UNKNOWN;
import static io.kestrel.check.Procedure.AUTHENTICATE;
import static io.kestrel.check.Procedure.CREATE;
import static io.kestrel.check.Procedure.DELETE;
import static io.kestrel.check.Procedure.GIVE_NUMBER;
import static io.kestrel.check.Procedure.PURGE;
import static io.kestrel.check.Procedure.QUERY;
import static io.kestrel.check.Procedure.QUERY_NUMBER;
import static io.kestrel.check.Procedure.REGISTER;
import static io.kestrel.check.Procedure.RELEASE_NUMBER;
import static io.kestrel.check.Promise.BUSY_HAS_NO_EFFECT;
import static io.kestrel.check.Promise.LATEST_REGISTRATION;
import static io.kestrel.check.Promise.NO_TAKE_BACK;
import static io.kestrel.check.Promise.ONE_HOLDER;
import static io.kestrel.check.Promise.PROVISIONING_KEPT;
import static io.kestrel.check.Promise.REGISTERED_IS_NOT_CANCELLED;
import static io.kestrel.check.Promise.REPLACED_IS_CANCELLED;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RegistrationCheckTest {
  private final Story story = new Story();

  @Test
  void anOrdinaryMovePasses() {
    story.query(ABSENT).register(1).query(1).register(2).cancel(1).cancel(1).query(2).quiet();
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void findsAStaleQuery() {
    assertThat(story.register(1).register(2).query(1).broken())
        .containsExactly(LATEST_REGISTRATION);
  }

  @Test
  void findsALostRegistration() {
    assertThat(story.register(1).query(ABSENT).broken()).containsExactly(LATEST_REGISTRATION);
  }

  @Test
  void aSlowQueryMaySeeTheOldMme() {
    long slow = story.register(1).send(QUERY, 0);
    assertThat(story.register(2).register(3).end(slow, SUCCESS, 1).broken()).isEmpty();
  }

  @Test
  void aQueryMayNotGoBackOnceAnotherSawTheNewMme() {
    story.register(1).send(REGISTER, 2);
    assertThat(story.query(1).query(2).broken()).isEmpty();
    assertThat(story.query(1).broken()).containsExactly(LATEST_REGISTRATION);
  }

  @Test
  void eitherRacerMayWinButOnlyOne() {
    long first = story.send(REGISTER, 1);
    assertThat(story.register(2).end(first, SUCCESS).query(2).broken()).isEmpty();
    assertThat(story.query(1).broken()).containsExactly(LATEST_REGISTRATION);
  }

  @Test
  void aChangeInDoubtMayTakeEffectLater() {
    story.register(1).call(REGISTER, 2, IN_DOUBT).query(1).waitSeconds(5).query(2).cancel(1);
    assertThat(story.quiet().broken()).isEmpty();
  }

  @Test
  void findsABusyChangeThatTookEffect() {
    assertThat(story.register(1).call(REGISTER, 2, REFUSED).query(2).broken())
        .containsExactly(BUSY_HAS_NO_EFFECT);
  }

  @Test
  void findsAChangeThatWasSeenBeforeItsRefusal() {
    long update = story.send(REGISTER, 2);
    assertThat(story.query(2).end(update, REFUSED).broken()).containsExactly(BUSY_HAS_NO_EFFECT);
  }

  @Test
  void findsAStraggler() {
    assertThat(story.call(REGISTER, 1, IN_DOUBT).waitSeconds(1).register(2).query(1).broken())
        .containsExactly(NO_TAKE_BACK);
  }

  @Test
  void findsARetransmissionThatTakesASubscriberBack() {
    long slow = story.send(REGISTER, 1);
    assertThat(story.waitSeconds(1).register(2).query(1).end(slow, SUCCESS).broken())
        .containsExactly(NO_TAKE_BACK);
  }

  @Test
  void aUlrInDoubtThatAJumpDelaysTakesEffectLateButOnlyOnce() {
    story.end(story.send(REGISTER, 1), IN_DOUBT).waitSeconds(1).register(2).query(2);
    var checker = new Checker(Story.CONDITIONS);
    var doubted = (Event.Sent) story.events.removeFirst();
    checker.accept(doubted);
    checker.keep(doubted);
    assertThat(story.broken(checker)).isEmpty();
    checker.allowDelay(doubted, 5_000_000_000L);
    story.events.clear();
    assertThat(story.query(1).broken(checker)).isEmpty();
    story.events.clear();
    assertThat(story.register(2).query(2).query(1).broken(checker)).isNotEmpty();
  }

  @Test
  void aRequestThatItsOwnClientHeldUpIsNoStraggler() {
    long slow = story.send(REGISTER, 1);
    assertThat(story.stallSeconds(1).register(2).end(slow, SUCCESS).query(1).broken()).isEmpty();
  }

  @Test
  void aStallExcusesNoRequestThatWasSentAfterIt() {
    long slow = story.stallSeconds(1).send(REGISTER, 1);
    assertThat(story.waitSeconds(1).register(2).end(slow, SUCCESS).query(1).broken()).isNotEmpty();
  }

  @Test
  void anUpdateThatWasGivenUpMayTakeEffectAfterItsMmesCancel() {
    story.call(REGISTER, 1, IN_DOUBT).register(1).register(2).cancel(1).cancel(2);
    assertThat(story.waitSeconds(5).query(1).quiet().broken()).isEmpty();
  }

  @Test
  void findsAMissingCancel() {
    assertThat(story.register(1).register(2).quiet().broken())
        .containsExactly(REPLACED_IS_CANCELLED);
  }

  @Test
  void findsACancelThatOvertookItsUla() {
    long first = story.send(REGISTER, 1);
    assertThat(story.register(2).cancel(1).end(first, SUCCESS).quiet().broken())
        .containsExactly(REPLACED_IS_CANCELLED);
  }

  @Test
  void findsALateCancelAtTheWinner() {
    assertThat(story.register(1).register(2).register(1).cancel(2).cancel(1).quiet().broken())
        .containsExactly(REGISTERED_IS_NOT_CANCELLED);
  }

  @Test
  void anMmeWhoseLastUpdateFailedMayBeLeftCancelled() {
    story.register(1).register(2).call(REGISTER, 1, IN_DOUBT).cancel(1).cancel(2);
    assertThat(story.waitSeconds(5).query(1).quiet().broken()).isEmpty();
  }

  @Test
  void theLastQueryDecidesAChangeInDoubt() {
    story.register(1).call(REGISTER, 2, IN_DOUBT).cancel(1).waitSeconds(5).query(1).quiet();
    assertThat(story.broken()).containsExactly(REGISTERED_IS_NOT_CANCELLED);
  }

  @Test
  void onlyTheServingMmeCanPurge() {
    story.register(1).register(2).call(PURGE, 1, SUCCESS);
    assertThat(story.query(2).call(PURGE, 2, SUCCESS).query(ABSENT).broken()).isEmpty();
    assertThat(story.register(1).call(PURGE, 2, SUCCESS).query(ABSENT).broken())
        .containsExactly(LATEST_REGISTRATION);
  }

  @Test
  void aPurgeInDoubtMayUndoOnlyARegistrationThatFollowsItClosely() {
    story.register(1).call(PURGE, 1, IN_DOUBT).register(1);
    assertThat(story.waitSeconds(5).query(ABSENT).quiet().broken()).isEmpty();
    Story later = new Story().register(1).call(PURGE, 1, IN_DOUBT).waitSeconds(5).register(1);
    assertThat(later.waitSeconds(5).query(ABSENT).quiet().broken())
        .containsExactly(REPLACED_IS_CANCELLED);
  }

  @Test
  void aPurgeThatWasAnsweredExcusesNoMissingCancel() {
    story.register(1).call(PURGE, 1, SUCCESS).register(1).register(2);
    assertThat(story.quiet().broken()).containsExactly(REPLACED_IS_CANCELLED);
  }

  @Test
  void aBusyAnswerExcusesNoCancelOfTheRegisteredMme() {
    story.register(1).call(REGISTER, 1, Outcome.REFUSED).cancel(1);
    assertThat(story.quiet().broken()).containsExactly(Promise.REGISTERED_IS_NOT_CANCELLED);
  }

  @Test
  void findsALostPurge() {
    assertThat(story.register(1).call(PURGE, 1, SUCCESS).query(1).broken())
        .containsExactly(LATEST_REGISTRATION);
  }

  @Test
  void onlyADeletedSubscriberIsUnknown() {
    story.call(DELETE, 0, SUCCESS).call(AUTHENTICATE, 1, USER_UNKNOWN).call(CREATE, 0, SUCCESS);
    assertThat(story.broken()).isEmpty();
    assertThat(story.call(AUTHENTICATE, 1, USER_UNKNOWN).broken())
        .containsExactly(PROVISIONING_KEPT);
  }

  @Test
  void findsAnUnknownUserThatWasNeverDeleted() {
    assertThat(story.call(AUTHENTICATE, 1, USER_UNKNOWN).broken())
        .containsExactly(PROVISIONING_KEPT);
  }

  @Test
  void findsALostDeletion() {
    assertThat(story.call(DELETE, 0, SUCCESS).register(1).broken())
        .containsExactly(PROVISIONING_KEPT);
  }

  @Test
  void aUsedClusterMayStartAnywhereButNotMoveByItself() {
    var used = new Conditions(new Range(0, 1), Conditions.Start.USED, 0, 0, false, 0, false);
    assertThat(story.cancel(7).query(9).query(9).broken(used)).isEmpty();
    assertThat(story.query(8).broken(used)).containsExactly(LATEST_REGISTRATION);
  }

  @Test
  void aNumberMovesOnlyOnceItIsFree() {
    story.call(GIVE_NUMBER, 1, REFUSED).call(RELEASE_NUMBER, 0, SUCCESS);
    story.call(QUERY_NUMBER, 0, USER_UNKNOWN).call(GIVE_NUMBER, 1, SUCCESS);
    assertThat(story.end(story.send(QUERY_NUMBER, 0), SUCCESS, 1).broken()).isEmpty();
    assertThat(story.call(GIVE_NUMBER, 2, SUCCESS).broken()).containsExactly(ONE_HOLDER);
  }

  @Test
  void findsANumberAtItsOldHolder() {
    story.call(RELEASE_NUMBER, 0, SUCCESS).call(GIVE_NUMBER, 1, SUCCESS);
    assertThat(story.end(story.send(QUERY_NUMBER, 0), SUCCESS, 0).broken())
        .containsExactly(ONE_HOLDER);
  }
}
