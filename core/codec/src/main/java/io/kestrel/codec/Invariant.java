package io.kestrel.codec;

/** Checks that stay on in production. A broken invariant stops the process. */
public final class Invariant {
  private Invariant() {}

  public static void check(boolean holds, String invariant) {
    if (!holds) {
      throw new IllegalStateException("broken invariant: " + invariant);
    }
  }
}
