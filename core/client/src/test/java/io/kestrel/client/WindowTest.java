package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import io.kestrel.protocol.Contact;
import io.kestrel.protocol.ListeningClock;
import io.kestrel.protocol.Timings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A thread with turns of 1 ms calls shards, which take their calls after a fixed time. */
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
    Window window = play(2, first, second);
    int full = (2 - laggards) * MOST;
    assertThat(window.size()).isBetween(shrinks ? 1 : full, shrinks ? 50 : full);
    assertThat(window.laggards()).hasSize(laggards).allMatch(one -> one.size() <= 50);
  }

  @ParameterizedTest
  @CsvSource({"1, 2, 1", "2, 2, 2", "8, 2, 2", "2, 100, 1"})
  void twoPromptShardsShareTwiceWhatOneLinkHolds(int count, int others, int limits) {
    assertThat(play(count, 2, others).size()).isEqualTo(limits * MOST);
  }

  /** The first shard takes its calls after so many ms, and the others after so many. */
  private static Window play(int count, int first, int others) {
    List<ShardLink> shards = IntStream.range(0, count).mapToObj(WindowTest::shard).toList();
    var window = new Window(0, shards);
    window.limit(MOST);
    long nowNanos = 0;
    for (int round = 0; round < 20; round++) {
      for (ShardLink shard : shards) {
        shard.attempts = 100;
        shard.sent += 100;
      }
      window.probe(nowNanos);
      for (int millis = 1; millis <= others; millis++) {
        for (ShardLink shard : shards) {
          shard.onTaken(millis < (shard == shards.getFirst() ? first : others) ? 0 : shard.sent);
        }
        nowNanos += MS;
        window.endTurn(nowNanos);
      }
    }
    return window;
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
