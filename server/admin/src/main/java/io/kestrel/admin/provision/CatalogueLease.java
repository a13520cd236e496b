package io.kestrel.admin.provision;

import io.kestrel.admin.cluster.CatalogueCalls;
import io.kestrel.admin.cluster.CatalogueCopies;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.api.ApiException;
import io.kestrel.client.Arrival;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The right to change the catalogue, which one request in the cluster has at a time, so that
 * nothing comes between what it reads and what it writes.
 *
 * <p>It is a claim in the number directory. A holder starts no write after its term, and a rival
 * takes the claim over only after seeing it stand for longer than that and a last call. So a
 * renewal that is answered within the term shows that no rival has come between.
 */
final class CatalogueLease implements AutoCloseable {
  /** No digits pack to it, and the SQN mark has 1. */
  static final long KEY = 2;

  private static final int NO_TAKEOVER = 0;
  private static final int READS_AT_ONCE = 128;
  private static final long POLL_NANOS = 50_000_000;

  // As multiples of the longest call, which is 1.5 s by default.
  private static final int TERM_CALLS = 8;
  private static final int TAKEOVER_CALLS = TERM_CALLS + 2;
  private static final int PATIENCE_CALLS = 2 * TAKEOVER_CALLS;

  private final Cluster cluster;
  private final long self;
  private int version;
  private long endNanos;

  private CatalogueLease(Cluster cluster, long self, int version, long endNanos) {
    this.cluster = cluster;
    this.self = self;
    this.version = version;
    this.endNanos = endNanos;
  }

  /** For work that begins now. */
  static <T> T hold(Cluster cluster, Function<CatalogueLease, T> work) {
    return hold(cluster, cluster.arrivalAt(System.nanoTime()), work);
  }

  /** Waits for the turn of a request, and holds it for the work. */
  static <T> T hold(Cluster cluster, Arrival arrival, Function<CatalogueLease, T> work) {
    Function<CatalogueLease, T> use =
        taken -> {
          try (taken) {
            return work.apply(taken);
          }
        };
    return cluster.leaseQueue().with(arrival, () -> use.apply(take(cluster, arrival)));
  }

  /** It changes whenever the lease is taken, renewed or given back. */
  static Answer.Claim claimOf(Cluster cluster) {
    return cluster.ask(new Request.FindNumber(KEY, true), Answer.Claim.class);
  }

  private static CatalogueLease take(Cluster cluster, Arrival arrival) {
    cluster.leaseQueue().awaitFirstPlace(arrival);
    // The directory keeps it in the place of an IMSI.
    long self = ThreadLocalRandom.current().nextLong(1, 1L << Digits.BITS);
    long callNanos = cluster.timings().callNanos();
    long beganNanos = cluster.nowNanos();
    int seenVersion = NO_TAKEOVER;
    long seenNanos = beganNanos;
    for (long nowNanos = beganNanos;
        nowNanos - beganNanos < PATIENCE_CALLS * callNanos;
        nowNanos = cluster.nowNanos()) {
      int takeOver = nowNanos - seenNanos > TAKEOVER_CALLS * callNanos ? seenVersion : NO_TAKEOVER;
      Answer.Claim claim =
          cluster.ask(new Provision.ClaimNumber(KEY, self, takeOver), Answer.Claim.class);
      if (claim.imsi() == self) {
        return new CatalogueLease(
            cluster, self, claim.version(), nowNanos + TERM_CALLS * callNanos);
      }
      if (claim.version() != seenVersion) {
        seenVersion = claim.version();
        seenNanos = cluster.nowNanos();
      }
      rest(cluster, arrival);
    }
    throw new ApiException(
        ApiException.UNAVAILABLE, "other agents keep changing the catalogue: send it again");
  }

  /** An earlier request may have joined the queue meanwhile. Asking keeps this one's turn. */
  private static void rest(Cluster cluster, Arrival arrival) {
    LockSupport.parkNanos(POLL_NANOS);
    cluster.runAll(List.of(done -> arrival.await(KEY, () -> done.accept(Answer.DONE))));
    cluster.leaseQueue().awaitFirstPlace(arrival);
  }

  List<Answer.Items> read(Selection selection) {
    return CatalogueCalls.read(this::ask, partitions(), selection);
  }

  CatalogueCopies readAll() {
    return CatalogueCalls.readAll(this::ask, partitions(), Selection.EVERYTHING);
  }

  IntStream partitions() {
    return IntStream.range(0, cluster.topology().partitions());
  }

  /** Once the term is over, the answers are BUSY. */
  List<Answer> write(Stream<? extends Request> requests) {
    return CatalogueCalls.write(
        batch -> {
          renewIfDue();
          return cluster.repeatAll(
              batch.stream().map(request -> cluster.callBefore(endNanos, request)).toList());
        },
        requests);
  }

  List<Answer> repeatAll(Stream<Cluster.Operation> reads) {
    List<Answer> answers = new ArrayList<>();
    reads
        .gather(Gatherers.windowFixed(READS_AT_ONCE))
        .forEach(batch -> {
          renewIfDue();
          answers.addAll(cluster.repeatAll(batch));
        });
    return answers;
  }

  private List<Answer> ask(List<? extends Request> batch) {
    renewIfDue();
    return cluster.askAll(batch);
  }

  private void renewIfDue() {
    long termNanos = TERM_CALLS * cluster.timings().callNanos();
    long askedNanos = cluster.nowNanos();
    if (endNanos - askedNanos > termNanos / 2) {
      return;
    }
    Answer answer =
        cluster.run(
            cluster.callBefore(endNanos, new Provision.ClaimNumber(KEY, self, NO_TAKEOVER)));
    if (answer instanceof Answer.Claim claim && claim.imsi() == self) {
      version = claim.version();
      if (cluster.nowNanos() - endNanos < 0) {
        endNanos = askedNanos + termNanos;
      }
    }
  }

  /** If this fails, the next writer waits for the takeover. */
  @Override
  public void close() {
    cluster.askAll(List.of(new Provision.ClaimNumber(KEY, Digits.NONE, version)));
  }
}
