package io.kestrel.state.notice;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.codec.Level.V10;
import static io.kestrel.codec.Level.V5;
import static io.kestrel.codec.Level.V6;
import static io.kestrel.codec.Level.V7;
import static io.kestrel.codec.Level.V8;
import static io.kestrel.state.notice.NoticeTable.NONE;

import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.NoticeApplication;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Settlement;
import io.kestrel.state.table.ShardTables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * What is owed to peers, and the order in which they may hear it. An MME believes the last thing
 * that it heard, so:
 *
 * <ol>
 *   <li>A subscriber has one notice for each peer, with at most one live copy. An entry authorises
 *       the copy, and it is sent as that entry is applied, or never.
 *   <li>A copy ends by evidence, which is its peer's answer or that it was never written. Without
 *       any, it ends when its entry is quiet.
 *   <li>A ULR takes no effect while its MME has a live copy that its ULA could overtake.
 *   <li>An answer ends the debt only if its copy was final.
 *   <li>An update that its MME or AMF will not take gives way to a cancel, of the registration that
 *       the copy was sent to.
 * </ol>
 */
public final class OwedNotices {
  /** Hears of each change as it is applied. */
  public interface Listener {
    /**
     * A copy is authorised. It must not leave before {@link #onApplied}.
     *
     * @param anyRoute whether another route of the carrier's site will do, if that one has gone
     */
    void onCopy(int row, long carrier, boolean anyRoute);

    /** The same for the first copy of a plain cancel, which has no row. */
    void onCancel(long copyId, long imsi, Host mme, long carrier, boolean anyRoute);

    /**
     * The notice has no live copy, and waits for a claim.
     *
     * @param awaited whether a ULR has waited for the last copy, and should come before the next
     */
    void onWaiting(int row, CopyOutcome last, boolean awaited);

    /** A peer has accepted a copy that was claimed, or has rejected any copy. */
    void onAnswered(int row, long carrier, CopyOutcome outcome);

    /** A ULR must wait for the end of a copy. */
    void onAwaited(long carrier);

    /** The entry has been applied whole. */
    default void onApplied() {}

    /** Any notice may have come or gone. */
    void onReplaced();
  }

  /** The table's own order differs at a replica that has loaded a snapshot. */
  private static final Comparator<Owed> ORDER =
      Comparator.comparingLong((Owed owed) -> owed.target().key())
          .thenComparing(Owed::kind)
          .thenComparingLong(Owed::topic);

  /** A fault can cost a copy or two. An MME that leaves this many unanswered takes no updates. */
  private static final int MAX_SILENCES = 3;

  /** One change can owe a notice to every node. Beyond this many, it waits for their answers. */
  public static final int MAX_FOR_SUSPECTS = 100_000;

  public final NoticeTable table;
  public final SavedNotices saved;
  public final ScscfDebts scscfs;

  /** The updates that are to give way in this entry. */
  private final Queue<Owed> unheeded = new ArrayDeque<>(0);

  private final LiveCopies copies = new LiveCopies();

  /** The rows that get a copy at the end of this entry. */
  private final IntArrayList due = new IntArrayList();

  // Every entry asks whether those two are empty, which would cost it two cache lines.
  private boolean hasUnheeded;
  private boolean mayHaveDue;

  // The MME that this entry's phone has left, if it is to get a fresh cancel.
  private @Nullable Host leftMme;
  private long leftImsi;
  private long leftCarrier;
  private long leftAnswerIndex;
  private boolean leftPurged;

  private long expiringImsi = Digits.NONE;
  private Listener listener;
  private BiConsumer<Applying, Owed> accepted = (_, _) -> {};
  private final NoticeFetch fetch;
  private final ShardTables tables;
  public long lastId;

  /** The last id that a new row has got for the rest of this entry. They count down from 0. */
  private long provisionalId;

  /** Before level 8, all of an entry's new rows had the id 0, which led to the newest. */
  private boolean tellsNewRowsApart;

  /** The last ULA of any notice that was forgotten. Its MME may be alive after all. */
  public long forgottenIndex;

  public OwedNotices(ShardTables tables, Listener listener) {
    this.tables = tables;
    this.listener = listener;
    table = new NoticeTable(tables.memory, copies);
    fetch = new NoticeFetch(table, copies, tables.lookahead);
    saved = new SavedNotices(table, copies, tables);
    scscfs = new ScscfDebts(this, table, copies);
  }

