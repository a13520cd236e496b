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

  /** In the guest, site a also listens for SCTP on these hosts, at the port that it has for TCP. */
  public static final List<String> SCTP_HOSTS = List.of("127.0.0.2", "127.0.0.3");

  static final Path FOLDER = Path.of("target/interop").toAbsolutePath();

  private static final YAMLMapper YAML = new YAMLMapper();
  private static final String PEERS =
      """
      - {host: limited.REALM, roles: [mme], maxRequestsPerSecond: 1}
      - {host: limited-5012.REALM, roles: [mme], maxRequestsPerSecond: 1, busyCode: 5012}
      - {host: sms-only.REALM, roles: [sms-centre]}
      - {host: 'gmlc*.REALM', roles: [gmlc]}
      - {host: 'aaa*.REALM', roles: [aaa-server]}
      - {host: 'ipsmgw*.ims.mnc001.mcc001.3gppnetwork.org', roles: [application-server, sms-centre, ip-sm-gw]}
      - {host: dra-tls.REALM, roles: [relay, mme, sms-centre], requireTls: true}
      - {host: gentle.REALM, roles: [mme], busyCode: 5012, fateUnknownCode: 5012}
      - {host: old-hss.REALM, roles: [hss]}
      - {host: spare-hss.REALM, roles: [hss]}
      - {host: hss.partner.example, roles: [hss]}
      - {host: '*.ims.mnc001.mcc001.3gppnetwork.org', roles: [cscf, application-server]}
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
    return Files.readAllLines(lab.folder().daemon(agent(site).name()).log()).stream()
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

  private Member agent(String site) {
    return lab.agents().get(LabShape.SITES.indexOf(site));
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
    lab.layOut(shapeAt(basePort));
    allow("");
    configure("limits: {watchdogSeconds: 6}");
    addListeners();
    lab.found();
    lab.agents().forEach(agent -> admins.add(lab.admin(agent)));
  }

  private void addListeners() throws IOException {
    Path processFile = deployment().processFile(agent("a"));
    ObjectNode process = read(processFile);
    PrivateFiles.write(
        processFile, YAML.writeValueAsString(process.set("diameterTls", process.get("tls"))));
    ObjectNode cluster = read(clusterFile());
    ObjectNode entry =
        cluster.withObject(agent("a").isNode() ? "/sites/0/nodes/0/agent" : "/sites/0/agents/0");
    entry.put("diameterTls", "127.0.0.1:" + tlsPort);
    if (Guest.INSIDE) {
      SCTP_HOSTS.forEach(host -> entry.withArray("diameterSctp").add(host + ":" + port("a")));
    }
    PrivateFiles.write(clusterFile(), YAML.writeValueAsString(cluster));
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
    // An emulated processor is slow, so the guest gets few processes.
    return Guest.INSIDE
        ? new LabShape(0, 1, 1, 0, 1, 1, 3, 2000, basePort, false, false)
        : new LabShape(0, 1, 1, 1, 1, 2, 8, 2000, basePort, false, false);
  }

  private static ObjectNode read(Path file) throws IOException {
    return (ObjectNode) YAML.readTree(file.toFile());
  }
}
