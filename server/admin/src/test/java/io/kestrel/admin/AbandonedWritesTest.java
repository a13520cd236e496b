package io.kestrel.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeout;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.Existing;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Subscriber;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A caller gives up on a write while its first call is under way, and goes on elsewhere. */
@Timeout(60)
class AbandonedWritesTest {
  private static final String IMSI = "001010000000001";
  private static final String ALICE = "subscribers/" + IMSI;
  private static final String UNBARRED = "{\"imsi\": \"" + IMSI + "\", \"barred\": false}\n";
  private static final Subscriber BARRED =
      new Subscriber(Digits.pack(IMSI), 0, new byte[32], 0, 1, "default", true, List.of());

  private final NodeClient client = PlayedAgent.clientOf(1);
  private final StoringNode node = new StoringNode(client);
  private PlayedAgent agent;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    agent = new PlayedAgent(client, node, folder);
    node.store(BARRED);
    // The first read also asks for the SQN mark.
    try (Socket caller = send("GET", ALICE, "")) {
      assertThat(caller.getInputStream().read()).isPositive();
    }
    agent.paused = true;
  }

  @AfterEach
  void stop() throws IOException {
    agent.close();
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, " + ALICE,
    "PATCH, " + ALICE,
    "DELETE, " + ALICE,
    "POST, subscribers:bulk?existing=merge",
    "POST, subscribers:bulk?existing=replace"
  })
  void aWriteWhoseCallerHasGoneLiftsNoLaterBar(String method, String path) throws Exception {
    abandon(send(method, path, method.equals("DELETE") ? "" : UNBARRED));
    node.store(BARRED);
    finish();
    assertThat(node.subscribers).containsValue(BARRED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"merge", "keep", "raise"})
  void aLoadWhoseCallerHasGoneBringsNobodyBack(String existing) throws Exception {
    abandon(send("POST", "subscribers:bulk?existing=" + existing, UNBARRED));
    node.subscribers.clear();
    finish();
    assertThat(node.served).noneMatch(Provision.Put.class::isInstance);
  }

  /** The rows fill the load's window, and the rest is more than the sockets hold. */
  @Test
  void aStalledLoadSeesACloseBehindRowsThatItHasYetToUse() throws Exception {
    String rows = UNBARRED.repeat(60_100) + (" ".repeat(999) + "\n").repeat(14_000);
    // Without a reader, the write ends only when the load gives up after 30 s.
    assertTimeout(Duration.ofSeconds(25), () -> stream(rows).close());
    awaitAnswer();
    finish();
    assertThat(node.subscribers).containsValue(BARRED);
  }

  /** On a slow link, the caller has closed long before its last row arrives. */
  @Test
  void aLoadOfAStatedLengthUsesNoRowUntilItHasThemAll() throws Exception {
    agent.paused = false;
    node.served.clear();
    String length = "Content-Length: " + (batch().length() + 1);
    try (var _ = open("POST", "subscribers:bulk", length, batch())) {
      Thread.sleep(500);
    }
    finish();
    assertThat(node.served).isEmpty();
  }

  /** Its connection stays open, as after any 503. */
  @Test
  void theRowsOfALoadThatHasEndedWriteNothingMore() throws Exception {
    try (Socket caller = stream(batch())) {
      agent.awaitCall();
      caller.getOutputStream().write("no chunk\r\n".getBytes(UTF_8));
      awaitAnswer();
      finish();
    }
    assertThat(node.served).noneMatch(Provision.Put.class::isInstance);
  }

  @ParameterizedTest
  @CsvSource({"PUT, profiles/default", "DELETE, profiles/default/apns/internet"})
  void aProfileChangeWhoseCallerHasGoneIsNotBegun(String method, String path) throws Exception {
    abandon(send(method, path, "{}"));
    finish();
    assertThat(node.served).noneMatch(Provision.PutProfile.class::isInstance);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sites/a/drain", "peers/mme/notices?confirm=mme"})
  void aChangeWithNoVersionIsNotRepeatedForACallerThatHasGone(String path) throws Exception {
    node.script.addAll(Collections.nCopies(4, Refusal.BUSY.answer()));
    abandon(send("DELETE", path, ""));
    finish();
    assertThat(node.served).filteredOn(Maintenance.class::isInstance).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"PUT", "PATCH", "DELETE"})
  void aWriteThatAProxyKeepsOpenLiftsNoLaterBar(String method) throws Exception {
    finalizeUpgrade();
    try (Socket proxy = send(method, ALICE, method.equals("DELETE") ? "" : UNBARRED)) {
      agent.awaitCall();
      node.storeForALaterRequest(BARRED, 600);
      Thread.sleep(600);
      finish();
      assertThat(new String(proxy.getInputStream().readNBytes(12), UTF_8)).endsWith("503");
    }
    assertThat(node.subscribers).containsValue(BARRED);
  }

  @Test
  void aSlowWriteThatNothingHasOvertakenIsStored() throws Exception {
    finalizeUpgrade();
    try (var _ = send("PATCH", ALICE, UNBARRED)) {
      agent.awaitCall();
      Thread.sleep(600);
      finish();
    }
    assertThat(node.subscribers.get(BARRED.imsi()).barred()).isFalse();
  }

  @Test
  void theRowsOfALoadDoNotYieldToEachOther() throws Exception {
    finalizeUpgrade();
    try (var _ = send("POST", "subscribers:bulk", UNBARRED.replace("false", "true") + UNBARRED)) {
      agent.awaitCall();
      Thread.sleep(600);
      finish();
    }
    assertThat(node.subscribers.get(BARRED.imsi()).barred()).isFalse();
  }

  @Test
  void aChunkedLoadThatIsClosedWithRowsUnsentLiftsNoLaterBar() throws Exception {
    finalizeUpgrade();
    try (Socket caller = stream(UNBARRED.repeat(60_100))) {
      agent.awaitCall();
      sendUntilStuck(caller.getChannel());
    }
    node.store(BARRED);
    agent.paused = false;
    while (node.subscribers.containsValue(BARRED) && !isAnswered()) {
      Thread.sleep(1);
    }
    assertThat(node.subscribers).containsValue(BARRED);
  }

  /** The commands' client, as when an import is interrupted while the cluster is busy. */
  @Test
  void ourOwnLoadThatIsClosedWithRowsUnsentLiftsNoLaterBar() throws Exception {
    var row =
        new SubscriberWrite(IMSI, null, null, null, null, null, null, null, false, null, null);
    var taken = new AtomicLong();
    var rows = Stream.generate(() -> row).peek(_ -> taken.incrementAndGet()).iterator();
    CompletableFuture<?> load;
    try (var api =
        new AdminClient(URI.create("http://127.0.0.1:" + agent.port), PlayedAgent.TOKEN)) {
      load =
          CompletableFuture.runAsync(
              () -> api.bulk(rows, Existing.MERGE), Thread::startVirtualThread);
      agent.awaitCall();
      for (long before = -1; before != taken.get(); Thread.sleep(1000)) {
        before = taken.get();
      }
    }
    assertThatThrownBy(load::join).hasCauseInstanceOf(ApiException.class);
    node.store(BARRED);
    agent.paused = false;
    while (node.subscribers.containsValue(BARRED) && !isAnswered()) {
      Thread.sleep(1);
    }
    assertThat(node.subscribers).containsValue(BARRED);
  }

  /** Fills what a stalled load reads ahead, and then both sockets, as a slow link does sooner. */
  private static void sendUntilStuck(SocketChannel caller) throws Exception {
    var chunk = ByteBuffer.wrap(("1000\r\n" + " ".repeat(0xfff) + "\n\r\n").getBytes(UTF_8));
    for (int sent = 0; sent < 16 << 20; ) {
      sent += caller.write(chunk.rewind());
    }
    caller.configureBlocking(false);
    for (int refusals = 0; refusals < 200; ) {
      if (caller.write(chunk.hasRemaining() ? chunk : chunk.rewind()) > 0) {
        refusals = 0;
      } else {
        refusals++;
        Thread.sleep(10);
      }
    }
  }

  private void finalizeUpgrade() throws Exception {
    agent.reactor.submit(() -> client.raiseLevel(Level.V7)).get();
  }

  private void abandon(Socket caller) throws Exception {
    try (caller) {
      agent.awaitCall();
    }
  }

  /** Lets the request and all its calls end. */
  private void finish() throws Exception {
    agent.paused = false;
    awaitAnswer();
    while (CompletableFuture.supplyAsync(client::inFlight, agent.reactor).join() > 0) {
      Thread.sleep(1);
    }
  }

  private void awaitAnswer() throws Exception {
    while (!isAnswered()) {
      Thread.sleep(1);
    }
  }

  private boolean isAnswered() throws IOException {
    return Files.readAllLines(agent.auditLog).stream()
        .anyMatch(line -> !line.contains("\"GET\"") && line.matches(".*\"status\":[2-5].*"));
  }

  private Socket send(String method, String path, String body) throws IOException {
    return open(method, path, "Content-Length: " + body.length(), body);
  }

  /** Begins a load of no stated length. */
  private Socket stream(String rows) throws IOException {
    String chunk = Integer.toHexString(rows.length()) + "\r\n" + rows + "\r\n";
    return open("POST", "subscribers:bulk", "Transfer-Encoding: chunked", chunk);
  }

  /** As many rows as a load starts at once. */
  private static String batch() {
    var rows = new StringBuilder(UNBARRED);
    for (int i = 0; i < 127; i++) {
      rows.append(UNBARRED.replace(IMSI, "00101000000" + (1000 + i)));
    }
    return rows.toString();
  }

  private Socket open(String method, String path, String framing, String body) throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), agent.port);
    Socket caller = SocketChannel.open(address).socket();
    String request =
        "%s /v1/%s HTTP/1.1\r\nHost: hss\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n%s"
            .formatted(method, path, PlayedAgent.TOKEN, framing, body);
    caller.getOutputStream().write(request.getBytes(UTF_8));
    return caller;
  }
}
