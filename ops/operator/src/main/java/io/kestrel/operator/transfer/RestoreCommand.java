package io.kestrel.operator.transfer;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.aka.Sqn;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.ClusterStatus;
import io.kestrel.api.Fields;
import io.kestrel.api.MmeList;
import io.kestrel.api.OwedCancels;
import io.kestrel.backup.Ledger;
import io.kestrel.backup.RestoreRule;
import io.kestrel.backup.RestoreRule.Restore;
import io.kestrel.operator.ApiCommand;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Surcharge;
import io.kestrel.protocol.Uncancelled;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hss restore}. The private key stays on the operator's machine. */
@Command(
    name = "restore",
    description = {
      "Loads a backup into a cluster that 'hss init --restoring' has founded.",
      "Every SQN jumps past what a cluster normally issues in the backup's age. docs/backup.md has the limits."
    })
public final class RestoreCommand extends ApiCommand {
  /** With the longest names, this many fit one body. */
  private static final int MMES_A_CALL = 100;

  private static final int CANCELS_A_CALL = 2000;

  private static final String FOUND_ANOTHER =
      "found a new cluster with 'hss init --restoring BACKUP_KEY --out NEW_FOLDER'";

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

  @Mixin LedgerOption ledger = new LedgerOption();

  @Option(
      names = "--extra-jump",
      paramLabel = "SEQS",
      description =
          "Jump this much further. Needed when the ledger does not list the backup, or has restores from before 0.7.0.")
  @Nullable Long extraJump;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!dryRun) {
      return super.call();
    }
    BackupFile backup = new BackupFile(file, keyFile);
    plan(backup);
    objectionToLedger(backup).ifPresent(this::warn);
    return exitCode();
  }

  @Override
  protected void run(AdminClient api) throws IOException {
    long began = System.nanoTime();
    ClusterStatus status = api.status();
    String masterKeyId = LedgerOption.masterKeyId(status);
    boolean restoring =
        status.alarms().stream().anyMatch(alarm -> alarm.name().equals("RESTORING"));
    checkCluster(api.list(null, 1).subscribers().isEmpty(), restoring, masterKeyId);
    BackupFile backup = new BackupFile(file, keyFile);
    objectionToLedger(backup).ifPresent(RestoreCommand::refuse);
    Restore restore = plan(backup);
    // This changes nothing. A line for a restore that may not write would tax every later one.
    api.call("POST", "/v1/surcharge", Surcharge.NONE, Surcharge.class);
    ledger().append(restore, masterKeyId);
    if (!new Restorer(api, backup, restore.jump(), this::warn).run()) {
      fail();
    }
    ledger().appendEnd(restore, masterKeyId);
    if (restoring) {
      suspectMmes(api, backup);
      renewCancels(api, backup);
    }
    say(
        "Restored in %.1f s. Keep %s with the backups."
            .formatted((System.nanoTime() - began) / 1e9, ledger.fileFor(file)));
    if (restoring) {
      say("Repeat any later changes. Then run 'hss cluster open --out FOLDER', and 'hss reset'.");
    }
  }

  /**
   * Only the master key tells one cluster's disks from another's. So a cluster that begins again
   * from nothing needs new keys, or a disk of its earlier life could overwrite it.
   */
  private void checkCluster(boolean empty, boolean restoring, String masterKeyId)
      throws IOException {
    if (empty && !restoring) {
      refuse(
          "this cluster was not founded for a restore, so it tells phones that they are unknown, and old disks may have its keys: "
              + FOUND_ANOTHER);
    }
    if (overwrite) {
      return;
    }
    if (!empty) {
      refuse(
          "the cluster has subscribers: to put the backup's versions over them, or to finish an interrupted restore, add --overwrite");
    }
    if (ledger().listsCluster(masterKeyId)) {
      refuse(
          "the ledger shows that this cluster's master key was in use before. If its disks were emptied since, "
              + FOUND_ANOTHER
              + ". If a restore broke off before its first subscriber, add --overwrite");
    }
  }

  /** They go on serving their phones, so a bar or a deletion must still reach them. */
  private void suspectMmes(AdminClient api, BackupFile backup) {
    if (backup.facts().mmes().isEmpty()) {
      warn(
          "The backup names no MME. The phones that you bar or delete are detached at 'hss reset'.");
      api.call("POST", "/v1/unlocated", MmeList.of(List.of()), MmeList.class);
    }
    for (List<Host> some :
        backup.facts().mmes().stream().gather(Gatherers.windowFixed(MMES_A_CALL)).toList()) {
      api.call("POST", "/v1/unlocated", MmeList.of(some), MmeList.class);
    }
  }

  /** If an MME has had its cancel since the backup, a rightful SIM only attaches once more. */
  private static void renewCancels(AdminClient api, BackupFile backup) {
    for (Uncancelled owed : backup.facts().uncancelled()) {
      owed.imsis().stream()
          .gather(Gatherers.windowFixed(CANCELS_A_CALL))
          .forEach(some ->
              api.call("POST", OwedCancels.PATH, OwedCancels.of(owed.mme(), some), JsonNode.class));
    }
  }

  private Optional<String> objectionToLedger(BackupFile backup) throws IOException {
    return extraJump == null ? ledger().doubtAbout(backup.facts().id()) : Optional.empty();
  }

  private Restore plan(BackupFile backup) throws IOException {
    Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    List<Restore> earlier = ledger().restores();
    long jump =
        RestoreRule.jump(
                backup.facts().id(),
                backup.facts().taken(),
                backup.facts().surcharge(),
                backup.highestSeq(),
                now,
                ledger().lines())
            + Fields.inRange("--extra-jump", requireNonNullElse(extraJump, 0L), 0, 16 * Sqn.DELTA);
    say(backup.toString());
    if (!backup.lackedProfiles().isEmpty()) {
      warn(
          "The backup lacks the profiles %s, which were deleted while it ran. Their subscribers get 'default'."
              .formatted(String.join(", ", backup.lackedProfiles())));
      fail();
    }
    say(
        "SEQ jump: %d, which is %.0f%% of what a SIM accepts at once. Earlier restores in the ledger: %d."
            .formatted(jump, 100.0 * jump / Sqn.DELTA, earlier.size()));
    if (jump >= Sqn.DELTA) {
      warn("Cards will refuse their first vectors, and be walked up through resynchronisations.");
    }
    if (backup.facts().surcharge().plus(jump).seqs() >= Sqn.DELTA) {
      warn(
          "New SIMs will resynchronise as they attach, until you end the surcharge: see docs/backup.md.");
    }
    return new Restore(now, backup.facts().id(), jump, backup.facts().surcharge().plus(jump));
  }

  private Ledger ledger() {
    return new Ledger(ledger.fileFor(file));
  }

  private static void refuse(String reason) {
    throw new ApiException(ApiException.CONFLICT, reason);
  }
}
