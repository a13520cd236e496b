package io.kestrel.state.eps;

import io.kestrel.codec.Decoder;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Iccid;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.table.SparseTable;
import io.kestrel.store.Column;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The attributes that belong to one card, and so to no plan. They take no memory until used. */
final class Cards {
  // The kinds of its chunks.
  private static final int ICCIDS = 80;
  private static final int HOLDERS = 81;
  private static final int SUCCESSORS = 82;

  /** A card may have several IMSIs. So many of them in one partition can be found. */
  private static final int MAX_IMSIS = 8;

  private static final Column ROW_PLUS_1 = SparseTable.KEY.next(Integer.SIZE);
  private static final Column SUCCESSOR = SparseTable.KEY.next(Digits.BITS);

  // These two are by the subscriber's row.
  private final Rows iccids;
  private final SparseTable successors;

  /** From each of an ICCID's places to a row. It is a hint, which that row must confirm. */
  private final SparseTable holders;

  /** Whether a place among them is given up with its ICCID, as from level 9 on. */
  private final BooleanSupplier freesPlaces;

  Cards(Memory memory, BooleanSupplier freesPlaces) {
    this.freesPlaces = freesPlaces;
    iccids = new Rows(Long.BYTES, memory);
    holders = new SparseTable(ROW_PLUS_1, memory);
    successors = new SparseTable(SUCCESSOR, memory);
  }

  Attributes addTo(Attributes ofPlan, int row) {
    long successor = successor(row);
    return iccid(row) == Iccid.NONE && successor == Digits.NONE
        ? ofPlan
        : ofPlan
            .with(Attribute.ICCID, Iccid.unpack(iccid(row)))
            .with(Attribute.SWAPPED_TO, Digits.unpack(successor));
  }

  IntStream rowsThatNameAnother() {
    return IntStream.range(0, successors.rows.size())
        .filter(at -> successors.rows.get(at, SUCCESSOR) != Digits.NONE)
        .map(at -> (int) successors.rows.get(at, SparseTable.KEY));
  }

  long successor(int row) {
    return successors.get(row, SUCCESSOR);
  }

  void write(int row, Attributes attributes) {
    successors.put(row, SUCCESSOR, Digits.pack(attributes.text(Attribute.SWAPPED_TO)));
    long iccid = Iccid.pack(attributes.text(Attribute.ICCID));
    if (iccid == iccid(row)) {
      return;
    }
    if (freesPlaces.getAsBoolean()) {
      placesOf(iccid(row)).filter(place -> holder(place) == row).forEach(holders::remove);
    }
    placesOf(iccid)
        .filter(place -> iccid(holder(place)) != iccid)
        .findFirst()
        .ifPresent(free -> holders.put(free, ROW_PLUS_1, row + 1));
    iccids.growTo(row + 1);
    iccids.putLong(row, 0, iccid);
  }

  /** Its ICCID went with the deletion. */
  void vacate(int row) {
    successors.remove(row);
  }

  IntStream rowsWith(long iccid) {
    return placesOf(iccid).mapToInt(this::holder).filter(row -> iccid(row) == iccid).distinct();
  }

  void save(Chunks chunks) {
    chunks.addRows(ICCIDS, iccids);
    chunks.addRows(HOLDERS, holders.rows);
    chunks.addRows(SUCCESSORS, successors.rows);
  }

  boolean load(int kind, Decoder in) {
    switch (kind) {
      case ICCIDS -> iccids.load(in);
      case HOLDERS -> holders.load(in);
      case SUCCESSORS -> successors.load(in);
      default -> {
        return false;
      }
    }
    return true;
  }

  long bytes() {
    return (long) iccids.size() * Long.BYTES + holders.bytes() + successors.bytes();
  }

  void close() {
    iccids.close();
    holders.close();
    successors.close();
  }

  private static LongStream placesOf(long iccid) {
    return LongStream.iterate(iccid, Hashes::mix).limit(iccid == Iccid.NONE ? 0 : MAX_IMSIS);
  }

  private int holder(long place) {
    return (int) holders.get(place, ROW_PLUS_1) - 1;
  }

  private long iccid(int row) {
    return row >= 0 && row < iccids.size() ? iccids.getLong(row, 0) : Iccid.NONE;
  }
}
