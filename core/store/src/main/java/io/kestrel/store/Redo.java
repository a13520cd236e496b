package io.kestrel.store;

import io.kestrel.codec.Level;
import io.kestrel.store.SpoolReader.Piece;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finishes the drains of a run that has ended, so that a shard's folder needs no spool. It writes
 * only bytes that the run would have written, so it can be cut short and repeated.
 */
final class Redo {
  private Redo() {}

  /** Returns whether the folder now has all that the spool may have held for it. */
  static boolean run(Folder folder, SpoolReader spool, int shard) throws IOException {
    // Without a receipt the folder is empty, or its scan finds it damaged.
    Header receipt = find(folder, Receipt.NAME);
    if (receipt == null) {
      return spool.pieces(shard).isEmpty();
    }
    List<Piece> owed =
        spool.pieces(shard).stream().filter(piece -> piece.batch() > receipt.position()).toList();
    if (owed.isEmpty() && receipt.id() == 0) {
      return true;
    }
    Map<Long, List<Piece>> bySegment =
        owed.stream()
            .collect(Collectors.groupingBy(Piece::sequence, TreeMap::new, Collectors.toList()));
    boolean written = true;
    for (List<Piece> pieces : bySegment.values()) {
      written &= writeBack(folder, pieces);
    }
    // A receipt that still names a spool tells the scan that a part of it was lost.
    if (receipt.id() == 0 || spool.has(receipt)) {
      long synced = owed.isEmpty() ? receipt.position() : owed.getLast().batch();
      try (var next = new Receipt(folder)) {
        next.write(Level.of(receipt.version()), synced, null);
      }
      return written;
    }
    return false;
  }

  /** A segment that is missing, or is another, leaves the log short of its receipt. */
  private static boolean writeBack(Folder folder, List<Piece> pieces) throws IOException {
    String name = Kind.SEGMENT.fileName(pieces.getFirst().sequence());
    Header segment = find(folder, name);
    if (segment != null && segment.id() == pieces.getFirst().segmentId()) {
      try (Folder.Editor file = folder.edit(name)) {
        for (Piece piece : pieces) {
          file.write(piece.offset(), piece.frames(), 0, piece.frames().length);
        }
        file.sync();
      }
      return true;
    }
    return false;
  }

  private static @Nullable Header find(Folder folder, String name) throws IOException {
    try {
      return folder.list().contains(name) ? Header.read(folder, name) : null;
    } catch (DamagedException e) {
      return null;
    }
  }
}
