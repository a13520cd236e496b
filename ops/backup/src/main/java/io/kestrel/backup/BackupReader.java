package io.kestrel.backup;

import io.kestrel.codec.Decoder;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Surcharge;
import io.kestrel.protocol.Uncancelled;
import io.kestrel.protocol.Withheld;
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
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads a backup's subscribers in constant memory, and those of any pieces that continue it. Damage
 * throws {@link UncheckedIOException}.
 */
public final class BackupReader implements Iterator<BackupReader.Entry> {
  /** The two cannot be told apart. */
  public static final String OTHER_KEY =
      "the backup was made for another key, or its start is damaged";

  private static final int MAX_FRAME_BYTES = 64 << 20;

  /**
   * A deleted subscriber has only its IMSI and SEQ.
   *
   * @param rewritten whether it may replace an earlier entry
   */
  public record Entry(Subscriber subscriber, boolean deleted, boolean rewritten) {}

  /** Hears of each registration as it is read. A later one replaces an earlier one. */
  public interface Registrations {
    void accept(long imsi, @Nullable Whereabouts at);
  }

  private final Iterator<InputStream> parts;
  private final PrivateKeys keys;
  private final Registrations registrations;
  private final byte[] header;
  private final Set<Item.Ref> deletedItems = new HashSet<>();
  private final Map<Item.Ref, Item> items = new TreeMap<>();
  private final Deque<Entry> entries = new ArrayDeque<>();
  private final Long2ObjectHashMap<Set<Debt>> uncancelled = new Long2ObjectHashMap<>();

  /** Dead MMEs are owed millions of cancels, so equal sets are kept once. */
  private final Map<Set<Debt>, Set<Debt>> sharedDebts = new HashMap<>();

  /** Those of the last frame of rows. */
  private final LongHashSet barred = new LongHashSet();

  /** The IMSIs whose debt may be a bar, which a ULR does not settle. */
  private final LongHashSet owedBars = new LongHashSet();

  private final Long2ObjectHashMap<List<ServiceCentre>> waiting = new Long2ObjectHashMap<>();
  private Consumer<Subscriber> unread = _ -> {};
  private String cluster = "";
  private List<Host> mmes = List.of();
  private List<Integer> ledgers = List.of();
  private Surcharge surcharge = Surcharge.NONE;
  private @Nullable Point point;
  private @Nullable Baselines baselines;
  private @Nullable Baselines firstBaselines;
  private Map<String, Surcharge> noted = Map.of();
  private Part part;

  public BackupReader(InputStream in, PrivateKey key) throws IOException {
    this(List.of(in).iterator(), new PrivateKeys(List.of(key)), (_, _) -> {});
  }

  BackupReader(Iterator<InputStream> parts, PrivateKeys keys, Registrations registrations)
      throws IOException {
    this.parts = parts;
    this.keys = keys;
    this.registrations = registrations;
    part = new Part(parts.next());
    header = part.header;
    // Until a frame has been opened, nothing vouches for the header.
    readFrame();
  }

  /** Pieces of format 4 state no surcharge. This gives the one that followed each such label. */
  public void assume(Map<String, Surcharge> afterLabels) {
    noted = afterLabels;
  }

  /** It hears the SEQ of each row that the cluster could not read, which replaces no entry. */
  public void onUnread(Consumer<Subscriber> listener) {
    unread = listener;
  }

  /** The IMSIs whose last state it may lack. Complete once every entry has been read. */
  public Set<Long> withheld() {
    return part.withheld;
  }

  public String id() {
    return BackupCipher.idOf(header);
  }

  public Instant taken() {
    return BackupCipher.takenOf(header);
  }

  /** Complete once every entry has been read. */
  public List<Item> items() {
    return List.copyOf(items.values());
  }

  /** Those of the items that a later piece shows to be gone. */
  public Set<Item.Ref> deletedItems() {
    return deletedItems;
  }

  /** That of the last piece, once every entry has been read. */
  @Nullable Point point() {
    return point;
  }

  /** Known once every entry has been read. Format 1 names none. */
  public List<Host> mmes() {
    return mmes;
  }

  /** Known once every entry has been read. Formats 1 and 2 have none. */
  public Surcharge surcharge() {
    return surcharge;
  }

  /** Those that hold for the entry which was read last. Null before the first, and in format 4. */
  public @Nullable Baselines baselines() {
    return baselines;
  }

  /** The first that a part has stated. */
  public @Nullable Baselines firstBaselines() {
    return firstBaselines;
  }

  /** Known once every entry has been read. Empty before format 5, and in a local backup. */
  public String cluster() {
    return cluster;
  }

  /** The last that a part has stated. Empty before format 6. */
  public List<Integer> ledgers() {
    return ledgers;
  }

  /** The IMSIs that each SMS centre waited for. Complete once every entry has been read. */
  public Map<ServiceCentre, List<Long>> waiting() {
    return inverse(waiting);
  }

  /** The CLRs and RTRs that were owed. Complete once every entry has been read. */
  public List<Uncancelled> uncancelled() {
    return inverse(uncancelled).entrySet().stream()
        .map(at -> new Uncancelled(at.getKey(), at.getValue()))
        .toList();
  }

