import java.lang.reflect.*;
import java.net.*;
import java.nio.file.*;
import java.util.*;

/**
 * Runs AgentBench on several builds in one JVM and in turns of 50 steps, so that a host's swings hit
 * them alike. Arguments: AgentBench's in one word, the folder with its classes, and each build's folder of jars.
 */
public class InTurns {
  public static void main(String[] args) throws Exception {
    List<Object> benches = new ArrayList<>();
    for (int i = 2; i < args.length; i++) {
      List<URL> path = new ArrayList<>(List.of(Path.of(args[1]).toUri().toURL()));
      for (Path jar : Files.list(Path.of(args[i])).toList()) path.add(jar.toUri().toURL());
      var make = new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader()).loadClass("AgentBench").getDeclaredConstructor(String[].class);
      make.setAccessible(true);
      benches.add(make.newInstance((Object) args[0].split(" ")));
    }
    for (int round = -400; round < Integer.getInteger("rounds", 400); round++) {
      for (Object bench : benches) {
        Method step = bench.getClass().getDeclaredMethod("step");
        step.setAccessible(true);
        if (round == 0) Arrays.fill((long[]) field(bench, "nanos").get(bench), 0);
        if (round == 0) field(bench, "requests").set(bench, 0L);
        for (int i = 0; i < 50; i++) step.invoke(bench);
      }
    }
    for (int i = 0; i < benches.size(); i++) {
      long n = field(benches.get(i), "requests").getLong(benches.get(i));
      long[] t = (long[]) field(benches.get(i), "nanos").get(benches.get(i));
      System.out.printf("%s: %d ns a request: requests %d, replies and notices %d, CLAs %d, timers %d%n", args[i + 2], Arrays.stream(t).sum() / n, t[0] / n, t[1] / n, t[2] / n, t[3] / n);
    }
  }

  static Field field(Object bench, String name) throws Exception {
    Field field = bench.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
