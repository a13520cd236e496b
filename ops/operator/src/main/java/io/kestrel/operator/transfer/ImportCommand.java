package io.kestrel.operator.transfer;

import io.kestrel.aka.Sqn;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.BulkResult;
import io.kestrel.api.ClusterId;
import io.kestrel.api.Existing;
import io.kestrel.api.Fields;
import io.kestrel.api.Json;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.importer.Format;
import io.kestrel.importer.KnownCard;
import io.kestrel.importer.TransportKey;
import io.kestrel.importer.read.ReadOptions;
import io.kestrel.importer.read.RowReader;
import io.kestrel.operator.ApiCommand;
import io.kestrel.operator.TerminalProgress;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Surcharge;
import java.io.IOException;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hss import}. */
@Command(
    name = "import",
    description = "Loads subscribers from files. Exits 1 if any row is refused.",
    sortOptions = false)
public final class ImportCommand extends ApiCommand {
  enum Base {
    DECIMAL,
    HEX
  }

  enum Status {
    STOCK,
    ACTIVE
  }

  @Parameters(paramLabel = "FILE", arity = "1..*", description = "Each is read by its own header.")
  List<Path> files = new ArrayList<>();

  @Option(names = "--format", description = "csv (the default), vendor, srsran or open5gs.")
  Format format = Format.CSV;

  @Option(
      names = "--dry-run",
      description =
          "Store nothing, and report what an import would. It asks the cluster, if one is named.")
  boolean dryRun;

  @Option(
      names = "--show",
      description =
          "A dry run that prints each row as it is understood, with check values for keys.")
  boolean show;

  @Option(
      names = "--update",
      description = "Also change subscribers that exist, in the fields that the file has.")
  boolean update;

  @Option(
      names = "--sqn-base",
      paramLabel = "decimal|hex",
      description = "How a table's sqn column is written.")
  @Nullable Base sqnBase;

  @Option(
      names = "--home-prefix",
      split = ",",
      paramLabel = "DIGITS",
      description = "Refuse IMSIs that begin otherwise.")
  List<String> homePrefixes = new ArrayList<>();

  @Option(
      names = "--op-file",
      paramLabel = "FILE",
      description = "The OP, in hex, of rows with neither OP nor OPc.")
  @Nullable Path opFile;

  @Mixin final TransportOptions transport = new TransportOptions();

  @Option(names = "--clear-opc", description = "The transport key covers K alone.")
  boolean clearOpc;

  @Option(
      names = "--known-card",
      paramLabel = "FILE",
      description =
          "JSON with one card's imsi, and its k and opc or a rand and res. It proves that the keys are read rightly, and encrypted ones need it. Give one for each file, in their order.")
  List<Path> knownCards = new ArrayList<>();

  @Option(names = "--profile", description = "Give every row this profile.")
  @Nullable String profile;

  @Option(
      names = "--status",
      paramLabel = "stock|active",
      description = "Give this status to each row that states none.")
  @Nullable Status status;

  @Option(
      names = "--seq-jump",
      paramLabel = "N",
      description =
          "Add N to each row's SEQ, to pass those that the old HSS has issued since its export. Subscribers that exist get it too.")
  long seqJump;

  @Option(
      names = "--rate",
      paramLabel = "ROWS",
      description =
          "At most this many rows a second, or 0 for no limit (default: "
              + Courtesy.LIVE_ROWS_PER_SECOND
              + " while the cluster has live traffic, and else no limit).")
  @Nullable Long rate;

  @Option(
      names = "--resume",
      description = "Go on where an interrupted import of these files stopped.")
  boolean resume;

