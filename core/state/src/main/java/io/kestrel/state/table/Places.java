package io.kestrel.state.table;

import static io.kestrel.state.table.SubscriberTable.NO_ROW;

import io.kestrel.protocol.Digits;

/**
 * The order in which scans list a partition's IMSIs: the rows, and then the {@link Graves}. An IMSI
 * that has a grave is listed there, even when it has a row again. So it moves only once, and
 * forward, and a scan that takes many steps misses none.
 */
public final class Places {
  public static final int END = -1;

  private static final int FIRST_GRAVE = 1 << 30;

  private final SubscriberTable table;

  public Places(SubscriberTable table) {
    this.table = table;
  }

  /** The first place from this one on, or {@link #END}. */
  public int from(int place) {
    if (place < table.size()) {
      return place;
    }
    int grave = Math.max(0, place - FIRST_GRAVE);
    return grave < table.graves.size() ? FIRST_GRAVE + grave : END;
  }

  /** It is {@link #END} for an IMSI that has never had a row. */
  public int of(long imsi) {
    int grave = table.graves.find(imsi);
    return grave == Graves.NONE ? table.index.find(imsi) : FIRST_GRAVE + grave;
  }

  /** The first place that has this IMSI, or {@link #END}. It is slow, but needs no index. */
  public int search(long imsi) {
    int place = from(0);
    while (place != END && imsiAt(place) != imsi) {
      place = from(place + 1);
    }
    return place;
  }

  /** That of the row or the grave here, whether or not it is the one that is listed. */
  public long offsetAt(int place) {
    return place >= FIRST_GRAVE ? table.graves.offset(graveAt(place)) : table.offset(place);
  }

  /** The row that is listed here, or {@link SubscriberTable#NO_ROW}. */
  public int rowAt(int place) {
    if (place >= FIRST_GRAVE) {
      return table.index.find(imsiAt(place));
    }
    return table.vacant.get(place) || table.graves.find(imsiAt(place)) != Graves.NONE
        ? NO_ROW
        : place;
  }

  /** The grave that is listed here if no row is, or {@link Graves#NONE}. */
  public int graveAt(int place) {
    return place >= FIRST_GRAVE ? place - FIRST_GRAVE : Graves.NONE;
  }

  /** It is {@link Digits#NONE} for a vacant row. */
  public long imsiAt(int place) {
    if (place >= FIRST_GRAVE) {
      return table.graves.imsi(graveAt(place));
    }
    return table.vacant.get(place) ? Digits.NONE : table.imsi(place);
  }
}
