package io.kestrel.state.eps;

import static io.kestrel.codec.Level.V6;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.UlrEntry;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.table.SubscriberTable;
import org.jspecify.annotations.Nullable;

/**
 * Whether a subscriber's MME is registered for SMS (TS 23.272 C.8). The row holds the MME with the
 * number that it offered, and a mark if the subscription has no use for it. The MME is always told
 * what is stored here, by a ULA or an IDR.
 */
final class SmsRegistrations {
  private final EpsPart state;

  SmsRegistrations(EpsPart state) {
    this.state = state;
  }

  /** {@code mme} is the row's. */
  boolean exists(int row, @Nullable ServingNode mme) {
    return mme != null && mme.smsNumber() != Digits.NONE && !state.subscribers.isSmsDenied(row);
  }

  /** Whether the MME is to hear that it is registered. */
  boolean isConfirmed(int row, @Nullable ServingNode mme) {
    return exists(row, mme) && (state.planTariff(row).sms() || isLosingSms(state.planOf(row)));
  }

  /** TS 29.272 7.3.162: a ULR that says nothing of SMS changes nothing about it. */
  boolean outlasts(int row, Applying entry, @Nullable ServingNode mme, Host asking) {
    return mme != null
        && exists(row, mme)
        && (entry.since(V6) ? mme.host().key() == asking.key() : mme.host().equals(asking))
        && !state.subscribers.has(row, SubscriberTable.Flag.PURGED);
  }

  /** Whether a ULR of the row's own MME would begin or end its registration for SMS. */
  boolean wouldChange(int row, UlrEntry ulr) {
    boolean offered = ulr.mme.smsNumber() != Digits.NONE;
    return state.profileOf(row).sms()
        && (exists(row, state.registrations.mme(row))
            ? !offered && !ulr.has(Request.UpdateLocation.KEEPS_SMS)
            : offered);
  }

  /**
   * Ends a registration that the profile no longer allows. Returns the change that its MME is to
   * hear of, which withdraws SMS only from one that had it.
   */
  Withdrawn review(int row, Applying entry, Withdrawn change) {
    ServingNode mme = state.registrations.mme(row);
    if (!state.profileOf(row).sms()) {
      if (exists(row, mme)) {
        state.subscribers.setSmsDenied(row, true);
        return change;
      }
      if (entry.since(V6) && hasGivenUp(row, mme) && change.hasSms()) {
        state.subscribers.setSmsDenied(row, false);
        return change;
      }
    }
    return change.withoutSms();
  }

  /** The MME still holds the teleservices. A mark beside an MME with no number says so. */
  void onGivenUp(int row, Applying entry) {
    ServingNode mme = state.registrations.mme(row);
    if (entry.since(V6)) {
      state.subscribers.setSmsDenied(row, exists(row, mme) || hasGivenUp(row, mme));
    }
  }

  /** Before a row can gain SMS. Releases up to 0.6.0 stored a number that they had turned down. */
  void dropUnconfirmed(int row) {
    ServingNode mme = state.registrations.mme(row);
    if (exists(row, mme) && !isConfirmed(row, mme)) {
      state.subscribers.setSmsDenied(row, true);
    }
  }

  /** The same for all who have a profile that is about to gain SMS. */
  void dropUnconfirmedOf(String profile) {
    for (int row = 0; row < state.subscribers.size(); row++) {
      if (state.planOf(row).plan.profile().equals(profile)) {
        dropUnconfirmed(row);
      }
    }
  }

  private boolean hasGivenUp(int row, @Nullable ServingNode mme) {
    return mme != null && mme.smsNumber() == Digits.NONE && state.subscribers.isSmsDenied(row);
  }

  /** A profile that has lost SMS still has registrations, until its sweep has told each MME. */
  private static boolean isLosingSms(Plans.Slot slot) {
    return slot.change != null && slot.change.hasSms();
  }
}
