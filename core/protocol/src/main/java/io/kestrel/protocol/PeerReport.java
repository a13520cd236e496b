package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import org.jspecify.annotations.Nullable;

/** A peer's news of a phone, which a later registration may have outdated. */
public sealed interface PeerReport extends Request.Keyed, Request.EpsChange {
  /** Whether a late copy could do harm. */
  default boolean mayUndoLaterNews() {
    return switch (this) {
      case Purge _, ReportDelivery _ -> true;
      // A repeated "ready for SM" can at worst alert an SMS centre once more.
      case Notify notify -> notify.removeSmsRegistration() || notify.hasData();
    };
  }

  /** SM-Delivery-Cause (TS 29.338 5.3.3.19), in the order of its values. */
  enum DeliveryCause {
    MEMORY_FULL,
    ABSENT,
    DELIVERED
  }

  /** The ways by which an RDR's text has failed, or the one by which it has arrived. */
  enum Paths {
    MME,
    GATEWAY,
    BOTH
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
   * @param availableUntil for the alerts that it causes; see {@link Notice.Alert}
   * @param gateway the one to store, if any
   * @param forWifi without it, the gateway is stored only for an APN that may move to 5G. No log
   *     has it.
   */
  record Notify(
      long imsi,
      long hostKey,
      boolean readyForSm,
      boolean memoryAvailable,
      boolean removeSmsRegistration,
      String gatewayApn,
      int gatewayContext,
      int availableUntil,
      @Nullable PdnGateway gateway,
      Srvcc srvcc,
      boolean forWifi)
      implements PeerReport {
    private static final int GATEWAY_APN = 1;
    private static final int GATEWAY_CONTEXT = 2;
    private static final int AVAILABLE_UNTIL = 3;
    private static final int GATEWAY = 4;
    private static final int SRVCC = 5;
    private static final int NOT_FOR_WIFI = 6;

    /** As the log has it. */
    public Notify(
        long imsi,
        long hostKey,
        boolean readyForSm,
        boolean memoryAvailable,
        boolean removeSmsRegistration,
        String gatewayApn,
        int gatewayContext,
        int availableUntil,
        @Nullable PdnGateway gateway,
        Srvcc srvcc) {
      this(
          imsi,
          hostKey,
          readyForSm,
          memoryAvailable,
          removeSmsRegistration,
          gatewayApn,
          gatewayContext,
          availableUntil,
          gateway,
          srvcc,
          true);
    }

    /** As it was before level 9. */
    public Notify(
        long imsi,
        long hostKey,
        boolean readyForSm,
        boolean memoryAvailable,
        boolean removeSmsRegistration,
        String gatewayApn,
        int gatewayContext,
        int availableUntil) {
      this(
          imsi,
          hostKey,
          readyForSm,
          memoryAvailable,
          removeSmsRegistration,
          gatewayApn,
          gatewayContext,
          availableUntil,
          null,
          Srvcc.UNKNOWN);
    }

    public Notify(
        long imsi,
        long hostKey,
        boolean readyForSm,
        boolean memoryAvailable,
        boolean removeSmsRegistration,
        String gatewayApn,
        int gatewayContext) {
      this(
          imsi,
          hostKey,
          readyForSm,
          memoryAvailable,
          removeSmsRegistration,
          gatewayApn,
          gatewayContext,
          Notice.Alert.NO_TIME);
    }

    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return Operation.NOR;
    }

    public Notify withoutGateway() {
      return new Notify(
          imsi,
          hostKey,
          readyForSm,
          memoryAvailable,
          removeSmsRegistration,
          gatewayApn,
          gatewayContext,
          availableUntil,
          null,
          srvcc);
    }

    /** Whether it has something to store, which only level 9 does. */
    public boolean hasData() {
      return gateway != null || srvcc != Srvcc.UNKNOWN;
    }

    static Notify decode(Decoder in) {
      return new Notify(
          in.getLong(),
          in.getLong(),
          in.getBoolean(),
          in.getBoolean(),
          in.getBoolean(),
          in.getAdded(GATEWAY_APN, ""),
          (int) in.getAdded(GATEWAY_CONTEXT, 0),
          (int) in.getAdded(AVAILABLE_UNTIL, Notice.Alert.NO_TIME),
          in.getAddedOrNull(GATEWAY, PdnGateway::decode),
          Srvcc.numbered(in.getAdded(SRVCC, 0)),
          in.getAdded(NOT_FOR_WIFI, 0) == 0);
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
          .putAdded(GATEWAY_CONTEXT, gatewayContext, 0)
          .putAdded(AVAILABLE_UNTIL, availableUntil, Notice.Alert.NO_TIME);
      if (gateway != null) {
        out.putAdded(GATEWAY, Encoder.bytesOf(gateway));
      }
      out.putAdded(SRVCC, srvcc.ordinal(), 0).putAdded(NOT_FOR_WIFI, forWifi ? 0 : 1, 0);
    }
  }

  /**
   * RDR. Answered with {@link Answer.Done} or {@link Answer.Reported}. The MSISDN is checked as in
   * {@link Request.RouteSms}.
   *
   * @param absence the {@link Absence} that it gives
   * @param mmeKey the MME that the centre tried (TS 29.338 5.3.2.7), or {@link #NO_MME}
   */
  record ReportDelivery(
      long imsi,
      long msisdn,
      ServiceCentre centre,
      DeliveryCause cause,
      boolean singleAttempt,
      int absence,
      long mmeKey,
      Paths paths)
      implements PeerReport {
    public static final long NO_MME = 0;

    private static final int ABSENCE = 1;
    private static final int MME = 2;
    private static final int PATHS = 3;
    private static final Paths[] ALL_PATHS = Paths.values();

    public ReportDelivery(
        long imsi,
        long msisdn,
        ServiceCentre centre,
        DeliveryCause cause,
        boolean singleAttempt,
        int absence,
        long mmeKey) {
      this(imsi, msisdn, centre, cause, singleAttempt, absence, mmeKey, Paths.MME);
    }

    public ReportDelivery(
        long imsi,
        long msisdn,
        ServiceCentre centre,
        DeliveryCause cause,
        boolean singleAttempt,
        int absence) {
      this(imsi, msisdn, centre, cause, singleAttempt, absence, NO_MME);
    }

    public boolean namesMme() {
      return mmeKey != NO_MME;
    }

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
          (int) in.getAdded(ABSENCE, Absence.UNEXPLAINED),
          in.getAdded(MME, NO_MME),
          in.getAdded(PATHS, field -> field.getEnum(ALL_PATHS), Paths.MME));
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
          .putAdded(ABSENCE, absence, Absence.UNEXPLAINED)
          .putAdded(MME, mmeKey, NO_MME);
      if (paths != Paths.MME) {
        out.putAdded(PATHS, Encoder.bytesOf(field -> field.putEnum(paths)));
      }
    }
  }
}
