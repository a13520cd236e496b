package io.kestrel.agent.app.ims.sh;

/**
 * Between Diameter's Time, which counts from 1900 and wraps in 2036 (RFC 6733 4.3.1), and seconds
 * since 1970.
 */
final class Times {
  private static final int START_OF_1970 = (int) 2_208_988_800L;

  private Times() {}

  static long secondsOf(int time) {
    return Integer.toUnsignedLong(time - START_OF_1970);
  }

  static int timeOf(long seconds) {
    return (int) seconds + START_OF_1970;
  }
}
