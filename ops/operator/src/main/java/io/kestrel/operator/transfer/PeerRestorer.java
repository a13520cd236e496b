package io.kestrel.operator.transfer;

import io.kestrel.api.AdminClient;
import io.kestrel.api.LocatedPhones;
import io.kestrel.api.MmeList;
import io.kestrel.api.OwedCancels;
import io.kestrel.api.RenewedDebts;
import io.kestrel.api.WaitingTexts;
import io.kestrel.backup.BackupReader;
import io.kestrel.backup.Whereabouts;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.RatType;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Uncancelled;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/**
 * Tells a new cluster what the lost one knew of its peers. They do not go back in time, so that is
 * as of the backup's end, with what an earlier time takes away.
 */
final class PeerRestorer {
  /** With the longest names, this many fit one body. */
  private static final int MMES_A_CALL = 100;

  private static final int IMSIS_A_CALL = 2000;
  private static final int CALLS_AT_ONCE = 16;

  private final Patience api;
  private final BackupFile backup;
  private final BackupFile.End end;
  private final ImsLosses ims;
  private final Consumer<String> warnings;
  private final boolean isFinalized;
  private Set<Long> setAside = Set.of();

  PeerRestorer(AdminClient api, BackupFile backup, Consumer<String> warnings) throws IOException {
    this.api = new Patience(api, warnings);
    this.backup = backup;
    this.warnings = warnings;
    isFinalized = Objects.requireNonNullElse(api.status().level(), 0) >= Level.V10.number();
    end = backup.end();
    ims = new ImsLosses(backup, end.facts().items(), end.facts().uncancelled());
  }

  /** A call for one of these would be refused, and stop all that follow. */
  PeerRestorer without(Set<Long> imsis) {
    setAside = imsis;
    return this;
  }

  /**
   * With the nodes that had it at a folder's end. Those of a single file may have changed since.
   */
  Subscriber atLastNodes(Subscriber row) {
    ImsData data = row.imsData();
    if (backup.choice() != null || data == null) {
      return withoutNewerFields(ims.atLastScscf(row));
    }
    return row.withImsData(isFinalized ? data.withDoubtedNodes() : data.withNodes(List.of()));
  }

  private Subscriber withoutNewerFields(Subscriber row) {
    ImsData data = row.imsData();
    return isFinalized || data == null
        ? row
        : row.withImsData(
            data.withNodes(data.nodes().stream().map(node -> node.withRadio(RatType.NR)).toList()));
  }

  void run() throws IOException {
    Map<Whereabouts, LongArrayList> phones = new HashMap<>();
    Long2ObjectHashMap<Whereabouts> registrations = end.registrations();
    // No registration shows whether a SIM that awaits its range's Reset is attached.
    List<Uncancelled> debts =
        Stream.concat(
                backup.facts().uncancelled().stream()
                    .filter(owed -> Uncancelled.awaitsReset(owed.mme())),
                end.facts().uncancelled().stream())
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
                phones.keySet().stream().map(at -> at.mme().host()))
            .flatMap(hosts -> hosts)
            .filter(host -> !Uncancelled.awaitsReset(host))
            .distinct()
            .toList());
    if (end.facts().uncancelled().stream().anyMatch(PeerRestorer::isOfReset)) {
      suspect(List.of(Uncancelled.OF_FORMER_HSS)); // After the others, which would end it.
    }
    renewCancels(debts, (mme, imsi) -> !hasLeft(imsi, mme));
    List<Uncancelled> losses = ServiceLosses.of(backup, end);
    renewCancels(losses.stream().filter(Uncancelled::isCutOff).toList(), (_, _) -> true);
    awaitTexts(end.facts(), false);
    post(
        LocatedPhones.PATH,
        phones.entrySet().stream()
            .flatMap(at ->
                batches(at.getValue())
                    .map(some ->
                        LocatedPhones.of(at.getKey().mme(), at.getKey().homePlmn(), some))));
    renewCancels(debts, (mme, imsi) -> hasLeft(imsi, mme));
    awaitTexts(end.facts(), true);
    // A phone has had days to return to an MME or AMF that a single file shows as replaced.
    renew(
        end.facts().uncancelled().stream()
            .filter(owed -> owed.debt().cause() != Debt.Cause.NEW_DATA)
            .filter(owed -> isFinalized || !owed.debt().cause().needsLevel10())
            .filter(owed -> backup.choice() != null || !owed.debt().cause().isOfAMove()));
    renew(losses.stream());
    renew(ims.debts().stream());
  }

  /** A subscriber that is owed a cut-off takes no registration, so this one's must come second. */
  private boolean hasLeft(long imsi, Host mme) {
    Whereabouts last = end.registrations().get(imsi);
    return last != null && last.mme().host().key() != mme.key();
  }

  private void renew(Stream<Uncancelled> debts) {
    post(
        RenewedDebts.PATH,
        debts
            .filter(owed -> owed.debt().cause() != Debt.Cause.CUT_OFF && !isOfReset(owed))
            .flatMap(
                owed -> batches(owed.imsis()).map(some -> RenewedDebts.of(owed.debt(), some))));
  }

  private void post(String path, Stream<?> bodies) {
    bodies
        .gather(Gatherers.mapConcurrent(CALLS_AT_ONCE, body -> api.call("POST", path, body)))
        .forEach(_ -> {});
  }

  private void awaitTexts(BackupReader facts, boolean alert) {
    facts
        .waiting()
        .forEach((centre, imsis) ->
            batches(imsis)
                .forEach(some ->
                    api.call("POST", WaitingTexts.PATH, WaitingTexts.of(centre, alert, some))));
  }

  /** They go on serving their phones, so a bar or a deletion must still reach them. */
  private void suspect(List<Host> mmes) {
    if (mmes.isEmpty()) {
      warnings.accept(
          "The backup names no MME. The phones that you bar or delete are detached at 'hss reset'.");
      api.call("POST", "/v1/unlocated", MmeList.of(List.of()));
    }
    for (List<Host> some : mmes.stream().gather(Gatherers.windowFixed(MMES_A_CALL)).toList()) {
      api.call("POST", "/v1/unlocated", MmeList.of(some));
    }
  }

  /** If an MME has had its cancel since the backup, a rightful SIM only attaches once more. */
  private void renewCancels(List<Uncancelled> debts, BiPredicate<Host, Long> wanted) {
    for (Uncancelled owed : debts) {
      batches(owed.imsis().stream().filter(imsi -> wanted.test(owed.mme(), imsi)).toList())
          .forEach(some -> api.call("POST", OwedCancels.PATH, OwedCancels.of(owed.mme(), some)));
    }
  }

  private static boolean isOfReset(Uncancelled owed) {
    return owed.debt().cause() == Debt.Cause.RESET;
  }

  private Stream<List<Long>> batches(List<Long> imsis) {
    return imsis.stream()
        .filter(imsi -> !setAside.contains(imsi))
        .gather(Gatherers.windowFixed(IMSIS_A_CALL));
  }
}
