package io.kestrel.state.eps;

import static io.kestrel.codec.Level.V6;
import static io.kestrel.codec.Level.V7;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Srvcc;
import io.kestrel.protocol.Subscription;
import io.kestrel.protocol.SwapStep;
import io.kestrel.protocol.TariffFeatures;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.UlrEntry;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.part.Changes;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.part.EpsAccess;
import io.kestrel.state.part.Nodes;
import io.kestrel.state.part.OtherCore;
import io.kestrel.state.part.Part;
import io.kestrel.state.table.Catalogue;
import io.kestrel.state.table.Epochs;
import io.kestrel.state.table.Journal;
import io.kestrel.state.table.NumberDirectory;
import io.kestrel.state.table.ServingTable;
import io.kestrel.state.table.ShardTables;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.tariff.Items;
import io.kestrel.state.tariff.Tariff;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a partition holds for S6a and S6c, and the way from each change to its rule. */
public final class EpsPart implements Part<Request.EpsChange>, EpsAccess {
  // The kinds of its chunks.
  private static final int UNLOCATED = 6;
  private static final int REQUESTS = 14;
  private static final int SWEEP_ENDS = 15;
  private static final int UNLOCATED_SCOPE = 16;
  private static final int FORMER_HSSES = 17;
  private static final int AWAITED_NUMBERS = 18;
  private static final int CLOSED_PROFILES = 19;
  private static final int RETIRED_MMES = 21;
  private static final int FURTHER_CENTRES = 25;
  private static final int ITEMS = 50;
  private static final int PLANS = 51;
  private static final int WIDE_PLAN_IDS = 52;
  private static final int UNLOCATED_MARKS = 158;
  private static final int SENT_APNS = 159;
  private static final int ARRIVALS = 161;
  private static final int HOME_SWEEP = 160;
  private static final int RECENT_SWAPS = 184;
  private static final int HELD_TEXTS = 201;
  private static final int HELD_AT_GATEWAYS = 248;

  public final Nodes nodes = new Nodes();
  public final Registrations registrations = new Registrations(this);
  public final Overtakings overtakings = new Overtakings();
  public final AppliedUlrs applied = new AppliedUlrs(this);
  final DeniedRequests denied = new DeniedRequests();
  public final UlrRules ulrs;
  final UlrStep ulrStep;
  public final MessageWaiting messageWaiting;
  public final Items items;
  public final ServingTable gateways;
  public final ServingTable smsfs;
  public final Records records;
  public final Activities activities;
  public final VisitorsVectors visitorsVectors = new VisitorsVectors(this);
  public final RecentSwaps swaps;
  public final SwapIntents intents = new SwapIntents(this);
  public final Searches searches = new Searches(this);
  public final Rollbacks rollbacks = new Rollbacks(this);
  public final RecentRegistrations recent = new RecentRegistrations();
  final SubscriberTable subscribers;
  final Withholding withholding;
  final Epochs epochs;
  final OwedNotices notices;
  final Changes changes;
  final Sightings sightings;
  final MmeReports reports = new MmeReports(this);
  final Provisioner provisioner = new Provisioner(this);
  final FeedEvents feed = new FeedEvents(this);
  final FormerHsses formerHsses = new FormerHsses();
  final RetiredMmes retiredMmes = new RetiredMmes();
  final Unlocated unlocated = new Unlocated(this);
  final SmsRegistrations smsRegistrations = new SmsRegistrations(this);
  final CatalogueChanges catalogueChanges = new CatalogueChanges(this);
  final Plans plans;
  final Cards cards;
  final PdnGateways pdnGateways;
  public final HomeSweep homeSweep = new HomeSweep(this);
  final SentApns sentApns = new SentApns();
  final LastMmes lastMmes;
  public final WaitsElsewhere waitsElsewhere;
  final Catalogue<ServingNode> mmes;
  private final StnSrs stnSrs;

  /** Null until the partition has had an AMF, which spares a ULR the look-up. */
  @Nullable OtherCore otherCore;

  /** Spares a ULR the look-up, in a partition that has none. */
  private boolean hasStnSrs;

