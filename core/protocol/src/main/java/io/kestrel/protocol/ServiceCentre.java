package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/** An SMS centre, with its SC-Address as {@link Digits}. */
public record ServiceCentre(Host host, long address) implements Encodable {

  public static ServiceCentre decode(Decoder in) {
    return Host.decode(in).asCentre(in.getLong());
  }

  @Override
  public void encode(Encoder out) {
    out.put(host).putLong(address);
  }
}
