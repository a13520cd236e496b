package io.kestrel.raft;

import java.util.function.Consumer;

/**
 * Keeps apart two clusters that were founded under the same keys. Each founding has a random id in
 * the upper bits of all its terms, so every disk and every message bears it. Term 0 belongs to no
 * founding, and a cluster founded before release 0.4.0 has id 0.
 */
final class Founding {
  private static final int COUNT_BITS = 40;
  private static final long IDS = 1L << (Long.SIZE - 1 - COUNT_BITS);

  private final Environment env;
  private final HardState hardState;
  private final Peers peers;

  /** A bit for each site whose last message was of another founding. */
  private int foreignSites;

  Founding(Environment env, HardState hardState, Peers peers) {
    this.env = env;
    this.hardState = hardState;
    this.peers = peers;
  }

  static boolean areApart(long term, long other) {
    return term != 0 && other != 0 && idOf(term) != idOf(other);
  }

  static long idOf(long term) {
    return term >>> COUNT_BITS;
  }

  boolean hasId() {
    return hardState.term() != 0;
  }

  /** Only the first site in line draws, and only once, since two ids could never be joined. */
  void drawId() {
    if (!hasId()
        && peers.sites.stream()
            .allMatch(
                site -> peers.rank(site) > peers.rank(peers.self) || hardState.isWaived(site))) {
      env.onFounding();
      hardState.vote(env.random().nextLong(1, IDS) << COUNT_BITS, HardState.NOBODY);
    }
  }

  /** Returns whether a message may be read. The odd one out of the three sites stops. */
  boolean admits(Envelope envelope, Consumer<Envelope> sender) {
    int site = envelope.from();
    if (!areApart(envelope.term(), hardState.term())) {
      foreignSites &= ~(1 << site);
      return true;
    }
    foreignSites |= 1 << site;
    if (!(envelope.message() instanceof Message.Outdated)) {
      peers.reply(site, new Message.Outdated(), sender);
    }
    if (Integer.bitCount(foreignSites) == peers.sites.size()) {
      env.onForeign();
    }
    return false;
  }
}
