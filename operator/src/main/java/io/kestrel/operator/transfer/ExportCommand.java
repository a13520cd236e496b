package io.kestrel.operator.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.SubscriberPage;
import io.kestrel.api.SubscriberView;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.backup.BackupReader;
import io.kestrel.importer.Format;
import io.kestrel.importer.TransportKey;
import io.kestrel.importer.write.RowWriter;
import io.kestrel.operator.ApiCommand;
import io.kestrel.operator.PrivateFile;
import io.kestrel.operator.Progress;
import io.kestrel.protocol.Profile;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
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
      description = "Read this backup, not the cluster.")
  @Nullable Path backupFile;

  @Option(names = "--key", paramLabel = "FILE", description = "The backup's private key.")
  @Nullable Path keyFile;

  @Option(names = "--clear-keys", description = "Write the SIMs' keys unencrypted.")
  boolean clearKeys;

  @Mixin final TransportOptions transport = new TransportOptions();

  private long written;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Optional<TransportKey> transportKey = transport.key();
    if (backupFile == null
        && keyFile == null
        && format == Format.CSV
        && !clearKeys
        && transportKey.isEmpty()) {
      return super.call();
    }
    if (backupFile == null || keyFile == null) {
      throw ApiException.invalid(
          "keys never leave the cluster in the clear: run 'hss backup', and export that with --backup and --key");
    }
    if (clearKeys == transportKey.isPresent()
        || !clearKeys && (format == Format.SRSRAN || format == Format.OPEN5GS)) {
      throw ApiException.invalid(
          "choose --clear-keys or, for csv and vendor, a --transport-key-file");
    }
    BackupFile backup = BackupFile.verify(backupFile, keyFile);
    write(
        backup.profiles(),
        backup.subscribers(),
        transportKey,
        rows ->
            backup.read(
                "Export",
                reader -> {
                  while (reader.hasNext()) {
                    BackupReader.Entry entry = reader.next();
                    if (!entry.deleted()) {
                      rows.write(SubscriberWrite.of(entry.subscriber(), null));
                      written++;
                    }
                  }
                  return written;
                }));
    return exitCode();
  }

  @Override
  protected void run(AdminClient api) throws IOException {
    long count = api.status().subscribers();
    write(
        List.of(),
        count,
        Optional.empty(),
        rows -> {
          try (Progress progress = Progress.ofSteps("Export", count)) {
            String cursor = null;
            do {
              SubscriberPage page = api.list(cursor, SubscriberPage.MAX_LIMIT);
              for (SubscriberView each : page.subscribers()) {
                rows.write(
                    new SubscriberWrite(
                        each.imsi(),
                        requireNonNullElse(each.msisdn(), ""),
                        null,
                        null,
                        null,
                        each.amf(),
                        each.sqn(),
                        each.profile(),
                        each.barred(),
                        each.staticAddresses(),
                        null));
              }
              written += page.subscribers().size();
              progress.step(page.subscribers().size());
              cursor = page.next();
            } while (cursor != null);
          }
        });
  }

  private interface Source {
    void copyTo(RowWriter rows) throws IOException;
  }

  private void write(
      List<Profile> profiles, long count, Optional<TransportKey> transportKey, Source source)
      throws IOException {
    try (var target = PrivateFile.createNew(file)) {
      var text = new OutputStreamWriter(target.out(), UTF_8);
      source.copyTo(new RowWriter(format, text, profiles, count, transportKey));
      text.flush();
      target.commit();
    }
    say("Wrote %,d subscribers to %s.".formatted(written, file));
  }
}
