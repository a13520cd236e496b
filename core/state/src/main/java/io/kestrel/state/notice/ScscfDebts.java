package io.kestrel.state.notice;

import static io.kestrel.codec.Level.V10;
import static io.kestrel.codec.Level.V8;
import static io.kestrel.codec.Level.V9;
import static io.kestrel.state.notice.NoticeTable.NONE;

import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.NoticeApplication;
import io.kestrel.state.entry.Applying;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * The rules of {@link OwedNotices} that only RTRs and PPRs have. Each is owed until its S-CSCF or
 * AAA server has answered. But Kamailio answers no PPR, and no RTR for a user that it lacks. So
 * after three silences a notice counts as ignored: it is repeated seldom, and holds no phone back.
 */
public final class ScscfDebts {
  /** In place of the carrier of an answer that registers nobody, and so may overtake an RTR. */
  public static final long NO_SAA = -1;

  private static final int MAX_SILENCES = 3;

  // In place of a count of silences.
  private static final int ANSWERED = MAX_SILENCES;
  private static final int IGNORED = MAX_SILENCES + 1;

  private final OwedNotices notices;
  private final NoticeTable table;
  private final LiveCopies copies;

  ScscfDebts(OwedNotices notices, NoticeTable table, LiveCopies copies) {
    this.notices = notices;
    this.table = table;
    this.copies = copies;
  }

  public boolean isIgnored(int row) {
    return table.kind(row).isRtrOrPpr() && table.isOwed(row) && table.silences(row) == IGNORED;
  }

