package io.kestrel.state.notice;

/**
 * The way that a ULA or a notice takes, packed into a long: the site whose replica sends it, and
 * the route. A route is one Diameter connection through one link to its agent.
 */
public final class Carrier {
  /** In place of a route: any of them, or more than one. */
  public static final long ANY_ROUTE = 0;

  /** The bit of a route through a relay, which may change the order of messages. */
  public static final long RELAYED = 1;

  /** In place of a route: the MME has sent no ULR. Any route will do, and none keeps order. */
  public static final long NO_ULR = Long.MAX_VALUE >>> 2;

  private Carrier() {}

  public static long of(long route, int site) {
    return route << 2 | site;
  }

  public static long route(long carrier) {
    return carrier >>> 2;
  }

  public static int site(long carrier) {
    return (int) (carrier & 3);
  }

  /** Whether what is sent later by one carrier is sure to arrive behind what the other has sent. */
  static boolean keepOrder(long one, long other) {
    return one == other && route(one) != ANY_ROUTE && (route(one) & RELAYED) == 0;
  }
}
