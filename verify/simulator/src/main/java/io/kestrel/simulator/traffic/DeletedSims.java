package io.kestrel.simulator.traffic;

import io.kestrel.check.Outcome;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An MME that serves a customer throughout its deletion has the old SIM, whose ULR needs no vector.
 * So no ULR that it sends afterwards may succeed until it has given that phone up.
 */
final class DeletedSims {
  private record Holder(int customer, int mme, int stay) {}

  private static final class Forget {
    final int mme;
    long latestNanos = Long.MAX_VALUE;

    Forget(int mme) {
      this.mme = mme;
    }
  }

  private final World world;
  private final List<Mme> mmes;
  private final List<Forget> forgets = new ArrayList<>();

  /** With the time at which each had asked for the phone. */
  private final Map<Holder, Long> holders = new HashMap<>();

  DeletedSims(World world, List<Mme> mmes) {
    this.world = world;
    this.mmes = mmes;
  }

  void onDeletionSent(int customer, Reply deletion) {
    Map<Holder, Long> serving = new HashMap<>();
    for (Mme mme : mmes) {
      if (mme.belief(customer).serves()) {
        serving.put(holder(customer, mme), mme.belief(customer).registeredNanos());
      }
    }
    deletion.then(_ -> {
      if (deletion.succeeded()) {
        holders.putAll(serving);
      }
    });
  }

  void onUlrSent(int customer, Mme mme, Reply ulr) {
    Holder holder = holder(customer, mme);
    Long sinceNanos = holders.get(holder);
    ulr.then(_ -> {
      if (sinceNanos != null
          && ulr.succeeded()
          && holder.equals(holder(customer, mme))
          && forgets.stream()
              .noneMatch(f -> f.mme == mme.number() && f.latestNanos >= sinceNanos)) {
        throw new Violation(
            "DELETED_SIM subscriber %d is registered again at MME %d, which had no cancel"
                .formatted(customer, mme.number()));
      }
    });
  }

  /** The operator may thereby drop the cancel that the MME is owed. */
  void onForgetSent(Mme mme, Reply reply) {
    var forget = new Forget(mme.number());
    forgets.add(forget);
    reply.then(_ ->
        forget.latestNanos =
            world.nowNanos()
                + (reply.outcome() == Outcome.IN_DOUBT ? Timings.DEFAULT.answerNanos() : 0));
  }

  private static Holder holder(int customer, Mme mme) {
    return new Holder(customer, mme.number(), mme.belief(customer).stay());
  }
}
