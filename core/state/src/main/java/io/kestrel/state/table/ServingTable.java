package io.kestrel.state.table;

import io.kestrel.codec.Decoder;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.part.Chunks;
import io.kestrel.store.Column;
import io.kestrel.store.KeyIndex;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of one kind that serve a partition's subscribers. Only a subscriber for whom such a
 * node has written has a place here, and it outlasts a deletion.
 */
public final class ServingTable {
  /** With names of the greatest length, they still fit one chunk. */
  private static final int MAX_NODES = 512;

  private static final int CHUNKS = 3;

  private static final Column SUBSCRIBER = Column.at(0, Integer.SIZE);
  private static final Column NODE = SUBSCRIBER.next(Catalogue.ID_BITS);
  private static final Column NOT_REACHABLE = NODE.next(1);
  private static final Column SINCE = NOT_REACHABLE.next(44);
  private static final Column RETURNED = SINCE.next(44);
  private static final Column KNOWN = RETURNED.next(44);

  /** By places. */
  public final RecentWrites writes;

  private final int firstChunk;
  private final Rows rows;
  private final KeyIndex index;
  private final Catalogue<NodeRegistration> nodes =
      new Catalogue<>(
          MAX_NODES,
          node -> node.host().fingerprint() + node.number(),
          same -> same,
          new PeerKeys());

  // By subscribers' rows. They repeat two columns, so that the usual request needs no search.
  private final BitSet served = new BitSet();
  private final BitSet notReachable = new BitSet();

  /** Each kind has its own three kinds of chunk. */
  public ServingTable(NodeRegistration.Kind kind, Memory memory) {
    firstChunk = 230 + CHUNKS * kind.ordinal();
    rows = new Rows(KNOWN.end(), memory);
    index = new KeyIndex(rows, SUBSCRIBER, memory);
    writes = new RecentWrites(memory);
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
    return served.get(row) ? nodes.get((int) get(row, NODE)) : null;
  }

  public boolean hasRoomFor(NodeRegistration node) {
    return nodes.hasRoomFor(node);
  }

  public void setNode(Applying entry, int row, @Nullable NodeRegistration node) {
    int id = node == null ? Catalogue.NONE : nodes.acquire(node);
    nodes.release((int) get(row, NODE));
    put(row, NODE, id);
    put(row, SINCE, entry.index());
    served.set(row, node != null);
    setNotReachable(row, false);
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

  /** Whether the node was last told what has this fingerprint. */
  public boolean knows(int row, long fingerprint) {
    return get(row, KNOWN) == (fingerprint & KNOWN.max());
  }

  public void noteKnown(int row, long fingerprint) {
    put(row, KNOWN, fingerprint & KNOWN.max());
  }

  public void save(Chunks chunks) {
    if (rows.size() > 0) {
      chunks.add(firstChunk, nodes::save);
      chunks.addRows(firstChunk + 1, rows);
      chunks.addRows(firstChunk + 2, writes.rows);
    }
  }

  /** Returns false if the kind of chunk is another's. */
  public boolean load(int kind, Decoder in) {
    switch (kind - firstChunk) {
      case 0 -> nodes.load(in, NodeRegistration::decode);
      case 1 -> loadRows(in);
      case 2 -> writes.rows.load(in);
      default -> {
        return false;
      }
    }
    return true;
  }

  public long bytes() {
    return (long) rows.size() * KNOWN.end() + writes.bytes();
  }

  public void close() {
    index.close();
    rows.close();
    writes.rows.close();
  }

  private void loadRows(Decoder page) {
    int first = rows.size();
    rows.load(page);
    index.addLoaded();
    for (int place = first; place < rows.size(); place++) {
      int id = (int) rows.get(place, NODE);
      nodes.hold(id);
      served.set(rowAt(place), id != Catalogue.NONE);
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
