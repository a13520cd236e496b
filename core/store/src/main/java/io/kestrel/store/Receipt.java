package io.kestrel.store;

import io.kestrel.codec.Level;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The file that says how far the log has been synced, even after a reboot. The log itself cannot:
 * an end that was lost looks like one that was never written. It is a header alone.
 *
 * <p>While later batches may be in a {@link Spool}, it has that one's id, and how far it had come.
 */
final class Receipt implements Closeable {
  static final Level SINCE = Level.V8;
  static final String NAME = Kind.RECEIPT.fileName(0);

  /**
   * Stands for the batch from a repair until the next, which has the owner's note of the damage.
   */
  static final long DAMAGED = Long.MAX_VALUE;

  private final Folder folder;
  private Folder.@Nullable Output file;

  Receipt(Folder folder) {
    this.folder = folder;
  }

  /** Call it once the batch is synced, and before that counts for anything. */
  void write(Level level, long batch, @Nullable SpoolWriter spool) throws IOException {
    if (!level.atLeast(SINCE)) {
      return;
    }
    long id = spool == null ? 0 : spool.id();
    long end = spool == null ? 0 : spool.end();
    byte[] bytes = new Header(level.number(), Kind.RECEIPT, 0, id, 0, 0, batch, 0, end).toBytes();
    if (file != null) {
      file.overwrite(bytes);
      return;
    }
    file = folder.create(NAME + RecordWriter.TEMPORARY, 0);
    file.append(bytes, bytes.length);
    RecordWriter.install(folder, NAME, file);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
