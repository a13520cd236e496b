package io.kestrel.state;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Hashes;
import io.kestrel.state.entry.Sums;
import io.kestrel.state.part.Batches;
import io.kestrel.state.part.Chunks;
import io.kestrel.store.Checksum;
import io.kestrel.store.Rows;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * Sums up a partition's state as it was at one moment, in small steps. It takes what a {@link
 * Snapshot} would, so it covers whatever a part saves. The items of a list may come in any order.
 */
public final class Digest implements Chunks {
  /** They take about as long as a page of rows. */
  private static final int ITEMS_A_STEP = 128;

  private record Table(int kind, Checksum checksum) {}

  private record Items(int kind, Iterator<? extends Encodable> left) {}

  private record LongList(int kind, Batches<?> left) {}

  private final Level level;
  private final ArrayDeque<Table> tables = new ArrayDeque<>();
  private final ArrayDeque<Items> lists = new ArrayDeque<>();
  private final ArrayDeque<LongList> longLists = new ArrayDeque<>();
  private final SortedMap<Integer, Integer> sums = new TreeMap<>();
  private final Encoder scratch = new Encoder();
  private final CRC32C crc = new CRC32C();

  public Digest(PartitionState state) {
    level = state.level;
    CommonChunks.save(state, this);
  }

  @Override
  public Level level() {
    return level;
  }

  @Override
  public void add(int kind, Encodable content) {
    note(kind, hash(content));
  }

  @Override
  public void addAll(int kind, List<? extends Encodable> items) {
    if (!items.isEmpty()) {
      lists.add(new Items(kind, items.iterator()));
    }
  }

  @Override
  public void addAll(int kind, Batches<?> items) {
    longLists.add(new LongList(kind, items));
  }

  @Override
  public void addRows(int kind, Rows rows) {
    if (rows.size() > 0) {
      tables.add(new Table(kind, rows.checksum()));
    }
  }

  /** Does some ten microseconds of the work. Returns false once the {@link #sums} are complete. */
  public boolean step() {
    if (!tables.isEmpty()) {
      Table table = tables.element();
      if (!table.checksum.step()) {
        note(table.kind, table.checksum.value());
        tables.remove().checksum.close();
      }
    } else if (!lists.isEmpty()) {
      Items items = lists.element();
      for (int i = 0; i < ITEMS_A_STEP && items.left.hasNext(); i++) {
        add(items.kind, items.left.next());
      }
      if (!items.left.hasNext()) {
        lists.remove();
      }
    } else if (!longLists.isEmpty()) {
      LongList list = longLists.element();
      addAll(list.kind, list.left.next());
      if (!list.left.hasNext()) {
        longLists.remove();
      }
    }
    return !tables.isEmpty() || !lists.isEmpty() || !longLists.isEmpty();
  }

  public Sums sums() {
    return new Sums(sums);
  }

  void close() {
    tables.forEach(table -> table.checksum.close());
    tables.clear();
    longLists.forEach(list -> list.left.close());
    longLists.clear();
  }

  private long hash(Encodable content) {
    scratch.clear();
    scratch.put(content);
    crc.reset();
    crc.update(scratch.array(), 0, scratch.size());
    return scratch.size() + 1L << Integer.SIZE | crc.getValue();
  }

  private void note(int kind, long hash) {
    sums.merge(kind, (int) Hashes.mix(hash), Integer::sum);
  }
}
