package io.kestrel.state.table;

import io.kestrel.store.Column;
import io.kestrel.store.KeyIndex;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;
import java.util.List;

/** The fields that few subscribers ever need, by the number of the subscriber's row. */
public final class Extras {
  private static final Column SUBSCRIBER = Column.at(0, Integer.SIZE);
  static final Column WALKS = SUBSCRIBER.next(16);
  private static final Column SECOND_WAITING = WALKS.next(Catalogue.ID_BITS);
  private static final Column THIRD_WAITING = SECOND_WAITING.next(Catalogue.ID_BITS);
  private static final Column FOURTH_WAITING = THIRD_WAITING.next(Catalogue.ID_BITS);

  /** The count's upper bits. Before format 6 they were spare, and 0. */
  static final Column MORE_WALKS = FOURTH_WAITING.next(6);

  private static final List<Column> WAITING =
      List.of(SECOND_WAITING, THIRD_WAITING, FOURTH_WAITING);

  public final Rows rows;
  public final KeyIndex index;

  Extras(Memory memory) {
    rows = new Rows(MORE_WALKS.end(), memory);
    index = new KeyIndex(rows, SUBSCRIBER, memory);
  }

  /** The column of a waiting SMS centre after the first. */
  static Column waiting(int place) {
    return WAITING.get(place - 1);
  }

  /** For a subscriber that has had a {@link #put}. */
  int get(int subscriber, Column column) {
    return (int) rows.get(index.find(subscriber), column);
  }

  void put(int subscriber, Column column, int value) {
    int row = index.find(subscriber);
    rows.put(row < 0 ? index.add(subscriber) : row, column, value);
  }
}
