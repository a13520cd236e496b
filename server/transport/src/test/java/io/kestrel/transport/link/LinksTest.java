package io.kestrel.transport.link;

import static io.kestrel.codec.Endpoint.Role.AGENT;
import static io.kestrel.codec.Endpoint.Role.NODE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.codec.Core;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.Link;
import io.kestrel.codec.MalformedException;
import io.kestrel.codec.Release;
import io.kestrel.transport.Reactor;
import io.kestrel.transport.Seat;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class LinksTest {
  private static final Endpoint SHARD = new Endpoint(NODE, 0, 1, 0);
  private static final Endpoint LOOP = new Endpoint(AGENT, 1, 1, 0);
  private static final InetSocketAddress FREE_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @TempDir Path folder;
  private final List<Reactor> reactors = new ArrayList<>();
  private X509Bundle authority;

  @BeforeEach
  void makeAuthority() throws Exception {
    authority = newAuthority();
  }

  @AfterEach
  void stop() {
    reactors.forEach(Reactor::close);
  }

  @Test
  void messagesOfAnySizeArriveWholeAndInOrder() throws Exception {
    Peer node = new Peer(SHARD);
    Peer agent = connect(node);
    assertThat(node.link.peer()).isEqualTo(LOOP);
    assertThat(agent.link.peer()).isEqualTo(SHARD);
    Random random = new Random(1);
    List<String> sent = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      byte[] body = new byte[i == 250 ? 5 << 20 : random.nextInt(i % 10 == 0 ? 100_000 : 50)];
      random.nextBytes(body);
      sent.add("message " + Arrays.hashCode(body));
      agent.send(out -> out.putBytes(body));
    }
    for (String expected : sent) {
      assertThat(node.next()).isEqualTo(expected);
    }
  }

  @Test
  void aPlanThatIsDroppedWhileItsTrunkIsOpenOnlyClosesIt() throws Exception {
    Peer node = new Peer(SHARD);
    Peer agent = connect(node);
    agent.links.dial(List.of());
    assertThat(List.of(node.next(), agent.next())).containsOnly("close");
    CompletableFuture.runAsync(() -> {}, agent.reactor).get(10, SECONDS);
    assertThat(agent.failures).isEmpty();
  }

  @Test
  void aBusyTrunkBetweenSitesWidensFromEitherEndAndKeepsItsOrder() throws Exception {
    for (boolean fromDialler : new boolean[] {true, false}) {
      Peer node = new Peer(SHARD);
      Peer agent = connect(node);
      Peer sender = fromDialler ? agent : node;
      Random random = new Random(1);
      for (int wideRounds = 0; wideRounds < 5; ) {
        wideRounds += node.connections.get() > 1 ? 1 : 0;
        byte[] body = new byte[4 << 20];
        random.nextBytes(body);
        sender.send(out -> out.putBytes(body));
        assertThat((fromDialler ? node : agent).next())
            .isEqualTo("message " + Arrays.hashCode(body));
      }
    }
  }

  @Test
  void coresOfOtherThreadsShareATrunkAndLoseItTogether() throws Exception {
    Peer node = new Peer(SHARD);
    Peer otherShard = new Peer(node, 1);
    Peer agent = new Peer(LOOP);
    Peer otherLoop = new Peer(agent, 1);
    agent.dial(
        node, new TrunkPlan.Ends(LOOP, otherShard.self), new TrunkPlan.Ends(otherLoop.self, SHARD));
    List<Peer> all = List.of(node, otherShard, agent, otherLoop);
    for (Peer peer : all) {
      assertThat(peer.next()).isEqualTo("open");
    }
    assertThat(node.link.peer()).isEqualTo(otherLoop.self);
    assertThat(otherShard.link.peer()).isEqualTo(LOOP);
    for (int i = 0; i < 200; i++) {
      for (Peer peer : all) {
        byte[] body = body(i, all.indexOf(peer));
        peer.send(out -> out.putBytes(body));
      }
    }
    for (int i = 0; i < 200; i++) {
      for (Peer peer : all) {
        assertThat(peer.next())
            .isEqualTo("message " + Arrays.hashCode(body(i, 3 - all.indexOf(peer))));
      }
    }
    agent.send(out -> out.putInt(1000));
    for (Peer peer : all) {
      assertThat(List.of(peer.next(), peer.next())).containsExactly("close", "open");
    }
  }

  @Test
  void whatCameWhileAnotherThreadHadTheSeatIsNotOvertaken() throws Exception {
    Peer node = new Peer(SHARD);
    connect(node);
    Peer shard = new Peer(SHARD);
    Seat seat = node.reactor.newSharedSeat();
    seat.fill(() -> shard).join();
    var links = new CoreLinks(node.reactor, shard);
    var link = new TrunkLink(((TrunkLink) node.link).trunk, 0, links, LOOP);

    node.reactor.execute(() -> {
      assertThat(seat.tryEnter()).isTrue();
      links.onOpen(link);
      links.onBatch(link, batchOf(body(1, 0)));
      shard.events.add("left");
      seat.leave();
      links.onBatch(link, batchOf(body(2, 0)));
    });

    assertThat(List.of(shard.next(), shard.next(), shard.next(), shard.next()))
        .containsExactly(
            "left",
            "open",
            "message " + Arrays.hashCode(body(1, 0)),
            "message " + Arrays.hashCode(body(2, 0)));
  }

  @ParameterizedTest
  @CsvSource({"NODE, true", "AGENT, false"})
  void aLongTurnsEntriesAreTakenWhileTheSeatIsAwayButNotAsManyCalls(
      Endpoint.Role sender, boolean readsOn) throws Exception {
    Peer node = new Peer(SHARD);
    connect(node);
    Peer shard = new Peer(SHARD);
    Seat seat = node.reactor.newSharedSeat();
    seat.fill(() -> shard).join();
    var links = new CoreLinks(node.reactor, shard);
    var link =
        new TrunkLink(((TrunkLink) node.link).trunk, 0, links, new Endpoint(sender, 1, 1, 0));

    CompletableFuture<Boolean> hasRoom =
        CompletableFuture.supplyAsync(
            () -> {
              assertThat(seat.tryEnter()).isTrue();
              links.onOpen(link);
              boolean room = links.onBatch(link, batchOf(new byte[2 << 20]));
              seat.leave();
              return room;
            },
            node.reactor);

    assertThat(hasRoom.get()).isEqualTo(readsOn);
  }

  @Test
  void aThreadThatTakesNothingInMakesTheFarEndUnwritableAndLosesNothing() throws Exception {
    Peer node = new Peer(SHARD);
    Peer stuck = new Peer(node, 1);
    Peer agent = new Peer(LOOP);
    agent.dial(node, new TrunkPlan.Ends(LOOP, stuck.self));
    assertThat(List.of(stuck.next(), agent.next())).containsOnly("open");
    var thaw = new Semaphore(0);
    stuck.reactor.execute(thaw::acquireUninterruptibly);
    byte[] body = new byte[1 << 20];
    for (int i = 0; i < 48; i++) {
      agent.send(out -> out.putBytes(body));
    }
    var full = new CompletableFuture<Boolean>();
    var _ =
        agent
            .reactor
            .eventLoop()
            .schedule(() -> full.complete(agent.link.isFull()), 500, MILLISECONDS);
    assertThat(full.get()).isTrue();
    thaw.release();
    for (int i = 0; i < 48; i++) {
      assertThat(stuck.next()).startsWith("message");
    }
  }

  @Test
  void aLinkToACoreThatDoesNotRunIsLeftOut() throws Exception {
    Peer node = new Peer(SHARD);
    Peer agent = new Peer(LOOP);
    agent.dial(
        node,
        new TrunkPlan.Ends(LOOP, new Endpoint(NODE, 0, 1, 5)),
        new TrunkPlan.Ends(LOOP, SHARD));
    assertThat(List.of(node.next(), agent.next())).containsOnly("open");
    assertThat(agent.link.peer()).isEqualTo(SHARD);
    agent.send(out -> out.putBytes(new byte[1]));
    assertThat(node.next()).startsWith("message");
    assertThat(agent.events).isEmpty();
  }

  @Test
  void aTrunkCarriesNoLinkOfAnotherProcessOrOfAGreaterRole() throws Exception {
    for (Endpoint claimed : List.of(new Endpoint(NODE, 1, 1, 0), new Endpoint(AGENT, 1, 2, 0))) {
      Peer node = new Peer(SHARD);
      new Peer(LOOP).dial(node, new TrunkPlan.Ends(claimed, SHARD));
      node.awaitComplaint("it may not link " + claimed.commonName());
      assertThat(node.events).isEmpty();
    }
  }

  @Test
  void aMalformedMessageClosesItsLinkAndTheDiallerReturns() throws Exception {
    Peer node = new Peer(SHARD);
    Peer agent = connect(node);
    agent.send(out -> out.putInt(1000));
    assertThat(List.of(node.next(), node.next())).containsExactly("close", "open");
    assertThat(List.of(agent.next(), agent.next())).containsExactly("close", "open");
    assertThat(node.failures).isEmpty();
    node.awaitComplaint("Lost a link with agent-1-1: a field of 1000 bytes");
    node.awaitComplaint("Linked with agent-1-1");
  }

  @Test
  void aLinkThatHasJustClosedIsNotTakenForAFullOne() throws Exception {
    Peer agent = connect(new Peer(SHARD));
    var seen = new CompletableFuture<List<Boolean>>();
    agent.reactor.execute(() -> {
      agent.link.close();
      seen.complete(List.of(agent.link.isWritable(), agent.link.isFull()));
    });
    assertThat(seen.get()).containsExactly(false, false);
  }

  @Test
  void anyOtherExceptionFromTheCoreIsFatal() throws Exception {
    Peer node = new Peer(SHARD);
    connect(node).send(out -> out.putBytes(new byte[0]).putByte(1));
    assertThat(node.failures.take()).hasMessage("planted");
  }

  @Test
  void aNewerLinkClosesTheOlderFirst() throws Exception {
    Peer node = new Peer(SHARD);
    connect(node);
    new Peer(LOOP).dial(SHARD, node.address);
    assertThat(List.of(node.next(), node.next())).containsExactly("close", "open");
  }

  @Test
  void aRemovedProcessLosesItsLinkAndGetsNoOther() throws Exception {
    Peer node = new Peer(SHARD);
    connect(node);
    node.welcoming = false;
    assertThat(node.next()).isEqualTo("close");
    node.awaitComplaint("agent-1-1: it is not in the cluster file");
    assertThat(node.events.poll(1, SECONDS)).isNull();
    node.welcoming = true;
    assertThat(node.next()).isEqualTo("open");
  }

  @Test
  void aReplacedHostLosesItsLinkAndIsToldWhileItsSuccessorGetsOne() throws Exception {
    Peer old = new Peer(SHARD);
    Peer agent = connect(old);
    agent.replaced = SHARD;
    assertThat(agent.next()).isEqualTo("close");
    agent.awaitComplaint("node-0-1: it runs on a host that has been replaced");
    assertThat(List.of(old.next(), old.next())).containsExactly("close", "replaced");
    assertThat(agent.events.poll(1, SECONDS)).isNull();

    Peer successor = new Peer(SHARD);
    successor.replaced = SHARD;
    agent.dial(SHARD, successor.listen());
    assertThat(agent.next()).isEqualTo("open");
  }

  @Test
  void aReplacedHostThatDialsNoTrunkLearnsItFromAGreeting() throws Exception {
    Peer node = new Peer(SHARD);
    Peer last = new Peer(new Endpoint(NODE, 2, 1, 0));
    node.replaced = last.self;
    last.links.dial(List.of(TrunkPlan.greeting(last.self, SHARD, node.listen())));
    assertThat(last.next()).isEqualTo("replaced");
    assertThat(node.events).isEmpty();
  }

  @Test
  void aLinkIsMadeAtARoundTripThatAnOpenOneBears() throws Exception {
    long configuredNanos = MILLISECONDS.toNanos(60);
    Peer node = new Peer(SHARD, tls(SHARD), 16, configuredNanos);
    Peer agent = new Peer(LOOP, tls(LOOP), 16, configuredNanos);
    Peer sibling = new Peer(agent, 1);
    try (var path = new SlowPath(node.listen(), Duration.ofMillis(400))) {
      agent.dial(SHARD, path.address());
      assertThat(agent.events.poll(30, SECONDS)).isEqualTo("open");
      assertThat(sibling.answeredNanos.poll(30, SECONDS))
          .as("the round trip that every thread is told")
          .isGreaterThanOrEqualTo(MILLISECONDS.toNanos(400));
    }
  }

  @Test
  void aProcessThatIsRefusedLearnsWhy() throws Exception {
    Peer node = new Peer(SHARD);
    node.welcoming = false;
    Peer agent = new Peer(LOOP);
    agent.dial(SHARD, node.listen());
    agent.awaitComplaint("No link with node-0-1: its cluster file does not list agent-1-1");
    assertThat(agent.complaints.poll(1, SECONDS)).isNull();
    assertThat(agent.events).isEmpty();
    node.welcoming = true;
    agent.awaitComplaint("Linked with node-0-1");
  }

  @Test
  void aShardThatLeavesTheDialSetIsDropped() throws Exception {
    Peer node = new Peer(SHARD);
    connect(node).links.dial(List.of());
    assertThat(node.next()).isEqualTo("close");
    assertThat(node.events.poll(1, SECONDS)).isNull();
  }

  @Test
  void aSilentLinkCloses() throws Exception {
    Peer node = new Peer(SHARD);
    Peer agent = connect(node);
    agent.heartbeats = false;
    node.awaitComplaint("fell silent");
    assertThat(node.next()).isEqualTo("close");
  }

  @Test
  void callersThatNeverShakeHandsMakeWayAndCostNoLink() throws Exception {
    long roundTripNanos = SECONDS.toNanos(100); // So that no handshake times out.
    Peer node = new Peer(SHARD, tls(SHARD), 16, roundTripNanos);
    Peer first = new Peer(LOOP, tls(LOOP), 16, roundTripNanos);
    first.dial(SHARD, node.listen());
    assertThat(node.next()).isEqualTo("open");
    List<Socket> idle = new ArrayList<>();
    try {
      for (int i = 0; i <= Trunks.MAX_CALLERS; i++) {
        idle.add(new Socket(node.address.getAddress(), node.address.getPort()));
      }
      idle.getFirst().setSoTimeout(20_000);
      idle.getFirst().getInputStream().readAllBytes();
      node.awaitComplaint("newer callers needed its place");

      Endpoint late = new Endpoint(AGENT, 2, 1, 0);
      new Peer(late, tls(late), 16, roundTripNanos).dial(SHARD, node.address);
      assertThat(node.next()).isEqualTo("open");
      assertThat(node.link.peer()).isEqualTo(late);
    } finally {
      for (Socket socket : idle) {
        socket.close();
      }
    }
  }

  @Test
  void dialsThatWereGivenUpDuringAPauseGetNoHandshake() throws Exception {
    Peer node = new Peer(SHARD);
    InetSocketAddress address = node.listen();
    var frozen = new Semaphore(0);
    var thaw = new Semaphore(0);
    node.reactor.execute(() -> {
      frozen.release();
      thaw.acquireUninterruptibly();
    });
    frozen.acquire();
    for (int i = 0; i < 20; i++) {
      new Socket(address.getAddress(), address.getPort()).close();
    }
    Thread.sleep(200); // For the kernel to deliver the last FIN.
    thaw.release();
    assertThat(node.complaints.poll(1, SECONDS)).as("a failed handshake").isNull();
    new Peer(LOOP).dial(SHARD, address);
    assertThat(node.next()).isEqualTo("open");
  }

  @Test
  void aPeerThatDoesNotReadMakesTheLinkUnwritableAndThenClosesIt() throws Exception {
    Peer node = new Peer(SHARD);
    Peer agent = connect(node);
    var thaw = new Semaphore(0);
    node.reactor.execute(thaw::acquireUninterruptibly);
    var writable = new LinkedBlockingQueue<Boolean>();
    var warned = new AtomicBoolean();
    byte[] body = new byte[4 << 20];
    for (int i = 0; i < 24; i++) {
      agent.send(out -> out.putBytes(body));
      agent.reactor.execute(() -> {
        warned.compareAndSet(false, agent.link.isNearlyClosed());
        writable.add(agent.link.isWritable());
      });
      boolean roomLeft = writable.take();
      assertThat(roomLeft && i >= 8).isFalse();
      assertThat(warned.get() && i < 12).isFalse();
    }
    assertThat(warned).isTrue();
    assertThat(agent.next()).isEqualTo("close");
    thaw.release();
    agent.awaitComplaint("does not keep up");
  }

  @Test
  void aCertificateOfAnotherAuthorityIsRefused() throws Exception {
    Peer node = new Peer(SHARD);
    X509Bundle foreign = newAuthority();
    String trusted = foreign.getCertificatePEM() + authority.getCertificatePEM();
    Peer agent = new Peer(LOOP, tls(LOOP, foreign, trusted), 16);
    agent.dial(SHARD, node.listen());
    node.awaitComplaint("No link with");
    agent.awaitComplaint("No link with node-0-1");
    assertThat(node.events).isEmpty();
    assertThat(agent.events).isEmpty();
  }

  @Test
  void anAgentCannotPoseAsANode() throws Exception {
    Peer node = new Peer(SHARD);
    Peer impostor = new Peer(new Endpoint(NODE, 1, 1, 0), tls(LOOP), 16);
    impostor.dial(SHARD, node.listen());
    node.awaitComplaint("the certificate is for CN=agent-1-1, not node-1-1");
    assertThat(node.events).isEmpty();
  }

  @Test
  void anAddressThatLeadsToAnotherShardOpensNothing() throws Exception {
    Peer node = new Peer(SHARD);
    Peer agent = new Peer(LOOP);
    agent.dial(new Endpoint(NODE, 0, 1, 3), node.listen());
    agent.awaitComplaint("the address of node-0-1 shard 3 leads to node-0-1 shard 0");
    assertThat(node.events).isEmpty();
    assertThat(agent.events).isEmpty();
  }

  @Test
  void bothEndsSayWhenTheirPartitionsDifferButOnlyOnce() throws Exception {
    Peer node = new Peer(SHARD);
    Peer agent = new Peer(LOOP, tls(LOOP), 32);
    agent.dial(SHARD, node.listen());
    node.awaitComplaint("it has 32 partitions");
    agent.awaitComplaint("it has 16 partitions");
    assertThat(node.complaints.poll(1, SECONDS)).isNull();
    assertThat(node.events).isEmpty();
  }

  @Test
  void wireVersionsMustOverlap() {
    Hello ours = new Hello(2, 3, SHARD, LOOP, 16, 0, true, 0, List.of(), 0, 0, "");
    ours.requireMatch(new Hello(1, 2, LOOP, SHARD, 16, 0, true, 0, List.of(), 0, 0, ""));
    ours.requireMatch(new Hello(3, 9, LOOP, SHARD, 16, 0, true, 0, List.of(), 0, 0, ""));
    for (int version : new int[] {1, 4}) {
      Hello theirs = new Hello(version, version, LOOP, SHARD, 16, 0, true, 0, List.of(), 0, 0, "");
      assertThatThrownBy(() -> ours.requireMatch(theirs))
          .isInstanceOf(MalformedException.class)
          .hasMessageContaining("we speak 2 to 3");
    }
  }

  @Test
  void theLastReleaseIsSpokenToUntilTheLevelHasRisen() {
    var settings = new LinkSettings(16, 0, () -> null, _ -> true, new Complaints(_ -> {}));
    byte[] bytes =
        Encoder.bytesOf(new Hello(6, 6, LOOP, SHARD, 16, 0, true, 0, List.of(), 0, 0, ""));
    Hello old = Hello.decode(new Decoder(bytes, 0, bytes.length - Integer.BYTES));
    assertThat(old.release()).isEqualTo(Release.OLDEST);
    Hello.of(SHARD, LOOP, settings, Level.V6, 0, List.of()).requireMatch(old);
    assertThatThrownBy(
            () -> Hello.of(SHARD, LOOP, settings, Level.V7, 0, List.of()).requireMatch(old))
        .hasMessageContaining("upgrade the older process");
  }

  @Test
  void aRefusedLinkClosesAndSaysWhy() throws Exception {
    Peer node = new Peer(SHARD);
    Peer agent = connect(node);
    assertThat(node.link.peerRelease()).isEqualTo(Release.CURRENT);
    node.reactor.execute(() -> node.link.refuse(Level.V7));
    assertThat(List.of(node.next(), agent.next())).containsOnly("close");
    node.awaitComplaint("finalized at level 7; upgrade it");
  }

  @Test
  void aPortInUseGetsOneLine() throws Exception {
    InetSocketAddress taken = new Peer(SHARD).listen();
    Peer second = new Peer(SHARD);
    assertThatThrownBy(() -> second.links.listen(SHARD, taken))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(":" + taken.getPort())
        .hasMessageNotContaining("\n");
  }

  @Test
  void filesThatCannotMakeALinkAreRefusedWhenLoaded() throws Exception {
    X509Bundle own = issue(SHARD, authority);
    Path ca = write(authority.getCertificatePEM());
    Path certificate = write(own.getCertificatePEM());
    Path key = write(own.getPrivateKeyPEM());
    Path otherKey = write(issue(SHARD, authority).getPrivateKeyPEM());
    Path otherCa = write(newAuthority().getCertificatePEM());
    Path junk = write("junk");
    assertThatThrownBy(() -> LinkTls.load(LOOP, ca, certificate, key))
        .hasMessageContaining("not agent-1-1");
    assertThatThrownBy(() -> LinkTls.load(SHARD, ca, certificate, otherKey))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> LinkTls.load(SHARD, otherCa, certificate, key))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> LinkTls.load(SHARD, ca, junk, key)).isInstanceOf(IOException.class);
  }

  private static byte[] body(int number, int sender) {
    byte[] body = new byte[number * 100 + 1];
    new Random(4L * number + sender).nextBytes(body);
    return body;
  }

  private static Decoder batchOf(byte[] body) {
    byte[] bytes = Encoder.bytesOf(batch -> batch.putSized(out -> out.putBytes(body)));
    return new Decoder(bytes, 0, bytes.length);
  }

  private Peer connect(Peer node) throws Exception {
    Peer agent = new Peer(LOOP);
    agent.dial(SHARD, node.listen());
    assertThat(node.next()).isEqualTo("open");
    assertThat(agent.next()).isEqualTo("open");
    return agent;
  }

  private static X509Bundle newAuthority() throws Exception {
    return new CertificateBuilder()
        .subject("CN=authority")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private static X509Bundle issue(Endpoint self, X509Bundle issuer) throws Exception {
    return new CertificateBuilder().subject("CN=" + self.commonName()).buildIssuedBy(issuer);
  }

  private LinkTls tls(Endpoint self) throws Exception {
    return tls(self, authority, authority.getCertificatePEM());
  }

  private LinkTls tls(Endpoint self, X509Bundle issuer, String trusted) throws Exception {
    X509Bundle own = issue(self, issuer);
    return LinkTls.load(
        self, write(trusted), write(own.getCertificatePEM()), write(own.getPrivateKeyPEM()));
  }

  private Path write(String pem) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "", ".pem"), pem);
  }

  /** A core that records its events, and sends empty messages as heartbeats. */
  private final class Peer implements Core {
    final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    final BlockingQueue<String> complaints = new LinkedBlockingQueue<>();
    final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    final BlockingQueue<Long> answeredNanos = new LinkedBlockingQueue<>();
    final Reactor reactor = new Reactor("peer", failures::add);
    final AtomicInteger connections = new AtomicInteger();
    final Links links;
    final Endpoint self;
    InetSocketAddress address;
    volatile Link link;
    volatile boolean heartbeats = true;
    volatile boolean welcoming = true;
    volatile Endpoint replaced;
    private int turns;

    Peer(Endpoint self) throws Exception {
      this(self, tls(self), 16);
    }

    Peer(Endpoint self, LinkTls tls, int partitions) {
      this(self, tls, partitions, 600_000_000);
    }

    Peer(Endpoint self, LinkTls tls, int partitions, long roundTripNanos) {
      reactors.add(reactor);
      var settings =
          new LinkSettings(
              partitions,
              roundTripNanos,
              Math.max(3 * roundTripNanos, MILLISECONDS.toNanos(1260)),
              () -> {
                connections.incrementAndGet();
                return tls;
              },
              _ -> welcoming,
              process -> process.equals(replaced) ? 1 : 0,
              () -> events.add("replaced"),
              new Complaints(complaints::add));
      this.self = self;
      links = new Links(settings);
      links.add(reactor, this, self);
    }

    /** Another thread of the same process. */
    Peer(Peer first, int thread) {
      reactors.add(reactor);
      self = new Endpoint(first.self.role(), first.self.site(), first.self.process(), thread);
      links = first.links;
      links.add(reactor, this, self);
    }

    void dial(Endpoint shard, InetSocketAddress at) {
      links.dial(List.of(TrunkPlan.direct(self, shard, at)));
    }

    void dial(Peer node, TrunkPlan.Ends... ends) throws IOException {
      links.dial(List.of(new TrunkPlan(self, node.self, node.listen(), List.of(ends))));
    }

    InetSocketAddress listen() throws IOException {
      address = links.listen(self, FREE_PORT);
      return address;
    }

    void send(Encodable message) {
      reactor.execute(() -> link.send(message));
    }

    @Override
    public void onDialAnswered(long roundTripNanos) {
      answeredNanos.add(roundTripNanos);
    }

    String next() throws InterruptedException {
      return events.take();
    }

    void awaitComplaint(String part) throws InterruptedException {
      assertThat(complaints.take()).contains(part);
    }

    @Override
    public void setTime(long nowNanos) {}

    @Override
    public void onOpen(Link opened) {
      link = opened;
      events.add("open");
    }

    @Override
    public void onMessage(Link from, Decoder message) {
      if (message.remaining() > 0) {
        events.add("message " + Arrays.hashCode(message.getBytes()));
      }
      if (message.remaining() > 0) {
        throw new IllegalStateException("planted");
      }
    }

    @Override
    public void onClose(Link closed) {
      events.add("close");
    }

    @Override
    public void endTurn() {
      if (heartbeats && link != null && ++turns % 10 == 0) {
        link.send(_ -> {});
      }
    }
  }
}
