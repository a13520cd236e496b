package io.kestrel.check;

import static io.kestrel.check.Procedure.AUTHENTICATE;
import static io.kestrel.check.Procedure.RESYNCHRONISE;
import static io.kestrel.check.Promise.AUTHENTICATES_IN_SPLIT;
import static io.kestrel.check.Promise.FRESH_VECTOR;
import static io.kestrel.check.Promise.HELD_VECTOR;
import static io.kestrel.check.Promise.RESYNCHRONISATION;
import static io.kestrel.check.Promise.RIGHT_ANSWER;
import static io.kestrel.check.Promise.UNIQUE_SQN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VectorCheckTest {
  private final Story story = new Story();

  @Test
  void oneSeqMayBeUsedOnTwoInds() {
    assertThat(story.fetch(1, 0, 1, 2).fetch(2, 10, 1, 2).fetch(1, 0, 3).broken()).isEmpty();
  }

  @Test
  void findsARepeatLongAfterwards() {
    story.fetch(1, 0, 1, 2, 3).waitSeconds(600).fetch(1, 0, 9).fetch(1, 0, 2);
    assertThat(story.broken()).containsExactly(UNIQUE_SQN);
  }

  @Test
  void answersMayCrossButNotOverlap() {
    long first = story.send(AUTHENTICATE, 1);
    long second = story.send(AUTHENTICATE, 1);
    assertThat(story.fetch(1, 0, 5, 6).vectors(first, 0, 1, 2).broken()).isEmpty();
    assertThat(story.vectors(second, 0, 2, 3).broken()).containsExactly(UNIQUE_SQN);
  }

  @Test
  void findsAForgedVector() {
    story.events.add(new Event.Vectors(1, story.send(AUTHENTICATE, 1), new long[] {Sims.FORGED}));
    assertThat(story.broken()).containsExactly(RIGHT_ANSWER);
  }

  @Test
  void spareIndsAreForResynchronisation() {
    assertThat(story.vectors(story.send(RESYNCHRONISE, 1), 30, 1).broken()).isEmpty();
    assertThat(story.fetch(1, 30, 2).broken()).containsExactly(UNIQUE_SQN);
  }

  @Test
  void anIsolatedSiteKeepsToItsSlice() {
    assertThat(story.fetch(1, 10, 1).broken()).isEmpty();
    assertThat(story.mark(Fault.ISOLATED, 0).fetch(1, 10, 2).broken()).containsExactly(UNIQUE_SQN);
  }

  @Test
  void findsAVectorBeyondDelta() {
    story.fetch(1, 0, 1 << 29).challenge(1 << 29, 0, Freshness.TOO_FAR_AHEAD, false);
    assertThat(story.broken()).containsExactly(FRESH_VECTOR);
  }

  @Test
  void aMovedSimMayRefuseAllButTheAnswerToItsResynchronisation() {
    story.moveSim().fetch(1, 0, 1).challenge(1, 0, Freshness.OVERTAKEN, false);
    assertThat(story.broken()).isEmpty();
    story.vectors(story.send(RESYNCHRONISE, 1), 0, 2, 3).challenge(2, 0, Freshness.OVERTAKEN, true);
    assertThat(story.broken()).containsExactly(RESYNCHRONISATION);
  }

  @Test
  void theFourthOtherMmeMayNotTakeAnInd() {
    story.fetch(1, 0, 1).fetch(2, 1, 2).fetch(3, 2, 3).fetch(4, 3, 4).fetch(5, 0, 5);
    assertThat(story.broken()).containsExactly(HELD_VECTOR);
  }

  @Test
  void theFifthOtherMmeMayTakeAnIndEvenIfOneFetchedUnseen() {
    story.fetch(1, 0, 1).fetch(2, 1, 2).fetch(3, 2, 3).fetch(4, 3, 4);
    story.call(AUTHENTICATE, 5, Outcome.IN_DOUBT).fetch(6, 0, 6);
    assertThat(story.challenge(1, 0, Freshness.OVERTAKEN, false).broken()).isEmpty();
  }

  @Test
  void besideAnHlrTheFourthMayAndTheLastIndIsNotOurs() {
    var hlr = new Conditions(new Range(0, 1), Conditions.Start.NEW, 0, 0, true, 0, true);
    story.fetch(1, 0, 1).fetch(2, 1, 2).fetch(3, 2, 3).fetch(4, 3, 4).fetch(5, 0, 5);
    Story third = new Story().fetch(1, 0, 1).fetch(2, 1, 2).fetch(3, 2, 3).fetch(4, 0, 4);

    assertThat(story.broken()).containsExactly(HELD_VECTOR);
    assertThat(story.broken(hlr)).isEmpty();
    assertThat(third.broken(hlr)).containsExactly(HELD_VECTOR);
    assertThat(new Story().fetch(1, 4, 1).broken(hlr)).containsExactly(UNIQUE_SQN);
  }

  @Test
  void anAirThatAnotherSiteAnsweredMayHaveTakenAnIndHereToo() {
    story.fetch(1, 0, 1).fetch(2, 1, 2).fetch(3, 2, 3).fetch(4, 3, 4);
    assertThat(story.fetch(5, 10, 1).fetch(6, 0, 6).broken()).isEmpty();
  }

  /** Its agent tried site 0 while its own node was silent, and then turned back to that one. */
  @ParameterizedTest
  @CsvSource({"200, 40, true", "100, 40, false", "200, 0, false"})
  void soMayAQuickOneThatMetAStallOfItsSite(int stallMillis, int tookMillis, boolean counts) {
    long stalled = story.send(AUTHENTICATE, 4, 1);
    long quick = story.waitMillis(stallMillis).send(AUTHENTICATE, 5, 1);
    story.waitMillis(tookMillis).vectors(stalled, 10, 1).vectors(quick, 11, 2);
    story.fetch(1, 0, 1).fetch(2, 1, 2).fetch(3, 2, 3).fetch(6, 0, 6);
    assertThat(story.broken(Story.UNDER_LOAD).isEmpty()).isEqualTo(counts);
  }

  /** MME 1 holds the vector, MMEs 2 to 4 are seen after it, and MME 6 gets its IND. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "6, false", "5, true"})
  void slowAirsCountOnlyForAnMmeThatIsNotCountedYet(int slowMme, boolean counts) {
    story.fetch(1, 0, 1).fetch(2, 1, 2).fetch(3, 2, 3).fetch(4, 3, 4);
    for (int seq = 1; seq <= 5; seq++) {
      long slow = story.send(AUTHENTICATE, slowMme, 1);
      story.waitMillis(300).vectors(slow, 10, seq);
    }
    assertThat(story.fetch(6, 0, 100).broken(Story.UNDER_LOAD).isEmpty()).isEqualTo(counts);
  }

  @Test
  void andNotAtTheSiteThatAnsweredThem() {
    long slow = story.send(AUTHENTICATE, 5);
    story.waitMillis(300).vectors(slow, 4, 1);
    story.fetch(1, 0, 2).fetch(2, 1, 3).fetch(3, 2, 4).fetch(4, 3, 5).fetch(6, 0, 100);
    assertThat(story.broken(Story.UNDER_LOAD)).containsExactly(HELD_VECTOR);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "4, true"})
  void norBeyondTheGapInThatSitesSeqs(int gap, boolean excused) {
    story.fetch(1, 0, 1);
    for (int mme = 10; mme < 20; mme++) {
      story.call(AUTHENTICATE, mme, Outcome.IN_DOUBT);
    }
    assertThat(story.fetch(2, 0, 2 + gap).broken().isEmpty()).isEqualTo(excused);
  }

  @Test
  void norLongBeforeTheHeldVector() {
    for (int mme = 10; mme < 20; mme++) {
      story.call(AUTHENTICATE, mme, Outcome.IN_DOUBT);
    }
    story.waitSeconds(60).fetch(1, 0, 1).call(AUTHENTICATE, 3, Outcome.IN_DOUBT).fetch(2, 0, 100);
    assertThat(story.broken()).containsExactly(HELD_VECTOR);
  }

  @Test
  void racingMmesMayNotShareAnInd() {
    long first = story.send(AUTHENTICATE, 1);
    assertThat(story.fetch(2, 0, 2).vectors(first, 0, 1).broken()).containsExactly(HELD_VECTOR);
  }

  @Test
  void oneRestartExcusesNothing() {
    story.fetch(1, 0, 1).mark(Fault.DISK_LOST, 0).fetch(2, 0, 20_000);
    assertThat(story.broken()).containsExactly(HELD_VECTOR);
  }

  @Test
  void twoRestartsExcuseOnlyAnAssignmentThatWasNotOnDisk() {
    story.fetch(1, 0, 1).waitSeconds(10).fetch(2, 1, 2);
    story.mark(Fault.NODE_STOPPED, 0).waitSeconds(10).mark(Fault.NODE_STOPPED, 0);
    assertThat(story.fetch(3, 1, 40_000).broken()).isEmpty();
    assertThat(story.fetch(4, 0, 40_001).broken()).containsExactly(HELD_VECTOR);
  }

  @Test
  void oneLostTableExcusesOnlyTheFifthOtherMmeInAll() {
    SlotLosses losses = (_, _, _, _) -> SlotLosses.Loss.ONE_TABLE;
    story.fetch(1, 0, 1).fetch(2, 1, 2).fetch(3, 4, 40_000).fetch(4, 3, 40_001);
    Story early = new Story().fetch(1, 0, 1).fetch(2, 1, 2).fetch(3, 4, 40_000).fetch(4, 1, 40_001);
    story.fetch(5, 2, 40_002).fetch(6, 1, 40_003);
    assertThat(story.broken(new Checker(Story.CONDITIONS, losses))).isEmpty();
    assertThat(early.broken(new Checker(Story.CONDITIONS, losses))).containsExactly(HELD_VECTOR);
  }

  @ParameterizedTest
  @CsvSource({"5, 4181, 1", "5, 3002, 1", "5, 0, 1", "4, 3004, 1", "5, 3004, 1", "5, 3004, 6"})
  void aQueueExcusesNoRefusalInASplit(int slowAnswers, int code, int refusals) {
    queueInASplit(slowAnswers);
    IntStream.range(0, refusals).forEach(_ -> refuse(code));
    assertThat(story.quiet().broken(Story.UNDER_LOAD)).containsExactly(AUTHENTICATES_IN_SPLIT);
  }

  private void queueInASplit(int slowAnswers) {
    story.mark(Fault.SPLIT, 0);
    for (int seq = 1; seq <= slowAnswers; seq++) {
      long slow = story.send(AUTHENTICATE, 1);
      story.waitSeconds(1).vectors(slow, 0, seq);
    }
  }

  private void refuse(int code) {
    story.end(story.send(AUTHENTICATE, 1), Outcome.IN_DOUBT, code);
  }

  @Test
  void ordinaryWaitsUnderLoadExcuseNoSharedInd() {
    for (int seq = 1; seq <= 5; seq++) {
      long call = story.send(AUTHENTICATE, 1);
      story.waitMillis(20).vectors(call, 0, seq);
    }
    assertThat(story.fetch(2, 0, 6).broken(Story.UNDER_LOAD)).containsExactly(HELD_VECTOR);
  }

  @Test
  void aServingSiteMustAuthenticateInASplit() {
    story.mark(Fault.NODE_STOPPED, 0).mark(Fault.SPLIT, 0).call(AUTHENTICATE, 1, Outcome.REFUSED);
    assertThat(story.mark(Fault.HEALED, 0).broken()).isEmpty();
    story.mark(Fault.SERVING, 0).mark(Fault.SPLIT, 0).call(AUTHENTICATE, 1, Outcome.REFUSED);
    assertThat(story.mark(Fault.HEALED, 0).broken()).containsExactly(AUTHENTICATES_IN_SPLIT);
  }
}
