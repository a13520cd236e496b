package io.kestrel.node.notice;

import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.node.link.Agents;
import io.kestrel.node.procedure.PartitionLog;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.ServingNode;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.Settlement;
import io.kestrel.state.notice.Carrier;
import io.kestrel.state.notice.NoticeTable;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.table.SubscriberTable;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in delivering a partition's {@link OwedNotices}. It sends the copies that the
 * log gives to its site, logs how they ended, and claims the notices that have rested. It keeps
 * nothing for a copy that is under way.
 */
public final class Deliveries implements OwedNotices.Listener {
  private static final Notice CANCEL = new Notice.Cancel(false);

  /** An IMSI of no network, so that a CLR for it harms no MME. */
  private static final long NOBODY = Digits.pack("000000000000000");

  private static final long NO_COPY = 0;

  /** The rest in which a replica leaves a notice to the one that is to claim it first: 4 s. */
  private static final int DEFERRAL_LEVEL = 3;

  /** The bit of a notice's name which says that it has had that rest. */
  private static final long DEFERRED = 1;

  /** Waiting ULRs run a revocation's failures up, so only so many count: a rest of 8 s. */
  private static final int INSISTENT_FAILURES = 7;

  private static final int RESTED_AT_ONCE = 32;
  private static final int ROWS_A_TICK = 2048;
  private static final int ATTEMPTS_PER_ROUTE = 4;
  private static final long REFRESH_NANOS = 500_000_000;
  private static final long MAX_STEP_NANOS = 250_000_000;

  private final int partition;
  private final Context context;
  private final Agents agents;
  private final Backlog backlog;
  private final Rests rests;

  /** An alert's last copy must follow any slow answer, so its rest leaves out jumps and pauses. */
  private final Rests lastAlerts;

  private long steadyNanos;
  private long tickedNanos;
  private final LongArrayList restedNotices = new LongArrayList();
  private final Outbox outbox = new Outbox();
  private final Consumer<Outbox.Copy> sender = this::send;
  private final LongConsumer rested = this::expect;

  /** Both are absent during the replay, when nothing is sent. */
  private @Nullable PartitionLog log;

  private @Nullable Settler settler;

  /** When the replica last served or owned, and so could be given a copy. */
  private long offeredNanos;

  private boolean leaving;

  /** It sends no copy of the entries up to here that it has yet to apply. */
  private long disownedIndex;

  private long disownedNanos;

  // The notices from this row on and up to this id came with a new state, and are not yet queued.
  private int unseenRow = NoticeTable.NONE;
  private long unseenId;

  private boolean odd;

  /** See {@link #distrust}. */
  private long doubtfulId = NO_COPY;

  public Deliveries(int partition, Context context, Agents agents, Backlog backlog) {
    this.partition = partition;
    this.context = context;
    this.agents = agents;
    this.backlog = backlog;
    rests = new Rests(context.timings);
    lastAlerts = new Rests(context.timings);
  }

  public void start(PartitionLog partitionLog) {
    log = partitionLog;
    settler = new Settler(context, partitionLog);
    offeredNanos = context.nowNanos() - context.timings.answerNanos();
    disownedNanos = offeredNanos;
    onReplaced();
  }

  public void close() {
    outbox.clear();
    rests.clear();
    lastAlerts.clear();
    backlog.removeAll(this);
  }

  /**
   * Runs its timers.
   *
   * @param announced what the other sites were last told of this replica
   * @param isOdd whether its state differs from theirs, so that its notices could be wrong
   */
  public void tick(Readiness announced, boolean isOdd) {
    odd = isOdd && announced != Readiness.SERVING;
    leaving = announced == Readiness.GONE;
    if (announced == Readiness.SERVING || log().isOwner()) {
      offeredNanos = context.nowNanos();
    }
    if (announced == Readiness.ISOLATED) {
      disown();
    }
    if (unseenRow != NoticeTable.NONE) {
      lookAtMore();
    }
    rests.poll(context.nowNanos(), rested);
    steadyNanos += Math.clamp(context.nanosSince(tickedNanos), 0, MAX_STEP_NANOS);
    tickedNanos = context.nowNanos();
    lastAlerts.poll(steadyNanos, rested);
    takeRested();
    log().keepCurrent(leaving && !hasSeenLastCopy() ? 0 : REFRESH_NANOS);
    settler().tick();
  }

  /**
   * Whether a replica that is leaving may go. A copy whose evidence went with it would bar a
   * returning phone until it is quiet. A peer that does not answer is not awaited for long.
   */
  public boolean isSettled() {
    return context.nanosSince(offeredNanos) >= context.timings.answerNanos()
        || (hasSeenLastCopy() && settler().isIdle() && !notices().hasCopyAt(context.site()));
  }

