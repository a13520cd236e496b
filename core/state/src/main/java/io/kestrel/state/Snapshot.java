package io.kestrel.state;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Digits;
import io.kestrel.raft.StateMachine;
import io.kestrel.state.part.Batches;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.table.ShardTables;
import io.kestrel.store.Image;
import io.kestrel.store.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** A partition's state at one moment. The tables' rows come after all other chunks. */
final class Snapshot implements StateMachine.Source, Chunks {
  private static final int ITEMS_PER_CHUNK = 512;

  /** A transfer's window counts chunks, so none may be much larger than the rest. */
  private static final int FULL_BYTES = 64 << 10;

  private record Table(int kind, Image image) {}

  private final Level level;
  private final ArrayDeque<Encodable> others = new ArrayDeque<>();
  private final ArrayDeque<Table> tables = new ArrayDeque<>();
  private final List<Batches<?>> lists = new ArrayList<>();
  private final ShardTables shared;
  private boolean failed;

  Snapshot(PartitionState state, ShardTables shared) {
    this.shared = shared;
    level = state.level;
    attempt(() -> CommonChunks.save(state, this));
  }

  @Override
  public Level level() {
    return level;
  }

  @Override
  public void add(int kind, Encodable content) {
    Encoder chunk = new Encoder().putByte(kind).put(content);
    others.add(out -> out.putRaw(chunk.array(), 0, chunk.size()));
  }

  @Override
  public void addAll(int kind, List<? extends Encodable> items) {
    if (!items.isEmpty()) {
      others.add(out -> putSome(kind, items.iterator(), out));
    }
  }

  /** The first is read now, so that an empty list takes no chunk. */
  @Override
  public void addAll(int kind, Batches<?> items) {
    addAll(kind, items.next());
    if (items.hasNext()) {
      lists.add(items);
      others.add(out -> putBatch(kind, items, out));
    }
  }

  @Override
  public void addRows(int kind, Rows rows) {
    if (rows.size() > 0) {
      tables.add(new Table(kind, rows.image()));
    }
  }

  @Override
  public boolean hasNext() {
    return failed || !others.isEmpty() || !tables.isEmpty();
  }

  @Override
  public void next(Encoder out) {
    if (!failed) {
      attempt(() -> putNext(out));
    }
  }

  @Override
  public boolean hasFailed() {
    return failed;
  }

  /** It only reads the state, so a throw leaves nothing in doubt. */
  private void attempt(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | StackOverflowError fault) {
      shared.bulkhead.contain(fault, "a snapshot is given up");
      failed = true;
    }
  }

  private void putNext(Encoder out) {
    shared.trip(ShardTables.Spot.SNAPSHOT, Digits.NONE);
    if (!others.isEmpty()) {
      out.put(others.remove());
      return;
    }
    Table table = tables.element();
    table.image.next(out.putByte(table.kind));
    if (!table.image.hasNext()) {
      tables.remove().image.close();
    }
  }

  @Override
  public void close() {
    tables.forEach(table -> table.image.close());
    tables.clear();
    lists.forEach(Batches::close);
  }

  private void putBatch(int kind, Batches<?> items, Encoder out) {
    List<? extends Encodable> batch = items.next();
    if (items.hasNext()) {
      others.addFirst(next -> putBatch(kind, items, next));
    }
    putSome(kind, batch.iterator(), out);
  }

  /** Leaves the rest for the next chunk. */
  private void putSome(int kind, Iterator<? extends Encodable> items, Encoder out) {
    var some = new Encoder();
    int count = 0;
    for (; items.hasNext() && count < ITEMS_PER_CHUNK && some.size() < FULL_BYTES; count++) {
      some.put(items.next());
    }
    out.putByte(kind).putInt(count).putRaw(some.array(), 0, some.size());
    if (items.hasNext()) {
      others.addFirst(next -> putSome(kind, items, next));
    }
  }
}
