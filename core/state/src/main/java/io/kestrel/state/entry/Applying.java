package io.kestrel.state.entry;

import io.kestrel.codec.Level;
import java.util.function.LongPredicate;

/**
 * The entry that a replica is applying. One object serves every entry of a partition, so no rule
 * may keep it. {@link EntryTimes} explains the times.
 */
public final class Applying {
  /** Tells whether a subscriber is set aside. */
  public LongPredicate setAside = _ -> false;

  private long index;
  private int site;

  /** The ordinal of the rules' level, which each ULR asks a dozen times. */
  private int level = Level.OLDEST.ordinal();

  long arrivalIndex;
  boolean stale;
  long retransmissionIndex;
  long quietIndex;
  long expiredIndex;
  int servingSites;

  /** Call it once {@link EntryTimes#read} has filled in the times. */
  public void begin(long entryIndex, int proposingSite, Level rules) {
    index = entryIndex;
    site = proposingSite;
    level = rules.ordinal();
  }

  public long index() {
    return index;
  }

  /** The site that took the request, or {@link Command#NO_SITE}. */
  public int site() {
    return site;
  }

  /**
   * Whether the rules that came with a level apply. An entry is always replayed by the rules under
   * which it was first applied.
   */
  public boolean since(Level first) {
    return level >= first.ordinal();
  }

  /** Whether a timer that runs in this entry must pass the subscriber by, since it may throw. */
  public boolean spares(long imsi) {
    return since(Level.V10) && setAside.test(imsi);
  }

  public long arrivalIndex() {
    return arrivalIndex;
  }

  public boolean stale() {
    return stale;
  }

  public long retransmissionIndex() {
    return retransmissionIndex;
  }

  public long quietIndex() {
    return quietIndex;
  }

  /** What came after this entry is recent, even to a request with a date of its own. */
  public long latelyIndex() {
    return Math.min(retransmissionIndex, quietIndex);
  }

  public long expiredIndex() {
    return expiredIndex;
  }

  public int servingSites() {
    return servingSites;
  }

  public boolean serves(int someSite) {
    return (servingSites & 1 << someSite) != 0;
  }

  /** The request may not undo what was done after this entry. */
  public long stragglerIndex() {
    return stale ? arrivalIndex : Long.MAX_VALUE;
  }

  /** Makes it stand for an earlier entry, whose request keeps its age. */
  public void standFor(Applying earlier, int proposingSite) {
    site = proposingSite;
    arrivalIndex = earlier.arrivalIndex;
    stale = earlier.stale;
    retransmissionIndex = earlier.retransmissionIndex;
    expiredIndex = earlier.expiredIndex;
  }

  /** From here on, the request may be as old as any retransmission. */
  public void ageAsRetransmission() {
    arrivalIndex = Math.min(arrivalIndex, retransmissionIndex);
    stale = true;
  }
}
