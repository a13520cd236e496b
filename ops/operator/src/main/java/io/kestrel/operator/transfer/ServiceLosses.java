package io.kestrel.operator.transfer;

import io.kestrel.backup.BackupReader;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Plan;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Uncancelled;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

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

  /** {@code mmes} says where each phone was at the backup's end. */
  static List<Uncancelled> of(BackupFile backup, Long2ObjectHashMap<ServingNode> mmes)
      throws IOException {
    var latest = new ServiceLosses(backup.items());
    Map<Standing, Standing> shared = new HashMap<>();
    backup.forEachLatest(entry -> {
      Subscriber row = entry.subscriber();
      if (mmes.containsKey(row.imsi())) {
        latest.standings.put(
            row.imsi(),
            shared.computeIfAbsent(new Standing(row.plan(), row.barred()), first -> first));
        latest.keyHashes.put(row.imsi(), keyHashOf(row));
      }
    });
    Map<Host, List<Long>> losers = new HashMap<>();
    if (!latest.standings.isEmpty()) {
      backup.forEach(
          "Compare",
          entry -> {
            long imsi = entry.subscriber().imsi();
            ServingNode mme = mmes.get(imsi);
            if (mme != null && latest.losesService(entry, mme)) {
              losers.computeIfAbsent(mme.host(), _ -> new LongArrayList()).add(imsi);
            }
          });
    }
    return losers.entrySet().stream()
        .map(at -> new Uncancelled(at.getKey(), at.getValue()))
        .toList();
  }

  private boolean losesService(BackupReader.Entry restored, ServingNode mme) {
    Subscriber row = restored.subscriber();
    Standing last = standings.get(row.imsi());
    if (restored.deleted()
        || last == null
        || keyHashes.get(row.imsi()) != keyHashOf(row)
        || (row.barred() && !last.barred)) {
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
