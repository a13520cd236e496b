package io.kestrel.state.eps;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Activity;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.MissingFeatures;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.RegisteredReply;
import io.kestrel.protocol.Selection;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.Subscription;
import io.kestrel.protocol.TariffFeatures;
import io.kestrel.protocol.Uncancelled;
import io.kestrel.protocol.Withheld;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.table.Graves;
import io.kestrel.state.table.Places;
import io.kestrel.state.table.ShardTables;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.table.SubscriberTable.Flag;
import io.kestrel.state.tariff.Tariff;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns rows into the records that callers get. It changes nothing. */
public final class Records {
  private static final byte[] NO_KEYS = {};

  /** What an owed cancel counts for in a page. It takes 8, but finding it holds the shard up. */
  private static final int DEBT_BYTES = 64;

  private final EpsPart state;
  private final ShardTables tables;
  private IntFunction<ImsData> imsData = _ -> ImsData.NONE;
  private @Nullable Function<Owed, Debt> debtOfIms;
  private IntFunction<List<Debt.Cause>> owedToUnseen = _ -> List.of();

  private Supplier<Level> level = () -> Level.OLDEST;

  Records(EpsPart state, ShardTables tables) {
    this.tables = tables;
    this.state = state;
  }

  /** Names the source of what a backup holds for the IMS. */
  public void includeImsData(IntFunction<ImsData> source, Function<Owed, Debt> debts) {
    debtOfIms = debts;
    imsData = source;
  }

  /** The same for what is owed to nodes that may have a subscriber unknown to us. */
  public void includeUnseen(IntFunction<List<Debt.Cause>> causes) {
    owedToUnseen = causes;
  }

  /** A page has only what every agent at the partition's level understands. */
  public void goByLevel(Supplier<Level> source) {
    level = source;
  }

  Level level() {
    return level.get();
  }

  boolean isAt(Level least) {
    return level().atLeast(least);
  }

  /** Writes the answer to the ULR that has just registered the row. */
  public void putRegistered(int row, Encoder out) {
    putSubscription(row, out.putByte(RegisteredReply.TAG));
  }

  public Subscription subscription(int row) {
    return Subscription.decode(new Decoder(Encoder.bytesOf(out -> putSubscription(row, out))));
  }

  private void putSubscription(int row, Encoder out) {
    SubscriberTable table = state.subscribers;
    ServingNode mme = state.registrations.mme(row);
    boolean sms = state.smsRegistrations.isConfirmed(row, mme);
    RegisteredReply.putFields(
        out,
        table.msisdn(row),
        table.has(row, Flag.BARRED),
        sms,
        told(row, mme).encoded(),
        staticAddresses(row),
        table.missingFeatures(row),
        state.pdnGateways.of(row));
  }

  /** With nothing left out for an MME, and nothing that is for one alone. */
  Subscription wholeSubscription(int row) {
    return subscriptionWith(row, state.planOf(row).tariff);
  }

  Subscription subscriptionWith(int row, Tariff tariff) {
    SubscriberTable table = state.subscribers;
    return new Subscription(
        table.msisdn(row),
        table.has(row, Flag.BARRED),
        false,
        tariff.encoded(),
        staticAddresses(row),
        0,
        state.pdnGateways.of(row));
  }

  /** The tariff as the subscriber's MME is to have it. */
  Tariff told(int row) {
    return told(row, state.registrations.mme(row));
  }

  /** The tariff as a ULR's MME would have it. */
  Tariff offered(int row, ServingNode mme, boolean roaming) {
    return state.items.narrow(state.tariffOf(row), mme, roaming);
  }

  /** Why the subscription keeps a phone from this MME, or null. */
  @Nullable Refusal refusalAt(ServingNode mme, int row, boolean roaming, int ratRestriction) {
    if (roaming && Roaming.isInUnknownNetwork(state, row, mme)) {
      return Refusal.BUSY; // Its agent was still at level 6.
    }
    return refusal(offered(row, mme, roaming), roaming, ratRestriction);
  }

  static @Nullable Refusal refusal(Tariff tariff, boolean roaming, int ratRestriction) {
    if (!tariff.hasApns()) {
      return Refusal.NO_EPS_SUBSCRIPTION;
    }
    if ((tariff.accessRestrictions() & ratRestriction) != 0) {
      return Refusal.RAT_NOT_ALLOWED;
    }
    if (roaming && !tariff.roaming()) {
      return Refusal.ROAMING_NOT_ALLOWED;
    }
    return null;
  }

