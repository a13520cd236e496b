package io.kestrel.sbi;

import static io.kestrel.sbi.RawCaller.DATA;
import static io.kestrel.sbi.RawCaller.END_STREAM;
import static io.kestrel.sbi.RawCaller.RST_STREAM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.transport.Reactor;
import io.kestrel.udm.Nf;
import io.kestrel.udm.http.HttpRequest;
import io.kestrel.udm.http.HttpResponse;
import io.kestrel.udm.http.HttpSender;
import io.kestrel.udm.http.Responder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The listener and the client on real sockets, before a handler that goes by the path. */
@Timeout(60)
class SbiTest {
  private static final long SECOND = 1_000_000_000;
  private static final int PREFACE_BYTES = 24;
  private static final int HEADERS = 1;
  private static final String SETTINGS = "000000040000000000";
  private static final String GO_AWAY_UNUSED = "000008070000000000" + "0000000000000000";

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final Reactor reactor = new Reactor("sbi-test", failures::add);
  private final Set<String> refusals = ConcurrentHashMap.newKeySet();
  private final BlockingQueue<Responder> held = new LinkedBlockingQueue<>();
  private final BlockingQueue<Long> waits = new LinkedBlockingQueue<>();
  private final AtomicInteger served = new AtomicInteger();
  @TempDir private Path folder;
  private SbiServer server;
  private SbiListener listener;

