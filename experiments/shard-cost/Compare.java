import java.net.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.spi.ToolProvider;

/**
 * Runs {@code ShardCost} for several builds on one thread, a tenth of a second each in turn. The
 * cost of a cache miss changes severalfold with the host's other tenants, so runs in processes of
 * their own cannot be compared.
 */
public final class Compare {
  static final int ROUNDS = Integer.getInteger("rounds", 60);

  static Class<?> load(String source, String variant) throws Exception {
    String[] words = variant.split(",");
    List<String> jars = Files.list(Path.of(words[0])).map(Path::toString).toList();
    Path classes = Files.createTempDirectory("shard-cost");
    String[] options = {"-cp", String.join(":", jars), "-d", classes.toString(), source};
    ToolProvider.findFirst("javac").orElseThrow().run(System.out, System.err, options);
    List<URL> urls = new ArrayList<>(List.of(classes.toUri().toURL()));
    for (String jar : jars) {
      urls.add(Path.of(jar).toUri().toURL());
    }
    Files.walk(classes).forEach(path -> path.toFile().deleteOnExit());
    var before = (Properties) System.getProperties().clone();
    for (int i = 1; i < words.length; i++) {
      System.setProperty(words[i].split("=")[0], words[i].split("=")[1]);
    }
    var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    Class<?> rig = Class.forName("ShardCost", true, loader);
    Class.forName("io.kestrel.node.Shard", true, loader); // A trial may read its switches there.
    System.setProperties(before);
    return rig;
  }

  public static void main(String[] args) throws Exception {
    List<Class<?>> rigs = new ArrayList<>();
    List<Future<?>> prepared = new ArrayList<>();
    try (var threads = Executors.newCachedThreadPool()) {
      for (int i = 1; i < args.length; i++) {
        Class<?> rig = load(args[0], args[i]);
        rigs.add(rig);
        prepared.add(threads.submit(() -> rig.getMethod("prepare").invoke(null)));
      }
    }
    for (Future<?> one : prepared) {
      one.get();
    }
    System.err.println("measuring");
    long[][] sums = new long[rigs.size()][6];
    double[][] ratios = new double[rigs.size()][ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
      double firstNanos = 0;
      for (int i = 0; i < rigs.size(); i++) {
        long[] figures = (long[]) rigs.get(i).getMethod("measure").invoke(null);
        firstNanos = i == 0 ? figures[0] : firstNanos;
        ratios[i][round] = figures[0] / firstNanos;
        long[] sum = sums[i];
        Arrays.setAll(sum, at -> sum[at] + figures[at]);
        if (Boolean.getBoolean("verbose")) {
          System.out.print(figures[0] / figures[1] + (i == rigs.size() - 1 ? " | " : " "));
        }
      }
    }
    for (int i = 0; i < rigs.size(); i++) {
      long[] sum = sums[i];
      double requests = Math.max(1, sum[1]);
      Arrays.sort(ratios[i]);
      System.out.printf(
          "%s: ratio=%.3f (quartiles %.2f %.2f) ns=%.0f core=%.1f%% garbage=%.0f link=%.0f"
              + " cancels=%.2f refused=%d%n",
          args[i + 1],
          ratios[i][ROUNDS / 2],
          ratios[i][ROUNDS / 4],
          ratios[i][ROUNDS * 3 / 4],
          sum[0] / requests,
          sum[0] / (ROUNDS * 2e6),
          sum[2] / requests,
          sum[3] / requests,
          sum[4] / requests,
          sum[5] / ROUNDS);
    }
  }
}
