package io.kestrel.process.warmup;

import static io.kestrel.codec.Invariant.check;

import io.kestrel.agent.settings.Role;
import io.kestrel.client.Provisioning;
import io.kestrel.config.setup.FileTrees;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.diameter.peer.Peer;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Subscriber;
import io.kestrel.transport.Reactor;
import io.kestrel.transport.diameter.DiameterSockets;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plays attaches against a scratch cluster, through an overload and the loss, suspension and
 * rebuild of a site. A process gets its whole share the moment that it serves, which the
 * interpreter cannot carry. And code that was compiled without having seen an overload or a
 * failover is thrown away at the first one.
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

  /** The first is profiled, and the second finds what the compiler has left out nonetheless. */
  private static final int LOSSES = 2;

  /** A node's load follows its subscribers, so a small one gains more from a quick return. */
  private static final Duration LIMIT_FOR_A_SUBSCRIBER = Duration.ofNanos(100_000);

  /** A shorter warm-up would be over before its first attach. */
  private static final Duration SHORTEST = Duration.ofMillis(1500);

  private static final int ATTACHES = 60_000;

  /** Code that was compiled without having seen a replay is thrown away at each start. */
  private static final int TRAINED_STARTS = 60;

  private static final int FLOOD_AIRS_EACH_POLL = 32;

  /** Longer than an answer counts as prompt, than a call lasts, and than an AIR may wait. */
  private static final Duration SHORT_STALL = Duration.ofMillis(600);

  private static final Duration STALL = Duration.ofMillis(1600);
  private static final Duration LONG_STALL = Duration.ofMillis(2600);
  private static final Duration AFTER_A_STALL = Duration.ofMillis(700);
  private static final long POLL_NANOS = 10_000_000;

  private final ScratchCluster cluster;
  private final RandomGenerator random;
  private final long startNanos;
  private final Supplier<Duration> limit;
  private final List<ScratchMme> mmes = new ArrayList<>();
  private final BitSet unstored = new BitSet();
  private final AtomicInteger provisioned = new AtomicInteger();
  private final AtomicInteger attaches = new AtomicInteger();

  WarmUp(
      ScratchCluster cluster, RandomGenerator random, long startNanos, Supplier<Duration> limit) {
    this.cluster = cluster;
    this.random = random;
    unstored.set(0, SUBSCRIBERS);
    this.startNanos = startNanos;
    this.limit = limit;
  }

  /**
   * Blocks for a few seconds. A failure costs only speed, so it is logged and no more.
   *
   * @param scratch a folder, which is deleted before and after
   * @param subscribers how many the process holds, or 0 while that says nothing of its load
   * @param fiveG whether the cluster is a UDM. No other pays for that code in its profiles.
   */
  public static void run(
      Path scratch, Supplier<RandomGenerator> randoms, IntSupplier subscribers, boolean fiveG) {
    try {
      if (limitFor(subscribers.getAsInt()).compareTo(SHORTEST) >= 0) {
        LOG.info(
            "Warmed up on {} scratch attaches",
            play(
                scratch,
                randoms,
                () -> limitFor(subscribers.getAsInt()),
                fiveG ? new AtomicInteger() : null));
      }
    } catch (IOException | GeneralSecurityException e) {
      LOG.warn("Starting without a warm-up: {}", e.toString());
    }
  }

  /** Plays all of it, however long that takes, for the JVM to record. */
  public static void train(Path scratch, Supplier<RandomGenerator> randoms)
      throws IOException, GeneralSecurityException {
    play(scratch, randoms, () -> TRAINING_LIMIT);
  }

  static Duration limitFor(int subscribers) {
    Duration share = LIMIT_FOR_A_SUBSCRIBER.multipliedBy(subscribers);
    return subscribers > 0 && share.compareTo(LIMIT) < 0 ? share : LIMIT;
  }

  /** Returns how many subscribers were authenticated, registered and then found by number. */
  static int play(Path scratch, Supplier<RandomGenerator> randoms, Supplier<Duration> limit)
      throws IOException, GeneralSecurityException {
    return play(scratch, randoms, limit, null);
  }

  /** With a count of their registrations, 5G phones are played too. */
  static int play(
      Path scratch,
      Supplier<RandomGenerator> randoms,
      Supplier<Duration> limit,
      @Nullable AtomicInteger fiveG)
      throws IOException, GeneralSecurityException {
    long startNanos = System.nanoTime();
    FileTrees.delete(scratch);
    try (var cluster = new ScratchCluster(Files.createDirectories(scratch), randoms)) {
      return new WarmUp(cluster, randoms.get(), startNanos, limit).play(fiveG);
    } finally {
      FileTrees.delete(scratch);
    }
  }

  private int play(@Nullable AtomicInteger fiveG) throws IOException, GeneralSecurityException {
    Reactor mmeThread = begin();
    if (fiveG != null && provisioned.get() == SUBSCRIBERS) {
      cluster.startFiveG(mmeThread, fiveG);
    }
    for (int loss = 0; loss < LOSSES && awaitAttaches(ATTACHES_BEFORE_LOSS); loss++) {
      cluster.loseSite();
      if (awaitAttaches(ScratchCluster.ULRS_TO_TRIM) && await(cluster::isSuspendedEverywhere)) {
        cluster.rebuildSite();
        await(cluster::isSuspendedNowhere);
      }
    }
    // A start has no time for this, and gets its profiles from the training run.
    boolean training = limit.get().compareTo(TRAINING_LIMIT) >= 0;
    if (training) {
      starve(mmeThread);
    }
    awaitAttaches(ATTACHES);
    if (cluster.failure.isDone()) {
      throw new IOException(cluster.failure.join());
    }
    for (int start = 0; training && start < TRAINED_STARTS; start++) {
      check(cluster.readBack() == SUBSCRIBERS, "the scratch disk has every subscriber");
    }
    return attaches.get();
  }

  /** An overload of every site, in which requests are held up, expire and come again. */
  private void starve(Reactor mmeThread) {
    cluster.stallOwnSite(SHORT_STALL);
    flood(mmeThread, SHORT_STALL);
    cluster.fillOtherSites();
    cluster.stallOtherSites(STALL);
    flood(mmeThread, STALL);
    cluster.stallOwnSite(LONG_STALL);
    flood(mmeThread, LONG_STALL.plus(AFTER_A_STALL));
  }

  private void flood(Reactor mmeThread, Duration stall) {
    long endNanos = System.nanoTime() + stall.plus(AFTER_A_STALL).toNanos();
    await(() -> {
      mmeThread.execute(() -> mmes.forEach(mme -> mme.flood(FLOOD_AIRS_EACH_POLL)));
      return System.nanoTime() - endNanos > 0;
    });
  }

  /** Starts the cluster, stores the subscribers, and sets the MMEs going. Returns their thread. */
  Reactor begin() throws IOException, GeneralSecurityException {
    return begin(
        (connection, host) -> {
          mmes.add(new ScratchMme(connection, host, random, attaches::incrementAndGet));
          return mmes.getLast().peer;
        },
        Role.MME,
        Role.SMS_CENTRE);
  }

  Reactor begin(BiFunction<Connection, String, Peer> peers, Role... roles)
      throws IOException, GeneralSecurityException {
    InetSocketAddress agent = cluster.start(roles);
    Reactor thread = cluster.startOperator();
    var sockets = new DiameterSockets(thread);
    thread.beforeSleep(this::provisionOnceServing);
    if (await(() -> provisioned.get() == SUBSCRIBERS)) {
      for (int i = 0; i < MMES; i++) {
        String host = "mme" + i + "." + ScratchCluster.REALM;
        sockets.dial(agent, connection -> peers.apply(connection, host), cluster.failure::complete);
      }
    }
    return thread;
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
    // A conflict means that an earlier put, whose fate was unknown, has stored it.
    boolean stored = !(answer instanceof Answer.Refused) || Refusal.CONFLICT.matches(answer);
    if (stored && unstored.get(index)) {
      unstored.clear(index);
      provisioned.incrementAndGet();
    }
  }

  boolean awaitAttaches(int more) {
    int wanted = attaches.get() + more;
    return await(() -> attaches.get() >= wanted);
  }

  /** False once the time is up. */
  private boolean await(BooleanSupplier condition) {
    while (System.nanoTime() - startNanos < limit.get().toNanos() && !cluster.failure.isDone()) {
      if (condition.getAsBoolean()) {
        return true;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    return false;
  }
}
