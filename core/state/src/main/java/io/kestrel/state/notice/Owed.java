package io.kestrel.state.notice;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.NoticeApplication;
import java.util.List;

/**
 * A notice that is owed to a peer.
 *
 * @param imsi or the {@link #subjectOf} a number that has gone to another subscriber
 * @param carrier the {@link Carrier} of the target's last ULA
 * @param answerIndex the entry that this ULA answers, or 0 if it can no longer be on its way
 * @param insistent whether the target may serve a SIM that was revoked, and so must accept this
 *     cancel before any of its ULRs counts
 * @param topic see {@link Kind}
 */
public record Owed(
    long id,
    long imsi,
    Kind kind,
    Host target,
    long carrier,
    long answerIndex,
    boolean insistent,
    Withdrawn withdrawn,
    long topic)
    implements Encodable {
  /**
   * What the peer is to be told. A subscriber has one notice for each peer, application and topic,
   * so the kinds of one application replace each other unless their topics differ. An alert's topic
   * is its SC-Address, and an MME's notices have none.
   */
  public enum Kind {
    CANCEL(NoticeApplication.S6A, true),
    WITHDRAWAL(NoticeApplication.S6A, true),
    UPDATE(NoticeApplication.S6A, true),
    ALERT(NoticeApplication.S6C, false),
    // An RTR for each reason, and the PPR. Their topic stands for the identities.
    TERMINATION(NoticeApplication.CX, true),
    REPLACEMENT(NoticeApplication.CX, true),
    SERVER_CHANGE(NoticeApplication.CX, true),
    PUSH(NoticeApplication.CX, true),
    /** A PNR. Its topic stands for the identity and the data. */
    NOTIFICATION(NoticeApplication.SH, true),
    // The RTRs and the PPR of SWx, which have no topic.
    AAA_TERMINATION(NoticeApplication.SWX, true),
    AAA_REPLACEMENT(NoticeApplication.SWX, true),
    AAA_PUSH(NoticeApplication.SWX, true),
    // An AMF's deregistrations, which count as RTRs, and its change of data, which counts as a PPR.
    AMF_WITHDRAWAL(NoticeApplication.NUDM, true),
    AMF_MOVE(NoticeApplication.NUDM, true),
    AMF_ANEW(NoticeApplication.NUDM, true),
    AMF_MOVE_TO_MME(NoticeApplication.NUDM, true),
    AMF_ANEW_AT_MME(NoticeApplication.NUDM, true),
    AMF_DATA(NoticeApplication.NUDM, true);

    public final NoticeApplication application;

    /**
     * Whether a copy does harm if it arrives out of order with our answers to its peer. A notice
     * that does none may be sent by any route at any time, and is sent twice instead, so that its
     * last copy follows every answer.
     */
    public final boolean keepsOrder;

    Kind(NoticeApplication application, boolean keepsOrder) {
      this.application = application;
      this.keepsOrder = keepsOrder;
    }

    public boolean isForScscf() {
      return application == NoticeApplication.CX;
    }

    public boolean isRtrOrPpr() {
      return isForScscf()
          || application == NoticeApplication.SWX
          || application == NoticeApplication.NUDM;
    }

    public boolean isRtr() {
      return isRtrOrPpr() && this != PUSH && this != AAA_PUSH && this != AMF_DATA;
    }

    /**
     * Whether it is an RTR that only names a successor. Its server may take the subscriber back.
     */
    public boolean isReplacement() {
      return switch (this) {
        case REPLACEMENT, AAA_REPLACEMENT, AMF_MOVE, AMF_ANEW, AMF_MOVE_TO_MME, AMF_ANEW_AT_MME ->
            true;
        default -> false;
      };
    }

    /** Whether it counts the copies that have failed, and so has a {@link Withdrawn}. */
    boolean countsSilences() {
      return this == UPDATE || isRtrOrPpr();
    }

    boolean isCancel() {
      return this == CANCEL || this == WITHDRAWAL;
    }

    public boolean isForMme() {
      return application == NoticeApplication.S6A;
    }
  }

  /** How a cancel says that it is overdue. */
  public static final Withdrawn OVERDUE = Withdrawn.NOTHING.withSilences(1);

  /** How a cancel or a withdrawal says that its MME or AMF has purged the subscriber. */
  public static final Withdrawn PURGED = new Withdrawn(1, List.of());

  /** How an AMF's withdrawal says that the phone had already moved on. */
  public static final Withdrawn LEFT = new Withdrawn(2, List.of());

  /** How a withdrawal says that it holds whatever the record says by then, as after new keys. */
  public static final Withdrawn REVOKED = new Withdrawn(4, List.of());

  /** How an RTR says that its server has answered a copy with an error. */
  static final Withdrawn REFUSED = new Withdrawn(8, List.of());

  /** How an RTR says that its S-CSCF may never have had the user, and so may never answer. */
  public static final Withdrawn UNSURE = new Withdrawn(16, List.of());

  /**
   * Whether it is a cancel of which a copy has failed. Most end at once, and no backup hears of
   * those.
   */
  public boolean isOverdue() {
    return kind == Kind.CANCEL && withdrawn.silences() > 0;
  }

  /** Whether it is a deregistration that has this mark, such as {@link #PURGED}. */
  public boolean has(Withdrawn mark) {
    return kind.isRtr() && (withdrawn.flags() & mark.flags()) != 0;
  }

  /** Whether its MME or AMF may hand a revoked SIM's context to another. */
  public boolean holdsOtherMmesBack() {
    return insistent
        && (kind == Kind.WITHDRAWAL || (kind == Kind.AMF_WITHDRAWAL && !has(LEFT)))
        && Carrier.route(carrier) != Carrier.NO_ULR;
  }

  /** What stands for a number in place of an IMSI. It is negative, and its own inverse. */
  public static long subjectOf(long msisdn) {
    return ~msisdn;
  }

  public static Owed decode(Decoder in) {
    long id = in.getLong();
    long imsi = in.getLong();
    Kind kind = in.getEnum(Kind.values());
    Host target = Host.decode(in);
    long carrier = in.getLong();
    long index = in.getLong();
    return new Owed(
        id,
        imsi,
        kind,
        target,
        carrier,
        index < 0 ? ~index : index,
        index < 0,
        Withdrawn.decode(in),
        in.getLong());
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(id)
        .putLong(imsi)
        .putEnum(kind)
        .put(target)
        .putLong(carrier)
        .putLong(insistent ? ~answerIndex : answerIndex)
        .put(withdrawn)
        .putLong(topic);
  }
}
