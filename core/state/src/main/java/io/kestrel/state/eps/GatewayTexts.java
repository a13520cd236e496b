package io.kestrel.state.eps;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.PeerReport.DeliveryCause;
import io.kestrel.protocol.PeerReport.Paths;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.SrrCall;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.table.SubscriberTable.Flag;
import io.kestrel.state.tariff.Tariff;
import org.jspecify.annotations.Nullable;

/**
 * The second way of a text: by an IP-SM-GW (TS 23.204 6.4 and 6.5). See journal/texts-over-ims.md.
 */
final class GatewayTexts {
  final HeldTexts held = new HeldTexts();
  private final EpsPart state;
  private final MessageWaiting waiting;

  GatewayTexts(EpsPart state, MessageWaiting waiting) {
    this.state = state;
    this.waiting = waiting;
  }

  @Nullable NodeRegistration gateway(int row) {
    return gateway(row, state.planOf(row).tariff);
  }

  /** The gateway that an SRR is to get, if any. One that has failed comes second to a sound MME. */
  @Nullable NodeRegistration forQuery(int row, Tariff tariff, SrrCall srr) {
    NodeRegistration gateway = gateway(row, tariff);
    if (gateway == null || srr.ofGateway) {
      return null;
    }
    boolean avoided =
        state.gateways.isNotReachable(row)
            && (waiting.isReachable(row) || (held.has(srr.imsi) && !srr.priority));
    return avoided ? null : gateway;
  }

  /** Any RDR. */
  Answer report(int row, Applying entry, PeerReport.ReportDelivery report) {
    if (report.paths() == Paths.MME) {
      return reportOfMme(row, entry, report);
    }
    if (report.cause() == DeliveryCause.DELIVERED) {
      if (state.gateways.isNotReachable(row)) {
        state.gateways.noteReturn(entry, row);
      }
      waiting.alertWaiting(row, entry, true, Notice.Alert.NO_TIME);
    } else if (!report.singleAttempt()) {
      return reportFailure(row, entry, report);
    }
    return waiting.reported(row, entry, report, null);
  }

  /** A gateway's PUR. Sh has no other word for free memory, so it counts as that too. */
  void onRegistered(int row, Applying entry, boolean returns) {
    if (returns || state.gateways.isNotReachable(row)) {
      state.gateways.noteReturn(entry, row);
    }
    waiting.alertWaiting(row, entry, true, Notice.Alert.NO_TIME);
  }

  /** An MME or an S-CSCF has heard of the phone, so its gateway is worth another try. */
  void onReturn(int row, Applying entry) {
    if (gateway(row) != null || state.gateways.isNotReachable(row)) {
      state.gateways.noteReturn(entry, row);
      waiting.alertWaiting(row, entry, false, Notice.Alert.NO_TIME);
    }
  }

  /** As {@link MessageWaiting#endHolds}. UNRI stays. */
  void endHolds(Applying entry) {
    held.end(
        entry,
        imsi -> {
          int row = state.subscribers.find(imsi);
          if (row != SubscriberTable.NO_ROW
              && state.gateways.isNotReachable(row)
              && !state.subscribers.has(row, Flag.MEMORY_FULL)) {
            waiting.alertAll(row, entry, waiting.lists.of(row), Notice.Alert.NO_TIME);
          }
        });
  }

  private @Nullable NodeRegistration gateway(int row, Tariff tariff) {
    NodeRegistration registered = state.gateways.node(row);
    return registered == null ? tariff.smsGateway() : registered;
  }

  /** A gateway that has come since the centre's SRR has alerted nobody, and may reach the phone. */
  private Answer reportOfMme(int row, Applying entry, PeerReport.ReportDelivery report) {
    Answer answer = waiting.reportOfMme(row, entry, report);
    if (report.cause() == DeliveryCause.ABSENT
        && !report.singleAttempt()
        && !(answer instanceof Answer.Refused)
        && gateway(row) != null
        && !state.gateways.isNotReachable(row)
        && Math.max(state.gateways.sinceIndex(row), state.gateways.returnedIndex(row))
            > entry.retransmissionIndex()) {
      waiting.askToTryAgain(row, entry, report.centre());
    }
    return answer;
  }

  private Answer reportFailure(int row, Applying entry, PeerReport.ReportDelivery report) {
    boolean exists = gateway(row) != null;
    boolean full = report.cause() == DeliveryCause.MEMORY_FULL;
    if (exists && (mayFollowFailure(row, entry) || isOfFormerGateway(row, entry, report))) {
      return answer(row, entry, report, waiting.askToTryAgain(row, entry, report.centre()));
    }
    boolean listed = waiting.lists.has(row, report.centre(), true);
    Answer answer;
    if (report.paths() == Paths.BOTH) {
      answer = waiting.reportOfMme(row, entry, report);
    } else if (!full && waiting.isReachable(row)) {
      answer = answer(row, entry, report, waiting.askToTryAgain(row, entry, report.centre()));
    } else {
      answer = answer(row, entry, report, waiting.lists.add(row, entry, report.centre()));
    }
    if (answer instanceof Answer.Refused || !exists) {
      return answer;
    }
    if (full) {
      state.subscribers.set(row, Flag.MEMORY_FULL, true);
    } else if (!state.gateways.isNotReachable(row)) {
      state.gateways.setNotReachable(row, true);
      held.begin(report.imsi(), entry);
    } else {
      held.onFurtherReport(report.imsi(), entry, listed);
    }
    return answer;
  }

  private boolean isOfFormerGateway(int row, Applying entry, PeerReport.ReportDelivery report) {
    NodeRegistration registered = state.gateways.node(row);
    return entry.since(Level.V10)
        && report.paths() == Paths.GATEWAY
        && report.namesMme()
        && registered != null
        && registered.host().key() != report.mmeKey();
  }

  private Answer answer(int row, Applying entry, PeerReport.ReportDelivery report, boolean listed) {
    return listed ? waiting.reported(row, entry, report, null) : Refusal.WAITING_LIST_FULL.answer();
  }

  /**
   * Whether the text may have failed before the phone's last return, which would then never be
   * repeated. No text can fail at a gateway before its first registration.
   */
  private boolean mayFollowFailure(int row, Applying entry) {
    long since = state.gateways.sinceIndex(row);
    long atMme =
        state.subscribers.has(row, Flag.PURGED) ? 0 : state.subscribers.registeredIndex(row);
    return Math.max(state.gateways.returnedIndex(row), atMme > since ? atMme : 0)
        > entry.retransmissionIndex();
  }
}
