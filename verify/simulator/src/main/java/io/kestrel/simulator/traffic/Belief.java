package io.kestrel.simulator.traffic;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Message;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.model.Attachment;
import io.kestrel.simulator.model.Line;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** What one MME believes of one subscriber: the last thing that it heard. */
public final class Belief {
  private static final int MSISDN_WITHDRAWN = 1 << 23;

  private final boolean removesMsisdn;
  private final LongPredicate outwaited;

  /** Null unless it believes that it serves the subscriber. */
  private @Nullable View view;

  private int stay;
  private boolean cancelled;
  private boolean doubted;

  /**
   * Since its last cancel it has had a ULA that it no longer awaited, and which others might heed.
   */
  private boolean lateSuccess;

  /**
   * Its last ULR came so soon after one in doubt that they may have taken effect in either order.
   */
  private boolean mayBeOvertaken;

  private long doubtEndsNanos = Long.MIN_VALUE;
  private long askedNanos;
  private long cancelledNanos = Long.MIN_VALUE;
  private long firstAskedNanos = Long.MAX_VALUE;

  /** When it sent the ULR that last succeeded. */
  private long registeredNanos;

  /** It has had no cancel since that ULR, though it may have given the phone up itself. */
  private boolean uncancelled;

  /** A ULR has ended in doubt since its last cancel. */
  private boolean doubtedSinceCancel;

  /** When it last turned a withdrawal down as too busy. */
  private long withdrawalPutOffNanos = Long.MIN_VALUE;

  private boolean gaveUpTexts;
  private boolean cancelledSinceAsking;
  private boolean changedSinceAsking;
  private int copiesOfLastIdr;

  /** A clock's jump may have put its last ULA, or a message since, out of its turn. */
  private boolean anyOrder;

  /**
   * @param removesMsisdn whether its MME announces that feature
   * @param outwaited see {@link ClockJumps#mayHaveOutwaited}
   */
  Belief(boolean removesMsisdn, LongPredicate outwaited) {
    this.removesMsisdn = removesMsisdn;
    this.outwaited = outwaited;
  }

  /**
   * Whether a CLR has come since its last ULR, or too shortly before for the log to have the CLA.
   */
  public boolean wasCancelledAsItAsked() {
    return cancelledSinceAsking
        || cancelledNanos > askedNanos - Timings.GATHER_NANOS - Timings.DEFAULT.roundTripNanos();
  }

  public boolean hasPutOffAWithdrawalSince(long nanos) {
    return withdrawalPutOffNanos >= nanos;
  }

  /** Whether the HSS has repeated an IDR as often as it does before it gives up on the answers. */
  boolean hasHadAnIdrThrice() {
    return copiesOfLastIdr >= 3;
  }

  public boolean mayBeOutOfOrder() {
    return anyOrder;
  }

  public boolean mayBeOvertaken() {
    return mayBeOvertaken;
  }

  public boolean serves() {
    return view != null;
  }

  public boolean holdsUplink(int bitsPerSecond) {
    return view != null && Integer.valueOf(bitsPerSecond).equals(view.items().get("uplink"));
  }

  /** What is wrong with it, once all is quiet. */
  public Optional<String> fault(int mme, Attachment truth) {
    if (lateSuccess && truth.mme() != mme && !anyOrder) {
      return Optional.of("last heard a late ULA, against " + truth);
    }
    if (view == null) {
      boolean wrong = truth.isServedBy(mme) && cancelled && !doubted && !anyOrder;
      return wrong ? Optional.of("is registered, and was cancelled") : Optional.empty();
    }
    boolean excused = anyOrder && (cancelledSinceAsking || truth.mme() == mme);
    return truth.isServedBy(mme) || excused
        ? Optional.empty()
        : Optional.of("believes that it serves, against " + truth);
  }

