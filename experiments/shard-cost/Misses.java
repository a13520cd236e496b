import java.util.SplittableRandom;

/** What a cache line costs: one after another, many at once, and in runs of neighbours. */
public final class Misses {
  static final int LINE = 16;

  public static void main(String[] args) {
    var random = new SplittableRandom(1);
    for (int mib : new int[] {4, 4, 256}) {
      int lines = mib << 14;
      int[] memory = new int[lines * LINE];
      int[] order = new int[lines];
      for (int i = 0; i < lines; i++) {
        int other = random.nextInt(i + 1);
        order[i] = order[other];
        order[other] = i * LINE;
      }
      for (int i = 0; i < lines; i++) {
        memory[order[i]] = order[(i + 1) % lines];
      }
      int count = 1 << 22;
      long begun = System.nanoTime();
      int at = 0;
      for (int i = 0; i < count; i++) {
        at = memory[at];
      }
      long chased = System.nanoTime();
      for (int i = 0; i < count; i++) {
        at += memory[order[i & lines - 1]];
      }
      long overlapped = System.nanoTime();
      for (int i = 0; i < count; i++) {
        at += memory[order[i >> 5 & lines - 1] + (i & 31) * LINE & memory.length - 1];
      }
      System.out.printf(
          "%d MiB: dependent %.1f ns, independent %.1f, runs of 32 %.1f (%d)%n",
          mib,
          (double) (chased - begun) / count,
          (double) (overlapped - chased) / count,
          (double) (System.nanoTime() - overlapped) / count,
          at & 1);
    }
  }
}
