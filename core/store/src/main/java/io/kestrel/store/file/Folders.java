package io.kestrel.store.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;

/** Makes folders that outlast a power cut. By fsync(2), that takes a sync of each one's parent. */
public final class Folders {
  private Folders() {}

  /** Makes the folder and those above it, where they are missing. */
  public static Path create(Path folder, FileAttribute<?>... attributes) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      create(parent, attributes);
      Files.createDirectories(folder, attributes);
      sync(parent);
    }
    return folder;
  }

  /** The same, for their owner alone. */
  public static void createPrivate(Path folder) throws IOException {
    create(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** Puts a folder's entries on disk, or a file's bytes. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
