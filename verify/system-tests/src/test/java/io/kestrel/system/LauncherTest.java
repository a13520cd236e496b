package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.setup.Deployment;
import io.kestrel.config.setup.FileTrees;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherTest {
  @Test
  void aNodeWithoutMemoryEndsWithAStatusOnWhichEveryUnitStartsItAgain() throws Exception {
    Run run =
        Run.hssWith(Map.of("HSS_JAVA_OPTS", "-Xms64m -XX:MaxMetaspaceSize=1m"), "node --help");
    assertThat(run.output()).contains("OutOfMemoryError");
    assertThat(run.exitCode()).isEqualTo(137);
    // The units that 0.7.0 installed have this line too.
    assertThat(Files.readAllLines(Path.of("../../packaging/systemd/kestrel-node@.service")))
        .filteredOn(line -> line.startsWith("RestartPreventExitStatus"))
        .containsExactly("RestartPreventExitStatus=3");
  }

  /** Netty is given no folder to unpack into, which unlike a noexec mount takes no root. */
  @Test
  void aProcessRunsNothingFromTheTemporaryFolder(@TempDir Path dir) throws Exception {
    Path natives = Files.createDirectories(dir.resolve("lib/META-INF/native"));
    for (String name : List.of("transport_native_epoll", "tcnative_linux")) {
      String file = "libnetty_" + name + "_x86_64.so";
      try (var in = ClassLoader.getSystemResourceAsStream("META-INF/native/" + file)) {
        Files.copy(in, natives.resolve(file));
      }
    }
    Path memory = Files.createTempDirectory(Path.of("/dev/shm"), "kestrel-launcher");
    try {
      OperatedLab.layOut(memory);
      var deployment = new Deployment(memory.resolve("deployment"));
      Run run =
          Run.of(
              List.of(
                  "env",
                  "HSS_CLASSPATH=" + dir + "/lib/*:" + System.getProperty("java.class.path"),
                  "HSS_JAVA_OPTS=-Xms64m -Dhss.warmUpMillis=0 -Dio.netty.native.workdir=/dev/null",
                  System.getProperty("hss.launcher"),
                  "node",
                  "--config=" + deployment.processFile(deployment.cluster().members().getFirst()),
                  "--notify-socket=" + dir.resolve("absent")));
      assertThat(run.output()).as("the last step of a start").contains("nothing listens at");
    } finally {
      FileTrees.delete(memory);
    }
  }
}
