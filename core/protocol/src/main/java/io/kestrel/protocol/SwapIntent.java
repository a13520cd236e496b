package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/**
 * A SIM swap, as the logs of both SIMs hold it while it is open. It names the versions on which it
 * was judged, so no step of it can be taken on another.
 */
public record SwapIntent(long oldImsi, int oldVersion, long newImsi, int newVersion)
    implements Encodable {
  /** The old SIM's version in a swap that release 0.8.1 began. */
  public static final int UNKNOWN_VERSION = 0;

  /** Each is one entry, and may be sent again by anybody. */
  public enum Step {
    /** Locks the new SIM. Answered with {@link Answer.Stored}. */
    OPEN,

    /**
     * Locks the old SIM, and makes it SWAPPING. Answered with {@link Answer.Given}. Any refusal is
     * final.
     */
    GIVE,

    /** As {@link #GIVE} if that has happened. Otherwise it never will. */
    INQUIRE,

    /**
     * Gives the new SIM the service. Answered with {@link Answer.Stored}. Any refusal but BUSY is
     * final.
     */
    TAKE,

    /** Makes the old SIM SWAPPED, and unlocks it. */
    RETIRE,

    /** Makes the old SIM active again, and unlocks it. */
    UNDO,

    /** Unlocks the new SIM. */
    CLOSE
  }

  public long imsiOf(Step step) {
    return switch (step) {
      case OPEN, TAKE, CLOSE -> newImsi;
      case GIVE, INQUIRE, RETIRE, UNDO -> oldImsi;
    };
  }

  public static SwapIntent decode(Decoder in) {
    return new SwapIntent(in.getLong(), in.getInt(), in.getLong(), in.getInt());
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(oldImsi).putInt(oldVersion).putLong(newImsi).putInt(newVersion);
  }
}
