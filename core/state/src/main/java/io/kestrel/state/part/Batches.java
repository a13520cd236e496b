package io.kestrel.state.part;

import io.kestrel.codec.Encodable;
import java.util.ArrayList;
import java.util.List;

/** A list as it was at one moment, which is too long to be made in one step. */
public interface Batches<T extends Encodable> {
  /** There is at least one. */
  boolean hasNext();

  /** It may be empty. */
  List<T> next();

  /** Gives the rest up. One that has been read to its end has closed itself. */
  void close();

  default List<T> toList() {
    List<T> all = new ArrayList<>();
    while (hasNext()) {
      all.addAll(next());
    }
    return all;
  }
}