  public void setListener(Listener next) {
    listener = next;
  }

  /** From level 10, the rule hears of each update, RTR or PPR that its node has acted on. */
  public void onAccepted(BiConsumer<Applying, Owed> rule) {
    accepted = rule;
  }

  /** The notices that are owed, or of which a copy may still arrive. */
  public int size() {
    return table.size() + copies.freshCount();
  }

  /** A subscriber's debts. It is a copy, so a caller may walk it while it adds and removes. */
  public List<Owed> of(long imsi) {
    int first = table.first(imsi);
    if (first == NONE) {
      return List.of();
    }
    List<Owed> found = new ArrayList<>();
    for (int row = first; row != NONE; row = table.after(row)) {
      if (table.isOwed(row)) {
        found.add(table.read(row));
      }
    }
    found.sort(ORDER);
    return found;
  }

  /** Gives the IMSI of each such debt, in an order that differs between replicas. */
  public void forEachOwed(Owed.Kind kind, LongConsumer imsis) {
    for (int row = 1; row < table.end(); row++) {
      if (table.isOwed(row) && table.kind(row) == kind) {
        imsis.accept(table.imsi(row));
      }
    }
  }

  /** Whether the subscriber has a notice that is owed, or whose copy may be on its way. */
  public boolean hasAny(long imsi) {
    return table.first(imsi) != NONE;
  }

  /** Whether the row is owed, and has no live copy. */
  public boolean isWaiting(int row) {
    return table.isOwed(row) && !isLive(row);
  }

  public boolean isOwedToMme(long imsi, long hostKey) {
    int row = table.findForMme(imsi, hostKey);
    return row != NONE && table.isOwed(row);
  }

  /** The row of the notice that has this id, or {@link NoticeTable#NONE}. */
  public int find(long imsi, long id) {
    return table.find(imsi, id);
  }

  /** Whether a ULA by this site and route could overtake a live copy, or an insistent debt. */
  public boolean blocks(long imsi, long hostKey, long route, int site) {
    int row = table.findForMme(imsi, hostKey);
    return row != NONE
        && (table.isInsistent(row)
            || (isLive(row)
                && !Carrier.keepOrder(copies.carrier(table.id(row)), Carrier.of(route, site))));
  }

  /** Whether the next entry with this horizon would end a copy. */
  public boolean hasCopyUpTo(long quietIndex) {
    return copies.hasAnyUpTo(quietIndex);
  }

  /** Whether a site carries any live copy. It looks at them all. */
  public boolean hasCopyAt(int site) {
    for (long id = copies.firstId(); id < copies.endId(); id++) {
      if (copies.row(id) != NONE && Carrier.site(copies.carrier(id)) == site) {
        return true;
      }
    }
    return false;
  }

  /**
   * Has each cancel that is owed for this subscriber hold back the ULRs of its MME.
   *
   * @param located whether we know of its last ULR. If so, an MME that has purged it has no SIM of
   *     it to serve or to hand on (TS 29.272 5.2.1.3.2).
   */
  public void insistOnAll(long imsi, boolean located) {
    for (Owed owed : of(imsi)) {
      int row = table.findForMme(imsi, owed.target().key());
      if (owed.kind().isCancel() && !(located && table.isPurged(row))) {
        table.setInsistent(row, true);
        if (!isLive(row)) {
          onDebt(row); // It may rest for minutes, in which a new SIM would be refused there.
        }
      }
    }
  }

  /** The same for one notice that is owed. */
  public void insist(Owed notice) {
    table.setInsistent(find(notice.imsi(), notice.id()), true);
  }

  /** The same for one MME, which is owed a cancel. */
  public void insist(long imsi, long hostKey) {
    table.setInsistent(table.findForMme(imsi, hostKey), true);
  }

  /**
   * An MME that is owed a cancel has purged the subscriber by itself. The cancel stays owed, and
   * holds nothing back. A PUR that may have crossed a ULA says nothing.
   */
  public void onPurged(long imsi, long hostKey, Applying entry) {
    int row = table.findForMme(imsi, hostKey);
    if (row != NONE
        && table.isOwed(row)
        && table.kind(row).isCancel()
        && table.answerIndex(row) <= entry.quietIndex()
        && !entry.stale()) {
      table.setInsistent(row, false);
      table.setPurged(row);
    }
  }

