package io.kestrel.load.workload;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.check.Event;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.TestSubscribers;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.measure.Ledger;
import io.kestrel.load.procedure.Authentication;
import io.kestrel.load.procedure.Exchange.Done;
import io.kestrel.load.procedure.Pool;
import io.kestrel.load.procedure.RoutingQuery;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;

/**
 * Creates and deletes a few subscribers over HTTP and moves numbers among them, while they attach
 * and are queried. Each group of subscribers competes for its own few numbers.
 */
public final class Provisioning implements Workload {
  private static final int GROUP = 4;
  private static final double CHANGES_PER_SECOND = 30;
  private static final double USES_PER_SECOND = 150;
  private static final int UPDATED = 200;
  private static final int CREATED = 201;

  private final Pool pool;
  private final double scale;
  private final List<AdminClient> sites;
  private final Executor owner;
  private final TestSubscribers rule;
  private final Arrivals changes;
  private final Arrivals uses;
  private final Swaps swaps;
  private final BitSet changing = new BitSet();
  private final BitSet attaching = new BitSet();

  /** The scale multiplies its rates. The owner runs tasks on the pool's thread. */
  public Provisioning(Pool pool, List<AdminClient> sites, long seed, double scale, Executor owner) {
    this.scale = scale;
    this.pool = pool;
    this.sites = sites;
    this.owner = owner;
    rule = new TestSubscribers(seed);
    swaps = new Swaps(pool, sites, rule, owner, subscriber(touched()));
    changes = new Arrivals(pool, this::change);
    uses = new Arrivals(pool, _ -> use(pool.random().nextInt(touched())));
    // Each re-creation moves the SEQ on, so earlier runs may have left a new SIM far behind.
    for (int index = 0; index < pool.subscribers().count(); index++) {
      pool.add(new Event.SimMoved(pool.nowNanos(), subscriber(index)));
    }
  }

  @Override
  public void turn(boolean active) {
    changes.run(active ? scale * CHANGES_PER_SECOND : 0);
    swaps.turn(active ? scale : 0);
    uses.run(active ? scale * USES_PER_SECOND : 0);
  }

  @Override
  public boolean isIdle() {
    return changing.isEmpty() && swaps.isIdle();
  }

  @Override
  public int touched() {
    return pool.subscribers().count() - GROUP; // The last group is for the swaps.
  }

  @Override
  public void close() {
    sites.forEach(AdminClient::close);
  }

  private void change(long dueNanos) {
    int index = pool.random().nextInt(touched());
    if (changing.get(index)) {
      return;
    }
    changing.set(index);
    int site = pool.random().nextInt(sites.size());
    int subscriber = subscriber(index);
    boolean deletes = pool.random().nextInt(3) == 0;
    int firstNumber = subscriber(index - index % GROUP);
    int given = deletes ? -1 : firstNumber + pool.random().nextInt(GROUP);
    long call = pool.begin(deletes ? Procedure.DELETE : Procedure.CREATE, subscriber, 0, site);
    List<Long> numberCalls = new ArrayList<>();
    for (int number = firstNumber; number < firstNumber + GROUP; number++) {
      Procedure procedure = number == given ? Procedure.GIVE_NUMBER : Procedure.RELEASE_NUMBER;
      numberCalls.add(pool.begin(procedure, number, subscriber, site));
    }
    IntSupplier request = deletes ? delete(site, subscriber) : put(site, subscriber, given);
    Ledger ledger = pool.meter().ledger();
    Thread.startVirtualThread(() -> {
      int status = statusOf(request);
      owner.execute(() -> {
        Outcome outcome = outcomeOf(status);
        pool.end(call, !deletes && status == UPDATED ? Outcome.REFUSED : outcome, status);
        numberCalls.forEach(numberCall -> pool.end(numberCall, outcome, status));
        ledger.result(Kind.PROVISION, Integer.toString(status));
        boolean answered = outcome != Outcome.IN_DOUBT;
        pool.meter()
            .ended(ledger, Kind.PROVISION, site, dueNanos, pool.nowNanos(), answered, false);
        changing.clear(index);
        use(index);
      });
    });
  }

  private void use(int index) {
    int site = pool.random().nextInt(pool.sites());
    long nowNanos = pool.nowNanos();
    RoutingQuery.ofSubscriber(pool, site, subscriber(index)).start(nowNanos, Done.IGNORED);
    RoutingQuery.ofNumber(pool, site, subscriber(index)).start(nowNanos, Done.IGNORED);
    if (!attaching.get(index)) {
      attaching.set(index);
      Authentication.attach(
          pool,
          pool.mmes().get(pool.random().nextInt(pool.mmes().size())),
          subscriber(index),
          false,
          nowNanos,
          (_, _) -> attaching.clear(index));
    }
  }

  private IntSupplier put(int site, int subscriber, int number) {
    String imsi = TestSubscribers.imsi(subscriber);
    SubscriberWrite write = card(rule, subscriber, TestSubscribers.msisdn(number));
    return () -> sites.get(site).put(imsi, write).created() ? CREATED : UPDATED;
  }

  static SubscriberWrite card(TestSubscribers rule, int subscriber, String msisdn) {
    String keys = HexFormat.of().formatHex(rule.keys(subscriber));
    return SubscriberWrite.of(
        TestSubscribers.imsi(subscriber),
        msisdn,
        keys.substring(0, 32),
        keys.substring(32),
        Integer.toHexString(TestSubscribers.AMF),
        0);
  }

  private IntSupplier delete(int site, int subscriber) {
    return () -> {
      sites.get(site).delete(TestSubscribers.imsi(subscriber));
      return UPDATED;
    };
  }

  static int statusOf(IntSupplier request) {
    try {
      return request.getAsInt();
    } catch (ApiException e) {
      return e.status();
    }
  }

  static Outcome outcomeOf(int status) {
    return switch (status) {
      case UPDATED, CREATED -> Outcome.SUCCESS;
      case ApiException.NOT_FOUND -> Outcome.USER_UNKNOWN;
      case ApiException.CONFLICT -> Outcome.REFUSED;
      case ApiException.UNAVAILABLE -> Outcome.IN_DOUBT;
      default -> Outcome.WRONG;
    };
  }

  private int subscriber(int index) {
    return pool.subscribers().first() + index;
  }
}
