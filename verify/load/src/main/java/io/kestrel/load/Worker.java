package io.kestrel.load;

import io.kestrel.api.AdminClient;
import io.kestrel.check.Checker;
import io.kestrel.check.Conditions;
import io.kestrel.check.Event;
import io.kestrel.check.Sims;
import io.kestrel.load.history.HistoryWriter;
import io.kestrel.load.measure.Meter;
import io.kestrel.load.measure.Timeline;
import io.kestrel.load.peer.Client;
import io.kestrel.load.peer.Dialler;
import io.kestrel.load.peer.Network;
import io.kestrel.load.procedure.FiveGCore;
import io.kestrel.load.procedure.Foresight;
import io.kestrel.load.procedure.History;
import io.kestrel.load.procedure.Pool;
import io.kestrel.load.socket.DeafConnection;
import io.kestrel.load.workload.FiveGPhones;
import io.kestrel.load.workload.Flood;
import io.kestrel.load.workload.Provisioning;
import io.kestrel.load.workload.Races;
import io.kestrel.load.workload.Rates;
import io.kestrel.load.workload.Roamers;
import io.kestrel.load.workload.Sweep;
import io.kestrel.load.workload.Traffic;
import io.kestrel.load.workload.VoltePhones;
import io.kestrel.load.workload.WifiPhones;
import io.kestrel.load.workload.Workload;
import io.kestrel.protocol.Timings;
import io.kestrel.store.file.Folders;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One thread with its pool, workload and checker. Others reach it through {@link #ask} alone. */
final class Worker implements Turns.Work, History, AutoCloseable {
  /** How much longer than the server allows a straggler may take, for its way to an agent. */
  private static final long TRANSIT_NANOS = 500_000_000;

  private static final long LAST_INSTANTS_NANOS = 2_000_000_000;
  private static final double SPLIT_FAILURE_SHARE = 0.002;
  private static final long POLL_NANOS = 10_000_000;
  private static final long STALL_NANOS = 50_000_000;
  private static final int HOT_RATE = 10_000;
  private static final int MMES_FOR_ONE_ABROAD = 10;
  private static final double ADVERSARY_TRAFFIC = 0.01;
  private static final int FROZEN_RATE = 2_000;
  private static final Rates LIGHT_RATES = new Rates(240, 240, 0);

  final Layout.Share share;
  final Checker checker;
  final Pool pool;
  final Workload workload;

  /** The IMS's side of some of the ordinary phones. */
  final @Nullable VoltePhones volte;

  final Sweep sweep;
  boolean active;

  private final Turns turns;
  private final @Nullable HistoryWriter history;
  private final List<Thread> background = new ArrayList<>();
  private boolean running;
  private long pollAtNanos;
  private long ranNanos;

  /** Times count from {@code originNanos}. It dials once it is told to {@link #run}. */
  Worker(
      Target target,
      LoadOptions options,
      Layout.Share share,
      Timeline timeline,
      @Nullable Relays relays,
      long originNanos)
      throws IOException {
    this.share = share;
    Conditions conditions = conditions(target, options, share);
    checker = new Checker(conditions, null, this::inBackground);
    String name = "load-" + share.mmes().first();
    history =
        options.history == null
            ? null
            : new HistoryWriter(
                Folders.create(options.history).resolve(name + HistoryWriter.SUFFIX), conditions);
    turns = new Turns(originNanos, 1000L * options.paceMicros);
    Dialler deaf = (address, opened, failed) -> DeafConnection.dial(turns, address, opened, failed);
    var sims = new Sims(share.subscribers(), target.seed(), options.ageLimit, this::inBackground);
    var foresight = new Foresight(checker, sims, share.subscribers());
    turns.sockets.beforeBatch(foresight::fetch);
    var network =
        new Network(
            target.realm(),
            target.sites().stream().map(Target.Site::agents).toList(),
            options.home == null || share.adversary() != null ? -1 : options.home - 1,
            1_000_000L * options.timeoutMillis,
            options.attempts,
            options.doic,
            options.busy(),
            options.make,
            Instant.now().getEpochSecond(),
            turns.clock,
            new SplittableRandom(options.trafficSeed * 65_536 + share.mmes().first()),
            foresight);
    pool =
        new Pool(
            network,
            turns.sockets,
            (home, traffic, first) ->
                first && share.adversary() == Adversary.FROZEN_MME
                    ? deaf
                    : relays == null
                        ? turns.sockets
                        : relays.wayFor(
                            turns.sockets,
                            home,
                            share.adversary() == null ? traffic : ADVERSARY_TRAFFIC),
            share.mmes(),
            share.adversary() == Adversary.ROAMERS
                ? share.mmes().count()
                : options.mix && share.adversary() == null
                    ? Math.ceilDiv(share.mmes().count(), MMES_FOR_ONE_ABROAD)
                    : 0,
            options.mix && share.adversary() == null,
            share.subscribers(),
            sims,
            new Meter(
                network.sites(),
                target.roundTrip().toNanos(),
                timeline,
                turns.sockets::emptiedNanos),
            this);
    sweep = new Sweep(pool);
    workload =
        switch (share.adversary()) {
          case null -> new Traffic(pool, checker, options.racingPercent / 100, options.phonesRetry);
          case RACES -> new Races(pool, options.adversaryScale);
          case PROVISIONING ->
              new Provisioning(pool, admins(target), target.seed(), options.adversaryScale, turns);
          case ROAMERS -> new Roamers(pool, admins(target), turns);
          case IMS ->
              new VoltePhones(
                  pool,
                  (double) options.imsRate / options.imsThreads(),
                  !options.imsWithoutRestoration);
          case WIFI -> new WifiPhones(pool, options.adversaryScale);
          case FIVE_G ->
              new FiveGPhones(
                  pool,
                  new FiveGCore(
                      pool, target.sites().stream().map(Target.Site::udms).toList(), turns),
                  options.fiveGRate);
          case HOT_SUBSCRIBER -> Flood.ofOneSubscriber(pool, HOT_RATE);
          case FLOODING_MME -> Flood.ofOneMme(pool, options.floodRate);
          case FROZEN_MME -> Flood.ofOneMme(pool, FROZEN_RATE);
          case LIGHT_MMES -> {
            var light = new Traffic(pool, checker, 0, false);
            light.ramp(LIGHT_RATES, 0);
            yield light;
          }
        };
    volte =
        share.imsPhones() > 0 && workload instanceof Traffic traffic
            ? new VoltePhones(
                pool,
                (double) options.imsRate * share.imsPhones() / options.imsPhones,
                !options.imsWithoutRestoration,
                share.imsPhones(),
                traffic)
            : null;
    turns.start(name, this);
  }

  private static List<AdminClient> admins(Target target) {
    return target.admins().stream().map(a -> new AdminClient(a, target.adminToken())).toList();
  }

  static long stragglerNanos(Target target) {
    return Timings.forRoundTrip(target.roundTrip()).stragglerNanos() + TRANSIT_NANOS;
  }

  /** Runs a task on this worker's thread. It fails if anything on that thread has failed. */
  <T> CompletableFuture<T> ask(Function<Worker, T> task) {
    var answer = new CompletableFuture<T>();
    turns.execute(() -> {
      try {
        turns.failure.getNow(null);
        answer.complete(task.apply(this));
      } catch (RuntimeException | Error e) {
        answer.completeExceptionally(e);
      }
    });
    return answer;
  }

  void run() {
    running = true;
  }

  /** Begins to take the memory for so many sites' vectors, in the threads that it returns. */
  List<Thread> reserve(int sites) {
    checker.reserve(sites);
    pool.sims().reserve(sites);
    return List.copyOf(background);
  }

  boolean isIdle() {
    return workload.isIdle() && pool.clients().stream().allMatch(client -> client.pending() == 0);
  }

  /** Stops the timers, and says goodbye to the agents. */
  void stop() {
    running = false;
    pool.clients().forEach(Client::disconnect);
  }

  @Override
  public void close() throws IOException {
    workload.close();
    turns.close();
    if (history != null) {
      history.close();
    }
  }

  @Override
  public void turn() {
    if (!running || turns.failure.isDone()) {
      return;
    }
    long nowNanos = pool.nowNanos();
    noteRunning(nowNanos);
    pool.meter().poll(nowNanos);
    if (nowNanos >= pollAtNanos) {
      pollAtNanos = nowNanos + POLL_NANOS;
      pool.clients().forEach(Client::poll);
    }
    workload.turn(active);
    if (volte != null) {
      volte.turn(active);
    }
    sweep.turn();
  }

  @Override
  public void endTurn() {
    pool.meter().endTurn(pool.nowNanos());
  }

  private void inBackground(Runnable task) {
    background.add(Thread.ofPlatform().daemon().start(task));
  }

  @Override
  public void add(Event event) {
    noteRunning(event.nanos());
    keep(event);
  }

  @Override
  public void beginAir(Event.Sent sent) {
    noteRunning(sent.nanos());
    checker.beginAir(sent);
    record(sent);
  }

  @Override
  public void endAir(Event.Sent sent, Event.Vectors answer) {
    noteRunning(answer.nanos());
    checker.endAir(sent, answer);
    record(answer);
  }

  @Override
  public void endAir(Event.Sent sent, Event.Ended ended) {
    noteRunning(ended.nanos());
    checker.endAir(sent, ended);
    record(ended);
  }

  private void noteRunning(long nowNanos) {
    if (running && nowNanos - ranNanos > STALL_NANOS) {
      keep(new Event.Stalled(nowNanos, nowNanos - ranNanos));
    }
    ranNanos = nowNanos;
  }

  private void keep(Event event) {
    checker.accept(event);
    sweep.observe(event);
    record(event);
  }

  private void record(Event event) {
    if (history != null) {
      history.accept(event);
    }
  }

  private static Conditions conditions(Target target, LoadOptions options, Layout.Share share) {
    return new Conditions(
        share.subscribers(),
        share.adversary() == Adversary.PROVISIONING
            ? Conditions.Start.UNKNOWN
            : Conditions.Start.USED,
        stragglerNanos(target),
        LAST_INSTANTS_NANOS,
        options.faultsMarked,
        // An HSS may refuse an adversary, in a split as at any time.
        share.adversary() == null ? SPLIT_FAILURE_SHARE : 1,
        options.leaveIndsToHlr);
  }
}
