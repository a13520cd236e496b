package io.kestrel.state.table;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Amf;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.part.Chunks;
import io.kestrel.store.Column;
import io.kestrel.store.KeyIndex;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;
import java.util.BitSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of one kind that serve a partition's subscribers. Only a subscriber for whom such a
 * node has written has a place here, and it outlasts a deletion.
 */
public final class ServingTable {
  /** With names of the greatest length, they still fit one chunk. */
  private static final int MAX_NODES = 512;

  private static final int MAX_REALM = 255;
  private static final int CHUNKS = 3;

  private static final Column SUBSCRIBER = Column.at(0, Integer.SIZE);
  private static final Column NODE = SUBSCRIBER.next(Catalogue.ID_BITS);
  private static final Column NOT_REACHABLE = NODE.next(1);
  private static final Column SINCE = NOT_REACHABLE.next(44);
  private static final Column RETURNED = SINCE.next(44);
  private static final Column KNOWN = RETURNED.next(44);
  private static final Column PURGED = KNOWN.next(1);
  private static final Column OWN = PURGED.next(1);
  private static final Column DOUBTED = OWN.next(1);

  /** The chunks of {@link #own}. Only the table of AMFs has any. */
  private static final int OWN_CHUNKS = 250;

  /** The first of the chunks of earlier writes, one for each kind. */
  private static final int EARLIER_CHUNKS = 190;

  public final NodeRegistration.Kind kind;

  /** By places. */
  public final RecentWrites writes;

  private final int firstChunk;
  private final Rows rows;
  private final KeyIndex index;
  private final Catalogue<NodeRegistration> nodes =
      new Catalogue<>(
          MAX_NODES,
          node ->
              node.host().fingerprint()
                  + node.number()
                  + ((long) node.radio().ordinal() << Digits.BITS),
          same -> same,
          new PeerKeys());

  /**
   * By subscribers' rows: each AMF whose callback is no template, or finds no place among nodes.
   */
  private final Blobs own;

  // By subscribers' rows. They repeat two columns, so that the usual request needs no search.
  private final BitSet served = new BitSet();
  private final BitSet notReachable = new BitSet();

  private Runnable used = () -> {};

  /** Each kind has its own three kinds of chunk. */
  public ServingTable(NodeRegistration.Kind kind, Memory memory) {
    firstChunk = 230 + CHUNKS * kind.ordinal();
    this.kind = kind;
    own = new Blobs(OWN_CHUNKS, memory);
    rows = new Rows(DOUBTED.end(), memory);
    index = new KeyIndex(rows, SUBSCRIBER, memory);
    writes = new RecentWrites(EARLIER_CHUNKS + kind.ordinal(), memory);
  }

  public int places() {
    return rows.size();
  }

  public int rowAt(int place) {
    return (int) rows.get(place, SUBSCRIBER);
  }

  /** Beyond all places, if the subscriber has none. */
  public int placeOf(int row) {
    int place = index.find(row);
    return place < 0 ? Integer.MAX_VALUE : place;
  }

  public @Nullable NodeRegistration node(int row) {
    if (!served.get(row)) {
      return null;
    }
    int place = index.find(row);
    NodeRegistration node =
        rows.get(place, OWN) == 0
            ? nodes.get((int) rows.get(place, NODE))
            : NodeRegistration.decode(new Decoder(own.get(row)));
    return node.withPurged(rows.get(place, PURGED) != 0).withDoubt(rows.get(place, DOUBTED) != 0);
  }

  /** The node that an answer may name. */
  public @Nullable NodeRegistration confirmed(int row) {
    NodeRegistration node = node(row);
    return node == null || node.doubted() ? null : node;
  }

  public boolean serves(int row) {
    return served.get(row);
  }

  /** The nodes that subscribers share. */
  public Stream<NodeRegistration> shared() {
    return nodes.held();
  }

  /** The listener hears of it before any node is stored, and perhaps again. */
  public void onUse(Runnable listener) {
    used = listener;
  }

  public boolean hasRoomFor(NodeRegistration node) {
    return kind == NodeRegistration.Kind.AMF || nodes.hasRoomFor(node);
  }

  public void setNode(Applying entry, int row, @Nullable NodeRegistration node) {
    amend(entry, row, node);
    put(row, SINCE, entry.index());
    setNotReachable(row, false);
  }

  /** The same for a change in the node's record that is no new registration. */
  public void amend(Applying entry, int row, @Nullable NodeRegistration node) {
    store(row, node, node != null && isShared(entry, node.withPurged(false).withDoubt(false)));
  }

