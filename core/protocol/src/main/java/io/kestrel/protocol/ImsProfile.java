package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import io.kestrel.codec.Recent;

/** What an S-CSCF is told of a subscriber. */
public record ImsProfile(long imsi, long msisdn, ImsService service) implements Encodable {
  private static final Recent<Item> SERVICES = new Recent<>(Item::decode);

  public ImsIdentities identities() {
    return new ImsIdentities(imsi, msisdn, service.domains());
  }

  /** Without the filter criteria, which can have 48 KB. It has the same private identity. */
  public ImsProfile bare() {
    return new ImsProfile(imsi, msisdn, ImsService.plain("", service.domains().home()));
  }

  static ImsProfile decode(Decoder in) {
    long imsi = in.getLong();
    long msisdn = in.getLong();
    if (SERVICES.get(in) instanceof ImsService service) {
      return new ImsProfile(imsi, msisdn, service);
    }
    throw new MalformedException("an IMS profile has another kind of item");
  }

  @Override
  public void encode(Encoder out) {
    SERVICES.put(out.putLong(imsi).putLong(msisdn), service);
  }
}
