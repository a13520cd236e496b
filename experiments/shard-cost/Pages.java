import java.util.SplittableRandom;

/**
 * Whether a huge page is one entry of the TLB, which in a guest depends on the host's pages too.
 * Run it with {@code -XX:+UseParallelGC -Xms4g -Xmn500m -XX:+AlwaysPreTouch}, with and without
 * {@code -XX:+UseTransparentHugePages}. See journal/flat-misses.md.
 */
public final class Pages {
  static final int LINE = 16;
  static final int PAGE = 64 * LINE;
  static final int COUNT = 1 << 21;
  static final int[] memory = new int[1 << 29];
  static final SplittableRandom random = new SplittableRandom(1);
  static int sink;

  /** A chain through 8,192 lines, which fit the second-level cache, so many to a 4 KiB page. */
  static double chase(int linesAPage) {
    int[] order = new int[8192];
    for (int i = 0; i < order.length; i++) {
      int other = random.nextInt(i + 1);
      order[i] = order[other];
      order[other] = i / linesAPage * PAGE + (linesAPage == 1 ? random.nextInt(64) : i % 64) * LINE;
    }
    for (int i = 0; i < order.length; i++) {
      memory[order[i]] = order[(i + 1) % order.length];
    }
    long begun = System.nanoTime();
    int at = order[0];
    for (int i = 0; i < COUNT; i++) {
      at = memory[at];
    }
    sink += at;
    return (System.nanoTime() - begun) / (double) COUNT;
  }

  /** Batches of random places in 2 GiB, each with so many lines of one page. */
  static double batches(int places, int lines) {
    int[] at = new int[places * lines];
    long nanos = 0;
    int rounds = COUNT / 8 / places;
    for (int round = 0; round < rounds; round++) {
      for (int i = 0; i < at.length; i++) {
        int place = random.nextInt(memory.length / PAGE) * PAGE + random.nextInt(60) * LINE;
        at[i] = i % lines == 0 ? place : at[i - 1] + LINE;
      }
      nanos -= System.nanoTime();
      int sum = 0;
      for (int place : at) {
        sum += memory[place];
      }
      sink += sum;
      nanos += System.nanoTime();
    }
    return nanos / (double) (rounds * places);
  }

  public static void main(String[] args) {
    for (int round = 0; round < 3; round++) {
      System.out.printf("a cached line: %.1f ns close, %.1f a page apart%n", chase(64), chase(1));
      for (int places : new int[] {1, 8, 24, 64, 256}) {
        System.out.printf(
            "  %d places at once: %.0f, %.0f, %.0f ns a place of 1, 2, 3 lines%n",
            places, batches(places, 1), batches(places, 2), batches(places, 3));
      }
    }
  }
}