  /**
   * Whether the S-CSCF must not take the subscriber yet: its answer by this carrier could overtake
   * an RTR, or it still has to drop a registration that the operator has ended.
   */
  public boolean holdsBack(
      long imsi, NoticeApplication application, Predicate<Host> isOfScscf, long carrier) {
    for (int row = table.first(imsi); row != NONE; row = table.after(row)) {
      if (table.kind(row).isRtr()
          && table.kind(row).application == application
          && isOfScscf.test(table.target(row))
          && holdsBack(row, carrier)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Owes an RTR to another host of its S-CSCF instead, unless its own has answered or may be about
   * to. Its silences go with it, or hosts that take turns would hold a phone back for ever. Returns
   * whether it has moved.
   */
  public boolean readdress(Applying entry, Owed rtr, Host next) {
    int row = notices.find(rtr.imsi(), rtr.id());
    boolean live = notices.isLive(row);
    if (table.silences(row) == ANSWERED
        || (live && (copies.flags(rtr.id()) & LiveCopies.UNDELIVERED) == 0)) {
      return false;
    }
    if (live) {
      judge(row, CopyOutcome.UNANSWERED, copies.flags(rtr.id()), entry);
    }
    int own = table.find(rtr.imsi(), next.key(), NoticeApplication.CX, rtr.topic());
    int silences = own != NONE && table.isOwed(own) ? 0 : table.silences(row);
    notices.remove(rtr.imsi(), rtr.id());
    notices.oweInIms(
        rtr.imsi(),
        rtr.kind(),
        next,
        rtr.topic(),
        Carrier.of(Carrier.ANY_ROUTE, entry.site()),
        rtr.answerIndex(),
        rtr.withdrawn().withSilences(silences));
    return true;
  }

  /** Whether three of its copies have met silence or a refusal. */
  public static boolean isIgnored(Owed notice) {
    return notice.withdrawn().silences() == IGNORED;
  }

  /**
   * Whether its server has refused to drop a revoked SIM. It may never take an RTR, so it gets the
   * next SIM. It may also have been throttling, so this stays owed, and ends that registration too.
   */
  public static boolean outlastsRegistration(Owed rtr) {
    return rtr.kind().application != NoticeApplication.NUDM
        && rtr.has(Owed.REVOKED)
        && rtr.has(Owed.REFUSED)
        && isIgnored(rtr);
  }

  /** Has such an RTR follow this entry's answer, on a topic on which no PPR replaces it. */
  public void keep(Applying entry, Owed rtr, long topic) {
    if (rtr.topic() != topic) {
      notices.remove(rtr.imsi(), rtr.id());
    }
    long anyWay = Carrier.of(Carrier.ANY_ROUTE, entry.site());
    notices.oweInIms(
        rtr.imsi(), rtr.kind(), rtr.target(), topic, anyWay, entry.index(), rtr.withdrawn());
  }

  /** Owes such an RTR as a backup holds it, whoever serves the subscriber. */
  public void renewRefused(Applying entry, long imsi, Owed.Kind kind, Host server, long topic) {
    long anyWay = Carrier.of(Carrier.ANY_ROUTE, entry.site());
    Withdrawn marks = Owed.REVOKED.and(Owed.REFUSED).withSilences(IGNORED);
    notices.oweInIms(imsi, kind, server, topic, anyWay, entry.index(), marks);
  }

  /** Its AMF has dropped the phone by itself. It stays owed, and no new SIM waits for it. */
  public void onPurged(Owed rtr) {
    int row = notices.find(rtr.imsi(), rtr.id());
    table.setInsistent(row, false);
    table.mark(row, Owed.PURGED);
  }

  /** See {@link Owed#REVOKED}. */
  public void markRevoked(Owed rtr) {
    table.mark(notices.find(rtr.imsi(), rtr.id()), Owed.REVOKED);
  }

  /** Whether an RTR holds a request back, and its last copy has ended without an acceptance. */
  public boolean hasFailed(Owed rtr) {
    int row = notices.find(rtr.imsi(), rtr.id());
    return !notices.isLive(row) && (rtr.insistent() || holdsBack(row, NO_SAA));
  }

  /** A request is held back, so its RTRs wait for no turn in a backlog. */
  public void await(Applying entry, long imsi, long hostKey) {
    for (int row : rtrs(entry, imsi, hostKey)) {
      if (table.isOwed(row)) {
        notices.callFor(row, entry);
      }
    }
  }

  /** The S-CSCF may only have been deaf. So an RTR that its MAR is about to end goes once more. */
  public void repeatIgnoredRtrs(Applying entry, long imsi, long hostKey) {
    for (int row : rtrs(entry, imsi, hostKey)) {
      if (!table.kind(row).isReplacement() && (isIgnored(row) || isUnsure(row))) {
        notices.callFor(row, entry);
      }
    }
  }

  /**
   * Whether the PPR that is under way has followed all SAAs up to that of this entry. If not, its
   * answer may be about an earlier registration, and it is sent again.
   */
  public boolean confirmOrRepeatPush(long imsi, long hostKey, long topic, long assignedIndex) {
    int row = table.find(imsi, hostKey, NoticeApplication.CX, topic);
    if (row == NONE || !notices.isLive(row)) {
      return false;
    }
    long id = table.id(row);
    if (copies.index(id) <= assignedIndex) {
      copies.setFlags(id, copies.flags(id) & ~LiveCopies.FINAL);
    }
    return (copies.flags(id) & LiveCopies.FINAL) != 0;
  }

  /** A copy with these flags has ended. */
  void judge(int row, CopyOutcome outcome, int flags, Applying entry) {
    // A relay's answer says that the S-CSCF is away, unless that has asked for the user meanwhile.
    boolean away =
        entry.since(V8)
            && (flags & (LiveCopies.UNDELIVERED | LiveCopies.CALLED_FOR)) == LiveCopies.UNDELIVERED;
    // A node may answer every RTR with an error, and would lock its phones out for good.
    boolean deaf = outcome == CopyOutcome.REFUSED && entry.since(V10) && table.kind(row).isRtr();
    if (deaf) {
      table.mark(row, Owed.REFUSED);
    }
    if (outcome.endsDebt()) {
      table.setSilences(row, ANSWERED);
    } else if (deaf || (outcome == CopyOutcome.UNANSWERED && !away)) {
      int silences = table.silences(row) + 1;
      table.setSilences(row, silences < MAX_SILENCES ? silences : IGNORED);
      if (silences >= MAX_SILENCES
          && (!entry.since(V8) || (isUnsure(row) && !outlastsRegistration(table.read(row))))) {
        table.clearDebt(row);
      }
    }
  }

  /** Such an RTR holds no more back than one that is ignored, and ends once it is. */
  private boolean isUnsure(int row) {
    return table.isOwed(row) && table.read(row).has(Owed.UNSURE);
  }

  private boolean holdsBack(int row, long carrier) {
    if (table.isOwed(row) && !isIgnored(row) && !isUnsure(row)) {
      return notices.isLive(row)
          || (!table.kind(row).isReplacement() && table.silences(row) < MAX_SILENCES);
    }
    return notices.isLive(row)
        && carrier != NO_SAA
        && !Carrier.keepOrder(copies.carrier(table.id(row)), carrier);
  }

  /** Copies get their ids in this order, and the table's own differs between replicas. */
  private List<Integer> rtrs(Applying entry, long imsi, long hostKey) {
    List<Integer> rows = new ArrayList<>(0);
    for (int row = table.first(imsi); row != NONE; row = table.after(row)) {
      if (table.kind(row).isRtr() && table.target(row).key() == hostKey) {
        rows.add(row);
      }
    }
    if (rows.size() > 1 && entry.since(V9)) {
      rows.sort(Comparator.<Integer>comparingLong(table::topic).thenComparing(table::kind));
    }
    return rows;
  }
}
