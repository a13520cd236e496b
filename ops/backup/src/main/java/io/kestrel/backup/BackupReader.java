package io.kestrel.backup;

import io.kestrel.codec.Decoder;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Surcharge;
import io.kestrel.protocol.Uncancelled;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.TreeMap;
import javax.crypto.Cipher;

/** Reads a backup's subscribers in constant memory. Damage throws {@link UncheckedIOException}. */
public final class BackupReader implements Iterator<BackupReader.Entry> {
  private static final int MAX_FRAME_BYTES = 64 << 20;

  /** A deleted subscriber has only its IMSI and SEQ. */
  public record Entry(Subscriber subscriber, boolean deleted) {}

  private final DataInputStream in;
  private final BackupCipher envelope;
  private final Map<Item.Ref, Item> items = new TreeMap<>();
  private final Deque<Entry> entries = new ArrayDeque<>();
  private final List<Uncancelled> uncancelled = new ArrayList<>();
  private List<Host> mmes = List.of();
  private Surcharge surcharge = Surcharge.NONE;
  private long frames;
  private boolean ended;

  public BackupReader(InputStream in, PrivateKey key) throws IOException {
    this.in = new DataInputStream(new BufferedInputStream(in));
    try {
      envelope = BackupCipher.open(this.in, key);
    } catch (GeneralSecurityException e) {
      throw unreadable(e);
    }
    // Until a frame has been opened, nothing vouches for the header.
    readFrame();
  }

  public String id() {
    return BackupCipher.idOf(envelope.header());
  }

  public Instant taken() {
    return BackupCipher.takenOf(envelope.header());
  }

  /** Complete once every entry has been read. */
  public List<Item> items() {
    return List.copyOf(items.values());
  }

  /** Known once every entry has been read. Format 1 names none. */
  public List<Host> mmes() {
    return mmes;
  }

  /** Known once every entry has been read. Formats 1 and 2 have none. */
  public Surcharge surcharge() {
    return surcharge;
  }

  /** The cut-offs that were owed. Complete once every entry has been read. */
  public List<Uncancelled> uncancelled() {
    return List.copyOf(uncancelled);
  }

  @Override
  public boolean hasNext() {
    try {
      while (entries.isEmpty() && !ended) {
        readFrame();
      }
      return !entries.isEmpty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Entry next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return entries.removeFirst();
  }

  private void readFrame() throws IOException {
    Decoder frame = new Decoder(openFrame());
    frames++;
    switch (frame.getEnum(BackupCipher.Kind.values())) {
      case ITEMS -> frame.getAll(Item::decode).forEach(item -> items.put(item.ref(), item));
      case SUBSCRIBERS -> {
        frame.getAll(Subscriber::decode).forEach(each -> entries.add(new Entry(each, false)));
        frame.getAll(Subscriber::decode).forEach(each -> entries.add(new Entry(each, true)));
      }
      case MMES -> mmes = frame.getAll(Host::decode);
      case SURCHARGE -> surcharge = Surcharge.decode(frame);
      case UNCANCELLED -> uncancelled.addAll(frame.getAll(Uncancelled::decode));
      case END -> ended = true;
    }
  }

  private byte[] openFrame() throws IOException {
    try {
      int length = in.readInt();
      if (length <= 0 || length > MAX_FRAME_BYTES) {
        throw new GeneralSecurityException("a frame of " + length + " bytes");
      }
      byte[] sealed = new byte[length];
      in.readFully(sealed);
      return envelope.next(Cipher.DECRYPT_MODE, sealed);
    } catch (EOFException e) {
      throw new IOException("the backup is cut short", e);
    } catch (GeneralSecurityException e) {
      throw unreadable(e);
    }
  }

  private IOException unreadable(GeneralSecurityException cause) {
    return new IOException(
        frames == 0
            ? "the backup was made for another key, or its start is damaged"
            : "the backup is damaged in frame " + frames,
        cause);
  }
}
