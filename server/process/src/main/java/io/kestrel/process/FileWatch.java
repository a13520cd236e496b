package io.kestrel.process;

import io.kestrel.config.ProcessConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Notices changes to a process's file and to those that it names. It polls, which also sees a
 * symbolic link being pointed elsewhere.
 */
final class FileWatch {
  private final Path processFile;
  private final Map<Path, Map<String, Object>> stamps = new HashMap<>();
  private boolean changing;

  FileWatch(Path processFile) {
    this.processFile = processFile;
  }

  /**
   * Watches the process's file and those that it names now. Call it before they are read, so that
   * no later change is missed, not even the repair of a file that is then refused.
   */
  void follow() {
    stamps.computeIfAbsent(processFile, FileWatch::stamp);
    List<Path> files = new ArrayList<>(ProcessConfig.read(processFile).files());
    files.add(processFile);
    stamps.keySet().retainAll(files);
    files.forEach(file -> stamps.computeIfAbsent(file, FileWatch::stamp));
  }

  /** True at the first quiet poll after a change, so that a file is not read half written. */
  boolean hasSettledOnChange() {
    var before = Map.copyOf(stamps);
    stamps.replaceAll((file, _) -> stamp(file));
    boolean wasChanging = changing;
    changing = !stamps.equals(before);
    return wasChanging && !changing;
  }

  private static Map<String, Object> stamp(Path file) {
    try {
      return Files.readAttributes(file, "unix:ino,size,ctime");
    } catch (IOException missing) {
      return Map.of();
    }
  }
}