  private Tariff told(int row, @Nullable ServingNode mme) {
    Tariff whole = state.tariffOf(row);
    return mme == null
        ? whole
        : state.items.narrow(whole, mme, state.subscribers.has(row, Flag.ROAMING));
  }

  /** What to send for a notice that is still owed, from the subscription as it is now. */
  public Notice notice(Owed owed) {
    return switch (owed.kind()) {
      case CANCEL -> new Notice.Cancel(false);
      case WITHDRAWAL -> new Notice.Cancel(true, mayAttach(owed.imsi()));
      case ALERT ->
          new Notice.Alert(
              owed.imsi() < 0
                  ? Owed.subjectOf(owed.imsi())
                  : state.subscribers.msisdn(state.subscribers.find(owed.imsi())),
              owed.topic(),
              state.notices.availableUntil(owed));
      case UPDATE -> {
        int row = state.subscribers.find(owed.imsi());
        Subscription now = subscription(row);
        // TS 29.272 7.3.10: an MME without that feature keeps the number until its next ULA.
        boolean keepsMsisdn =
            now.msisdn() != Digits.NONE || now.misses(MissingFeatures.REMOVAL_OF_MSISDN);
        Withdrawn gone =
            owed.withdrawn().absentFrom(told(row).profile(), now.registeredForSms(), keepsMsisdn);
        ServingNode mme = state.registrations.mme(row);
        yield new Notice.Update(
            now,
            gone.dsrFlags(mme == null ? TariffFeatures.NONE : mme.features()),
            gone.contexts(),
            owed.withdrawn().hasPcscf());
      }
      default -> throw new IllegalArgumentException("other parts build their own notices");
    };
  }

  public Answer get(Provision.Get get, IntToLongFunction nextSeq) {
    int row = state.subscribers.find(get.imsi());
    return row == SubscriberTable.NO_ROW
        ? new Answer.Missing(version(get.imsi()), boundOfDeleted(get.imsi()))
        : new Answer.Found(describe(row, true, get.withNotices(), nextSeq));
  }

  private long boundOfDeleted(long imsi) {
    long offset = state.subscribers.offsetOf(imsi);
    return offset != SubscriberTable.NO_OFFSET && level.get().atLeast(Level.V8)
        ? state.epochs.boundFor(offset)
        : 0;
  }

  public Answer.Page scan(Provision.Scan scan, IntToLongFunction nextSeq) {
    var places = new Places(state.subscribers);
    var page = new PageDraft(places, scan.withKeys(), nextSeq);
    int left = Math.clamp(scan.rows(), 1, Provision.Scan.MAX_ROWS);
    int place = places.from(Math.max(0, scan.fromRow()));
    try {
      for (;
          place != Places.END && left-- > 0 && page.bytes < Provision.Scan.FULL_BYTES;
          place = places.from(place + 1)) {
        page.add(place);
      }
    } catch (RuntimeException | StackOverflowError fault) {
      throw UnreadableException.at(places.imsiAt(place), fault);
    }
    return page.endingBefore(place);
  }

  private final class PageDraft {
    private final Places places;
    private final boolean withKeys;
    private final IntToLongFunction nextSeq;
    private final List<SubscriberState> found = new ArrayList<>();
    private final List<Subscriber> deleted = new ArrayList<>();
    private final List<Subscriber> unread = new ArrayList<>();
    private final Map<Debt, List<Long>> uncancelled = new LinkedHashMap<>();
    private final Encoder measured = new Encoder();
    int bytes;

    PageDraft(Places places, boolean withKeys, IntToLongFunction nextSeq) {
      this.places = places;
      this.withKeys = withKeys;
      this.nextSeq = nextSeq;
    }

