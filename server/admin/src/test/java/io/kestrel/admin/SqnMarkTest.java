package io.kestrel.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.admin.cluster.SqnMark;
import io.kestrel.aka.Sqn;
import io.kestrel.api.Fields;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Subscriber;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SqnMarkTest {
  private static final SqnMark OURS = new SqnMark(500);
  private static final Subscriber STORED =
      new Subscriber(1, 0, new byte[0], 0, 278_529, "default", false, List.of());

  @Test
  void aShownSqnIsABoundAndIsKnownAfterLaterEpochs() {
    assertThat(OURS.putOn(STORED).seq()).isGreaterThan(STORED.seq());
    assertThat(OURS.wasShown(shown(OURS, STORED), STORED)).isTrue();
    assertThat(OURS.wasShown(shown(OURS, STORED), STORED.withSeq(9_000_001))).isTrue();
  }

  @Test
  void itIsKnownAfterADeletionButNotWhereTheRowWasLost() {
    Subscriber back = OURS.putOn(STORED);
    assertThat(OURS.toAdd(back, shown(OURS, STORED), new Answer.Missing(2, STORED.seq())).seq())
        .isZero();
    assertThat(OURS.toAdd(back, shown(OURS, STORED), new Answer.Missing(0))).isSameAs(back);
  }

  @Test
  void anyOtherSqnIsReal() {
    long shown = shown(OURS, STORED);
    assertThat(
            List.of(
                Fields.sqnOf(OURS.bits()),
                shown - 32,
                shown - 1,
                shown + 1,
                shown(new SqnMark(499), STORED),
                shown(
                    OURS,
                    new Subscriber(
                        2, 0, new byte[0], 0, STORED.seq(), "default", false, List.of())),
                shown(OURS, STORED.withSeq(9_000_001))))
        .noneMatch(sqn -> OURS.wasShown(sqn, STORED));
  }

  @Test
  void anSqnBelowEveryBoundIsRealEvenIfItHasTheMark() {
    assertThat(OURS.wasShown(shown(OURS, STORED) - (1 << 21), STORED)).isFalse();
  }

  /** One with the mark may have been shown: journal/bugs/real-sqn-taken-for-a-bound.md. */
  @Test
  void oneOfTwoMillionOlderSqnsIsTakenForABoundAndItIsOnTheLastInd() {
    Subscriber older = STORED.withSeq(9_000_001);
    long shown = shown(OURS, older);
    assertThat(LongStream.range(shown - (1 << 21), shown).filter(sqn -> OURS.wasShown(sqn, older)))
        .map(Sqn::ind)
        .containsExactly(31);
  }

  @Test
  void aBoundBeyondTheRangeIsKnownWhenItComesBack() {
    Subscriber nearTop = STORED.withSeq(Sqn.MAX_SEQ - 10);
    assertThat(OURS.wasShown(shown(OURS, nearTop), nearTop)).isTrue();
  }

  private static long shown(SqnMark mark, Subscriber stored) {
    return Fields.sqnOf(mark.putOn(stored).seq());
  }
}
