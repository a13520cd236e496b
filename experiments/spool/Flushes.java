import io.kestrel.codec.*;
import io.kestrel.store.*;
import io.kestrel.store.file.*;
import java.lang.foreign.*;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Proxy;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Four threads that never sleep write a node's log through the real stores, in steps of 0.5 ms or step=µs. The
 * ways take turns. Run it on four cores:
 *
 * <p>java -cp JARS Flushes.java FOLDER MB_A_SECOND_A_SHARD ROUNDS WAY...
 *
 * <p>A way is a list such as node,pace=1000,gap=1000,slice=100 with times in µs. In place of
 * node, "own" gives each shard a spool, and "none" is level 8. snap=13 adds snapshots, in MB/s,
 * with chunks=8 at once. "surge" has logs and snapshots pass the cache by; "cached" has the spool use it.
 * "bare" leaves the spool's receipt out, "twice" writes two copies in its place, and "dsync" lets each write sync itself.
 */
public class Flushes {
  static final int SHARDS = 4;
  static final long RUN = 1_500_000_000L;
  static final MethodHandle CALL = Linker.nativeLinker().downcallHandle(
      Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
      FunctionDescriptor.ofVoid(ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG));

  static void call(long number, long a, long b, long c) {
    try { CALL.invokeExact(number, a, b, c); } catch (Throwable e) { throw new AssertionError(e); }
  }

  static int option(String way, String name, int otherwise) {
    for (String part : way.split(",")) if (part.startsWith(name + "=")) return Integer.parseInt(part.substring(name.length() + 1));
    return otherwise;
  }

  public static void main(String[] args) throws Exception {
    Map<String, List<double[]>> results = new LinkedHashMap<>();
    for (int round = -1; round < Integer.parseInt(args[2]); round++) {
      for (String way : Arrays.copyOfRange(args, 3, args.length)) {
        double[] one = run(Files.createTempDirectory(Path.of(args[0]), "run"), Double.parseDouble(args[1]), way);
        if (round >= 0) results.computeIfAbsent(way, _ -> new ArrayList<>()).add(one);
      }
    }
    System.out.println("medians: % of a core for spool, log, snapshots; a record's wait in ms at p50, p90, p99; batches a second; % of a core that the four lost");
    results.forEach((way, all) -> {
      System.out.printf("%-46s", way);
      for (int i = 0; i < 8; i++) {
        int column = i;
        System.out.printf("%7.1f", all.stream().mapToDouble(r -> r[column]).sorted().toArray()[all.size() / 2]);
      }
      System.out.println();
    });
    System.exit(0);
  }

  static double[] run(Path root, double megabytes, String way) throws Exception {
    List<ExecutorService> pools = new ArrayList<>();
    List<Store> stores = new ArrayList<>();
    List<Queue<Runnable>> tasks = new ArrayList<>();
    Witness witness = (Witness) Proxy.newProxyInstance(Flushes.class.getClassLoader(), new Class<?>[] {Witness.class}, (_, _, _) -> 0L);
    for (int i = 0; i < SHARDS; i++) {
      tasks.add(new ConcurrentLinkedQueue<>());
      stores.add(new Store(new DiskFolder(root.resolve("s" + i)), witness, new Keyring(new byte[32], List.of()), new SplittableRandom(),
          thread("log", pools, 0, 0), thread("snapshot", pools, 0, 0), tasks.get(i)::add));
    }
    var groups = way.startsWith("node") ? List.of(stores) : way.startsWith("own") ? stores.stream().map(List::of).toList() : List.<List<Store>>of();
    for (List<Store> group : groups) {
      Path folder = root.resolve("spool" + pools.size());
      new Spool(folder(folder, way), group.size() * (4 << 20), new SplittableRandom(),
          thread("spool", pools, option(way, "pace", 0) * 1000L, option(way, "slice", 0) * 1000L)).open(group);
    }
    long begin = System.nanoTime() + 400_000_000, gap = option(way, "gap", 1000) * 1000L;
    List<Long> waits = Collections.synchronizedList(new ArrayList<>());
    long step = option(way, "step", 500) * 1000L;
    long[] lost = new long[SHARDS];
    int[] batches = new int[SHARDS];
    int[] cores = Arrays.stream(System.getenv("CORES").split("-")).mapToInt(Integer::parseInt).toArray();
    List<Thread> shards = new ArrayList<>();
    for (int i = 0; i < SHARDS; i++) {
      int shard = i;
      shards.add(Thread.ofPlatform().start(() -> {
        call(203, 0, 8, Arena.global().allocateFrom(ValueLayout.JAVA_LONG, 1L << cores[0] + shard).address());
        Store store = stores.get(shard);
        store.open((Replay) Proxy.newProxyInstance(Flushes.class.getClassLoader(), new Class<?>[] {Replay.class}, (_, _, _) -> false));
        store.raise(way.startsWith("none") ? Level.V8 : Level.V9);
        store.setSurging(way.contains("surge"));
        byte[] bytes = new byte[16 << 20];
        long[] sealed = {System.nanoTime()};
        long drained = 0, written = 0, first = sealed[0];
        int[] busy = {0, 0};
        Encoder chunk = new Encoder().putRaw(bytes, 0, 52_000);
        int snap = option(way, "snap", 0);
        SnapshotWriter snapshot = snap == 0 ? null : store.beginSnapshot(0, 0);
        for (long now = first; now < begin + RUN; now = System.nanoTime()) {
          for (Runnable task; (task = tasks.get(shard).poll()) != null; ) task.run();
          if (now - drained > 100_000_000) { drained = now; store.drain(); }
          if (busy[0] == 0 && (way.contains("beat") ? now / gap > sealed[0] / gap : now - sealed[0] >= gap)) {
            long from = sealed[0], to = sealed[0] = now;
            busy[0] = 1;
            store.append(bytes, (int) Math.min(bytes.length, (to - from) * megabytes / 1000), () -> {
              busy[0] = 0;
              if (to > begin) batches[shard]++;
              for (long at = from + 100_000; at < to && to > begin; at += 200_000) waits.add(System.nanoTime() - at);
            });
          }
          if (snapshot != null && busy[1] < 32 && written < (now - first) * snap / 1000) {
            int count = option(way, "chunks", 1);
            written += 52_000 * count;
            busy[1]++;
            snapshot.write(Collections.nCopies(count, chunk), () -> busy[1]--);
          }
          long end = now + ThreadLocalRandom.current().nextLong(step / 2, step * 3 / 2);
          for (long last = System.nanoTime(), at; last < end; last = at) {
            at = System.nanoTime();
            if (at - last > 3000 && last > begin) lost[shard] += at - last;
          }
        }
      }));
    }
    LockSupport.parkNanos(begin - System.nanoTime());
    double[] before = cpu();
    for (Thread shard : shards) shard.join();
    double[] after = cpu();
    Thread.sleep(50);
    for (ExecutorService pool : pools.reversed()) pool.close();
    new ProcessBuilder("rm", "-r", root.toString()).start().waitFor();
    Collections.sort(waits);
    int n = waits.size();
    return new double[] {after[0] - before[0], after[1] - before[1], after[2] - before[2],
        waits.get(n / 2) / 1e6, waits.get(n * 9 / 10) / 1e6, waits.get(n * 99 / 100) / 1e6, Arrays.stream(batches).sum() * 1e9 / RUN, Arrays.stream(lost).sum() * 100.0 / RUN};
  }

