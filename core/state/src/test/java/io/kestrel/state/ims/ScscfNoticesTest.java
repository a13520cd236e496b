package io.kestrel.state.ims;

import static io.kestrel.protocol.ImsRequest.AssignmentType.REGISTRATION;
import static io.kestrel.protocol.ImsRequest.AssignmentType.RE_REGISTRATION;
import static io.kestrel.state.ims.OneUser.FIRST;
import static io.kestrel.state.ims.OneUser.IMSI;
import static io.kestrel.state.ims.OneUser.NUMBER;
import static io.kestrel.state.ims.OneUser.SECOND;
import static io.kestrel.state.ims.OneUser.subscriber;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsAnswer;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.ImsRequest.AssignmentType;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Scscf;
import io.kestrel.state.entry.Command;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.Owed.Kind;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScscfNoticesTest {
  private static final Scscf SECOND_BLADE = new Scscf(FIRST.name(), SECOND.host());

  private final OneUser user = new OneUser();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newKeysReachTheScscfOfAnUnregisteredUser(boolean wasRegistered) {
    if (wasRegistered) {
      user.register(FIRST);
    }
    user.succeed(user.sar(FIRST, AssignmentType.UNREGISTERED_USER, ""));
    writeNewKeys();

    assertOwed(Kind.TERMINATION);
    assertThat(user.scscf()).isNull();
  }

  @Test
  void newKeysReachAnScscfThatHasYetToHearOfItsReplacement() {
    user.register(FIRST);
    user.succeed(user.mar(SECOND));
    user.answer(CopyOutcome.UNWRITTEN);
    writeNewKeys();
    user.answer(CopyOutcome.UNWRITTEN);

    assertHeldBack(user.mar(FIRST));
  }

  @Test
  void aRelaysAnswerIsNoSilence() {
    user.register(FIRST);
    writeNewKeys();
    failOften(CopyOutcome.UNDELIVERED);

    assertOwed(Kind.TERMINATION);
    assertHeldBack(user.mar(FIRST));
  }

  @Test
  void unlessTheScscfKeepsAskingForTheUser() {
    user.register(FIRST);
    writeNewKeys();
    for (int attempt = 0; attempt < 3; attempt++) {
      assertHeldBack(user.mar(FIRST));
      user.answer(CopyOutcome.UNDELIVERED);
    }

    user.register(FIRST);
  }

  @Test
  void anIgnoredRtrStaysOwedAndPrecedesTheNextRegistration() {
    user.register(FIRST);
    writeNewKeys();
    failOften(CopyOutcome.UNANSWERED);
    assertOwed(Kind.TERMINATION);

    user.succeed(user.mar(FIRST));
    assertHeldBack(user.sar(FIRST, REGISTRATION, "").via(OneUser.ROUTE + 2));
    user.succeed(user.sar(FIRST, REGISTRATION, ""));
    assertOwed();
  }

  @Test
  void anIgnoredPprStaysOwed() {
    user.register(FIRST);
    changeService();
    failOften(CopyOutcome.UNANSWERED);

    assertOwed(Kind.PUSH);
  }

  @Test
  void anEditThatAnEarlierPprHasCarriedIsUndoneThereToo() {
    user.register(FIRST);
    user.putService("aaa://second");
    user.apply(new Command.Sweep());
    user.answer(CopyOutcome.REFUSED);

    user.putService("aaa://mistake");
    user.answer(CopyOutcome.ACCEPTED);
    assertThat(user.owed()).isEmpty();
    user.putService("aaa://second");
    user.apply(new Command.Sweep());

    assertOwed(Kind.PUSH);
  }

  @Test
  void aRequestThatIsHeldBackHasItsRtrSentAtOnce() {
    user.register(FIRST);
    writeNewKeys();
    user.answer(CopyOutcome.UNANSWERED);

    assertHeldBack(user.mar(FIRST));
    assertThat(user.state().notices.hasCopyUpTo(Long.MAX_VALUE)).isTrue();
  }

  @Test
  void anScscfIsNotReplacedByItsOwnSecondHost() {
    user.register(FIRST);
    user.succeed(user.sar(SECOND_BLADE, RE_REGISTRATION, ""));

    assertOwed();
  }

  @Test
  void thatHostWaitsForTheRtrOfTheFirst() {
    user.register(FIRST);
    writeNewKeys();

    assertHeldBack(user.mar(SECOND_BLADE));
  }

  @ParameterizedTest
  @EnumSource(names = {"UNWRITTEN", "UNDELIVERED", "UNANSWERED"})
  void anRtrThatHasFailedGoesToTheHostThatAsks(CopyOutcome failure) {
    user.register(FIRST);
    writeNewKeys();
    user.answer(failure);
    user.reload();

    assertHeldBack(user.mar(SECOND_BLADE));
    assertOwedToSecondBlade(Kind.TERMINATION);
    user.answer(CopyOutcome.ACCEPTED);
    user.register(SECOND_BLADE);
  }

  @Test
  void soDoesOneThatARelayHasJustReturnedButNoSaaOvertakesThatCopy() {
    user.register(FIRST);
    user.waitLong();
    writeNewKeys();
    user.answerAtOnce(CopyOutcome.UNDELIVERED);

    assertHeldBack(user.mar(SECOND_BLADE));
    assertOwedToSecondBlade(Kind.TERMINATION);
    user.answerAtOnce(CopyOutcome.ACCEPTED);
    user.succeed(user.mar(SECOND_BLADE));
    assertHeldBack(user.sar(SECOND_BLADE, REGISTRATION, "").via(OneUser.ROUTE + 2));
    user.waitLong();
    user.register(SECOND_BLADE);
  }

  @Test
  void theSilencesOfHostsThatTakeTurnsAddUp() {
    user.register(FIRST);
    user.register(SECOND_BLADE);
    writeNewKeys();
    user.answer(CopyOutcome.UNWRITTEN);
    for (Scscf host : List.of(FIRST, SECOND_BLADE, FIRST)) {
      assertHeldBack(user.mar(host));
      user.answer(CopyOutcome.UNANSWERED);
    }

    user.succeed(user.mar(SECOND_BLADE));
  }

  @Test
  void theFirstHostStillWaitsForAnRtrThatHasLeftIt() {
    user.register(FIRST);
    writeNewKeys();
    user.answer(CopyOutcome.UNWRITTEN);
    assertHeldBack(user.mar(SECOND_BLADE));
    user.answer(CopyOutcome.UNWRITTEN);
    user.reload();

    assertHeldBack(user.mar(FIRST));
  }

  @Test
  void aPprGoesToTheHostThatHasSpokenLast() {
    user.register(FIRST);
    changeService();
    user.answer(CopyOutcome.UNWRITTEN);
    user.succeed(user.sar(SECOND_BLADE, RE_REGISTRATION, ""));

    assertOwedToSecondBlade(Kind.PUSH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anScscfThatGetsAUserBackHearsOfAChangeThatItHasMissed(boolean changed) {
    user.register(FIRST);
    user.succeed(user.mar(SECOND));
    user.answer(CopyOutcome.UNWRITTEN);
    if (changed) {
      changeService();
    }
    user.reload();
    user.succeed(user.mar(FIRST));

    assertThat(user.owed())
        .filteredOn(owed -> owed.target().equals(FIRST.host()))
        .hasSize(changed ? 1 : 0)
        .allMatch(owed -> owed.kind() == Kind.PUSH);
  }

  @Test
  void aSweepSkipsNobodyWhileTheTableGrows() {
    LongStream.range(0, 12).forEach(this::addAndRegister);
    changeService();
    user.putService("aaa://third");
    for (int other = 0; other < 12; other++) {
      user.state()
          .notices
          .of(IMSI + other)
          .forEach(owed -> user.state().notices.remove(owed.imsi(), owed.id()));
    }
    LongStream.range(12, 24).forEach(this::addAndRegister);
    for (user.reload(); user.state().isSweeping(); user.reload()) {
      user.apply(new Command.Sweep());
    }

    assertThat(LongStream.range(0, 12))
        .allMatch(other -> user.state().notices.of(IMSI + other).size() == 1);
  }

  @Test
  void anRtrNamesNoNumberThatMayHaveAnotherSim() {
    user.register(FIRST);
    user.put(subscriber(IMSI, Digits.NONE, 0, false));

    assertThat(((Notice.Termination) user.notices().getFirst()).identities().publicIdentities())
        .containsExactly("sip:001010000000001@ims");
  }

  @Test
  void afterANewNumberOnlyAFirstRegistrationPasses() {
    user.register(FIRST);
    user.put(subscriber(IMSI, Digits.pack("4488"), 0, false));
    user.answer(CopyOutcome.ACCEPTED);
    user.succeed(user.mar(FIRST));
    user.reload();

    assertThat(user.call(user.sar(FIRST, RE_REGISTRATION, "")))
        .isEqualTo(ImsAnswer.Outcome.ERROR_IN_ASSIGNMENT_TYPE.answer());
    user.register(FIRST);
    user.succeed(user.sar(FIRST, RE_REGISTRATION, ""));
  }

  private void addAndRegister(long other) {
    user.put(subscriber(IMSI + other, NUMBER + other, 0, false));
    user.succeed(OneUser.sar(user.user(IMSI + other), FIRST, REGISTRATION, ""));
  }

  private void changeService() {
    user.putService("aaa://second");
    user.apply(new Command.Sweep());
  }

  private void writeNewKeys() {
    user.put(subscriber(IMSI, NUMBER, 1, false));
  }

  private void failOften(CopyOutcome outcome) {
    for (int copy = 0; copy < 20; copy++) {
      user.answer(outcome);
    }
    user.reload();
  }

  private void assertOwed(Kind... kinds) {
    assertThat(user.owed()).extracting(Owed::kind).containsExactly(kinds);
  }

  private void assertOwedToSecondBlade(Kind kind) {
    assertOwed(kind);
    assertThat(user.owed().getFirst().target()).isEqualTo(SECOND_BLADE.host());
  }

  private void assertHeldBack(ImsRequest.FromScscf request) {
    assertThat(user.call(request)).isEqualTo(Refusal.NOTICE_IN_FLIGHT.answer());
  }
}
