package io.kestrel.admin.provision;

import java.io.IOException;
import java.io.InputStream;

/** Cuts a stream into lines, in a buffer of fixed size. */
final class Lines {
  static final int MAX_LINE_BYTES = 256 * 1024;

  interface Listener {
    void onLine(long number, byte[] bytes, int offset, int length);

    void onTooLong(long number);
  }

  private Lines() {}

  /**
   * Blank lines are counted, but not passed on.
   *
   * @param afterWait runs after each read, which can take any time
   */
  static void read(InputStream in, Runnable afterWait, Listener listener) throws IOException {
    byte[] buffer = new byte[MAX_LINE_BYTES];
    long number = 1;
    boolean tooLong = false;
    int end = 0;
    for (boolean more = true; more; ) {
      int scanned = end;
      int count = in.read(buffer, end, buffer.length - end);
      afterWait.run();
      more = count >= 0;
      if (more) {
        end += count;
      } else {
        buffer[end++] = '\n';
      }
      int start = 0;
      for (int i = scanned; i < end; i++) {
        if (buffer[i] == '\n') {
          if (tooLong) {
            listener.onTooLong(number);
          } else if (!isBlank(buffer, start, i)) {
            listener.onLine(number, buffer, start, i - start);
          }
          tooLong = false;
          number++;
          start = i + 1;
        }
      }
      end -= start;
      System.arraycopy(buffer, start, buffer, 0, end);
      if (end == buffer.length) {
        tooLong = true;
        end = 0;
      }
    }
  }

  private static boolean isBlank(byte[] bytes, int from, int to) {
    for (int i = from; i < to; i++) {
      if (!Character.isWhitespace(bytes[i])) {
        return false;
      }
    }
    return true;
  }
}
