package io.kestrel.importer;

import io.kestrel.aka.Milenage;
import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import io.kestrel.api.SubscriberWrite;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A card of a file whose keys are known by other means: in the clear, or by its RES to one RAND. It
 * proves the transport key, the cipher, the IV and which columns they cover. A key's check value
 * proves only the first.
 */
public record KnownCard(
    @Nullable String imsi,
    @Nullable String k,
    @Nullable String op,
    @Nullable String opc,
    @Nullable String rand,
    @Nullable String res) {
  /** The card of this row, described without its keys. */
  public static KnownCard of(SubscriberWrite row) {
    byte[] rand = new byte[Milenage.BLOCK_BYTES];
    new SecureRandom().nextBytes(rand);
    return new KnownCard(
        row.imsi(), null, null, null, HexFormat.of().formatHex(rand), resOf(row, rand));
  }

  public KnownCard checked() {
    boolean byKeys = k != null && rand == null && res == null;
    boolean byRes = k == null && rand != null && res != null && res.matches("\\p{XDigit}{16}");
    if (imsi == null || !byKeys && !byRes) {
      throw ApiException.invalid(
          "a known card has its imsi, and either k with op or opc, or a rand with the res of 16 hex digits");
    }
    return this;
  }

  /** Whether the row, which is for this card's IMSI, has this card's keys. */
  public boolean fits(SubscriberWrite row) {
    if (rand != null) {
      return row.k() != null
          && resOf(row, Fields.key("the known card's rand", rand)).equalsIgnoreCase(res);
    }
    var known = new SubscriberWrite(imsi, null, k, op, opc, null, null, null, null, null, null);
    return MessageDigest.isEqual(keysOf(known), keysOf(row));
  }

  /** Keeps the keys out of logs. */
  @Override
  public String toString() {
    return "KnownCard";
  }

  private static String resOf(SubscriberWrite row, byte[] rand) {
    var milenage = new Milenage();
    milenage.setKeys(keysOf(row));
    milenage.compute(rand, 0, 0, 0);
    return HexFormat.of().toHexDigits(milenage.res());
  }

  private static byte[] keysOf(SubscriberWrite row) {
    return row.toSubscriber(Fields.imsi(row.imsi())).keys();
  }
}
