package io.kestrel.agent.app.ims.sh;

import io.kestrel.protocol.ShSubscription;
import org.jspecify.annotations.Nullable;

/** The values of Data-Reference that we serve (TS 29.328 table 7.6.1). */
enum Reference {
  REPOSITORY_DATA(0, ShSubscription.Data.REPOSITORY_DATA),
  IMS_PUBLIC_IDENTITY(10, null),
  IMS_USER_STATE(11, ShSubscription.Data.IMS_USER_STATE),
  SCSCF_NAME(12, ShSubscription.Data.SCSCF_NAME),
  LOCATION_INFORMATION(14, null),
  USER_STATE(15, null),
  MSISDN(17, null),
  SMS_REGISTRATION_INFO(24, null),
  TADS_INFORMATION(26, null),
  STN_SR(27, null),

  UE_SRVCC_CAPABILITY(28, null),
  IMSI(32, null),
  /** Any other. */
  UNKNOWN(-1, null);

  private static final Reference[] ALL = values();

  /** Null if it cannot be subscribed to. Just those that can are not found by an MSISDN. */
  final ShSubscription.@Nullable Data notified;

  private final int value;

  Reference(int value, ShSubscription.@Nullable Data notified) {
    this.value = value;
    this.notified = notified;
  }

  static Reference of(int value) {
    for (Reference each : ALL) {
      if (each.value == value) {
        return each;
      }
    }
    return UNKNOWN;
  }
}
