package io.kestrel.interop.rig;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.kestrel.api.AdminClient;
import io.kestrel.config.Member;
import io.kestrel.config.setup.Deployment;
import io.kestrel.config.setup.FileTrees;
import io.kestrel.config.setup.PrivateFiles;
import io.kestrel.lab.Hosting;
import io.kestrel.lab.Lab;
import io.kestrel.lab.LabShape;
import io.kestrel.lab.Ports;
import io.kestrel.lab.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** The one lab that all tests share. Each test has subscribers and peer names of its own. */
public final class TestLab {
  public static final String REALM = LabShape.REALM;
  public static final String HSS = "hss." + REALM;
  public static final Duration PATIENCE = Duration.ofSeconds(30);

  static final Path FOLDER = Path.of("target/interop").toAbsolutePath();

  private static final YAMLMapper YAML = new YAMLMapper();
  private static final String PEERS =
      """
      - {host: limited.REALM, roles: [mme], maxRequestsPerSecond: 1}
      - {host: limited-5012.REALM, roles: [mme], maxRequestsPerSecond: 1, busyCode: 5012}
      - {host: sms-only.REALM, roles: [sms-centre]}
      - {host: dra-tls.REALM, roles: [relay, mme, sms-centre], requireTls: true}
      - {host: gentle.REALM, roles: [mme], busyCode: 5012, fateUnknownCode: 5012}
      - {host: old-hss.REALM, roles: [hss]}
      - {host: spare-hss.REALM, roles: [hss]}
      - {host: hss.partner.example, roles: [hss]}
      - {host: '*.REALM', roles: [relay, mme, sms-centre]}
      """;
  private static final int SPARE_PORTS = 16;
  private static @Nullable TestLab shared;

  private final Lab lab = new Lab(FOLDER.resolve("lab"));
  private final Random random = new Random(1);
  private final List<AdminClient> admins = new ArrayList<>();
  private int subscribers;
  private int tlsPort;
  private int sparePorts;

  private TestLab() throws IOException {}

  public static synchronized TestLab get() throws Exception {
    if (shared == null) {
      TestLab fresh = new TestLab();
      fresh.start();
      shared = fresh;
    }
    return shared;
  }

  public static void await(String what, Waiting.Condition condition) throws Exception {
    Waiting.until(what, PATIENCE, condition);
  }

  public Lab lab() {
    return lab;
  }

  /** A process by its name, or all of a site's. */
  public List<Member> named(String target) {
    return lab.processes().named(target);
  }

  public int port(String site) {
    return lab.folder().cluster().agent(LabShape.SITES.indexOf(site), 1).diameterAddress().port();
  }

  /** Where site a takes Diameter over TLS. */
  public int tlsPort() {
    return tlsPort;
  }

  /** A port for a peer to listen on, which no other test has had. */
  public int sparePort() {
    assertThat(sparePorts).isLessThan(SPARE_PORTS);
    return tlsPort + ++sparePorts;
  }

  /** Stores a new subscriber. The fields are YAML, and go on top of the usual ones. */
  public Phone provision(String fields) throws Exception {
    Phone phone = Phone.numbered(++subscribers, random);
    ObjectNode body = phone.toJson().setAll((ObjectNode) YAML.readTree("{" + fields + "}"));
    admin("a", "PUT", phone.path(), body.toString());
    return phone;
  }

  public Phone provision() throws Exception {
    return provision("");
  }

  /** Calls a site's admin API. The body is YAML, which is easier on the eye, and goes as JSON. */
  public JsonNode admin(String site, String method, String path, String body) throws IOException {
    return admins
        .get(LabShape.SITES.indexOf(site))
        .call(method, path, body.isEmpty() ? null : YAML.readTree(body), JsonNode.class);
  }

  /** Changes the diameter section of the cluster file, which the agents then reload. */
  public void configure(String settings) throws IOException {
    ObjectNode cluster = read(clusterFile());
    cluster.withObject("diameter").setAll((ObjectNode) YAML.readTree(settings));
    PrivateFiles.write(clusterFile(), YAML.writeValueAsString(cluster));
  }

  /** Sets the allow list to the usual one, behind these lines. */
  public void allow(String morePeers) throws IOException {
    configure("peers:\n" + morePeers + "\n" + PEERS.replace("REALM", REALM));
  }

  /** How often an agent has logged this text. */
  public long logged(String site, String text) throws IOException {
    return Files.readAllLines(lab.folder().daemon(site + "-agent1").log()).stream()
        .filter(line -> line.contains(text))
        .count();
  }

  /** Undoes every fault. */
  public void repair() throws Exception {
    List<Member> members = lab.folder().cluster().members();
    lab.network().heal();
    lab.processes().resume(members);
    lab.processes().start(members);
    lab.awaitServing();
  }

  private Deployment deployment() {
    return lab.folder().deployment();
  }

  private void start() throws Exception {
    lab.destroy();
    Runtime.getRuntime().addShutdownHook(new Thread(this::destroy));
    int ports = shapeAt(0).ports();
    Integer wanted = Integer.getInteger("hss.basePort");
    int basePort = wanted == null ? Ports.findFree(ports + 1 + SPARE_PORTS) : wanted;
    tlsPort = basePort + ports;
    lab.up(shapeAt(basePort), Hosting.PLAIN, _ -> {});
    lab.agents().forEach(agent -> admins.add(lab.admin(agent)));
    allow("");
    configure("limits: {watchdogSeconds: 6}");
    listenForTls();
  }

  /** A new listener takes a restart. */
  private void listenForTls() throws Exception {
    List<Member> agent = named("a-agent1");
    lab.processes().stop(agent);
    Path processFile = deployment().processFile(agent.getFirst());
    ObjectNode process = read(processFile);
    PrivateFiles.write(
        processFile, YAML.writeValueAsString(process.set("diameterTls", process.get("tls"))));
    ObjectNode cluster = read(clusterFile());
    cluster.withObject("/sites/0/agents/0").put("diameterTls", "127.0.0.1:" + tlsPort);
    PrivateFiles.write(clusterFile(), YAML.writeValueAsString(cluster));
    repair();
  }

  private Path clusterFile() {
    return deployment().hostFolder(lab.agents().getFirst()).resolve("cluster.yaml");
  }

  /** Keeps the logs, for whoever has a failure to explain. */
  private void destroy() {
    try {
      FileTrees.delete(FOLDER.resolve("logs"));
      Files.move(lab.folder().root().resolve("logs"), FOLDER.resolve("logs"));
      lab.destroy();
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static LabShape shapeAt(int basePort) {
    return new LabShape(0, 1, 1, 1, 1, 2, 8, 2000, basePort);
  }

  private static ObjectNode read(Path file) throws IOException {
    return (ObjectNode) YAML.readTree(file.toFile());
  }
}
