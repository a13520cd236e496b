package io.kestrel.operator.transfer;

import io.kestrel.backup.Archive;
import io.kestrel.backup.BackupKeys;
import io.kestrel.backup.BackupWriter;
import io.kestrel.backup.Baselines;
import io.kestrel.backup.ChangesFile;
import io.kestrel.backup.Point;
import io.kestrel.backup.RestoreRule;
import io.kestrel.backup.Span;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Surcharge;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A folder that a test writes as a follower would. */
abstract class WrittenFolder {
  static final Instant NOON = Instant.parse("2027-01-01T12:00:00Z");
  static final String FIRST = "0000000a";
  static final String SECOND = "0000000b";

  @TempDir Path folder;
  @TempDir Path safe;
  final List<Path> keyFiles = new ArrayList<>();
  Archive archive;
  KeyPair keys;
  Consumer<String> damage = BackupFile.REFUSE_DAMAGE;

  /** What the next parts state. Null gives those of release 0.8.0. */
  Baselines baselines;

  /** What the next full backups end with, if not null. */
  Surcharge statedSurcharge;

  interface Contents {
    void write(BackupWriter part) throws IOException;
  }

  @BeforeEach
  void begin() throws Exception {
    archive = new Archive(folder);
    changeKeys();
  }

  List<String> rows(Instant until) throws IOException {
    List<String> rows = new ArrayList<>();
    read(until)
        .forEach(
            "Read",
            entry -> {
              Subscriber row = entry.subscriber();
              String state = entry.deleted() ? " deleted" : row.barred() ? " barred" : "";
              rows.add(row.imsi() + state + " at " + row.seq());
            });
    return rows;
  }

  long jump(int second) throws IOException {
    BackupFile backup = BackupFile.of(folder, keyFiles);
    return RestoreRule.jump(
        backup.choice(),
        backup.surcharge(),
        NOON.plusSeconds(second),
        List.of(),
        backup.announced(),
        "");
  }

  Span full(String cluster, int second, Subscriber... rows) throws IOException {
    Instant time = NOON.plusSeconds(second);
    Span span = archive.begin(cluster, time);
    try (OutputStream out = Files.newOutputStream(span.backup())) {
      var backup = open(out, time);
      backup.writeSubscribers(List.of(rows), List.of());
      if (statedSurcharge != null) {
        backup.writeSurcharge(statedSurcharge);
      }
      backup.finish();
    }
    Files.setLastModifiedTime(span.backup(), FileTime.from(time));
    return span;
  }

  void piece(Span span, int second, boolean whole, long liftSeqs, Subscriber... rows)
      throws IOException {
    piece(span, second, whole, liftSeqs, part -> part.rewriteSubscribers(List.of(rows), List.of()));
  }

  void piece(Span span, int second, boolean whole, long liftSeqs, Contents contents)
      throws IOException {
    Instant time = NOON.plusSeconds(second);
    try (ChangesFile changes = span.openChanges()) {
      var bytes = new ByteArrayOutputStream();
      var piece = open(bytes, time);
      contents.write(piece);
      piece.writePoint(new Point(span.labels().apply(changes.end()), time, whole, liftSeqs));
      piece.finish();
      changes.append(bytes.toByteArray());
      span.saveCursor("second" + second, changes.end());
    }
  }

  private BackupWriter open(OutputStream out, Instant time) throws IOException {
    var part =
        new BackupWriter(out, keys.getPublic(), time, baselines == null ? Level.V7 : Level.LATEST);
    if (baselines != null) {
      part.writeBaselines(baselines);
    }
    return part;
  }

  BackupFile read(Instant until) throws IOException {
    return BackupFile.of(folder, keyFiles, until, _ -> true, damage);
  }

  void changeKeys() throws Exception {
    keys = KeyPairGenerator.getInstance(BackupKeys.ALGORITHM).generateKeyPair();
    String text = Base64.getEncoder().encodeToString(keys.getPrivate().getEncoded());
    keyFiles.add(Files.writeString(Files.createTempFile(safe, "backup", ".key"), text));
  }

  static void markContinued(Span span) throws IOException {
    try (ChangesFile changes = span.openChanges()) {
      changes.markContinued();
    }
  }

  static Path changesOf(Span span) {
    return Path.of(span.stem() + ".changes");
  }

  static Subscriber row(long imsi, long seq, boolean barred) {
    return new Subscriber(
        imsi, Digits.NONE, new byte[Subscriber.KEYS_BYTES], 0, seq, "default", barred, List.of());
  }
}
