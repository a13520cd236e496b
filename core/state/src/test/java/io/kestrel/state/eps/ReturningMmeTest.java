package io.kestrel.state.eps;

import static io.kestrel.state.eps.Phones.FIRST;
import static io.kestrel.state.eps.Phones.SECOND;
import static io.kestrel.state.eps.Phones.imsi;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A phone leaves an MME, returns by route 2 and leaves again, all within the life of a ULA. */
class ReturningMmeTest {
  private final Phones phones = new Phones();

  @ParameterizedTest
  @CsvSource({"2, false", "4, true"})
  void itsCancelIsRepeatedIfItsFirstUlaWentAnotherWay(long firstRoute, boolean repeated) {
    phones.add(1);
    var mme = new ServingNode(FIRST, Digits.NONE);
    assertThat(
            phones.call(
                new Request.UpdateLocation(imsi(1), mme, Hashes.mix(7), firstRoute, false, 0, 0)))
        .isEqualTo(Answer.DONE);
    phones.registerAtOnce(1, SECOND, 0);
    phones.answer(1, CopyOutcome.UNWRITTEN);
    phones.registerAtOnce(1, FIRST, 0);
    phones.answer(1, CopyOutcome.ACCEPTED);

    phones.registerAtOnce(1, SECOND, 0);
    phones.answer(1, CopyOutcome.ACCEPTED);

    assertThat(phones.targets(1).contains(FIRST)).isEqualTo(repeated);
  }
}