  @AfterEach
  void close() {
    listener.close();
    reactor.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void manyRequestsShareOneConnection() throws Exception {
    listen(null);
    SbiClient client = client(null, 30 * SECOND);
    List<CompletableFuture<HttpResponse>> all =
        IntStream.range(0, 2000)
            .mapToObj(i -> send(client, "http://127.0.0.1", "/echo", "{}" + i))
            .toList();
    for (int i = 0; i < all.size(); i++) {
      assertThat(all.get(i).get().body()).asString().isEqualTo("127.0.0.1 {}" + i);
    }
    assertThat(onThread(() -> server.heldBytes)).isZero();
  }

  @Test
  void whatWaitedInAStallIsAsOldAsThat() throws Exception {
    listen(null);
    List<RawCaller> callers = new ArrayList<>(List.of(new RawCaller(listener.address())));
    callers.getFirst().settle();
    var stalled = new CompletableFuture<Void>();
    var resumed = new CompletableFuture<Void>();
    reactor.execute(() -> {
      stalled.complete(null);
      resumed.join();
    });
    stalled.get();
    try {
      // More connect meanwhile than Netty would accept in a turn.
      for (int i = 0; i < 40; i++) {
        callers.add(new RawCaller(listener.address()));
      }
      for (RawCaller caller : callers) {
        caller.open(1, "/echo", RawCaller.END_STREAM);
        caller.out.flush();
      }
      Thread.sleep(500);
    } finally {
      resumed.complete(null);
    }
    for (RawCaller caller : callers) {
      try (caller) {
        assertThat(waits.take()).isGreaterThanOrEqualTo(SECOND / 2);
        caller.settle();
      }
    }
  }

  @Test
  void anIdleConnectionDoesNotAgeItsNextRequest() throws Exception {
    listen(null);
    try (var caller = new RawCaller(listener.address())) {
      caller.settle();
      Thread.sleep(2000);
      caller.open(1, "/echo", RawCaller.END_STREAM);
      caller.settle();
      assertThat(waits.take()).isLessThan(2 * SECOND);
    }
  }

  @Test
  void aLargeBodyIsRefusedUnseen() throws Exception {
    listen(null);
    SbiClient client = client(null, 30 * SECOND);
    assertThat(
            send(client, "http://127.0.0.1", "/echo", "x".repeat(HttpRequest.MAX_BODY_BYTES + 1))
                .get()
                .status())
        .isEqualTo(413);
    assertThat(served).hasValue(0);
    assertThat(
            send(client, "http://127.0.0.1", "/echo", "x".repeat(HttpRequest.MAX_BODY_BYTES))
                .get()
                .status())
        .isEqualTo(200);
  }

  @Test
  void aFloodOfUnfinishedStreamsIsBoundedAndLeavesRoom() throws Exception {
    listen(null);
    try (var flood = new RawCaller(listener.address())) {
      for (int stream = 1; stream < 8000; stream += 2) {
        flood.open(stream, "/echo", 0);
        flood.write(DATA, 0, stream, new byte[16_000]);
      }
      assertThat((long) flood.await(RST_STREAM).lastInt())
          .isEqualTo(Http2Error.REFUSED_STREAM.code());
      flood.settle();
      assertThat(onThread(() -> server.heldBytes)).isBetween(40L << 20, 49L << 20);
      assertThat(send(client(null, 30 * SECOND), "http://127.0.0.1", "/echo", "").get().status())
          .isEqualTo(200);
    }
    while (onThread(() -> server.heldBytes) != 0) {
      Thread.sleep(10);
    }
    assertThat(refusals).contains("no_memory");
  }

  @Test
  void aCallerThatNeverReadsHoldsBoundedMemoryAndIsClosed() throws Exception {
    listen(null);
    try (var deaf = new RawCaller(listener.address())) {
      assertThatThrownBy(
              () -> {
                for (int stream = 1; stream > 0; stream += 2) {
                  deaf.open(stream, "/echo", END_STREAM);
                }
              })
          .isInstanceOf(IOException.class);
    }
    assertThat(served).hasValueLessThan(50_000);
    while (onThread(() -> server.heldBytes) != 0) {
      Thread.sleep(10);
    }
    assertThat(send(client(null, 30 * SECOND), "http://127.0.0.1", "/echo", "").get().status())
        .isEqualTo(200);
  }

  @Test
  void aCancelledStreamHasNoAnswerAndItsCallersResetIsSeen() throws Exception {
    listen(null);
    try (var caller = new RawCaller(listener.address())) {
      caller.open(1, "/hold", END_STREAM);
      caller.open(3, "/hold", END_STREAM);
      caller.write(RST_STREAM, 0, 3, new byte[] {0, 0, 0, 8});
      caller.settle();
      Responder first = held.take();
      Responder second = held.take();
      assertThat(onThread(() -> List.of(first.isOpen(), second.isOpen())))
          .containsExactly(true, false);
      reactor.execute(() -> {
        second.answer(HttpResponse.NO_CONTENT);
        first.cancel();
      });
      RawCaller.Frame reset = caller.await(RST_STREAM);
      assertThat(List.of(reset.stream(), reset.lastInt()))
          .containsExactly(1, (int) Http2Error.CANCEL.code());
    }
  }

  @Test
  void aStopFinishesWhatIsUnderWay() throws Exception {
    listen(null);
    try (var caller = new RawCaller(listener.address())) {
      caller.open(1, "/hold", END_STREAM);
      caller.settle();
      var stopped = new CountDownLatch(1);
      reactor.execute(() -> server.stop(stopped::countDown));
      assertThat(caller.await(RawCaller.GOAWAY).lastInt()).isZero();
      reactor.execute(() -> held.remove().answer(HttpResponse.ok(new byte[] {'1'})));
      assertThat(caller.await(DATA).payload()).containsExactly('1');
      stopped.await();
    }
  }

  @Test
  void randomFramesHarmOnlyTheirConnection() throws Exception {
    listen(null);
    var random = new SplittableRandom(1);
    for (int round = 0; round < 300; round++) {
      try (var caller = new RawCaller(listener.address())) {
        caller.open(1, "/hold", random.nextInt(2));
        for (int frame = 0; frame < 4; frame++) {
          byte[] payload = new byte[random.nextInt(10)];
          random.nextBytes(payload);
          caller.write(random.nextInt(11), random.nextInt(6), random.nextInt(4), payload);
        }
        caller.out.flush();
      }
    }
    assertThat(send(client(null, 30 * SECOND), "http://127.0.0.1", "/echo", "").get().status())
        .isEqualTo(200);
    while (onThread(() -> server.heldBytes) != 0) {
      Thread.sleep(10);
    }
  }

  @Test
  void anUnansweredRequestMayHaveArrivedAndEndsItsConnection() throws Exception {
    listen(null);
    SbiClient client = client(null, SECOND / 2);
    assertThat(send(client, "http://127.0.0.1", "/hold", "").get()).isSameAs(HttpResponse.SILENCE);
    Responder stream = held.take();
    while (onThread(stream::isOpen)) {
      Thread.sleep(10);
    }
  }

  @Test
  void aRequestThatMissesItsDeadlineIsNeverWritten() throws Exception {
    listen(null);
    SbiClient client = client(null, 30 * SECOND);
    try (var mute = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var request =
          new HttpSender.Outgoing(
              "POST",
              URI.create("http://127.0.0.1:" + mute.getLocalPort() + "/x"),
              "secret".getBytes(UTF_8));
      var response = new CompletableFuture<HttpResponse>();
      reactor.execute(
          () -> client.send(request, reactor.nowNanos() + SECOND / 4, response::complete));
      assertThat(response.get()).isSameAs(HttpResponse.UNSENT);
    }
  }

  @Test
  void aServerThatGaveAConnectionUpUnusedGetsTheNextRequestBeforeItsSettings() throws Exception {
    listen(null);
    SbiClient client = client(null, 30 * SECOND);
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var request =
          new HttpSender.Outgoing(
              "POST", URI.create("http://127.0.0.1:" + server.getLocalPort() + "/x"), new byte[0]);
      var first = new CompletableFuture<HttpResponse>();
      reactor.execute(
          () -> client.send(request, reactor.nowNanos() + 30 * SECOND, first::complete));
      try (Socket caller = server.accept()) {
        caller.getOutputStream().write(HexFormat.of().parseHex(SETTINGS));
        awaitHeaders(caller);
        caller.getOutputStream().write(HexFormat.of().parseHex(GO_AWAY_UNUSED));
        assertThat(first.get()).isSameAs(HttpResponse.UNSENT);
      }

      reactor.execute(() -> client.send(request, reactor.nowNanos() + 30 * SECOND, _ -> {}));
      try (Socket caller = server.accept()) {
        awaitHeaders(caller);
      }
    }
  }