  static Folder folder(Path path, String way) throws Exception {
    var plain = new DiskFolder(path);
    return (Folder) Proxy.newProxyInstance(Flushes.class.getClassLoader(), new Class<?>[] {Folder.class}, (_, method, args) -> {
      if (!method.getName().equals("editPages")) return method.invoke(plain, args);
      String name = (String) args[0];
      if (name.startsWith("receipt") && (way.contains("bare") || way.contains("twice"))) return editor((_, _, _, _) -> {}, () -> {});
      if (way.contains("dsync")) {
        var channel = java.nio.channels.FileChannel.open(path.resolve(name), StandardOpenOption.WRITE, StandardOpenOption.DSYNC, com.sun.nio.file.ExtendedOpenOption.DIRECT);
        var pages = Arena.ofAuto().allocate(1 << 20, 4096).asByteBuffer();
        return editor((at, bytes, from, length) -> channel.write(pages.clear().put(bytes, from, length).flip(), at), () -> {});
      }
      Folder.Editor file = way.contains("cached") ? plain.edit(name) : plain.editPages(name);
      return !way.contains("twice") ? file : editor((at, bytes, from, length) -> {
        file.write(at, bytes, from, length);
        file.write(at + (17 << 20), bytes, from, length);
      }, file::sync);
    });
  }

  interface Write { void run(long at, byte[] bytes, int from, int length) throws java.io.IOException; }
  interface Sync { void run() throws java.io.IOException; }

  static Folder.Editor editor(Write write, Sync sync) {
    return new Folder.Editor() {
      public void write(long at, byte[] bytes, int from, int length) throws java.io.IOException { write.run(at, bytes, from, length); }
      public void sync() throws java.io.IOException { sync.run(); }
      public void close() {}
    };
  }

  static Executor thread(String name, List<ExecutorService> pools, long pace, long slice) {
    ExecutorService pool = Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
    pools.add(pool);
    pool.execute(() -> { // sched_setattr, with a short slice
      if (slice > 0) call(314, 0, Arena.global().allocateFrom(ValueLayout.JAVA_LONG, 48, 0, 0, slice, 0, 0).address(), 0);
    });
    return job -> pool.execute(() -> {
      long next = System.nanoTime() + pace;
      job.run();
      LockSupport.parkNanos(next - System.nanoTime());
    });
  }

  static double[] cpu() throws Exception {
    double[] sums = new double[3];
    for (Path task : Files.list(Path.of("/proc/self/task")).toList()) {
      try {
        int kind = List.of("spool", "log", "snapshot").indexOf(Files.readString(task.resolve("comm")).trim());
        if (kind >= 0) sums[kind] += Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ")[0]) * 100.0 / RUN;
      } catch (java.io.IOException ended) {}
    }
    return sums;
  }
}
