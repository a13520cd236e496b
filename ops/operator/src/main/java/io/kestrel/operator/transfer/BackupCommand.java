package io.kestrel.operator.transfer;

import io.kestrel.api.AdminClient;
import io.kestrel.backup.BackupWriter;
import io.kestrel.backup.Ledger;
import io.kestrel.config.setup.PrivateFile;
import io.kestrel.operator.ApiCommand;
import io.kestrel.operator.TerminalProgress;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code hss backup}. */
@Command(name = "backup", description = "Writes an encrypted backup while the cluster serves.")
public final class BackupCommand extends ApiCommand {
  @Parameters(paramLabel = "FILE", description = "A new file.")
  Path file = Path.of("");

  @Mixin LedgerOption ledger = new LedgerOption();

  @Override
  protected void run(AdminClient api) throws IOException {
    long began = System.nanoTime();
    Instant time = Instant.now();
    String masterKeyId = LedgerOption.masterKeyId(api.status());
    try (var backup = PrivateFile.createNew(file);
        TerminalProgress progress = TerminalProgress.ofBytes("Backup", -1);
        InputStream in = api.download("POST", "/v1/backup", null)) {
      long bytes = progress.watch(in).transferTo(backup.out());
      if (!BackupWriter.isFinished(backup.draft())) {
        throw new IOException(
            "the backup broke off, so nothing was kept: see 'hss status' and try again");
      }
      new Ledger(ledger.fileFor(file)).appendBackup(backup.draft(), time, masterKeyId);
      backup.commit();
      say(
          "Wrote %s, %,d bytes, in %.1f s. Keep %s with it."
              .formatted(file, bytes, (System.nanoTime() - began) / 1e9, ledger.fileFor(file)));
    }
    try {
      new Ledger(ledger.fileFor(file)).lines();
    } catch (IOException e) {
      warn(
          "The backup is sound, but no restore will run until its ledger is mended. "
              + e.getMessage());
      fail();
    }
  }
}
