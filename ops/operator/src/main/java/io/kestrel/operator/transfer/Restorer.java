package io.kestrel.operator.transfer;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.BulkResult;
import io.kestrel.api.CatalogueSpec;
import io.kestrel.api.ClusterStatus;
import io.kestrel.api.Fields;
import io.kestrel.api.RowErrors;
import io.kestrel.api.ServiceRules;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.api.Swap;
import io.kestrel.api.Tombstone;
import io.kestrel.backup.BackupReader;
import io.kestrel.backup.Baselines;
import io.kestrel.codec.Level;
import io.kestrel.operator.NumberMending;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Surcharge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/** Puts a backup's contents into a cluster, through the ordinary provisioning API. */
final class Restorer {
  private static final int DELETES_AT_ONCE = 512;
  private static final int TRIES_OF_A_ROW = 4;

  private final AdminClient api;
  private final BackupFile backup;
  private final long extraSeqs;
  private final boolean overwrites;
  private final Set<Integer> partitionsWithAddresses = new TreeSet<>();

  private final Consumer<String> warnings;

  /** What clears the data of an overwritten subscriber. Null keeps it, and suits any level. */
  private final @Nullable ImsData noImsData;

  private final Patience patience;

  /** Nodes do not go back in time, so only a new cluster is given any. */
  private UnaryOperator<Subscriber> amendment =
      row -> row.imsData() == null ? row : row.withImsData(row.imsData().withoutNodes());

  private volatile boolean whole = true;

  /** The IMSIs that were refused since a bug has set them aside. */
  final Set<Long> setAside = ConcurrentHashMap.newKeySet();

  private Baselines surcharges = new Baselines(List.of());

  private final OpenSwaps swaps;

  Restorer(AdminClient api, BackupFile backup, long extraSeqs, Consumer<String> warnings)
      throws IOException {
    swaps = new OpenSwaps(backup);
    this.extraSeqs = extraSeqs;
    this.api = api;
    this.backup = backup;

    this.warnings = warnings;
    patience = new Patience(api, warnings);
    ClusterStatus status = api.status();
    overwrites = status.subscribers() > 0;
    boolean mayHaveSome =
        status.subscribers() > 0
            && Objects.requireNonNullElse(status.level(), 0) >= Level.V7.number();
    noImsData = mayHaveSome ? ImsData.NONE : null;
  }

  Restorer amending(UnaryOperator<Subscriber> eachRow) {
    amendment = eachRow;
    return this;
  }

  /** Whether all went back as it was. */
  boolean write(List<Item> items) throws IOException {
    if (!items.isEmpty()) {
      patience.get(
          () -> api.putCatalogue(CatalogueSpec.show(List.of(Item.Kind.values()), items), true));
    }
    surcharges = readSurcharges();
    if (backup.deleted() > 0) {
      // First, since one that has been added again may hold a number.
      restoreTombstones();
    }
    LongHashSet refused = load();
    if (!refused.isEmpty()) {
      retry(refused);
    }
    backup.swapping().stream()
        .map(swaps::ended)
        .filter(row -> row.status() == SimStatus.SWAPPING)
        .forEach(this::finishSwap);
    // A row gets no claim on an address that a later row has yet to give up.
    partitionsWithAddresses.stream()
        .gather(
            Gatherers.mapConcurrent(
                NumberMending.PARTITIONS_AT_ONCE,
                partition -> patience.get(() -> NumberMending.mend(api, partition))))
        .forEach(_ -> {});
    if (!readSurcharges().equals(surcharges)) {
      throw new ApiException(
          ApiException.CONFLICT,
          "the surcharge changed during the restore, so SQNs could repeat: run it again, with --overwrite or the same --only");
    }
    return whole;
  }

  private Baselines readSurcharges() {
    return Baselines.ofSurcharges(patience.get(() -> surchargesOf(api)));
  }

  static List<Surcharge> surchargesOf(AdminClient api) {
    return List.of(api.call("GET", "/v1/surcharge/partitions", null, Surcharge[].class));
  }

  /**
   * Returns the rows whose numbers are taken. Any other that is refused, as for a write that has
   * overtaken the load, is sent again as it is.
   */
  private LongHashSet load() throws IOException {
    var numberless = new LongHashSet();
    var failed = new Long2ObjectHashMap<String>();
    Consumer<BulkResult.LineError> sort =
        error -> {
          if (error.error().startsWith(RowErrors.NUMBER_TAKEN)) {
            numberless.add(error.line());
          } else {
            failed.put(error.line(), error.error());
          }
        };
    send("Restore", rows -> rows.map(this::toWrite), sort);
    for (int tries = 1; tries < TRIES_OF_A_ROW && !failed.isEmpty(); tries++) {
      Set<Long> again = Set.copyOf(failed.keySet());

      send(
          "Repeat",
          rows ->
              rows.filter(row -> again.contains(row.imsi()))
                  .peek(row -> failed.remove(row.imsi()))
                  .map(row -> raised(row, row.msisdn())),
          sort);
    }
    failed.forEachLong((imsi, error) -> warn(imsi, "is not restored: " + error));
    return numberless;
  }

  private void restoreTombstones() throws IOException {
    backup.read(
        "Delete",
        entries -> {
          subscribers(entries, true)
              .gather(Gatherers.mapConcurrent(DELETES_AT_ONCE, this::putTombstone))
              .forEach(_ -> {});
          return entries;
        });
  }

