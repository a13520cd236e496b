package io.kestrel.state.table;

/**
 * The nodes of one site that may be giving vectors on each half of its INDs: two sets of 32 bits in
 * a long. Ids that are 32 apart share a bit, which at worst keeps a half taken for too long.
 */
public final class Issuers {
  /** No lane has said so yet, as before level 7. */
  public static final long UNKNOWN = 0;

  private Issuers() {}

  /** The set of one node. */
  public static int node(int id) {
    return 1 << id % Integer.SIZE;
  }

  /** The nodes on the half that this count of restarts selects. */
  public static int on(int restarts, long issuers) {
    return (int) (issuers >>> shift(restarts));
  }

  public static long with(int nodes, int restarts, long issuers) {
    return issuers | Integer.toUnsignedLong(nodes) << shift(restarts);
  }

  /** Takes all other nodes off both halves. */
  public static long only(int nodes, long issuers) {
    return issuers & with(nodes, 0, with(nodes, 1, 0));
  }

  private static int shift(int restarts) {
    return restarts % 2 * Integer.SIZE;
  }
}
