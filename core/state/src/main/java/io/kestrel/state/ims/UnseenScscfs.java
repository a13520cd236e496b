package io.kestrel.state.ims;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsProfile;
import io.kestrel.protocol.ImsRegistration;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Scscf;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Carrier;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.table.SubscriberTable;
import java.util.List;

/**
 * Ends a registration that an S-CSCF may hold unknown to us, after a restore, a waiver or a
 * migration. Its rules came with level 10.
 */
public final class UnseenScscfs {
  /** Silent ones end slowly, and must leave room for the cancels of MMEs. */
  private static final int MAX_NOTICES = OwedNotices.MAX_FOR_SUSPECTS / 2;

  private final ImsPart state;

  UnseenScscfs(ImsPart state) {
    this.state = state;
  }

  /**
   * A MAR does not show that the next SIM has answered its challenge. So unless an S-CSCF is known
   * to have had the old one, only a first registration lets refreshes pass again.
   */
  void onSimEnded(Applying entry, int row) {
    if (state.subscribers.has(row, SubscriberTable.Flag.PROVISIONED) && !state.hasService(row)) {
      return;
    }
    if (state.scscfNotices.rtrs(row).stream().allMatch(rtr -> rtr.has(Owed.UNSURE))) {
      state.table.refuseRefreshes(row);
    }
    cutOff(entry, row, Owed.REVOKED);
  }

  public boolean refusesRefresh(int row) {
    return state.table.isRenamed(row);
  }

  /** Takes a backup's word for that, unless the phone has registered since. */
  public Answer renew(long imsi) {
    int row = state.subscribers.findOrAdd(imsi);
    if (state.table.state(row) != ImsRegistration.State.REGISTERED) {
      state.table.refuseRefreshes(row);
    }
    return Answer.DONE;
  }

  /** While track of the subscriber is lost, each S-CSCF that the partition knows gets an RTR. */
  void cutOff(Applying entry, int row, Withdrawn marks) {
    if (!state.eps.mayHaveLostTrack(row) || state.notices.size() >= MAX_NOTICES) {
      return;
    }
    for (Scscf scscf : state.table.scscfs()) {
      if (!state.scscfNotices.isStored(row, scscf)) {
        tell(entry, row, Owed.Kind.TERMINATION, scscf.host(), marks);
      }
    }
  }

  /**
   * A refresh that must not pass has shown who holds the registration. Until that has dropped it,
   * it takes the rightful phone's attempts for refreshes too.
   */
  void onRefusedRefresh(Applying entry, int row, Scscf sender) {
    if (!state.eps.mayHaveLostTrack(row)) {
      return;
    }
    if (state.scscfNotices.isStored(row, sender)) {
      state.scscfNotices.terminate(entry, row, Owed.Kind.SERVER_CHANGE);
    }
    tell(entry, row, Owed.Kind.SERVER_CHANGE, sender.host(), Withdrawn.NOTHING);
  }

  private void tell(Applying entry, int row, Owed.Kind why, Host scscf, Withdrawn marks) {
    if (state.scscfNotices.rtrs(row).stream()
        .anyMatch(rtr -> !rtr.kind().isReplacement() && rtr.target().key() == scscf.key())) {
      return;
    }
    for (ImsService.Domains domains : domainsOf(row)) {
      if (state.table.hasRoomFor(domains)) {
        state.table.rows.growTo(row + 1); // A table with no rows saves no domains.
        state.notices.oweInIms(
            state.subscribers.imsi(row),
            why,
            scscf,
            state.table.topicOf(domains),
            Carrier.of(Carrier.ANY_ROUTE, entry.site()),
            state.table.answerIndex(row),
            marks.and(Owed.UNSURE));
      }
    }
  }

  /** A subscriber that is gone may have had any. */
  private List<ImsService.Domains> domainsOf(int row) {
    ImsProfile profile = state.profileOf(row);
    return profile == null ? state.table.knownDomains() : List.of(profile.service().domains());
  }
}