  /** The log's name for the way to an agent's connection. */
  public long routeOf(long connection) {
    return agents.routeOf(connection);
  }

  /**
   * The replica has applied an entry that is set aside, so the log gives the ids of its copies to
   * others. Those then end without evidence, once they are quiet.
   */
  public void distrust() {
    if (log != null && log.wasEverCurrent()) {
      doubtfulId = notices().lastId;
      settler = new Settler(context, log);
    }
  }

  /** An agent's evidence. */
  public void onEnded(long copyId, CopyOutcome outcome) {
    if (copyId > doubtfulId) {
      settler().addEnd(copyId, outcome);
    }
  }

  @Override
  public void onCopy(int row, long carrier, boolean anyRoute) {
    if (!isOurs(carrier)) {
      return;
    }
    NoticeTable table = table();
    long copyId = table.id(row);
    if (log().state().eps.rollbacks.leftMmes.isParting(row)) {
      outbox.addUnsent(copyId, CopyOutcome.ACCEPTED); // The phone may have returned.
      return;
    }
    long imsi = table.imsi(row);
    Owed.Kind kind = table.kind(row);
    Agents.Route route = wayOf(copyId, imsi, table.target(row), kind, carrier, anyRoute);
    if (route != null) {
      Notice notice = kind == Owed.Kind.CANCEL ? CANCEL : log().state().notice(table.read(row));
      context.count(Stat.NOTICES_OFF_FLAT_PATH);
      outbox.add(copyId, route, imsi, table.target(row), notice);
    }
  }

  @Override
  public void onCancel(long copyId, long imsi, Host mme, long carrier, boolean anyRoute) {
    Agents.Route route =
        isOurs(carrier) ? wayOf(copyId, imsi, mme, Owed.Kind.CANCEL, carrier, anyRoute) : null;
    if (route != null) {
      outbox.add(copyId, route, imsi, mme, CANCEL);
    }
  }

  /** Until a replica has once been current, it may have sent this very copy before it restarted. */
  private boolean isOurs(long carrier) {
    return Carrier.site(carrier) == context.site() && log != null && log.wasEverCurrent();
  }

  /** Returns null if the copy must not be sent, and then reports that. */
  private Agents.@Nullable Route wayOf(
      long copyId, long imsi, Host target, Owed.Kind kind, long carrier, boolean anyRoute) {
    Agents.Route route = agents.route(Carrier.route(carrier));
    if (route == null && anyRoute) {
      route = agents.toward(target.key(), kind, 0);
    }
    if (route == null
        || agents.hasMovedFrom(route, target.key(), kind)
        || wouldHitTheWinner(route, imsi, target.key(), kind)
        || !route.isUsable()
        || leftNanos() <= 0
        || log().appliedIndex() <= disownedIndex) {
      outbox.addUnsent(copyId, CopyOutcome.UNWRITTEN);
      return null;
    }
    return route;
  }

  @Override
  public void onApplied() {
    outbox.drain(sender);
  }

  private void send(Outbox.Copy copy) {
    Agents.Route route = copy.route;
    if (route == null) {
      onEnded(copy.id, copy.outcome);
      return;
    }
    context.count(Stat.NOTICES_SENT);
    try {
      route.deliver(
          partition,
          copy.id,
          context.nowNanos() + leftNanos(),
          copy.imsi,
          Objects.requireNonNull(copy.target),
          Objects.requireNonNull(copy.notice));
    } catch (RuntimeException | StackOverflowError fault) {
      context.bulkhead.contain(fault, "a notice was not sent"); // It ends once it is quiet.
    }
  }

  /** The copy's entry was not yet committed when the replica was last known to be current. */
  private long leftNanos() {
    return context.timings.answerNanos() - log().stalenessNanos();
  }

