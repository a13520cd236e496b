package io.kestrel.config.setup;

import static io.kestrel.codec.Endpoint.Role.AGENT;
import static io.kestrel.codec.Endpoint.Role.NODE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.aka.HomeKey;
import io.kestrel.codec.Endpoint;
import io.kestrel.config.Address;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.Configuration;
import io.kestrel.config.MasterKey;
import io.kestrel.config.Member;
import io.kestrel.config.ProcessConfig;
import io.kestrel.config.ProcessConfig.Access;
import io.kestrel.config.Secrets;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeploymentTest {
  private static final Path EXAMPLE = Path.of("../../packaging/cluster.yaml");

  @TempDir Path dir;
  private Path clusterFile;
  private Path host;
  private Deployment deployment;

  @BeforeEach
  void init() throws Exception {
    clusterFile =
        Files.copy(Path.of("src/test/resources/separate-agents.yaml"), dir.resolve("cluster.yaml"));
    deployment = new Deployment(dir.resolve("out"));
    host = dir.resolve("out/hosts/192.0.2.11");
    assertThat(update()).hasSize(6);
  }

  @Test
  void aFileOfAuthoritiesThatIsCutShortIsRefused() throws Exception {
    String whole = Files.readString(host.resolve("ca.pem"));
    Files.writeString(host.resolve("ca.pem"), "# Ours\n" + whole + "\n# Theirs\n" + whole + "\n");
    assertThat(node().masterKeys()).hasSize(1);

    Files.writeString(host.resolve("ca.pem"), whole + whole.substring(0, 200));
    assertThatThrownBy(this::node).hasMessageContaining("ca.pem is not a certificate");
  }

  @Test
  void aFirstSeparateAgentTakesNoIdOfAnAgentInsideANode() throws Exception {
    deployment = new Deployment(dir.resolve("fresh"));
    String example = Files.readString(EXAMPLE).replaceFirst(" +agent: .*\n", "");
    Files.writeString(clusterFile, example);
    update();
    String agents =
        "    agents: [{id: %d, host: 192.0.2.19, threads: 1, diameter: '192.0.2.19:3868', admin: '127.0.0.1:8080'}]\n    nodes:";

    Files.writeString(clusterFile, example.replaceFirst("    nodes:", agents.formatted(1)));
    assertThatThrownBy(this::update).hasMessageContaining("the agent inside a-node1");
    Files.writeString(clusterFile, example.replaceFirst("    nodes:", agents.formatted(7)));
    assertThat(update()).hasSize(1);
  }

  @Test
  void anOutdatedFileDropsNoNodeAndLetsNoReplacedHostBackIn() throws Exception {
    String first = Files.readString(clusterFile);
    var editor = new ClusterEditor(clusterFile);
    editor.add(0, new ClusterConfig.Node(2, "192.0.2.12", 7400, 4, false, null));
    update();
    String second = Files.readString(clusterFile);
    editor.move(editor.node("a-node2"), "192.0.2.13");
    update();

    Files.writeString(clusterFile, first);
    assertThatThrownBy(this::update).hasMessageContaining("lacks a-node2");
    Files.writeString(clusterFile, second);
    assertThatThrownBy(this::update).hasMessageContaining("before a-node2 was replaced");
  }

  @Test
  void aCommentAboveAnyLineSurvivesANewMasterKey() throws Exception {
    deployment = new Deployment(dir.resolve("fresh"));
    Files.writeString(clusterFile, Files.readString(EXAMPLE));
    update();
    Path file = deployment.processFile(deployment.cluster().members().getFirst());
    ProcessConfig before = ProcessConfig.read(file);
    List<String> lines = Files.readAllLines(file);
    Files.write(
        file, lines.stream().map(line -> line.replaceFirst("^ *", "$0# mine\n$0")).toList());

    deployment.addMasterKey();

    assertThat(ProcessConfig.read(file).masterKeys()).hasSize(2);
    assertThat(ProcessConfig.read(file).adminTokens()).hasSize(2).isEqualTo(before.adminTokens());
    assertThat(Files.readAllLines(file))
        .filteredOn(line -> line.endsWith("# mine"))
        .hasSameSizeAs(lines);
  }

  @Test
  void eachProcessLoadsWithItsSecrets() {
    assertThat(node().masterKeys()).singleElement().satisfies(key -> assertThat(key).hasSize(32));
    assertThat(node().addressOf(new Endpoint(NODE, 1, 1, 2))).isEqualTo(new Address("gate", 7402));
    assertThat(node().addressOf(new Endpoint(NODE, 2, 1, 0)).host()).isEqualTo("192.0.2.31");
    assertThat(agent().adminTokens())
        .extracting(Configuration.Token::role)
        .containsExactly(Access.READ_WRITE, Access.READ_ONLY);
    assertThat(agent().agentSettings().ruleFor("m1.mme." + agent().cluster().realm())).isNotNull();
    assertThat(host.resolve("ca-key.pem")).doesNotExist();
    assertThat(host.resolve("backup.key")).doesNotExist();
    assertThat(agent().process().backupKey()).content().contains("BEGIN PUBLIC KEY");
  }

  @Test
  void everyNewEntryIsPutOnDiskByASyncOfItsFolder() throws Exception {
    deployment = new Deployment(dir.resolve("new/deployment"));
    Path events = dir.resolve("syncs.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      update();
      recording.dump(events);
    }
    try (var made = Files.walk(dir.resolve("new"))) {
      assertThat(RecordingFile.readAllEvents(events))
          .extracting(event -> event.getString("path"))
          .containsAll(made.map(entry -> "" + entry.getParent()).toList());
    }
  }

  @Test
  void onlyAClusterThatExistsMayKeepTheFileOfAnEarlierRelease() throws Exception {
    String example = Files.readString(clusterFile);
    Files.writeString(clusterFile, example.replace("requireTls: true", "requireTls: false"));
    assertThatThrownBy(this::update).hasMessageContaining("could claim to be smsc.");
    Files.writeString(clusterFile, example.replace(", addresses: [203.0.113.0/24]", ""));
    assertThat(update()).isEmpty();
    deployment = new Deployment(dir.resolve("fresh"));
    assertThatThrownBy(this::update).hasMessageContaining("could claim to be *.mme.");
    assertThat(dir.resolve("fresh")).doesNotExist();
  }

  @Test
  void theExampleHasAnAgentInsideEachNode() throws Exception {
    deployment = new Deployment(dir.resolve("fresh"));
    host = dir.resolve("fresh/hosts/192.0.2.11");
    Files.writeString(clusterFile, Files.readString(EXAMPLE));
    assertThat(update()).extracting(Member::name).containsExactly("a-node1", "b-node1", "c-node1");
    assertThat(node().masterKeys()).hasSize(1);
    assertThat(node().adminTokens()).hasSize(2);
    assertThat(node().agent().threads()).isEqualTo(node().node().shards());
    assertThat(node().cluster().agent(1, 1).diameterAddress())
        .isEqualTo(new Address("192.0.2.21", 3868));
    assertThat(certificate("a-node1.pem").getSubjectAlternativeNames())
        .contains(List.of(2, node().cluster().hssHost()));
  }

  @Test
  void aNodeThatTakesItsAgentInKeepsItsKeysAndGetsTheTokensInUse() throws Exception {
    Files.move(host.resolve("admin.token"), host.resolve("second.token"));
    edit("a-agent1.yaml", "admin.token", "second.token");
    List<Configuration.Token> tokens = agent().adminTokens();
    byte[] key = node().masterKeys().getFirst();
    Files.writeString(clusterFile, Files.readString(EXAMPLE));
    assertThat(update()).isEmpty();
    assertThat(deployment.clearDeparted()).hasSize(3);
    assertThat(node().adminTokens()).isEqualTo(tokens);
    assertThat(node().masterKeys().getFirst()).isEqualTo(key);
    assertThat(node().process().backupKey()).content().contains("BEGIN PUBLIC KEY");
    assertThat(host.resolve("a-agent1-key.pem")).doesNotExist();
  }

  @Test
  void aReplacedNodeTakesItsAgentsAddressesAlong() throws Exception {
    Files.writeString(clusterFile, Files.readString(EXAMPLE));
    var editor = new ClusterEditor(clusterFile);
    editor.move(editor.node("a-node1"), "192.0.2.13");
    ClusterConfig.Agent moved = ClusterConfig.read(clusterFile).agent(0, 1);
    assertThat(moved.diameterAddress()).isEqualTo(new Address("192.0.2.13", 3868));
    assertThat(moved.admin()).isEqualTo(new Address("127.0.0.1", 8080));
  }

  @Test
  void aReplacedNodeKeepsItsListenersTls() throws Exception {
    deployment = new Deployment(dir.resolve("fresh"));
    host = dir.resolve("fresh/hosts/192.0.2.11");
    Files.writeString(clusterFile, Files.readString(EXAMPLE));
    update();
    Authority.create(host.resolve("mmes.pem"), dir.resolve("mmes-key.pem"));
    String peers = Files.readString(host.resolve("mmes.pem"));
    edit(
        "a-node1.yaml",
        "\\z",
        """
        adminTls: {ca: ca.pem, certificate: a-node1.pem, key: a-node1-key.pem}
        diameterTls: {ca: mmes.pem, certificate: a-node1.pem, key: a-node1-key.pem}
        """);
    var editor = new ClusterEditor(clusterFile);
    editor.move(editor.node("a-node1"), "192.0.2.13");
    update();
    deployment.clearDeparted();

    host = dir.resolve("fresh/hosts/192.0.2.13");
    assertThat(node().process().adminTls()).isEqualTo(node().process().tls());
    assertThat(node().process().diameterTls().ca()).hasParent(host).hasContent(peers);
    assertThat(certificate("a-node1.pem").getSubjectAlternativeNames())
        .contains(List.of(7, "192.0.2.13"));
  }

  /** They are paths on the host, where the folder lies elsewhere than here. */
  @Test
  void aReplacedNodeKeepsPathsThatLeadOutOfItsFolderAsTheyAreWritten() throws Exception {
    deployment = new Deployment(dir.resolve("fresh"));
    host = dir.resolve("fresh/hosts/192.0.2.11");
    Files.writeString(clusterFile, Files.readString(EXAMPLE));
    update();
    edit(
        "a-node1.yaml",
        "\\z",
        "adminTls: {ca: /etc/ssl/ca.pem, certificate: ../ssl/api.pem, key: %s}\n"
            .formatted(host.resolve("a-node1-key.pem")));
    var editor = new ClusterEditor(clusterFile);
    editor.move(editor.node("a-node1"), "192.0.2.13");
    update();

    assertThat(Files.readString(dir.resolve("fresh/hosts/192.0.2.13/a-node1.yaml")))
        .contains("ca: /etc/ssl/ca.pem", "certificate: ../ssl/api.pem")
        .doesNotContain(host.toString());
  }

  @Test
  void eachReplacementOfAHostIsCounted() throws Exception {
    var editor = new ClusterEditor(clusterFile);
    editor.move(editor.node("a-node1"), "192.0.2.13");
    editor.move(editor.node("a-node1"), "192.0.2.13");
    assertThat(ClusterConfig.read(clusterFile).node(0, 1).replacements()).isEqualTo(2);
  }

  @Test
  void twoAgentsShareNeitherAnIdNorAnAddress() throws Exception {
    var editor = new ClusterEditor(clusterFile);
    Files.writeString(
        clusterFile,
        Files.readString(clusterFile)
            .replace("{id: 1, host: 192.0.2.11, diameter", "{id: 2, host: 192.0.2.11, diameter"));
    assertThatThrownBy(() ->
            editor.add(
                0,
                new ClusterConfig.Node(
                    2, "192.0.2.12", 7400, 4, false, ClusterConfig.InnerAgent.USUAL)))
        .hasMessageContaining("the agent inside node 2 has this id");
    Files.writeString(clusterFile, Files.readString(EXAMPLE));
    assertThatThrownBy(
            () -> editor.add(0, new ClusterConfig.Node(2, "192.0.2.11", 7500, 4, false, null)))
        .hasMessageContaining("a-node1 also uses port 3868");
  }

  @Test
  void aRenewedCertificateHasTheSameNameAndAuthority() throws Exception {
    X509Certificate first = certificate("a-node1.pem");
    deployment.renewCertificates();
    X509Certificate second = certificate("a-node1.pem");
    second.verify(certificate("ca.pem").getPublicKey());
    assertThat(second.getSubjectX500Principal().getName()).isEqualTo("CN=node-0-1");
    assertThat(second.getPublicKey()).isNotEqualTo(first.getPublicKey());
  }

  @Test
  void nothingIsSignedByAnAuthorityThatAHostLacks() throws Exception {
    Authority.create(dir.resolve("new.pem"), dir.resolve("new-key.pem"));
    Files.copy(dir.resolve("new.pem"), host.resolve("ca.pem"), REPLACE_EXISTING);
    X509Certificate before = certificate("a-node1.pem");
    new ClusterEditor(clusterFile)
        .add(0, new ClusterConfig.Node(2, "192.0.2.12", 7400, 4, false, null));

    assertThatThrownBy(deployment::renewCertificates).hasMessageContaining("lacks the authority");
    Member added = update().getFirst();

    assertThat(certificate("a-node1.pem")).isEqualTo(before);
    assertThat(deployment.certificate(added)).doesNotExist();
    assertThat(deployment.processFile(added)).exists();
    assertThat(deployment.hostFolder(added).resolve("ca.pem"))
        .hasSameTextualContentAs(dir.resolve("new.pem"));
  }

  @Test
  void norWithAnotherAuthoritysKey() throws Exception {
    Authority.create(dir.resolve("new.pem"), dir.resolve("out/authority/ca-key.pem"));
    assertThatThrownBy(deployment::renewCertificates).hasMessageContaining("is not the key of");
  }

  @Test
  void aHostThatJoinsAmidAChangeOfTheAuthorityTrustsBoth() throws Exception {
    Authority.create(dir.resolve("new.pem"), dir.resolve("new-key.pem"));
    String both =
        Files.readString(host.resolve("ca.pem")) + Files.readString(dir.resolve("new.pem"));
    for (Member member : deployment.cluster().members()) {
      Files.writeString(deployment.hostFolder(member).resolve("ca.pem"), both);
    }
    new ClusterEditor(clusterFile)
        .add(0, new ClusterConfig.Node(2, "192.0.2.12", 7400, 4, false, null));
    update();
    assertThat(dir.resolve("out/hosts/192.0.2.12/ca.pem")).hasContent(both);
  }

  @Test
  void aNewNodeAddsOnlyWhatIsMissing() throws Exception {
    String key = Files.readString(host.resolve("a-node1-key.pem"));
    new ClusterEditor(clusterFile)
        .add(0, new ClusterConfig.Node(2, "192.0.2.12", 7400, 4, false, null));
    assertThat(update()).extracting(Member::name).containsExactly("a-node2");
    assertThat(host.resolve("a-node1-key.pem")).hasContent(key);
    assertThat(node().cluster().topology().nodes()).hasSize(4);
    assertThat(dir.resolve("out/hosts/192.0.2.12").resolve(masterKey().getFileName()))
        .hasSameTextualContentAs(masterKey());
  }

  @Test
  void editsKeepCommentsAndNeverReuseAnId() throws Exception {
    var editor = new ClusterEditor(clusterFile);
    String original = Files.readString(clusterFile);
    assertThatThrownBy(() -> editor.markLeaving(editor.node("a-node1")))
        .hasMessageContaining("keep at least one node");
    editor.add(0, new ClusterConfig.Node(2, "192.0.2.12", 7400, 4, false, null));
    update();
    editor.markLeaving(editor.node("a-node2"));
    assertThat(ClusterConfig.read(clusterFile).node(0, 2).leaving()).isTrue();
    update();
    editor.remove(editor.node("a-node2"));
    update();
    deployment.clearDeparted();

    assertThat(dir.resolve("out/hosts/192.0.2.12")).doesNotExist();
    assertThat(clusterFile).hasContent(original);
    assertThat(deployment.nextNodeId("a")).isEqualTo(3);
  }

  @Test
  void aProcessThatMovesLeavesNoKeyAndItsNeighbourLosesNothing() throws Exception {
    String masterKey = masterKey().getFileName().toString();
    edit("a-node1.yaml", "\\z", "# mine\n");
    var editor = new ClusterEditor(clusterFile);
    editor.move(editor.node("a-node1"), "192.0.2.13");
    update();

    assertThat(deployment.clearDeparted())
        .singleElement()
        .satisfies(file -> assertThat(file).content().contains("# mine"));
    assertThat(host.toFile().list()).doesNotContain(masterKey, "a-node1.pem", "a-node1-key.pem");
    assertThat(agent().adminTokens()).hasSize(2);
    host = dir.resolve("out/hosts/192.0.2.13");
    assertThat(node().masterKeys()).hasSize(1);
    assertThat(deployment.clearDeparted()).isEmpty();
  }

  @Test
  void aHostThatLeavesKeepsOnlyWhatIsTheOperators() throws Exception {
    Path copy = Files.createDirectory(dir.resolve("out/hosts/before"));
    for (String file : host.toFile().list()) {
      Files.copy(host.resolve(file), copy.resolve(file));
    }
    String[] copied = copy.toFile().list();
    Files.writeString(host.resolve("notes.txt"), "mine");
    Files.writeString(clusterFile, Files.readString(clusterFile).replace("2.11", "2.13"));
    Files.writeString(host.resolve("monitor.token"), "the only copy");
    update();

    assertThat(deployment.clearDeparted()).hasSize(2);
    assertThat(host.toFile().list()).containsExactlyInAnyOrder("notes.txt", "monitor.token");
    assertThat(copy.toFile().list()).containsExactlyInAnyOrder(copied);
  }

  @Test
  void aNewMasterKeyComesFirstAndTheOldOneStays() throws Exception {
    byte[] old = node().masterKeys().getFirst();
    deployment.addMasterKey();
    assertThat(node().masterKeys()).hasSize(2).endsWith(old);
    assertThat(node().masterKeys().getFirst()).isNotEqualTo(old);
  }

  @Test
  void aNewNodeGetsNoRetiredMasterKey() throws Exception {
    Path retired = masterKey().getFileName();
    Path key = deployment.addMasterKey().getFileName();
    edit("a-node1.yaml", "(?m)^.*master-1-.*\n", "");
    new ClusterEditor(clusterFile)
        .add(0, new ClusterConfig.Node(2, "192.0.2.12", 7400, 4, false, null));
    update();
    Path added = dir.resolve("out/hosts/192.0.2.12");
    assertThat(added.resolve(retired)).doesNotExist();
    assertThat(
            ProcessConfig.read(added.resolve("a-node2.yaml")).masterKeys().stream()
                .map(MasterKey::file))
        .containsExactly(added.resolve(key));
  }

  @Test
  void noRetiredMasterKeyReturnsWhenEveryHostChanges() throws Exception {
    Path key = deployment.addMasterKey().getFileName();
    edit("a-node1.yaml", "(?m)^.*master-1-.*\n", "");
    Files.writeString(
        clusterFile, Files.readString(clusterFile).replace("192.0.2.", "198.51.100."));
    update();
    Path moved = dir.resolve("out/hosts/198.51.100.11");
    assertThat(
            ProcessConfig.read(moved.resolve("a-node1.yaml")).masterKeys().stream()
                .map(MasterKey::file))
        .containsExactly(moved.resolve(key));
  }

  @Test
  void aNewAgentGetsNoRetiredTokenOrBackupKey() throws Exception {
    edit("a-agent1.yaml", "admin.token", "second.token");
    Files.writeString(host.resolve("second.token"), "new token");
    Files.writeString(host.resolve("backup.pub"), "new key");
    Path added = dir.resolve("out/hosts/192.0.2.21");
    for (String file : List.of("b-agent1.yaml", "admin.token", "backup.pub")) {
      Files.delete(added.resolve(file));
    }
    assertThat(update()).extracting(Member::name).containsExactly("b-agent1");
    assertThat(added.resolve("admin.token")).doesNotExist();
    assertThat(added.resolve("second.token")).hasContent("new token");
    assertThat(added.resolve("backup.pub")).hasContent("new key");
    assertThat(added.resolve("b-agent1.yaml"))
        .content()
        .contains("second.token")
        .doesNotContain("admin.token", host.toString());
  }

  private void edit(String file, String pattern, String replacement) throws Exception {
    Files.writeString(
        host.resolve(file), Files.readString(host.resolve(file)).replaceAll(pattern, replacement));
  }

  @Test
  void aKeyWithTheNameOfAnEarlierReleaseIsKeptAndCounted() throws Exception {
    Path key = masterKey().getFileName();
    for (Path folder : List.of(host, dir.resolve("out/authority"))) {
      Files.move(folder.resolve(key), folder.resolve("master-1.key"));
    }
    edit("a-node1.yaml", key.toString(), "master-1.key");
    assertThat(deployment.addMasterKey().getFileName().toString()).startsWith("master-2-");
    assertThat(node().process().masterKeys().stream().map(MasterKey::file))
        .hasSize(2)
        .endsWith(host.resolve("master-1.key"));
  }

  @Test
  void aClusterForARestoreSharesOnlyTheBackupKeyAndAdmitsNobodyUntilItIsOpened() throws Exception {
    Path backupKey = dir.resolve("out/authority/backup.key");
    assertThatThrownBy(() -> deployment.foundForRestore(clusterFile, backupKey))
        .hasMessageContaining("name a new folder");
    Path oldHost = host;
    Path oldKey = masterKey();
    deployment = new Deployment(dir.resolve("new"));
    host = dir.resolve("new/hosts/192.0.2.11");
    assertThatThrownBy(() -> deployment.foundForRestore(clusterFile, oldKey))
        .hasMessageContaining("not an X25519 private key");
    deployment.foundForRestore(clusterFile, backupKey);
    update();

    assertThat(host.resolve(oldKey.getFileName())).doesNotExist();
    assertThat(masterKey()).content().isNotEqualTo(Files.readString(oldKey));
    assertThat(host.resolve("backup.pub")).hasSameTextualContentAs(oldHost.resolve("backup.pub"));
    assertThat(dir.resolve("new/authority/backup.key")).hasSameTextualContentAs(backupKey);
    assertThat(agent().agentSettings().peers()).isEmpty();
    deployment.open();
    assertThatThrownBy(deployment::open).hasMessageContaining("open already");
    assertThat(agent().agentSettings().peers()).isNotEmpty();
    Files.delete(host.resolve("a-agent1.yaml"));
    update();
    assertThat(agent().agentSettings().peers()).isNotEmpty();
  }

  @Test
  void aLostAuthorityIsNotReplaced() throws Exception {
    Files.move(dir.resolve("out/authority"), dir.resolve("elsewhere"));
    assertThatThrownBy(this::update).hasMessageContaining("restore that folder");
  }

  @Test
  void aSecretOfMode0440IsTaken() throws Exception {
    byte[] key = Secrets.masterKey(masterKey());
    Files.setPosixFilePermissions(masterKey(), PosixFilePermissions.fromString("r--r-----"));
    assertThat(Secrets.masterKey(masterKey())).isEqualTo(key);
  }

  @Test
  void aSecretThatOthersCanReadIsRefused() throws Exception {
    Files.setPosixFilePermissions(masterKey(), PosixFilePermissions.fromString("rw-r-----"));
    assertThatThrownBy(this::node).hasMessageMatching(".*a-node1.yaml:\\d+: .*chmod 600.*");
  }

  @Test
  void aMasterKeyInTheDataFolderIsRefusedThroughALinkToo() throws Exception {
    Files.createDirectories(dir.resolve("data"));
    Files.createSymbolicLink(dir.resolve("data/a-node1"), host);
    assertThatThrownBy(this::node).hasMessageContaining("move the key out of dataDir");
  }

  @Test
  void theAdminApiLeavesLoopbackOnlyWithTls() throws Exception {
    Files.writeString(clusterFile, Files.readString(clusterFile).replace("127.0.0.1", "0.0.0.0"));
    String plain = Files.readString(host.resolve("a-agent1.yaml"));
    update();
    assertThat(agent().process().adminTls()).isEqualTo(agent().process().tls());
    Files.writeString(host.resolve("a-agent1.yaml"), plain);
    assertThatThrownBy(this::agent).hasMessageContaining("add 'adminTls'");
  }

  @Test
  void aBackupKeyThatIsNoPublicKeyIsRefused() throws Exception {
    String privateKey = Files.readString(dir.resolve("out/authority/backup.key"));
    for (String text : List.of("", "no key", privateKey)) {
      Files.writeString(host.resolve("backup.pub"), text);
      assertThatThrownBy(this::agent).hasMessageContaining("is not an X25519 public key");
    }
  }

  @Test
  void theWrongCommandForAFileIsNamed() {
    assertThatThrownBy(() -> Configuration.load(host.resolve("a-node1.yaml"), AGENT))
        .hasMessageEndingWith("start a-node1 with 'hss node'");
  }

  @Test
  void homeKeysReachEveryNodeAndNoAgent() throws Exception {
    byte[] publicKey = deployment.addHomeKey(7, HomeKey.Profile.B, null);
    deployment.addHomeKey(8, HomeKey.Profile.A, "ab".repeat(32));
    assertThatThrownBy(() -> deployment.addHomeKey(7, HomeKey.Profile.A, null))
        .hasMessageContaining("in use");
    new ClusterEditor(clusterFile)
        .add(0, new ClusterConfig.Node(2, "192.0.2.12", 7400, 4, false, null));
    for (Configuration each :
        List.of(node(), Configuration.load(deployment.processFile(update().getFirst()), NODE))) {
      assertThat(each.homeKeys()).containsOnlyKeys(7, 8);
      assertThat(each.homeKeys().get(7).publicKey()).isEqualTo(publicKey);
    }
    assertThat(agent().homeKeys()).isEmpty();
    Path file = host.resolve("a-agent1.yaml");
    Files.writeString(file, Files.readString(file) + "homeKeys: [{id: 1, profile: a, file: x}]\n");
    assertThatThrownBy(this::agent).hasMessageContaining("only nodes use these");
  }

  @Test
  void aUdmOffLoopbackNeedsMutualTlsAndAnAllowList() throws Exception {
    String listening =
        Files.readString(clusterFile).replace("threads: 4}", "udm: '192.0.2.11:7777'}");
    Files.writeString(clusterFile, listening);
    assertThatThrownBy(this::update).hasMessageContaining("add the section 'udm'");
    String section = "udm:\n  callbacks: [198.51.100.0/24, '*.5gc.example']\n";
    Files.writeString(host.resolve("cluster.yaml"), listening + section);
    assertThatThrownBy(this::agent).hasMessageContaining("add 'udmTls'");

    Files.writeString(clusterFile, listening + section);
    update();
    assertThatThrownBy(this::agent).hasMessageContaining("udm.peers");
    section += "  peers: [{host: 'amf*.5gc.example', roles: [amf]}]\n";
    Files.writeString(clusterFile, listening + section + "  nrfs: ['http://nrf.5gc.example']\n");
    update();
    assertThatThrownBy(this::agent).hasMessageContaining("needs https");
    Files.writeString(clusterFile, listening + section + "  nrfs: ['https://nrf.5gc.example/']\n");
    update();
    assertThat(agent().process().udmTls()).isEqualTo(agent().process().tls());
    assertThat(agent().cluster().udm().settings().nrfs())
        .containsExactly(URI.create("https://nrf.5gc.example"));
  }

  private List<Member> update() throws Exception {
    return deployment.update(
        clusterFile,
        new Deployment.Layout(dir.resolve("data"), dir.resolve("run"), _ -> Map.of("b", "gate")));
  }

  private Path masterKey() {
    return node().process().masterKeys().getFirst().file();
  }

  private Configuration node() {
    return Configuration.load(host.resolve("a-node1.yaml"), NODE);
  }

  private Configuration agent() {
    return Configuration.load(host.resolve("a-agent1.yaml"), AGENT);
  }

  private X509Certificate certificate(String name) throws Exception {
    try (InputStream in = Files.newInputStream(host.resolve(name))) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    }
  }
}
