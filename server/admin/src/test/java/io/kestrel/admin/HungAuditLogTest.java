package io.kestrel.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.api.ApiException;
import io.kestrel.api.Existing;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.client.NodeClient;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Subscriber;
import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.InputStreamReader;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pipe that nobody reads stands for a hung disk, once it is full. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HungAuditLogTest {
  private static final int SUBSCRIBERS = 1000;

  private final NodeClient client = PlayedAgent.clientOf(1);
  private final StoringNode node = new StoringNode(client);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noChangeIsSentWithoutItsLine(boolean inBulk, @TempDir Path folder) throws Exception {
    Path log = folder.resolve("audit.log");
    assertThat(new ProcessBuilder("mkfifo", log.toString()).start().waitFor()).isZero();
    List<SubscriberWrite> bars = new ArrayList<>();
    for (int i = 0; i < SUBSCRIBERS; i++) {
      String imsi = "00101%010d".formatted(i);
      bars.add(
          new SubscriberWrite(imsi, null, null, null, null, null, null, null, true, null, null));
      node.store(
          new Subscriber(Digits.pack(imsi), 0, new byte[32], 0, 1, "default", false, List.of()));
    }
    try (var pipe = new RandomAccessFile(log.toFile(), "rw");
        var agent = new PlayedAgent(client, node, folder)) {
      ThrowingCallable barAll =
          inBulk
              ? () -> agent.api.bulk(bars.iterator(), Existing.MERGE)
              : () -> bars.forEach(bar -> agent.api.patch(bar.imsi(), bar));
      assertRefused(barAll);
      assertRefused(() -> agent.api.delete(bars.getLast().imsi()));
      assertThat(agent.api.check(bars.subList(0, 1))).as("what changes nothing").hasSize(1);

      // This is all that a kill would leave.
      var in = new FileInputStream(pipe.getFD());
      List<String> barred = barred();
      byte[] kept = new byte[in.available()];
      pipe.readFully(kept);
      String lines = new String(kept, UTF_8);
      assertThat(barred).allMatch(lines::contains);
      assertThat(barred).hasSizeLessThan(SUBSCRIBERS);
      assertThat(node.subscribers).hasSize(SUBSCRIBERS);

      Thread.ofPlatform()
          .daemon()
          .start(
              new FutureTask<>(
                  () -> new BufferedReader(new InputStreamReader(in, UTF_8)).lines().count()));
      while (catchThrowable(barAll) != null) {
        Thread.sleep(10);
      }
      assertThat(barred()).hasSize(SUBSCRIBERS);
    }
  }

  private List<String> barred() {
    return node.subscribers.values().stream()
        .filter(Subscriber::barred)
        .map(each -> Digits.unpack(each.imsi()))
        .toList();
  }

  private static void assertRefused(ThrowingCallable change) {
    assertThatThrownBy(change)
        .hasMessageContaining("cannot write its audit log")
        .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.status()).isEqualTo(503));
  }
}
