package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;

/** Subscribers that were cut off or barred, and an MME that has yet to confirm it. */
public record Uncancelled(Host mme, List<Long> imsis) implements Encodable {
  /**
   * In the place of the MMEs that the Reset of a range will find. No real host ends so (RFC 2606).
   */
  public static final Host AT_RESET = new Host("at-reset.invalid", "invalid");

  /** The same for a SIM that is to lose its service whatever its record says by then. */
  public static final Host REVOKED_AT_RESET = new Host("revoked-at-reset.invalid", "invalid");

  public static boolean awaitsReset(Host mme) {
    return mme.key() == AT_RESET.key() || mme.key() == REVOKED_AT_RESET.key();
  }

  public static Uncancelled decode(Decoder in) {
    return new Uncancelled(Host.decode(in), in.getAll(Decoder::getLong));
  }

  @Override
  public void encode(Encoder out) {
    out.put(mme).putAll(imsis, out::putLong);
  }
}