  public EpsPart(
      ShardTables tables,
      SubscriberTable subscribers,
      Epochs epochs,
      OwedNotices notices,
      Changes changes,
      NumberDirectory numbers,
      Withholding withholding) {
    this.withholding = withholding;
    records = new Records(this, tables);
    this.changes = changes;
    this.subscribers = subscribers;
    this.epochs = epochs;
    this.notices = notices;
    sightings = new Sightings(subscribers);
    messageWaiting = new MessageWaiting(this, tables);
    items = new Items(tables.tariffs);
    gateways = new ServingTable(NodeRegistration.Kind.IP_SM_GW, tables.memory);
    smsfs = new ServingTable(NodeRegistration.Kind.SMSF, tables.memory);
    plans = new Plans(tables, items);
    cards = new Cards(tables.memory, () -> isAt(Level.V9));
    swaps = new RecentSwaps(this, tables.memory);
    pdnGateways = new PdnGateways(this, tables.memory);
    stnSrs = new StnSrs(tables);
    mmes = newMmes(tables);
    waitsElsewhere = new WaitsElsewhere(this, numbers, tables.memory);
    lastMmes = new LastMmes(tables, newMmes(tables));
    activities = new Activities(tables, subscribers, newMmes(tables));
    ulrStep = new UlrStep(this, tables);
    subscribers.exhumed = unlocated::onExhumed;
    ulrs = new UlrRules(this);
    nodes.add(new MmeKind(this));
  }

  /** See {@link Journal#watch}. */
  public void watch(Feed reader, long appliedIndex, long ringBytes, Journal.Clock clock) {
    subscribers.journal.watch(reader, appliedIndex, ringBytes, clock);
    ulrStep.watched = subscribers.journal.registrations.isOpen();
  }

  @Override
  public Profile profileOf(int row) {
    return planTariff(row).profile();
  }

  @Override
  public boolean isAt(Level least) {
    return records.isAt(least);
  }

  @Override
  public SimStatus statusOf(int row) {
    return SimStatus.of(planOf(row).plan.own());
  }

  @Override
  public @Nullable ServingNode servingMme(int row) {
    return subscribers.has(row, SubscriberTable.Flag.PURGED) ? null : registrations.mme(row);
  }

  @Override
  public @Nullable NodeRegistration servingSmsf(int row) {
    NodeRegistration smsf = smsfs.node(row);
    return smsf != null && otherCore != null && otherCore.leftIndex(row) > smsfs.lastIndex(row)
        ? null
        : smsf;
  }

  @Override
  public boolean mayBeElsewhere(int row) {
    return (otherCore != null && otherCore.hasAmf(row)) || unlocated.isUnlocated(row);
  }

  @Override
  public long ownStnSr(int row) {
    return stnSrs.of(row);
  }

  @Override
  public long stnSrIndex(int row) {
    return stnSrs.indexOf(row);
  }

  @Override
  public void setStnSr(Applying entry, int row, long stnSr) {
    if (stnSrs.set(entry, row, stnSr)) {
      hasStnSrs = true;
      registrations.update(row, entry, Withdrawn.NOTHING);
    }
  }

  @Override
  public Subscription wholeSubscription(int row) {
    return records.wholeSubscription(row);
  }

  @Override
  public Subscription subscriptionIn(int row, int abroad) {
    return records.subscriptionWith(row, tariffIn(row, abroad));
  }

  @Override
  public Profile profileIn(int row, int abroad) {
    return tariffIn(row, abroad).profile();
  }

  @Override
  public @Nullable Refusal refusalIn(int row, int abroad, int ratRestriction) {
    return Records.refusal(tariffIn(row, abroad), abroad != ServingNode.NO_PLMN, ratRestriction);
  }

  @Override
  public boolean mayHaveLostTrack(int row) {
    return unlocated.covers(row);
  }

  @Override
  public boolean mayHaveLostAny() {
    return unlocated.coversAny();
  }

  @Override
  public boolean awaitsReset(int row) {
    return unlocated.awaitsReset(row);
  }

  @Override
  public void awaitReset(int row) {
    unlocated.onCopied(row, false);
    subscribers.touch(row);
  }

  @Override
  public int abroad(int row, String plmn) {
    return homeSweep.isHome(row, Digits.pack(plmn)) ? ServingNode.NO_PLMN : (int) Digits.pack(plmn);
  }

  @Override
  public boolean awaitsNewSim(int row) {
    return registrations.awaitsNewSim(row);
  }

  @Override
  public @Nullable Refusal refusalAsOldSim(
      Applying entry, int row, long requestKey, boolean initial, boolean mayHaveIt) {
    return ulrs.refusalAtAmf(entry, row, requestKey, initial, mayHaveIt);
  }

  @Override
  public void onRegisteredAtAmf(Applying entry, int row, boolean dual) {
    registrations.onRegisteredAtAmf(row, entry, dual);
    if (entry.since(Level.V10)) {
      unlocated.onNewSim(row);
      rollbacks.onArrivedAtAmf(subscribers.imsi(row), entry, dual);
    }
    messageWaiting.onRegisteredAtAmf(row, entry);
  }

