package io.kestrel.load.workload;

import static io.kestrel.load.procedure.HeldVectors.HOLDING;

import io.kestrel.check.Checker;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.measure.Ledger;
import io.kestrel.load.peer.Client;
import io.kestrel.load.procedure.Authentication;
import io.kestrel.load.procedure.Exchange;
import io.kestrel.load.procedure.LocationUpdate;
import io.kestrel.load.procedure.Pool;
import io.kestrel.load.procedure.RoutingQuery;
import java.util.function.IntSupplier;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Ordinary traffic: attaches, further authentications or location updates, and SMS queries. */
public final class Traffic implements Workload {
  /** The phones that come back are counted in steps of this long. */
  private static final long RETURNS_NANOS = 100_000_000;

  /** Of one turn, so that answers are read between them. */
  private static final int MOST_RETRIES = 4000;

  /** Phones attach a second time only once this many seconds' worth have attached. */
  private static final int SPREAD_SECONDS = 4;

  private final Pool pool;
  private final Phones phones;
  private final RacingPhones racing;
  private final double racingShare;
  private final Arrivals races;
  private final Arrivals airs;
  private final Arrivals updates;
  private final Arrivals queries;
  private final Arrivals reattaches;
  private final Retries retries = new Retries();
  private final Retries.Attach retry = this::retry;
  private final Exchange.Done onAttached = this::onAttached;
  private final Exchange.Done onRegistered = this::onRegistered;
  private final Exchange.Done onAuthenticated;
  private final Long2ObjectHashMap<Returns> returns = new Long2ObjectHashMap<>();
  private final int[] retrying = new int[Draws.BATCH];
  private final long[] retryingDueNanos = new long[Draws.BATCH];
  private int retryingCount;
  private boolean phonesRetry;
  private Rates rates = Rates.NONE;
  private Rates from = Rates.NONE;
  private Rates to = Rates.NONE;
  private long rampStartNanos;
  private long rampNanos;
  private long phonesToReattach;
  private double reattachesPerSecond;
  private @Nullable IntSupplier everybody;
  private long away;
  private long comebackNanos;
  private long lastBackNanos;

  /** Racing phones add this share to the ULRs. */
  public Traffic(Pool pool, Checker checker, double racingShare, boolean phonesRetry) {
    this.phonesRetry = phonesRetry;
    this.racingShare = racingShare;
    this.pool = pool;
    phones = new Phones(pool, checker);
    onAuthenticated = (_, last) -> phones.end(phoneOf(last));
    racing = new RacingPhones(pool, phones, this::otherMme);
    races = new Arrivals(pool, this::race);
    airs = new Arrivals(pool, this::attachOrAuthenticate);
    updates = new Arrivals(pool, dueNanos -> register(dueNanos, false));
    queries = new Arrivals(pool, this::query);
    reattaches = new Arrivals(pool, this::reattachOne);
  }

  /** Moves evenly from the present rates to these. */
  public void ramp(Rates target, long nanos) {
    from = rates;
    to = target;
    rampStartNanos = pool.nowNanos();
    rampNanos = nanos;
    rates = nanos == 0 ? target : rates;
  }

  /** Adds this many attaches to the rates, spread over about this long. */
  public void reattach(long count, long nanos) {
    phonesToReattach += count;
    reattachesPerSecond = phonesToReattach * 1e9 / Math.max(1, nanos);
  }

  /**
   * Has every phone attach, within about this long, and try again until it succeeds. The rates must
   * be 0, and no phone be busy. Returns their number.
   */
  public long comeBack(long nanos) {
    phonesRetry = true;
    everybody = phones.everybody();
    away = pool.subscribers().count();
    comebackNanos = retries.phoneNanos(pool.nowNanos());
    lastBackNanos = comebackNanos;
    reattach(away, nanos);
    return away;
  }

  /** Registers the next phone that has yet to attach, if there is one. */
  void registerNewcomer() {
    int phone = phones.newcomer();
    if (phone != Phones.NONE) {
      register(phone, pool.nowNanos(), false);
    }
  }

  public Comeback comeback() {
    long idleNanos = retries.size() < away ? 0 : retries.idleNanos(pool.nowNanos());
    return new Comeback(away, lastBackNanos - comebackNanos, idleNanos);
  }

  /** The phones that came back this long after the beginning, or later. */
  public Returns returnsFrom(long nanos) {
    var sum = new Returns();
    returns.forEachLong((step, some) -> {
      if (step >= nanos / RETURNS_NANOS) {
        sum.add(some);
      }
    });
    return sum;
  }

  /** Lets this much time pass at once, for the phones that wait to try again. */
  public void skip(long nanos) {
    retries.skip(nanos);
  }

  @Override
  public void turn(boolean active) {
    long elapsedNanos = pool.nowNanos() - rampStartNanos;
    rates = elapsedNanos >= rampNanos ? to : from.towards(to, (double) elapsedNanos / rampNanos);
    Rates now = active ? rates : Rates.NONE;
    double both = Math.min(now.air(), now.ulr());
    airs.run(now.air());
    updates.run(now.ulr() - both);
    races.run(now.ulr() * racingShare / RacingPhones.ULRS_EACH);
    racing.turn();
    queries.run(now.srr());
    reattaches.run(active && phonesToReattach > 0 ? reattachesPerSecond : 0);
    retries.run(pool.nowNanos(), active ? MOST_RETRIES : 0, retry);
    beginRetries();
  }

  @Override
  public boolean isIdle() {
    return racing.isIdle();
  }

