package io.kestrel.store;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import java.io.IOException;
import java.io.InputStream;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;

/**
 * The start of every file. The size, the version and the checksum keep their place in all versions.
 *
 * <pre>
 * magic 4 | version 2 | kind 2 | keyId 8 | id 8 | salt 8 | subject 8 | position 8 | previousId 8 |
 * previousLast 8 | CRC-32C 4
 * </pre>
 *
 * @param keyId the master key
 * @param id random, and with {@code salt} makes the file's key unique
 * @param subject a segment's sequence number or a snapshot's partition, as in the file's name
 * @param position the batch that a segment's numbers follow, or the last that a snapshot covers
 * @param previousId the id of the segment before this one, or of the one that a snapshot is
 *     anchored in
 * @param previousLast the last batch that counts in that segment
 */
record Header(
    int version,
    Kind kind,
    long keyId,
    long id,
    long salt,
    long subject,
    long position,
    long previousId,
    long previousLast) {
  static final int BYTES = 68;
  private static final int MAGIC = 0x5353484b; // "KHSS"

  /** A file's version is the {@link Level} at which it was begun. */
  private static final int VERSION = Level.LATEST.number();

  /** Each version only adds kinds of record or marks, which an earlier release could not read. */
  private static final int OLDEST_VERSION = 1;

  static Header fresh(
      Level level, Kind kind, Keyring keys, RandomGenerator random, long subject, long position) {
    return new Header(
        level.number(),
        kind,
        keys.currentId(),
        random.nextLong(),
        random.nextLong(),
        subject,
        position,
        0,
        0);
  }

  Header after(long segmentId, long lastBatch) {
    return new Header(version, kind, keyId, id, salt, subject, position, segmentId, lastBatch);
  }

  static Header read(Folder folder, String name) throws IOException {
    byte[] bytes;
    try (InputStream file = folder.read(name)) {
      bytes = file.readNBytes(BYTES);
    }
    Decoder in = new Decoder(bytes);
    if (bytes.length < BYTES
        || new Decoder(bytes, BYTES - Integer.BYTES, Integer.BYTES).getInt() != checksum(bytes)
        || in.getInt() != MAGIC) {
      throw new DamagedException(name + " has a damaged header");
    }
    int version = in.getShort();
    if (version < OLDEST_VERSION || version > VERSION) {
      throw new UnreadableException(
          "%s has format version %d, but this release reads up to version %d: run a newer release"
              .formatted(name, version, VERSION));
    }
    int kind = in.getShort();
    if (kind >= Kind.values().length) {
      throw new DamagedException(name + " has a damaged header");
    }
    Header header =
        new Header(
            version,
            Kind.values()[kind],
            in.getLong(),
            in.getLong(),
            in.getLong(),
            in.getLong(),
            in.getLong(),
            in.getLong(),
            in.getLong());
    if (!header.fileName().equals(Aside.originalName(name))) {
      throw new DamagedException(name + " was written as " + header.fileName());
    }
    return header;
  }

  String fileName() {
    return kind.fileName(subject);
  }

  byte[] toBytes() {
    Encoder out = new Encoder(BYTES).putInt(MAGIC).putShort(version).putShort(kind.ordinal());
    out.putLong(keyId).putLong(id).putLong(salt).putLong(subject).putLong(position);
    out.putLong(previousId).putLong(previousLast);
    return out.putInt(checksum(out.array())).toBytes();
  }

  private static int checksum(byte[] header) {
    CRC32C crc = new CRC32C();
    crc.update(header, 0, BYTES - Integer.BYTES);
    return (int) crc.getValue();
  }
}
