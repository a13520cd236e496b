package io.kestrel.operator.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.ClusterStatus;
import io.kestrel.api.ImsDataSpec;
import io.kestrel.api.Json;
import io.kestrel.api.SubscriberView;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.api.TornSwaps;
import io.kestrel.api.WithheldImsis;
import io.kestrel.backup.BackupReader;
import io.kestrel.config.setup.PrivateFile;
import io.kestrel.importer.Format;
import io.kestrel.importer.KnownCard;
import io.kestrel.importer.TransportKey;
import io.kestrel.importer.write.RowWriter;
import io.kestrel.operator.ApiCommand;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Subscriber;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hss export}. The API gives no keys, so they come from a backup and its private key. */
@Command(
    name = "export",
    description =
        "Writes every subscriber to a file: without keys from the cluster, or with keys from a backup.")
public final class ExportCommand extends ApiCommand {

  @Parameters(paramLabel = "FILE", description = "A new file.")
  Path file = Path.of("");

  @Option(names = "--format", description = "csv (the default), vendor, srsran or open5gs.")
  Format format = Format.CSV;

  @Option(
      names = "--backup",
      paramLabel = "FILE",
      description = "Read this backup, or this folder of a continuous one, and not the cluster.")
  @Nullable Path backupFile;

  @Option(
      names = "--key",
      paramLabel = "FILE",
      description = "The backup's private key. Give both if a folder spans a change of keys.")
  List<Path> keyFiles = new ArrayList<>();

  @Option(names = "--clear-keys", description = "Write the SIMs' keys unencrypted.")
  boolean clearKeys;

  @Option(
      names = "--ims-data",
      description = "Write only a backup's repository data and other IMS data, as lines of JSON.")
  boolean imsData;

  @Mixin final LocalOption source = new LocalOption();
  @Mixin final TransportOptions transport = new TransportOptions();