  /** Whether only a further copy can end the wait of the MME's ULRs, and none is under way. */
  public boolean needsCopy(long imsi, long hostKey) {
    return insists(imsi, hostKey) && !isLive(table.findForMme(imsi, hostKey));
  }

  /** Whether the MME may still serve a SIM that was revoked, whose ULR looks like a new SIM's. */
  public boolean insists(long imsi, long hostKey) {
    int row = table.findForMme(imsi, hostKey);
    return row != NONE && table.isInsistent(row);
  }

  /**
   * Whether another MME has yet to accept the withdrawal of a SIM that was revoked. Once a ULR has
   * named the SIM's MME, one that is merely suspected does not count.
   */
  public boolean insistsOnWithdrawalElsewhere(long imsi, long hostKey) {
    for (int row = table.first(imsi); row != NONE; row = table.after(row)) {
      if (table.isInsistent(row)
          && table.read(row).holdsOtherMmesBack()
          && table.target(row).key() != hostKey) {
        return true;
      }
    }
    return false;
  }

  /**
   * Notes that a ULR waits for the copy that {@link #blocks} it. The next copy takes that ULR's
   * way, so that it does not block the phone's next attempt.
   */
  public void await(long imsi, long hostKey, long route, Applying entry) {
    int site = entry.site();
    int row = table.findForMme(imsi, hostKey);
    if (entry.since(V6) && table.carrier(row) != Carrier.of(route, site)) {
      // The last ULA went another way, so this one must not count as keeping order with it.
      table.setCarrier(row, Carrier.of(route | Carrier.RELAYED, site));
    }
    if (!isLive(row)) {
      onDebt(row);
      listener.onAwaited(table.carrier(row));
      return;
    }
    long id = table.id(row);
    copies.setFlags(id, copies.flags(id) | LiveCopies.AWAITED);
    listener.onAwaited(copies.carrier(id));
  }

  /**
   * Spares the rules of most ULRs every search.
   *
   * @param registeredIndex no ULR of the subscriber was applied after this entry
   */
  public void beginUlr(long imsi, long registeredIndex) {
    if (!copies.mayHaveAnyUpTo(registeredIndex)) {
      table.fresh.noteNone(imsi);
    }
  }

  /** Whether a cancel would replace no notice, and would get this entry's first copy. */
  public boolean mayCancelAfresh(Applying entry, long imsi, long hostKey) {
    int row = table.first(imsi);
    while (row != NONE && !isReplacedByCancel(row, hostKey)) {
      row = table.after(row);
    }
    return row == NONE && !mayHaveDue && entry.servingSites() != 0;
  }

  private boolean isReplacedByCancel(int row, long hostKey) {
    Owed.Kind kind = table.kind(row);
    return kind == Owed.Kind.UPDATE || (kind.isForMme() && table.target(row).key() == hostKey);
  }

  /**
   * As {@link #owe}, for a cancel that has passed {@link #mayCancelAfresh}. It joins the {@link
   * FreshCancels} at the end of this entry, and no search finds it until then.
   */
  public void cancelAfresh(long imsi, Host mme, long ulaCarrier, long answerIndex, boolean purged) {
    leftImsi = imsi;
    leftMme = mme;
    leftCarrier = ulaCarrier;
    leftAnswerIndex = answerIndex;
    leftPurged = purged;
  }

  private void authoriseFresh(Applying entry, Host mme) {
    long carrier = firstCarrier(leftCarrier, entry);
    boolean quiet = leftAnswerIndex <= entry.quietIndex();
    boolean behind = Carrier.keepOrder(leftCarrier, carrier);
    addCopy(LiveCopies.FRESH, carrier, entry, 0, quiet || behind);
    table.addFresh(lastId, leftImsi, mme, leftCarrier, leftAnswerIndex, leftPurged);
    listener.onCancel(lastId, leftImsi, mme, carrier, quiet || !behind);
  }