  private void store(int row, @Nullable NodeRegistration node, boolean shared) {
    used.run();
    int place = take(row);
    int id =
        node != null && shared
            ? nodes.acquire(node.withPurged(false).withDoubt(false))
            : Catalogue.NONE;
    nodes.release((int) rows.get(place, NODE));
    if (node != null && id == Catalogue.NONE) {
      own.put(row, Encoder.bytesOf(node));
    } else if (rows.get(place, OWN) != 0) {
      own.remove(row);
    }
    rows.put(place, NODE, id);
    rows.put(place, OWN, node != null && id == Catalogue.NONE ? 1 : 0);
    rows.put(place, PURGED, node != null && node.purged() ? 1 : 0);
    rows.put(place, DOUBTED, node != null && node.doubted() ? 1 : 0);
    served.set(row, node != null);
  }

  /** The entry that brought the node, or ended the last. */
  public long sinceIndex(int row) {
    return get(row, SINCE);
  }

  /** The last entry that did so, or that confirmed what is stored. */
  public long lastIndex(int row) {
    return Math.max(sinceIndex(row), writes.index(placeOf(row)));
  }

  /** Whether a write with this key has lately taken effect. */
  public boolean hasWrite(Applying entry, int row, long requestKey) {
    return writes.has(entry, placeOf(row), requestKey);
  }

  public void noteWrite(Applying entry, int row, long requestKey) {
    writes.add(entry, take(row), requestKey);
  }

  /** The last entry by which the phone may have come back after a failure. */
  public long returnedIndex(int row) {
    return get(row, RETURNED);
  }

  public void noteReturn(Applying entry, int row) {
    put(row, RETURNED, entry.index());
    setNotReachable(row, false);
  }

  /** For an IP-SM-GW, this is UNRI (TS 23.040 3.2.6). */
  public boolean isNotReachable(int row) {
    return notReachable.get(row);
  }

  public void setNotReachable(int row, boolean value) {
    if (value != isNotReachable(row)) {
      put(row, NOT_REACHABLE, value ? 1 : 0);
      notReachable.set(row, value);
    }
  }

  /** The bits in which this fingerprint differs from the last that was noted before level 10. */
  public long news(int row, long fingerprint) {
    return get(row, KNOWN) ^ (fingerprint & KNOWN.max());
  }

  public void noteKnown(int row, long fingerprint) {
    put(row, KNOWN, fingerprint & KNOWN.max());
  }

  /** Leaves nothing of the subscriber, for the row's next. */
  public void vacate(int row) {
    if (index.find(row) >= 0) {
      store(row, null, false);
      notReachable.clear(row);
      writes.rows.clear(placeOf(row));
      index.clear(row);
    }
  }

  public void save(Chunks chunks) {
    if (rows.size() > 0) {
      chunks.add(firstChunk, nodes::save);
      chunks.addRows(firstChunk + 1, rows);
      chunks.addRows(firstChunk + 2, writes.rows);
      own.save(chunks);
    }
    writes.saveEarlier(chunks);
  }

  /** Returns false if the kind of chunk is another's. */
  public boolean load(int chunk, Decoder in) {

    switch (chunk - firstChunk) {
      case 0 -> nodes.load(in, NodeRegistration::decode);
      case 1 -> loadRows(in);
      case 2 -> writes.rows.load(in);
      default -> {
        return writes.loadEarlier(chunk, in)
            || (kind == NodeRegistration.Kind.AMF && own.load(chunk, in));
      }
    }
    return true;
  }

  public long bytes() {
    return (long) rows.size() * DOUBTED.end() + writes.bytes() + own.bytes();
  }

  public void close() {
    index.close();
    rows.close();
    writes.rows.close();
    own.close();
  }

  private boolean isShared(Applying entry, NodeRegistration node) {
    return kind != NodeRegistration.Kind.AMF
        || (node.host().realm().length() <= MAX_REALM
            && nodes.hasRoomFor(node)
            && Amf.of(node.host()).isShared()
            && !(entry.since(Level.V10) && nodes.wouldMistake(node)));
  }

  private void loadRows(Decoder page) {
    used.run();
    int first = rows.size();
    rows.load(page);
    index.addLoaded();
    for (int place = first; place < rows.size(); place++) {
      int id = (int) rows.get(place, NODE);
      nodes.hold(id);
      served.set(rowAt(place), id != Catalogue.NONE || rows.get(place, OWN) != 0);
      notReachable.set(rowAt(place), rows.get(place, NOT_REACHABLE) != 0);
    }
  }

  private long get(int row, Column column) {
    int place = index.find(row);
    return place < 0 ? 0 : rows.get(place, column);
  }

  private void put(int row, Column column, long value) {
    rows.put(take(row), column, value);
  }

  private int take(int row) {
    int place = index.find(row);
    return place < 0 ? index.add(row) : place;
  }
}