  /** The same for the subscription that the serving MME holds. */
  public Optional<String> fault(Line line, Profile profile, boolean sms) {
    if (view == null || (anyOrder && changedSinceAsking)) {
      return Optional.empty();
    }
    Map<String, Object> held = view.items();
    Map<String, Object> expected = View.expected(line, profile, sms);
    for (Map<String, Object> items : List.of(held, expected)) {
      // An MME that has given up texts is not told so, nor if a ULR in doubt changes that.
      if ((gaveUpTexts && (!sms || doubted)) || mayBeOvertaken) {
        items.remove(View.SMS_REGISTRATION);
        if (profile.sms() || doubted || mayBeOvertaken) {
          items.remove(View.TEXTS);
        }
      }
      if (!removesMsisdn && line.msisdn() == Digits.NONE) {
        items.remove(View.MSISDN);
      }
    }
    return held.equals(expected) && !profile.apns().isEmpty()
        ? Optional.empty()
        : Optional.of("holds " + held + " in place of " + expected);
  }

  void onUpdateSent(long nowNanos) {
    askedNanos = nowNanos;
    firstAskedNanos = Math.min(firstAskedNanos, nowNanos);
    mayBeOvertaken = nowNanos < doubtEndsNanos;
    cancelledSinceAsking = false;
    changedSinceAsking = false;
  }

  /** A ULR that may yet take effect can leave its MME registered and cancelled. */
  void onUpdateInDoubt(long nowNanos) {
    doubtEndsNanos = nowNanos + Timings.DEFAULT.stragglerNanos();
    doubted = true;
    doubtedSinceCancel = true;
  }

  void onLateSuccess(long sentNanos) {
    anyOrder |= outwaited.test(sentNanos);
    lateSuccess = true;
  }

  void onSmsRemoved() {
    gaveUpTexts = true;
  }

  void onRegistered(Message answer) {
    // An excused late ULA stays excused until a cancel has followed it.
    anyOrder = (anyOrder && lateSuccess) || outwaited.test(askedNanos);
    view = new View().insert(answer);
    copiesOfLastIdr = 0;
    registeredNanos = askedNanos;
    uncancelled = true;
    cancelled = false;
  }

  /** The attach has failed, or the phone is purged. */
  void forget() {
    stay++;
    view = null;
    cancelled = false;
  }

  void onWithdrawalPutOff(long nowNanos) {
    withdrawalPutOffNanos = nowNanos;
  }

  void onCancelled() {
    stay++;
    cancelled |= view != null;
    cancelledSinceAsking = true;
    lateSuccess = false;
    uncancelled = false;
    doubtedSinceCancel = false;
    view = null;
  }

  /** Whether it would be due a cancel, were it not the registered MME. */
  public boolean lastHeardSuccess() {
    return uncancelled || lateSuccess;
  }

  /** Whether the HSS may have it as the phone's MME. */
  public boolean mayBeRegistered() {
    return lastHeardSuccess() || doubtedSinceCancel;
  }

  /** Changes whenever it gives the phone up. */
  int stay() {
    return stay;
  }

  long registeredNanos() {
    return registeredNanos;
  }

  void onRequest(Message request, long nowNanos) {
    if (!removesMsisdn && View.hasFlag(request, Avp.DSR_FLAGS, MSISDN_WITHDRAWN)) {
      throw new Violation("SUBSCRIPTION a DSR used a feature that its MME lacks");
    }
    // No notice is owed to an MME before it has asked for the phone.
    anyOrder |= outwaited.test(firstAskedNanos);
    switch (request.command()) {
      case CANCEL_LOCATION -> {
        cancelledNanos = nowNanos;
        onCancelled();
      }
      case INSERT_SUBSCRIBER_DATA -> {
        changedSinceAsking = true;
        boolean changes = view != null && !view.items().equals(view.insert(request).items());
        copiesOfLastIdr = changes ? 1 : copiesOfLastIdr + 1;
      }
      case DELETE_SUBSCRIBER_DATA ->
          Optional.ofNullable(view).ifPresent(held -> held.delete(request));
      default -> throw new Violation("an MME got " + Messages.describe(request));
    }
  }
}
