package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Refusal;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class CallsTest {
  @Test
  void aLinkThatIsAboutToCloseTakesOnlySmallAnswers() {
    Answer large = new Answer.Mmes(Collections.nCopies(200, new Host("mme", "example")));

    assertThat(Calls.fitting(large, false)).isSameAs(large);
    assertThat(Calls.fitting(large, true)).isEqualTo(Refusal.FATE_UNKNOWN.answer());
    assertThat(Calls.fitting(Answer.DONE, true)).isSameAs(Answer.DONE);
  }
}