  /** Replaces what the MME was owed for this subscriber. */
  public void owe(
      long imsi, Owed.Kind kind, Host mme, long carrier, long answerIndex, Withdrawn gone) {
    int row = table.findForMme(imsi, mme.key());
    boolean isNew = row == NONE;
    row = isNew ? add(imsi, mme, NoticeTable.NO_TOPIC) : row;
    table.setDebt(row, kind, mme, carrier, answerIndex, gone);
    if (isNew) {
      makeDue(row); // One entry can add very many.
    } else {
      onDebt(row);
    }
  }

  /**
   * An answer that tells the centre to wait may still be on its way, through any site. So no copy
   * is final until this entry is quiet, and an earlier copy has been accepted. The second rule
   * holds even if a clock jumps.
   */
  public void oweAlert(
      long imsi, ServiceCentre centre, int site, int availableUntil, Applying entry) {
    int row = table.findAlert(imsi, centre, entry.since(V6));
    row = row == NONE ? add(imsi, centre.host(), centre.address()) : row;
    long carrier = Carrier.of(Carrier.ANY_ROUTE, site);
    long answerIndex = entry.since(V6) ? entry.index() : 0;
    table.setDebt(row, Owed.Kind.ALERT, centre.host(), carrier, answerIndex, Withdrawn.NOTHING);
    table.setAvailableUntil(row, availableUntil);
    onDebt(row);
  }

  /** Replaces what an S-CSCF, an application server or an AAA server was owed on this topic. */
  public void oweInIms(
      long imsi,
      Owed.Kind kind,
      Host server,
      long topic,
      long carrier,
      long answerIndex,
      Withdrawn gone) {
    int row = table.find(imsi, server.key(), kind.application, topic);
    row = row == NONE ? add(imsi, server, topic) : row;
    table.setDebt(row, kind, server, carrier, answerIndex, gone);
    onDebt(row);
  }

  /** Gives a PNR that is owed its {@link #availableUntil}. */
  public void limitPnr(long imsi, Host server, long topic, int expirySeconds) {
    table.setAvailableUntil(
        table.find(imsi, server.key(), NoticeApplication.SH, topic), expirySeconds);
  }

  /** As {@link ScscfDebts#holdsBack}, whichever way the answer takes. */
  public boolean holdsBackServer(long imsi, NoticeApplication application, long hostKey) {
    return scscfs.holdsBack(
        imsi, application, host -> host.key() == hostKey, Carrier.of(Carrier.ANY_ROUTE, 0));
  }

  public int availableUntil(Owed alert) {
    return table.availableUntil(find(alert.imsi(), alert.id()));
  }

  /** Whether the centre is owed an alert whose last copy has yet to be sent. */
  public boolean willRepeatAlert(long imsi, ServiceCentre centre) {
    int row = table.findAlert(imsi, centre, true);
    return row != NONE
        && table.isOwed(row)
        && (!isLive(row) || (copies.flags(table.id(row)) & LiveCopies.FINAL) == 0);
  }

  /** The last copy of an alert that will be repeated must follow this entry's answer too. */
  public void prolongAlert(long imsi, ServiceCentre centre, Applying entry) {
    table.setAnswerIndex(table.findAlert(imsi, centre, true), entry.index());
  }

  /** Lets an alert that this entry has made owed rest first, as after a copy that had ended so. */
  public void holdAlert(long imsi, ServiceCentre centre, CopyOutcome asAfter, Applying entry) {
    int row = table.findAlert(imsi, centre, true);
    if (due.removeInt(row)) {
      countAnswer(row, asAfter, entry);
      leaveToClaim(row, asAfter);
    }
  }

  /** Lets a cancel that this entry has made owed rest first, as it does when a ULR has waited. */
  public void holdForUlr(long imsi, long hostKey) {
    int row = table.findForMme(imsi, hostKey);
    if (due.removeInt(row)) {
      table.setId(row, ++lastId);
      listener.onWaiting(row, CopyOutcome.UNWRITTEN, true);
    }
  }

  /**
   * The MME has registered the subscriber anew, so nothing is owed to it. Returns whether its
   * earlier ULA may still be on its way by another carrier.
   */
  public boolean onReturn(long imsi, long hostKey, long carrier, long quietIndex) {
    int row = table.findForMme(imsi, hostKey);
    if (row == NONE || !table.isOwed(row)) {
      return mayHaveForgottenUla(quietIndex);
    }
    boolean elsewhere = table.answerIndex(row) > quietIndex && table.carrier(row) != carrier;
    clear(row);
    return elsewhere;
  }