  @Override
  public void onRegisteredAtSmsf(Applying entry, int row) {
    messageWaiting.onRegisteredAtSmsf(row, entry);
  }

  @Override
  public void retireSim(int row) {
    unlocated.retire(row);
  }

  @Override
  public void standBeside(OtherCore core) {
    otherCore = core;
  }

  private Tariff tariffIn(int row, int abroad) {
    return items.narrow(planTariff(row), TariffFeatures.ALL, abroad, abroad != ServingNode.NO_PLMN);
  }

  @Override
  public List<NodeRegistration> gatewayOf(int row) {
    NodeRegistration gateway = messageWaiting.byGateway.gateway(row);
    return gateway == null ? List.of() : List.of(gateway);
  }

  @Override
  public void restorePcscf(Applying entry, int row) {
    registrations.update(row, entry, Withdrawn.FAILED_PCSCF);
  }

  @Override
  public void onRegisteredInIms(Applying entry, int row) {
    if (entry.since(Level.V10)) {
      notices.onPcscfFound(subscribers.imsi(row));
    }
    messageWaiting.byGateway.onReturn(row, entry);
  }

  @Override
  public void onGatewayRegistered(Applying entry, int row, boolean returns) {
    messageWaiting.byGateway.onRegistered(row, entry, returns);
    if (entry.since(Level.V10)) {
      waitsElsewhere.alert(subscribers.imsi(row), entry);
    }
  }

  @Override
  public Srvcc srvccOf(int row) {
    return activities.srvcc(row);
  }

  @Override
  public @Nullable Refusal refusalOf(int row, PdnGateway report, long sentAfter) {
    return pdnGateways.refusal(row, report, sentAfter);
  }

  @Override
  public boolean mayBeCrossed(Applying entry, int row, PdnGateway report, long sinceIndex) {
    return pdnGateways.mayBeCrossed(entry, row, report, Owed.Kind.AAA_PUSH, sinceIndex);
  }

  @Override
  public void storeGateway(Applying entry, int row, PdnGateway report) {
    if (pdnGateways.store(entry, row, report)) {
      registrations.update(row, entry, Withdrawn.NOTHING);
    }
  }

  /** A node has taken an IDR or a PPR, which its report of another gateway may have crossed. */
  public void onGatewaysTold(Applying entry, int row) {
    pdnGateways.onTold(entry, row);
  }

  /** The SIM that had those sessions is gone. */
  public void forgetPdnGateways(int row) {
    pdnGateways.clear(row);
  }

  /** All that a subscriber has, before it is narrowed for an MME. */
  Tariff tariffOf(int row) {
    Tariff ofPlan = planTariff(row);
    return hasStnSrs ? stnSrs.in(ofPlan, row) : ofPlan;
  }

  public boolean hasApns(int row) {
    return plans.hasApns(subscribers, row);
  }

  /** The same without an STN-SR of its own. */
  Tariff planTariff(int row) {
    return plans.tariffOf(subscribers, row);
  }

  Plans.Slot planOf(int row) {
    return plans.of(subscribers, row);
  }

  @Override
  public Answer apply(Applying entry, Request.EpsChange change) {
    return switch (change) {
      case Request.UpdateLocation update ->
          ulrs.updateLocation(entry, UlrEntry.of(entry.site(), update), Catalogue.NONE);
      case Request.NoteDenial note -> activities.note(note);
      case PeerReport.Purge purge -> reports.purge(entry, purge);
      case Request.EnforceBar bar -> reports.enforceBar(entry, bar);
      case PeerReport.Notify notify -> reports.notify(entry, notify);
      case Request.RouteSms route -> messageWaiting.routeOrStore(entry, route);
      case PeerReport.ReportDelivery report -> messageWaiting.reportDelivery(entry, report);
      case Request.Retransmitted copy -> {
        entry.ageAsRetransmission();
        yield apply(entry, copy.original());
      }
      case Maintenance.Forget forget -> forget(entry, forget.hostKey());
      case Maintenance.Cancel cancel -> provisioner.cancel(entry, cancel);
      case Maintenance.Suspect suspect -> {
        Answer answer = unlocated.suspect(entry, suspect);
        yield answer instanceof Answer.Done ? waitsElsewhere.onReset(entry, suspect) : answer;
      }
      case Request.RoutedWait wait -> waitsElsewhere.add(entry, wait);
      case Maintenance.ShareHsses share -> formerHsses.add(share.names());
      case Maintenance.Release release -> rollbacks.release(entry, release);
      case Request.RegisteredElsewhere ulr -> rollbacks.onRegistered(entry, ulr);
      case Request.RoutedUlr ulr -> rollbacks.onRouted(entry, ulr);
      case Maintenance.ChangeHome home -> {
        if (entry.since(Level.V10)) {
          nodes.onEdit(entry);
        }
        yield homeSweep.begin(entry, home.plmns());
      }
      case Maintenance.Renew renew -> registrations.renewCancel(entry, renew.imsi(), renew.debt());
      case Maintenance.Locate locate -> registrations.locate(entry, locate);
      case Maintenance.EndSuspicion _ -> unlocated.end();
      case Provision.Disown disown -> provisioner.disown(entry, disown);
      case Provision.Put put -> swaps.put(entry, put);
      case Provision.Swap _ -> throw new IllegalArgumentException("a swap writes to every part");
      case Provision.Delete delete -> swaps.delete(entry, delete);
      case Provision.PutProfile put -> {
        nodes.onEdit(entry);
        yield catalogueChanges.put(entry, put.items());
      }
      case Provision.DeleteProfile delete ->
          catalogueChanges.delete(entry, delete.item(), delete.onlyCloses());
    };
  }

