package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One AIR goes through the home shard and the next one directly. Site 1 answers both. */
class VectorOrderTest {
  private static final long IMSI = 11;
  private static final int IND = 10;

  private final Rig rig = new Rig();
  private final Rig.Shard home = rig.serving(0);
  private final Rig.Shard away = rig.serving(1);
  private final List<Long> seqs = new ArrayList<>();

  @BeforeEach
  void askAtHome() {
    ask(IMSI);
    home.host(1, Readiness.RECOVERING);
  }

  @Test
  void overtakenVectorsAreAskedForAgain() {
    ask(IMSI);
    away.answer(vectors(IND, 8));
    rig.run(20);
    home.answer(vectors(IND, 7));
    away.answer(vectors(IND, 9));
    assertThat(seqs).containsExactly(8L, 9L);
  }

  @Test
  void soAreThoseThatADetourOvertakes() {
    ask(IMSI);
    home.answer(vectors(IND, 8));
    rig.run(20);
    away.answer(vectors(IND, 7));
    away.answer(vectors(IND, 9));
    assertThat(seqs).containsExactly(8L, 9L);
  }

  @Test
  void soIsOurOwnSitesStepOfAWalk() {
    ask(IMSI);
    away.answer(vectors(30, 8));
    home.answer(new Answer.Vectors(new byte[0], 0, 0, 0, 0, 30, 7));
    assertThat(seqs).containsExactly(8L);
  }

  @Test
  void aLaneThatStaysLowerIsNotAskedForEver() {
    ask(IMSI);
    away.answer(vectors(IND, 8));
    home.answer(vectors(IND, 3));
    away.answer(vectors(IND, 4));
    assertThat(seqs).containsExactly(8L, 4L);
  }

  @ParameterizedTest
  @CsvSource({"12, 10, 8", "11, 11, 8", "11, 10, 6"})
  void anotherCardAnotherIndOrAnEarlierSeqOvertakesNothing(long imsi, int ind, long seq) {
    ask(imsi);
    away.answer(vectors(ind, seq));
    home.answer(vectors(IND, 7));
    assertThat(seqs).containsExactly(seq, 7L);
  }

  private void ask(long imsi) {
    rig.client.call(
        new Request.Authenticate(imsi, 1, 0, 1, 0, new byte[0]),
        rig.nowNanos,
        answer -> seqs.add(((Answer.Vectors) answer).firstSeq()));
  }

  private static Answer vectors(int ind, long seq) {
    return new Answer.Vectors(new byte[0], 0, 0, 0, 1, ind, seq);
  }
}
