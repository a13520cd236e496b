package io.kestrel.store;

import io.kestrel.codec.Level;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The file that says how far the log has been synced, even after a reboot. The log itself cannot:
 * an end that was lost looks like one that was never written. It is a header alone.
 */
final class Receipt {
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
  void write(Level level, long batch) throws IOException {
    if (!level.atLeast(SINCE)) {
      return;
    }
    byte[] bytes = new Header(level.number(), Kind.RECEIPT, 0, 0, 0, 0, batch, 0, 0).toBytes();
    if (file != null) {
      file.overwrite(bytes);
      return;
    }
    file = folder.create(NAME + RecordWriter.TEMPORARY, 0);
    file.append(bytes, bytes.length);
    RecordWriter.install(folder, NAME, file);
  }
}
