package io.kestrel.operator.transfer;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.aka.Sqn;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.BackupPiece;
import io.kestrel.api.ClusterId;
import io.kestrel.api.ClusterStatus;
import io.kestrel.api.Fields;
import io.kestrel.backup.Archive;
import io.kestrel.backup.BackupReader;
import io.kestrel.backup.Choice;
import io.kestrel.backup.Ledger;
import io.kestrel.backup.RestoreRule.Restore;
import io.kestrel.operator.ApiCommand;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Surcharge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hss restore}. The private key stays on the operator's machine. */
@Command(
    name = "restore",
    description = {
      "Loads a backup into a cluster that 'hss init --restoring' has founded, or puts some subscribers back.",
      "Every SQN jumps past what a cluster normally issues in the backup's age. docs/restore.md has the limits."
    })
public final class RestoreCommand extends ApiCommand {
  private static final DateTimeFormatter TIME = DateTimeFormatter.ISO_OFFSET_DATE_TIME;

  private static final String FOUND_ANOTHER =
      "found a new cluster with 'hss init --restoring BACKUP_KEY --out NEW_FOLDER'";

  @Parameters(paramLabel = "BACKUP", description = "A file, or the folder of a continuous backup.")
  Path file = Path.of("");

  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE",
      description = "The private backup key. Give both if a folder spans a change of keys.")
  List<Path> keyFiles = new ArrayList<>();

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description = "Take a folder's data as of this time, such as 2027-01-08T14:30:00Z.")
  @Nullable String until;

  @Option(
      names = "--only",
      paramLabel = "FILE",
      description = "Put back only these IMSIs, one a line, in the cluster that was backed up.")
  @Nullable Path only;

  @Option(
      names = "--accept-damage",
      description = "Use a folder up to the first part that is damaged or missing.")
  boolean acceptDamage;

  @Option(
      names = "--dry-run",
      description =
          "Verify the backup and work out the jump, with no cluster. With --only, --until or --overwrite and a cluster, also list what would change.")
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
          "Jump this much further. Needed when a ledger of the backup's cluster is missing, or has restores from before 0.7.0.")
  @Nullable Long extraJump;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkOptions();
    if (!dryRun) {
      return super.call();
    }
    BackupFile backup = open();
    boolean compares = connection.isGiven() && (only != null || until != null || overwrite);
    try (AdminClient api = compares ? connection.open() : null) {
      if (only == null) {
        plan(backup, "", List.of());
        objectionToLedger(backup, api != null && mayBeOrigin(api, backup)).ifPresent(this::object);
      }
      if (api != null) {
        new Differences(api, this::say)
            .show(backup, only == null ? backup.items() : lackedItems(api, backup));
      }
    }
    return exitCode();
  }

  /** A token that may only compare is not told the cluster's id, and could not restore into it. */
  private boolean mayBeOrigin(AdminClient api, BackupFile backup) throws IOException {
    try {
      return originOf(backup).equals(startOf(api).cluster());
    } catch (ApiException e) {
      if (e.status() != ApiException.FORBIDDEN) {
        throw e;
      }
      return false;
    }
  }

  /** A dry run goes on to say what else it finds, and then fails too. */
  private void object(String reason) {
    if (!dryRun) {
      refuse(reason);
    }
    warn("A restore would be refused: " + reason);
    fail();
  }

  @Override
  protected void run(AdminClient api) throws IOException {
    long began = System.nanoTime();
    ClusterStatus status = api.status();
    String masterKeyId = LedgerOption.masterKeyId(status);
    if (only != null) {
      restoreSome(api, masterKeyId);
      return;
    }
    boolean restoring =
        status.alarms().stream().anyMatch(alarm -> alarm.name().equals("RESTORING"));
    checkCluster(api.list(null, 1).subscribers().isEmpty(), restoring, masterKeyId);
    BackupFile backup = open();
    if (!restoring) {
      backup.spareWithheld();
    }
    objectionToLedger(backup, originOf(backup).equals(startOf(api).cluster()))
        .ifPresent(this::object);
    // This changes nothing. A line for a restore that may not write would tax every later one.
    raiseSurcharge(api, Surcharge.NONE);
    // A partition that has never served has no say in what was ended.
    List<Surcharge> present =
        Restorer.surchargesOf(api).stream()
            .filter(one -> !restoring || !one.equals(Surcharge.NONE))
            .toList();
    Restore restore = plan(backup, masterKeyId, present);
    Ledgers written = ledgersToWrite();
    passOn(api, written);
    List<Ledger> records = new ArrayList<>(written.all());
    if (isFolder()) {
      records.add(new Archive(file).newNote(startOf(api).cluster(), restore.time()));
    }
    for (Ledger record : records) {
      record.append(restore, masterKeyId);
    }
    raiseSurcharge(api, restore.surcharge());
    var rows = new Restorer(api, backup, 0, this::warn);
    PeerRestorer peers = restoring ? new PeerRestorer(api, backup, this::warn) : null;
    if (!(peers == null ? rows : rows.amending(peers::atLastNodes)).write(backup.items())) {
      fail();
    }
    if (peers != null) {
      peers.without(rows.setAside).run();
      if (isFolder() && !new Archive(file).hasFilled(startOf(api).cluster())) {
        new Archive(file).notePlace(startOf(api).cluster());
        new Archive(file).followerId().ifPresent(id -> enrol(api, id));
      }
    }
    for (Ledger record : records) {
      record.appendEnd(restore, masterKeyId);
    }
    if (restoring) {
      new Patience(api, this::warn).get(() -> tell(api, ClusterId.RESTORED_PATH));
    }
    say(
        "Restored in %.1f s. ".formatted((System.nanoTime() - began) / 1e9)
            + (isFolder()
                ? "Let 'hss backup --follow' go on in the same folder."
                : "Keep " + ledgers() + " with the backups."));
    Optional<String> lacked = written.lacking(backup.ledgers());
    if (lacked.isPresent()) {
      warn(
          "The ledger with the line %s does not have this restore. If you restore a backup of that ledger, add %d to --extra-jump, or SQNs can repeat."
              .formatted(lacked.get(), restore.jump()));
    }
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
    if ((isFolder() && new Archive(file).listsCluster(masterKeyId))
        || ledgers().listsCluster(masterKeyId)) {
      refuse(
          "the record of restores shows that this cluster's master key was in use before. If its disks were emptied since, "
              + FOUND_ANOTHER
              + ". If a restore broke off before its first subscriber, add --overwrite");
    }
  }

  /**
   * The cluster waits for every follower but this folder's, which gets a note. A note in a copy
   * would not reach it.
   */
  private void raiseSurcharge(AdminClient api, Surcharge least) throws IOException {
    Optional<String> follower =
        isFolder() ? new Archive(file).ownFollowerId(startOf(api).cluster()) : Optional.empty();
    String[] headers =
        follower.stream().flatMap(id -> Stream.of(BackupPiece.FOLLOWER, id)).toArray(String[]::new);
    api.call("POST", "/v1/surcharge", least, Surcharge.class, headers);
  }

  /** No SEQ falls in a cluster, not even by a deletion, so its own rows need no jump. */
  private void restoreSome(AdminClient api, String masterKeyId) throws IOException {
    if (isFolder()) {
      new Archive(file).admit(startOf(api).cluster());
    }
    BackupFile backup = open();
    String origin = backup.facts().cluster();
    if (!isFolder()
        && !ledgers().listsCluster(masterKeyId)
        && (origin.isEmpty() || !origin.equals(startOf(api).cluster()))) {
      refuse(
          "--only needs the cluster that was backed up, and "
              + ledgers()
              + " does not list this one's master key");
    }
    Choice choice = backup.choice();
    List<Restore> earlier = new ArrayList<>(choice == null ? List.of() : choice.inPlace());
    for (Ledger each : ledgers().all()) {
      each.restores().stream()
          .filter(line -> line.cluster().equals(masterKeyId))
          .forEach(earlier::add);
    }
    long doubtfulSeqs = backup.doubtfulSeqs(earlier);
    if (doubtfulSeqs > 0) {
      say(
          "SEQs rise by %d, since a backup in this format does not say which partitions had a waiver."
              .formatted(doubtfulSeqs));
    }
    tell(api, ClusterId.UNDOS_PATH); // No earlier import may then be resumed.
    if (!new Restorer(api, backup, doubtfulSeqs, this::warn).write(lackedItems(api, backup))) {
      fail();
    }
    say("Restored %,d subscribers.".formatted(backup.subscribers()));
    if (backup.deleted() > 0) {
      say("%,d more did not exist at that time, and so do not now.".formatted(backup.deleted()));
    }
  }

  /** Returns false if the agent's release does not count such things, and so never asks. */
  private static boolean tell(AdminClient api, String path) {
    try {
      api.call("POST", path, null, ClusterId.class);
      return true;
    } catch (ApiException e) {
      if (e.status() != ApiException.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  /** An item that exists stays as it is, since other subscribers share it. */
  private static List<Item> lackedItems(AdminClient api, BackupFile backup) {
    Set<Item.Ref> stored = api.catalogue().stream().map(Item::ref).collect(Collectors.toSet());
    Set<Item.Ref> lacked = backup.neededItems(stored);
    return backup.items().stream().filter(item -> lacked.contains(item.ref())).toList();
  }

  private void checkOptions() throws IOException {
    if (Files.notExists(file)) {
      throw new NoSuchFileException(file.toString());
    }
    if (until != null && !isFolder()) {
      throw ApiException.invalid("--until needs the folder of 'hss backup --follow'");
    }
    if (only != null && extraJump != null) {
      throw ApiException.invalid("--only makes no jump, and takes no --extra-jump");
    }
  }

  private BackupFile open() throws IOException {
    LongHashSet listed = only == null ? new LongHashSet() : ImsiList.read(only);
    BackupFile backup =
        BackupFile.of(
            file,
            keyFiles,
            until == null ? null : timeOf(until),
            imsi -> listed.isEmpty() || listed.contains(imsi),
            this::onDamage);
    say(backup.toString());
    for (String imsi : backup.withheld()) {
      warn(
          imsi
              + " was withheld by a bug, so the backup has an earlier state of it, or none. Write its last changes again.");
      fail();
    }
    if (listed.size() > backup.subscribers() + backup.deleted()) {
      Set<Long> unknown = new TreeSet<>(listed);
      backup.forEach("Find", entry -> unknown.remove(entry.subscriber().imsi()));
      unknown.forEach(imsi -> warn(Digits.unpack(imsi) + " is not in the backup"));
      fail();
    }
    if (only != null) {
      backup.spareWithheld();
    }
    return backup;
  }

  private void onDamage(String damage) {
    boolean lacksAKey = damage.contains(BackupReader.OTHER_KEY);
    String keys = ". If the backup key was changed, give the old and the new, each with a --key";
    if (!acceptDamage) {
      refuse(
          damage
              + (lacksAKey ? keys + ". Only if you have done so, use" : ". Use")
              + " another copy, or give up the later changes with --accept-damage");
    }
    warn(
        damage
            + (lacksAKey ? keys + ". Without that" : ". So")
            + " the changes after it are lost. If the damaged part raised a card far, pass that with --extra-jump.");
  }

  private static Instant timeOf(String text) {
    try {
      return TIME.parse(text.strip().replaceFirst(" ", "T"), Instant::from);
    } catch (DateTimeParseException _) {
      throw ApiException.invalid(
          "--until must be a date, a time and its zone, such as 2027-01-08T14:30:00Z or '2027-01-08 15:30+01:00'");
    }
  }

  /** The folder can be restored again, so from now on no card may pass what that would cover. */
  private static void enrol(AdminClient api, String followerId) {
    String path = BackupPiece.PATH + "?cursor=" + startOf(api).cursor();
    api.call("GET", path, null, BackupPiece.class, BackupPiece.FOLLOWER, followerId);
  }

  private static BackupPiece.Start startOf(AdminClient api) {
    return api.call("GET", BackupPiece.Start.PATH, null, BackupPiece.Start.class);
  }

  private boolean isFolder() {
    return Files.isDirectory(file);
  }

  private String originOf(BackupFile backup) throws IOException {
    return isFolder() ? new Archive(file).spans().getLast().cluster() : backup.facts().cluster();
  }

  /** {@code inPlace} says that the backup's cluster still runs, so that no heir has served. */
  private Optional<String> objectionToLedger(BackupFile backup, boolean inPlace)
      throws IOException {
    if (extraJump != null) {
      return Optional.empty();
    }
    Ledgers ledgers = ledgers();
    Optional<String> doubt = Optional.empty();
    if (!isFolder()) {
      doubt = ledgers.doubtAbout(backup.facts().id(), "this backup");
    } else if (!inPlace) {
      String id = Ledger.idOfFolder(new Archive(file).followerId().orElse(""));
      doubt = ledgers.doubtAbout(id, "this folder");
    }
    for (Ledger each : ledgers.all()) {
      if (doubt.isEmpty()) {
        doubt = isFolder() ? each.doubtAboutCuts() : each.doubtAboutRestores();
      }
    }
    return doubt.isPresent() || inPlace ? doubt : ledgers.doubtAboutOthers(backup.ledgers());
  }

  private Restore plan(BackupFile backup, String masterKeyId, List<Surcharge> ofCluster)
      throws IOException {
    var plan = new RestorePlan(backup, ledgers().lines(), masterKeyId, ofCluster);
    Restore restore =
        plan.at(
            Instant.now().truncatedTo(ChronoUnit.SECONDS),
            Fields.inRange("--extra-jump", requireNonNullElse(extraJump, 0L), 0, 16 * Sqn.DELTA));
    if (extraJump == null) {
      plan.doubtAbout(restore).ifPresent(this::object);
    }
    long jump = restore.jump();
    if (!backup.lackedProfiles().isEmpty()) {
      warn(
          "The backup lacks the profiles %s, which were deleted while it ran. Their subscribers get 'default'."
              .formatted(String.join(", ", backup.lackedProfiles())));
      fail();
    }
    say(
        "SEQ jump: %d, which is %.0f%% of what a SIM accepts at once. Earlier restores %s: %d."
            .formatted(
                jump,
                100.0 * jump / Sqn.DELTA,
                backup.choice() == null ? "in the ledger" : "since the last full backup",
                plan.earlier().size()));
    if (jump >= Sqn.DELTA) {
      warn("Cards will refuse their first vectors, and be walked up through resynchronisations.");
    }
    if (restore.surcharge().seqs() >= Sqn.DELTA) {
      warn(
          "New SIMs will resynchronise as they attach, until you end the surcharge: see docs/restore.md.");
    }
    return restore;
  }

  private Ledgers ledgers() throws IOException {
    return isFolder() ? ledger.ofFolder(file) : ledger.ofFile(file);
  }

  /** A folder has notes of its own, so it can do without a ledger that nobody has named. */
  private Ledgers ledgersToWrite() throws IOException {
    boolean optional = isFolder() && ledger.files.isEmpty();
    return new Ledgers(ledgers().all().stream().filter(one -> !optional || one.exists()).toList());
  }

  /** The new cluster's backups descend from this restore, so theirs must be written there too. */
  private static void passOn(AdminClient api, Ledgers ledgers) throws IOException {
    if (!ledgers.all().isEmpty()) {
      api.call(
          "GET",
          BackupPiece.Start.PATH,
          null,
          BackupPiece.Start.class,
          BackupPiece.LEDGERS,
          ledgers.name());
    }
  }

  private static void refuse(String reason) {
    throw new ApiException(ApiException.CONFLICT, reason);
  }
}
