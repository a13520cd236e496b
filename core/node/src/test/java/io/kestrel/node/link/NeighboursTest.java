package io.kestrel.node.link;

import static io.kestrel.codec.Endpoint.Role.NODE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Timings;
import io.kestrel.raft.Base;
import io.kestrel.raft.Envelope;
import io.kestrel.raft.Message;
import io.kestrel.raft.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NeighboursTest {
  private static final Envelope ASK = new Envelope(0, 1, 1, 1, 1, new Message.Ask(0, List.of()));

  private final Context context =
      new Context(new Endpoint(NODE, 0, 1, 0), Timings.DEFAULT, new SplittableRandom(1));
  private final Neighbours neighbours = new Neighbours(context, 1);
  private final List<Endpoint> asked = new ArrayList<>();
  private boolean writable = true;

  @Test
  void aLeftoverThatTiesDoesNotKeepAnAskFromTheRealReplica() {
    Endpoint real = host(1, 2, 0);
    Endpoint leftover = host(1, 1, 0);
    host(2, 1, 0);
    send(ASK);
    assertThat(asked).containsExactlyInAnyOrder(real, leftover);
  }

  @Test
  void aLowerGenerationIsNotAsked() {
    Endpoint real = host(1, 2, 7);
    host(1, 1, 0);
    send(ASK);
    assertThat(asked).containsExactly(real);
  }

  @Test
  void anAskGoesThroughTheThirdSiteWhenItsOwnIsOutOfReach() {
    Endpoint third = host(2, 1, 3);
    send(ASK);
    assertThat(asked).containsExactly(third);
  }

  @Test
  void aRelayedReportReachesAnAskerWhosePredecessorStillRuns() {
    Endpoint predecessor = host(1, 1, 7);
    Endpoint asker = host(1, 2, 0);
    host(1, 3, 6);
    byte[] bytes =
        new Encoder()
            .putByte(13)
            .putInt(0)
            .putLong(1)
            .putLong(1)
            .putInt(-1)
            .putLong(0)
            .putLong(0)
            .putByte(0)
            .toBytes();
    var report = (Message.Report) Message.decode(new Decoder(bytes));
    neighbours.relay(new ToShard.Replication(0, new Envelope(2, 1, 1, 7, 1, report)));
    assertThat(asked).containsExactlyInAnyOrder(predecessor, asker);
  }

  @Test
  void onlyTheHostsOfOurPartitionsGetEveryPulse() {
    Endpoint partner = host(1, 2, 7);
    Endpoint other = host(1, 1, 0);
    for (int pulse = 0; pulse < 30; pulse++) {
      context.setTime(pulse * Timings.DEFAULT.pulseNanos());
      neighbours.sendHeartbeats(true, true, _ -> true);
    }
    assertThat(asked).filteredOn(partner::equals).hasSize(30);
    assertThat(asked).filteredOn(other::equals).hasSize(10);
  }

  @Test
  void aTransferStaysOnALinkThatItHasMadeSlow() {
    Endpoint direct = host(1, 1, 7);
    Endpoint third = host(2, 1, 7);
    for (int pulse = 0; pulse < 100; pulse++) {
      context.setTime(pulse * Timings.DEFAULT.pulseNanos());
      for (Neighbour one : neighbours.all()) {
        long echoNanos = one.endpoint().equals(direct) ? 0 : one.contact.stampNanos();
        var beat = new ToShard.Heartbeat(true, true, true, 0b111, 0, echoNanos);
        neighbours.read(one, new Decoder(Encoder.bytesOf(beat)));
      }
    }
    var chunk =
        new Message.Chunk(
            1, 0, true, new Base(new Position(1, 1), -1, List.of()), new Decoder(new byte[0]));
    send(new Envelope(0, 1, 1, 7, 1, chunk));
    send(new Envelope(0, 1, 1, 7, 1, new Message.Outdated()));
    assertThat(asked).containsExactly(direct, third);
  }

  @Test
  void aLongQueueDropsNoChunkOfARelayedState() {
    Endpoint target = host(1, 1, 7);
    writable = false;
    var chunk =
        new Message.Chunk(
            1, 0, true, new Base(new Position(1, 1), -1, List.of()), new Decoder(new byte[0]));

    neighbours.relay(
        new ToShard.Replication(0, new Envelope(2, 1, 1, 7, 1, new Message.Outdated())));
    assertThat(asked).isEmpty();
    neighbours.relay(new ToShard.Replication(0, new Envelope(2, 1, 1, 7, 1, chunk)));
    assertThat(asked).containsExactly(target);
  }

  private Endpoint host(int site, int node, long generation) {
    var peer = new Endpoint(NODE, site, node, 0);
    Link link =
        new Link() {
          @Override
          public Endpoint peer() {
            return peer;
          }

          @Override
          public void send(Encodable message) {
            asked.add(peer);
          }

          @Override
          public boolean isWritable() {
            return writable;
          }

          @Override
          public void close() {}
        };
    neighbours.onOpen(link);
    var hosting = new ToShard.Hosting(0, generation, Readiness.RECOVERING, 0, 0, 0);
    neighbours.read(neighbours.at(link), new Decoder(Encoder.bytesOf(hosting)));
    return peer;
  }

  private void send(Envelope envelope) {
    neighbours.send(0, envelope.heading(), envelope.message());
  }
}
