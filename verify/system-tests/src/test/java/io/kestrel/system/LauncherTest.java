package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.setup.Deployment;
import io.kestrel.config.setup.FileTrees;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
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

  /**
   * The tests' classes are in no jars, which a real cache needs, so this Java makes damaged ones.
   */
  @Test
  void aDamagedCacheStopsNoStartAndAStaleOneIsNotOpened(@TempDir Path dir) throws Exception {
    Path jar = Files.createDirectories(dir.resolve("lib")).resolve("some.jar");
    new JarOutputStream(Files.newOutputStream(jar), new Manifest()).close();
    Path jdk = Path.of(System.getProperty("java.home"));
    Files.copy(jdk.resolve("release"), dir.resolve("release"));
    Path java = Files.createDirectories(dir.resolve("bin")).resolve("java");
    Files.writeString(
        java,
        """
        #!/usr/bin/env bash
        unset JDK_JAVA_OPTIONS
        for word; do
          case $word in
          -XX:AOTCache=*.new) echo damaged >"${word#*=}"; exit ;;
          -XX:AOTCache=*) echo "opens $word"; kept+=("$word") ;;
          -XX:AOTMode=* | -XX:AOTConfiguration=*) ;;
          *) kept+=("$word") ;;
          esac
        done
        exec '%s/bin/java' -XX:TieredStopAtLevel=1 "${kept[@]}"
        """
            .formatted(jdk));
    Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));

    Run prepared = launchFrom(dir, "", "prepare");
    assertThat(prepared.exitCode()).as(prepared.output()).isZero();
    try (var lists = Files.newDirectoryStream(jar.getParent(), "*.classes")) {
      assertThat(Files.readAllLines(lists.iterator().next()))
          .contains("io.kestrel.node.Shard")
          .noneMatch(name -> name.contains("$$"));
    }
    assertThat(launchFrom(dir, "", "--version").output().lines())
        .satisfiesExactly(
            line -> assertThat(line).endsWith("-commands.aot"),
            line -> assertThat(line).startsWith("Kestrel HSS"));
    assertThat(launchFrom(dir, "-Xms64m", "node", "--version").output())
        .contains("-servers.aot", "Kestrel HSS");
    assertThat(launchFrom(dir, "-Xshare:off", "--version").output()).startsWith("Kestrel HSS");

    FileTime modified = Files.getLastModifiedTime(jar);
    Files.write(jar, Files.readAllBytes(jar));
    Files.setLastModifiedTime(jar, modified);
    assertThat(launchFrom(dir, "", "--version").output()).startsWith("Kestrel HSS");
  }

  private static Run launchFrom(Path dir, String options, String... words) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                "env",
                "JAVA_HOME=" + dir,
                "HSS_CLASSPATH=" + dir + "/lib/*:" + System.getProperty("java.class.path"),
                "HSS_JAVA_OPTS=" + options,
                System.getProperty("hss.launcher")));
    command.addAll(List.of(words));
    return Run.of(command);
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
