package io.kestrel.interop.sctp;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.nio.sctp.MessageInfo;
import com.sun.nio.sctp.SctpChannel;
import com.sun.nio.sctp.SctpServerChannel;
import com.sun.nio.sctp.SctpStandardSocketOptions;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.interop.rig.Guest;
import io.kestrel.transport.Reactor;
import io.kestrel.transport.diameter.DiameterListener;
import io.kestrel.transport.diameter.DiameterSockets;
import io.kestrel.transport.diameter.SctpSockets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Our SCTP sockets against the JDK's plain ones, in the guest. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AssociationChecks {
  private static final List<InetAddress> OURS = hosts("127.0.0.2", "127.0.0.3");
  private static final List<InetAddress> THEIRS = hosts("127.0.0.4", "127.0.0.5");

  private final Reactor reactor = new Reactor("sctp");
  private final DiameterSockets thread = new DiameterSockets(reactor);
  private final SctpSockets sockets = new SctpSockets(OURS);
  private final BlockingQueue<Echo> opened = new LinkedBlockingQueue<>();
  private SctpChannel peer;
  private Echo echo;

  @BeforeEach
  void connect() throws Exception {
    var loop = new DiameterListener.Loop(thread, Echo::new);
    int port = sockets.listen(0, List.of(loop));
    peer = SctpChannel.open().bind(new InetSocketAddress(THEIRS.getFirst(), 0));
    peer.bindAddress(THEIRS.getLast()).setOption(SctpStandardSocketOptions.SCTP_NODELAY, true);
    peer.connect(new InetSocketAddress(OURS.getFirst(), port));
    echo = opened.take();
  }

  @AfterEach
  void close() throws IOException {
    peer.close();
    reactor.close();
  }

  @Test
  void messagesOfAnyStreamAndSizeComeBackOneByOneOnStreamZero() throws Exception {
    for (int id = 0; id < 6; id++) {
      send(id, 20 + 6000 * id, id);
      assertThat(receive()).isEqualTo(id);
    }
    assertThat(echo.connection.localAddresses()).map(InetAddress::getByAddress).isEqualTo(OURS);
  }

  @Test
  void aPeerThatStopsReadingIsHeldBackAndThenGetsEveryAnswer() throws Exception {
    int messages = 3000;
    var sent = new AtomicInteger();
    var flood =
        new FutureTask<>(() -> {
          while (sent.get() < messages) {
            send(sent.getAndIncrement(), 2000, 0);
          }
          return true;
        });
    Thread.ofPlatform().daemon().start(flood);
    for (int before = -1; before != sent.get() || echo.connection.isWritable(); ) {
      before = sent.get();
      Thread.sleep(1000);
    }
    assertThat(flood).isNotDone();
    for (int id = 0; id < messages; id++) {
      assertThat(receive()).isEqualTo(id);
    }
  }

  @Test
  void aResetIsAnAbort() throws Exception {
    onReactor(Connection::reset);
    echo.closed.join();
    assertThatIOException().isThrownBy(this::receive).withMessageContaining("reset");
  }

  @Test
  void aCloseDeliversWhatWasSentAndIsNoAbort() throws Exception {
    onReactor(connection -> {
      connection.send(message(1, 100));
      connection.send(message(2, 100));
      connection.close();
    });
    assertThat(List.of(receive(), receive(), receive())).containsExactly(1, 2, -1);
    echo.closed.join();
    assertThat(echo.connection.fault()).isEmpty();
  }

  @Test
  void aPeersShutdownEndsTheConnection() throws Exception {
    peer.close();
    echo.closed.join();
    assertThat(echo.connection.fault()).isEmpty();
  }

  @Test
  void aPeersAbortEndsTheConnectionWithAFault() throws Exception {
    peer.setOption(SctpStandardSocketOptions.SO_LINGER, 0).close();
    echo.closed.join();
    assertThat(echo.connection.fault()).isPresent();
  }

  @Test
  void messagesTakeTheOtherPathWhenOneDies() throws Exception {
    onReactor(connection -> connection.limitDelivery(SECONDS.toNanos(8)));
    try (var _ = Guest.cut("127.0.0.2");
        var _ = Guest.cut("127.0.0.4")) {
      for (int id = 0; id < 20; id++) {
        send(id, 100, 0);
        assertThat(receive()).isEqualTo(id);
      }
    }
  }

  /** By Linux's own timers the association would last for minutes, and deliver the message. */
  @Test
  void aMessageThatNoPathCarriesInTimeNeverArrives() throws Exception {
    onReactor(connection -> connection.limitDelivery(SECONDS.toNanos(8)));
    send(0, 100, 0);
    assertThat(receive()).isZero();
    try (var _ = Guest.cut("127.0.0.4");
        var _ = Guest.cut("127.0.0.5")) {
      onReactor(connection -> connection.send(message(1, 100)));
      echo.closed.get(12, SECONDS);
    }
    assertThat(echo.connection.fault()).isPresent();
    send(2, 100, 0);
    assertThatIOException().isThrownBy(this::receive);
  }

  @Test
  void diallingTriesEachAddressAndOffersAllOfOurs() throws Exception {
    try (var server = SctpServerChannel.open().bind(new InetSocketAddress(THEIRS.getLast(), 0))) {
      int port = ((InetSocketAddress) server.getAllLocalAddresses().iterator().next()).getPort();
      var addresses = THEIRS.stream().map(host -> new InetSocketAddress(host, port)).toList();
      var refusal = new CompletableFuture<String>();
      sockets.dial(addresses.subList(0, 1), thread, Echo::new, refusal::complete);
      assertThat(refusal.join()).contains("refused");

      sockets.dial(addresses, thread, Echo::new, System.out::println);
      peer.close();
      peer = server.accept();
      assertThat(peer.getRemoteAddresses())
          .map(address -> ((InetSocketAddress) address).getAddress())
          .containsExactlyInAnyOrderElementsOf(OURS);
      send(7, 100, 0);
      assertThat(receive()).isEqualTo(7);
    }
  }

  private void onReactor(Consumer<Connection> action) {
    CompletableFuture.runAsync(() -> action.accept(echo.connection), reactor).join();
  }

  private void send(int id, int length, int stream) throws IOException {
    peer.send(
        ByteBuffer.wrap(message(id, length).toBytes()), MessageInfo.createOutgoing(null, stream));
  }

  /** The next message's Hop-by-Hop Identifier, or -1 after a shutdown. */
  private int receive() throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(Message.MAX_BYTES);
    MessageInfo info = null;
    while (info == null || !info.isComplete()) {
      info = peer.receive(bytes, null, null);
      if (info != null && info.bytes() < 0) {
        return -1;
      }
    }
    assertThat(List.of(info.payloadProtocolID(), info.streamNumber())).containsExactly(46, 0);
    assertThat(info.isUnordered()).isFalse();
    Message message = new Message().wrap(bytes.array(), 0);
    assertThat(message.length()).as("one message in each of SCTP's").isEqualTo(bytes.position());
    return message.hopByHopId();
  }

  private static MessageWriter message(int id, int length) {
    byte[] bytes = ByteBuffer.allocate(length).putInt(1 << 24 | length).putInt(12, id).array();
    return new MessageWriter().putEncoded(bytes);
  }

  private static List<InetAddress> hosts(String first, String second) {
    return List.of(InetAddress.ofLiteral(first), InetAddress.ofLiteral(second));
  }

  private final class Echo implements Connection.Listener {
    final Connection connection;
    final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    Echo(Connection connection) {
      this.connection = connection;
      opened.add(this);
    }

    @Override
    public void onMessage(Message message, long arrivedNanos) {
      connection.send(message(message.hopByHopId(), message.length()));
    }

    @Override
    public void onClose() {
      closed.complete(true);
    }
  }
}
