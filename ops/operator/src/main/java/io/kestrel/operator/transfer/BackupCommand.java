package io.kestrel.operator.transfer;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.BackupPiece;
import io.kestrel.api.ClusterStatus;
import io.kestrel.api.FaultyEntry;
import io.kestrel.api.http.Exchange;
import io.kestrel.backup.Archive;
import io.kestrel.backup.BackupWriter;
import io.kestrel.backup.Ledger;
import io.kestrel.codec.Level;
import io.kestrel.config.setup.PrivateFile;
import io.kestrel.operator.ApiCommand;
import io.kestrel.operator.TerminalProgress;
import io.kestrel.store.file.Folders;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hss backup}. */
@Command(name = "backup", description = "Writes an encrypted backup while the cluster serves.")
public final class BackupCommand extends ApiCommand {
  @Parameters(paramLabel = "FILE", description = "A new file or, with --follow, a folder.")
  Path file = Path.of("");

  @Option(
      names = "--follow",
      description = "Take a full backup into the folder, and keep that current until stopped.")
  boolean follow;

  @Option(
      names = "--keep",
      paramLabel = "TIME",
      description = "With --follow: how far back a restore must be able to go (default: 7d).")
  @Nullable Duration keep;

  @Option(
      names = "--full-every",
      paramLabel = "TIME",
      description = "With --follow: the time between two full backups (default: 24h).")
  @Nullable Duration fullEvery;

  @Option(
      names = "--also",
      split = ",",
      paramLabel = "URL",
      description = "With --follow: the agents to turn to when one fails.")
  List<URI> others = new ArrayList<>();

  @Mixin LocalOption source = new LocalOption();

  @Option(
      names = "--age",
      paramLabel = "TIME",
      description =
          "With --local: at most how long ago the site was cut off. Needed if a node has restarted since.")
  @Nullable Duration age;

  @Mixin LedgerOption ledger = new LedgerOption();

  @Override
  protected void run(AdminClient api) throws IOException, InterruptedException {
    if (follow) {
      follow();
    } else {
      backUpOnce(api);
    }
  }

  private void follow() throws IOException, InterruptedException {
    if (source.local || age != null) {
      throw ApiException.invalid("--local and --age do not go with --follow");
    }
    if (Files.isRegularFile(file)) {
      throw ApiException.invalid("--follow needs a folder, and " + file + " is a file");
    }
    List<AdminClient> agents = connection.openAll(others);
    Folders.createPrivate(file);
    var archive = new Archive(file);
    try (var _ = archive.lock()) {
      String id = archive.nameFollower();
      new Follower(
              archive,
              new Agents(agents, id, enterInLedgers(id), this::warn),
              Objects.requireNonNullElse(fullEvery, Duration.ofDays(1)),
              Objects.requireNonNullElse(keep, Duration.ofDays(7)),
              this::warn)
          .run(() -> say("following"));
    }
  }

  /**
   * Returns their ids. A ledger that is out of reach must not stop the backup. The follower's id
   * then stands for it, so that other restores know of a ledger that they lack.
   */
  private String enterInLedgers(String followerId) {
    Ledgers ledgers = ledger.ofFolder(file);
    String ids = followerId;
    try {
      ids = ledgers.name();
      for (Ledger each : ledgers.all()) {
        each.enterFolder(followerId);
      }
    } catch (IOException e) {
      warn(
          "Cannot list the folder in %s, so restores will need --extra-jump. Name another ledger with --ledger. %s"
              .formatted(ledgers, e));
    }
    return ids;
  }

  /** Every later restore would demand a second ledger, so none begins unless it is named. */
  private void refuseToBeginAnother(AdminClient api, Ledgers ledgers, ClusterStatus status)
      throws IOException {
    if (!ledger.files.isEmpty() || ledgers.all().stream().anyMatch(Ledger::exists)) {
      return;
    }
    try (Exchange start = api.download("GET", BackupPiece.Start.PATH, null)) {
      Optional<String> others = ledgers.lacking(knownBy(start));
      if (others.isPresent()) {
        throw new ApiException(
            ApiException.CONFLICT,
            "this cluster's backups are entered in the ledger with the line %s, which is usually restores.ledger beside the follower's folder. Name it with --ledger. If it is out of reach, name a new one, which every later restore will need too"
                .formatted(others.get()));
      }
    } catch (ApiException e) {
      throw source.withRemedy(e, status);
    }
  }

