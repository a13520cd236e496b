package io.kestrel.transport;

import static io.kestrel.codec.Endpoint.Role.AGENT;
import static io.kestrel.codec.Endpoint.Role.NODE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Core;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import io.kestrel.transport.link.Complaints;
import io.kestrel.transport.link.LinkSettings;
import io.kestrel.transport.link.LinkTls;
import io.kestrel.transport.link.Links;
import io.kestrel.transport.link.TrunkPlan;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A core must not be able to tell which thread runs it, since the simulator has no threads. */
@Timeout(120)
class SeatTest {
  private static final Endpoint SHARD = new Endpoint(NODE, 0, 1, 0);
  private static final long MS = 1_000_000;

  @TempDir Path folder;
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final List<Reactor> reactors = new ArrayList<>();
  private final Reactor home = newReactor("home").paced();
  private final Echo shard = new Echo();
  private final Seat seat = home.newSharedSeat();
  private final List<Caller> callers = new ArrayList<>();

  private volatile long homesWorkNanos = 5 * MS;

  @BeforeEach
  void linkThreeThreads() {
    seat.fill(() -> shard).join();
    for (Reactor reactor : List.of(home, newReactor("other"), newReactor("other"))) {
      var self = new Endpoint(AGENT, 0, 1, callers.size());
      callers.add(new Caller());
      LocalLink.connect(
          new LocalLink.End(reactor, callers.getLast(), self),
          new LocalLink.End(home, shard, SHARD));
      reactor.standInAt(List.of(seat));
    }
    home.beforeSleep(() -> LockSupport.parkNanos(homesWorkNanos));
  }

  @AfterEach
  void stop() {
    reactors.forEach(Reactor::close);
  }

  @Test
  void eventsKeepTheirOrderAndNeverOverlapWhileTheCoreChangesThreads() throws Exception {
    callFromAnotherProcess();
    var queued = new AtomicInteger();
    var ran = new AtomicInteger();

    await(() -> {
      int number = queued.getAndIncrement();
      seat.execute(() -> shard.alone(() -> assertThat(ran.getAndIncrement()).isEqualTo(number)));
      return shard.turnsAway.get() >= 300 && callers.getLast().answers.get() >= 2000;
    });

    callers.forEach(caller -> caller.calling = false);
    await(() -> ran.get() == queued.get() && callers.stream().allMatch(Caller::isAnswered));
  }

  @Test
  void aCoreWhoseThreadIsStuckFallsSilent() {
    await(() -> shard.turnsAway.get() > 0);
    var thaw = new Semaphore(0);
    home.execute(thaw::acquireUninterruptibly);

    await(thaw::hasQueuedThreads);
    long stuckNanos = System.nanoTime();
    await(() -> System.nanoTime() - stuckNanos > Reactor.LONGEST_UNPOLLED_NANOS);
    letOthersTurn();
    int events = shard.events.get();
    letOthersTurn();
    assertThat(shard.events).hasValue(events);

    thaw.release();
    callers.forEach(caller -> caller.calling = false);
    await(() -> callers.stream().allMatch(Caller::isAnswered));
  }

  @Test
  void aCoreComesHomeWhenNobodyStandsInAnyLonger() {
    await(() -> shard.turnsAway.get() > 0);
    homesWorkNanos = 0;
    reactors.subList(1, reactors.size()).forEach(Reactor::close);

    var ranAtHome = new AtomicBoolean();
    seat.execute(() -> ranAtHome.set(home.eventLoop().inEventLoop()));
    await(ranAtHome::get);
  }

  @Test
  void nobodyStandsInSoonAfterALongStep() {
    await(() -> shard.turnsAway.get() > 0);
    long stepNanos = 5 * Reactor.LONGEST_UNPOLLED_NANOS;
    var endNanos = new CompletableFuture<Long>();
    var turnsAway = new AtomicInteger();
    seat.execute(() -> {
      long beganNanos = System.nanoTime();
      await(() -> System.nanoTime() - beganNanos > stepNanos);
      // This step's own turn may be a stand-in's.
      turnsAway.set(shard.turnsAway.get() + 1);
      endNanos.complete(System.nanoTime());
    });

    long stepEndNanos = endNanos.join();
    await(() -> shard.turnsAway.get() > turnsAway.get());
    assertThat(System.nanoTime() - stepEndNanos).isGreaterThan(2 * stepNanos);
  }

