package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * The answer to an {@link ImsRequest}.
 *
 * @param serverName the S-CSCF's, or empty
 * @param vector one with CK and IK as {@code io.kestrel.aka.Vector} lays it out, or empty
 * @param restorationInfo as {@link ImsRequest.Restoration} has it
 * @param mme the one that is to have the phone find another P-CSCF. From level 10, that is owed as
 *     a notice instead.
 */
public record ImsAnswer(
    Outcome outcome,
    String serverName,
    ImsService.Capabilities capabilities,
    @Nullable ImsProfile profile,
    byte[] vector,
    byte[] restorationInfo,
    @Nullable Host mme)
    implements Answer.Ims {
  static final int TAG = 110;

  private static final byte[] NONE = {};
  private static final ImsService.Capabilities ANY = ImsService.Capabilities.ANY;
  private static final Outcome[] OUTCOMES = Outcome.values();

  /** The results of TS 29.229 6.2 and TS 29.329 6.2. New ones go last. */
  public enum Outcome {
    SUCCESS,
    FIRST_REGISTRATION,
    SUBSEQUENT_REGISTRATION,
    UNREGISTERED_SERVICE,
    IDENTITIES_DONT_MATCH,
    NOT_REGISTERED,
    ALREADY_REGISTERED,
    ERROR_IN_ASSIGNMENT_TYPE,
    TOO_MUCH_DATA,
    SERVING_NODE_FEATURE_UNSUPPORTED,
    OPERATION_NOT_ALLOWED,
    CANNOT_BE_NOTIFIED,
    OUT_OF_SYNC,
    SUBSCRIBED_DATA_ABSENT;

    /** Whether it tells the sender that the request has changed nothing. */
    public boolean isFailure() {
      return compareTo(UNREGISTERED_SERVICE) > 0;
    }

    public ImsAnswer answer() {
      return naming("");
    }

    public ImsAnswer naming(String serverName) {
      return new ImsAnswer(this, serverName, ANY, null, NONE, NONE, null);
    }

    public ImsAnswer with(ImsService.Capabilities capabilities) {
      return new ImsAnswer(this, "", capabilities, null, NONE, NONE, null);
    }

    public ImsAnswer with(ImsProfile profile, byte[] restorationInfo) {
      return new ImsAnswer(this, "", ANY, profile, NONE, restorationInfo, null);
    }
  }

  public static ImsAnswer of(ImsProfile profile) {
    return Outcome.SUCCESS.with(profile, NONE);
  }

  public static ImsAnswer ofVector(byte[] vector) {
    return new ImsAnswer(Outcome.SUCCESS, "", ANY, null, vector, NONE, null);
  }

  public static ImsAnswer restoringPcscf(ImsProfile profile, Host mme) {
    return new ImsAnswer(Outcome.SUCCESS, "", ANY, profile, NONE, NONE, mme);
  }

  static ImsAnswer decodeFields(Decoder in) {
    return new ImsAnswer(
        in.getEnum(OUTCOMES),
        in.getString(),
        ImsService.Capabilities.decode(in),
        in.getBoolean() ? ImsProfile.decode(in) : null,
        in.getBytes(),
        in.getBytes(),
        in.getBoolean() ? Host.decode(in) : null);
  }

  @Override
  public void encode(Encoder out) {
    out.putByte(TAG)
        .putEnum(outcome)
        .putString(serverName)
        .put(capabilities)
        .putOptional(profile)
        .putBytes(vector)
        .putBytes(restorationInfo)
        .putOptional(mme);
  }
}
