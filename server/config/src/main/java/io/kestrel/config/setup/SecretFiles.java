package io.kestrel.config.setup;

import io.kestrel.config.HomeKeyEntry;
import io.kestrel.config.MasterKey;
import io.kestrel.config.ProcessConfig;
import io.kestrel.config.ProcessConfig.TokenFile;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shared secrets that a process file names. Relative paths are in {@code folder}. */
record SecretFiles(
    Path folder,
    List<MasterKey> masterKeys,
    List<HomeKeyEntry> homeKeys,
    List<TokenFile> tokens,
    @Nullable Path backupKey) {

  static SecretFiles namedIn(Path processFile) {
    Path file = processFile.toAbsolutePath().normalize();
    Path folder = file.resolveSibling("");
    UnaryOperator<Path> local = path -> path.startsWith(folder) ? folder.relativize(path) : path;
    ProcessConfig process = ProcessConfig.read(file);
    Path backupKey = process.backupKey();
    return new SecretFiles(
        folder,
        process.masterKeys().stream()
            .map(key -> key.files().map(local).map(MasterKey::in).findAny().orElse(key))
            .toList(),
        process.homeKeys().stream()
            .map(key ->
                key.file() == null
                    ? key
                    : new HomeKeyEntry(key.id(), key.profile(), local.apply(key.file()), List.of()))
            .toList(),
        process.adminTokens().stream()
            .map(token -> new TokenFile(token.name(), token.role(), local.apply(token.file())))
            .toList(),
        backupKey == null ? null : local.apply(backupKey));
  }

  /** Files outside the folder are the operator's to provide. */
  List<Path> inFolder() {
    return Stream.of(
            masterKeys.stream().flatMap(MasterKey::files),
            homeKeys.stream().flatMap(key -> Stream.ofNullable(key.file())),
            tokens.stream().map(TokenFile::file),
            Stream.ofNullable(backupKey))
        .flatMap(files -> files)
        .filter(file -> !file.isAbsolute())
        .toList();
  }

  SecretFiles ofNode() {
    return new SecretFiles(folder, masterKeys, homeKeys, List.of(), null);
  }

  SecretFiles ofAgent() {
    return new SecretFiles(folder, List.of(), List.of(), tokens, backupKey);
  }
}
