package io.kestrel.state.serving;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.table.ServingTable;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;

/** What each subscriber's node of one kind was last told, or is owed. */
final class Knowledge {
  /** One for each kind of node. */
  private static final int FIRST_CHUNK = 186;

  /** Before level 10, only these bits could be vital while the others were not. */
  static final long HIGH_BITS = -1L << 28;

  /** The {@link Digest#whole} of no subscription, since those are odd. */
  private static final long SPOILED = 2;

  /**
   * Sums up every byte that a node is told, in its order.
   *
   * @param vital the part that may need a new registration
   */
  record Digest(long vital, long whole) {
    /** Of a node that is told nothing, or that was last told before level 10. */
    static final Digest NONE = new Digest(0, 0);

    static Digest of(long vital, Encodable whole) {
      return new Digest(
          vital, Hashes.of(Encoder.bytesOf(out -> out.putLong(vital).put(whole))) | 1);
    }
  }

  /** What has changed since. */
  enum News {
    NONE,
    PUSHED,
    VITAL
  }

  private final ServingTable table;
  private final NodeRules rules;

  /** By the table's places. */
  private final Rows digests;

  Knowledge(ServingTable table, NodeRules rules, Memory memory) {
    this.table = table;
    this.rules = rules;
    digests = new Rows(2 * Long.BYTES, memory);
  }

  News news(int row, NodeRegistration node) {
    Digest before = of(row);
    if (before.equals(Digest.NONE)) {
      long bits = table.news(row, rules.earlierKnowledge(row, node));
      return newsOf(bits != 0, (bits & rules.earlierVitalBits(node)) == 0);
    }
    Digest now = rules.knowledge(row, node);
    return newsOf(!now.equals(before), rules.takesPush(node, before, now));
  }

  /** The node needs no word of the subscriber as it is now. */
  void noteTold(Applying entry, int row, NodeRegistration node) {
    if (entry.since(Level.V10)) {
      put(row, rules.knowledge(row, node));
    } else {
      table.noteKnown(row, rules.earlierKnowledge(row, node));
    }
  }

  /** For a node that has no news. Its earlier fingerprint gives way to a digest. */
  void renew(Applying entry, int row, NodeRegistration node) {
    if (entry.since(Level.V10) && of(row).equals(Digest.NONE)) {
      noteTold(entry, row, node);
    }
  }

  /** The node may have missed any change that a push can tell. */
  void spoil(Applying entry, int row) {
    Digest known = of(row);
    if (!known.equals(Digest.NONE)) {
      put(row, new Digest(known.vital, SPOILED));
    } else if (entry.since(Level.V10)) {
      table.noteKnown(row, table.news(row, 0) & HIGH_BITS);
    } else {
      table.noteKnown(row, table.news(row, 1));
    }
  }

  void save(Chunks chunks) {
    if (digests.size() > 0) {
      chunks.addRows(FIRST_CHUNK + table.kind.ordinal(), digests);
    }
  }

  boolean load(int chunk, Decoder in) {
    boolean ours = chunk == FIRST_CHUNK + table.kind.ordinal();
    if (ours) {
      digests.load(in);
    }
    return ours;
  }

  long bytes() {
    return 2L * Long.BYTES * digests.size();
  }

  void close() {
    digests.close();
  }

  private static News newsOf(boolean differs, boolean takesPush) {
    if (!differs) {
      return News.NONE;
    }
    return takesPush ? News.PUSHED : News.VITAL;
  }

  private Digest of(int row) {
    int place = table.placeOf(row);
    return place < digests.size()
        ? new Digest(digests.getLong(place, 0), digests.getLong(place, Long.BYTES))
        : Digest.NONE;
  }

  private void put(int row, Digest digest) {
    if (!digest.equals(of(row))) {
      int place = table.placeOf(row);
      digests.growTo(place + 1);
      digests.putLong(place, 0, digest.vital);
      digests.putLong(place, Long.BYTES, digest.whole);
    }
  }
}
