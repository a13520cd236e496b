package io.kestrel.config.setup;

import io.kestrel.config.ProcessConfig;
import io.kestrel.store.file.Folders;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Clears the hosts' folders of what was made for processes that have left or moved.
 *
 * <p>Only what can be made or copied again is deleted. A process's file may hold the operator's
 * edits, and its name keeps a node's id from being used again, so it is put aside.
 */
final class Leftovers {
  private static final String CERTIFICATE = ".+-(node|agent)\\d+\\.pem";

  private final Path hosts;
  private final Path removed;
  private final Path authorityCertificate;
  private final List<Path> current;

  /**
   * All paths are absolute and normal. {@code current} has the files of the cluster's processes.
   */
  Leftovers(Path hosts, Path removed, Path authorityCertificate, List<Path> current) {
    this.hosts = hosts;
    this.removed = removed;
    this.authorityCertificate = authorityCertificate;
    this.current = current;
  }

  /** Returns the new places of the process files that were put aside. */
  List<Path> clear() throws IOException {
    List<Path> kept = new ArrayList<>();
    for (Path certificate : certificatesOfDeparted()) {
      Path folder = certificate.resolveSibling("");
      Path processFile = beside(certificate, ".yaml");
      Set<Path> unused = new HashSet<>(List.of(beside(certificate, "-key.pem"), certificate));
      if (Files.exists(processFile)) {
        unused.addAll(copiesNamedIn(processFile));
      }
      current.forEach(file -> ProcessConfig.read(file).files().forEach(unused::remove));

      // The certificate goes last, so that the next run finds what an interrupted one has left.
      boolean certificateIsUnused = unused.remove(certificate);
      for (Path file : unused) {
        Files.deleteIfExists(file);
      }
      if (Files.exists(processFile)) {
        kept.add(putAside(processFile));
      }
      if (certificateIsUnused) {
        Files.delete(certificate);
      }
      deleteIfEmpty(folder);
    }
    return kept;
  }

  /** A certificate names its host, which tells a folder of ours from an operator's copy of it. */
  private List<Path> certificatesOfDeparted() throws IOException {
    try (Stream<Path> files = Files.walk(hosts, 2)) {
      return files
          .filter(file -> nameOf(file).matches(CERTIFICATE))
          .filter(file -> !current.contains(beside(file, ".yaml")))
          .filter(file ->
              Authority.hasIssued(authorityCertificate, file, nameOf(file.resolveSibling(""))))
          .sorted()
          .toList();
    }
  }

  /** The files beside it that it names, and that the authority or another host has too. */
  private List<Path> copiesNamedIn(Path processFile) throws IOException {
    ProcessConfig process = ProcessConfig.read(processFile);
    List<Path> copies = new ArrayList<>();
    for (Path file : process.files()) {
      boolean isOurs = nameOf(file).equals("cluster.yaml") || hasTwin(file);
      if (isOurs && file.equals(processFile.resolveSibling(nameOf(file)))) {
        copies.add(file);
      }
    }
    return copies;
  }

  private boolean hasTwin(Path file) throws IOException {
    for (Path other : Stream.concat(Stream.of(authorityCertificate), current.stream()).toList()) {
      Path twin = other.resolveSibling(nameOf(file));
      if (Files.exists(file)
          && Files.exists(twin)
          && !Files.isSameFile(file, twin)
          && Files.mismatch(file, twin) < 0) {
        return true;
      }
    }
    return false;
  }

  private Path putAside(Path processFile) throws IOException {
    PrivateFiles.createFolder(removed);
    // A name can leave the same host twice.
    Path folder = Files.createTempDirectory(removed, nameOf(processFile.resolveSibling("")) + "-");
    Folders.sync(removed);
    Path moved = Files.move(processFile, folder.resolve(nameOf(processFile)));
    Folders.sync(folder);
    return moved;
  }

  private static void deleteIfEmpty(Path folder) throws IOException {
    try {
      Files.delete(folder);
    } catch (DirectoryNotEmptyException _) {
      // Another process's files, or the operator's.
    }
  }

  private static Path beside(Path certificate, String ending) {
    return certificate.resolveSibling(nameOf(certificate).replaceFirst("\\.pem$", ending));
  }

  private static String nameOf(Path file) {
    return String.valueOf(file.getFileName());
  }
}
