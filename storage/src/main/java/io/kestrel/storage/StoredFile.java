package io.kestrel.storage;

import java.io.IOException;
import javax.crypto.SecretKey;

/** A file of the store, with a sound header and a known key. */
record StoredFile(String name, Header header, SecretKey key) {
  /** What a file holds. Its name is the prefix and then its header's subject. */
  enum Kind {
    SEGMENT("log-"),
    SNAPSHOT("snapshot-");

    private final String prefix;

    Kind(String prefix) {
      this.prefix = prefix;
    }

    /** Names sort as their subjects do. */
    String fileName(long subject) {
      String digits = Long.toString(subject);
      return prefix + "0".repeat(Math.max(0, 10 - digits.length())) + digits;
    }

    boolean names(String name) {
      return name.startsWith(prefix)
          && name.chars().skip(prefix.length()).allMatch(Character::isDigit);
    }
  }

  static StoredFile of(Kind kind, Header header, Keyring keys) {
    String name = kind.fileName(header.subject());
    return new StoredFile(name, header, keys.fileKey(name, header));
  }

  static StoredFile find(Folder folder, Kind kind, String name, Keyring keys) throws IOException {
    StoredFile file = of(kind, Header.read(folder, name), keys);
    if (!file.name.equals(name)) {
      throw new DamagedException(name + " was written as " + file.name);
    }
    return file;
  }

  RecordWriter create(Folder folder, int reserveBytes) throws IOException {
    return new RecordWriter(folder, name, header, key, reserveBytes);
  }
}
