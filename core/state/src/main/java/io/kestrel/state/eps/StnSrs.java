package io.kestrel.state.eps;

import io.kestrel.protocol.Digits;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.table.ShardTables;
import io.kestrel.state.table.SparseTable;
import io.kestrel.state.tariff.Tariff;
import io.kestrel.state.tariff.Tariffs;
import io.kestrel.store.Column;

/** The STN-SRs that continuity servers have written (TS 23.237 6.1.2), by subscribers' rows. */
final class StnSrs {
  static final int CHUNK = 75;

  private static final Column NUMBER = SparseTable.KEY.next(Digits.BITS);
  private static final Column INDEX = NUMBER.next(44);

  final SparseTable table;

  private final Tariffs tariffs;

  StnSrs(ShardTables tables) {
    table = new SparseTable(INDEX, tables.memory);
    tariffs = tables.tariffs;
  }

  long of(int row) {
    return table.get(row, NUMBER);
  }

  long indexOf(int row) {
    return table.get(row, INDEX);
  }

  /** Returns whether that changes it. */
  boolean set(Applying entry, int row, long stnSr) {
    long before = of(row);
    if (before != Digits.NONE || stnSr != Digits.NONE) {
      table.put(row, NUMBER, stnSr);
      table.put(row, INDEX, entry.index());
    }
    return before != stnSr;
  }

  Tariff in(Tariff tariff, int row) {
    long stnSr = of(row);
    return stnSr == Digits.NONE ? tariff : tariffs.withStnSr(tariff, stnSr);
  }
}
