package io.kestrel.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The file of one process: where its own things are. {@link Configuration} checks it.
 *
 * @param dataDir a node's logs and snapshots, and an agent's audit log unless that has a place
 * @param witnessDir a node's folder in memory, which outlives the process but not the machine
 * @param tls for links between processes
 * @param masterKeys a node's keys: the first encrypts, and all decrypt
 * @param homeKeys those with which a node reveals SUCIs
 * @param backupKey the public key to which an agent encrypts backups
 * @param restoring set while an agent of a cluster that was founded for a restore admits no peer
 * @param via by site name, a host to dial in place of that site's nodes, on their own ports
 */
public record ProcessConfig(
    String name,
    Path cluster,
    Path dataDir,
    @Nullable Path witnessDir,
    Tls tls,
    @Default("[]") List<MasterKey> masterKeys,
    @Default("[]") List<HomeKeyEntry> homeKeys,
    @Default("[]") List<TokenFile> adminTokens,
    @Nullable AuditLog auditLog,
    @Nullable Path backupKey,
    @Nullable Boolean restoring,
    @Nullable Tls adminTls,
    @Nullable Tls diameterTls,
    @Nullable Tls udmTls,
    @Default("{}") Map<String, String> via) {

  public ProcessConfig {
    via.forEach((site, host) -> ClusterConfig.requireHost("via/" + site, host));
    InvalidSetting.require(
        homeKeys.stream().map(HomeKeyEntry::id).distinct().count() == homeKeys.size(),
        "homeKeys",
        "use each id once");
  }

  /** PEM files. The key is PKCS #8, and {@code ca} holds the authorities that are trusted. */
  public record Tls(Path ca, Path certificate, Path key) {}

  /** A bearer token. The audit log shows its name. */
  public record TokenFile(String name, Access role, Path file) {}

  /** What a token may do. */
  public enum Access {
    READ_ONLY,
    READ_WRITE
  }

  /** The file is rotated at {@code megabytes}, and so many {@code oldFiles} stay. */
  public record AuditLog(
      @Nullable Path file,
      @Default("" + AuditLog.MEGABYTES) int megabytes,
      @Default("" + AuditLog.MAX_OLD_FILES) int oldFiles) {
    private static final int MEGABYTES = 100;

    /** Logback keeps no more. */
    private static final int MAX_OLD_FILES = 20;

    public AuditLog {
      InvalidSetting.requireRange("megabytes", megabytes, 1, 1_000_000);
      InvalidSetting.requireRange("oldFiles", oldFiles, 1, MAX_OLD_FILES);
    }
  }

  public AuditLog auditLogOrDefault() {
    return Objects.requireNonNullElse(
        auditLog, new AuditLog(null, AuditLog.MEGABYTES, AuditLog.MAX_OLD_FILES));
  }

  public Path auditFile() {
    return Objects.requireNonNullElse(auditLogOrDefault().file, dataDir.resolve("audit.log"));
  }

  public boolean awaitsRestore() {
    return Boolean.TRUE.equals(restoring);
  }

  /** The cluster file and every key, token and certificate that this file names. */
  public List<Path> files() {
    List<Path> files = new ArrayList<>(List.of(cluster));
    masterKeys.stream().flatMap(MasterKey::files).forEach(files::add);
    homeKeys.forEach(key -> Stream.ofNullable(key.file()).forEach(files::add));
    adminTokens.forEach(token -> files.add(token.file()));
    Stream.ofNullable(backupKey).forEach(files::add);
    Stream.of(tls, adminTls, diameterTls, udmTls)
        .filter(Objects::nonNull)
        .forEach(each -> files.addAll(List.of(each.ca(), each.certificate(), each.key())));
    return files;
  }

  /** Reads the file alone, without what it refers to. */
  public static ProcessConfig read(Path file) {
    return YamlFile.open(file).as(ProcessConfig.class);
  }

  /** As {@link #read}, but relative paths stay relative. */
  public static ProcessConfig readAsWritten(Path file) {
    return YamlFile.open(file).as(ProcessConfig.class, Path.of(""));
  }
}
