package io.kestrel.load;

import io.kestrel.check.Event;
import io.kestrel.check.Fault;
import io.kestrel.check.Verdict;
import io.kestrel.load.measure.Timeline;
import io.kestrel.load.report.LoadReport;
import io.kestrel.load.report.TextReport;
import io.kestrel.load.workload.Comeback;
import io.kestrel.load.workload.Rates;
import io.kestrel.load.workload.Returns;
import io.kestrel.load.workload.Traffic;
import io.kestrel.load.workload.VoltePhones;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A running load: simulated MMEs, SMS centres and SIMs whose every answer is checked as it comes.
 * Any thread may steer it.
 */
public final class Load implements AutoCloseable {
  private static final Duration CONNECT_LIMIT = Duration.ofSeconds(10);
  private static final Duration DRAIN_LIMIT = Duration.ofMinutes(3);
  private static final Duration SWEEP_LIMIT = Duration.ofHours(1);
  private static final Duration CANCEL_LIMIT = Duration.ofSeconds(60);
  private static final Duration PROGRESS_GAP = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(50);

  private final long originNanos = System.nanoTime();
  private final Target target;
  private final int sweep;
  private final int threads;
  private final Timeline timeline;
  private final Logbook logbook;
  private final List<Worker> workers = new ArrayList<>();

  private @Nullable Relays relays;

  private Load(Target target, int sweep, int threads) {
    this.target = target;
    this.sweep = sweep;
    this.threads = threads;
    timeline = new Timeline(threads);
    logbook = new Logbook(target);
    logbook.phase("start", 0);
  }

  /**
   * Connects, and starts the adversaries. The rates are 0. A site that is down is dialled until it
   * comes up.
   *
   * @throws IOException if no site can be reached
   */
  public static Load start(Target target, LoadOptions options)
      throws IOException, InterruptedException {
    options.validate();
    LoadOptions.require(
        Collections.disjoint(
                options.adversaries, List.of(Adversary.PROVISIONING, Adversary.ROAMERS))
            || !target.admins().isEmpty(),
        "the adversaries provisioning and roamers need --admin and --token-file");
    LoadOptions.require(
        options.home == null || (options.home >= 1 && options.home <= target.sites().size()),
        "--home must be 1 to " + target.sites().size());
    LoadOptions.require(
        !options.adversaries.contains(Adversary.FIVE_G)
            || target.sites().stream().noneMatch(site -> site.udms().isEmpty()),
        "the adversary five_g needs a lab that was made with --5g");
    List<Layout.Share> shares = Layout.of(target.subscribers(), options);
    int ordinary = (int) shares.stream().filter(share -> share.adversary() == null).count();
    var load = new Load(target, options.sweep, ordinary);
    try {
      load.relays = options.relays == 0 ? null : new Relays(target, options, load.originNanos);
      for (Layout.Share share : shares) {
        Timeline timeline = share.adversary() == null ? load.timeline : new Timeline(1);
        load.workers.add(
            new Worker(target, options, share, timeline, load.relays, load.originNanos));
      }
      load.connect();
      return load;
    } catch (IOException | InterruptedException | RuntimeException e) {
      load.close();
      throw e;
    }
  }

  /** Begins a phase. The report has figures for each. */
  public synchronized void phase(String name) {
    logbook.phase(name, nowNanos());
    tell(worker -> worker.pool.meter().beginPhase());
  }

  public void setRates(Rates rates) {
    ramp(rates, Duration.ZERO);
  }

  /** Moves evenly from the present rates to these. It returns at once. */
  public void ramp(Rates rates, Duration over) {
    tellTraffic(traffic -> traffic.ramp(rates.times(1.0 / threads), over.toNanos()));
  }

  /** Adds this many attaches to the rates, spread over about this long. It returns at once. */
  public void reattach(int phones, Duration over) {
    tellTraffic(traffic -> traffic.reattach(Math.ceilDiv(phones, threads), over.toNanos()));
  }

