package io.kestrel.system;

import static io.kestrel.system.Run.hss;
import static io.kestrel.system.Run.hssIn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.codec.Release;
import io.kestrel.config.setup.Deployment;
import io.kestrel.lab.Ports;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommandLineTest {
  @TempDir Path dir;

  @Test
  void theLauncherPrintsTheVersion() throws Exception {
    assertThat(Run.launched("--version").output())
        .isEqualTo("Kestrel HSS " + Release.CURRENT.version());
  }

  @Test
  void theLauncherRefusesAReleaseThatWasUnpackedOverAnother() throws Exception {
    Path launcher = Files.createDirectory(dir.resolve("bin")).resolve("hss");
    Files.copy(Path.of(System.getProperty("hss.launcher")), launcher);
    Path lib = Files.createDirectory(dir.resolve("lib"));
    Files.createFile(lib.resolve("kestrel-cli-0.1.0.jar"));
    Files.createFile(lib.resolve("kestrel-cli-0.2.0.jar"));
    assertOneLine(Run.of(List.of("bash", launcher.toString(), "--version")), 1, "several releases");
  }

  @Test
  void aMistakeGetsOneLine() throws Exception {
    assertOneLine(Run.launched("lab up --wan-delay 30 --dir", dir), 2, "give a time with its unit");
    assertOneLine(hss("lab heal --dir", dir), 1, "hss lab up");
    assertOneLine(hss("init --cluster", dir.resolve("absent.yaml")), 1, "cannot be read");
  }

  @Test
  void aPortInUseLeavesNothingBehind() throws Exception {
    try (var taken = new ServerSocket(Ports.findFree(100), 0, InetAddress.getLoopbackAddress())) {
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
    Files.writeString(dir.resolve("shape.json"), "{}");
    assertOneLine(hss("lab up --dir", dir), 1, "is no lab");
    assertThat(data).hasContent("mine");
  }

  @Test
  void aNodeIsAddedButNotRemovedUntilTheClusterHasBeenAsked() throws Exception {
    Path file = Files.copy(Path.of("../../packaging/cluster.yaml"), dir.resolve("cluster.yaml"));
    Object[] files = {"--cluster", file, "--out", dir.resolve("out")};
    assertThat(hss("init", files).output()).contains("Founded a NEW cluster");
    assertThat(hss("init", files).output()).contains("keys are unchanged").doesNotContain("NEW");
    assertThat(hss("cluster add-node b --host 192.0.2.22", files).output())
        .contains("b-node2.yaml");
    assertThat(hss("cluster remove-node b-node2", files).exitCode()).isZero();
    assertOneLine(hss("cluster remove-node b-node2", files), 1, "--admin");
    assertThat(dir.resolve("out/hosts/192.0.2.11/cluster.yaml"))
        .content()
        .contains("leaving: true");

    hss("cluster replace-node b-node2 --host 192.0.2.23", files);
    assertThat(dir.resolve("out/hosts/192.0.2.22")).doesNotExist();
  }

  @Test
  void initWarnsOfAPeerThatAWildcardHides() throws Exception {
    Path file = Files.copy(Path.of("../../packaging/cluster.yaml"), dir.resolve("cluster.yaml"));
    Object[] files = {"--cluster", file, "--out", dir.resolve("out")};
    String example = Files.readString(file);
    String cscfs = "    - {host: '*.ims.example', roles: [cscf], addresses: [any]}\n";
    String server =
        "    - {host: tas.IMS.example, roles: [application-server], addresses: [any]}\n";

    Files.writeString(file, example + server + cscfs);
    assertThat(hss("init", files).output()).contains("Founded").doesNotContain("Warning");
    Files.writeString(file, example + cscfs + server);
    Run hidden = hss("init", files);
    assertThat(hidden.output()).contains("'tas.IMS.example' has no effect, since '*.ims.example'");
    assertThat(hidden.exitCode()).isZero();
  }

  @Test
  void foundingForARestoreClosesTheLostClustersFolder() throws Exception {
    Path original = Path.of("../../packaging/cluster.yaml");
    Path file = Files.copy(original, dir.resolve("cluster.yaml"));
    hssIn(dir, "init");
    Files.copy(dir.resolve("deployment/authority/backup.key"), dir.resolve("backup.key"));
    assertThat(hssIn(dir, "init --restoring backup.key --out first").exitCode()).isZero();
    for (String command :
        List.of(
            "init",
            "cluster add-node b --host 192.0.2.22",
            "cluster replace-node b-node1 --host 192.0.2.22",
            "cluster renew-certificates",
            "cluster add-master-key")) {
      assertOneLine(hssIn(dir, command), 1, "lost cluster's folder");
    }
    assertThat(file).hasSameTextualContentAs(original);
    assertOneLine(hssIn(dir, "cluster open --out first"), 1, "name the cluster");
    new Deployment(dir.resolve("first")).open();

    hssIn(dir, "init --restoring first/authority/backup.key --out second");
    assertOneLine(hssIn(dir, "init --out first"), 1, "second, with --out");

    Files.delete(dir.resolve("deployment/authority/superseded"));
    assertThat(hssIn(dir, "init").output()).contains("keys are unchanged");
  }

  @Test
  void commonSlipsGetOneLineWithTheRemedy() throws Exception {
    Path token = Files.writeString(dir.resolve("token"), "0123456789abcdef");
    Files.setPosixFilePermissions(token, PosixFilePermissions.fromString("rw-r--r--"));
    String load = "load --site 127.0.0.1:1 --subscribers 1";
    for (String command : List.of("status", load)) {
      assertThat(Run.launched(command + " --admin http://127.0.0.1:1 --token-file", token).output())
          .hasLineCount(1)
          .contains("chmod 600");
    }
    Files.setPosixFilePermissions(token, PosixFilePermissions.fromString("rw-------"));
    assertOneLine(hss("status --admin 127.0.0.1:8080 --token-file", token), 1, "https://host:8080");
    assertOneLine(hss("import", dir), 1, "is a folder");
    Path cluster =
        Files.writeString(
            dir.resolve("cluster.yaml"),
            Files.readString(Path.of("../../packaging/cluster.yaml"))
                .replaceAll("'(\\*.*)'", "$1"));
    assertOneLine(hss("init --cluster", cluster, "--out", dir.resolve("out")), 1, "in quotes");
  }

  @Test
  void aProgressBarIsDrawnOnATerminalAndNowhereElse() throws Exception {
    Path cards =
        Files.writeString(
            dir.resolve("cards.csv"),
            "imsi,ki,opc\n001010000000001" + ("," + "1".repeat(32)).repeat(2));
    String summary = "1 rows are fine and 0 would be refused. Nothing was stored.";
    assertThat(Run.launched("import --dry-run", cards).output()).isEqualTo(summary);
    Path script = Path.of("/usr/bin/script");
    assumeTrue(Files.isExecutable(script), "a pseudo-terminal needs " + script);
    assertThat(Run.onTerminal(script, "import --dry-run '" + cards + "'").output())
        .containsPattern("Check +\\d+% \\[")
        .endsWith(summary);
  }

  private static void assertOneLine(Run run, int exitCode, String text) {
    assertThat(run.output()).hasLineCount(1).startsWith("hss: ").contains(text);
    assertThat(run.exitCode()).isEqualTo(exitCode);
  }
}
