package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import java.util.List;

/** A request that we owe a peer until its answer is logged. */
public sealed interface Notice extends Encodable {

  /**
   * CLR, of type SUBSCRIPTION_WITHDRAWAL or else MME_UPDATE_PROCEDURE.
   *
   * @param reattach whether the phone is to attach again at once (TS 29.272 7.3.152)
   * @param roster 0.8.1's nodes set it for a parting cancel, to an MME that the phone has left by
   *     another HSS. The phone may have returned, so we send none.
   */
  record Cancel(boolean withdrawal, boolean reattach, int roster) implements Notice {
    public static final int NO_ROSTER = 0;

    private static final int ROSTER = 1;

    private static final Cancel[] SHARED = {
      new Cancel(false, false),
      new Cancel(false, true),
      new Cancel(true, false),
      new Cancel(true, true)
    };

    public Cancel(boolean withdrawal, boolean reattach) {
      this(withdrawal, reattach, NO_ROSTER);
    }

    public Cancel(boolean withdrawal) {
      this(withdrawal, false);
    }

    /** Makes no object. */
    public static Cancel of(boolean withdrawal, boolean reattach) {
      return SHARED[(withdrawal ? 2 : 0) + (reattach ? 1 : 0)];
    }

    static Cancel decode(Decoder in) {
      Cancel usual = of(in.getBoolean(), in.getBoolean());
      int roster = (int) in.getAdded(ROSTER, NO_ROSTER);
      return roster == NO_ROSTER ? usual : new Cancel(usual.withdrawal, usual.reattach, roster);
    }

    public boolean isParting() {
      return roster != NO_ROSTER;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(1)
          .putBoolean(withdrawal)
          .putBoolean(reattach)
          .putAdded(ROSTER, Integer.toUnsignedLong(roster), NO_ROSTER);
    }
  }

  /**
   * IDR, then a DSR if anything was withdrawn. It is answered when both are.
   *
   * @param withdrawn DSR-Flags (TS 29.272 7.3.25)
   * @param restoresPcscf whether the phone is to find another P-CSCF (TS 23.380 5.4.2.1)
   */
  record Update(
      Subscription subscription,
      int withdrawn,
      List<Integer> withdrawnContexts,
      boolean restoresPcscf)
      implements Notice {
    public static final int SMS_WITHDRAWN = 1 << 13;

    private static final int RESTORES_PCSCF = 1;

    public Update(Subscription subscription, int withdrawn, List<Integer> withdrawnContexts) {
      this(subscription, withdrawn, withdrawnContexts, false);
    }

    /** Whether the MME is no longer registered for SMS. */
    public boolean withdrawsSms() {
      return (withdrawn & SMS_WITHDRAWN) != 0;
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(2)
          .put(subscription)
          .putInt(withdrawn)
          .putAll(withdrawnContexts, out::putInt)
          .putAdded(RESTORES_PCSCF, restoresPcscf ? 1 : 0, 0);
    }
  }

  /**
   * ALR.
   *
   * @param availableUntil the Maximum-UE-Availability-Time that the MME gave, or {@link #NO_TIME}
   */
  record Alert(long msisdn, long centreAddress, int availableUntil) implements Notice {
    public static final int NO_TIME = 0;

    private static final int AVAILABLE_UNTIL = 1;

    public Alert(long msisdn, long centreAddress) {
      this(msisdn, centreAddress, NO_TIME);
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(3)
          .putLong(msisdn)
          .putLong(centreAddress)
          .putAdded(AVAILABLE_UNTIL, availableUntil, NO_TIME);
    }
  }

  /** RTR, with the identities as the S-CSCF knows them. */
  record Termination(ImsIdentities identities, Termination.Reason reason) implements Notice {
    /** Reason-Code (TS 29.229 6.3.17), in the order of its values. */
    public enum Reason {
      PERMANENT_TERMINATION,
      NEW_SERVER_ASSIGNED,
      SERVER_CHANGE
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(10).put(identities).putEnum(reason);
    }
  }

  /** PPR. */
  record Push(ImsProfile profile) implements Notice {
    @Override
    public void encode(Encoder out) {
      out.putByte(11).put(profile);
    }
  }