  /**
   * Ends the other traffic, and has every phone attach within about this long, and try again until
   * it succeeds. It returns their number once they have begun. Phones must not have been set to
   * retry before.
   */
  public long comeBack(Duration over) throws InterruptedException {
    setRates(Rates.NONE);
    await(worker -> worker.share.adversary() != null || worker.isIdle(), DRAIN_LIMIT);
    return ask(
            worker -> traffic(worker).map(traffic -> traffic.comeBack(over.toNanos())).orElse(0L))
        .stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  public Comeback comeback() {
    return ask(worker -> traffic(worker).map(Traffic::comeback)).stream()
        .flatMap(Optional::stream)
        .reduce(Comeback::and)
        .orElseThrow();
  }

  /** The phones that came back this long after the comeback began, or later. */
  public Returns returnsFrom(long nanos) {
    return ask(worker -> traffic(worker).map(traffic -> traffic.returnsFrom(nanos))).stream()
        .flatMap(Optional::stream)
        .reduce(new Returns(), Returns::add);
  }

  /** Lets this much time pass at once, for the phones. It must be within their idle time. */
  public void skip(Duration time) {
    tellTraffic(traffic -> traffic.skip(time.toNanos()));
  }

  /**
   * Has the phones of {@link LoadOptions#imsPhones} register, if there are any, in a phase of its
   * own. Their traffic then begins.
   */
  public void enrolInIms(Consumer<String> progress) throws InterruptedException {
    if (!ask(worker -> worker.volte != null).contains(true)) {
      return;
    }
    phase("ims-enrolment");
    tell(worker -> Optional.ofNullable(worker.volte).ifPresent(VoltePhones::enrol));
    Predicate<Worker> enrolled = worker -> worker.volte == null || worker.volte.hasEnrolled();
    while (ask(enrolled::test).contains(false)) {
      await(enrolled, PROGRESS_GAP);
      progress.accept("%s  in the IMS %,d".formatted(progress(), registeredInIms()));
    }
  }

  /** Those of the ordinary phones that are registered, and not in the middle of a procedure. */
  public int registeredInIms() {
    return ask(worker -> worker.volte == null ? 0 : worker.volte.registered()).stream()
        .reduce(0, Integer::sum);
  }

  /** Stops or starts one of the adversaries in the options. */
  public void setActive(Adversary adversary, boolean active) {
    tell(worker -> worker.active = worker.share.adversary() == adversary ? active : worker.active);
  }

  /**
   * Takes the memory that checking the reachable sites needs, and that so many restarts will need,
   * since each brings new INDs. Taken on the way, it would hold up a large load for seconds.
   */
  public void reserveMemory(int restarts) throws InterruptedException {
    Function<Worker, Integer> reachable =
        worker ->
            (int)
                sites()
                    .filter(site -> problem(worker, site).isEmpty())
                    .mapToObj(site -> target.sites().get(site).agents())
                    .distinct()
                    .count();
    for (List<Thread> threads : ask(worker -> worker.reserve(reachable.apply(worker) + restarts))) {
      for (Thread thread : threads) {
        thread.join();
      }
    }
  }

  /** Tells the checkers and the report of a fault or a repair, and returns once they know. */
  public synchronized void mark(Fault fault, int site) {
    logbook.mark(new Event.Marked(nowNanos(), fault, site));
    tell(worker -> worker.pool.add(new Event.Marked(worker.pool.nowNanos(), fault, site)));
  }

  /** A line about the last whole second, with all violations so far by their promises. */
  public String progress() {
    String line = timeline.last().map(TextReport::line).orElse("starting");
    List<Verdict> broken =
        Verdict.merge(ask(worker -> worker.checker.verdicts())).stream()
            .filter(verdict -> verdict.violations() > 0)
            .toList();
    return broken.isEmpty()
        ? line
        : "%s  VIOLATIONS %s %s"
            .formatted(
                line,
                broken.stream().mapToLong(Verdict::violations).sum(),
                broken.stream().map(each -> each.promise() + " " + each.violations()).toList());
  }

  public synchronized Relayed relayed() {
    return relays == null ? Relayed.NONE : relays.read();
  }

  /** The whole seconds so far. */
  public List<Timeline.Second> seconds() {
    return timeline.seconds();
  }

  /** The time on the report's clock. */
  public long nowNanos() {
    return System.nanoTime() - originNanos;
  }

  public long violations() {
    return ask(worker -> worker.checker.violations()).stream().mapToLong(Long::longValue).sum();
  }

  /** The first few violations of each promise that each thread has found so far, a line each. */
  List<String> evidence() {
    return ask(worker -> worker.checker.verdicts()).stream()
        .flatMap(List::stream)
        .flatMap(verdict -> verdict.evidence().stream().map(line -> verdict.promise() + " " + line))
        .toList();
  }

  /**
   * Stops the traffic, waits for its answers, asks every site where subscribers are, waits for the
   * last cancels, and judges. Repair the faults first: cancels cannot arrive without two sites.
   */
  public LoadReport finish() throws InterruptedException {
    return finish(CANCEL_LIMIT);
  }

  synchronized LoadReport finish(Duration cancelLimit) throws InterruptedException {
    tell(worker -> worker.active = false);
    phase("sweep");
    await(Worker::isIdle, DRAIN_LIMIT);
    await(this::isConnected, CONNECT_LIMIT);
    // Until then a ULR that was given up may still overtake a later one.
    Thread.sleep(Duration.ofNanos(Worker.stragglerNanos(target)));
    int sample = Math.ceilDiv(sweep, threads);
    tell(w -> w.sweep.start(w.checker.unsettledSubscribers(), w.workload.touched(), sample));
    await(worker -> worker.sweep.isDone(), SWEEP_LIMIT);
    phase("end");
    await(worker -> !worker.checker.awaitsCancels(), cancelLimit);
    tell(worker -> {
      worker.pool.add(new Event.Quiet(worker.pool.nowNanos()));
      worker.stop();
    });
    var _ = relayed(); // A relay that has failed would pass for an HSS that is down.
    List<Worker> stopped = List.copyOf(workers);
    close();
    return logbook.report(stopped, timeline);
  }

  @Override
  public synchronized void close() {
    try {
      while (!workers.isEmpty()) {
        workers.removeLast().close();
      }
      if (relays != null) {
        relays.close();
        relays = null;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void connect() throws IOException, InterruptedException {
    tell(Worker::run);
    await(this::isConnected, CONNECT_LIMIT);
    List<Optional<String>> problems =
        workers.getFirst().ask(w -> sites().mapToObj(site -> problem(w, site)).toList()).join();
    if (problems.stream().allMatch(Optional::isPresent)) {
      throw new IOException(
          "no site can be reached; site %s: %s"
              .formatted(target.siteNames().getFirst(), problems.getFirst().orElseThrow()));
    }
    tell(worker -> worker.active = true);
  }

  private boolean isConnected(Worker worker) {
    return sites().allMatch(site -> problem(worker, site).isEmpty());
  }

  private IntStream sites() {
    return IntStream.range(0, target.sites().size());
  }

  private static Optional<String> problem(Worker worker, int site) {
    return worker.pool.clients().stream().flatMap(c -> c.problem(site).stream()).findFirst();
  }

  /** Waits until it holds for every worker, or until the limit. */
  private void await(Predicate<Worker> condition, Duration limit) throws InterruptedException {
    long endNanos = nowNanos() + limit.toNanos();
    while (ask(condition::test).contains(false) && nowNanos() < endNanos) {
      Thread.sleep(POLL);
    }
  }

  private void tellTraffic(Consumer<Traffic> task) {
    tell(worker -> traffic(worker).ifPresent(task));
  }

  /** The ordinary traffic, if that is the worker's. */
  private static Optional<Traffic> traffic(Worker worker) {
    return worker.share.adversary() == null && worker.workload instanceof Traffic traffic
        ? Optional.of(traffic)
        : Optional.empty();
  }

  private void tell(Consumer<Worker> task) {
    ask(worker -> {
      task.accept(worker);
      return true;
    });
  }

  private synchronized <T> List<T> ask(Function<Worker, T> task) {
    List<CompletableFuture<T>> answers = workers.stream().map(worker -> worker.ask(task)).toList();
    return answers.stream().map(CompletableFuture::join).toList();
  }
}
