package io.kestrel.state.notice;

import static io.kestrel.state.notice.NoticeTable.NONE;

import io.kestrel.state.entry.Settlement;
import io.kestrel.store.Lookahead;

/**
 * Brings the notices of a settlement into the processor's cache. Behind a relay, many a cancel gets
 * a row and a second copy, and each was last touched a round trip or a rest ago.
 */
final class NoticeFetch {
  private final NoticeTable table;
  private final LiveCopies copies;
  private final Lookahead lookahead;

  NoticeFetch(NoticeTable table, LiveCopies copies, Lookahead lookahead) {
    this.table = table;
    this.copies = copies;
    this.lookahead = lookahead;
  }

  /** Each step reads what the last has fetched. */
  void forSettling(Settlement batch, long lastId) {
    for (int i = 0; i < batch.ends(); i++) {
      long id = batch.copyId(i, lastId);
      int row = rowToEnd(id);
      if (row == LiveCopies.FRESH) {
        table.fresh.expectSlot(id, lookahead);
      } else if (row != NONE) {
        table.expectRow(row, lookahead);
      }
    }
    lookahead.fetch();
    for (int i = 0; i < batch.ends(); i++) {
      long id = batch.copyId(i, lastId);
      int row = rowToEnd(id);
      if (row != NONE) {
        long imsi = row == LiveCopies.FRESH ? table.fresh.imsi(id) : table.imsi(row);
        table.expectBucket(imsi, lookahead);
      }
    }
    for (int i = 0; i < batch.claims.size(); i++) {
      table.expectBucket(batch.claims.get(i).imsi(), lookahead);
    }
    lookahead.fetch();
  }

  /** The final copy of a fresh cancel nearly always ends without the table. */
  private int rowToEnd(long id) {
    int row = copies.row(id);
    return row == LiveCopies.FRESH && copies.flags(id) == LiveCopies.FINAL ? NONE : row;
  }
}