  @Override
  public void onWaiting(int row, CopyOutcome last, boolean awaited) {
    if (log == null) {
      return;
    }
    NoticeTable table = table();
    int failures =
        Math.min(
            table.failures(row), table.isInsistent(row) ? INSISTENT_FAILURES : Integer.MAX_VALUE);
    if (last == CopyOutcome.HELD && !table.isHeld(row) && failures > 0) {
      // A debt's first copy takes no turn.
      backlog.onTurnWasted(table.target(row).key(), table.kind(row));
    }
    table.setHeld(row, last == CopyOutcome.HELD);
    if (!last.endsDebt()) {
      // One silence uses a route up. But the next copy is to take the way of a ULR that waited.
      int wear = table.wear(row) + (last == CopyOutcome.UNANSWERED ? ATTEMPTS_PER_ROUTE : 1);
      table.addFailure(row, awaited ? 0 : wear);
    }
    boolean ignored = notices().scscfs.isIgnored(row);
    boolean refused = last == CopyOutcome.REFUSED || last == CopyOutcome.BUSY;
    if (refused || last == CopyOutcome.UNANSWERED) {
      if (ignored) {
        backlog.onRepeated(table.target(row).key(), table.kind(row), false);
      } else if (refused || !table.kind(row).isRtr()) {
        // An RTR's silence may be about its user alone, and phones wait for the others.
        backlog.onFailed(table.target(row).key(), table.kind(row));
      }
      context.count(refused ? Stat.NOTICES_REFUSED : Stat.NOTICES_UNANSWERED);
    }
    if (refused) {
      backlog.onRefused();
    }
    int level =
        ignored && last == CopyOutcome.UNANSWERED
            ? Rests.levelOfIgnored(failures)
            : Rests.level(last, failures, awaited);
    if (!table.kind(row).keepsOrder && last.endsDebt()) {
      lastAlerts.add(nameOf(row), level, steadyNanos);
    } else {
      rests.add(nameOf(row), level, context.nowNanos());
    }
  }

  @Override
  public void onAnswered(int row, long carrier, CopyOutcome outcome) {
    if (log == null) {
      return;
    }
    backlog.onAnswered(
        table().target(row).key(),
        table().kind(row),
        Carrier.site(carrier) == Carrier.site(table().carrier(row)));
    if (waitOf(row) == Backlog.Wait.IGNORED) {
      backlog.onRepeated(table().target(row).key(), table().kind(row), true);
    }
    if (outcome == CopyOutcome.REJECTED) {
      context.count(Stat.NOTICES_GIVEN_UP);
      backlog.onRefused();
    }
  }

  @Override
  public void onAwaited(long carrier) {
    if (settler != null && Carrier.site(carrier) == context.site()) {
      settler.hurry();
    }
  }

  @Override
  public void onReplaced() {
    if (log != null) {
      close();
      unseenRow = 1;
      unseenId = notices().lastId;
      lookAtMore();
    }
  }

  private void lookAtMore() {
    int end = Math.min(table().endWithoutFresh(), unseenRow + ROWS_A_TICK);
    for (int row = unseenRow; row < end; row++) {
      if (!table().isOwed(row) || table().id(row) > unseenId) {
        continue;
      }
      if (notices().isWaiting(row)) {
        onRested(nameOf(row));
      } else if (!table().kind(row).keepsOrder) {
        // Its evidence may be lost, and its next copy need not wait.
        onEnded(table().id(row), CopyOutcome.UNWRITTEN);
      }
    }
    unseenRow = end < table().endWithoutFresh() ? end : NoticeTable.NONE;
  }

  /** Asks for a copy. Returns false if the notice no longer waits, or is left to another site. */
  boolean claim(long notice, boolean homeIsAtWork) {
    try {
      return tryToClaim(notice, homeIsAtWork);
    } catch (RuntimeException | StackOverflowError fault) {
      context.bulkhead.contain(fault, "a notice has to wait");
      rests.add(notice, DEFERRAL_LEVEL, context.nowNanos());
      return false;
    }
  }

  private boolean tryToClaim(long notice, boolean homeIsAtWork) {
    if (!stillWaits(notice)) {
      return false;
    }
    int row = rowOf(notice);
    Agents.Route route = routeFor(row);
    boolean defers = (notice & DEFERRED) == 0 || homeIsAtWork || notices().scscfs.isIgnored(row);
    boolean canSend = !leaving && !odd && log().wasEverCurrent();
    if (route == null || !canSend || (defers && !claimsFirst(row))) {
      rests.add(notice | DEFERRED, DEFERRAL_LEVEL, context.nowNanos());
      return false;
    }
    if (wouldHitTheWinner(route, table().imsi(row), table().target(row).key(), table().kind(row))) {
      probe(route, row);
      rests.add(notice, DEFERRAL_LEVEL, context.nowNanos());
      return true;
    }
    context.count(Stat.NOTICES_CLAIMED);
    settler()
        .addClaim(
            new Settlement.Claim(table().imsi(row), table().id(row), route.name()),
            () -> rests.add(notice, 1, context.nowNanos()));
    return true;
  }

  /**
   * A peer tends to keep to one site, and a copy by the way of its next ULR does not block that.
   */
  private boolean claimsFirst(int row) {
    int site = Carrier.site(table().carrier(row));
    return agents.reachesAt(site, table().target(row).key())
        ? site == context.site()
        : log().isOwner();
  }