  @Test
  void noThreadRunsACoreThatHasFailed() {
    await(() -> callers.stream().allMatch(caller -> caller.answers.get() > 0));
    var eventsBefore = new AtomicInteger();
    var planted = new IllegalStateException("planted");
    seat.execute(() -> {
      eventsBefore.set(shard.events.get());
      throw planted;
    });

    while (!failures.remove(planted)) {
      LockSupport.parkNanos(MS);
    }
    letOthersTurn();
    assertThat(shard.events).hasValue(eventsBefore.get());
  }

  private void letOthersTurn() {
    for (Caller other : callers.subList(1, callers.size())) {
      int calls = other.calls.get();
      await(() -> other.calls.get() > calls + 10);
    }
  }

  private void await(BooleanSupplier condition) {
    do {
      LockSupport.parkNanos(MS);
      assertThat(failures).isEmpty();
      assertThat(Thread.interrupted()).as("timed out").isFalse();
    } while (!condition.getAsBoolean());
  }

  private void callFromAnotherProcess() throws Exception {
    X509Bundle authority =
        new CertificateBuilder()
            .subject("CN=authority")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Links here = newLinks(SHARD, authority);
    here.add(home, shard, SHARD);
    var address = here.listen(SHARD, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

    var far = new Endpoint(AGENT, 0, 2, 0);
    Links there = newLinks(far, authority);
    callers.add(new Caller());
    there.add(newReactor("far"), callers.getLast(), far);
    there.dial(List.of(TrunkPlan.direct(far, SHARD, address)));
  }

  private Links newLinks(Endpoint self, X509Bundle authority) throws Exception {
    X509Bundle own =
        new CertificateBuilder().subject("CN=" + self.commonName()).buildIssuedBy(authority);
    LinkTls tls =
        LinkTls.load(
            self,
            write(authority.getCertificatePEM()),
            write(own.getCertificatePEM()),
            write(own.getPrivateKeyPEM()));
    return new Links(new LinkSettings(16, 600 * MS, () -> tls, _ -> true, new Complaints(_ -> {})));
  }

  private Path write(String pem) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "", ".pem"), pem);
  }

  private Reactor newReactor(String name) {
    reactors.add(new Reactor(name, failures::add));
    return reactors.getLast();
  }

  /** Sends each number back. Its turns away from home are slow, so that much comes meanwhile. */
  private final class Echo implements Core {
    final AtomicInteger events = new AtomicInteger();
    final AtomicInteger turnsAway = new AtomicInteger();
    private final AtomicBoolean inUse = new AtomicBoolean();
    private long nowNanos = System.nanoTime();

    void alone(Runnable event) {
      assertThat(inUse.getAndSet(true)).as("another thread is inside").isFalse();
      events.incrementAndGet();
      event.run();
      inUse.set(false);
    }

    @Override
    public void setTime(long nanos) {
      alone(() -> {
        assertThat(nanos - nowNanos).isNotNegative();
        nowNanos = nanos;
      });
    }

    @Override
    public void onOpen(Link link) {
      alone(() -> {});
    }

    @Override
    public void onMessage(Link link, Decoder message) {
      int number = message.getInt();
      alone(() -> link.send(out -> out.putInt(number)));
    }

    @Override
    public void onClose(Link link) {}

    @Override
    public void endTurn() {
      alone(() -> {
        if (!home.eventLoop().inEventLoop()) {
          LockSupport.parkNanos(turnsAway.incrementAndGet() % 8 * MS);
        }
      });
    }
  }

  /** Sends the next number in each turn, and wants them back in order. */
  private static final class Caller implements Core {
    final AtomicInteger calls = new AtomicInteger();
    final AtomicInteger answers = new AtomicInteger();
    volatile boolean calling = true;
    private Link link;

    boolean isAnswered() {
      return answers.get() == calls.get();
    }

    @Override
    public void setTime(long nowNanos) {}

    @Override
    public void onOpen(Link opened) {
      link = opened;
    }

    @Override
    public void onMessage(Link from, Decoder message) {
      assertThat(message.getInt()).isEqualTo(answers.getAndIncrement());
    }

    @Override
    public void onClose(Link closed) {}

    @Override
    public void endTurn() {
      if (calling && link != null) {
        link.send(out -> out.putInt(calls.getAndIncrement()));
      }
    }
  }
}
