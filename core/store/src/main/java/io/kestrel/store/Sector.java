package io.kestrel.store;

import io.kestrel.codec.LittleEndian;
import java.util.zip.CRC32C;

/**
 * The 512 bytes of a {@link Spool} that a disk writes whole or not at all. So a power cut leaves
 * each sector sound, with this lap's number or an earlier one's, and anything else is damage.
 *
 * <pre>
 * payload 492 | number 8 | number - flush 4 | number - oldest 4 | CRC-32C xor the spool's id 4
 * </pre>
 */
final class Sector {
  static final int BYTES = 512;
  static final int PAYLOAD_BYTES = 492;

  private static final int NUMBER = PAYLOAD_BYTES;
  private static final int FLUSH = NUMBER + Long.BYTES;
  private static final int OLDEST = FLUSH + Integer.BYTES;
  private static final int CHECKSUM = OLDEST + Integer.BYTES;

  private final CRC32C crc = new CRC32C();
  private final int salt;

  Sector(long spoolId) {
    salt = (int) spoolId;
  }

  /**
   * Completes the sector whose payload is in place.
   *
   * @param number counts all sectors that the spool has had
   * @param flush the first sector of its flush; all before that one are synced
   * @param oldest the first sector that the segments may lack
   */
  void seal(byte[] bytes, int at, long number, long flush, long oldest) {
    LittleEndian.putLong(bytes, at + NUMBER, number);
    LittleEndian.putInt(bytes, at + FLUSH, (int) (number - flush));
    LittleEndian.putInt(bytes, at + OLDEST, (int) (number - oldest));
    LittleEndian.putInt(bytes, at + CHECKSUM, checksum(bytes, at));
  }

  boolean isSound(byte[] bytes, int at) {
    return at + BYTES <= bytes.length
        && LittleEndian.getInt(bytes, at + CHECKSUM) == checksum(bytes, at);
  }

  static long number(byte[] bytes, int at) {
    return LittleEndian.getLong(bytes, at + NUMBER);
  }

  static long flush(byte[] bytes, int at) {
    return number(bytes, at) - LittleEndian.getInt(bytes, at + FLUSH);
  }

  static long oldest(byte[] bytes, int at) {
    return number(bytes, at) - LittleEndian.getInt(bytes, at + OLDEST);
  }

  private int checksum(byte[] bytes, int at) {
    crc.reset();
    crc.update(bytes, at, CHECKSUM);
    return (int) crc.getValue() ^ salt;
  }
}
