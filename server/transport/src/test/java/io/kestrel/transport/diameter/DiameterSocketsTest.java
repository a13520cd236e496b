package io.kestrel.transport.diameter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.nio.sctp.AssociationChangeNotification.AssocChangeEvent;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.testing.FailsOnlyWith;
import io.kestrel.transport.Pace;
import io.kestrel.transport.Reactor;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class DiameterSocketsTest {
  private static final InetSocketAddress FREE_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final long MS = 1_000_000;

  private final Reactor reactor = new Reactor("test", Throwable::printStackTrace);
  private final DiameterSockets sockets = new DiameterSockets(reactor);
  private final BlockingQueue<Echo> accepted = new LinkedBlockingQueue<>();
  private final BlockingQueue<SctpOverTcp> channels = new LinkedBlockingQueue<>();
  private final List<DiameterListener.Loop> loops =
      List.of(new DiameterListener.Loop(sockets, this::accept));
  private DiameterListener listener;
  @TempDir Path folder;

  @BeforeEach
  void listen() throws IOException {
    listener = new DiameterListener(FREE_PORT, loops);
  }

  @AfterEach
  void stop() {
    reactor.close();
  }

  @Test
  void readsAreNotTakenForMessages() throws Exception {
    try (Socket peer = connect(listener.address())) {
      for (byte octet : message(0, 3)) {
        peer.getOutputStream().write(octet);
      }
      ByteBuffer many = ByteBuffer.allocate(501 * message(0, 300).length);
      IntStream.rangeClosed(1, 501).forEach(id -> many.put(message(id, 300)));
      peer.getOutputStream().write(many.array(), 0, many.capacity() - 7);
      for (int id = 0; id <= 500; id++) {
        assertThat(read(peer).hopByHopId()).isEqualTo(id);
      }
      peer.getOutputStream().write(many.array(), many.capacity() - 7, 7);
      assertThat(read(peer).hopByHopId()).isEqualTo(501);
    }
  }

  @Test
  void aStreamThatCannotBeFramedEndsOnlyItsOwnConnection() throws Exception {
    try (Socket bystander = connect(listener.address())) {
      for (int length : new int[] {0, 3, 19, Message.MAX_BYTES + 4}) {
        try (Socket peer = connect(listener.address())) {
          peer.getOutputStream().write(ByteBuffer.allocate(20).putInt(1 << 24 | length).array());
          assertThatThrownBy(() -> read(peer)).isInstanceOf(SocketException.class);
        }
      }
      bystander.getOutputStream().write(message(7, 0));
      assertThat(read(bystander).hopByHopId()).isEqualTo(7);
    }
  }

  @Test
  void aResetIsAFaultUnlessTheCallerSaidNothing() throws Exception {
    for (boolean speaks : new boolean[] {false, true}) {
      Echo server;
      try (Socket peer = connect(listener.address())) {
        server = accepted.take();
        if (speaks) {
          write(peer, message(1, 0));
          read(peer);
        }
        peer.setSoLinger(true, 0);
      }
      server.closed.acquire();
      assertThat(server.connection.fault().isPresent()).isEqualTo(speaks);
      assertThat(server.connection.remoteAddress()).isEqualTo("127.0.0.1");
    }
  }

  @Test
  void aMessageThatIsLateAtTheWriteIsNeverWritten() throws Exception {
    try (Socket peer = connect(listener.address())) {
      Echo server = accepted.take();
      reactor.execute(() -> {
        server.connection.limitDelivery(MS);
        server.connection.send(raw(message(1, 0)));
        for (long until = System.nanoTime() + 5 * MS; System.nanoTime() - until < 0; ) {
          Thread.onSpinWait();
        }
      });
      assertThatThrownBy(() -> peer.getInputStream().read()).hasMessageContaining("reset");
    }
  }

  @Test
  void aLongTurnsAnswersDoNotAllGatherUntilItsEnd() throws Exception {
    try (Socket peer = connect(listener.address())) {
      Connection server = accepted.take().connection;
      var turnEnds = new Semaphore(0);
      reactor.execute(() -> {
        for (int id = 1; id <= 300; id++) {
          server.send(raw(message(id, 1000)));
        }
        turnEnds.acquireUninterruptibly();
      });
      try {
        assertThat(read(peer).hopByHopId()).isEqualTo(1);
      } finally {
        turnEnds.release();
      }
      for (int id = 2; id <= 300; id++) {
        assertThat(read(peer).hopByHopId()).isEqualTo(id);
      }
    }
  }

  @Test
  void aMessageWhoseDeadlinePassesDuringItsTurnIsLeftOut() throws Exception {
    try (Socket peer = connect(listener.address())) {
      Connection server = accepted.take().connection;
      var late = new LinkedBlockingQueue<Integer>();
      Consumer<Message> ifLate = message -> late.add(message.hopByHopId());
      reactor.execute(() -> {
        long soon = System.nanoTime() + MS;
        server.sendBy(raw(message(1, 40)), soon, ifLate);
        server.send(raw(message(2, 0)));
        server.sendBy(raw(message(3, 0)), soon, ifLate);
        server.sendBy(raw(message(4, 80)), soon + 60_000 * MS, ifLate);
        while (System.nanoTime() - soon < 0) {
          Thread.onSpinWait();
        }
      });
      assertThat(List.of(read(peer).hopByHopId(), read(peer).hopByHopId())).containsExactly(2, 4);
      assertThat(List.of(late.take(), late.take())).containsExactly(1, 3);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/relayed-request-leaves-late.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the next message].*expected: 3.*but was: 2")
  void soIsOneWhoseDeadlinePassesInTheQueueOfASlowPeer() throws Exception {
    try (Socket slow = connect(listener.address())) {
      Connection server = accepted.take().connection;
      var gathered = new CompletableFuture<Integer>();
      reactor.execute(() -> {
        int fillers = 0;
        for (; server.queuedBytes() < 100_000; fillers++) {
          server.send(raw(message(1, 20_000)));
          server.writtenBytes(); // It writes.
        }
        server.sendBy(raw(message(2, 0)), System.nanoTime() + 1000 * MS, _ -> {});
        server.send(raw(message(3, 0)));
        server.writtenBytes();
        gathered.complete(fillers);
      });
      int fillers = gathered.get();
      Thread.sleep(1100);
      for (int filler = 0; filler < fillers; filler++) {
        read(slow);
      }
      assertThat(read(slow).hopByHopId()).as("the next message").isEqualTo(3);
    }
  }

  @Test
  void aMessageStuckInTheKernelPastTheLimitResetsTheConnection() throws Exception {
    try (Socket frozen = connect(listener.address())) {
      Echo server = accepted.take();
      byte[] filler = message(1, 20_000);
      reactor.execute(() -> {
        server.connection.limitDelivery(300 * MS);
        server.connection.send(raw(filler));
      });
      server.closed.acquire();
      assertThatThrownBy(() -> read(frozen)).isInstanceOf(SocketException.class);
    }
  }

  @Test
  void aConnectionIsBehindOnlyWhileItsPeerLeavesMuchUnread() throws Exception {
    try (Socket slow = connect(listener.address())) {
      Connection server = accepted.take().connection;
      assertThat(isBehind(server)).isFalse();
      reactor.execute(() -> {
        for (int id = 0; id < 10; id++) {
          server.send(raw(message(id, 20_000)));
        }
      });
      read(slow);
      assertThat(isBehind(server)).isTrue();
      assertThat(hasDeliveredAll(server)).isFalse();
      for (int id = 1; id < 10; id++) {
        read(slow);
      }
      assertThat(isBehind(server)).isFalse();
    }
  }

  @Test
  void aPeerThatHasTheMessageButIsSlowToActIsLeftAlone() throws Exception {
    try (Socket slow = connect(listener.address())) {
      Echo server = accepted.take();
      reactor.execute(() -> {
        server.connection.limitDelivery(500 * MS);
        server.connection.send(raw(message(2, 0)));
      });
      assertThat(server.closed.tryAcquire(900, TimeUnit.MILLISECONDS)).isFalse();
      assertThat(hasDeliveredAll(server.connection)).isTrue();
      assertThat(read(slow).hopByHopId()).isEqualTo(2);
    }
  }

  @Test
  void whatWasSentDuringAStallCountsAsHavingArrivedBeforeIt() throws Exception {
    try (Socket early = connect(listener.address())) {
      Echo first = accepted.take();
      Semaphore stalled = new Semaphore(0);
      Semaphore resume = new Semaphore(0);
      reactor.execute(() -> {
        stalled.release();
        resume.acquireUninterruptibly();
      });
      stalled.acquire();
      long stallNanos = System.nanoTime();
      try (Socket late = connect(listener.address())) {
        early.getOutputStream().write(message(1, 0));
        late.getOutputStream().write(message(1, 0));
        Thread.sleep(200);
        resume.release();
        assertThat(first.arrivals.take() - stallNanos).isNegative();
        assertThat(accepted.take().arrivals.take() - stallNanos).isNegative();
        do {
          early.getOutputStream().write(message(2, 0));
          read(early);
        } while (first.arrivals.take() - stallNanos < 0);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/long-pause-refuses-young-requests.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[its added age].*to be less than")
  void whatWasSentAsALongStallEndedIsNotTakenForTooOldToServe() throws Exception {
    try (Socket peer = connect(listener.address())) {
      Echo server = accepted.take();
      Semaphore stalled = new Semaphore(0);
      Semaphore resume = new Semaphore(0);
      reactor.execute(() -> {
        stalled.release();
        resume.acquireUninterruptibly();
      });
      stalled.acquire();
      Thread.sleep(2600);
      long sentNanos = System.nanoTime();
      peer.getOutputStream().write(message(1, 0));
      resume.release();
      assertThat(sentNanos - server.arrivals.take()).as("its added age").isLessThan(2500 * MS);
    }
  }

  @Test
  void aSocketThatWaitsForItsTurnIsNotTakenForFresh() throws Exception {
    List<Socket> peers = new ArrayList<>();
    List<Echo> servers = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      peers.add(connect(listener.address()));
      servers.add(accepted.take());
    }
    Semaphore stalled = new Semaphore(0);
    Semaphore resume = new Semaphore(0);
    reactor.execute(() -> {
      stalled.release();
      resume.acquireUninterruptibly();
    });
    stalled.acquire();
    long stallNanos = System.nanoTime();
    for (Socket peer : peers) {
      peer.getOutputStream().write(message(1, 0));
    }
    resume.release();
    for (Echo server : servers) {
      assertThat(server.arrivals.take() - stallNanos).isNegative();
    }
    for (Socket peer : peers) {
      peer.close();
    }
  }

  @Test
  void slicesKeepTheOrderAndDateNoMessageAfterItsArrival() throws Exception {
    keepBusy();
    Wire peer = TcpWire.dial(listener.address());
    Echo server = accepted.take();
    peer.open();
    long[] sentNanos = new long[300];
    for (int id = 0; id < sentNanos.length; id++) {
      peer.write(ByteBuffer.wrap(message(id, 0)));
      // The peer's own congestion control may hold it back.
      while (peer.unsentBytes() > 0) {
        Thread.onSpinWait();
      }
      sentNanos[id] = System.nanoTime();
      LockSupport.parkNanos(MS / 4);
    }
    ByteBuffer answers = ByteBuffer.allocate(sentNanos.length * message(0, 0).length);
    while (answers.hasRemaining()) {
      assertThat(peer.read(answers)).isNotNegative();
    }
    peer.close(true);
    for (int id = 0; id < sentNanos.length; id++) {
      assertThat(answers.getInt(id * message(0, 0).length + 12)).isEqualTo(id);
      assertThat(server.arrivals.take() - sentNanos[id]).isNegative();
    }
  }

  /** Otherwise a ULA that waits for its slice would count as delivered with what went before. */
  @Test
  void thePositionInTheStreamCoversWhatWaitsForItsSlice() throws Exception {
    keepBusy();
    try (Socket peer = connect(listener.address())) {
      Connection server = accepted.take().connection;
      byte[] message = message(1, 0);
      for (int sent = 1; sent <= 30; sent++) {
        CompletableFuture.runAsync(() -> server.send(raw(message)), reactor).join();
        assertThat(CompletableFuture.supplyAsync(server::writtenBytes, reactor).join())
            .isEqualTo((long) sent * message.length);
        assertThat(read(peer).hopByHopId()).isEqualTo(1);
      }
    }
  }

  @Test
  void aPeerThatStopsReadingIsNotReadAndOthersAreServed() throws Exception {
    try (Socket frozen = connect(listener.address());
        Socket other = connect(listener.address())) {
      Echo server = accepted.take();
      int total = 4000;
      Thread flood =
          Thread.ofPlatform()
              .start(
                  () -> IntStream.range(0, total).forEach(id -> write(frozen, message(id, 8000))));
      int taken = 0;
      while (server.arrivals.poll(300, TimeUnit.MILLISECONDS) != null) {
        taken++;
      }
      assertThat(taken).isLessThan(total);
      other.getOutputStream().write(message(7, 0));
      assertThat(read(other).hopByHopId()).isEqualTo(7);
      for (int id = 0; id < total; id++) {
        assertThat(read(frozen).hopByHopId()).isEqualTo(id);
      }
      flood.join();
    }
  }

  @Test
  void aPeerThatOwesAnswersIsReadThoughOurQueueToItIsLong() throws Exception {
    try (Socket peer = connect(listener.address())) {
      Echo server = accepted.take();
      reactor.execute(() -> {
        server.connection.keepReading(true);
        IntStream.range(0, 1000).forEach(id -> server.connection.send(raw(message(id, 8000))));
      });
      read(peer);
      write(peer, message(1, 0));
      assertThat(server.arrivals.poll(20, TimeUnit.SECONDS)).isNotNull();
    }
  }

  @Test
  void aQueueThatStopsWhenNearlyFullIsDeliveredWhole() throws Exception {
    try (Socket peer = connect(listener.address())) {
      Echo server = accepted.take();
      var sent = new CompletableFuture<Integer>();
      reactor.execute(() -> {
        int id = 0;
        while (id < 2000 && !server.connection.isNearlyFull()) {
          server.connection.send(raw(message(id++, 60_000)));
        }
        sent.complete(id);
      });
      assertThat(sent.get()).isBetween(900, 1100);
      for (int id = 0; id < sent.get(); id++) {
        assertThat(read(peer).hopByHopId()).isEqualTo(id);
      }
    }
  }

  @Test
  void closingDeliversWhatWasSent() throws Exception {
    try (Socket peer = connect(listener.address())) {
      Echo server = accepted.take();
      byte[] last = message(9, 30_000);
      reactor.execute(() -> {
        server.connection.send(raw(last));
        server.connection.close();
      });
      assertThat(read(peer).hopByHopId()).isEqualTo(9);
      assertThat(peer.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void aPortInUseIsReported() {
    assertThatThrownBy(() -> new DiameterListener(listener.address(), loops))
        .hasMessageContaining("cannot listen for Diameter on");
  }

  @Test
  void tlsShowsTheCertifiedNamesAndRefusesAStranger() throws Exception {
    X509Bundle authority = authority();
    var secure = new DiameterListener(FREE_PORT, tls("hss.example", authority, authority), loops);
    Echo client = dial(secure.address(), tls("mme.example", authority, authority));
    Echo server = accepted.take();
    server.arrivals.take();
    client.arrivals.take();
    assertThat(List.of(server.connection.isTls(), client.connection.isTls())).containsOnly(true);
    assertThat(server.connection.certifiedNames()).containsExactly("mme.example");
    assertThat(client.connection.certifiedNames()).containsExactly("hss.example");

    dial(secure.address(), tls("mme.example", authority(), authority));
    Echo refused = accepted.take();
    refused.closed.acquire();
    assertThat(refused.arrivals).isEmpty();
  }

  @Test
  void tlsCarriesMoreThanTheKernelTakesAndThenClosesInOrder() throws Exception {
    X509Bundle authority = authority();
    var secure = new DiameterListener(FREE_PORT, tls("hss.example", authority, authority), loops);
    Echo client = dial(secure.address(), tls("mme.example", authority, authority));
    Echo server = accepted.take();
    client.arrivals.take();
    reactor.execute(() ->
        IntStream.range(0, 300).forEach(id -> client.connection.send(raw(message(id, 60_000)))));
    for (int answer = 0; answer < 300; answer++) {
      client.arrivals.take();
    }
    reactor.execute(() -> {
      server.connection.send(raw(message(1, 0)));
      server.connection.close();
    });
    client.closed.acquire();
    assertThat(client.arrivals).hasSize(1);
    assertThat(client.connection.fault()).isEmpty();
  }

  @Test
  void aConnectionEndsWhenItsAuthorityIsNoLongerTrusted() throws Exception {
    X509Bundle authority = authority();
    var secure = new DiameterListener(FREE_PORT, tls("hss.example", authority, authority), loops);
    Echo client = dial(secure.address(), tls("mme.example", authority, authority));
    Echo server = accepted.take();
    client.arrivals.take();
    sockets.review(tls("hss.example", authority, authority));
    reactor.execute(() -> client.connection.send(raw(message(2, 0))));
    assertThat(client.arrivals.poll(20, TimeUnit.SECONDS)).isNotNull();

    sockets.review(tls("hss.example", authority, authority()));
    assertThat(server.closed.tryAcquire(20, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void anAssociationCarriesEachMessageInOneOfItsOwn() throws Exception {
    try (Socket peer = connect(listenAsSctp())) {
      Echo server = accepted.take();
      SctpOverTcp channel = channels.take();
      channel.changes.add(AssocChangeEvent.COMM_UP);
      channel.room.drainPermits();
      channel.room.release(3);
      for (int id = 0; id < 20; id++) {
        write(peer, message(id, 5000));
      }
      for (int id = 0; id < 20; id++) {
        assertThat(read(peer).hopByHopId()).isEqualTo(id);
        channel.room.release();
      }
      assertThat(channel.sent)
          .hasSize(20)
          .containsOnly(new SctpOverTcp.Sent(message(0, 5000).length, 0, 46, false));
      assertThat(hasDeliveredAll(server.connection)).as("it cannot tell").isFalse();
      reactor.execute(server.connection::reset);
      server.closed.acquire();
      assertThat(server.connection.remoteAddress()).isEqualTo("192.0.2.2");
      assertThat(server.connection.remoteAddresses()).hasSize(2);
      assertThat(server.connection.localAddresses())
          .as("those that the peer can use")
          .containsExactly(
              InetAddress.ofLiteral("192.0.2.1").getAddress(),
              InetAddress.ofLiteral("198.51.100.1").getAddress());
      assertThatThrownBy(() -> read(peer)).hasMessageContaining("reset");
    }
  }

  @Test
  void anAssociationThatIsLostOrRestartedEndsItsConnection() throws Exception {
    InetSocketAddress address = listenAsSctp();
    for (var change : List.of(AssocChangeEvent.COMM_LOST, AssocChangeEvent.RESTART)) {
      try (Socket peer = connect(address)) {
        Echo server = accepted.take();
        channels.take().changes.add(change);
        write(peer, message(1, 0));
        server.closed.acquire();
        assertThat(server.connection.fault()).isPresent();
        assertThat(server.arrivals).isEmpty();
      }
    }
  }

  @Test
  void anAssociationClosesInOrderFromEitherEnd() throws Exception {
    InetSocketAddress address = listenAsSctp();
    try (Socket peer = connect(address)) {
      Connection server = accepted.take().connection;
      reactor.execute(() -> {
        server.send(raw(message(1, 0)));
        server.close();
      });
      assertThat(read(peer).hopByHopId()).isEqualTo(1);
      assertThat(peer.getInputStream().read()).isEqualTo(-1);
    }
    try (Socket peer = connect(address)) {
      write(peer, message(2, 0));
      peer.shutdownOutput();
      Echo server = accepted.take();
      server.closed.acquire();
      assertThat(server.arrivals).hasSize(1);
      assertThat(server.connection.fault()).isEmpty();
    }
  }

  private InetSocketAddress listenAsSctp() throws IOException {
    Wire.Source tcp = TcpWire.Server.bind(FREE_PORT, DiameterListener.BACKLOG);
    Wire.Source associations =
        new Wire.Source() {
          @Override
          public int descriptor() {
            return tcp.descriptor();
          }

          @Override
          public InetSocketAddress address() {
            return tcp.address();
          }

          @Override
          public @Nullable Wire accept() throws IOException {
            Wire wire = tcp.accept();
            if (wire == null) {
              return null;
            }
            var channel = new SctpOverTcp(wire);
            channels.add(channel);
            return new Association(channel, wire.descriptor());
          }

          @Override
          public void close() {
            tcp.close();
          }
        };
    return new DiameterListener(associations, null, loops).address();
  }

  /** Returns once the thread serves its sockets in slices. */
  private void keepBusy() {
    var sliced = new CompletableFuture<Boolean>();
    reactor
        .paced()
        .beforeSleep(() -> {
          for (long until = System.nanoTime() + Pace.SLOT_NANOS; System.nanoTime() - until < 0; ) {
            Thread.onSpinWait();
          }
          long nowNanos = reactor.pollNanos();
          if (reactor.pace().nextSlotNanos(0, nowNanos) - nowNanos > 6 * Pace.SLOT_NANOS) {
            sliced.complete(true);
          }
          reactor.executeIn(0, () -> {});
        });
    sliced.join();
  }

  @Test
  void aDialThatIsRefusedSaysSo() {
    listener.close();
    var failure = new CompletableFuture<Throwable>();
    sockets.dial(listener.address(), this::accept, failure::complete);
    assertThat(failure.join()).hasMessageContaining("refused");
  }

  private Echo accept(Connection connection) {
    Echo echo = new Echo(connection, true);
    accepted.add(echo);
    return echo;
  }

  private Echo dial(InetSocketAddress address, DiameterTls tls) throws Exception {
    CompletableFuture<Echo> dialled = new CompletableFuture<>();
    sockets.dial(
        address,
        tls,
        connection -> {
          Echo echo = new Echo(connection, false);
          connection.send(raw(message(1, 0)));
          dialled.complete(echo);
          return echo;
        },
        dialled::completeExceptionally);
    return dialled.get();
  }

  private static X509Bundle authority() throws Exception {
    return new CertificateBuilder()
        .subject("CN=authority")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private DiameterTls tls(String name, X509Bundle issuer, X509Bundle trusted) throws Exception {
    X509Bundle own =
        new CertificateBuilder().subject("CN=" + name).addSanDnsName(name).buildIssuedBy(issuer);
    return new DiameterTls(
        pem(own.getCertificatePEM()),
        pem(own.getPrivateKeyPEM()),
        List.of(trusted.getCertificate()));
  }

  private Path pem(String text) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "tls", ".pem"), text);
  }

  /** Its receive window is small, so that a few kilobytes fill it. */
  private boolean hasDeliveredAll(Connection connection) {
    return CompletableFuture.supplyAsync(
            () -> connection.hasDelivered(connection.writtenBytes()), reactor)
        .join();
  }

  private boolean isBehind(Connection connection) {
    return CompletableFuture.supplyAsync(connection::isBehind, reactor).join();
  }

  private static Socket connect(InetSocketAddress address) throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(4096);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(30_000);
    socket.connect(address);
    return socket;
  }

  private static MessageWriter raw(byte[] bytes) {
    return new MessageWriter().putEncoded(bytes);
  }

  private static byte[] message(int id, int payloadBytes) {
    return new MessageWriter()
        .beginRequest(Command.NOTIFY, id, id)
        .putOctets(Avp.CLASS, new byte[payloadBytes])
        .end()
        .toBytes();
  }

  private static void write(Socket socket, byte[] bytes) {
    try {
      socket.getOutputStream().write(bytes);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static Message read(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    int first = in.readInt();
    byte[] bytes = ByteBuffer.allocate(first & 0xffffff).putInt(first).array();
    in.readFully(bytes, 4, bytes.length - 4);
    return new Message().wrap(bytes, 0);
  }

  private static final class Echo implements Connection.Listener {
    final BlockingQueue<Long> arrivals = new LinkedBlockingQueue<>();
    final Semaphore closed = new Semaphore(0);
    final Connection connection;
    final boolean echoes;

    Echo(Connection connection, boolean echoes) {
      this.connection = connection;
      this.echoes = echoes;
    }

    @Override
    public void onMessage(Message message, long arrivedNanos) {
      arrivals.add(arrivedNanos);
      if (echoes) {
        connection.send(raw(message.copy()));
      }
    }

    @Override
    public void onClose() {
      closed.release();
    }
  }
}
