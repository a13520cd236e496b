package io.kestrel.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.PeerReport.DeliveryCause;
import io.kestrel.protocol.Profile;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExplanationsTest {
  private static final long LATER_NANOS = 60_000_000_000L;
  private static final Step ASK = new Step.Query(Digits.NONE, Step.NO_CENTRE, false);
  private static final Step ATTACH = new Step.Register(1, Visit.USUAL);
  private static final String ABSENT = "e5550";
  private static final String FOUND = "2001 at 1";
  private static final Account FIRST =
      new Account(List.of(profile(0)), line(0), Attachment.NONE, Waiting.NONE);

  private Explanations model = new Explanations(FIRST);

  @Test
  void anOpenChangeMayBeSeenButNotUnseenOrRefused() {
    long attach = model.begin(ATTACH, 0);
    assertThat(answers(ASK, ABSENT, 0)).isTrue();
    assertThat(answers(ASK, FOUND, 0)).isTrue();
    assertThat(model.refused(attach, 0)).isFalse();
    assertThat(answers(ASK, ABSENT, 0)).isFalse();
  }

  @Test
  void aChangeInDoubtTakesEffectSoonOrNever() {
    model.inDoubt(model.begin(ATTACH, 0), 0);
    assertThat(model.mayBe(account -> account.attachment().isServedBy(1), LATER_NANOS)).isTrue();
    assertThat(answers(ASK, ABSENT, LATER_NANOS)).isTrue();
    assertThat(answers(ASK, FOUND, LATER_NANOS)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterALossOnlyAWriteThatIsStoredMayDetachABarredPhone(boolean stored) {
    assertThat(answers(ATTACH, Step.DONE, 0)).isTrue();
    assertThat(answers(new Step.Put(new Line(0, "gold", true, List.of())), Step.DONE, 0)).isTrue();
    var next = new Line(1, "gold", true, List.of());
    long put = model.begin(new Step.Put(next), 0);
    model.inDoubt(model.begin(new Step.CutOffUnlocated(next), 0), 0);
    assertThat(stored ? model.answered(put, Step.DONE, 0) : model.refused(put, 0)).isTrue();
    assertThat(model.mayBe(account -> !account.attachment().isServedBy(1), 0)).isEqualTo(stored);
  }

  @Test
  void anAlertIsDueOnceThePhoneIsBackAndNotBefore() {
    assertThat(answers(new Step.Query(Digits.NONE, 2, false), ABSENT + " stored", 0)).isTrue();
    assertThat(model.alerted(2, 0)).isFalse();
    assertThat(answers(ATTACH, Step.DONE, 0)).isTrue();
    assertThat(mayOweNoAlert(0)).isFalse();
    assertThat(model.alerted(2, 0)).isTrue();
    assertThat(mayOweNoAlert(0)).isTrue();
  }

  @Test
  void anAlertThatMayBeDueIsAllowedButNotDemanded() {
    model.inDoubt(model.begin(new Step.Query(Digits.NONE, 2, false), 0), 0);
    assertThat(answers(ATTACH, Step.DONE, LATER_NANOS)).isTrue();
    assertThat(mayOweNoAlert(LATER_NANOS)).isTrue();
    assertThat(model.alerted(2, LATER_NANOS)).isTrue();
  }

  @Test
  void aReportIsDoubtedUntilTheLatestNewsIsOld() {
    Step report = new Step.Report(0, 2, DeliveryCause.ABSENT, false);
    String believed = ABSENT + " registered";
    for (int round = 0; round < 3; round++) {
      assertThat(answers(ATTACH, Step.DONE, round * LATER_NANOS)).isTrue();
    }
    assertThat(answers(report, Step.DONE, 3 * LATER_NANOS)).isTrue();
    assertThat(mayBeUnreachable(3 * LATER_NANOS)).isFalse();
    assertThat(answers(report, Step.DONE, 4 * LATER_NANOS)).isTrue();
    assertThat(answers(ASK, believed, 4 * LATER_NANOS)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {130, 150})
  void aWaitingCentresReportHoldsNoTextsSoSoonAfterItsAlert(int seconds) {
    Step report = new Step.Report(0, 2, DeliveryCause.ABSENT, false);
    long second = LATER_NANOS / 60;
    assertThat(answers(ATTACH, Step.DONE, 0)).isTrue();
    assertThat(answers(report, Step.DONE, 100 * second)).isTrue();
    assertThat(answers(ASK, ABSENT + " registered", 100 * second)).isTrue();
    assertThat(model.alerted(2, 171 * second)).isTrue();
    long nanos = (100 + seconds) * second;
    assertThat(answers(report, Step.DONE, nanos)).isTrue();
    assertThat(model.mayBe(account -> account.waiting().held(), nanos)).isEqualTo(seconds > 140);
  }

  @Test
  void eachOpenQueryMayMissAChangeButALaterOneMayNot() {
    long early = model.begin(ASK, 0);
    long late = model.begin(ASK, 0);
    assertThat(answers(ATTACH, Step.DONE, 0)).isTrue();
    assertThat(model.answered(early, FOUND, 0)).isTrue();
    assertThat(model.answered(late, ABSENT, 0)).isTrue();
    assertThat(answers(ASK, ABSENT, 0)).isFalse();
  }

  @Test
  void anOutageThatLeavesMillionsOfStatesIsExplained() {
    long nanos = outage(20);
    assertThat(answers(ASK, "2001 at 7", nanos)).isTrue();
    assertThat(model.mayBe(account -> line(13).equals(account.line()), nanos)).isTrue();
  }

  @Test
  void theSearchWidensUntilItFindsAnOrderOrHasTriedAll() {
    model = new Explanations(FIRST, 1, 1 << 12);
    long nanos = outage(2);
    assertThat(answers(ASK, "2001 at 2", nanos)).isTrue();
    assertThat(model.mayBe(account -> line(1).equals(account.line()), nanos)).isTrue();
    assertThat(answers(ASK, FOUND, nanos)).isFalse();
  }

  @Test
  void aSearchThatRunsOutOfRoomGivesNoVerdict() {
    model = new Explanations(FIRST, 1, 8);
    long nanos = outage(2);
    assertThatThrownBy(() -> answers(ASK, "2001 at 3", nanos)).isInstanceOf(Undecided.class);
  }

  /** Each round leaves every part of the account in doubt. Returns a time when all have expired. */
  private long outage(int rounds) {
    long nanos = 0;
    for (int round = 1; round <= rounds; round++, nanos += LATER_NANOS) {
      for (Step step :
          List.of(
              new Step.Put(line(round)),
              new Step.PutProfile(profile(round)),
              new Step.Register(round, Visit.USUAL),
              new Step.Query(Digits.NONE, round % 5, false),
              new Step.Purge(round))) {
        model.inDoubt(model.begin(step, nanos), nanos);
      }
    }
    return nanos;
  }

  private static Line line(long msisdn) {
    return new Line(msisdn, "gold", false, List.of());
  }

  private static Profile profile(int version) {
    return new Profile("gold", 1000 + version, 1000, 0, true, true, 0, Profile.DEFAULT.apns());
  }

  private boolean mayBeUnreachable(long nanos) {
    return model.mayBe(account -> account.waiting().notReachable(), nanos);
  }

  private boolean mayOweNoAlert(long nanos) {
    return model.mayBe(account -> account.waiting().due() == 0, nanos);
  }

  private boolean answers(Step step, String answer, long nanos) {
    return model.answered(model.begin(step, nanos), answer, nanos);
  }
}