    void add(int place) {
      SubscriberTable table = state.subscribers;
      long imsi = places.imsiAt(place);
      if (state.withholding.isUnreadable(imsi)) {
        if (places.offsetAt(place) != SubscriberTable.NO_OFFSET) {
          unread.add(tombstone(imsi, places.offsetAt(place)));
        }
        return;
      }
      int row = places.rowAt(place);
      int grave = row == SubscriberTable.NO_ROW ? places.graveAt(place) : Graves.NONE;
      if (row == SubscriberTable.NO_ROW && grave == Graves.NONE) {
        return;
      }
      measured.clear();
      for (Debt debt : grave == Graves.NONE ? debts(row, withKeys) : buriedDebts(grave, withKeys)) {
        if (debt.subscription() != null && !uncancelled.containsKey(debt)) {
          measured.put(debt); // Each row may have its own.
        }
        uncancelled.computeIfAbsent(debt, _ -> new ArrayList<>()).add(imsi);
        bytes += DEBT_BYTES;
      }
      if (grave != Graves.NONE) {
        if (table.graves.hasOffset(grave)) {
          deleted.add(tombstone(imsi, table.graves.offset(grave)));
          measured.put(deleted.getLast());
        }
      } else if (table.has(row, Flag.PROVISIONED)) {
        found.add(
            withKeys
                ? describe(
                    forBackup(row), row, false, centresForBackup(row), lastVisit(row), nextSeq)
                : describe(row, false, true, nextSeq));
        measured.putSized(found.getLast());
      } else if (table.hasOffset(row)) {
        deleted.add(subscriber(row, false));
        measured.put(deleted.getLast());
      }
      bytes += measured.size();
    }

    Answer.Page endingBefore(int place) {
      return new Answer.Page(
          found,
          deleted,
          uncancelled.entrySet().stream()
              .map(at -> new Uncancelled(at.getKey(), at.getValue()))
              .toList(),
          place,
          new Withheld(state.withholding.withheld(), unread));
    }
  }

  private Subscriber tombstone(long imsi, long offset) {
    long seq = state.epochs.boundFor(offset);
    return new Subscriber(
        imsi, Digits.NONE, NO_KEYS, 0, seq, Profile.DEFAULT.name(), false, List.of());
  }

  private List<Debt> buriedDebts(int grave, boolean forBackup) {
    return Unlocated.deferredBy(forBackup ? state.subscribers.graves.marks(grave) : 0).stream()
        .map(mme -> new Debt(mme, Debt.Cause.CUT_OFF))
        .toList();
  }

  public Answer.Items items(Selection selection, Level level) {
    return state.items.read(selection, state.catalogueChanges::inUse, level);
  }

  public Answer.Mmes mmes() {
    Stream<Host> serving = namedMmes().filter(mme -> !state.retiredMmes.has(mme));
    return new Answer.Mmes(
        Stream.concat(serving, state.unlocated.mmes().stream()).distinct().toList());
  }

  /** Only before level 8 could one take over half of the places. */
  boolean isAnMmeOverItsQuota() {
    return namedMmes().collect(groupingBy(Host::key, counting())).values().stream()
        .anyMatch(places -> places > ShardTables.MAX_MMES / 2);
  }

  Stream<Host> namedMmes() {
    return state.mmes.held().map(ServingNode::host);
  }

  int version(long imsi) {
    return state.subscribers.versionOf(imsi);
  }

  /** With its keys, or null if there is none. */
  public @Nullable Subscriber stored(long imsi) {
    int row = state.subscribers.find(imsi);
    return row == SubscriberTable.NO_ROW ? null : subscriber(row, true);
  }

  /** With all that a restore must put back. */
  Subscriber forBackup(int row) {
    ImsData ims = imsData.apply(row);
    return ims.isEmpty() ? subscriber(row, true) : subscriber(row, true).withImsData(ims);
  }

  Subscriber subscriber(int row, boolean withKeys) {
    SubscriberTable table = state.subscribers;
    tables.trip(ShardTables.Spot.RECORD, table.imsi(row));
    byte[] keys = withKeys ? new byte[Subscriber.KEYS_BYTES] : NO_KEYS;
    if (withKeys) {
      table.readKeys(row, keys);
    }
    return new Subscriber(
        table.imsi(row),
        table.msisdn(row),
        keys,
        table.amf(row),
        state.epochs.boundFor(table.offset(row)),
        state.profileOf(row).name(),
        table.has(row, Flag.BARRED),
        staticAddresses(row),
        state.cards.addTo(state.planOf(row).plan.own(), row));
  }

