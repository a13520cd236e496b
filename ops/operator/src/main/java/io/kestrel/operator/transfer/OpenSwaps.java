package io.kestrel.operator.transfer;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes the swaps that a backup holds under way to their ends, before anything is written. In a
 * last site's copy, the new SIM may be as it was some swaps earlier or later.
 */
final class OpenSwaps {
  /** Their old SIMs, and all to which those lead. */
  private final Map<Long, Subscriber> sims = new HashMap<>();

  OpenSwaps(BackupFile backup) throws IOException {
    backup.swapping().forEach(this::put);
    addSuccessors(backup);
    backup.swapping().forEach(this::end);
  }

  /**
   * A row as it is to be restored. One that is still swapping has no new SIM that can take over.
   */
  Subscriber ended(Subscriber row) {
    return sims.isEmpty() ? row : sims.getOrDefault(row.imsi(), row);
  }

  private void addSuccessors(BackupFile backup) throws IOException {
    Set<Long> sought = new HashSet<>(sims.keySet());
    sought.add(Digits.NONE);
    while (true) {
      Set<Long> next = new HashSet<>();
      sims.values().stream().map(Subscriber::successor).filter(sought::add).forEach(next::add);
      if (next.isEmpty()) {
        return;
      }
      backup.forEach(
          "Swaps",
          entry -> {
            if (!entry.deleted() && next.contains(entry.subscriber().imsi())) {
              put(entry.subscriber());
            }
          });
    }
  }

  private void end(Subscriber old) {
    Subscriber next = sims.get(old.successor());
    if (!hasPassedOn(old)) {
      if (next == null || !canTake(next)) {
        return;
      }
      put(withCardOf(next, next.withServiceOf(old).becoming(SimStatus.ACTIVE, Digits.NONE)));
    }
    Subscriber dead = old.retired(old.successor());
    put(withCardOf(old, dead).withImsData(old.imsData() == null ? null : ImsData.NONE));
  }

  /** Whether a later SIM has its number. Servers may have written to that one, so it stays. */
  private boolean hasPassedOn(Subscriber old) {
    Set<Long> seen = new HashSet<>(Set.of(old.imsi()));
    for (@Nullable Subscriber sim = sims.get(old.successor());
        sim != null && old.msisdn() != Digits.NONE && seen.add(sim.imsi());
        sim = sims.get(sim.successor())) {
      if (sim.status().hasService() && sim.msisdn() == old.msisdn()) {
        return true;
      }
    }
    return false;
  }

  /** A card that was swapped may be stolen, and may have had this very service and passed it on. */
  private static boolean canTake(Subscriber next) {
    return (next.status() == SimStatus.STOCK || next.status() == SimStatus.ACTIVE)
        && next.msisdn() == Digits.NONE;
  }

  private static Subscriber withCardOf(Subscriber card, Subscriber write) {
    return write.withKeys(card.keys()).withSeq(card.seq());
  }

  private void put(Subscriber sim) {
    sims.put(sim.imsi(), sim);
  }
}