  @Override
  public boolean hasNext() {
    try {
      while (entries.isEmpty() && (!part.ended || parts.hasNext())) {
        if (part.ended) {
          part = new Part(parts.next());
        }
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

  private static <T> Map<T, List<Long>> inverse(Map<Long, ? extends Collection<T>> byImsi) {
    Map<T, List<Long>> byPeer = new LinkedHashMap<>();
    byImsi.forEach((imsi, peers) ->
        peers.forEach(peer -> byPeer.computeIfAbsent(peer, _ -> new LongArrayList()).add(imsi)));
    return byPeer;
  }

  private void readFrame() throws IOException {
    Decoder frame = new Decoder(part.openFrame());
    switch (frame.getEnum(BackupCipher.Kind.values())) {
      case ITEMS -> frame.getAll(Item::decode).forEach(item -> items.put(item.ref(), item));
      case SUBSCRIBERS -> readRows(frame, false);
      case REWRITTEN -> readRows(frame, true);
      case MMES -> mmes = frame.getAll(Host::decode);
      case SURCHARGE -> surcharge = Surcharge.decode(frame);
      case UNCANCELLED -> frame.getAll(Uncancelled::decode).forEach(this::owe);
      case REGISTRATIONS -> readRegistrations(frame.getAll(Whereabouts::decodeFormat4), frame);
      case WHEREABOUTS -> readRegistrations(frame.getAll(Whereabouts::decode), frame);
      case CATALOGUE -> {
        deletedItems.addAll(items.keySet());
        frame.getAll(Item.Ref::decode).forEach(deletedItems::remove);
      }
      case POINT -> {
        point = Point.decode(frame);
        Surcharge next = noted.get(point.label());
        if (next != null && firstBaselines == null) {
          baselines = Baselines.ofSurcharges(List.of(next));
        }
      }
      case BASELINES -> {
        baselines = Baselines.decode(frame);
        firstBaselines = firstBaselines == null ? baselines : firstBaselines;
        surcharge = baselines.highest();
      }
      case CLUSTER -> cluster = frame.getString();
      case WAITING -> {
        while (frame.remaining() > 0) {
          waiting.put(frame.getLong(), frame.getAll(ServiceCentre::decode));
        }
      }
      case LEDGERS -> ledgers = frame.getAll(Decoder::getInt);
      case WITHHELD -> {
        Withheld named = Withheld.decode(frame);
        part.withheld.addAll(named.imsis());
        named.unread().forEach(unread);
      }
      case END -> part.ended = true;
    }
  }

  private void readRows(Decoder frame, boolean rewritten) {
    barred.clear();
    frame.getAll(Subscriber::decode).forEach(row -> add(new Entry(row, false, rewritten)));
    frame.getAll(Subscriber::decode).forEach(row -> add(new Entry(row, true, rewritten)));
  }

  private void add(Entry entry) {
    entries.add(entry);
    uncancelled.remove(entry.subscriber.imsi());
    waiting.remove(entry.subscriber.imsi());
    owedBars.remove(entry.subscriber.imsi());
    if (entry.subscriber.barred()) {
      barred.add(entry.subscriber.imsi());
    }
  }

  private void owe(Uncancelled debts) {
    for (long imsi : debts.imsis()) {
      setDebts(
          imsi,
          Stream.concat(
              uncancelled.getOrDefault(imsi, Set.of()).stream(), Stream.of(debts.debt())));
      if (barred.contains(imsi)) {
        owedBars.add(imsi);
      }
    }
  }

  private void setDebts(long imsi, Stream<Debt> debts) {
    uncancelled.put(imsi, sharedDebts.computeIfAbsent(Set.copyOf(debts.toList()), first -> first));
  }

  private void readRegistrations(List<Whereabouts> added, Decoder frame) {
    part.nodes.addAll(added);
    while (frame.remaining() > 0) {
      long imsi = frame.getLong();
      int number = (int) frame.getVarLong();
      Whereabouts at = number == 0 ? null : part.nodes.get(number - 1);
      registrations.accept(imsi, at);
      Set<Debt> owed = uncancelled.get(imsi);
      // No MME is owed the withdrawal of a phone that it serves. Release 0.8.0 left that unsaid.
      if (at != null && owed != null && !owedBars.contains(imsi)) {
        setDebts(
            imsi,
            owed.stream()
                .filter(debt ->
                    debt.peer().key() != at.mme().host().key()
                        && !Uncancelled.awaitsReset(debt.peer())));
      }
    }
  }

  /** A backup or a piece. Each is sealed by itself. */
  private final class Part {
    private final DataInputStream in;
    private final byte[] header;
    private final List<Whereabouts> nodes = new ArrayList<>();
    private final Set<Long> withheld = new TreeSet<>();
    private @Nullable BackupCipher envelope;
    private long frames;
    private boolean ended;

    Part(InputStream bytes) throws IOException {
      in = new DataInputStream(new BufferedInputStream(bytes));
      header = BackupCipher.readHeader(in);
    }

    byte[] openFrame() throws IOException {
      try {
        int length = in.readInt();
        if (length <= 0 || length > MAX_FRAME_BYTES) {
          throw new GeneralSecurityException("a frame of " + length + " bytes");
        }
        byte[] sealed = new byte[length];
        in.readFully(sealed);
        if (envelope == null) {
          envelope = keys.open(header, sealed);
        }
        byte[] frame = envelope.next(Cipher.DECRYPT_MODE, sealed);
        frames++;
        return frame;
      } catch (EOFException e) {
        throw new IOException("the backup is cut short", e);
      } catch (GeneralSecurityException e) {
        throw unreadable(e);
      }
    }

    private IOException unreadable(GeneralSecurityException cause) {
      return new IOException(
          frames == 0 ? OTHER_KEY : "the backup is damaged in frame " + frames, cause);
    }
  }
}
