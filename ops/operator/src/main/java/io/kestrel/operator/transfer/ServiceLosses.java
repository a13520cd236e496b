package io.kestrel.operator.transfer;

import io.kestrel.backup.BackupReader;
import io.kestrel.backup.Whereabouts;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Debt.Cause;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Plan;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Uncancelled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Finds the attached SIMs that a restore to an earlier time takes service from. */
final class ServiceLosses {
  /** What decides a SIM's service, beside its keys. Many share one. */
  private record Standing(Plan plan, boolean barred) {}

  private final Long2ObjectHashMap<Standing> standings = new Long2ObjectHashMap<>();
  private final Long2LongHashMap keyHashes = new Long2LongHashMap(0);
  private final Map<Plan, Profile> profiles = new HashMap<>();
  private final Map<Item.Ref, Item> catalogue;

  private ServiceLosses(List<Item> items) {
    catalogue = items.stream().collect(Collectors.toMap(Item::ref, item -> item));
  }

  static List<Uncancelled> of(BackupFile backup, BackupFile.End end) throws IOException {
    Long2ObjectHashMap<Whereabouts> mmes = end.registrations();
    Long2ObjectHashMap<List<Debt>> cancels = plainCancels(end.facts());
    var latest = new ServiceLosses(backup.items());
    Map<Standing, Standing> shared = new HashMap<>();
    backup.forEachLatest(entry -> {
      Subscriber row = entry.subscriber();
      if (mmes.containsKey(row.imsi()) || cancels.containsKey(row.imsi())) {
        latest.standings.put(
            row.imsi(),
            shared.computeIfAbsent(new Standing(row.plan(), row.barred()), first -> first));
        latest.keyHashes.put(row.imsi(), keyHashOf(row));
      }
    });
    Map<Debt, List<Long>> losers = new HashMap<>();
    if (!latest.standings.isEmpty()) {
      backup.forEach(
          "Compare",
          entry -> {
            long imsi = entry.subscriber().imsi();
            Whereabouts at = mmes.get(imsi);
            ServingNode mme = at == null ? null : at.mme();
            for (Debt debt : latest.debtsOf(entry, mme, cancels.getOrDefault(imsi, List.of()))) {
              losers.computeIfAbsent(debt, _ -> new LongArrayList()).add(imsi);
            }
          });
    }
    return losers.entrySet().stream()
        .map(at -> new Uncancelled(at.getKey(), at.getValue()))
        .toList();
  }

  /** An MME that is still owed one may have the SIM too. */
  private static Long2ObjectHashMap<List<Debt>> plainCancels(BackupReader end) {
    var cancels = new Long2ObjectHashMap<List<Debt>>();
    for (Uncancelled owed : end.uncancelled()) {
      Cause cause = owed.debt().cause();
      if ((cause == Cause.CUT_OFF || cause == Cause.NEW_MME)
          && !Uncancelled.awaitsReset(owed.mme())) {
        for (long imsi : owed.imsis()) {
          cancels.computeIfAbsent(imsi, _ -> new ArrayList<>(1)).add(owed.debt());
        }
      }
    }
    return cancels;
  }

  private List<Debt> debtsOf(
      BackupReader.Entry restored, @Nullable ServingNode mme, List<Debt> cancels) {
    Subscriber row = restored.subscriber();
    boolean replaced = restored.deleted() || keyHashes.get(row.imsi()) != keyHashOf(row);
    List<Debt> debts = new ArrayList<>(replaced ? cancels : List.of());
    if (mme != null && (replaced || losesService(row, mme))) {
      debts.add(new Debt(mme.host(), Cause.CUT_OFF));
    }
    return replaced ? debts.stream().map(ServiceLosses::ofOldSim).distinct().toList() : debts;
  }

  private static Debt ofOldSim(Debt cancel) {
    return new Debt(
        cancel.peer(), cancel.cause() == Cause.CUT_OFF ? Cause.OLD_SIM_CUT_OFF : Cause.OLD_SIM);
  }

  private boolean losesService(Subscriber row, ServingNode mme) {
    Standing last = standings.get(row.imsi());
    if (last == null || (row.barred() && !last.barred)) {
      return true;
    }
    // The catalogue is put back too, so even the same plan may give less.
    Profile profile = profiles.computeIfAbsent(row.plan(), plan -> plan.resolve(catalogue::get));
    return profile != null
        && (profile.apns().isEmpty()
            || (mme.visitedPlmn() != ServingNode.NO_PLMN
                && (!profile.roaming()
                    || (!profile.roamingRule().equals("true") && !row.plan().equals(last.plan)))));
  }

  private static long keyHashOf(Subscriber row) {
    return Hashes.of(row.keys()) | 1;
  }
}
