package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * The answer to an {@link ImsRequest}.
 *
 * @param serverName the S-CSCF's, or empty
 * @param vector one with CK and IK as {@code io.kestrel.aka.Vector} lays it out, or empty
 */
public record ImsAnswer(
    Outcome outcome,
    String serverName,
    ImsService.Capabilities capabilities,
    @Nullable ImsProfile profile,
    byte[] vector)
    implements Answer.Ims {

  static final int TAG = 110;
  private static final byte[] NO_VECTOR = {};

  /** The results of TS 29.229 6.2. New ones go last. */
  public enum Outcome {
    SUCCESS,
    FIRST_REGISTRATION,
    SUBSEQUENT_REGISTRATION,
    UNREGISTERED_SERVICE,
    IDENTITIES_DONT_MATCH,
    NOT_REGISTERED,
    ALREADY_REGISTERED;

    public ImsAnswer answer() {
      return naming("");
    }

    public ImsAnswer naming(String serverName) {
      return new ImsAnswer(this, serverName, ImsService.Capabilities.ANY, null, NO_VECTOR);
    }

    public ImsAnswer with(ImsService.Capabilities capabilities) {
      return new ImsAnswer(this, "", capabilities, null, NO_VECTOR);
    }
  }

  public static ImsAnswer of(ImsProfile profile) {
    return new ImsAnswer(Outcome.SUCCESS, "", ImsService.Capabilities.ANY, profile, NO_VECTOR);
  }

  public static ImsAnswer ofVector(byte[] vector) {
    return new ImsAnswer(Outcome.SUCCESS, "", ImsService.Capabilities.ANY, null, vector);
  }

  static ImsAnswer decodeFields(Decoder in) {
    return new ImsAnswer(
        in.getEnum(Outcome.values()),
        in.getString(),
        ImsService.Capabilities.decode(in),
        in.getBoolean() ? ImsProfile.decode(in) : null,
        in.getBytes());
  }

  @Override
  public void encode(Encoder out) {
    out.putByte(TAG)
        .putEnum(outcome)
        .putString(serverName)
        .put(capabilities)
        .putBoolean(profile != null);
    if (profile != null) {
      out.put(profile);
    }
    out.putBytes(vector);
  }
}
