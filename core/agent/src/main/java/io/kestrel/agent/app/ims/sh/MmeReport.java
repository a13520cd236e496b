package io.kestrel.agent.app.ims.sh;

import io.kestrel.agent.app.ims.MmeRequests;
import io.kestrel.agent.messages.FeatureLists;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import org.jspecify.annotations.Nullable;

/**
 * What the serving MME says of a phone (TS 29.272 5.2.2.1.2), in the values of TS 29.328 annex D.
 */
final class MmeReport {
  static final int ABSENT = -1;

  private static final int VOICE_NOT_SUPPORTED = 0;
  private static final int VOICE_UNKNOWN = 2;
  private static final int DETACHED = 0;
  private static final int STATE_NOT_PROVIDED = 5;

  int voice;
  int userState;
  int ratType = ABSENT;
  long lastActivitySeconds = ABSENT;
  byte[] cell = {};
  byte[] trackingArea = {};
  boolean paged;
  int ageMinutes = ABSENT;

  private MmeReport(int voice, int userState) {
    this.voice = voice;
    this.userState = userState;
  }

  static MmeReport withoutMme() {
    return new MmeReport(VOICE_NOT_SUPPORTED, DETACHED);
  }

  /** Only the MME was asked, so its no does not speak for another node. */
  void allowForAnotherNode() {
    voice = voice == VOICE_NOT_SUPPORTED ? VOICE_UNKNOWN : voice;
    userState = userState == DETACHED ? STATE_NOT_PROVIDED : userState;
  }

  /** From an IDA. Silence, a refusal and an answer that cannot be read all say nothing. */
  static MmeReport of(@Nullable Message answer) {
    var report = new MmeReport(VOICE_UNKNOWN, STATE_NOT_PROVIDED);
    if (answer != null && Result.orNone(answer).isSuccess()) {
      try {
        report.read(answer.avps());
      } catch (DiameterException _) {
        return of(null);
      }
    }
    return report;
  }

  private void read(AvpReader avps) {
    while (avps.next()) {
      switch (avps.avp()) {
        // Leaving the data out means "not supported" only from an MME that knows T-ADS.
        case SUPPORTED_FEATURES -> {
          if (voice == VOICE_UNKNOWN
              && (FeatureLists.read(avps, 1) & MmeRequests.T_ADS_FEATURE) != 0) {
            voice = VOICE_NOT_SUPPORTED;
          }
        }
        case IMS_VOICE_OVER_PS_SESSIONS_SUPPORTED -> voice = upTo(VOICE_UNKNOWN, avps);
        case RAT_TYPE -> ratType = avps.int32();
        case LAST_UE_ACTIVITY_TIME -> lastActivitySeconds = Times.secondsOf(avps.int32());
        case USER_STATE -> userState = upTo(STATE_NOT_PROVIDED, avps);
        case E_UTRAN_CELL_GLOBAL_IDENTITY -> cell = octets(avps, 7);
        case TRACKING_AREA_IDENTITY -> trackingArea = octets(avps, 5);
        case CURRENT_LOCATION_RETRIEVED -> paged = true;
        case AGE_OF_LOCATION_INFORMATION -> ageMinutes = upTo(Short.MAX_VALUE, avps);
        case EPS_USER_STATE, MME_USER_STATE, EPS_LOCATION_INFORMATION, MME_LOCATION_INFORMATION ->
            read(avps.group());
        default -> {}
      }
    }
  }

  private static int upTo(int most, AvpReader avps) {
    return (int) Math.min(most, Integer.toUnsignedLong(avps.int32()));
  }

  private static byte[] octets(AvpReader avps, int length) {
    avps.requireLength(length);
    return avps.octets();
  }
}
