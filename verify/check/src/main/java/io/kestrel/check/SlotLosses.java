package io.kestrel.check;

/** Knows when restarts may have made a site forget which MME has an IND. */
public interface SlotLosses {
  /** Which of the INDs that MMEs hold the site may take for free. */
  enum Loss {
    NONE,
    /** Those of one disk, which an empty one replaced. It gives the others of their half first. */
    ONE_TABLE,
    ANY
  }

  /**
   * One restart never loses an assignment. More may, if it had not reached the disk before the
   * first, or if a disk was lost. A move is a restart that loses nothing.
   *
   * @param askedNanos when the MME asked for the vector that made the assignment
   * @param seqsSince how far the site's SEQ has moved since
   */
  Loss since(int subscriber, int site, long askedNanos, long seqsSince);
}