  private static List<Integer> knownBy(Exchange answer) {
    return Stream.of(Objects.requireNonNullElse(answer.header(BackupPiece.LEDGERS), "").split(","))
        .filter(id -> !id.isEmpty())
        .map(Integer::valueOf)
        .toList();
  }

  /** The operator must learn of a second ledger now, and not in the middle of a restore. */
  private void warnOfOthers(Ledgers ledgers, List<Integer> known) throws IOException {
    ledgers
        .lacking(known)
        .ifPresent(ids ->
            warn(
                "This cluster's backups are also entered in another ledger, the one with the line %s. A restore of this or any later backup needs that one as well as %s. Give all backups the same --ledger."
                    .formatted(ids, ledgers)));
  }

  /** The file names them too, but only its key opens it. */
  private void warnOfWithheld(AdminClient api) {
    for (FaultyEntry fault : api.call("GET", "/v1/faults", null, FaultyEntry.All.class).faults()) {
      if (fault.subject() != null) {
        warn(
            "The backup is sound, but may lack the present state of %s: %s."
                .formatted(fault.subject(), fault.describe()));
        fail();
      }
    }
  }

  private void backUpOnce(AdminClient api) throws IOException {
    if (keep != null || fullEvery != null || !others.isEmpty()) {
      throw ApiException.invalid("--keep, --full-every and --also go with --follow");
    }
    if (age != null && !source.local) {
      throw ApiException.invalid("--age goes with --local");
    }
    String query =
        (source.local ? "?local=true" : "") + (age == null ? "" : "&ageSeconds=" + age.toSeconds());
    long began = System.nanoTime();
    Instant time = Instant.now();
    ClusterStatus status = api.status();
    for (String torn : LocalOption.warningsOf(source.tornSwaps(api, status))) {
      warn(torn);
      fail();
    }
    String masterKeyId = LedgerOption.masterKeyId(status);
    Ledgers ledgers = ledger.ofFile(file);
    boolean isAtLevel9 = Objects.requireNonNullElse(status.level(), 0) >= Level.V9.number();
    if (isAtLevel9 && !source.local) { // The last site's copy must not wait for anything.
      refuseToBeginAnother(api, ledgers, status);
    }
    try (var backup = PrivateFile.createNew(file);
        TerminalProgress progress = TerminalProgress.ofBytes("Backup", -1);
        Exchange in = api.backup(query, ledgers.name())) {
      String copyAge = in.header(AdminClient.COPY_AGE);
      if (copyAge != null) {
        // By this time, the ledger tells which restores the backup holds.
        time = time.minusSeconds(Long.parseLong(copyAge));
      }
      long bytes = progress.watch(in).transferTo(backup.out());
      if (!BackupWriter.isFinished(backup.draft())) {
        throw new IOException(
            "the backup broke off, so nothing was kept: see 'hss status' and try again");
      }
      for (Ledger each : ledgers.all()) {
        each.appendBackup(backup.draft(), time, masterKeyId);
      }
      backup.commit();
      say(
          "Wrote %s, %,d bytes, in %.1f s. Keep %s with it."
              .formatted(file, bytes, (System.nanoTime() - began) / 1e9, ledgers));
      warnOfOthers(ledgers, knownBy(in));
      if (copyAge != null) {
        warn(
            LocalOption.mayLack(status, "since " + time.truncatedTo(ChronoUnit.SECONDS))
                + " A restore counts its SEQ jump from that time.");
      }
    } catch (ApiException e) {
      throw source.withRemedy(e, status);
    }
    if (isAtLevel9) {
      warnOfWithheld(api);
    }
    try {
      ledgers.lines();
    } catch (IOException e) {
      warn(
          "The backup is sound, but no restore will run until its ledger is mended. "
              + e.getMessage());
      fail();
    }
  }
}