  /** Whether an earlier ULA may be on its way to an MME that is owed nothing. */
  public boolean mayHaveForgottenUla(long quietIndex) {
    return forgottenIndex > quietIndex;
  }

  /**
   * The serving MME has registered the subscriber again. An update stays owed: a ULA can be lost.
   */
  public void onRenewed(long imsi, long hostKey) {
    follow(table.findForMme(imsi, hostKey));
  }

  /** The phone has a P-CSCF again, and a further restoration would drop its calls. */
  public void onPcscfFound(long imsi) {
    for (int row = table.first(imsi); row != NONE; row = table.after(row)) {
      if (table.isOwed(row) && table.kind(row) == Owed.Kind.UPDATE) {
        table.forgetPcscf(row);
      }
    }
  }

  /** As {@link #onRenewed}, for an AMF. */
  public void onRenewedAtAmf(long imsi) {
    for (int row = table.first(imsi); row != NONE; row = table.after(row)) {
      if (table.kind(row) == Owed.Kind.AMF_DATA) {
        follow(row);
      }
    }
  }

  private void follow(int row) {
    if (row != NONE && isLive(row)) {
      copies.setFlags(table.id(row), copies.flags(table.id(row)) | LiveCopies.FOLLOWED);
    }
  }

  /** Ends a debt. Its live copy stays. */
  public void remove(long imsi, long id) {
    int row = find(imsi, id);
    if (row != NONE) {
      clear(row);
    }
  }

  /**
   * Drops all that is owed to a peer that will never return, and says how many notices that was.
   */
  public int forget(long hostKey, Applying entry) {
    int dropped = 0;
    for (int row = 1; row < table.end(); row++) {
      if (table.isUsed(row) && table.target(row).key() == hostKey && table.isOwed(row)) {
        if (entry.since(V5)) {
          forgottenIndex = Math.max(forgottenIndex, table.answerIndex(row));
        }
        clear(row);
        dropped++;
      }
    }
    listener.onReplaced();
    return dropped;
  }

  public void settle(Applying entry, Settlement batch) {
    if (table.size() > 0) {
      fetch.forSettling(batch, lastId);
    }
    for (int i = 0; i < batch.ends(); i++) {
      end(batch.copyId(i, lastId), batch.outcome(i), entry);
    }
    copies.review();
    for (Settlement.Claim claim : batch.claims) {
      int row = find(claim.imsi(), claim.id());
      if (row != NONE && isWaiting(row)) {
        authorise(row, Carrier.of(claim.route(), entry.site()), entry, LiveCopies.CLAIMED);
      }
    }
  }

  /** Ends the copies that these entries gave to this one's site, which never writes them. */
  public void disown(Applying entry, long afterIndex, long lastIndex) {
    for (long id = copies.firstId(); id < copies.endId(); id++) {
      if (copies.row(id) != NONE
          && Carrier.site(copies.carrier(id)) == entry.site()
          && copies.index(id) > afterIndex
          && copies.index(id) <= lastIndex) {
        end(id, CopyOutcome.UNWRITTEN, entry);
      }
    }
  }

  /** Ends the copies whose time is up. */
  public void beginEntry(Applying entry) {
    provisionalId = 0;
    tellsNewRowsApart = entry.since(V8);
    while (hasCopyUpTo(entry.quietIndex())) {
      expire(copies.firstId(), entry);
    }
  }

  /** If an entry has thrown in a copy's timeout, that copy's IMSI, and else {@link Digits#NONE}. */
  public long expiringImsi() {
    return expiringImsi;
  }

  private void expire(long id, Applying entry) {
    if (copies.isFresh(id)) {
      table.moveIn(id);
    }
    int row = copies.row(id);
    expiringImsi = table.imsi(row);
    if (!entry.spares(expiringImsi)) {
      tables.trip(ShardTables.Spot.TIMEOUT, Digits.NONE);
      endInTable(id, CopyOutcome.UNANSWERED, entry);
    } else if (table.isOwed(row)) {
      copies.remove(id);
      listener.onWaiting(row, CopyOutcome.UNANSWERED, false);
    } else {
      copies.remove(id);
      table.remove(row);
    }
    expiringImsi = Digits.NONE;
  }

