package io.kestrel.config.setup;

import io.kestrel.aka.HomeKey;
import io.kestrel.config.Certificates;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ConfigException;
import io.kestrel.config.HomeKeyEntry;
import io.kestrel.config.MasterKey;
import io.kestrel.config.Member;
import io.kestrel.config.ProcessConfig;
import io.kestrel.config.ProcessConfig.Access;
import io.kestrel.config.ProcessConfig.TokenFile;
import io.kestrel.config.Secrets;
import io.kestrel.config.YamlFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The folder that {@code hss init} fills. The authority's key stays in it; each host gets a copy of
 * its own subfolder alone.
 *
 * <pre>
 * authority/     ca.pem, ca-key.pem, master-N-RANDOM.key, backup.key, backup.pub, *.token,
 *                cluster.yaml, 'restoring' until a cluster that was founded for that is opened,
 *                and 'superseded' once another has been founded to restore this one
 * hosts/HOST/    cluster.yaml, ca.pem, and for each process NAME.yaml, NAME.pem, NAME-key.pem,
 *                with the master keys for a node, and the tokens and backup.pub for an agent
 * removed/       the files of processes that have left or moved, which hold no secret
 * </pre>
 */
public final class Deployment {
  private static final Path HOSTS = Path.of("hosts");
  private static final Path REMOVED = Path.of("removed");
  private static final Path CLUSTER = Path.of("cluster.yaml");
  private static final Path CA = Path.of("ca.pem");
  private static final Path CA_KEY = Path.of("ca-key.pem");
  private static final Path BACKUP_PUBLIC = Path.of("backup.pub");
  private static final Path BACKUP_PRIVATE = Path.of("backup.key");
  private static final Path RESTORING = Path.of("restoring");
  private static final Path SUPERSEDED = Path.of("superseded");

  /** Releases up to 0.2.0 gave the number alone. */
  private static final Pattern MASTER_KEY = Pattern.compile("master-(\\d{1,9})(-\\w+)?\\.key");

  private static final TokenFile ADMIN =
      new TokenFile("admin", Access.READ_WRITE, Path.of("admin.token"));
  private static final TokenFile MONITOR =
      new TokenFile("monitor", Access.READ_ONLY, Path.of("monitor.token"));

  /**
   * What new process files say about their machines.
   *
   * @param via gives a process's {@link ProcessConfig#via}
   */
  public record Layout(
      Path dataRoot, Path witnessRoot, Function<Member, Map<String, String>> via) {}

  private final Path root;
  private final Path authority;

  public Deployment(Path root) {
    this.root = root;
    authority = root.resolve("authority");
  }

  /**
   * Adds whatever the cluster needs and the folder lacks, and refreshes each host's copy of the
   * cluster file. No key, certificate or setting is ever replaced.
   *
   * @return the processes that are new
   */
  public List<Member> update(Path clusterFile, Layout layout)
      throws IOException, GeneralSecurityException {
    String text = YamlFile.textOf(clusterFile);
    ClusterConfig cluster = ClusterConfig.parse(clusterFile, text);
    // A file with no addresses at all may be that of an upgrade, which 0.7.0 must still read.
    if (!isFounded()
        || cluster.diameter().peers().stream().anyMatch(peer -> !peer.addresses().isEmpty())) {
      cluster.checkPeers();
    }
    List<Member> known = new ArrayList<>(cluster.members());
    boolean signs = true;
    if (isFounded()) {
      cluster.checkSuccessorOf(cluster());
      known.addAll(cluster().members());
      if (cluster.members().stream().map(this::processFile).anyMatch(Files::notExists)) {
        signs = objectionToAuthority().isEmpty();
      }
      PrivateFiles.write(authority.resolve(CLUSTER), text);
    } else {
      text = withStandbys(clusterFile, text, cluster);
      found(text, BackupPair.generate(), false);
    }
    List<Member> added = new ArrayList<>();
    for (Member member : cluster.members()) {
      if (!Files.exists(processFile(member))) {
        if (signs) {
          issue(member, cluster);
        }
        add(member, known, layout);
        added.add(member);
      }
      if (member.hasAgent()) {
        addAgentSecrets(member, known);
        addListenersTls(member, cluster);
      }
    }
    for (Path folder : cluster.members().stream().map(this::hostFolder).distinct().toList()) {
      PrivateFiles.write(folder.resolve(CLUSTER), text);
    }
    return added;
  }

