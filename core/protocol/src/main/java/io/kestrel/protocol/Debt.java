package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/**
 * A CLR or an RTR that a peer is owed, as a backup holds it.
 *
 * @param domains those of an RTR's identities, which a deleted subscriber no longer has
 */
public record Debt(Host peer, Cause cause, ImsService.Domains domains) implements Encodable {
  public static final ImsService.Domains NO_DOMAINS = new ImsService.Domains("", "");

  /** Before level 8 there were only cut-offs, each as its MME. This host announces any other. */
  private static final Host OTHER_CAUSE = new Host("cause.invalid", "invalid");

  /** The order is part of the formats. The last three are RTRs' reasons (TS 29.229 6.3.17). */
  public enum Cause {
    CUT_OFF,
    NEW_MME,
    PERMANENT_TERMINATION,
    NEW_SERVER_ASSIGNED,
    SERVER_CHANGE;

    public boolean isOfRtr() {
      return this != CUT_OFF && this != NEW_MME;
    }
  }

  public Debt(Host mme, Cause cause) {
    this(mme, cause, NO_DOMAINS);
  }

  public static Debt decode(Decoder in) {
    Host first = Host.decode(in);
    return first.equals(OTHER_CAUSE)
        ? new Debt(Host.decode(in), in.getEnum(Cause.values()), ImsService.Domains.decode(in))
        : new Debt(first, Cause.CUT_OFF);
  }

  @Override
  public void encode(Encoder out) {
    if (cause == Cause.CUT_OFF && !peer.equals(OTHER_CAUSE)) {
      out.put(peer);
    } else {
      out.put(OTHER_CAUSE).put(peer).putEnum(cause).put(domains);
    }
  }
}
