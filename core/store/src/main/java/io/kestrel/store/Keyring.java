package io.kestrel.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.codec.Decoder;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/**
 * The master key for new files, and the older ones that files on disk may still need. Any thread
 * may use it.
 */
public final class Keyring {
  public static final int KEY_BYTES = 32;

  private static final String HMAC = "HmacSHA256";
  private static final byte[] ID_LABEL = "kestrel master key id".getBytes(US_ASCII);

  private record Keys(long currentId, Map<Long, SecretKey> byId) {}

  private volatile Keys keys;

  public Keyring(byte[] current, List<byte[]> older) {
    keys = index(current, older);
  }

  /** Files that are begun from now on use {@code current}. */
  public void replace(byte[] current, List<byte[]> older) {
    keys = index(current, older);
  }

  /** Names the current key without revealing it. */
  public long currentId() {
    return keys.currentId();
  }

  /** Whether these keys open every file in the folder, which may be in use meanwhile. */
  public boolean opensAll(Folder folder) throws IOException {
    for (String name : folder.list()) {
      try {
        if (Kind.isEncrypted(Aside.originalName(name))
            && !keys.byId().containsKey(Header.read(folder, name).keyId())) {
          return false;
        }
      } catch (NoSuchFileException | DamagedException e) {
        // It has just been deleted, or no key could open it.
      }
    }
    return true;
  }

  /** The key of the file with this header, which therefore cannot be altered unnoticed. */
  SecretKey fileKey(String name, Header header) {
    SecretKey master = keys.byId().get(header.keyId());
    if (master == null) {
      throw new UnreadableException(
          "%s needs the master key with id %016x, but the current key is %016x: keep the data. Check that this host's files came from the running cluster's deployment folder, and list the key in masterKeys if that folder has it. Never add another cluster's key, since its disk would then join"
              .formatted(name, header.keyId(), currentId()));
    }
    return new SecretKeySpec(hmac(master, header.toBytes()), "AES");
  }

  private static Keys index(byte[] current, List<byte[]> older) {
    Map<Long, SecretKey> byId = new HashMap<>();
    older.forEach(key -> add(key, byId));
    return new Keys(add(current, byId), byId);
  }

  private static long add(byte[] key, Map<Long, SecretKey> byId) {
    if (key.length != KEY_BYTES) {
      throw new IllegalArgumentException(
          "a master key has " + KEY_BYTES + " bytes, not " + key.length);
    }
    SecretKey master = new SecretKeySpec(key, HMAC);
    long id = new Decoder(hmac(master, ID_LABEL)).getLong();
    byId.put(id, master);
    return id;
  }

  private static byte[] hmac(SecretKey key, byte[] message) {
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(key);
      return mac.doFinal(message);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + HMAC, e);
    }
  }
}