  /**
   * PNR, with the data as it is now.
   *
   * @param now for repository data, it has the one document, which is empty if that was deleted
   * @param expirySeconds as its subscription has them
   * @param ended whether that subscription has ended with the document or the number
   */
  record Changed(
      String publicIdentity,
      ShSubscription.Data data,
      ImsData now,
      long expirySeconds,
      boolean ended,
      boolean identityGone)
      implements Notice {
    private static final int EXPIRY = 1;
    private static final int ENDED = 2;
    private static final int IDENTITY_GONE = 3;

    static Changed decode(Decoder in) {
      return new Changed(
          in.getString(),
          in.getEnum(ShSubscription.Data.values()),
          ImsData.decode(in),
          in.getAdded(EXPIRY, ShSubscription.NEVER),
          in.getAdded(ENDED, 0) != 0,
          in.getAdded(IDENTITY_GONE, 0) != 0);
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(12)
          .putString(publicIdentity)
          .putEnum(data)
          .put(now)
          .putAdded(EXPIRY, expirySeconds, ShSubscription.NEVER)
          .putAdded(ENDED, ended ? 1 : 0, 0)
          .putAdded(IDENTITY_GONE, identityGone ? 1 : 0, 0);
    }
  }

  /** SWx's RTR. */
  record AaaTermination(Termination.Reason reason) implements Notice {
    @Override
    public void encode(Encoder out) {
      out.putByte(230).putEnum(reason);
    }
  }

  /** SWx's PPR. */
  record AaaPush(Subscription subscription) implements Notice {
    @Override
    public void encode(Encoder out) {
      out.putByte(231).put(subscription);
    }
  }

  /** A callback of 5G. */
  sealed interface ToAmf extends Notice {
    String uri();
  }

  /** TS 29.503 5.3.2.3. */
  record AmfDeregistration(String uri, AmfDeregistration.Reason reason) implements ToAmf {
    /** DeregistrationReason. The order is part of the formats. */
    public enum Reason {
      UE_INITIAL_REGISTRATION("UE_INITIAL_REGISTRATION"),
      UE_REGISTRATION_AREA_CHANGE("UE_REGISTRATION_AREA_CHANGE"),
      SUBSCRIPTION_WITHDRAWN("SUBSCRIPTION_WITHDRAWN"),
      REREGISTRATION_REQUIRED("REREGISTRATION_REQUIRED"),
      TO_EPS_MOBILITY("5GS_TO_EPS_MOBILITY"),
      TO_EPS_INITIAL_REGISTRATION("5GS_TO_EPS_MOBILITY_UE_INITIAL_REGISTRATION");

      /** As JSON has it. */
      public final String text;

      Reason(String text) {
        this.text = text;
      }
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(240).putString(uri).putEnum(reason);
    }
  }

  /** The data as it is now, of which any part may have changed (TS 29.503 5.2.2.5). */
  record AmfUpdate(String uri, Subscription subscription) implements ToAmf {
    @Override
    public void encode(Encoder out) {
      out.putByte(241).putString(uri).put(subscription);
    }
  }

  default NoticeApplication application() {
    return switch (this) {
      case Cancel _, Update _ -> NoticeApplication.S6A;
      case Alert _ -> NoticeApplication.S6C;
      case Termination _, Push _ -> NoticeApplication.CX;
      case Changed _ -> NoticeApplication.SH;
      case AaaTermination _, AaaPush _ -> NoticeApplication.SWX;
      case ToAmf _ -> NoticeApplication.NUDM;
    };
  }

  static Notice decode(Decoder in) {
    int tag = in.getByte();
    return switch (tag) {
      case 1 -> Cancel.decode(in);
      case 2 ->
          new Update(
              Subscription.decode(in),
              in.getInt(),
              in.getAll(Decoder::getInt),
              in.getAdded(Update.RESTORES_PCSCF, 0) != 0);
      case 3 ->
          new Alert(
              in.getLong(), in.getLong(), (int) in.getAdded(Alert.AVAILABLE_UNTIL, Alert.NO_TIME));
      case 10 -> new Termination(ImsIdentities.decode(in), in.getEnum(Termination.Reason.values()));
      case 11 -> new Push(ImsProfile.decode(in));
      case 12 -> Changed.decode(in);
      case 230 -> new AaaTermination(in.getEnum(Termination.Reason.values()));
      case 231 -> new AaaPush(Subscription.decode(in));
      case 240 ->
          new AmfDeregistration(in.getString(), in.getEnum(AmfDeregistration.Reason.values()));
      case 241 -> new AmfUpdate(in.getString(), Subscription.decode(in));
      default -> throw MalformedException.unknown("Notice", tag);
    };
  }
}