  /**
   * Takes the keys of processes that have left or moved out of the hosts' folders. It follows
   * {@link #update}.
   *
   * @return where those processes' own files now are
   */
  public List<Path> clearDeparted() throws IOException {
    var absolute = new Deployment(root.toAbsolutePath().normalize());
    return new Leftovers(
            absolute.root.resolve(HOSTS),
            absolute.root.resolve(REMOVED),
            absolute.authority.resolve(CA),
            cluster().members().stream().map(absolute::processFile).toList())
        .clear();
  }

  public boolean isFounded() {
    return Files.exists(authority.resolve(CLUSTER));
  }

  /**
   * Founds a cluster that admits no peer until {@link #open}. All its keys are new but the backup
   * key, so that no disk or process of the lost cluster can join it. {@link #update} comes next.
   */
  public void foundForRestore(Path clusterFile, Path backupKey)
      throws IOException, GeneralSecurityException {
    if (isFounded()) {
      throw new ConfigException(
          root
              + " already holds a cluster's keys, and a restore needs new ones; name a new folder with --out");
    }
    String text = YamlFile.textOf(clusterFile);
    ClusterConfig.parse(clusterFile, text).checkPeers();
    found(text, BackupPair.read(backupKey), true);
  }

  /**
   * Closes the folder to every change, since its keys must not reach the successor's hosts.
   *
   * @return the mark, unless the folder is no other cluster's or cannot be changed anyway
   */
  public Optional<Path> markSupersededBy(Deployment successor) throws IOException {
    if (!isFounded()
        || Files.isSameFile(authority, successor.authority)
        || !Files.isWritable(authority)) {
      return Optional.empty();
    }
    PrivateFiles.write(authority.resolve(SUPERSEDED), successor.root.toAbsolutePath() + "\n");
    return Optional.of(authority.resolve(SUPERSEDED));
  }

  /** Ends a restore: the agents will admit their peers. */
  public void open() throws IOException {
    List<Path> closed =
        cluster().members().stream()
            .map(this::processFile)
            .filter(file -> ProcessConfig.read(file).awaitsRestore())
            .toList();
    if (closed.isEmpty() && Files.notExists(authority.resolve(RESTORING))) {
      throw new ConfigException(
          "this deployment is open already; give the restored one's folder as --out");
    }
    for (Path file : closed) {
      var document = new YamlDocument(YamlFile.textOf(file));
      document.set("restoring", false);
      PrivateFiles.write(file, document.text());
    }
    Files.deleteIfExists(authority.resolve(RESTORING));
  }

  /** The cluster as of the last update. Every change begins here. */
  public ClusterConfig cluster() {
    if (!isFounded()) {
      throw new ConfigException(root + " was not made by 'hss init'; name the folder that was");
    }
    Path mark = authority.resolve(SUPERSEDED);
    if (Files.exists(mark)) {
      throw new ConfigException(
          "%s is a lost cluster's folder: name the restored one, founded in %s, with --out. If that was a rehearsal and this cluster still runs, delete %s"
              .formatted(root, YamlFile.textOf(mark).strip(), mark));
    }
    return ClusterConfig.read(authority.resolve(CLUSTER));
  }

  public Path hostFolder(Member member) {
    return root.resolve(HOSTS).resolve(member.host());
  }

  public Path processFile(Member member) {
    return hostFolder(member).resolve(member.name() + ".yaml");
  }

  public String adminToken() {
    return Secrets.token(authority.resolve(ADMIN.file()));
  }

  /** An id that no node of the site has ever had, since a removed node may leave data behind. */
  public int nextNodeId(String site) throws IOException {
    Pattern processFile = Pattern.compile(Pattern.quote(site) + "-node(\\d+)\\.yaml");
    int next = 1;
    for (Path folder : List.of(root.resolve(HOSTS), root.resolve(REMOVED))) {
      try (Stream<Path> files = Files.exists(folder) ? Files.walk(folder, 2) : Stream.empty()) {
        next =
            files
                .map(file -> processFile.matcher(String.valueOf(file.getFileName())))
                .filter(Matcher::matches)
                .mapToInt(name -> Integer.parseInt(name.group(1)) + 1)
                .reduce(next, Math::max);
      }
    }
    return next;
  }

