package io.kestrel.store;

import java.io.Closeable;
import java.io.IOException;

/**
 * The file that says how far a {@link Spool} has been synced. The spool itself cannot: a flush that
 * a disk has undone looks like one that never began. It is a header alone, in a page.
 */
final class SpoolReceipt implements Closeable {
  private static final int SUBJECT = 1;
  static final String NAME = Kind.RECEIPT.fileName(SUBJECT);

  private final long spoolId;
  private final Folder.Editor file;
  private final byte[] page = new byte[SpoolWriter.PAGE_BYTES];

  SpoolReceipt(Folder folder, long spoolId) throws IOException {
    this.spoolId = spoolId;
    folder.create(NAME, 0).close();
    file = folder.editPages(NAME);
  }

  /** Whether it is this spool's, and counts no sector from {@code end} on. */
  static boolean isMet(Folder folder, long spoolId, long end) throws IOException {
    if (!folder.list().contains(NAME)) {
      return false;
    }
    Header receipt = Header.read(folder, NAME);
    return receipt.id() == spoolId && receipt.position() <= end;
  }

  /** Call it once the sectors before {@code end} are synced, and before they count for anything. */
  void write(long end) throws IOException {
    var header = new Header(Spool.SINCE.number(), Kind.RECEIPT, 0, spoolId, 0, SUBJECT, end, 0, 0);
    System.arraycopy(header.toBytes(), 0, page, 0, Header.BYTES);
    file.write(0, page, 0, page.length);
    file.sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
