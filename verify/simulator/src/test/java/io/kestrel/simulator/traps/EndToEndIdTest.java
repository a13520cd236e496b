package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.MessageWriter;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.traffic.Unchecked;
import org.junit.jupiter.api.Test;

/** An End-to-End id is unique for 4 minutes (RFC 6733 3), and no longer. */
class EndToEndIdTest {
  private static final int END_TO_END_ID = 16;

  @Test
  void aUlrIsACopyWithinFourMinutesAndNewAfterThem() {
    tell(s -> {
      MessageWriter ulr = Unchecked.ulr(s.first, ALICE);
      assertThat(send(s, s.first, ulr)).isEqualTo("2001");
      s.run(225_000);
      assertThat(send(s, s.second, Unchecked.ulr(s.second, ALICE))).isEqualTo("2001");
      assertThat(send(s, s.first, ulr)).isEqualTo("3002");
      s.run(15_000);
      assertThat(send(s, s.first, ulr)).isEqualTo("2001");
      assertThat(
              Unchecked.summary(
                  s.await(Unchecked.send(s.clients.centre().port(), B, Unchecked.srr(ALICE)))))
          .isEqualTo("2001 at " + s.first.number());
      // The closing checks know nothing of those ULRs.
      s.succeed(s.second.register(ALICE, A));
    });
  }

  @Test
  void aRestartedMmesUlrIsNewThoughItsIdRecurs() {
    tell(s -> {
      MessageWriter ulr = Unchecked.ulr(s.first, ALICE);
      assertThat(send(s, s.first, ulr)).isEqualTo("2001");
      assertThat(send(s, s.second, Unchecked.ulr(s.second, ALICE))).isEqualTo("2001");
      s.run(1000);
      MessageWriter next = Unchecked.ulr(s.first, ALICE);
      System.arraycopy(ulr.array(), END_TO_END_ID, next.array(), END_TO_END_ID, Integer.BYTES);
      assertThat(send(s, s.first, next)).isEqualTo("2001");
      // The closing checks know nothing of those ULRs.
      s.succeed(s.second.register(ALICE, A));
    });
  }

  private static String send(Story s, Mme mme, MessageWriter request) {
    return Unchecked.summary(s.await(Unchecked.send(mme.port(), A, request)));
  }
}