  @Override
  public int touched() {
    return phones.attached();
  }

  /** They are mixed, since an HSS that takes the first of each write would favour one kind. */
  private void attachOrAuthenticate(long dueNanos) {
    if (pool.random().nextDouble() * rates.air() < rates.ulr()) {
      register(dueNanos, true);
    } else {
      authenticate(dueNanos);
    }
  }

  private void reattachOne(long dueNanos) {
    if (phonesToReattach > 0) {
      phonesToReattach--;
      if (everybody == null) {
        register(dueNanos, true);
      } else {
        register(everybody.getAsInt(), dueNanos, true);
      }
    }
  }

  private void register(long dueNanos, boolean authenticates) {
    int phone = phones.forAttach(pool.nowNanos(), SPREAD_SECONDS * rates.ulr());
    if (phone == Phones.NONE) {
      miss(authenticates ? Kind.ATTACH : Kind.ULR, dueNanos);
      return;
    }
    register(phone, dueNanos, authenticates);
  }

  private void register(int phone, long dueNanos, boolean authenticates) {
    int old = phones.mme(phone);
    int index = old != Phones.NONE && pool.random().nextInt(5) == 0 ? old : otherMme(old);
    Client mme = pool.mmes().get(index);
    int subscriber = pool.subscribers().first() + phone;
    phones.begin(phone);
    if (authenticates) {
      Authentication.attach(pool, mme, subscriber, phone % HOLDING == 0, dueNanos, onAttached);
    } else {
      new LocationUpdate(pool, mme, subscriber).start(dueNanos, onRegistered);
    }
  }

  /** A phone that waits to try again stays busy. */
  private void onAttached(boolean success, Exchange last) {
    int phone = phoneOf(last);
    if (success && away > 0) {
      away--;
      lastBackNanos = retries.phoneNanos(pool.nowNanos());
      long afterNanos = lastBackNanos - comebackNanos;
      returns
          .computeIfAbsent(afterNanos / RETURNS_NANOS, (long _) -> new Returns())
          .add(last.site(), phones.setbacks(phone), afterNanos);
    }
    if (success || !phonesRetry) {
      onRegistered(success, last);
      return;
    }
    int setbacks = phones.setbacks(phone);
    int failures = Setbacks.inARow(setbacks) + 1;
    Setbacks.Timer timer = Retries.timerAfter(failures, last.isBarred());
    int counted = retries.add(phone, failures, last.isBarred(), pool.nowNanos());
    phones.setSetbacks(phone, Setbacks.with(setbacks, counted, Setbacks.Cause.of(last), timer));
    pool.meter().ledger().count(timer.counter);
  }

  private void onRegistered(boolean success, Exchange last) {
    int phone = phoneOf(last);
    int index = last.client().number() - pool.mmes().getFirst().number();
    int old = phones.mme(phone);
    if (success && old != Phones.NONE && old != index) {
      pool.meter().ledger().count("MME changes");
    }
    phones.endAttach(phone, success ? index : old, pool.nowNanos());
    if (phone % HOLDING == 0) {
      pool.held().useOldest(last.subscriber());
    }
  }

  private void retry(int phone, long dueNanos) {
    pool.meter().begun(dueNanos);
    retrying[retryingCount] = pool.subscribers().first() + phone;
    retryingDueNanos[retryingCount] = dueNanos;
    if (++retryingCount == retrying.length) {
      beginRetries();
    }
  }

  /** They begin in batches, so that the misses of their memory overlap. */
  private void beginRetries() {
    phones.prefetch(retrying, retryingCount);
    for (int i = 0; i < retryingCount; i++) {
      register(retrying[i] - pool.subscribers().first(), retryingDueNanos[i], true);
    }
    retryingCount = 0;
  }

  private int phoneOf(Exchange request) {
    return request.subscriber() - pool.subscribers().first();
  }

  private void race(long dueNanos) {
    int phone = phones.forAttach(pool.nowNanos(), SPREAD_SECONDS * rates.ulr());
    if (phone == Phones.NONE) {
      miss(Kind.RACING_ULR, dueNanos);
    } else {
      racing.begin(phone, dueNanos);
    }
  }

  private void authenticate(long dueNanos) {
    int phone = phones.forAuthentication();
    if (phone == Phones.NONE) {
      miss(Kind.AIR, dueNanos);
      return;
    }
    int serving = phones.mme(phone);
    Client mme = pool.mmes().get(serving == Phones.NONE ? otherMme(serving) : serving);
    int subscriber = pool.subscribers().first() + phone;
    boolean holds = phone % HOLDING == 0 && serving != Phones.NONE;
    phones.begin(phone);
    Authentication.start(pool, mme, subscriber, holds, dueNanos, onAuthenticated);
  }

  private void query(long dueNanos) {
    int raced = racing.forQuery();
    int subscriber =
        pool.subscribers().first() + (raced == Phones.NONE ? phones.forQuery() : raced);
    RoutingQuery.ofSubscriber(pool, pool.siteToAsk(), subscriber)
        .start(dueNanos, Exchange.Done.IGNORED);
  }

  private int otherMme(int old) {
    int index = old;
    while (index == old) {
      index = pool.drawMme();
    }
    return index;
  }

  /** Too few subscribers for the rate: the request is not sent, and counts as failed. */
  private void miss(Kind kind, long dueNanos) {
    pool.meter().ledger().result(kind, Ledger.NO_IDLE_PHONE);
    pool.meter().ended(pool.meter().ledger(), kind, 0, dueNanos, pool.nowNanos(), false, false);
  }
}