  private List<Debt> debts(int row, boolean forBackup) {
    boolean all = forBackup && level.get().atLeast(Level.V8);
    List<Debt> debts = new ArrayList<>(0);
    if (all) {
      state.unlocated.deferred(row).forEach(mme -> debts.add(new Debt(mme, Debt.Cause.CUT_OFF)));
    }
    if (all && state.unlocated.isFirstToAwaitAReset(row)) {
      debts.add(new Debt(Uncancelled.OF_FORMER_HSS, Debt.Cause.RESET));
    }
    if (all && isAt(Level.V10)) {
      owedToUnseen.apply(row).forEach(cause -> debts.add(new Debt(Debt.UNSEEN, cause)));
    }
    for (Owed owed : state.notices.of(state.subscribers.imsi(row))) {
      if (owed.kind().isRtrOrPpr() || owed.kind() == Owed.Kind.NOTIFICATION) {
        if (all) {
          debts.add(Objects.requireNonNull(debtOfIms).apply(owed));
        }
      } else if (all && owed.holdsOtherMmesBack() && state.registrations.awaitsNewSim(row)) {
        debts.add(new Debt(owed.target(), Debt.Cause.OLD_SIM_CUT_OFF));
      } else if (owed.kind() == Owed.Kind.WITHDRAWAL
          || (owed.kind() == Owed.Kind.UPDATE && state.subscribers.has(row, Flag.BARRED))) {
        debts.add(new Debt(owed.target(), Debt.Cause.CUT_OFF));
      } else if (all && owed.insistent()) {
        debts.add(new Debt(owed.target(), Debt.Cause.OLD_SIM));
      } else if (all && owed.isOverdue() && !state.rollbacks.leftMmes.isParting(owed)) {
        debts.add(new Debt(owed.target(), Debt.Cause.NEW_MME));
      }
    }
    return debts;
  }

  /** Those on the list, and those whose alert has yet to be accepted. */
  private List<ServiceCentre> centresForBackup(int row) {
    List<Owed> owed = state.notices.of(state.subscribers.imsi(row));
    List<ServiceCentre> listed = state.messageWaiting.lists.of(row);
    return owed.isEmpty()
        ? listed
        : Stream.concat(
                listed.stream(),
                owed.stream()
                    .filter(one -> one.kind() == Owed.Kind.ALERT)
                    .map(one -> new ServiceCentre(one.target(), one.topic())))
            .distinct()
            .toList();
  }

  /** Without a call to attach again, a withdrawn phone may stay off until it is restarted. */
  private boolean mayAttach(long imsi) {
    int row = state.subscribers.find(imsi);
    return row != SubscriberTable.NO_ROW
        && !state.subscribers.has(row, Flag.BARRED)
        && !state.profileOf(row).apns().isEmpty();
  }

  SubscriberState describe(
      int row, boolean withKeys, boolean withNotices, IntToLongFunction nextSeq) {
    return describe(
        subscriber(row, withKeys),
        row,
        withNotices,
        state.messageWaiting.lists.of(row),
        withNotices ? state.activities.of(row) : Activity.NONE,
        nextSeq);
  }

  private SubscriberState describe(
      Subscriber subscriber,
      int row,
      boolean withNotices,
      List<ServiceCentre> centres,
      Activity activity,
      IntToLongFunction nextSeq) {
    SubscriberTable table = state.subscribers;
    ServingNode mme = state.registrations.mme(row);
    List<Host> owed =
        withNotices
            ? state.notices.of(table.imsi(row)).stream().map(Owed::target).toList()
            : List.of();
    return new SubscriberState(
        subscriber,
        table.version(row),
        mme == null ? List.of() : List.of(shown(row, mme)),
        table.registeredIndex(row),
        table.has(row, Flag.PURGED),
        nextSeq.applyAsLong(row),
        owed,
        centres,
        activity);
  }

  /** A backup holds its network. */
  private Activity lastVisit(int row) {
    return isAt(Level.V9)
        ? new Activity(Digits.NONE, state.activities.visit(row), List.of())
        : Activity.NONE;
  }

  ServingNode shown(int row, ServingNode mme) {
    return state.smsRegistrations.isConfirmed(row, mme) ? mme : mme.withSmsNumber(Digits.NONE);
  }

  private List<StaticAddress> staticAddresses(int row) {
    return state.subscribers.has(row, Flag.STATIC_ADDRESSES)
        ? state.subscribers.staticAddresses.getOrDefault(state.subscribers.imsi(row), List.of())
        : List.of();
  }
}
