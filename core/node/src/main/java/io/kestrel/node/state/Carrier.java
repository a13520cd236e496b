package io.kestrel.node.state;

/**
 * The way that a ULA takes, packed into a long: the site that answered, and the Diameter
 * connection. A notice that takes the same way cannot overtake it.
 */
public final class Carrier {
  /** In place of a connection: ULAs may be on their way through more than one. */
  public static final long SEVERAL = 0;

  private Carrier() {}

  static long of(long connection, int site) {
    return connection << 2 | site;
  }

  public static long connection(long carrier) {
    return carrier >>> 2;
  }

  public static int site(long carrier) {
    return (int) (carrier & 3);
  }
}
