package io.kestrel.api;

import io.kestrel.protocol.Activity;
import org.jspecify.annotations.Nullable;

/**
 * The last AIR or ULR that a subscription refused.
 *
 * @param result its Experimental-Result-Code (TS 29.272 7.4.3)
 */
public record LastRefusal(
    @Nullable String time,
    int result,
    String reason,
    @Nullable String mme,
    @Nullable String visitedPlmn,
    @Nullable String rat) {

  static LastRefusal of(Activity.Denial denial) {
    return switch (denial.reason()) {
      case ROAMING_NOT_ALLOWED -> of(denial, 5004, "roaming is not allowed in that network");
      case RAT_NOT_ALLOWED -> of(denial, 5421, "that radio is not allowed");
      case BARRED -> of(denial, 5004, "barred, at an MME that does not enforce bars");
      default -> of(denial, 5420, "the SIM is not active, or has no APN that it may use there");
    };
  }

  private static LastRefusal of(Activity.Denial denial, int result, String reason) {
    return new LastRefusal(
        Visits.time(denial.visit()),
        result,
        reason,
        denial.mme().isEmpty() ? null : denial.mme().getFirst().name(),
        Visits.plmn(denial.visit()),
        Visits.rat(denial.visit()));
  }
}