  /** Behind its ULA a copy is final. Once that is quiet, a route that fails gives way to others. */
  private Agents.@Nullable Route routeFor(int row) {
    NoticeTable table = table();
    int attempt = table.wear(row) / ATTEMPTS_PER_ROUTE;
    Agents.Route own = agents.route(Carrier.route(table.carrier(row)));
    return own != null
            && own.isUsable()
            && !own.hasMissed(table.target(row).key())
            // An ignored RTR keeps to the way of the next SAA, which it would else hold back.
            && (attempt == 0
                || notices().scscfs.isIgnored(row)
                || table.answerIndex(row) > log().quietIndex())
        ? own
        : agents.toward(table.target(row).key(), table.kind(row), attempt);
  }

  /** Whether the route's relay would give this cancel to the MME that now serves the phone. */
  private boolean wouldHitTheWinner(Agents.Route route, long imsi, long hostKey, Owed.Kind kind) {
    if (!route.hasMissed(hostKey) || !kind.isForMme()) {
      return false;
    }
    int subscriber = log().state().subscribers.find(imsi);
    ServingNode winner =
        subscriber == SubscriberTable.NO_ROW
            ? null
            : log().state().eps.registrations.mme(subscriber);
    return winner != null && route.straysTo(winner.host().key(), hostKey);
  }

  /** An MME that returns behind a relay need not say so. Its answer to this shows it. */
  private void probe(Agents.Route route, int row) {
    long deadlineNanos = context.nowNanos() + context.timings.answerNanos();
    route.deliver(partition, NO_COPY, deadlineNanos, NOBODY, table().target(row), CANCEL);
  }

  /**
   * The copies that wait behind a stalled disk would hold returning phones back. Only committed
   * entries are named: a later run applies those before it is first current, and so sends none.
   */
  private void disown() {
    long afterIndex = Math.max(disownedIndex, log().appliedIndex());
    if (log().ownerCommitIndex() > afterIndex
        && log().wasEverCurrent()
        && context.level().atLeast(Level.V7)
        && context.nanosSince(offeredNanos) < context.timings.electionNanos()
        && context.nanosSince(disownedNanos) >= context.timings.roundTripNanos()) {
      disownedIndex = log().ownerCommitIndex();
      disownedNanos = context.nowNanos();
      var command = new Command.Disown(context.site(), afterIndex, disownedIndex);
      log().submit(command, disownedNanos, _ -> {});
    }
  }

  /** The owner goes on giving us copies until it has heard that we are leaving. */
  private boolean hasSeenLastCopy() {
    return log().stalenessNanos()
        < context.nanosSince(offeredNanos) - context.timings.roundTripNanos();
  }

  /** Their rows are fetched together, a few at a time. */
  private void expect(long notice) {
    restedNotices.addLong(notice);
    table().expectRow(rowOf(notice), log().lookahead());
    if (restedNotices.size() == RESTED_AT_ONCE) {
      takeRested();
    }
  }

  private void takeRested() {
    if (!restedNotices.isEmpty()) {
      log().lookahead().fetch();
      for (int i = 0; i < restedNotices.size(); i++) {
        onRested(restedNotices.getLong(i));
      }
      restedNotices.clear();
    }
  }

  private void onRested(long notice) {
    if (stillWaits(notice)) {
      int row = rowOf(notice);
      backlog.add(table().target(row).key(), table().kind(row), waitOf(row), this, notice);
    }
  }

  private Backlog.Wait waitOf(int row) {
    if (notices().scscfs.isIgnored(row)) {
      return Backlog.Wait.IGNORED;
    }
    return table().isHeld(row) ? Backlog.Wait.HELD : Backlog.Wait.USUAL;
  }

  /** A row and part of its id. Queues hold these, and skip those that have moved on. */
  private long nameOf(int row) {
    return (long) row << Integer.SIZE | Integer.toUnsignedLong((int) table().id(row) << 1);
  }

  private static int rowOf(long notice) {
    return (int) (notice >>> Integer.SIZE);
  }

  int size() {
    return notices().size();
  }

  boolean stillWaits(long notice) {
    return notices().isWaiting(rowOf(notice)) && nameOf(rowOf(notice)) == (notice & ~DEFERRED);
  }

  private NoticeTable table() {
    return notices().table;
  }

  private OwedNotices notices() {
    return log().state().notices;
  }

  private PartitionLog log() {
    return Objects.requireNonNull(log);
  }

  private Settler settler() {
    return Objects.requireNonNull(settler);
  }
}
