package io.kestrel.admin.cluster;

import io.kestrel.api.ApiException;
import io.kestrel.client.Arrival;
import io.kestrel.client.NodeClient;
import io.kestrel.client.Provisioning;
import io.kestrel.client.SimSwap;
import io.kestrel.client.Writer;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Selection;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.Topology;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The nodes, for threads other than the reactor's. */
public class Cluster {
  /** Starts work on the reactor's thread, which must end in one answer. */
  @FunctionalInterface
  public interface Operation {
    void start(Consumer<Answer> done);
  }

  private static final int ATTEMPTS = 4;
  private static final long RETRY_PAUSE_NANOS = 250_000_000;

  private final Executor reactor;
  private final NodeClient client;
  private final List<String> siteNames;
  private final int site;
  private final ArrivalQueue leaseQueue = new ArrivalQueue();
  private volatile Topology topology;
  private volatile Roster roster = new Roster("", List.of());
  private volatile List<String> obstaclesToFinalizing = List.of();
  private volatile boolean restoring;
  private volatile boolean reloadRefused;
  private volatile boolean starting;
  private volatile boolean closed;
  private volatile @Nullable SqnMark sqnMark;

  public Cluster(
      Executor reactor, NodeClient client, List<String> siteNames, int site, Topology topology) {
    this.reactor = reactor;
    this.client = client;
    this.siteNames = siteNames;
    this.site = site;
    this.topology = topology;
  }

  /**
   * For one request that only reads: the copies at this agent's site, which need no owner and may
   * be stale.
   */
  public Cluster ownCopy() {
    return new Cluster(reactor, client, siteNames, site, topology) {
      @Override
      public Operation call(Request request) {
        return callOwnSite(unconfirmed(request));
      }

      // A lone site could draw no mark, and any mark gives a true bound.
      @Override
      public SqnMark sqnMark() {
        return SqnMark.drawnSoFar(this);
      }
    };
  }

  private static Request unconfirmed(Request read) {
    return switch (read) {
      case Provision.Scan(int partition, int fromRow, int rows, _, boolean withKeys) ->
          new Provision.Scan(partition, fromRow, rows, false, withKeys);
      case Provision.GetItems get ->
          new Provision.GetItems(get.partition(), false, get.selection());
      case Maintenance.GetMmes get -> new Maintenance.GetMmes(get.partition(), false);
      case Maintenance.GetSurcharge get -> new Maintenance.GetSurcharge(get.partition(), false);
      default -> read;
    };
  }

  public void reconfigure(Topology topology) {
    this.topology = topology;
  }

  public void setStarting(boolean starting) {
    this.starting = starting;
  }

  public boolean isStarting() {
    return starting;
  }

  public void setRoster(Roster roster) {
    this.roster = roster;
  }

  public Roster roster() {
    return roster;
  }

  public void setObstaclesToFinalizing(List<String> obstacles) {
    obstaclesToFinalizing = obstacles;
  }

  /** What the configuration must have before the next level, each as a clause for the operator. */
  public List<String> obstaclesToFinalizing() {
    return obstaclesToFinalizing;
  }

  public void raiseLevel(Level level) {
    reactor.execute(() -> client.raiseLevel(level));
  }

  public Level level() {
    return CompletableFuture.supplyAsync(client::level, reactor).join();
  }

  /** Refuses a feature, such as "Roaming profiles", while the cluster is below its level. */
  public void require(Level level, String feature) {
    // An agent hears the level on a link before it hears of any replica.
    boolean informed = CompletableFuture.supplyAsync(client::reachesAnOwner, reactor).join();
    if (!level().atLeast(level)) {
      throw informed
          ? unfinalized(level, feature)
          : new ApiException(ApiException.UNAVAILABLE, "no site within reach serves");
    }
  }

  /** The same for a feature that the former release had, whose callers should try again. */
  public void pauseUntil(Level level, String feature) {
    if (!level().atLeast(level)) {
      throw new ApiException(
          ApiException.UNAVAILABLE,
          "nothing was changed: %s are paused until the upgrade is finalized. Send it again after 'hss cluster finalize'"
              .formatted(feature));
    }
  }

  public static ApiException unfinalized(Level level, String feature) {
    return new ApiException(
        ApiException.CONFLICT,
        "%s: this needs feature level %d, and the upgrade has not been finalized. Run 'hss cluster finalize'"
            .formatted(feature, level.number()));
  }

  public void setRestoring(boolean restoring) {
    this.restoring = restoring;
  }

  public void setReloadRefused(boolean refused) {
    reloadRefused = refused;
    reactor.execute(() -> client.setReloadRefused(refused));
  }

  public boolean hasRefusedAReload() {
    return reloadRefused;
  }

