package io.kestrel.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.api.ApiException;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Profiles on the most partitions there can be, behind one link that carries only so much. */
@Timeout(120)
class ManyPartitionsTest {
  private static final int PARTITIONS = 4096;
  private static final int TRUNK_CLOSES_ABOVE_BYTES = 64 << 20;
  private static final int WRITES_IN_A_TURN = 64;
  private static final long WRITE_NANOS = 3_000_000;
  private static final Profile WANTED =
      new Profile("default", 1, 1, 0, false, true, 0, Profile.DEFAULT.apns());

  private final NodeClient client = PlayedAgent.clientOf(PARTITIONS);
  private final Map<Integer, Profile> copies = new ConcurrentHashMap<>();
  private volatile int mostReadsInATurn;
  private volatile IntConsumer afterWrite = _ -> {};
  private final PlayedNode node =
      new PlayedNode(client) {
        private int reads;
        private int writes;

        @Override
        void turn(long nanos) {
          reads = 0;
          writes = 0;
          super.turn(nanos / 10); // No faster than the clock, so that a busy machine ends no lease.
          client.setTime(client.nowNanos() + writes * WRITE_NANOS);
          mostReadsInATurn = Math.max(mostReadsInATurn, reads);
        }

        @Override
        Answer serve(Request request) {
          return switch (request) {
            case Provision.GetItems(int partition, _, _) -> {
              reads++;
              yield new Answer.Items(List.of(copies.getOrDefault(partition, Profile.DEFAULT)));
            }
            case Provision.PutProfile _ when writes == WRITES_IN_A_TURN -> Refusal.BUSY.answer();
            case Provision.PutProfile(int partition, List<Item> items) -> {
              writes++;
              copies.put(partition, (Profile) items.getFirst());
              afterWrite.accept(copies.size());
              yield Answer.DONE;
            }
            default -> super.serve(request);
          };
        }
      };
  private PlayedAgent agent;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    agent = new PlayedAgent(client, node, folder);
  }

  @AfterEach
  void stop() throws IOException {
    agent.close();
  }

  @Test
  void theAnswersToAListFitInATrunk() {
    assertThat(agent.api.profiles().incomplete()).isEmpty();
    assertThat(mostReadsInATurn * Item.room(Level.V6)).isBetween(1, TRUNK_CLOSES_ABOVE_BYTES);
  }

  @Test
  void aChangeThatTakesLongerThanTheLeaseIsFinished() {
    agent.api.putProfile(WANTED);
    assertThat(copies).hasSize(PARTITIONS);
    assertThat(copies.values()).containsOnly(WANTED);
  }

  /** The claim is then free, and a renewal would succeed. */
  @Test
  void aLeaseIsNotRenewedOnceARivalMayHaveComeAndGone() {
    afterWrite =
        written -> {
          if (written == 4 * WRITES_IN_A_TURN) {
            client.setTime(client.nowNanos() + Duration.ofSeconds(15).toNanos());
          }
        };
    assertThatThrownBy(() -> agent.api.putProfile(WANTED)).isInstanceOf(ApiException.class);
    assertThat(copies).hasSize(4 * WRITES_IN_A_TURN);
  }
}
