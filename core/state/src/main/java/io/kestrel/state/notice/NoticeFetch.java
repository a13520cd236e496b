package io.kestrel.state.notice;

import static io.kestrel.state.notice.NoticeTable.NONE;

import io.kestrel.state.entry.Settlement;
import io.kestrel.store.Lookahead;
import org.agrona.collections.LongArrayList;

/**
 * Brings the notices of a settlement into the processor's cache. Behind a relay, many a cancel gets
 * a row and a second copy, and each was last touched a round trip or a rest ago.
 */
final class NoticeFetch {
  private final NoticeTable table;
  private final LiveCopies copies;
  private final Lookahead lookahead;
  private final LongArrayList ids = new LongArrayList();

  NoticeFetch(NoticeTable table, LiveCopies copies, Lookahead lookahead) {
    this.table = table;
    this.copies = copies;
    this.lookahead = lookahead;
  }

  /**
   * Each step reads what the last has fetched. A plain copy nearly always ends without the table.
   */
  void forSettling(Settlement batch, long lastId) {
    ids.clear();
    for (int i = 0; i < batch.ends(); i++) {
      long id = batch.copyId(i, lastId);
      if (!copies.isPlain(id)) {
        ids.addLong(id);
      }
    }
    for (int i = 0; i < ids.size(); i++) {
      int row = copies.row(ids.getLong(i));
      if (row == LiveCopies.FRESH) {
        table.fresh.expectSlot(ids.getLong(i), lookahead);
      } else if (row != NONE) {
        table.expectRow(row, lookahead);
      }
    }
    lookahead.fetch();
    for (int i = 0; i < ids.size(); i++) {
      int row = copies.row(ids.getLong(i));
      if (row != NONE) {
        long imsi = row == LiveCopies.FRESH ? table.fresh.imsi(ids.getLong(i)) : table.imsi(row);
        table.expectBucket(imsi, lookahead);
        if (row != LiveCopies.FRESH && (copies.flags(ids.getLong(i)) & LiveCopies.FINAL) != 0) {
          table.expectEndOfDebt(row, lookahead);
        }
      }
    }
    for (int i = 0; i < batch.claims.size(); i++) {
      table.expectBucket(batch.claims.get(i).imsi(), lookahead);
    }
    lookahead.fetch();
  }
}
