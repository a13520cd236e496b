package io.kestrel.check;

/** How the 32 INDs are shared: site s has 10s to 10s + 9, and the last two are spare. */
final class Slices {
  static final int SITES = 3;
  private static final int INDS = 10;

  private Slices() {}

  static boolean isSpare(int ind) {
    return ind >= SITES * INDS;
  }

  static boolean isOfHlr(int ind) {
    return ind % (INDS / 2) == INDS / 2 - 1;
  }

  static int site(int ind) {
    return ind / INDS;
  }

  /** A bit for each of the five INDs that a site uses together with this one. */
  static int halfMask(int ind) {
    int half = INDS / 2;
    return (1 << half) - 1 << ind / half * half;
  }

  /** A bit for each IND of the site. */
  static int mask(int site) {
    return (1 << INDS) - 1 << site * INDS;
  }
}
