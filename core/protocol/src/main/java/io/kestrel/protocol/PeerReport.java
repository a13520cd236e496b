package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;

/** A peer's news of a phone, which a later registration may have outdated. */
public sealed interface PeerReport extends Request.Keyed, Request.EpsChange {
  /** Whether a late copy could do harm. */
  default boolean mayUndoLaterNews() {
    return switch (this) {
      case Purge _, ReportDelivery _ -> true;
      // A repeated "ready for SM" can at worst alert an SMS centre once more.
      case Notify notify -> notify.removeSmsRegistration();
    };
  }

  /** SM-Delivery-Cause (TS 29.338 5.3.3.19), in the order of its values. */
  enum DeliveryCause {
    MEMORY_FULL,
    ABSENT,
    DELIVERED
  }

  /**
   * PUR. Answered with {@link Answer.Done}, or refused as not from the serving node.
   *
   * @param ageNanos once it has yielded at another site, how long its agent has had it; else 0
   */
  record Purge(long imsi, long hostKey, long ageNanos) implements PeerReport {
    private static final int AGE = 1;

    public Purge(long imsi, long hostKey) {
      this(imsi, hostKey, 0);
    }

    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return Operation.PUR;
    }

    static Purge decode(Decoder in) {
      return new Purge(in.getLong(), in.getLong(), in.getAdded(AGE, 0));
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi).putLong(hostKey).putAdded(AGE, ageNanos, 0);
    }
  }

  /**
   * NOR. Answered with {@link Answer.Done}.
   *
   * @param gatewayApn the APN for which it reports a PDN gateway, or empty
   * @param gatewayContext the same by Context-Identifier, or 0
   */
  record Notify(
      long imsi,
      long hostKey,
      boolean readyForSm,
      boolean memoryAvailable,
      boolean removeSmsRegistration,
      String gatewayApn,
      int gatewayContext)
      implements PeerReport {
    private static final int GATEWAY_APN = 1;
    private static final int GATEWAY_CONTEXT = 2;

    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return Operation.NOR;
    }

    static Notify decode(Decoder in) {
      return new Notify(
          in.getLong(),
          in.getLong(),
          in.getBoolean(),
          in.getBoolean(),
          in.getBoolean(),
          in.getAdded(GATEWAY_APN, ""),
          (int) in.getAdded(GATEWAY_CONTEXT, 0));
    }

    @Override
    public void encode(Encoder out) {
      operation()
          .begin(out)
          .putLong(imsi)
          .putLong(hostKey)
          .putBoolean(readyForSm)
          .putBoolean(memoryAvailable)
          .putBoolean(removeSmsRegistration)
          .putAdded(GATEWAY_APN, gatewayApn, "")
          .putAdded(GATEWAY_CONTEXT, gatewayContext, 0);
    }
  }

  /**
   * RDR. Answered with {@link Answer.Done}. The MSISDN is checked as in {@link Request.RouteSms}.
   *
   * @param absence the {@link Absence} that it gives
   */
  record ReportDelivery(
      long imsi,
      long msisdn,
      ServiceCentre centre,
      DeliveryCause cause,
      boolean singleAttempt,
      int absence)
      implements PeerReport {
    private static final int ABSENCE = 1;

    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return Operation.RDR;
    }

    static ReportDelivery decode(Decoder in) {
      return new ReportDelivery(
          in.getLong(),
          in.getLong(),
          ServiceCentre.decode(in),
          in.getEnum(DeliveryCause.values()),
          in.getBoolean(),
          (int) in.getAdded(ABSENCE, Absence.UNEXPLAINED));
    }

    @Override
    public void encode(Encoder out) {
      operation()
          .begin(out)
          .putLong(imsi)
          .putLong(msisdn)
          .put(centre)
          .putEnum(cause)
          .putBoolean(singleAttempt)
          .putAdded(ABSENCE, absence, Absence.UNEXPLAINED);
    }
  }
}
