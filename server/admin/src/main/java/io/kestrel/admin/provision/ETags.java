package io.kestrel.admin.provision;

import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * A subscriber's ETag. A restore or a waiver takes versions back, so one version can name two
 * records, and the ETag covers the record too.
 */
final class ETags {
  private static final String ALGORITHM = "HmacSHA256";

  private ETags() {}

  static String of(SubscriberState stored) {
    return of(stored.subscriber(), stored.version());
  }

  /** The record holds the card's keys, which make the hash a keyed one. Its SEQ moves by itself. */
  static String of(Subscriber record, int version) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(Encoder.bytesOf(record.withSeq(0).withImsData(null)), ALGORITHM));
      byte[] hash = mac.doFinal(new Encoder().putInt(version).toBytes());
      return HexFormat.of().formatHex(hash, 0, Long.BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + ALGORITHM, e);
    }
  }
}
