package io.kestrel.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.AdminClient;
import io.kestrel.client.NodeClient;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A link takes only so many copies of a profile at once, and the others are busy. */
@Timeout(60)
class LargeProfileTest {
  private static final int PARTITIONS = 6;

  private final NodeClient client = PlayedAgent.clientOf(PARTITIONS);
  private final Map<Integer, Profile> copies = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> busyReads = new ConcurrentHashMap<>();
  private final PlayedNode node =
      new PlayedNode(client) {
        @Override
        Answer serve(Request request) {
          return switch (request) {
            case Provision.GetItems(int partition, _, _)
                when busyReads.merge(partition, -1, Integer::sum) >= 0 ->
                Refusal.BUSY.answer();
            case Provision.GetItems(int partition, _, _) ->
                new Answer.Items(List.of(copies.getOrDefault(partition, Profile.DEFAULT)));
            case Provision.PutProfile(int partition, List<Item> items) -> {
              copies.put(partition, (Profile) items.getFirst());
              yield Answer.DONE;
            }
            default -> super.serve(request);
          };
        }
      };
  private PlayedAgent agent;
  private AdminClient api;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    agent = new PlayedAgent(client, node, folder);
    api = agent.api;
  }

  @AfterEach
  void stop() throws IOException {
    agent.close();
  }

  /** Each partition is busy once more than the one before. */
  @Test
  void callsAreRepeatedForAsLongAsSomeGetThrough() {
    IntStream.range(0, PARTITIONS).forEach(partition -> busyReads.put(partition, partition));
    assertThat(api.profiles().incomplete()).isEmpty();
  }

  /** An earlier change may be in a log, and not yet in what was read. */
  @Test
  void aCopyThatAlreadyMatchesIsWrittenToo() {
    api.putProfile(Profile.DEFAULT);
    assertThat(copies).hasSize(PARTITIONS);
  }
}
