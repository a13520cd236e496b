package io.kestrel.config.setup;

import static java.util.Objects.requireNonNull;

import io.kestrel.store.file.Folders;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** A file that only its owner can read, and that appears whole or not at all. */
public final class PrivateFile implements Closeable {
  private final Path target;
  private final Path draft;
  private final FileChannel channel;
  private final OutputStream out;

  public PrivateFile(Path target) throws IOException {
    this.target = target;
    Path folder = requireNonNull(target.toAbsolutePath().getParent());
    if (!Files.isWritable(folder)) {
      throw new IOException(
          "cannot write " + target + ": its folder is missing or closed to this user");
    }
    draft = Files.createTempFile(folder, "." + target.getFileName(), ".part"); // Mode 600.
    draft.toFile().deleteOnExit();
    channel = FileChannel.open(draft, StandardOpenOption.WRITE);
    out = new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 16);
  }

  /** As the constructor, but never in place of a file that is there. */
  public static PrivateFile createNew(Path target) throws IOException {
    if (Files.exists(target)) {
      throw new IOException(target + " exists: choose another name");
    }
    return new PrivateFile(target);
  }

  public OutputStream out() {
    return out;
  }

  /** What has been written so far. */
  public Path draft() throws IOException {
    out.flush();
    return draft;
  }

  public void commit() throws IOException {
    out.flush();
    channel.force(true);
    Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
    Folders.sync(requireNonNull(draft.getParent()));
  }

  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(draft);
  }
}