  public boolean isRestoring() {
    return restoring;
  }

  /** Makes no more calls, so that each request ends once its present one has. */
  public void close() {
    closed = true;
    reactor.execute(client::refuseNewCalls);
  }

  public boolean isClosed() {
    return closed;
  }

  /** Whether no call awaits its answer. */
  public boolean isIdle() {
    return CompletableFuture.supplyAsync(client::inFlight, reactor).join() == 0;
  }

  public Topology topology() {
    return topology;
  }

  public List<String> siteNames() {
    return siteNames;
  }

  /** The agent's own site. */
  public int site() {
    return site;
  }

  public int siteNamed(String name) {
    int index = siteNames.indexOf(name);
    if (index < 0) {
      throw new ApiException(
          ApiException.NOT_FOUND, "no such site; the sites are " + String.join(", ", siteNames));
    }
    return index;
  }

  public Executor reactor() {
    return reactor;
  }

  public Arrival arrivalOf(Caller caller) {
    return arrivalAt(caller.arrivedNanos());
  }

  public Arrival arrivalAt(long nanos) {
    return new Arrival(client, nanos, () -> System.nanoTime() - nanos);
  }

  /** Has later requests for a key wait, for as long as the work takes. */
  public void holding(long key, Caller caller, Runnable work) {
    Arrival arrival = arrivalOf(caller);
    CompletableFuture<Runnable> end =
        CompletableFuture.supplyAsync(() -> arrival.hold(key), reactor);
    try {
      work.run();
    } finally {
      reactor.execute(end.join());
    }
  }

  /** For use inside an {@link Operation} alone. */
  public Provisioning provisioning(Caller caller) {
    return new Provisioning(client, caller::isWaiting, Writer.single(arrivalOf(caller)));
  }

  /** The same for a bulk load, which calls it as it begins. */
  public Provisioning provisioningOfLoad(Caller caller) {
    Writer writer = Writer.ofLoad(arrivalOf(caller), ThreadLocalRandom.current().nextInt());
    reactor.execute(writer::askEveryPartition);
    return new Provisioning(client, caller::isWaiting, writer);
  }

  public SimSwap swap(Caller caller, Provisioning.Condition condition, long oldImsi, long newImsi) {
    return new SimSwap(arrivalOf(caller), caller::isWaiting, condition, oldImsi, newImsi);
  }

  /** Where this agent's requests queue, so that one at most polls for the lease. */
  public ArrivalQueue leaseQueue() {
    return leaseQueue;
  }

  /** It is asked for once: it never changes, and another cluster takes a restart of the agent. */
  public SqnMark sqnMark() {
    SqnMark known = sqnMark;
    if (known == null) {
      known = SqnMark.of(this);
      sqnMark = known;
    }
    return known;
  }

  /** Call it before saying that a number is free or unknown. */
  public void requireSoundNumbers() {
    if (CompletableFuture.supplyAsync(client::doubtsNumbers, reactor).join()) {
      throw new ApiException(
          ApiException.UNAVAILABLE,
          "changes may have been lost, and the numbers are still being mended: try again later");
    }
  }

  /** See {@link Provisioning#mendNumber}. */
  public Operation mendNumber(Subscriber stored) {
    return done -> Provisioning.mendNumber(client, stored, done);
  }

  public boolean isReady() {
    return CompletableFuture.supplyAsync(client::reachesEveryOwner, reactor).join();
  }

  /** The clock by which calls are timed. */
  public long nowNanos() {
    return CompletableFuture.supplyAsync(client::nowNanos, reactor).join();
  }

  public Timings timings() {
    return client.timings();
  }

  public Operation call(Request request) {
    return done -> client.call(request, client.nowNanos(), done);
  }

  /** As {@link #call}, but BUSY from a time on. Nodes refuse a call that was held up after that. */
  public Operation callBefore(long deadlineNanos, Request request) {
    return done -> {
      if (client.nowNanos() - deadlineNanos < 0) {
        call(request).start(done);
      } else {
        done.accept(Refusal.BUSY.answer());
      }
    };
  }

  public Operation callOwnSite(Request request) {
    return done -> client.callSite(site, request, done);
  }

  public Operation callShard(Endpoint shard, Request request) {
    return done -> client.callShard(shard, request, done);
  }

  /** Starts the operations in one batch, and waits for their answers. */
  public List<Answer> runAll(List<Operation> operations) {
    List<CompletableFuture<Answer>> answers =
        operations.stream().map(_ -> new CompletableFuture<Answer>()).toList();
    reactor.execute(() -> {
      for (int i = 0; i < operations.size(); i++) {
        operations.get(i).start(answers.get(i)::complete);
      }
    });
    return answers.stream().map(CompletableFuture::join).toList();
  }

