package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A SIM has taken its service from another, or given it up to another.
 *
 * @param otherVersion from this version on, the other SIM shows the step before
 * @param givenUp the SIM as it was just before, without its keys; or null if it took the service
 */
public record SwapStep(long imsi, long otherImsi, int otherVersion, @Nullable Subscriber givenUp)
    implements Encodable {
  /** Stands for the steps that later ones have pushed out. */
  public static final SwapStep FORGOTTEN = new SwapStep(Digits.NONE, Digits.NONE, 0, null);

  /** Of the steps that name one other SIM, the last has the last word. */
  public static final Comparator<SwapStep> ORDER =
      Comparator.comparingInt(SwapStep::otherVersion).thenComparing(step -> !step.isOfLineage());

  /** Says only at which version the other SIM took the service. */
  public static SwapStep ofLineage(long oldImsi, long newImsi, int takenVersion) {
    return new SwapStep(oldImsi, newImsi, takenVersion, Subscriber.NO_SERVICE);
  }

  public boolean isOfLineage() {
    return givenUp != null && givenUp.imsi() == Digits.NONE;
  }

  public SwapStep withoutService() {
    return givenUp == null ? this : ofLineage(imsi, otherImsi, otherVersion);
  }

  /** Whether both are the same side of a swap between the same two SIMs. */
  public boolean repeats(SwapStep other) {
    return imsi == other.imsi
        && otherImsi == other.otherImsi
        && (givenUp == null) == (other.givenUp == null);
  }

  /**
   * From this version on, the other SIM needs no mending. An old SIM that has not changed since it
   * was copied must still be retired, or a restore would copy it over the new SIM's later changes.
   */
  public int wholeVersion() {
    return givenUp == null && !equals(FORGOTTEN) ? otherVersion + 1 : otherVersion;
  }

  public static SwapStep decode(Decoder in) {
    return new SwapStep(
        in.getLong(), in.getLong(), in.getInt(), in.getBoolean() ? Subscriber.decode(in) : null);
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(imsi).putLong(otherImsi).putInt(otherVersion).putBoolean(givenUp != null);
    if (givenUp != null) {
      out.put(givenUp);
    }
  }
}
