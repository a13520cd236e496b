package io.kestrel.load.workload;

import com.fasterxml.jackson.databind.node.TextNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.Swap;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.TestSubscribers;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.measure.Ledger;
import io.kestrel.load.procedure.Exchange.Done;
import io.kestrel.load.procedure.Pool;
import io.kestrel.load.procedure.RoutingQuery;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/** Swaps one number back and forth between two SIMs, while SMS centres ask whose it is. */
final class Swaps {
  private static final double STEPS_PER_SECOND = 10;
  private static final double QUERIES_PER_SECOND = 50;
  private static final int DONE = 200;

  /** Each is repeated, at any site, until it succeeds. The last two then take turns. */
  private enum Step {
    CLEAR_THE_OTHER(Procedure.RELEASE_NUMBER),
    GIVE(Procedure.GIVE_NUMBER),
    STORE_THE_OTHER(Procedure.RELEASE_NUMBER),
    SWAP(Procedure.SWAP_NUMBER);

    final Procedure procedure;

    Step(Procedure procedure) {
      this.procedure = procedure;
    }
  }

  private final Pool pool;
  private final List<AdminClient> sites;
  private final TestSubscribers rule;
  private final Executor owner;
  private final int number;
  private final Arrivals steps;
  private final Arrivals queries;
  private int holder;
  private int other;
  private Step next = Step.CLEAR_THE_OTHER;
  private boolean busy;

  /** It uses this subscriber and the one after it. */
  Swaps(Pool pool, List<AdminClient> sites, TestSubscribers rule, Executor owner, int first) {
    this.pool = pool;
    this.sites = sites;
    this.rule = rule;
    this.owner = owner;
    number = first;
    holder = first;
    other = first + 1;
    steps = new Arrivals(pool, this::step);
    queries =
        new Arrivals(
            pool,
            dueNanos ->
                RoutingQuery.ofNumber(pool, pool.random().nextInt(pool.sites()), first)
                    .start(dueNanos, Done.IGNORED));
  }

  void turn(double scale) {
    steps.run(scale * STEPS_PER_SECOND);
    queries.run(scale * QUERIES_PER_SECOND);
  }

  boolean isIdle() {
    return !busy;
  }

  private void step(long dueNanos) {
    if (busy) {
      return;
    }
    busy = true;
    int site = pool.random().nextInt(sites.size());
    long call = pool.begin(next.procedure, number, next == Step.GIVE ? holder : other, site);
    Ledger ledger = pool.meter().ledger();
    Thread.startVirtualThread(() -> {
      int status = Provisioning.statusOf(() -> send(sites.get(site)));
      owner.execute(() -> {
        Outcome outcome = Provisioning.outcomeOf(status);
        pool.end(call, outcome, status);
        ledger.result(Kind.PROVISION, (next == Step.SWAP ? "swap " : "") + status);
        pool.meter()
            .ended(
                ledger,
                Kind.PROVISION,
                site,
                dueNanos,
                pool.nowNanos(),
                outcome != Outcome.IN_DOUBT,
                false);
        busy = false;
        if (outcome == Outcome.SUCCESS) {
          advance();
        }
      });
    });
  }

  private int send(AdminClient api) {
    if (next == Step.SWAP) {
      String path = AdminClient.subscriberPath(TestSubscribers.imsi(holder)) + ":swap";
      api.call("POST", path, new Swap(TestSubscribers.imsi(other)), Object.class);
    } else {
      int sim = next == Step.GIVE ? holder : other;
      String msisdn = next == Step.GIVE ? TestSubscribers.msisdn(number) : "";
      api.put(
          TestSubscribers.imsi(sim),
          Provisioning.card(rule, sim, msisdn).with(Map.of("status", TextNode.valueOf("active"))));
    }
    return DONE;
  }

  private void advance() {
    if (next == Step.SWAP) {
      int former = holder;
      holder = other;
      other = former;
    }
    next =
        switch (next) {
          case CLEAR_THE_OTHER -> Step.GIVE;
          case GIVE, SWAP -> Step.STORE_THE_OTHER;
          case STORE_THE_OTHER -> Step.SWAP;
        };
  }
}