  /** Authorises a copy for each new debt. */
  public void endEntry(Applying entry) {
    Host left = leftMme;
    if (left != null) {
      leftMme = null;
      authoriseFresh(entry, left);
    }
    if (mayHaveDue) {
      authoriseDue(entry);
    }
  }

  /** An update that is to give way in this entry, or null. */
  public @Nullable Owed nextUnheeded() {
    hasUnheeded = hasUnheeded && !unheeded.isEmpty();
    return hasUnheeded ? unheeded.remove() : null;
  }

  private void makeDue(int row) {
    due.addInt(row);
    mayHaveDue = true;
  }

  private void authoriseDue(Applying entry) {
    for (int i = 0; i < due.size(); i++) {
      int row = due.getInt(i);
      // The ULA of this very entry has yet to leave. And an earlier format names no serving site.
      if ((table.answerIndex(row) == entry.index() && table.kind(row).keepsOrder)
          || entry.servingSites() == 0) {
        leaveToClaim(row, CopyOutcome.UNWRITTEN);
      } else {
        authorise(row, firstCarrier(table.carrier(row), entry), entry, 0);
      }
    }
    due.clear();
    mayHaveDue = false;
  }

  public long bytes() {
    return table.bytes();
  }

  public void close() {
    table.close();
  }

  private int add(long imsi, Host target, long topic) {
    int row = table.add(imsi, target, topic);
    if (tellsNewRowsApart) {
      table.setId(row, --provisionalId);
    }
    return row;
  }

  private void leaveToClaim(int row, CopyOutcome asAfter) {
    table.setId(row, ++lastId);
    listener.onWaiting(row, asAfter, false);
  }

  private void onDebt(int row) {
    if (isLive(row)) {
      long id = table.id(row);
      copies.setFlags(id, copies.flags(id) & ~LiveCopies.FINAL | LiveCopies.OUTDATED);
    } else if (!due.containsInt(row)) {
      makeDue(row);
    }
  }

  private void clear(int row) {
    if (isLive(row)) {
      table.clearDebt(row);
    } else {
      due.removeInt(row);
      table.remove(row);
    }
  }

  /** The way of the peer's last ULA. If that site does not serve, the other two share its work. */
  private long firstCarrier(long carrier, Applying entry) {
    int site = Carrier.site(carrier);
    if (entry.serves(site)) {
      return carrier;
    }
    int step = 1 + (int) (lastId & 1);
    do {
      site = (site + step) % SITES;
    } while (!entry.serves(site));
    return Carrier.of(Carrier.ANY_ROUTE, site);
  }

  private void authorise(int row, long carrier, Applying entry, int flags) {
    boolean quiet = table.answerIndex(row) <= entry.quietIndex();
    boolean behind = Carrier.keepOrder(table.carrier(row), carrier);
    boolean isFinal =
        (quiet || behind)
            && (table.kind(row).keepsOrder || table.wasAcceptedOnce(row) || !entry.since(V7));
    addCopy(row, carrier, entry, flags, isFinal);
    table.setId(row, lastId);
    listener.onCopy(row, carrier, quiet || !behind);
  }

  private void addCopy(int row, long carrier, Applying entry, int flags, boolean isFinal) {
    copies.add(++lastId, row, carrier, entry.index(), flags | (isFinal ? LiveCopies.FINAL : 0));
  }

  private void end(long id, CopyOutcome outcome, Applying entry) {
    if (!copies.isFresh(id)) {
      endInTable(id, outcome, entry);
    } else if (outcome == CopyOutcome.ACCEPTED && copies.flags(id) == LiveCopies.FINAL) {
      copies.remove(id);
    } else {
      table.moveIn(id);
      endInTable(id, outcome, entry);
    }
  }

