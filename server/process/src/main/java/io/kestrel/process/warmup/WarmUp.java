package io.kestrel.process.warmup;

import io.kestrel.client.Provisioning;
import io.kestrel.config.setup.FileTrees;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Subscriber;
import io.kestrel.transport.Reactor;
import io.kestrel.transport.diameter.DiameterSockets;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plays attaches against a scratch cluster, through an overload and the loss and rebuild of a site.
 * A process gets its whole share the moment that it serves, which the interpreter cannot carry. And
 * code that was compiled without having seen an overload or a failover is thrown away at the first
 * one.
 */
public final class WarmUp {
  static final int SUBSCRIBERS = 4000;
  static final long FIRST_IMSI = 1_001_010_000_000_000L;
  static final long FIRST_MSISDN = 1_999_000_000_000L;

  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration LIMIT = Duration.ofMillis(Long.getLong("hss.warmUpMillis", 5000));
  private static final Duration TRAINING_LIMIT = Duration.ofMinutes(1);
  private static final int MMES = 32;
  private static final int ATTACHES_BEFORE_LOSS = 500;
  private static final int ATTACHES_WITHOUT_SITE = 1500;
  private static final int ATTACHES = 60_000;
  private static final long POLL_NANOS = 10_000_000;

  private final ScratchCluster cluster;
  private final RandomGenerator random;
  private final long endNanos;
  private final BitSet unstored = new BitSet();
  private final AtomicInteger provisioned = new AtomicInteger();
  private final AtomicInteger attaches = new AtomicInteger();

  private WarmUp(ScratchCluster cluster, RandomGenerator random, Duration limit) {
    this.cluster = cluster;
    this.random = random;
    unstored.set(0, SUBSCRIBERS);
    endNanos = System.nanoTime() + limit.toNanos();
  }

  /**
   * Blocks for a few seconds. A failure costs only speed, so it is logged and no more.
   *
   * @param scratch a folder, which is deleted before and after
   */
  public static void run(Path scratch, Supplier<RandomGenerator> randoms) {
    try {
      if (LIMIT.isPositive()) {
        LOG.info("Warmed up on {} scratch attaches", play(scratch, randoms, LIMIT));
      }
    } catch (IOException | GeneralSecurityException e) {
      LOG.warn("Starting without a warm-up: {}", e.toString());
    }
  }

  /** Plays all of it, however long that takes, for the JVM to record. */
  public static void train(Path scratch, Supplier<RandomGenerator> randoms)
      throws IOException, GeneralSecurityException {
    play(scratch, randoms, TRAINING_LIMIT);
  }

  /** Returns how many subscribers were authenticated, registered and then found by number. */
  static int play(Path scratch, Supplier<RandomGenerator> randoms, Duration limit)
      throws IOException, GeneralSecurityException {
    FileTrees.delete(scratch);
    try (var cluster = new ScratchCluster(Files.createDirectories(scratch), randoms)) {
      return new WarmUp(cluster, randoms.get(), limit).play();
    } finally {
      FileTrees.delete(scratch);
    }
  }

  private int play() throws IOException, GeneralSecurityException {
    InetSocketAddress agent = cluster.start();
    Reactor thread = cluster.startOperator();
    var sockets = new DiameterSockets(thread);
    thread.beforeSleep(this::provisionOnceServing);
    if (await(() -> provisioned.get() == SUBSCRIBERS)) {
      for (int i = 0; i < MMES; i++) {
        String host = "mme" + i + "." + ScratchCluster.REALM;
        sockets.dial(
            agent,
            connection -> new ScratchMme(connection, host, random, attaches::incrementAndGet).peer,
            cluster.failure::complete);
      }
    }
    if (awaitAttaches(ATTACHES_BEFORE_LOSS)) {
      cluster.loseSite();
    }
    if (awaitAttaches(ATTACHES_WITHOUT_SITE)) {
      cluster.rebuildSite();
    }
    awaitAttaches(ATTACHES);
    if (cluster.failure.isDone()) {
      throw new IOException(cluster.failure.join());
    }
    return attaches.get();
  }

  private void provisionOnceServing() {
    if (cluster.operator.isReady() && cluster.operator.inFlight() == 0) {
      for (int index : unstored.stream().toArray()) {
        byte[] keys = new byte[Subscriber.KEYS_BYTES];
        random.nextBytes(keys);
        var subscriber =
            new Subscriber(
                FIRST_IMSI + index,
                FIRST_MSISDN + index,
                keys,
                0x8000,
                0,
                Profile.DEFAULT.name(),
                false,
                List.of());
        new Provisioning(cluster.operator)
            .putLikelyNew(subscriber, answer -> onStored(index, answer));
      }
    }
  }

  /** A cluster that has only just started may be busy, so what it refuses is sent again. */
  private void onStored(int index, Answer answer) {
    if (!(answer instanceof Answer.Refused)) {
      unstored.clear(index);
      provisioned.incrementAndGet();
    }
  }

  private boolean awaitAttaches(int more) {
    int wanted = attaches.get() + more;
    return await(() -> attaches.get() >= wanted);
  }

  /** False once the time is up. */
  private boolean await(BooleanSupplier condition) {
    while (System.nanoTime() - endNanos < 0 && !cluster.failure.isDone()) {
      if (condition.getAsBoolean()) {
        return true;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    return false;
  }
}
