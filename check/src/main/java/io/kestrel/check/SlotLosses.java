package io.kestrel.check;

/** Knows when restarts may have made a site forget which MME has an IND. */
public interface SlotLosses {
  /**
   * One restart never loses an assignment. More may, if it had not reached the disk before the
   * first, or if a disk was lost.
   *
   * @param askedNanos when the MME asked for the vector that made the assignment
   * @param seqsSince how far the site's SEQ has moved since
   */
  boolean mayHaveForgotten(int subscriber, int site, long askedNanos, long seqsSince);
}
