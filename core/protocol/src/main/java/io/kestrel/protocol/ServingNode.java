package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/**
 * An MME.
 *
 * @param smsNumber its MME-Number-for-MT-SMS, or {@link Digits#NONE} if it is not registered for
 *     SMS
 */
public record ServingNode(Host host, long smsNumber) implements Encodable {

  /** Stands for the host and the number. */
  public long fingerprint() {
    return host.fingerprint() + smsNumber;
  }

  public static ServingNode decode(Decoder in) {
    return Host.decode(in).asMme(in.getLong());
  }

  @Override
  public void encode(Encoder out) {
    out.put(host).putLong(smsNumber);
  }
}
