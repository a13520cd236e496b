package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.traffic.Unchecked;
import org.junit.jupiter.api.Test;

/** A network in which a phone may not roam gets no vector for it. */
class ForeignVectorsTest {
  @Test
  void notEvenFromASiteThatIsAlone() {
    tell(s -> {
      assertThat(askAbroad(s, B)).startsWith("2001");
      var ban = new Provision.PutProfile(0, Profile.DEFAULT.withRoaming("false"));
      s.succeed(s.clients.operator().call(A, ban));
      s.run(1000);
      long seq = s.seqFrom(B);
      assertThat(askAbroad(s, B)).isEqualTo("e5004");
      assertThat(s.seqFrom(B)).isEqualTo(seq + 1);

      s.cutOff(s.cluster.hosts(C).toArray(Host[]::new));
      s.run(3000);
      assertThat(askAbroad(s, C)).isEqualTo("e4181");
      s.heal();
    });
  }

  private static String askAbroad(Story s, int site) {
    var air = Unchecked.airAbroad(s.first, ALICE);
    return Unchecked.summary(s.await(Unchecked.send(s.first.port(), site, air)));
  }
}
