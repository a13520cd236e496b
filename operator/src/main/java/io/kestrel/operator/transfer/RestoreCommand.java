package io.kestrel.operator.transfer;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.aka.Sqn;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import io.kestrel.backup.Ledger;
import io.kestrel.backup.RestoreRule;
import io.kestrel.backup.RestoreRule.Restore;
import io.kestrel.operator.ApiCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hss restore}. The private key stays on the operator's machine. */
@Command(
    name = "restore",
    description = "Loads a backup, with every SQN raised above any issued since.")
public final class RestoreCommand extends ApiCommand {
  @Parameters(paramLabel = "FILE")
  Path file = Path.of("");

  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE",
      description = "The private backup key.")
  Path keyFile = Path.of("");

  @Option(
      names = "--dry-run",
      description = "Verify the backup and work out the jump, with no cluster.")
  boolean dryRun;

  @Option(
      names = "--overwrite",
      description =
          "Allow a cluster that has subscribers. Those in the backup are put back as they were.")
  boolean overwrite;

  @Option(
      names = "--ledger",
      paramLabel = "FILE",
      description = "The record of restores (default: restores.ledger beside the backup).")
  @Nullable Path ledgerFile;

  @Option(
      names = "--extra-jump",
      paramLabel = "SEQS",
      description = "Jump this much further, as when the ledger was lost.")
  long extraJump;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!dryRun) {
      return super.call();
    }
    plan(BackupFile.verify(file, keyFile));
    return exitCode();
  }

  @Override
  protected void run(AdminClient api) throws IOException {
    long began = System.nanoTime();
    if (!overwrite && !api.list(null, 1).subscribers().isEmpty()) {
      throw new ApiException(
          ApiException.CONFLICT,
          "the cluster has subscribers: to put the backup's versions over them, or to finish an interrupted restore, add --overwrite");
    }
    BackupFile backup = BackupFile.verify(file, keyFile);
    Restore restore = plan(backup);
    new Ledger(ledgerPath()).append(restore);
    if (!new Restorer(api, backup, restore.jump(), this::warn).run()) {
      fail();
    }
    say(
        "Restored in %.1f s. Keep %s with the backups. Connect the MMEs, then run 'hss reset'."
            .formatted((System.nanoTime() - began) / 1e9, ledgerPath()));
  }

  private Restore plan(BackupFile backup) throws IOException {
    Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    List<Restore> earlier = new Ledger(ledgerPath()).read();
    long jump =
        RestoreRule.jump(backup.id(), backup.taken(), now, earlier)
            + Fields.inRange("--extra-jump", extraJump, 0, 16 * Sqn.DELTA);
    say(backup.toString());
    say(
        "SEQ jump: %d, which is %.0f%% of what a SIM accepts at once. Earlier restores in the ledger: %d."
            .formatted(jump, 100.0 * jump / Sqn.DELTA, earlier.size()));
    if (jump >= Sqn.DELTA) {
      warn("Cards will refuse their first vectors, and be walked up through resynchronisations.");
    }
    return new Restore(now, backup.id(), jump);
  }

  private Path ledgerPath() {
    return requireNonNullElse(ledgerFile, file.resolveSibling("restores.ledger"));
  }
}