  /** Asks once, and does not wait. */
  public CompletableFuture<Answer> begin(Request request) {
    var answer = new CompletableFuture<Answer>();
    reactor.execute(() -> call(request).start(answer::complete));
    return answer;
  }

  /** Runs an operation, and repeats it through a handover while nothing has happened. */
  public Answer run(Operation operation) {
    for (int attempt = 1; ; attempt++) {
      Answer answer = runAll(List.of(operation)).getFirst();
      if (attempt == ATTEMPTS || closed || !Refusals.isBusy(answer)) {
        return answer;
      }
      LockSupport.parkNanos(RETRY_PAUSE_NANOS);
    }
  }

  /** Asks what may be asked twice, and throws unless it is served. */
  public <A extends Answer> A ask(Request request, Class<A> expected) {
    return Refusals.expect(askAll(List.of(request)).getFirst(), expected);
  }

  /** Waits until attaches have left time for a page that has just been read. */
  public void restAfter(int partition, Answer.Page page) {
    restAfter(partition, page.subscribers().size() + page.deleted().size());
  }

  public void restAfter(int partition, int rows) {
    runAll(
        List.of(done -> client.readPace().await(partition, rows, () -> done.accept(Answer.DONE))));
  }

  /** Asks for a page once attaches leave time for it. Only taking the answer blocks. */
  public Supplier<Answer> askInTurn(Provision.Scan scan) {
    CompletableFuture<Answer> first = callInTurn(scan, scan.rows());
    return () ->
        Refusals.isTransient(first.join()) ? askAll(List.of(scan)).getFirst() : first.join();
  }

  /** Asks once, when attaches leave time for so many rows. */
  public CompletableFuture<Answer> callInTurn(Request.Partitioned request, int rows) {
    var answer = new CompletableFuture<Answer>();
    Runnable read = () -> call(request).start(answer::complete);
    reactor.execute(() -> client.readPace().await(request.partition(), rows, read));
    return answer;
  }

  /** Sends it to each site's own replica, and heeds no answer. */
  public void tellEverySite(Request request) {
    reactor.execute(() ->
        IntStream.range(0, Endpoint.SITES).forEach(at -> client.callSite(at, request, _ -> {})));
  }

  /** Asks each site's own replica, once. */
  public List<Answer> askEverySite(Request request) {
    return runAll(
        IntStream.range(0, Endpoint.SITES)
            .<Operation>mapToObj(at -> done -> client.callSite(at, request, done))
            .toList());
  }

  public List<Answer> askEveryPartition(IntFunction<Request> request) {
    return askAll(IntStream.range(0, topology.partitions()).mapToObj(request).toList());
  }

  /** The same for a change, which is not sent again once its caller has gone. */
  public List<Answer> changeEveryPartition(Caller caller, IntFunction<Request> change) {
    return repeatAll(
        IntStream.range(0, topology.partitions())
            .mapToObj(partition -> caller.whileWaiting(call(change.apply(partition))))
            .toList());
  }

  public CatalogueCopies catalogue(Selection selection) {
    return CatalogueCalls.readAll(
        this::askAll, IntStream.range(0, topology.partitions()), selection);
  }

  /** Asks, all at once, what may be asked twice, and gives the answers in order. */
  public List<Answer> askAll(List<? extends Request> requests) {
    return repeatAll(requests.stream().map(this::call).toList());
  }

  /**
   * As {@link #runAll}, for what may happen twice: it repeats those that fail for a moment. One
   * that may have taken effect is never then called busy. A link takes only so many bytes at once,
   * so an attempt in which some get through does not count.
   */
  public List<Answer> repeatAll(List<Operation> calls) {
    List<Answer> answers = new ArrayList<>(runAll(calls));
    for (int attempt = 1;
        attempt < ATTEMPTS && !closed && answers.stream().anyMatch(Refusals::isTransient); ) {
      LockSupport.parkNanos(RETRY_PAUSE_NANOS);
      List<Integer> open =
          IntStream.range(0, calls.size())
              .filter(i -> Refusals.isTransient(answers.get(i)))
              .boxed()
              .toList();
      Iterator<Answer> again = runAll(open.stream().map(calls::get).toList()).iterator();
      for (int i : open) {
        Answer next = again.next();
        boolean hidesADoubt =
            Refusal.STRAGGLER.matches(next) && Refusal.FATE_UNKNOWN.matches(answers.get(i));
        if (!Refusals.isBusy(next) && !hidesADoubt) {
          answers.set(i, next);
        }
      }
      if (open.stream().map(answers::get).allMatch(Refusals::isTransient)) {
        attempt++;
      }
    }
    return answers;
  }
}
