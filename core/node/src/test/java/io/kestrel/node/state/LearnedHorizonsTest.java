package io.kestrel.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Timings;
import org.junit.jupiter.api.Test;

/** A replica learns from the log which entries are 70 s old, but not from one request's date. */
class LearnedHorizonsTest {
  private static final Horizons DATED = new Horizons(278, false, 278, 76);
  private static final Request.UpdateLocation ULR =
      new Request.UpdateLocation(
          1, new ServingNode(new Host("mme.example", "example"), Digits.NONE), 2, 3, false, 0, 0);

  private final Timeline timeline = new Timeline(Timings.DEFAULT);

  @Test
  void aPlainUlrTellsIt() {
    timeline.learn(DATED, new Command.Call(0, ULR));
    assertThat(timeline.retransmissionIndex()).isEqualTo(278);
  }

  @Test
  void aRetransmittedOneDoesNot() {
    timeline.learn(DATED, new Command.Call(0, ULR.asRetransmitted()));
    assertThat(timeline.retransmissionIndex()).isZero();
  }

  @Test
  void norDoesOneThatWaitedAndWasOvertaken() {
    timeline.learn(DATED, new Command.Overtaken(0, ULR));
    assertThat(timeline.retransmissionIndex()).isZero();
  }
}
