package io.kestrel.interop.rig;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import io.kestrel.config.setup.FileTrees;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/**
 * An emulated machine with Debian's kernel, which has SCTP. It has no network device, and sees this
 * machine's files but cannot change them.
 */
public final class Guest {
  public static final boolean INSIDE = Boolean.getBoolean("hss.guest");

  private static final Path IMAGE = Path.of("guest/image").toAbsolutePath();
  private static final int LIMIT_MINUTES = 40;
  private static final int MOST_CORES = 8;

  /**
   * Emulation is some 25 times slower than this machine, too slow for the product's timers. A
   * kernel that is told of a 30 GHz processor runs its clock about ten times slower too.
   */
  private static final String SLOW_CLOCK = "tsc_early_khz=30000000 tsc=reliable clocksource=tsc";

  private Guest() {}

  public static boolean isBuilt() {
    return Files.exists(IMAGE.resolve("vmlinuz"));
  }

  /** Boots, and fails unless every test of the class runs and passes there. */
  public static void run(Class<?> tests) throws IOException, InterruptedException {
    Path work = TestLab.FOLDER.resolve(tests.getSimpleName());
    FileTrees.delete(work);
    Files.writeString(Files.createDirectories(work).resolve("command"), script(tests));
    Process qemu =
        new ProcessBuilder(qemu(work))
            .redirectErrorStream(true)
            .redirectOutput(work.resolve("console").toFile())
            .start();
    try {
      assertThat(qemu.waitFor(LIMIT_MINUTES, TimeUnit.MINUTES)).as("the guest ended").isTrue();
    } finally {
      qemu.destroyForcibly();
    }
    assertThat(work.resolve("status")).as(Files.readString(work.resolve("console"))).exists();
    String output = Files.readString(work.resolve("output"));
    assertThat(work.resolve("status")).as(output).hasContent("0");
    System.out.print(output);
  }

  /** Has the guest drop all packets for an address of its loopback, until this is closed. */
  public static AutoCloseable cut(String address) throws IOException, InterruptedException {
    assertThat(INSIDE).as("this is the guest").isTrue();
    Program.run("busybox ip route add blackhole " + address + " table local");
    return () -> Program.run("busybox ip route del blackhole " + address + " table local");
  }

  /** The guest's side of {@link #run}. */
  public static void main(String[] args) {
    var listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request().selectors(selectClass(args[0])).build(),
            listener);
    TestExecutionSummary summary = listener.getSummary();
    summary.printFailuresTo(new PrintWriter(System.out, true, System.out.charset()), 25);
    long passed = summary.getTestsSucceededCount();
    System.out.printf("In the guest, %d of %d passed%n", passed, summary.getTestsFoundCount());
    boolean all = passed > 0 && passed == summary.getTestsFoundCount();
    System.exit(all && summary.getTotalFailureCount() == 0 ? 0 : 1);
  }

  /** It keeps a copy of the logs outside, for whoever has a failure to explain. */
  private static String script(Class<?> tests) {
    String arguments =
        Stream.of(
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "--add-exports=java.base/sun.nio.ch=ALL-UNNAMED",
                "--enable-native-access=ALL-UNNAMED",
                "-Dhss.guest=true",
                "-Dhss.launcher=" + System.getProperty("hss.launcher"),
                "-cp",
                System.getProperty("java.class.path"),
                Guest.class.getName(),
                tests.getName())
            .map(Guest::quoted)
            .collect(joining(" "));
    return """
    export PATH=%s HOME=/dev/shm TMPDIR=/dev/shm
    export HSS_JAVA_OPTS="-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:-UsePerfData -Xms64m \
    -XX:+UnlockDiagnosticVMOptions -XX:-BytecodeVerificationRemote -XX:-AlwaysPreTouch \
    -Dhss.warmUpMillis=0 -Djava.io.tmpdir=/dev/shm"
    cd && ln -s %s src
    while sleep 1; do cp -r target/interop/* /dev/work; done 2>/dev/null &
    %s $HSS_JAVA_OPTS %s
    status=$?
    [[ -d target ]] && cp -r target/interop/* /dev/work
    exit $status
    """
        .formatted(
            quoted(System.getenv("PATH")),
            quoted(Path.of("src").toAbsolutePath()),
            quoted(Path.of(System.getProperty("java.home"), "bin", "java")),
            arguments);
  }

  private static List<String> qemu(Path work) {
    int cores = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, MOST_CORES);
    String machine =
        "qemu-system-x86_64 -accel tcg,thread=multi -cpu Nehalem -m 4G -nodefaults -nic none"
            + " -display none -serial stdio -no-reboot -smp "
            + cores;
    return Stream.concat(
            Stream.of(machine.split(" ", -1)),
            Stream.of(
                "-kernel",
                IMAGE.resolve("vmlinuz").toString(),
                "-initrd",
                IMAGE.resolve("initrd").toString(),
                "-append",
                "console=ttyS0 quiet panic=-1 mitigations=off no_timer_check " + SLOW_CLOCK,
                "-virtfs",
                "local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap",
                "-virtfs",
                "local,path=" + work + ",mount_tag=work,security_model=none"))
        .toList();
  }

  private static String quoted(Object word) {
    return "'" + word.toString().replace("'", "'\\''") + "'";
  }
}