  /** Runs what may cover a waiver. If it does, every version passes those that were lost. */
  public void passLostVersions(Applying entry, Runnable mayCoverWaiver) {
    long before = epochs.surcharge().totalSeqs();
    provisioner.passLostVersions(entry, mayCoverWaiver);
    if (entry.since(Level.V8) && epochs.hasJumpedFrom(before)) {
      nodes.onLoss();
      swaps.onLoss();
    }
  }

  /** Whether nothing waits for a tombstone, or would miss it. */
  public boolean isDoneWith(int row) {
    long imsi = subscribers.imsi(row);
    return unlocated.marksFitAGrave(row)
        && messageWaiting.lists.of(row).isEmpty()
        && !intents.locks(imsi)
        && lastMmes.of(imsi) == null;
  }

  public int marksForGrave(int row) {
    return unlocated.marksForGrave(row);
  }

  @Override
  public void vacate(Applying entry, int row) {
    unlocated.vacate(row);
    activities.vacate(row);
    cards.vacate(row);
    pdnGateways.vacate(row);
    stnSrs.table.remove(row);
    sentApns.arrivals.clear(row);
  }

  @Override
  public void save(Chunks chunks) {
    chunks.add(UNLOCATED, unlocated::save);
    chunks.add(
        REQUESTS,
        out -> {
          applied.earlier.save(out);
          denied.save(out);
        });
    chunks.add(UNLOCATED_SCOPE, unlocated::saveScope);
    chunks.add(FORMER_HSSES, formerHsses::save);
    chunks.add(RETIRED_MMES, retiredMmes::save);
    if (chunks.level().atLeast(V7)) {
      chunks.addAll(ITEMS, items.all());
      chunks.addAll(PLANS, plans.saved());
      chunks.addRows(WIDE_PLAN_IDS, plans.wideIds);
    }
    chunks.add(CLOSED_PROFILES, items::saveClosed);
    chunks.add(SWEEP_ENDS, plans::saveEnds);
    chunks.addAll(AWAITED_NUMBERS, messageWaiting.awaitedNumbers.all());
    if (chunks.level().atLeast(V7)) {
      chunks.addRows(FURTHER_CENTRES, messageWaiting.lists.further);
      cards.save(chunks);
      pdnGateways.save(chunks);
      chunks.addRows(StnSrs.CHUNK, stnSrs.table.rows);
      activities.save(chunks);
      lastMmes.save(chunks);
      waitsElsewhere.save(chunks);
      if (homeSweep.isUnderWay() || !homeSweep.has(List.of())) {
        chunks.add(HOME_SWEEP, homeSweep::save);
      }
      chunks.addAll(RECENT_SWAPS, swaps.all());
      chunks.addAll(HELD_TEXTS, messageWaiting.held.all());
      intents.save(chunks);
      swaps.kept.save(chunks);
      chunks.addAll(HELD_AT_GATEWAYS, messageWaiting.byGateway.held.all());
      chunks.addAll(SENT_APNS, sentApns.saved());
      if (!sentApns.arrivals.isEmpty()) {
        chunks.add(ARRIVALS, out -> RowSets.put(sentApns.arrivals, out));
      }
      if (unlocated.hasMarksOfFormat8()) {
        chunks.add(UNLOCATED_MARKS, unlocated::saveMarksOfFormat8);
      }
      unlocated.saveMarksOfFormat9(chunks);
      subscribers.journal.save(chunks);
      subscribers.coverage.save(chunks);
    }
  }

