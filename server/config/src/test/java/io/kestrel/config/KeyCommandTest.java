package io.kestrel.config;

import static io.kestrel.codec.Endpoint.Role.NODE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.config.setup.ClusterEditor;
import io.kestrel.config.setup.Deployment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyCommandTest {
  private static final Path SOFTHSM = Path.of("/usr/lib/softhsm/libsofthsm2.so");

  @TempDir Path dir;
  private Path clusterFile;
  private Path nodeFile;
  private Path keyFile;
  private byte[] key;
  private Deployment deployment;

  @BeforeEach
  void init() throws Exception {
    clusterFile = Files.copy(Path.of("../../packaging/cluster.yaml"), dir.resolve("cluster.yaml"));
    deployment = new Deployment(dir.resolve("out"));
    update();
    nodeFile = dir.resolve("out/hosts/192.0.2.11/a-node1.yaml");
    key = keys().getFirst();
    keyFile =
        Files.move(ProcessConfig.read(nodeFile).masterKeys().getFirst().file(), dir.resolve("key"));
  }

  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aHelperThatKeepsTheOutputOpenHoldsNothingUp() {
    // The JDK closes the pipe if it sees the exit before we read, so one try would rarely hang.
    for (int i = 0; i < 100; i++) {
      var command = List.of("sh", "-c", "sleep 25 2>&- & cat " + keyFile);
      assertThat(KeyCommand.run(command, Duration.ofSeconds(15))).isEqualTo(key);
    }
  }

  @Test
  void softHsmUnwrapsAKeyThatLiesOnNoDisk() throws Exception {
    assumeTrue(Files.exists(SOFTHSM) && Files.exists(Path.of("/usr/bin/pkcs11-tool")));
    Path conf =
        Files.writeString(dir.resolve("hsm.conf"), "directories.tokendir = " + dir + "/hsm");
    String tool = "pkcs11-tool --module " + SOFTHSM + " --pin 1234 --id 01";
    String cipher = tool + " -m AES-CBC-PAD --iv " + "0".repeat(32);
    String script =
        """
        mkdir hsm
        softhsm2-util --init-token --free --label kestrel --pin 1234 --so-pin 5678
        %s --keygen --key-type AES:32 --sensitive
        %s --encrypt -i key -o wrapped
        rm key
        """
            .formatted(tool, cipher);
    var setUp = new ProcessBuilder("env", "SOFTHSM2_CONF=" + conf, "sh", "-ec", script);
    assertThat(setUp.directory(dir.toFile()).start().waitFor()).isZero();
    String unwrap = "env SOFTHSM2_CONF=%s %s --decrypt -i %s/wrapped".formatted(conf, cipher, dir);
    use("{command: [" + unwrap.replace(" ", ", ") + "]}");
    assertThat(keys()).containsExactly(key);
  }

  @Test
  void aReloadWorksWhileTheServiceIsDown() throws Exception {
    use("{command: [cat, " + keyFile + "]}");
    assertThat(keys()).containsExactly(key);
    Files.delete(keyFile);
    assertThat(keys()).containsExactly(key);
  }

  @Test
  void noLaterCommandPutsAKeyOnAHost() throws Exception {
    use("{command: [cat, " + keyFile + "]}");
    new ClusterEditor(clusterFile)
        .add(0, new ClusterConfig.Node(2, "192.0.2.12", 7400, 4, false, null));
    update();
    assertThatThrownBy(deployment::addMasterKey).hasMessageContaining("in your key service");
    Path added = dir.resolve("out/hosts/192.0.2.12");
    assertThat(added).isDirectoryNotContaining("glob:**/master-*");
    assertThat(Configuration.load(added.resolve("a-node2.yaml"), NODE).masterKeys())
        .containsExactly(key);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {command: [echo, secret]}        | the output of echo is no master key
          {command: ["false", secret]}     | false failed with status 1
          {command: [/no/program, secret]} | /no/program cannot be run
          {command: []}                    | give either a file or
          {command: [secret], file: key}   | give either a file or
          {command: echo secret}           | use a list
          """)
  void aMistakeIsNamedWithoutWhatMayBeSecret(String entry, String message) throws Exception {
    use(entry);
    assertThatThrownBy(this::keys)
        .hasMessageContainingAll("masterKeys[0]", message)
        .hasMessageNotContaining("secret");
  }

  @Test
  void aCommandThatHangsIsGivenUp() {
    assertThatThrownBy(() -> KeyCommand.run(List.of("sleep", "600"), Duration.ofSeconds(1)))
        .hasMessage("sleep gave no key within 1 s");
  }

  private void use(String entry) throws Exception {
    Files.writeString(nodeFile, Files.readString(nodeFile).replaceAll("master-1-.*", entry));
  }

  private List<byte[]> keys() {
    return Configuration.load(nodeFile, NODE).masterKeys();
  }

  private void update() throws Exception {
    deployment.update(
        clusterFile, new Deployment.Layout(dir.resolve("data"), dir.resolve("run"), _ -> Map.of()));
  }
}
