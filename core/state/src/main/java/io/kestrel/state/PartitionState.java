package io.kestrel.state;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.ServingRequest;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.TokenList;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Command;
import io.kestrel.state.eps.EpsPart;
import io.kestrel.state.ims.ImsPart;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.part.Changes;
import io.kestrel.state.part.Part;
import io.kestrel.state.serving.ServingPart;
import io.kestrel.state.table.Epochs;
import io.kestrel.state.table.GivenInds;
import io.kestrel.state.table.NumberDirectory;
import io.kestrel.state.table.ShardTables;
import io.kestrel.state.table.SubscriberTable;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/** Everything that the three replicas of a partition agree on. */
public final class PartitionState {
  public static final int NO_SITE = Command.NO_SITE;

  public final SubscriberTable subscribers;
  public final NumberDirectory numbers;
  public final Epochs epochs;
  public final GivenInds givenInds;
  public final OwedNotices notices;
  public final EpsPart eps;
  public final ImsPart ims;
  public final ServingPart serving;
  public final Comparisons comparisons = new Comparisons();
  public final Quarantine quarantine = new Quarantine();

  /** Whether {@link #quarantine} has any entry. Every call and entry asks, so it lies here. */
  boolean hasQuarantine;

  // These two are each replica's own.
  public final RecentStamps writeStamps = new RecentStamps();
  public final RecentStamps claimStamps = new RecentStamps();

  Level level = Level.OLDEST;
  int drainedSites;
  int movingSite = NO_SITE;
  final EndedKeys endedKeys = new EndedKeys();
  KeyHistory keyHistory = new KeyHistory(KeyHistory.Span.unknownUpTo(0));
  TokenList tokens = TokenList.NONE;

  PartitionState(ShardTables tables, OwedNotices.Listener listener) {
    givenInds = new GivenInds(tables.memory);
    subscribers = new SubscriberTable(tables.memory, tables.raises, givenInds);
    numbers = new NumberDirectory(tables.memory);
    epochs = new Epochs(tables.rules);
    notices = new OwedNotices(tables, listener);
    notices.table.watchDebts(subscribers::onChanged, subscribers.index);
    eps =
        new EpsPart(tables, subscribers, epochs, notices, this::onSubscriber, numbers, quarantine);
    ims = new ImsPart(tables, subscribers, epochs, notices, eps.items, eps);
    serving = new ServingPart(tables, eps.gateways, eps.smsfs, subscribers, notices, eps, ims);
    eps.nodes.add(ims.scscfs);
    serving.kinds().forEach(eps.nodes::add);
    notices.onAccepted(this::onAccepted);
    eps.records.goByLevel(this::level);
    eps.records.includeUnseen(this::owedToUnseen);
    eps.records.includeImsData(
        row -> ims.forBackup(row).withNodes(serving.nodesOf(row)),
        owed ->
            switch (owed.kind().application) {
              case SWX -> serving.aaa.debtOf(owed);
              case NUDM -> serving.amfs.debtOf(owed);
              default -> ims.debtOf(owed);
            });
  }

  /** Whether a change to the catalogue has yet to reach some subscribers' peers. */
  public boolean isSweeping() {
    return eps.nodes.isSweeping() && !quarantine.holds(Command.Upkeep.SWEEPS);
  }

  /** Whether this IMSI or number is refused, since an entry for it has made the code throw. */
  public boolean isSetAside(long key) {
    return hasQuarantine && quarantine.holds(key);
  }

  /** They rest while a {@link Command.Settle} is set aside, since the next would throw too. */
  public boolean endsHolds() {
    return !(hasQuarantine && level.atLeast(Level.V10) && quarantine.hasASettle());
  }

  void sweep(Applying entry) {
    eps.nodes.sweep(entry);
  }

  /** Whether this row is a tombstone that nothing needs, and that no later entry has used. */
  private boolean mayBury(int row, long lastIndex) {
    long imsi = subscribers.imsi(row);
    return subscribers.fitsAGrave(row, lastIndex)
        && !notices.hasAny(imsi)
        && !isSetAside(imsi)
        && eps.isDoneWith(row);
  }

  /** No copy of a request from before the expired index can still come. */
  void bury(Applying entry, long imsi) {
    int row = subscribers.index.find(imsi);
    if (!entry.since(Level.V10)
        && row != SubscriberTable.NO_ROW
        && mayBury(row, entry.expiredIndex())) {
      int marks = eps.marksForGrave(row);
      Parts.of(this).forEach(part -> part.vacate(entry, row));
      givenInds.rows.clear(row);
      subscribers.bury(entry, row, marks);
    }
  }

  /** A subscriber, with what each part has of it. */
  public Answer get(Provision.Get get, IntToLongFunction nextSeq) {
    Answer answer = eps.records.get(get, nextSeq);
    int row = subscribers.find(get.imsi());
    return answer instanceof Answer.Found(SubscriberState found) && get.withNotices()
        ? new Answer.Found(
            found.with(
                ims.dataOf(row)
                    .withNodes(
                        serving.nodesOf(row).stream().filter(node -> !node.doubted()).toList())))
        : answer;
  }

