package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A subscriber's S-CSCF. One who has none is not registered.
 *
 * @param told only a backup of level 9 has it.
 */
public record ImsRegistration(State state, Scscf scscf, @Nullable Told told) implements Encodable {
  /** The service as the S-CSCF has it, or is owed it. An edit of the catalogue may be ahead. */
  public record Told(long fingerprint, ImsService.Domains domains) implements Encodable {
    static Told decode(Decoder in) {
      return new Told(in.getLong(), ImsService.Domains.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.putLong(fingerprint).put(domains);
    }
  }

  public ImsRegistration(State state, Scscf scscf) {
    this(state, scscf, null);
  }

  public ImsRegistration with(@Nullable Told other) {
    return new ImsRegistration(state, scscf, other);
  }

  /** TS 29.228 6.1. The order is part of the formats. */
  public enum State {
    /** The S-CSCF has a vector, and has yet to register the user. */
    AUTHENTICATING,
    REGISTERED,
    /** The S-CSCF holds the profile of a user who is not registered, as for voicemail. */
    UNREGISTERED
  }

  static ImsRegistration decode(Decoder in, boolean hasTold) {
    return new ImsRegistration(
        in.getEnum(State.values()), Scscf.decode(in), hasTold ? Told.decode(in) : null);
  }

  @Override
  public void encode(Encoder out) {
    out.putEnum(state).put(scscf);
    if (told != null) {
      out.put(told);
    }
  }
}
