package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A request that a peer is owed, as a backup holds it.
 *
 * @param domains those of an RTR's identities, which a deleted subscriber no longer has
 * @param subscription that of a PNR, which may have ended. Its number is 0, so that many share it.
 * @param formerNumber the one that a PNR is about, or {@link #PRESENT_NUMBER}
 */
public record Debt(
    Host peer,
    Cause cause,
    ImsService.Domains domains,
    @Nullable ShSubscription subscription,
    long formerNumber)
    implements Encodable {
  public static final long PRESENT_NUMBER = Digits.NONE;
  public static final ImsService.Domains NO_DOMAINS = new ImsService.Domains("", "");

  /** In the place of whichever node may have registered the subscriber unknown to us. */
  public static final Host UNSEEN = new Host("unseen.invalid", "invalid");

  /** Before level 8 there were only cut-offs, each as its MME. This host announces any other. */
  private static final Host OTHER_CAUSE = new Host("cause.invalid", "invalid");

  /** The order is part of the formats. */
  public enum Cause {
    CUT_OFF,
    NEW_MME,
    // The reasons of an RTR (TS 29.229 6.3.17).
    PERMANENT_TERMINATION,
    NEW_SERVER_ASSIGNED,
    SERVER_CHANGE,
    /** A {@link #NEW_MME} for a SIM that was replaced or deleted, so its MME's ULRs wait. */
    OLD_SIM,
    /** A {@link #CUT_OFF} of such a SIM, for which every MME's ULRs wait. */
    OLD_SIM_CUT_OFF,
    /** A PPR. */
    NEW_PROFILE,
    /** A PNR. */
    NEW_DATA,
    // The RTRs and the PPR of SWx, from level 9 on.
    AAA_TERMINATION,
    AAA_REPLACEMENT,
    AAA_PROFILE,
    /**
     * A Reset, for some subscribers that another HSS has had. They can be millions, so it is noted
     * only for the first of each partition.
     */
    RESET,
    // What an AMF is owed, from level 9 on.
    AMF_WITHDRAWAL,
    /** The same for a SIM that was replaced or deleted, for which every registration waits. */
    AMF_OLD_SIM,
    AMF_DATA,
    // The phone has moved or registered anew, at another AMF or at an MME.
    AMF_MOVE,
    AMF_ANEW,
    AMF_MOVE_TO_MME,
    AMF_ANEW_AT_MME,
    // From level 10 on, the RTR of a revoked SIM that its S-CSCF or AAA server has refused.
    REFUSED_TERMINATION,
    AAA_REFUSED_TERMINATION,
    // What is owed to {@link #UNSEEN} nodes.
    /** A cut-off at AMFs and AAA servers that waits for the Reset of a migrated range. */
    UNSEEN_CUT_OFF,
    /** The same for a SIM that was replaced or deleted. */
    UNSEEN_OLD_SIM,
    /** No S-CSCF may refresh the registration that it has. */
    UNSEEN_REFRESH;

    /** Whether it only says that the phone has moved on, from an MME or an AMF. */
    public boolean isOfAMove() {
      return this == NEW_MME || (isOfAmf() && compareTo(AMF_MOVE) >= 0);
    }

    public boolean isOfAmf() {
      return compareTo(AMF_WITHDRAWAL) >= 0 && !needsLevel10();
    }

    public boolean needsLevel10() {
      return compareTo(REFUSED_TERMINATION) >= 0;
    }

    public boolean isOfUnseen() {
      return compareTo(UNSEEN_CUT_OFF) >= 0;
    }

    public boolean isOfServingNode() {
      return (compareTo(AAA_TERMINATION) >= 0 && compareTo(AAA_PROFILE) <= 0)
          || this == AAA_REFUSED_TERMINATION
          || isOfAmf();
    }

    public boolean isOfRtr() {
      return this == PERMANENT_TERMINATION
          || this == NEW_SERVER_ASSIGNED
          || this == SERVER_CHANGE
          || this == REFUSED_TERMINATION;
    }
  }

  public Debt(Host mme, Cause cause) {
    this(mme, cause, NO_DOMAINS);
  }

  public Debt(Host peer, Cause cause, ImsService.Domains domains) {
    this(peer, cause, domains, null, PRESENT_NUMBER);
  }

  public static Debt ofPnr(ShSubscription wish, long formerNumber) {
    var shared =
        new ShSubscription(
            wish.server(),
            ShSubscription.identityOf(Digits.pack("0"), wish.publicIdentity()),
            wish.data(),
            wish.serviceIndication(),
            ShSubscription.NEVER);
    return new Debt(wish.server(), Cause.NEW_DATA, NO_DOMAINS, shared, formerNumber);
  }

  public static Debt decode(Decoder in) {
    Host first = Host.decode(in);
    if (!first.equals(OTHER_CAUSE)) {
      return new Debt(first, Cause.CUT_OFF);
    }
    var debt = new Debt(Host.decode(in), in.getEnum(Cause.values()), ImsService.Domains.decode(in));
    return debt.cause == Cause.NEW_DATA ? ofPnr(ShSubscription.decode(in), in.getLong()) : debt;
  }

  @Override
  public void encode(Encoder out) {
    if (cause == Cause.CUT_OFF && !peer.equals(OTHER_CAUSE)) {
      out.put(peer);
    } else {
      out.put(OTHER_CAUSE).put(peer).putEnum(cause).put(domains);
    }
    if (subscription != null) {
      out.put(subscription).putLong(formerNumber);
    }
  }
}