  /** Gives every process a new key and certificate, under the same authority. */
  public void renewCertificates() throws IOException, GeneralSecurityException {
    ClusterConfig cluster = cluster();
    Optional<String> objection = objectionToAuthority();
    if (objection.isPresent()) {
      throw new ConfigException(objection.get());
    }
    for (Member member : cluster.members()) {
      issue(member, cluster);
    }
  }

  /** Why a process would refuse what the authority in this folder signs, if so. */
  public Optional<String> objectionToAuthority() throws IOException {
    Path own = authority.resolve(CA);
    try {
      Certificates.requirePair(own, authority.resolve(CA_KEY), false);
    } catch (ConfigException e) {
      return Optional.ofNullable(e.getMessage());
    }
    X509Certificate signer = Certificates.in(own).getFirst();
    if (signer.getNotAfter().toInstant().isBefore(Instant.now())) {
      return Optional.of(own + " has expired: make a new authority, as docs/secrets.md says");
    }
    for (Path file :
        cluster().members().stream().map(this::processFile).filter(Files::exists).toList()) {
      Path trusted = ProcessConfig.read(file).tls().ca();
      // A path of the host's own cannot be seen from here.
      if (Files.exists(trusted) && !Certificates.vouchesFor(trusted, signer)) {
        return Optional.of(
            "%s lacks the authority in %s, so its host would refuse what that signs. If you have retired that authority, put the present one's ca.pem and ca-key.pem in its place. If it is new, append it to each host's ca.pem first"
                .formatted(trusted, own));
      }
    }
    return Optional.empty();
  }

  /** Where the process's certificate belongs. {@link #update} makes none that would be refused. */
  public Path certificate(Member member) {
    return hostFolder(member).resolve(tlsOf(member).certificate());
  }

  /** Puts a new master key first in every node's list. The old ones stay, to read older files. */
  public Path addMasterKey() throws IOException {
    List<Member> nodes = cluster().members().stream().filter(Member::isNode).toList();
    if (secretsOf(nodes)
        .flatMap(secrets -> secrets.masterKeys().stream())
        .anyMatch(key -> key.file() == null)) {
      throw new ConfigException(
          "the nodes get a master key from a command; make the new key in your key service, and put its command first in masterKeys");
    }
    Path key = newMasterKey();
    for (Member node : nodes) {
      handOut(node, authority, List.of(key));
      var document = new YamlDocument(YamlFile.textOf(processFile(node)));
      document.list("masterKeys").addFirst(document.nodeOf(key.toString()));
      PrivateFiles.write(processFile(node), document.text());
    }
    return authority.resolve(key);
  }

  /**
   * Gives every node a key for SUCIs, and returns its public key. An id is never given another key,
   * since SIMs may still have the first.
   *
   * @param hex the private key, or null for a new one
   */
  public byte[] addHomeKey(int id, HomeKey.Profile profile, @Nullable String hex)
      throws IOException {
    List<Member> nodes = cluster().members().stream().filter(Member::isNode).toList();
    String secret = hex == null ? Secrets.generate() : hex;
    if (id < 0 || id > HomeKeyEntry.HIGHEST_ID || !secret.matches("\\p{XDigit}{64}")) {
      throw new ConfigException("a home key has an id from 0 to 255, and 64 hex digits");
    }
    if (secretsOf(nodes)
        .flatMap(each -> each.homeKeys().stream())
        .anyMatch(key -> key.id() == id)) {
      throw new ConfigException("home key " + id + " is in use; give the new key another id");
    }
    byte[] publicKey = new HomeKey(profile, HexFormat.of().parseHex(secret)).publicKey();
    Path file = Path.of("home-%d-%s.key".formatted(id, HexFormat.of().formatHex(publicKey, 1, 7)));
    PrivateFiles.write(authority.resolve(file), secret + "\n");
    for (Member node : nodes) {
      handOut(node, authority, List.of(file));
      List<HomeKeyEntry> keys =
          new ArrayList<>(ProcessConfig.readAsWritten(processFile(node)).homeKeys());
      keys.add(new HomeKeyEntry(id, profile, file, List.of()));
      var document = new YamlDocument(YamlFile.textOf(processFile(node)));
      document.setRecords("homeKeys", keys);
      PrivateFiles.write(processFile(node), document.text());
    }
    return publicKey;
  }