  /** RIR (TS 29.173 5.2.1.2). A barred phone is found too, since it may call for help. */
  public Answer locate(ServingRequest.Locate rir) {
    int row = subscribers.find(rir.imsi(), rir.msisdn());
    if (row == SubscriberTable.NO_ROW) {
      return Refusal.USER_UNKNOWN.answer();
    }
    ServingNode mme = eps.servingMme(row);
    return new ServingAnswer.Located(
        rir.imsi(),
        subscribers.msisdn(row),
        mme == null ? null : mme.host(),
        serving.aaa.serverOf(row));
  }

  /** What to send for a notice that is still owed. */
  public Notice notice(Owed owed) {
    return switch (owed.kind().application) {
      case S6A, S6C -> eps.records.notice(owed);
      case CX -> ims.scscfNotices.notice(owed);
      case SH -> ims.repository.notice(owed, level);
      case SWX -> serving.aaa.notice(owed);
      case NUDM -> serving.amfs.notice(owed);
    };
  }

  /** The highest level of any entry so far. Later entries are applied by its rules. */
  public Level level() {
    return level;
  }

  public int provisioned() {
    return subscribers.provisioned;
  }

  /** A bit for each site that should own nothing. */
  public int drainedSites() {
    return drainedSites;
  }

  /** The site that may move its replica to another node, or {@link #NO_SITE}. */
  public int movingSite() {
    return movingSite;
  }

  /** The last entry that deleted a subscriber or wrote keys over a stored one's, or 0. */
  public long keysIndex() {
    return keyHistory.lastIndex();
  }

  public KeyHistory keyHistory() {
    return keyHistory;
  }

  /** No later entry has ended this SIM's keys. See {@link EndedKeys}. */
  public long endedKeysIndex(long imsi) {
    return endedKeys.indexOf(imsi);
  }

  /** The entry of a subscriber's last put or deletion, or 0. */
  public long lastWriteIndex(long imsi) {
    return subscribers.lastWriteIndexOf(imsi);
  }

  public TokenList tokens() {
    return tokens;
  }

  public long bytes() {
    return subscribers.rows.bytes()
        + subscribers.index.bytes()
        + subscribers.extras.rows.bytes()
        + subscribers.extras.index.bytes()
        + subscribers.lastWrites.bytes()
        + subscribers.graves.bytes()
        + numbers.rows.bytes()
        + numbers.index.bytes()
        + givenInds.bytes()
        + notices.bytes()
        + Parts.of(this).stream().mapToLong(Part::bytes).sum();
  }

  /** Whatever else must follow a subscriber's life, such as another part, is told from here. */
  private void onSubscriber(Applying entry, int row, Changes.Event event, boolean isCopy) {
    boolean endsKeys = event == Changes.Event.KEYS_REPLACED || event == Changes.Event.DELETED;
    if (!entry.since(Level.V10)) {
      ims.scscfNotices.review(entry, row);
      serving.earlier.onSubscriber(entry, row, endsKeys);
    } else if (isCopy) {
      eps.nodes.onCopied(entry, row, endsKeys);
    } else if (endsKeys) {
      eps.nodes.onSimEnded(entry, row);
    } else {
      eps.nodes.onChanged(entry, row);
    }
    if (endsKeys) {
      eps.forgetPdnGateways(row);
      endedKeys.note(subscribers.imsi(row), entry.index());
    }
    if (entry.since(Level.V6) && (endsKeys || event == Changes.Event.KEYS_WRITTEN)) {
      noteKeys(entry, row, endsKeys);
    }
  }

  private List<Debt.Cause> owedToUnseen(int row) {
    List<Debt.Cause> cutOff = serving.deferredCutOff(row);
    return ims.unseen.refusesRefresh(row)
        ? Stream.concat(cutOff.stream(), Stream.of(Debt.Cause.UNSEEN_REFRESH)).toList()
        : cutOff;
  }

  private void onAccepted(Applying entry, Owed notice) {
    int row = subscribers.find(notice.imsi());
    if (row != SubscriberTable.NO_ROW && !entry.spares(notice.imsi())) {
      switch (notice.kind()) {
        case UPDATE, AAA_PUSH -> eps.onGatewaysTold(entry, row);
        case TERMINATION, SERVER_CHANGE -> ims.scscfNotices.onDropped(entry, row, notice);
        case AAA_TERMINATION -> serving.aaa.onDropped(entry, row, notice);
        default -> {}
      }
    }
  }

  /** No snapshot of an earlier level could say whose keys they were. */
  private void noteKeys(Applying entry, int row, boolean ended) {
    if (entry.since(Level.V9)) {
      var end = new KeyHistory.End(entry.index(), subscribers.imsi(row));
      keyHistory.append(
          new KeyHistory.Span(keysIndex(), entry.index(), ended ? List.of(end) : List.of()));
    } else {
      keyHistory = new KeyHistory(KeyHistory.Span.unknownUpTo(entry.index()));
    }
  }

  void close() {
    comparisons.close();
    subscribers.index.close();
    subscribers.rows.close();
    subscribers.extras.index.close();
    subscribers.extras.rows.close();
    subscribers.lastWrites.rows.close();
    subscribers.graves.close();
    numbers.index.close();
    numbers.rows.close();
    givenInds.rows.close();
    notices.close();
    Parts.of(this).forEach(Part::close);
  }
}
