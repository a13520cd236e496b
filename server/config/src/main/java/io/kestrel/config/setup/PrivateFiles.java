package io.kestrel.config.setup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.store.file.Folders;
import java.io.IOException;
import java.nio.file.Path;

/** Makes files and folders that only their owner can read. */
public final class PrivateFiles {
  private PrivateFiles() {}

  public static void write(Path file, String text) throws IOException {
    createFolder(file.toAbsolutePath().resolveSibling(""));
    try (var draft = new PrivateFile(file)) {
      draft.out().write(text.getBytes(UTF_8));
      draft.commit();
    }
  }

  public static void createFolder(Path folder) throws IOException {
    Folders.createPrivate(folder);
  }
}
