package io.kestrel.protocol;

/** Hashes that are part of the disk and wire formats, and so never change. */
public final class Hashes {
  private Hashes() {}

  /** Spreads every input bit over the result, one to one (the SplitMix64 finaliser). */
  public static long mix(long value) {
    long z = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L;
    z = (z ^ z >>> 27) * 0x94d049bb133111ebL;
    return z ^ z >>> 31;
  }

  public static long of(byte[] bytes) {
    long hash = bytes.length;
    for (byte next : bytes) {
      hash = mix(hash + next);
    }
    return hash;
  }

  /** The key of a DiameterIdentity, which is compared without case. It is never 0. */
  public static long hostKey(String host) {
    long hash = 0;
    for (int i = 0; i < host.length(); i++) {
      char c = host.charAt(i);
      hash = mix(hash + (c >= 'A' && c <= 'Z' ? c + ('a' - 'A') : c));
    }
    return hash == 0 ? 1 : hash;
  }

  /**
   * Names a request and its retransmissions (RFC 6733 3). A peer that restarts may use an
   * End-to-End id again, but never a Session-Id (8.8).
   */
  public static long requestKey(long hostKey, int endToEndId, int sessionHash) {
    return mix(hostKey + endToEndId + ((long) sessionHash << Integer.SIZE));
  }

  /** The id from which {@link #requestKey} was made. */
  public static int endToEndId(long hostKey, long requestKey) {
    long z = (requestKey ^ requestKey >>> 31 ^ requestKey >>> 62) * 0x319642b2d24d8ec3L;
    z = (z ^ z >>> 27 ^ z >>> 54) * 0x96de1b173f119089L;
    return (int) ((z ^ z >>> 30 ^ z >>> 60) - hostKey);
  }
}
