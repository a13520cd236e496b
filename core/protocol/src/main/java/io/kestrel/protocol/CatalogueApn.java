package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;

/** An APN of the catalogue, which profiles and subscribers add by its name. */
public record CatalogueApn(Apn apn) implements Item {
  @Override
  public Kind kind() {
    return Kind.APN;
  }

  @Override
  public String name() {
    return apn.name();
  }

  @Override
  public Level level() {
    return apn.attributes().level();
  }

  static CatalogueApn decode(Decoder in) {
    return new CatalogueApn(Apn.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    kind().begin(out).put(apn);
  }
}