  /**
   * A new cluster with a site of several nodes has standbys, unless its file says otherwise. They
   * are written into that file, since one without the setting may be that of a cluster which has
   * none.
   */
  private static String withStandbys(Path clusterFile, String text, ClusterConfig cluster)
      throws IOException {
    if (cluster.rebuildAfterSeconds() == 0
        || cluster.sites().stream().allMatch(site -> site.nodes().size() < 2)
        || new YamlDocument(text).has("standbys")) {
      return text;
    }
    new ClusterEditor(clusterFile).addStandbys();
    return YamlFile.textOf(clusterFile);
  }

  private void found(String clusterText, KeyPair backup, boolean restoring)
      throws IOException, GeneralSecurityException {
    if (Files.exists(root.resolve(HOSTS))) {
      // New keys would lock the existing hosts out, and their data with them.
      throw new ConfigException(
          authority.resolve(CLUSTER) + " is missing; restore that folder, or use an empty one");
    }
    Authority.create(authority.resolve(CA), authority.resolve(CA_KEY));
    Pem.write(authority.resolve(BACKUP_PUBLIC), backup.getPublic());
    Pem.write(authority.resolve(BACKUP_PRIVATE), backup.getPrivate());
    newMasterKey();
    for (Path secret : List.of(ADMIN.file(), MONITOR.file())) {
      PrivateFiles.write(authority.resolve(secret), Secrets.generate() + "\n");
    }
    if (restoring) {
      PrivateFiles.write(authority.resolve(RESTORING), "");
    }
    PrivateFiles.write(authority.resolve(CLUSTER), clusterText);
  }

  private void add(Member member, List<Member> known, Layout layout) throws IOException {
    SecretFiles secrets = member.isNode() ? handOut(member, nodeSecrets(known)) : null;
    // While the authority changes, the hosts trust two.
    Path trusting =
        known.stream()
            .map(this::hostFolder)
            .filter(folder -> Files.exists(folder.resolve(CA)))
            .findFirst()
            .orElse(authority);
    handOut(member, trusting, List.of(CA));
    Optional<Path> former =
        known.stream()
            .filter(other -> member.hasAgent() && other.name().equals(member.name()))
            .map(this::processFile)
            .filter(Files::exists)
            .findFirst();
    var process =
        new ProcessConfig(
            member.name(),
            CLUSTER,
            layout.dataRoot.resolve(member.name()),
            member.isNode() ? layout.witnessRoot.resolve(member.name()) : null,
            tlsOf(member),
            secrets == null ? List.of() : secrets.masterKeys(),
            secrets == null ? List.of() : secrets.homeKeys(),
            List.of(),
            former.map(ProcessConfig::readAsWritten).map(ProcessConfig::auditLog).orElse(null),
            null,
            null,
            carry(member, former, ProcessConfig::adminTls),
            carry(member, former, ProcessConfig::diameterTls),
            carry(member, former, ProcessConfig::udmTls),
            layout.via.apply(member));
    PrivateFiles.write(processFile(member), YamlFile.format(process));
  }

  /** A process that moves keeps a listener's TLS, and the files of it that its old folder has. */
  private ProcessConfig.@Nullable Tls carry(
      Member member,
      Optional<Path> formerFile,
      Function<ProcessConfig, ProcessConfig.@Nullable Tls> listener)
      throws IOException {
    Path file = formerFile.map(path -> path.toAbsolutePath().normalize()).orElse(null);
    ProcessConfig.Tls tls = file == null ? null : listener.apply(ProcessConfig.readAsWritten(file));
    if (file == null || tls == null) {
      return null;
    }
    Path folder = file.resolveSibling("");
    List<Path> paths =
        Stream.of(tls.ca(), tls.certificate(), tls.key())
            .map(path -> path.startsWith(folder) ? folder.relativize(path) : path)
            .toList();
    handOut(
        member,
        folder,
        paths.stream()
            .filter(path -> !path.isAbsolute() && !path.startsWith(".."))
            .filter(path -> Files.exists(folder.resolve(path)))
            .toList());
    return new ProcessConfig.Tls(paths.get(0), paths.get(1), paths.get(2));
  }

