package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import io.kestrel.protocol.Contact;
import io.kestrel.protocol.ListeningClock;
import io.kestrel.protocol.Timings;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A thread with turns of 1 ms calls two shards, which take their calls after a fixed time. */
class WindowTest {
  private static final long MS = 1_000_000;
  private static final int MOST = 2500;

  private record Silent(Endpoint peer) implements Link {
    @Override
    public void send(Encodable message) {}

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void close() {}
  }

  @ParameterizedTest
  @CsvSource({
    "2, 2, false, 0",
    "2, 30, false, 0",
    "30, 30, true, 0",
    "100, 100, true, 0",
    "2, 100, false, 1"
  })
  void itShrinksForAQueueAtEveryShardAndALongOneAtOneShrinksOnlyItsOwn(
      int first, int second, boolean shrinks, int laggards) {
    List<ShardLink> shards = List.of(shard(0), shard(1));
    var window = new Window(0, shards);
    window.limit(MOST);
    long nowNanos = 0;
    for (int round = 0; round < 20; round++) {
      for (ShardLink shard : shards) {
        shard.attempts = 100;
        shard.sent += 100;
      }
      window.probe(nowNanos);
      for (int millis = 1; millis <= second; millis++) {
        shards.get(0).onTaken(millis < first ? 0 : shards.get(0).sent);
        shards.get(1).onTaken(millis < second ? 0 : shards.get(1).sent);
        nowNanos += MS;
        window.endTurn(nowNanos);
      }
    }
    assertThat(window.size()).isBetween(shrinks ? 1 : MOST, shrinks ? 50 : MOST);
    assertThat(window.laggards()).hasSize(laggards).allMatch(one -> one.size() <= 50);
  }

  private static ShardLink shard(int thread) {
    var contact = new Contact(new ListeningClock(), Timings.DEFAULT);
    contact.onHeartbeat(true);
    var shard = new ShardLink(new Silent(new Endpoint(Endpoint.Role.NODE, 0, 1, thread)), contact);
    shard.connected = true;
    shard.clock.observe(0, 0);
    return shard;
  }
}
