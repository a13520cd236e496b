package io.kestrel.store;

import io.kestrel.codec.Level;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The file in which the batches of all of a node's shards become durable, with one write and one
 * {@link SpoolReceipt}. Each shard drains the same bytes to its own segment later, many batches at
 * a time.
 *
 * <p>Nothing ever waits for the spool to exist or to have room: such a batch goes straight to its
 * segment. See journal/flat-store.md.
 */
public final class Spool implements Closeable {
  static final Level SINCE = Level.V9;

  /** A disk with less than this many spools free needs the room for its log. */
  private static final int FREE_SPOOLS = 4;

  private final Folder folder;
  private final int bytes;
  private final long id;
  private final Executor thread;
  private final AtomicBoolean wanted = new AtomicBoolean();
  private final AtomicBoolean flushQueued = new AtomicBoolean();
  private final Runnable flushJob = this::flush;
  private LogWriter[] logs = {};
  private volatile @Nullable SpoolWriter file;

  /** A failed sync may succeed next time with nothing written, so none follows it. */
  private @Nullable RuntimeException failure;

  /**
   * Touches no file yet.
   *
   * @param thread runs one job at a time; the longer it rests after each, the more they gather
   */
  public Spool(Folder folder, int bytes, RandomGenerator random, Executor thread) {
    this.folder = folder;
    this.bytes = bytes;
    this.thread = thread;
    id = Identity.draw(random);
  }

  /**
   * Gives the stores' folders what the last run's spool still owes them, and serves them from now
   * on. It blocks, and is called once, before any of them opens, with the same order at each start.
   */
  public void open(List<Store> stores) {
    try {
      var left = new SpoolReader(folder);
      boolean drained = true;
      boolean anyAside = false;
      for (int shard = 0; shard < stores.size(); shard++) {
        drained &= Redo.run(stores.get(shard).folder(), left, shard);
        anyAside |= !Aside.list(stores.get(shard).folder()).isEmpty();
      }
      if (!drained) {
        Aside.keep(folder, SpoolWriter.NAME::equals); // It may have the last copy of a change.
      } else if (!anyAside && !Aside.list(folder).isEmpty()) {
        Aside.delete(folder); // It is of no use without the segments of its time.
      }
      SpoolWriter.delete(folder);
    } catch (IOException e) {
      throw Worker.diskFailure(e);
    }
    logs = stores.stream().map(Store::logWriter).toArray(LogWriter[]::new);
    for (LogWriter log : logs) {
      log.share(this);
    }
  }

  /** Call it once the thread has ended. */
  @Override
  public void close() throws IOException {
    SpoolWriter open = file;
    if (open != null) {
      open.close();
    }
  }

  /** Has the file made, if a shard with this much of the free room can afford it. */
  void prepare(long freeBytes) {
    if (freeBytes >= (long) FREE_SPOOLS * bytes / logs.length
        && !folder.isFull()
        && wanted.compareAndSet(false, true)) {
      thread.execute(this::create);
    }
  }

  /** Null until it is durable. Any thread may ask. */
  @Nullable SpoolWriter file() {
    return file;
  }

  /** Call it after a log has posted a batch. */
  void requestFlush() {
    if (flushQueued.compareAndSet(false, true)) {
      thread.execute(flushJob);
    }
  }

  private void create() {
    attempt(() -> {
      file = SpoolWriter.create(folder, id, bytes);
      wanted.set(file != null);
    });
  }

  private void flush() {
    flushQueued.set(false);
    if (failure == null) {
      attempt(this::writePosted);
    }
  }

  private void writePosted() throws IOException {
    SpoolWriter out = Objects.requireNonNull(file);
    long oldest = out.end();
    for (LogWriter log : logs) {
      oldest = Math.min(oldest, log.oldestOwed());
    }
    for (int shard = 0; shard < logs.length; shard++) {
      logs[shard].addPosted(out, shard, oldest);
    }
    out.flush(oldest);
    for (LogWriter log : logs) {
      log.onSpoolSynced();
    }
  }

  private void attempt(Worker.Job job) {
    try {
      job.run();
    } catch (IOException e) {
      fail(Worker.diskFailure(e));
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  private void fail(RuntimeException cause) {
    failure = cause;
    for (LogWriter log : logs) {
      log.report(cause);
    }
  }
}