  /**
   * A row is refused while another subscriber has its number, so the refused first give up the ones
   * that they have now. Partitions are read at different times, so a number that moved meanwhile is
   * in the backup twice, and goes to its last holder.
   */
  private void retry(LongHashSet refused) throws IOException {
    Long2LongHashMap lastHolders = lastHoldersOfNumbersOf(refused);
    Predicate<Subscriber> outdated =
        row -> lastHolders.getOrDefault(row.msisdn(), row.imsi()) != row.imsi();
    var lost = new LongHashSet();
    send(
        "Free",
        rows ->
            rows.filter(row -> refused.contains(row.imsi()) || outdated.test(row))
                .map(row -> {
                  return raised(
                      outdated.test(row) ? outdone(row, lastHolders.get(row.msisdn())) : row,
                      Digits.NONE);
                }),
        error -> {
          lost.add(error.line());
          warn(error.line(), "is not restored: " + error.error());
        });
    send(
        "Number",
        rows ->
            rows.filter(row -> row.msisdn() != Digits.NONE && !outdated.test(row))
                .filter(row -> refused.contains(row.imsi()) && !lost.contains(row.imsi()))
                .map(row -> raised(row, row.msisdn())),
        error -> warn(error.line(), "is restored without its number: " + error.error()));
  }

  private Long2LongHashMap lastHoldersOfNumbersOf(LongHashSet imsis) throws IOException {
    return backup.read(
        "Compare",
        entries -> {
          // A number's last holder is a refused row, or follows one.
          var holders = new Long2LongHashMap(Digits.NONE);
          subscribers(entries, false)
              .filter(row -> row.msisdn() != Digits.NONE)
              .forEach(row -> {
                if (imsis.contains(row.imsi()) || holders.containsKey(row.msisdn())) {
                  holders.put(row.msisdn(), row.imsi());
                }
              });
          return holders;
        });
  }

  /** No request has more rows than its answer can name. */
  private void send(
      String task,
      Function<Stream<Subscriber>, Stream<SubscriberWrite>> select,
      Consumer<BulkResult.LineError> refusals)
      throws IOException {
    var stored = new MutableLong();
    patience.get(() -> {
      try {
        return backup.read(
            task,
            entries -> {
              Iterator<SubscriberWrite> rows =
                  select
                      .apply(subscribers(entries, false).map(amendment))
                      .skip(stored.get())
                      .iterator();
              while (rows.hasNext()) {
                api.restore(BackupFile.stream(rows).limit(BulkResult.MAX_ERRORS).iterator())
                    .errors()
                    .forEach(refusals);
                stored.addAndGet(BulkResult.MAX_ERRORS);
              }
              return rows;
            });
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  /** A row whose number goes to another. */
  private Subscriber outdone(Subscriber row, long holder) {
    warn(
        row.imsi(),
        "is restored without its number, which moved to "
            + Digits.unpack(holder)
            + " during the backup");
    return row;
  }

  /** The cluster may have a new SIM that the backup, or the list of IMSIs, lacks. */
  private void finishSwap(Subscriber old) {
    String to = Digits.unpack(old.successor());
    try {
      patience.call(
          "POST", AdminClient.subscriberPath(Digits.unpack(old.imsi())) + ":swap", new Swap(to));
    } catch (ApiException e) {
      warn(
          old.imsi(),
          "was being swapped to %s, and has no service: %s. If no other SIM has its customer, set it active, or put that one into stock and repeat the swap"
              .formatted(to, e.reason()));
    }
  }

  private void warn(long imsi, String text) {
    whole = false;
    if (text.contains(RowErrors.SET_ASIDE)) {
      setAside.add(imsi);
    }
    warnings.accept(Digits.unpack(imsi) + " " + text);
  }

  private SubscriberWrite toWrite(Subscriber stored) {
    if (overwrites && !stored.staticAddresses().isEmpty()) {
      partitionsWithAddresses.add(surcharges.partitionOf(stored.imsi()));
    }
    if (backup.lackedProfiles().contains(stored.profile())) {
      warn(stored.imsi(), "gets the profile default in place of " + stored.profile());
    }
    return raised(stored, stored.msisdn());
  }

  /** The packed IMSI stands in for a line number, so that an error names its subscriber. */
  private SubscriberWrite raised(Subscriber s, long msisdn) {
    return SubscriberWrite.of(
        new Subscriber(
            s.imsi(),
            msisdn,
            s.keys(),
            s.amf(),
            seqToWrite(s),
            backup.lackedProfiles().contains(s.profile()) ? Profile.DEFAULT.name() : s.profile(),
            s.barred(),
            s.staticAddresses(),
            s.attributes(),
            s.imsData() == null ? noImsData : s.imsData()),
        s.imsi());
  }

  private long seqToWrite(Subscriber s) {
    return backup.seqToWrite(s.withSeq(s.seq() + extraSeqs), surcharges);
  }

  private Subscriber putTombstone(Subscriber deleted) {
    String path =
        AdminClient.subscriberPath(Digits.unpack(deleted.imsi()))
            + "/tombstone?"
            + ServiceRules.VERBATIM
            + "=true";
    var tombstone = new Tombstone(Fields.sqnOf(seqToWrite(deleted)));
    try {
      patience.call("PUT", path, tombstone);
    } catch (ApiException e) {
      if (!e.reason().contains(RowErrors.SET_ASIDE)) {
        throw e;
      }
      warn(deleted.imsi(), "is not restored: " + e.reason());
    }
    return deleted;
  }

  private Stream<Subscriber> subscribers(Stream<BackupReader.Entry> entries, boolean deleted) {
    return entries
        .filter(row -> row.deleted() == deleted)
        .map(BackupReader.Entry::subscriber)
        .map(swaps::ended);
  }
}
