package io.kestrel.node.procedure;

import io.kestrel.aka.Sqn;
import io.kestrel.protocol.Surcharge;
import io.kestrel.state.table.SubscriberTable;

/**
 * The SEQs on the spare IND, which bring up a card that is more than Δ behind. Their high bits
 * follow the card. Their low bits only rise, which makes each of them new.
 */
final class Walks {
  private static final long STRIDE = Sqn.DELTA / 4;

  /**
   * No backup has the counts of walks, and a waiver may set them back. So each lost life raises the
   * low bits, by its jump over this: 131,072 for a waiver, and at least twice that for a restore.
   */
  private static final long JUMP_SEQS_PER_WALK = 128;

  private Walks() {}

  /** The first of some SEQs that lie more than half of Δ above the card, and within Δ. */
  static long firstSeq(long cardSeq, Surcharge surcharge, int earlierWalks) {
    long life = surcharge.totalSeqs() / JUMP_SEQS_PER_WALK % (STRIDE - SubscriberTable.MAX_WALKS);
    return base(cardSeq) + life + earlierWalks;
  }

  /** Whether the card accepts every site's vectors, up to their bound, after this step. */
  static boolean isLastStep(long cardSeq, long boundSeq) {
    return boundSeq - base(cardSeq) <= Sqn.DELTA && boundSeq <= Sqn.MAX_SEQ;
  }

  static boolean hasRoomAbove(long cardSeq) {
    return base(cardSeq) <= Sqn.MAX_SEQ;
  }

  private static long base(long cardSeq) {
    return ((cardSeq + Sqn.DELTA / 2) / STRIDE + 1) * STRIDE;
  }
}
