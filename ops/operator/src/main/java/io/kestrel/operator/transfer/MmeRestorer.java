package io.kestrel.operator.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.LocatedPhones;
import io.kestrel.api.MmeList;
import io.kestrel.api.OwedCancels;
import io.kestrel.api.RenewedDebts;
import io.kestrel.api.WaitingTexts;
import io.kestrel.backup.BackupReader;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Uncancelled;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/** Tells a new cluster what the lost one knew of its MMEs. */
final class MmeRestorer {
  /** With the longest names, this many fit one body. */
  private static final int MMES_A_CALL = 100;

  private static final int IMSIS_A_CALL = 2000;
  private static final int CALLS_AT_ONCE = 16;

  private final AdminClient api;
  private final BackupFile backup;
  private final Consumer<String> warnings;

  MmeRestorer(AdminClient api, BackupFile backup, Consumer<String> warnings) {
    this.api = api;
    this.backup = backup;
    this.warnings = warnings;
  }

  void run() throws IOException {
    Map<ServingNode, LongArrayList> phones = new HashMap<>();
    BackupFile.End end = backup.end();
    Long2ObjectHashMap<ServingNode> registrations = end.registrations();
    // The peers do not go back in time, so what they were owed at the end is owed too.
    List<Uncancelled> debts =
        Stream.of(backup.facts(), end.facts())
            .flatMap(facts -> facts.uncancelled().stream())
            .filter(Uncancelled::isCutOff)
            .distinct()
            .toList();
    registrations.forEachLong(
        (imsi, mme) -> phones.computeIfAbsent(mme, _ -> new LongArrayList()).addLong(imsi));
    suspect(
        Stream.of(
                backup.facts().mmes().stream(),
                end.facts().mmes().stream(),
                debts.stream().map(Uncancelled::mme),
                phones.keySet().stream().map(ServingNode::host))
            .flatMap(hosts -> hosts)
            .filter(host -> !Uncancelled.awaitsReset(host))
            .distinct()
            .toList());
    renewCancels(debts);
    renewCancels(ServiceLosses.of(backup, registrations));
    awaitTexts(end.facts(), false);
    post(
        LocatedPhones.PATH,
        phones.entrySet().stream()
            .flatMap(
                at -> batches(at.getValue()).map(some -> LocatedPhones.of(at.getKey(), some))));
    awaitTexts(end.facts(), true);
    // S-CSCFs are restored as of the chosen time, and MMEs as of the end.
    renew(backup.facts(), Debt.Cause::isOfRtr);
    // A phone has had days to return to an MME that a single file shows as replaced.
    if (backup.choice() != null) {
      renew(end.facts(), cause -> cause != Debt.Cause.CUT_OFF);
    }
  }

  private void renew(BackupReader facts, Predicate<Debt.Cause> wanted) {
    post(
        RenewedDebts.PATH,
        facts.uncancelled().stream()
            .filter(owed -> wanted.test(owed.debt().cause()))
            .flatMap(
                owed -> batches(owed.imsis()).map(some -> RenewedDebts.of(owed.debt(), some))));
  }

  private void post(String path, Stream<?> bodies) {
    bodies
        .gather(
            Gatherers.mapConcurrent(
                CALLS_AT_ONCE, body -> api.call("POST", path, body, JsonNode.class)))
        .forEach(_ -> {});
  }

  private void awaitTexts(BackupReader facts, boolean alert) {
    facts
        .waiting()
        .forEach((centre, imsis) ->
            batches(imsis)
                .forEach(some ->
                    api.call(
                        "POST",
                        WaitingTexts.PATH,
                        WaitingTexts.of(centre, alert, some),
                        JsonNode.class)));
  }

  /** They go on serving their phones, so a bar or a deletion must still reach them. */
  private void suspect(List<Host> mmes) {
    if (mmes.isEmpty()) {
      warnings.accept(
          "The backup names no MME. The phones that you bar or delete are detached at 'hss reset'.");
      api.call("POST", "/v1/unlocated", MmeList.of(List.of()), MmeList.class);
    }
    for (List<Host> some : mmes.stream().gather(Gatherers.windowFixed(MMES_A_CALL)).toList()) {
      api.call("POST", "/v1/unlocated", MmeList.of(some), MmeList.class);
    }
  }

  /** If an MME has had its cancel since the backup, a rightful SIM only attaches once more. */
  private void renewCancels(List<Uncancelled> debts) {
    for (Uncancelled owed : debts) {
      batches(owed.imsis())
          .forEach(some ->
              api.call("POST", OwedCancels.PATH, OwedCancels.of(owed.mme(), some), JsonNode.class));
    }
  }

  private static Stream<List<Long>> batches(List<Long> imsis) {
    return imsis.stream().gather(Gatherers.windowFixed(IMSIS_A_CALL));
  }
}
