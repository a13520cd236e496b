package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/** A subscriber's S-CSCF. One who has none is not registered. */
public record ImsRegistration(State state, Scscf scscf) implements Encodable {

  /** TS 29.228 6.1. The order is part of the formats. */
  public enum State {
    /** The S-CSCF has a vector, and has yet to register the user. */
    AUTHENTICATING,
    REGISTERED,
    /** The S-CSCF holds the profile of a user who is not registered, as for voicemail. */
    UNREGISTERED
  }

  static ImsRegistration decode(Decoder in) {
    return new ImsRegistration(in.getEnum(State.values()), Scscf.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.putEnum(state).put(scscf);
  }
}