  private void endInTable(long id, CopyOutcome outcome, Applying entry) {
    int row = copies.row(id);
    if (row == NONE) {
      return;
    }
    int flags = copies.flags(id);
    if (outcome == CopyOutcome.UNDELIVERED) {
      copies.setFlags(id, flags | LiveCopies.UNDELIVERED);
      return;
    }
    long carrier = copies.carrier(id);
    copies.remove(id);
    if (outcome == CopyOutcome.REJECTED
        || (outcome == CopyOutcome.ACCEPTED && (flags & LiveCopies.CLAIMED) != 0)) {
      listener.onAnswered(row, carrier, outcome);
    }
    if (entry.since(V6) && table.isOwed(row) && table.kind(row) == Owed.Kind.UPDATE) {
      boolean away = outcome == CopyOutcome.UNANSWERED && (flags & LiveCopies.UNDELIVERED) != 0;
      if ((flags & LiveCopies.FOLLOWED) == 0 || outcome == CopyOutcome.ACCEPTED) {
        judgeUpdate(row, away ? CopyOutcome.UNWRITTEN : outcome, (flags & LiveCopies.FINAL) != 0);
      } else {
        flags &= ~LiveCopies.FINAL; // The next copy asks for the new registration.
      }
    }
    if (outcome == CopyOutcome.REJECTED
        && entry.since(V10)
        && (flags & LiveCopies.FINAL) != 0
        && table.isOwed(row)
        && table.kind(row) == Owed.Kind.AMF_DATA) {
      if ((flags & LiveCopies.FOLLOWED) == 0) {
        giveWay(row);
      } else {
        flags &= ~LiveCopies.FINAL;
      }
    }
    if (!outcome.endsDebt()
        && entry.since(V8)
        && table.isOwed(row)
        && table.kind(row) == Owed.Kind.CANCEL) {
      table.setOverdue(row);
    }
    boolean awaited = (flags & LiveCopies.AWAITED) != 0;
    boolean outdated = (flags & LiveCopies.OUTDATED) != 0;
    if (table.isInsistent(row) && outcome == CopyOutcome.ACCEPTED && !outdated) {
      table.setInsistent(row, false);
    }
    if (!outdated) {
      countAnswer(row, outcome, entry);
    }
    if (!outdated && table.kind(row).isRtrOrPpr() && table.isOwed(row)) {
      scscfs.judge(row, outcome, flags, entry);
    }
    if (outcome == CopyOutcome.ACCEPTED
        && !outdated
        && table.isOwed(row)
        && table.kind(row).countsSilences()
        && entry.since(V10)) {
      accepted.accept(entry, table.read(row));
    }
    if (!table.isOwed(row) || (outcome.endsDebt() && (flags & LiveCopies.FINAL) != 0)) {
      table.remove(row);
    } else if (outdated && !awaited) {
      makeDue(row);
    } else {
      // An answer to an outdated copy says nothing of the new debt, which was never written.
      listener.onWaiting(
          row, outdated && outcome.endsDebt() ? CopyOutcome.UNWRITTEN : outcome, awaited);
    }
  }

  /** The rest that follows such an answer does not count a clock's jumps. */
  private void countAnswer(int row, CopyOutcome outcome, Applying entry) {
    if (outcome.endsDebt() && !table.kind(row).keepsOrder && entry.since(V7)) {
      table.setAcceptedOnce(row);
    }
  }

  private void judgeUpdate(int row, CopyOutcome outcome, boolean isFinal) {
    if (outcome != CopyOutcome.UNWRITTEN && outcome != CopyOutcome.HELD) {
      table.setSilences(row, outcome == CopyOutcome.UNANSWERED ? table.silences(row) + 1 : 0);
    }
    if (table.silences(row) >= MAX_SILENCES || (outcome == CopyOutcome.REJECTED && isFinal)) {
      giveWay(row);
    }
  }

  private void giveWay(int row) {
    unheeded.add(table.read(row));
    hasUnheeded = true;
  }

  /**
   * Has a copy go out now, unless one is live. The notice must not depend on the rest of the entry.
   */
  void callFor(int row, Applying entry) {
    if (!isLive(row) && entry.servingSites() != 0) {
      due.removeInt(row);
      authorise(row, firstCarrier(table.carrier(row), entry), entry, LiveCopies.CALLED_FOR);
    } else if (isLive(row)) {
      copies.setFlags(table.id(row), copies.flags(table.id(row)) | LiveCopies.CALLED_FOR);
    }
  }

  boolean isLive(int row) {
    return copies.row(table.id(row)) == row;
  }
}