  private long written;
  private final SeenNumbers numbers = new SeenNumbers();
  private @Nullable KnownCard knownCard;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (imsData) {
      return exportImsData();
    }
    Optional<TransportKey> transportKey = transport.key();
    if (backupFile == null
        && keyFiles.isEmpty()
        && format == Format.CSV
        && !clearKeys
        && transportKey.isEmpty()) {
      return super.call();
    }
    if (source.local && backupFile != null) {
      throw ApiException.invalid(
          "--local reads a site, and --backup a file: give --local to 'hss backup'");
    }
    if (backupFile == null || keyFiles.isEmpty()) {
      throw ApiException.invalid(
          "keys never leave the cluster in the clear: run 'hss backup', and export that with --backup and --key");
    }
    if (clearKeys == transportKey.isPresent()
        || !clearKeys && (format == Format.SRSRAN || format == Format.OPEN5GS)) {
      throw ApiException.invalid(
          "choose --clear-keys or, for csv and vendor, a --transport-key-file");
    }
    if (transportKey.isPresent() && transport.checkValue == null) {
      throw ApiException.invalid(
          "give the key's --transport-check: nobody could read a file under a mistyped key");
    }
    BackupFile backup = BackupFile.of(backupFile, keyFiles);
    Set<Long> withheld = backup.facts().withheld();
    var losses = new ExportLosses(format, backup.items());
    write(
        backup.items(),
        backup.subscribers(),
        transportKey,
        rows ->
            backup.read(
                "Export",
                entries -> {
                  for (Iterator<BackupReader.Entry> each = entries.iterator(); each.hasNext(); ) {
                    BackupReader.Entry entry = each.next();
                    if (!entry.deleted() && !withheld.contains(entry.subscriber().imsi())) {
                      SubscriberWrite row = SubscriberWrite.of(entry.subscriber(), null);
                      copy(row, rows);
                      losses.count(row);
                    }
                  }
                  return written;
                }));
    losses.warnings().forEach(this::warn);
    backup.withheld().forEach(this::warnOfWithheld);
    return exitCode();
  }

  @Override
  protected void run(AdminClient api) throws IOException {
    ClusterStatus status = api.status();
    TornSwaps torn = source.tornSwaps(api, status);
    List<String> flaws = new ArrayList<>(LocalOption.warningsOf(torn));
    Set<String> unmended = new TreeSet<>(torn.sims());
    // It asks again after the listing, since a node that has caught up needs no mending.
    Supplier<List<SubscriberView>> mended =
        () -> {
          List<SubscriberView> rows =
              requireNonNullElse(source.tornSwaps(api, status).mended(), List.of());
          rows.forEach(row -> unmended.remove(row.imsi()));
          return rows;
        };
    write(
        List.of(),
        status.subscribers(),
        Optional.empty(),
        rows -> {
          try (var spool = new PrivateFile(file)) {
            new ClusterRows(api, source.local, spool)
                .copy(status, mended, line -> copy(line, rows))
                .forEach(imsi -> flaws.add(WithheldImsis.warning(imsi)));
          } catch (ApiException e) {
            throw source.withRemedy(e, status);
          }
        });
    for (String imsi : unmended) {
      flaws.add(
          imsi
              + " may lack its half of a SIM swap, which a node of this site missed. Correct its row, or export a backup that was taken with --local.");
    }
    for (String flaw : flaws) {
      warn(flaw);
      fail();
    }
    if (source.local) {
      warn(
          LocalOption.mayLack(status, "since this one last heard them")
              + " If they went on serving, cards may have passed the file's SQNs.");
    }
  }

  /** No format of a SIM's file has a place for it. Each line is a row for a bulk merge. */
  private int exportImsData() throws IOException, InterruptedException {
    if (backupFile == null || keyFiles.isEmpty()) {
      throw ApiException.invalid("--ims-data reads a backup: give --backup and --key");
    }
    BackupFile backup = BackupFile.of(backupFile, keyFiles);
    try (var target = PrivateFile.createNew(file)) {
      backup.read(
          "Export",
          entries -> {
            for (Iterator<BackupReader.Entry> each = entries.iterator(); each.hasNext(); ) {
              Subscriber subscriber = each.next().subscriber();
              ImsData data =
                  Objects.requireNonNullElse(subscriber.imsData(), ImsData.NONE).withoutDeletions();
              if (!data.isEmpty() && !backup.facts().withheld().contains(subscriber.imsi())) {
                target
                    .out()
                    .write(
                        Json.bytes(
                            new ImsRow(
                                Digits.unpack(subscriber.imsi()),
                                ImsDataSpec.of(
                                    data.withoutTold().forNumber(subscriber.msisdn())))));
                target.out().write('\n');
                written++;
              }
            }
            return written;
          });
      target.commit();
    }
    say("Wrote the IMS data of %,d subscribers to %s.".formatted(written, file));
    backup.withheld().forEach(this::warnOfWithheld);
    return exitCode();
  }

  private void warnOfWithheld(String imsi) {
    warn(WithheldImsis.warning(imsi));
    fail();
  }

  record ImsRow(String imsi, ImsDataSpec ims) {}

  private void copy(String line, RowWriter rows) throws IOException {
    rows.copy(line);
    written++;
    String[] cells = line.split(",", 3);
    warnOfSecondHolder(cells[0], cells[1]);
  }

  private void copy(SubscriberWrite row, RowWriter rows) throws IOException {
    if (written == 0 && row.k() != null && !clearKeys) {
      knownCard = KnownCard.of(row);
    }
    rows.write(row);
    written++;
    if (format == Format.CSV || format == Format.OPEN5GS) {
      warnOfSecondHolder(row.imsi(), requireNonNullElse(row.msisdn(), ""));
    }
  }

  /** Both SIMs have the number in the middle of a swap, and any number can move as a copy ends. */
  private void warnOfSecondHolder(@Nullable String imsi, String msisdn) {
    long number = Digits.pack(msisdn);
    if (number != Digits.NONE && !numbers.add(number)) {
      warn(
          "The file has the number %s twice, the second time for %s: it moved while the subscribers were read. Remove it from one row, or an import refuses the second."
              .formatted(msisdn, imsi));
    }
  }

  private interface Source {
    void copyTo(RowWriter rows) throws IOException;
  }

  private void write(List<Item> items, long count, Optional<TransportKey> transportKey, Source rows)
      throws IOException {
    try (var target = PrivateFile.createNew(file)) {
      var text = new OutputStreamWriter(target.out(), UTF_8);
      rows.copyTo(new RowWriter(format, text, items, count, transportKey));
      text.flush();
      target.commit();
    }
    say("Wrote %,d subscribers to %s.".formatted(written, file));
    if (knownCard != null) {
      say("An import of it needs this line in the file of its --known-card:");
      say(new String(Json.bytes(knownCard), UTF_8));
    }
  }
}