  @Option(
      names = "--progress-file",
      paramLabel = "FILE",
      description =
          "Where to note how far it got (default: the first FILE.progress, if that can be written).")
  @Nullable Path progressFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    for (Path file : files) {
      file.getFileSystem().provider().checkAccess(file, AccessMode.READ);
      if (Files.isDirectory(file)) {
        throw new IOException(file + " is a folder: name the files in it");
      }
    }
    if (!knownCards.isEmpty() && knownCards.size() != files.size()) {
      throw new IOException("a card proves only its own file: give one --known-card for each");
    }
    if (resume && noteOfProgress() == null) {
      throw new IOException(
          "no progress is noted beside a pipe or in a read-only folder: import without --resume, which is safe");
    }
    if ((dryRun || show) && !connection.isGiven()) {
      rehearse(null);
      return exitCode();
    }
    return super.call();
  }

  @Override
  protected void run(AdminClient api) throws IOException {
    if (dryRun || show) {
      rehearse(api);
    } else {
      upload(api);
    }
  }

  private void rehearse(@Nullable AdminClient api) throws IOException {
    Consumer<SubscriberWrite> taken = show ? write -> say(ShownRow.of(write, update)) : _ -> {};
    Checkpoint.Counts counts;
    try (TerminalProgress progress = TerminalProgress.ofBytes("Check", totalBytes());
        InputFiles input = input(progress, options());
        Notes rows = open(input, api)) {
      counts = new DryRun(api, rows, existing(), taken, this::refuse).run();
    }
    if (api != null || counts.created() + counts.failed() < counts.rows()) {
      say(
          "%s, %,d would be added, %,d updated and %,d left as they are."
              .formatted(
                  api == null ? "In an empty cluster" : "In this cluster",
                  counts.created(),
                  counts.updated(),
                  counts.kept()));
    }
    say(
        "%,d rows are fine and %,d would be refused. Nothing was stored."
            .formatted(counts.rows() - counts.failed(), counts.failed()));
  }

  private long totalBytes() throws IOException {
    long bytes = 0;
    for (Path file : files) {
      bytes += Files.size(file);
    }
    return bytes;
  }

  private InputFiles input(TerminalProgress progress, List<ReadOptions> options) {
    return new InputFiles(
        files,
        (index, in, notes) -> RowReader.open(format, progress.watch(in), options.get(index), notes),
        (place, note) -> warnAt(place, "note: " + note));
  }

  private Notes open(InputFiles input, @Nullable AdminClient api) {
    RowReader rows = new RoundedIccids(input, api);
    if (api != null && keepsService()) {
      rows = new KeptService(rows, api, format, profile == null);
    }
    return new Notes(rows, show, this::warnAt);
  }

  private boolean keepsService() {
    return update && (format == Format.SRSRAN || format == Format.OPEN5GS);
  }

  private void upload(AdminClient api) throws IOException {
    long began = System.nanoTime();
    List<ReadOptions> options = options();
    var checkpoint =
        new Checkpoint(files, noteOfProgress(), meaning(options.getFirst()), lifeOf(api));
    Checkpoint.Counts counts;
    try (TerminalProgress progress = TerminalProgress.ofBytes("Import", totalBytes());
        InputFiles input = input(progress, options);
        Notes rows = open(input, api)) {
      counts =
          new Upload(
                  api,
                  rows,
                  existing(),
                  keepsService() ? KeptService.MAX_REQUEST_ROWS : BulkResult.MAX_ERRORS,
                  rowsPerSecond(api),
                  this::refuse)
              .run(checkpoint, resume);
    }
    say(
        "%,d added, %,d updated, %,d already there, %,d refused, in %.1f s."
            .formatted(
                counts.created(),
                counts.updated(),
                counts.kept(),
                counts.failed(),
                (System.nanoTime() - began) / 1e9));
    if (resume && counts.kept() + counts.updated() > 0) {
      say("Rows that the interrupted import added in its last 10 s are not counted as added.");
    }
    if (counts.kept() > 0) {
      say(
          "Those already there are unchanged, their SQNs too. To apply the file to them, add --update.");
    }
    if (existing() == Existing.RAISE && counts.updated() > 0) {
      say("Those updated got the SQN alone. To apply the rest of the file to them, add --update.");
    }
    if (counts.failed() > 0) {
      fail();
    }
  }

  /** Null for a pipe, or a file in a folder that takes no note, which are imported all the same. */
  private @Nullable Path noteOfProgress() {
    Path usual = Path.of(files.getFirst() + ".progress").toAbsolutePath();
    boolean fits =
        files.stream().allMatch(Files::isRegularFile)
            && !usual.startsWith("/dev")
            && Files.isWritable(usual.resolveSibling(""));
    return progressFile == null && fits ? Path.of(files.getFirst() + ".progress") : progressFile;
  }

  /** The options that decide what becomes of a row. */
  private String meaning(ReadOptions options) {
    return Arrays.asList(
            format,
            existing(),
            sqnBase,
            homePrefixes,
            options.op().map(op -> TransportKey.checkValue(Fields.key("op", op))),
            transport.keyFile,
            transport.mode,
            transport.iv,
            clearOpc,
            profile,
            status,
            seqJump)
        .toString();
  }

  /**
   * Each restore and waiver raises the total surcharge of the partitions whose rows it may lose.
   */
  private static String lifeOf(AdminClient api) {
    long surcharge =
        Arrays.stream(api.call("GET", "/v1/surcharge/partitions", null, Surcharge[].class))
            .mapToLong(Surcharge::totalSeqs)
            .sum();
    return LedgerOption.masterKeyId(api.status()) + " " + surcharge + " " + idOf(api);
  }

  /** An agent of 0.8.0 cannot tell, so its cluster counts as another each time. */
  private static String idOf(AdminClient api) {
    try {
      return JudgedRows.patiently(() -> api.call("GET", ClusterId.PATH, null, ClusterId.class))
          .toString();
    } catch (ApiException e) {
      if (e.status() != ApiException.NOT_FOUND) {
        throw e;
      }
      return UUID.randomUUID().toString();
    }
  }

  private Existing existing() {
    if (update) {
      return Existing.MERGE;
    }
    return seqJump > 0 ? Existing.RAISE : Existing.KEEP;
  }

  private LongSupplier rowsPerSecond(AdminClient api) {
    if (rate == null) {
      return new Courtesy(api::status, this::warn);
    }
    long limit = Fields.inRange("--rate", rate, 0, Long.MAX_VALUE);
    return () -> limit == 0 ? Long.MAX_VALUE : limit;
  }

  private void refuse(long place, String error) {
    warnAt(place, error);
    fail();
  }

  private void warnAt(long place, String text) {
    warn(files.get(InputFiles.fileOf(place)) + ":" + InputFiles.lineOf(place) + ": " + text);
  }

  /** Those of each file. */
  private List<ReadOptions> options() throws IOException {
    Optional<String> op =
        opFile == null ? Optional.empty() : Optional.of(Files.readString(opFile).strip());
    op.ifPresent(text -> Fields.key("the text of --op-file", text));
    Optional<TransportKey> key = transport.key();
    List<ReadOptions> options = new ArrayList<>();
    for (int i = 0; i < files.size(); i++) {
      options.add(
          new ReadOptions(
              sqnBase == null ? OptionalInt.empty() : OptionalInt.of(sqnBase == Base.HEX ? 16 : 10),
              homePrefixes,
              op,
              key,
              clearOpc,
              knownCards.isEmpty() ? Optional.empty() : Optional.of(readCard(knownCards.get(i))),
              Optional.ofNullable(profile),
              Optional.ofNullable(status).map(given -> SimStatus.valueOf(given.name())),
              Fields.inRange("--seq-jump", seqJump, 0, Sqn.MAX_SEQ),
              update));
    }
    return options;
  }

  private static KnownCard readCard(Path file) throws IOException {
    return Json.parse(Files.readAllBytes(file), KnownCard.class).checked();
  }
}
