package io.kestrel.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.codec.Level;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.KEM;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * A backup's header, and the cipher of its frames.
 *
 * <pre>
 * header: "KHSSBACK" | version (2) | time taken, epoch seconds (8) | DHKEM X25519 capsule (32)
 * frame:  length (4) | AES-256-GCM of (kind (1) | records), with its tag
 * </pre>
 *
 * <p>Each backup has a key of its own. A frame's nonce is its position and the header is its
 * associated data, so no part can be changed, dropped or moved unnoticed. The last is an END frame.
 */
final class BackupCipher {
  enum Kind {
    ITEMS,
    SUBSCRIBERS,
    END,
    /** Since format 2. */
    MMES,
    /** Since format 3. */
    SURCHARGE,
    UNCANCELLED,
    /** Since format 4. */
    REWRITTEN,
    REGISTRATIONS,
    CATALOGUE,
    POINT,
    /** Since format 5. */
    BASELINES,
    CLUSTER,
    WAITING,
    /** Since format 6. */
    LEDGERS,
    /** In place of {@link #REGISTRATIONS}. */
    WHEREABOUTS,
    /** Since format 7. */
    WITHHELD
  }

  static final byte[] MAGIC = "KHSSBACK".getBytes(US_ASCII);

  private static final short VERSION = 7;
  private static final int TIME_OFFSET = 10;
  private static final int CAPSULE_OFFSET = 18;
  private static final int HEADER_BYTES = 50;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  private final byte[] header;
  private final SecretKey key;
  private long frames;

  BackupCipher(byte[] header, SecretKey shared) {
    this.header = header;
    this.key = new SecretKeySpec(shared.getEncoded(), "AES");
  }

  static BackupCipher create(PublicKey recipient, Instant taken, Level level)
      throws GeneralSecurityException {
    KEM.Encapsulated capsule = KEM.getInstance("DHKEM").newEncapsulator(recipient).encapsulate();
    return new BackupCipher(
        ByteBuffer.allocate(HEADER_BYTES)
            .put(MAGIC)
            .putShort(versionAt(level))
            .putLong(taken.getEpochSecond())
            .put(capsule.encapsulation())
            .array(),
        capsule.key());
  }

  /** Until an upgrade is finalized, a backup stays one that the earlier release reads. */
  private static short versionAt(Level level) {
    return switch (level) {
      case V10 -> VERSION;
      case V9 -> 6;
      case V8 -> 5;
      case V7 -> 4;
      default -> 3;
    };
  }

  static byte[] readHeader(InputStream in) throws IOException {
    byte[] header = in.readNBytes(HEADER_BYTES);
    if (header.length < HEADER_BYTES
        || !Arrays.equals(header, 0, MAGIC.length, MAGIC, 0, MAGIC.length)) {
      throw new IOException("this is not a Kestrel HSS backup");
    }
    short version = ByteBuffer.wrap(header).getShort(MAGIC.length);
    if (version < 1 || version > VERSION) {
      throw new IOException(
          "the backup has format " + version + ", and this release reads formats 1 to " + VERSION);
    }
    return header;
  }

  static SecretKey secretOf(byte[] header, PrivateKey recipient) throws GeneralSecurityException {
    return KEM.getInstance("DHKEM")
        .newDecapsulator(recipient)
        .decapsulate(Arrays.copyOfRange(header, CAPSULE_OFFSET, HEADER_BYTES));
  }

  byte[] header() {
    return header;
  }

  static String idOf(byte[] header) {
    return HexFormat.of().formatHex(header, CAPSULE_OFFSET, CAPSULE_OFFSET + Long.BYTES);
  }

  static Instant takenOf(byte[] header) {
    return Instant.ofEpochSecond(ByteBuffer.wrap(header).getLong(TIME_OFFSET));
  }

  /** Encrypts or decrypts the next frame, by {@link Cipher}'s mode. */
  byte[] next(int mode, byte[] frame) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        key,
        new GCMParameterSpec(TAG_BITS, ByteBuffer.allocate(NONCE_BYTES).putLong(frames++).array()));
    cipher.updateAAD(header);
    return cipher.doFinal(frame);
  }
}
