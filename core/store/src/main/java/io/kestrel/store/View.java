package io.kestrel.store;

/** {@link Rows} as they were at one moment. */
abstract class View {
  /** The page is about to change, or to be given back. */
  abstract void preserve(int page);
}
