package io.kestrel.store;

/** {@link Rows} as they were at one moment. */
abstract class View {
  Rows rows;

  View(Rows rows) {
    this.rows = rows;
  }

  /** The page is about to change. */
  abstract void preserve(int page);
}
