package io.kestrel.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.FeedEvent;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.Surcharge;
import io.kestrel.protocol.Uncancelled;
import io.kestrel.protocol.Visit;
import io.kestrel.protocol.Withheld;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.crypto.Cipher;

/** Writes a backup that only the holder of the private key can read. */
public final class BackupWriter {
  /** Ends the file in the clear, so that one can tell a cut download without the key. */
  private static final byte[] TRAILER = "KHSS-END-OF-FILE".getBytes(US_ASCII);

  private final DataOutputStream out;
  private final BackupCipher envelope;
  private final Level level;

  /** Each is written once, and then named by its number. Number 0 is no MME. */
  private final Map<Whereabouts, Integer> nodes = new HashMap<>();

  /** The time is when the first subscriber had yet to be read. */
  public BackupWriter(OutputStream out, PublicKey recipient, Instant taken, Level level)
      throws IOException {
    this(out, recipient, taken, level, level);
  }

  /** {@code ofHeader} may be earlier, for a caller that reads the header and no frame. */
  public BackupWriter(
      OutputStream out, PublicKey recipient, Instant taken, Level level, Level ofHeader)
      throws IOException {
    this.out = new DataOutputStream(out);
    this.level = level;
    try {
      envelope = BackupCipher.create(recipient, taken, ofHeader);
    } catch (GeneralSecurityException e) {
      throw new IOException("the backup key cannot be used", e);
    }
    out.write(envelope.header());
  }

  /** Whether a file was written to its end. Only reading it shows that it is sound. */
  public static boolean isFinished(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(Math.max(0, Files.size(file) - TRAILER.length));
      return Arrays.equals(in.readAllBytes(), TRAILER);
    }
  }

  /** A later item replaces an earlier one of its name. */
  public void writeItems(List<? extends Item> items) throws IOException {
    Encoder frame = new Encoder().putEnum(BackupCipher.Kind.ITEMS);
    write(frame.putAll(items, frame::put));
  }

  /** The items that exist now. Any other that was written has been deleted. */
  public void writeCatalogue(Collection<Item.Ref> existing) throws IOException {
    Encoder frame = new Encoder().putEnum(BackupCipher.Kind.CATALOGUE);
    write(frame.putAll(existing, frame::put));
  }

  /** A phone that was purged counts as registered nowhere. Format 3 holds no registrations. */
  public void writeRegistrations(List<FeedEvent.Location> phones) throws IOException {
    if (!level.atLeast(Level.V7)) {
      return;
    }
    List<Whereabouts> added = new ArrayList<>();
    var rows = new Encoder();
    for (FeedEvent.Location phone : phones) {
      int number =
          phone.mme().isEmpty() || phone.purged()
              ? 0
              : nodes.computeIfAbsent(
                  whereaboutsOf(phone),
                  node -> {
                    added.add(node);
                    return nodes.size() + 1;
                  });
      rows.putLong(phone.imsi()).putVarLong(number);
    }
    var frame = new Encoder();
    if (level.atLeast(Level.V9)) {
      frame.putEnum(BackupCipher.Kind.WHEREABOUTS).putAll(added, frame::put);
    } else {
      frame.putEnum(BackupCipher.Kind.REGISTRATIONS).putAll(added, at -> frame.put(at.mme()));
    }
    write(frame.putRaw(rows.array(), 0, rows.size()));
  }

  private static Whereabouts whereaboutsOf(FeedEvent.Location phone) {
    ServingNode mme = phone.mme().getFirst();
    boolean roams = mme.visitedPlmn() != ServingNode.NO_PLMN;
    return new Whereabouts(mme, roams ? ServingNode.NO_PLMN : (int) Visit.plmn(phone.visit()));
  }

  /** They hold for the rows that follow, also in later pieces. Format 4 has none. */
  public void writeBaselines(Baselines baselines) throws IOException {
    if (level.atLeast(Level.V8)) {
      write(new Encoder().putEnum(BackupCipher.Kind.BASELINES).put(baselines));
    }
  }

  /** The id outlasts a change of master keys. Format 4 has none. */
  public void writeCluster(String id) throws IOException {
    if (level.atLeast(Level.V8)) {
      write(new Encoder().putEnum(BackupCipher.Kind.CLUSTER).putString(id));
    }
  }

  /** The SMS centres that wait for the rows which were just written. Format 4 has none. */
  public void writeWaiting(List<SubscriberState> rows) throws IOException {
    List<SubscriberState> awaited =
        rows.stream().filter(row -> !row.waitingCentres().isEmpty()).toList();
    if (level.atLeast(Level.V8) && !awaited.isEmpty()) {
      Encoder frame = new Encoder().putEnum(BackupCipher.Kind.WAITING);
      awaited.forEach(
          row -> frame.putLong(row.subscriber().imsi()).putAll(row.waitingCentres(), frame::put));
      write(frame);
    }
  }

  /** The ids of the ledgers in which the cluster's backups are entered. Format 5 has none. */
  public void writeLedgers(List<Integer> ids) throws IOException {
    if (level.atLeast(Level.V9)) {
      Encoder frame = new Encoder().putEnum(BackupCipher.Kind.LEDGERS);
      write(frame.putAll(ids, frame::putInt));
    }
  }

  /** Each piece names them all again. Format 6 names none. */
  public void writeWithheld(Withheld withheld) throws IOException {
    if (level.atLeast(Level.V10) && !withheld.imsis().isEmpty()) {
      write(new Encoder().putEnum(BackupCipher.Kind.WITHHELD).put(withheld));
    }
  }

  public void writePoint(Point point) throws IOException {
    write(new Encoder().putEnum(BackupCipher.Kind.POINT).put(point));
  }

  /** The MMEs that serve the subscribers. */
  public void writeMmes(List<Host> mmes) throws IOException {
    Encoder frame = new Encoder().putEnum(BackupCipher.Kind.MMES);
    write(frame.putAll(mmes, frame::put));
  }

  /** Subscribers that were cut off or barred, of which an MME has yet to hear. */
  public void writeUncancelled(List<Uncancelled> debts) throws IOException {
    Encoder frame = new Encoder().putEnum(BackupCipher.Kind.UNCANCELLED);
    write(frame.putAll(debts, frame::put));
  }

  public void writeSurcharge(Surcharge surcharge) throws IOException {
    write(new Encoder().putEnum(BackupCipher.Kind.SURCHARGE).put(surcharge));
  }

  public void writeSubscribers(List<Subscriber> subscribers, List<Subscriber> deleted)
      throws IOException {
    writeRows(BackupCipher.Kind.SUBSCRIBERS, subscribers, deleted);
  }

  /** These replace any earlier rows of their IMSIs, and the cancels that those were owed. */
  public void rewriteSubscribers(List<Subscriber> subscribers, List<Subscriber> deleted)
      throws IOException {
    writeRows(BackupCipher.Kind.REWRITTEN, subscribers, deleted);
  }

  public void finish() throws IOException {
    write(new Encoder().putEnum(BackupCipher.Kind.END));
    out.write(TRAILER);
    out.flush();
  }

  private void writeRows(BackupCipher.Kind kind, List<Subscriber> found, List<Subscriber> deleted)
      throws IOException {
    Encoder frame = new Encoder().putEnum(kind);
    write(frame.putAll(found, frame::put).putAll(deleted, frame::put));
  }

  private void write(Encoder frame) throws IOException {
    try {
      byte[] sealed = envelope.next(Cipher.ENCRYPT_MODE, frame.toBytes());
      out.writeInt(sealed.length);
      out.write(sealed);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM", e);
    }
  }
}
