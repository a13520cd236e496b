package io.kestrel.state.notice;

import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.store.Lookahead;

/**
 * The cancels to which nothing has happened since a ULR made them owed and authorised their first
 * copy. Nearly all end by that copy's answer, so they lie in a ring beside the {@link LiveCopies},
 * by the same ids, and take no row of the {@link NoticeTable}. That table moves one in as soon as
 * anything looks for its subscriber's notices, so no rule knows of the difference.
 *
 * <pre>
 * a slot:  0 IMSI   1 carrier of the MME's last ULA   2 answer index   3 earlier id, purged
 * </pre>
 *
 * <p>Slots of one hash are chained from the newest back. A chain ends at the first id that is older
 * than every live copy, so the end of a cancel writes nothing here.
 */
final class FreshCancels {
  static final long NO_ID = 0;

  private static final int IMSI = 0;
  private static final int CARRIER = 1;
  private static final int ANSWER_INDEX = 2;
  private static final int EARLIER_AND_PURGED = 3;
  private static final int WORDS = 4;
  private static final int SLOTS_A_CHAIN = 2;

  private final LiveCopies copies;
  private long[] words = {};
  private Host[] targets = {};

  /** The newest id of each chain. */
  private long[] chains = new long[1];

  private int slots;
  private int chainMask;

  /** The last IMSI that was known to have none. A ULR's rules ask several times. */
  private long imsiWithout = NoticeTable.NOBODY;

  FreshCancels(LiveCopies copies) {
    this.copies = copies;
  }

  /** Call it once the id's copy is live. */
  void add(long id, long imsi, Host mme, long carrier, long answerIndex, boolean purged) {
    if (slots != copies.slots()) {
      resize(id);
    }
    imsiWithout = NoticeTable.NOBODY;
    int at = at(id);
    words[at + IMSI] = imsi;
    words[at + CARRIER] = carrier;
    words[at + ANSWER_INDEX] = answerIndex;
    targets[at / WORDS] = mme;
    link(id, purged);
  }

  /**
   * The id of the subscriber's fresh cancel, or {@link #NO_ID}. Its next ULR moves that in, so it
   * has one at most.
   */
  long find(long imsi) {
    if (imsi != imsiWithout && copies.freshCount() > 0) {
      for (long id = chains[chainOf(imsi)]; id >= copies.firstId(); id = earlier(id)) {
        if (imsi(id) == imsi && copies.isFresh(id)) {
          return id;
        }
      }
    }
    imsiWithout = imsi;
    return NO_ID;
  }

  void noteNone(long imsi) {
    imsiWithout = imsi;
  }

  void expectSlot(long id, Lookahead lookahead) {
    lookahead.add(words, at(id));
  }

  void expect(long imsi, Lookahead lookahead) {
    if (copies.freshCount() > 0) {
      lookahead.add(chains, chainOf(imsi));
    }
  }

  /** The cancel as its row would have it. */
  Owed read(long id) {
    int at = at(id);
    return new Owed(
        id,
        imsi(id),
        Owed.Kind.CANCEL,
        targets[at / WORDS],
        words[at + CARRIER],
        words[at + ANSWER_INDEX],
        false,
        isPurged(id) ? Owed.PURGED : Withdrawn.NOTHING,
        NoticeTable.NO_TOPIC);
  }

  long imsi(long id) {
    return words[at(id) + IMSI];
  }

  private boolean isPurged(long id) {
    return (words[at(id) + EARLIER_AND_PURGED] & 1) != 0;
  }

  private long earlier(long id) {
    return words[at(id) + EARLIER_AND_PURGED] >>> 1;
  }

  private void link(long id, boolean purged) {
    int chain = chainOf(imsi(id));
    words[at(id) + EARLIER_AND_PURGED] = chains[chain] << 1 | (purged ? 1 : 0);
    chains[chain] = id;
  }

  private void resize(long endId) {
    long[] formerWords = words;
    Host[] formerTargets = targets;
    int formerMask = slots - 1;
    slots = copies.slots();
    words = new long[slots * WORDS];
    targets = new Host[slots];
    chains = new long[slots / SLOTS_A_CHAIN];
    chainMask = chains.length - 1;
    for (long id = copies.firstId(); id < endId; id++) {
      if (copies.isFresh(id)) {
        int former = (int) id & formerMask;
        System.arraycopy(formerWords, former * WORDS, words, at(id), WORDS);
        targets[at(id) / WORDS] = formerTargets[former];
        link(id, isPurged(id));
      }
    }
  }

  private int chainOf(long imsi) {
    return (int) Hashes.mix(imsi) & chainMask;
  }

  private int at(long id) {
    return ((int) id & slots - 1) * WORDS;
  }
}
