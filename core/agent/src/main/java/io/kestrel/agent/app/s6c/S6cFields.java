package io.kestrel.agent.app.s6c;

import static io.kestrel.protocol.PeerReport.DeliveryCause.ABSENT;
import static io.kestrel.protocol.PeerReport.DeliveryCause.DELIVERED;
import static io.kestrel.protocol.PeerReport.DeliveryCause.MEMORY_FULL;

import io.kestrel.agent.messages.DigitAvps;
import io.kestrel.agent.messages.FeatureLists;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.PeerReport;
import org.jspecify.annotations.Nullable;

/** The S6c AVPs of the request in hand. */
final class S6cFields {
  /** In Feature-List 1. */
  static final int SMSF_SUPPORT = 1;

  final RequestFields common;

  private long failedMmeKey;
  private long failedSmsfKey;
  private long failedGatewayKey;
  boolean knowsSmsfs;

  /** Set if the SC-Address is no number. That fails only a request that must store it. */
  @Nullable DiameterException centreFault;

  // Each of these is meaningful only if its AVP was seen.
  int flags;
  int absence;
  long centreAddress;
  int deliveryNotIntended;

  // Null for a way that the RDR does not mention.
  private PeerReport.@Nullable DeliveryCause byMme;
  private PeerReport.@Nullable DeliveryCause byGateway;

  S6cFields(RequestFields common) {
    this.common = common;
  }

  void clear() {
    flags = 0;
    knowsSmsfs = false;
    centreFault = null;
    byMme = null;
    byGateway = null;
    absence = Absence.UNEXPLAINED;
    failedMmeKey = PeerReport.ReportDelivery.NO_MME;
    failedSmsfKey = failedMmeKey;
    failedGatewayKey = failedMmeKey;
  }

  void read(AvpReader avps) {
    switch (avps.avp()) {
      case SRR_FLAGS, RDR_FLAGS -> flags = common.once(avps).int32();
      case SC_ADDRESS -> readCentre(common.once(avps));
      case SM_DELIVERY_NOT_INTENDED -> deliveryNotIntended = common.once(avps).int32();
      case SM_DELIVERY_OUTCOME -> readOutcome(common.once(avps).group());
      case SERVING_NODE, ADDITIONAL_SERVING_NODE -> readFailedNode(common.once(avps).group());
      case SUPPORTED_FEATURES -> knowsSmsfs |= announcesSmsfs(avps);
      default -> avps.ignore();
    }
  }

  PeerReport.DeliveryCause deliveryCause() {
    return better(byMme, byGateway);
  }

  /** Of two outcomes, a delivery counts first, and then a full memory. */
  private static PeerReport.DeliveryCause better(
      PeerReport.@Nullable DeliveryCause one, PeerReport.@Nullable DeliveryCause other) {
    if (one == DELIVERED || other == DELIVERED) {
      return DELIVERED;
    }
    return one == MEMORY_FULL || other == MEMORY_FULL ? MEMORY_FULL : ABSENT;
  }

  PeerReport.Paths paths() {
    if (byGateway == null || (byMme == DELIVERED && byGateway != DELIVERED)) {
      return PeerReport.Paths.MME;
    }
    return byMme == null || byGateway == DELIVERED
        ? PeerReport.Paths.GATEWAY
        : PeerReport.Paths.BOTH;
  }

  /** The node that the outcome is about. */
  long failedKey() {
    if (paths() == PeerReport.Paths.GATEWAY) {
      return failedGatewayKey;
    }
    return failedMmeKey == PeerReport.ReportDelivery.NO_MME ? failedSmsfKey : failedMmeKey;
  }

  boolean has(Avp avp) {
    return common.has(avp);
  }

  /** A list that cannot be read announces nothing, since no text needs one. */
  private static boolean announcesSmsfs(AvpReader features) {
    try {
      return (FeatureLists.read(features, 1) & SMSF_SUPPORT) != 0;
    } catch (DiameterException _) {
      return false;
    }
  }

  private void readCentre(AvpReader address) {
    centreAddress = DigitAvps.numberOrNone(address);
    if (centreAddress == Digits.NONE) {
      centreFault = address.failure(Result.INVALID_AVP_VALUE);
    }
  }

  /** A node without an MME's name may be an SMS router, which tried an MME that it hides. */
  private void readFailedNode(AvpReader node) {
    while (node.next()) {
      switch (node.avp()) {
        case MME_NAME -> failedMmeKey = Hashes.hostKey(node.text());
        case SMSF_3GPP_NAME -> failedSmsfKey = Hashes.hostKey(node.text());
        case IP_SM_GW_NAME -> failedGatewayKey = Hashes.hostKey(node.text());
        default -> {}
      }
    }
  }

  /**
   * The MME stands in the MSC's place (TS 23.272 annex C), so either outcome is about it. An SMSF's
   * counts alike, and the better of two.
   */
  private void readOutcome(AvpReader nodes) {
    while (nodes.next()) {
      if (nodes.avp() == Avp.MME_SM_DELIVERY_OUTCOME
          || nodes.avp() == Avp.MSC_SM_DELIVERY_OUTCOME
          || nodes.avp() == Avp.SMSF_3GPP_SM_DELIVERY_OUTCOME) {
        byMme = better(byMme, causeIn(nodes));
        AvpReader reason = nodes.group();
        absence =
            reason.find(Avp.ABSENT_USER_DIAGNOSTIC_SM)
                ? (int) Math.min(Integer.toUnsignedLong(reason.int32()), Absence.UNEXPLAINED)
                : Absence.UNEXPLAINED;
      } else if (nodes.avp() == Avp.IP_SM_GW_SM_DELIVERY_OUTCOME) {
        byGateway = causeIn(nodes);
      } else {
        nodes.ignore();
      }
    }
  }

  /** Either way's outcome meets an RDR's need of one. */
  private PeerReport.DeliveryCause causeIn(AvpReader outcome) {
    AvpReader cause = outcome.group().require(Avp.SM_DELIVERY_CAUSE);
    PeerReport.DeliveryCause[] causes = PeerReport.DeliveryCause.values();
    if (cause.int32() < 0 || cause.int32() >= causes.length) {
      throw cause.failure(Result.INVALID_AVP_VALUE);
    }
    common.note(Avp.MME_SM_DELIVERY_OUTCOME);
    return causes[cause.int32()];
  }
}
