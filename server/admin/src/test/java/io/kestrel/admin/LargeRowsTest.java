package io.kestrel.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.SubscriberPage;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Activity;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two partitions whose rows each owe 200 cancels, so that the node ends its pages early. */
@Timeout(120)
class LargeRowsTest {
  private static final int ROWS = 500;
  private static final long FIRST = Digits.pack("001010000000000");
  private static final List<Host> MMES =
      IntStream.range(0, 200)
          .mapToObj(n -> new Host("mme" + n, "epc.mnc001.mcc001.3gppnetwork.org"))
          .toList();

  private final NodeClient client = PlayedAgent.clientOf(2);
  private volatile int mostBytesInATurn;
  private final PlayedNode node =
      new PlayedNode(client) {
        private int bytes;

        @Override
        void turn(long nanos) {
          bytes = 0;
          super.turn(nanos / 10); // No faster than the clock, so that a busy machine ends no lease.
        }

        @Override
        Answer serve(Request request) {
          Answer answer =
              request instanceof Provision.Scan scan ? page(scan) : super.serve(request);
          bytes += Encoder.bytesOf(answer).length;
          mostBytesInATurn = Math.max(mostBytesInATurn, bytes);
          return answer;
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
  void aListComesInSmallPartsAndHasEachRowOnce() {
    List<String> listed = new ArrayList<>();
    String cursor = null;
    do {
      SubscriberPage page = agent.api.list(cursor, SubscriberPage.MAX_LIMIT);
      assertThat(page.subscribers().size()).isBetween(1, ROWS);
      page.subscribers().forEach(each -> listed.add(each.imsi()));
      cursor = page.next();
    } while (cursor != null);
    assertThat(listed)
        .isEqualTo(IntStream.range(0, 2 * ROWS).mapToObj(n -> Digits.unpack(FIRST + n)).toList());
    assertThat(mostBytesInATurn).isLessThan(1 << 20);
  }

  @Test
  void aPartitionsListGoesOnWhereItsFirstScanEnds() {
    SubscriberPage page = agent.api.listPartition(1, false, null, 100);
    assertThat(page.subscribers().stream().map(each -> Digits.pack(each.imsi())))
        .isEqualTo(IntStream.range(0, 100).mapToObj(n -> FIRST + ROWS + n).toList());
    assertThat(page.next()).isEqualTo("1-100");
  }

  /** In the second partition, a fresh page ends elsewhere than the one that it was planned by. */
  private static Answer page(Provision.Scan scan) {
    int fitting = scan.fresh() && scan.partition() == 1 ? 23 : 24;
    int end = Math.min(ROWS, scan.fromRow() + Math.min(scan.rows(), fitting));
    return new Answer.Page(
        IntStream.range(scan.fromRow(), end)
            .mapToObj(row -> stateOf(FIRST + (long) scan.partition() * ROWS + row))
            .toList(),
        List.of(),
        end == ROWS ? -1 : end);
  }

  private static SubscriberState stateOf(long imsi) {
    var stored = new Subscriber(imsi, Digits.NONE, new byte[0], 0, 1, "default", true, List.of());
    return new SubscriberState(stored, 1, List.of(), 0, false, 0, MMES, List.of(), Activity.NONE);
  }
}