  /** Reads a new connection up to its first request. It throws if the client gives up first. */
  private static void awaitHeaders(Socket caller) throws IOException {
    var in = new DataInputStream(caller.getInputStream());
    in.skipNBytes(PREFACE_BYTES);
    for (int head = in.readInt(); (head & 0xff) != HEADERS; head = in.readInt()) {
      in.skipNBytes(5L + (head >>> Byte.SIZE));
    }
  }

  @Test
  void bothEndsMustBeCertified() throws Exception {
    X509Bundle ours = authority();
    X509Bundle theirs = authority();
    SbiTls udm = tls(ours, "localhost", ours);
    SbiThread thread = listen(udm);
    SbiClient amf = client(tls(ours, "amf.example", ours), 30 * SECOND);
    assertThat(send(amf, "https://localhost", "/echo", "").get().body())
        .asString()
        .isEqualTo("amf.example ");

    assertThat(send(amf, "https://127.0.0.1", "/echo", "").get()).isSameAs(HttpResponse.UNSENT);
    for (SbiTls stranger :
        List.of(tls(theirs, "amf.example", ours), tls(ours, "amf.example", theirs))) {
      assertThat(send(client(stranger, 30 * SECOND), "https://localhost", "/echo", "").get())
          .isSameAs(HttpResponse.UNSENT);
    }
    assertThat(send(client(null, 30 * SECOND), "http://localhost", "/echo", "").get())
        .isSameAs(HttpResponse.UNSENT);

    // An authority that is dropped loses its open connections too.
    SbiTls renewed = tls(ours, "localhost", theirs);
    reactor.execute(() -> thread.renew(renewed));
    assertThat(send(amf, "https://localhost", "/echo", "").get().isAnswer()).isFalse();
    assertThat(served).hasValue(1);
  }

  private SbiThread listen(SbiTls tls) throws Exception {
    SbiThread thread = onThread(() -> new SbiThread(reactor, tls, refusals::add));
    server = onThread(() -> new SbiServer(thread, this::serve));
    listener =
        new SbiListener(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), List.of(server));
    return thread;
  }

  private void serve(Nf caller, HttpRequest request, Responder responder) {
    served.incrementAndGet();
    waits.add(request.heldNanos());
    if (request.target().equals("/hold")) {
      held.add(responder);
    } else {
      String echo = caller.name() + " " + new String(request.body(), UTF_8);
      responder.answer(HttpResponse.ok(echo.getBytes(UTF_8)));
    }
  }

  private SbiClient client(SbiTls tls, long deliveryNanos) throws Exception {
    return onThread(() -> new SbiClient(new SbiThread(reactor, tls, _ -> {}), deliveryNanos));
  }

  private CompletableFuture<HttpResponse> send(
      SbiClient client, String root, String path, String body) {
    var request =
        new HttpSender.Outgoing(
            "PUT",
            URI.create(root + ":" + listener.address().getPort() + path),
            body.getBytes(UTF_8));
    var response = new CompletableFuture<HttpResponse>();
    reactor.execute(
        () -> client.send(request, reactor.nowNanos() + 30 * SECOND, response::complete));
    return response;
  }

  private <T> T onThread(Supplier<T> task) throws Exception {
    return CompletableFuture.supplyAsync(task, reactor).get();
  }

  private static X509Bundle authority() throws Exception {
    return new CertificateBuilder()
        .subject("CN=authority")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private SbiTls tls(X509Bundle issuer, String name, X509Bundle trusted) throws Exception {
    X509Bundle own =
        new CertificateBuilder().subject("CN=nf").addSanDnsName(name).buildIssuedBy(issuer);
    Path certificate = Files.writeString(folder.resolve("own.pem"), own.getCertificatePEM());
    Path key = Files.writeString(folder.resolve("key.pem"), own.getPrivateKeyPEM());
    return new SbiTls(certificate, key, List.of(trusted.getCertificate()));
  }
}
