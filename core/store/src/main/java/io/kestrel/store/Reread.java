package io.kestrel.store;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one partition's snapshot and later records again while the shard runs. The thread that
 * writes snapshots reads a piece at a time, so that neither it nor the owner's is held up.
 */
public final class Reread {
  private static final int PIECE_BYTES = 256 << 10;
  private static final int READ_BYTES = 16 << 20;

  /** Its methods run on the owner's thread. */
  public interface Reader {
    void chunk(Decoder chunk);

    /** What the filter has taken from a batch behind the snapshot. */
    void records(Decoder records);

    /** Follows the last piece, or damage, or a file that has gone. Nothing follows a cancel. */
    void end(boolean whole);
  }

  private final Folder folder;
  private final Worker worker;
  private final ArrayDeque<StoredFile> files = new ArrayDeque<>();
  private final long afterBatch;
  private final long lastBatch;
  private final BiConsumer<Decoder, Encoder> filter;
  private final Reader reader;
  private boolean cancelled;
  private boolean rests;
  private int tickBytes;

  // The two threads take turns with these.
  private final Encoder piece = new Encoder();
  private @Nullable RecordReader open;
  private boolean inSnapshot;
  private long batch;
  private boolean failed;

  Reread(
      Folder folder,
      Worker worker,
      @Nullable StoredFile snapshot,
      List<StoredFile> segments,
      long afterBatch,
      long lastBatch,
      BiConsumer<Decoder, Encoder> filter,
      Reader reader) {
    this.folder = folder;
    this.worker = worker;
    this.afterBatch = snapshot == null ? afterBatch : snapshot.header().position();
    this.lastBatch = lastBatch;
    this.filter = filter;
    this.reader = reader;
    if (snapshot != null) {
      files.add(snapshot);
    }
    for (int i = 0; i < segments.size(); i++) {
      if (i + 1 == segments.size()
          || segments.get(i + 1).header().previousLast() > this.afterBatch) {
        files.add(segments.get(i));
      }
    }
  }

  public void cancel() {
    cancelled = true;
    tick();
  }

  /** Allows another piece. All at once would overload a busy thread's other partitions. */
  public void tick() {
    tickBytes = 0;
    if (rests) {
      rests = false;
      proceed();
    }
  }

  void proceed() {
    if (cancelled || failed || files.isEmpty()) {
      worker.submit(this::closeFile);
      if (!cancelled) {
        reader.end(!failed);
      }
    } else {
      worker.submit(this::readPiece, this::onPiece);
    }
  }

  private void onPiece() {
    var item = new Decoder();
    for (var in = new Decoder(piece.array(), 0, piece.size()); in.remaining() > 0 && !cancelled; ) {
      if (inSnapshot) {
        reader.chunk(in.getSized(item));
      } else {
        reader.records(in);
      }
    }
    tickBytes += piece.size();
    rests = tickBytes >= PIECE_BYTES && !cancelled;
    if (!rests) {
      proceed();
    }
  }

  private void readPiece() throws IOException {
    piece.clear();
    if (open == null) {
      StoredFile file = files.element();
      if (!folder.list().contains(file.name())) {
        failed = true;
        return;
      }
      open = new RecordReader(folder, file);
      inSnapshot = Kind.SNAPSHOT.names(file.name());
      batch = file.header().position();
    }
    if (inSnapshot ? readChunks(open) : readBatches(open)) {
      files.remove();
      closeFile();
    }
  }

  /** Returns whether the file has ended, like the next. */
  private boolean readChunks(RecordReader file) throws IOException {
    while (piece.size() < PIECE_BYTES) {
      Decoder chunk = file.next();
      if (chunk == null) {
        failed = !file.isWhole();
        return true;
      }
      piece.putInt(chunk.remaining()).putRaw(chunk.array(), chunk.position(), chunk.remaining());
    }
    return false;
  }

  /** A segment may go on beyond where the next one has cut it off. */
  private boolean readBatches(RecordReader file) throws IOException {
    long end =
        files.stream()
            .skip(1)
            .mapToLong(next -> Math.min(next.header().previousLast(), lastBatch))
            .findFirst()
            .orElse(lastBatch);
    for (int read = 0; batch < end && read < READ_BYTES && piece.size() < PIECE_BYTES; ) {
      Decoder records = file.next();
      if (records == null) {
        failed = true;
        return true;
      }
      read += records.remaining();
      if (++batch > afterBatch) {
        filter.accept(records, piece);
      }
    }
    return batch >= end;
  }

  private void closeFile() throws IOException {
    if (open != null) {
      open.close();
      open = null;
    }
  }
}
