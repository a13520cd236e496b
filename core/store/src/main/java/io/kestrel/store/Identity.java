package io.kestrel.store;

import io.kestrel.codec.Level;
import java.io.IOException;
import java.util.random.RandomGenerator;

/**
 * The file that gives the id under which the witness knows this disk. It is a header alone, and
 * needs no master key, so that it never holds up a rotation.
 */
final class Identity {
  private static final String NAME = Kind.IDENTITY.fileName(0);

  private Identity() {}

  /** An id is never 0, which the witness uses for none. */
  static long draw(RandomGenerator random) {
    return random.nextLong() | 1;
  }

  /** The id, or 0 if the file is missing or damaged. */
  static long read(Folder folder) throws IOException {
    try {
      return folder.list().contains(NAME) ? Header.read(folder, NAME).id() : 0;
    } catch (DamagedException e) {
      return 0;
    }
  }

  /** A crash may tear the file, which is harmless: the witness does not hold the id yet. */
  static void write(Folder folder, Level level, long id) throws IOException {
    try (Folder.Output file = folder.create(NAME, 0)) {
      file.append(
          new Header(level.number(), Kind.IDENTITY, 0, id, 0, 0, 0, 0, 0).toBytes(), Header.BYTES);
      file.sync();
    }
    folder.syncNames();
  }
}
