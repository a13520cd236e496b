package io.kestrel.codec;

/**
 * Checks that stay on in production. A broken one stops the process, unless a {@link Bulkhead}
 * holds it.
 */
public final class Invariant {
  private Invariant() {}

  public static void check(boolean holds, String invariant) {
    if (!holds) {
      throw new IllegalStateException("broken invariant: " + invariant);
    }
  }
}
