package io.kestrel.node.procedure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.EntryTimes;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A replica learns from the log which entries are 70 s old, but not from one request's date. */
class TimelineTest {
  private static final Applying DATED = new Applying();
  private static final Request.UpdateLocation ULR =
      new Request.UpdateLocation(
          1, new ServingNode(new Host("mme.example", "example"), Digits.NONE), 2, 3, false, 0, 0);

  private final Timeline timeline =
      new Timeline(
          new Context(
              new Endpoint(Endpoint.Role.NODE, 0, 1, 0), Timings.DEFAULT, new SplittableRandom(1)));

  @BeforeAll
  static void date() {
    byte[] times = EntryTimes.reserve(new Encoder(), 0, 0).toBytes();
    new EntryTimes(278, false, 278, 76).writeInto(times, 0);
    EntryTimes.read(new Decoder(times), DATED);
  }

  @Test
  void aPlainUlrTellsIt() {
    timeline.learn(DATED, new Command.Call(0, ULR).hasOwnDate());
    assertThat(timeline.retransmissionIndex()).isEqualTo(278);
  }

  @Test
  void aRetransmittedOneDoesNot() {
    timeline.learn(DATED, new Command.Call(0, ULR.asRetransmitted()).hasOwnDate());
    assertThat(timeline.retransmissionIndex()).isZero();
  }

  @Test
  void norDoesOneThatWaitedAndWasOvertaken() {
    timeline.learn(DATED, new Command.Overtaken(0, ULR).hasOwnDate());
    var late = new UdmRequest.ReleaseSmsf(1, new UdmRequest.Sent(1, UdmRequest.Sent.UNKNOWN_AGE));
    timeline.learn(DATED, new Command.Call(0, late).hasOwnDate());
    assertThat(timeline.retransmissionIndex()).isZero();
  }
}
