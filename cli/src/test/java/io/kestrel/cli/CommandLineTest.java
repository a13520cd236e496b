package io.kestrel.cli;

import static io.kestrel.cli.Run.hss;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class CommandLineTest {
  @TempDir Path dir;

  @Test
  void theLauncherPrintsTheVersion() throws Exception {
    assertThat(hss("--version").output()).matches("Kestrel HSS \\d+\\.\\d+\\.\\d+");
  }

  @Test
  void everyCommandHasHelp() {
    assertHelp(Hss.commandLine());
  }

  @Test
  void timesTakeUnits() {
    assertThat(Durations.parse("30ms")).isEqualTo(Duration.ofMillis(30));
    assertThat(Durations.parse("1.5M")).isEqualTo(Duration.ofSeconds(90));
    assertThat(Durations.parse("0")).isZero();
  }

  @Test
  void aMistakeGetsOneLine() throws Exception {
    assertOneLine(hss("lab up --wan-delay 30 --dir", dir), 2, "give a time with its unit");
    assertOneLine(hss("lab heal --dir", dir), 1, "hss lab up");
    assertOneLine(hss("init --cluster", dir.resolve("absent.yaml")), 1, "cannot be read");
  }

  @Test
  void aPortInUseLeavesNothingBehind() throws Exception {
    try (var taken = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Run run = hss("lab up --base-port", taken.getLocalPort(), "--dir", dir);
      assertOneLine(run, 1, "port " + taken.getLocalPort() + " is in use");
    }
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void aLabNeverOverwritesOtherFiles() throws Exception {
    Path data = Files.writeString(dir.resolve("data"), "mine");
    assertOneLine(hss("lab up --dir", dir), 1, "is no lab");
    assertOneLine(hss("lab destroy --dir", dir), 1, "is no lab");
    assertThat(data).hasContent("mine");
  }

  private static void assertHelp(CommandLine command) {
    assertThat(command.getUsageMessage()).as(command.getCommandName()).contains("--help");
    command.getSubcommands().values().forEach(CommandLineTest::assertHelp);
  }

  private static void assertOneLine(Run run, int exitCode, String text) {
    assertThat(run.output()).hasLineCount(1).startsWith("hss: ").contains(text);
    assertThat(run.exitCode()).isEqualTo(exitCode);
  }
}
