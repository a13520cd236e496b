package io.kestrel.state.eps;

import io.kestrel.codec.Decoder;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ServingNode;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Carrier;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.table.Catalogue;
import io.kestrel.state.table.ShardTables;
import io.kestrel.state.table.SparseTable;
import io.kestrel.store.Column;
import org.jspecify.annotations.Nullable;

/**
 * Where each phone of another HSS was last seen, so that this MME can be cancelled when the phone
 * registers here from another. It goes by IMSI, since a range is routed before it is imported. It
 * may be outdated, so no answer rests on it.
 */
final class LastMmes {
  // The kinds of its chunks.
  private static final int NAMES = 156;
  private static final int PHONES = 157;

  private static final Column MME = SparseTable.KEY.next(Catalogue.ID_BITS);
  private static final Column SITE = MME.next(2);
  private static final Column INDEX = SITE.next(44);
  private static final Column STAMP = INDEX.next(44);

  /**
   * One phone's place.
   *
   * @param site where the MME's last ULR came in
   * @param index the entry of that ULR
   * @param stamp the time of day of a routed ULR, or the roster of a {@linkplain LeftMmes parting}
   */
  record Place(Host mme, int site, long index, long stamp) {
    void cancel(long imsi, OwedNotices notices, Applying entry) {
      long carrier = Carrier.of(Carrier.ANY_ROUTE, site);
      long answerIndex = index > entry.quietIndex() ? index : 0;
      notices.owe(imsi, Owed.Kind.CANCEL, mme, carrier, answerIndex, Withdrawn.NOTHING);
    }

    boolean isAt(Host other) {
      return mme.key() == other.key();
    }
  }

  private final SparseTable phones;
  private final Catalogue<ServingNode> mmes;

  LastMmes(ShardTables tables, Catalogue<ServingNode> mmes) {
    this.mmes = mmes;
    phones = new SparseTable(STAMP, tables.memory);
  }

  boolean isEmpty() {
    return phones.rows.size() == 0;
  }

  @Nullable Place of(long imsi) {
    int id = isEmpty() ? Catalogue.NONE : (int) phones.get(imsi, MME);
    return id == Catalogue.NONE
        ? null
        : new Place(
            mmes.get(id).host(),
            (int) phones.get(imsi, SITE),
            phones.get(imsi, INDEX),
            phones.get(imsi, STAMP));
  }

  void put(long imsi, Place place) {
    remove(imsi);
    var named = new ServingNode(place.mme(), Digits.NONE);
    if (mmes.hasRoomFor(named)) {
      phones.put(imsi, MME, mmes.acquire(named));
      phones.put(imsi, SITE, place.site());
      phones.put(imsi, INDEX, place.index());
      phones.put(imsi, STAMP, place.stamp() & STAMP.max());
    }
  }

  void remove(long imsi) {
    mmes.release((int) phones.get(imsi, MME));
    phones.put(imsi, MME, Catalogue.NONE);
  }

  void forget(long hostKey) {
    for (int row = 0; row < phones.rows.size(); row++) {
      int id = (int) phones.rows.get(row, MME);
      if (id != Catalogue.NONE && mmes.get(id).host().key() == hostKey) {
        remove(phones.rows.get(row, SparseTable.KEY));
      }
    }
  }

  void save(Chunks chunks) {
    if (phones.rows.size() > 0) {
      chunks.add(NAMES, mmes::save);
      chunks.addRows(PHONES, phones.rows);
    }
  }

  boolean load(int kind, Decoder in) {
    if (kind == NAMES) {
      mmes.load(in, ServingNode::decode);
    } else if (kind == PHONES) {
      phones.load(in, MME, mmes);
    }
    return kind == NAMES || kind == PHONES;
  }

  long bytes() {
    return phones.bytes();
  }

  void close() {
    phones.close();
  }
}