  @Override
  public boolean load(int kind, Decoder in) {
    switch (kind) {
      case UNLOCATED -> unlocated.load(in);
      case REQUESTS -> {
        applied.earlier.load(in);
        denied.load(in);
      }
      case UNLOCATED_SCOPE -> unlocated.loadScope(in);
      case UNLOCATED_MARKS -> unlocated.loadMarksOfFormat8(in);
      case Unlocated.PERHAPS_ROUTED_CHUNK -> unlocated.loadMarksOfFormat9(in);

      case RECENT_SWAPS -> in.getAll(SwapStep::decode).forEach(swaps::add);
      case HELD_TEXTS -> in.getAll(HeldTexts.Hold::decode).forEach(messageWaiting.held::add);
      case SwapIntents.CHUNK -> intents.load(in);
      case HELD_AT_GATEWAYS ->
          in.getAll(HeldTexts.Hold::decode).forEach(messageWaiting.byGateway.held::add);
      case SENT_APNS -> sentApns.load(in);
      case HOME_SWEEP -> homeSweep.load(in);
      case ARRIVALS -> sentApns.arrivals.or(RowSets.rowsIn(in));
      case RETIRED_MMES -> retiredMmes.load(in);
      case CLOSED_PROFILES -> items.loadClosed(in);
      case ITEMS -> items.load(in);
      case StnSrs.CHUNK -> {
        stnSrs.table.load(in);
        hasStnSrs = true;
      }
      case PLANS -> plans.load(in);
      case WIDE_PLAN_IDS -> plans.wideIds.load(in);
      case SWEEP_ENDS -> plans.loadEnds(in);
      case FURTHER_CENTRES -> messageWaiting.lists.loadFurther(in);
      case FORMER_HSSES -> formerHsses.load(in);
      case AWAITED_NUMBERS ->
          in.getAll(AwaitedNumbers.Awaited::decode).forEach(messageWaiting.awaitedNumbers::add);
      default -> {
        return cards.load(kind, in)
            || swaps.kept.load(kind, in)
            || pdnGateways.load(kind, in)
            || activities.load(kind, in)
            || lastMmes.load(kind, in)
            || waitsElsewhere.load(kind, in)
            || subscribers.journal.load(kind, in)
            || subscribers.coverage.load(kind, in);
      }
    }
    return true;
  }

  /** The format puts these at the end of the snapshot's common head. */
  public void saveHead(Encoder out, Level level) {
    plans.saveHead(out, level);
    mmes.save(out);
    messageWaiting.lists.centres.save(out);
  }

  public void loadHead(Decoder in) {
    plans.loadHead(in);
    mmes.load(in, ServingNode::decode);
    messageWaiting.lists.centres.load(in, ServiceCentre::decode);
  }

  @Override
  public void onRowsLoaded(int firstRow) {
    for (int row = firstRow; row < subscribers.size(); row++) {
      mmes.hold(subscribers.mme(row));
      messageWaiting.lists.onRowLoaded(row);
    }
  }

  @Override
  public long bytes() {
    return messageWaiting.lists.bytes()
        + cards.bytes()
        + swaps.kept.bytes()
        + pdnGateways.bytes()
        + stnSrs.table.bytes()
        + activities.bytes()
        + lastMmes.bytes()
        + waitsElsewhere.bytes()
        + plans.wideIds.bytes()
        + items.bytes();
  }

  @Override
  public void close() {
    messageWaiting.lists.close();
    cards.close();
    swaps.kept.close();
    pdnGateways.close();
    stnSrs.table.close();
    activities.close();
    lastMmes.close();
    waitsElsewhere.close();
    subscribers.journal.close();
    subscribers.coverage.close();
    plans.wideIds.close();
  }

  private static Catalogue<ServingNode> newMmes(ShardTables tables) {
    return new Catalogue<>(
        ShardTables.MAX_MMES, ServingNode::fingerprint, tables::share, tables.mmeKeys);
  }

  private Answer forget(Applying entry, long hostKey) {
    nodes.forget(entry, hostKey);
    waitsElsewhere.forget(hostKey);
    int places = 0;
    if (entry.since(V6)) {
      retiredMmes.add(hostKey, records.namedMmes());
      places = messageWaiting.forget(hostKey);
    }
    return new Answer.Forgotten(places + notices.forget(hostKey, entry));
  }
}