  /** For a new agent, and for a node that takes one in. */
  private void addAgentSecrets(Member member, List<Member> known) throws IOException {
    if (!ProcessConfig.read(processFile(member)).adminTokens().isEmpty()) {
      return;
    }
    SecretFiles secrets = handOut(member, agentSecrets(known));
    var document = new YamlDocument(YamlFile.textOf(processFile(member)));
    document.setRecords("adminTokens", secrets.tokens());
    Path backupKey = secrets.backupKey();
    if (backupKey != null) {
      document.set("backupKey", backupKey.toString());
    }
    if (Files.exists(authority.resolve(RESTORING))) {
      document.set("restoring", true);
    }
    PrivateFiles.write(processFile(member), document.text());
  }

  /** A listener that needs TLS and has no setting for it gets the agent's own certificate. */
  private void addListenersTls(Member member, ClusterConfig cluster) throws IOException {
    var agent = cluster.agent(member.site(), member.id());

    var document = new YamlDocument(YamlFile.textOf(processFile(member)));

    boolean changed = !agent.admin().onLoopback() && document.copyIfAbsent("tls", "adminTls");
    changed |= agent.diameterTls() != null && document.copyIfAbsent("tls", "diameterTls");
    changed |=
        agent.udm() != null && !agent.udm().onLoopback() && document.copyIfAbsent("tls", "udmTls");
    if (changed) {
      PrivateFiles.write(processFile(member), document.text());
    }
  }

  /** Those of another node, if there is one: the first ones may have been retired. */
  private SecretFiles nodeSecrets(List<Member> members) throws IOException {
    return secretsOf(members)
        .map(SecretFiles::ofNode)
        .filter(named -> !named.masterKeys().isEmpty())
        .findFirst()
        .orElse(
            new SecretFiles(
                authority,
                masterKeys().stream().map(MasterKey::in).toList(),
                List.of(),
                List.of(),
                null));
  }

  /** The same for an agent. One that the cluster file has just dropped counts too. */
  private SecretFiles agentSecrets(List<Member> members) {
    return secretsOf(members)
        .map(SecretFiles::ofAgent)
        .filter(named -> !named.tokens().isEmpty())
        .findFirst()
        .orElse(
            new SecretFiles(
                authority, List.of(), List.of(), List.of(ADMIN, MONITOR), BACKUP_PUBLIC));
  }

  private Stream<SecretFiles> secretsOf(List<Member> members) {
    return members.stream().map(this::processFile).filter(Files::exists).map(SecretFiles::namedIn);
  }

  private SecretFiles handOut(Member member, SecretFiles secrets) throws IOException {
    handOut(member, secrets.folder(), secrets.inFolder());
    return secrets;
  }

  private static ProcessConfig.Tls tlsOf(Member member) {
    return new ProcessConfig.Tls(
        CA, Path.of(member.name() + ".pem"), Path.of(member.name() + "-key.pem"));
  }

  private void issue(Member member, ClusterConfig cluster)
      throws IOException, GeneralSecurityException {
    ProcessConfig.Tls tls = tlsOf(member);
    Path folder = hostFolder(member);
    new Authority(authority.resolve(CA), authority.resolve(CA_KEY))
        .issue(
            member,
            cluster.hssHost(),
            folder.resolve(tls.certificate()),
            folder.resolve(tls.key()));
  }

  private void handOut(Member member, Path from, List<Path> files) throws IOException {
    for (Path file : files) {
      Path copy = hostFolder(member).resolve(file);
      if (!Files.exists(copy)) {
        PrivateFiles.write(copy, YamlFile.textOf(from.resolve(file)));
      }
    }
  }

  /** The newest first. */
  private List<Path> masterKeys() throws IOException {
    try (Stream<Path> files = Files.list(authority)) {
      return files
          .map(authority::relativize)
          .filter(file -> numberOf(file) > 0)
          .sorted(Comparator.comparingInt(Deployment::numberOf).reversed())
          .toList();
    }
  }

  /** Its name is unique, so that copying another cluster's folder to a host replaces no key. */
  private Path newMasterKey() throws IOException {
    int number = masterKeys().stream().mapToInt(Deployment::numberOf).max().orElse(0) + 1;
    Path key =
        Path.of("master-%d-%012x.key".formatted(number, new SecureRandom().nextLong(1L << 48)));
    PrivateFiles.write(authority.resolve(key), Secrets.generate() + "\n");
    return key;
  }

  /** Zero for a file that is no master key. */
  private static int numberOf(Path file) {
    Matcher name = MASTER_KEY.matcher(file.toString());
    return name.matches() ? Integer.parseInt(name.group(1)) : 0;
  }
}
