package io.kestrel.state.ims;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsAnswer;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.ImsIdentities;
import io.kestrel.protocol.ImsProfile;
import io.kestrel.protocol.ImsRegistration;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Scscf;
import io.kestrel.protocol.ShSubscription;
import io.kestrel.protocol.SimStatus;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.part.EpsAccess;
import io.kestrel.state.part.ImsAccess;
import io.kestrel.state.part.NodeKind;
import io.kestrel.state.part.Part;
import io.kestrel.state.table.Blobs;
import io.kestrel.state.table.Epochs;
import io.kestrel.state.table.ShardTables;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.tariff.Items;
import io.kestrel.state.tariff.SharedItem;
import io.kestrel.store.Lookahead;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What a partition holds for Cx and Sh, and the way from each change to its rule. */
public final class ImsPart implements Part<ImsRequest.ImsChange>, ImsAccess {
  /**
   * The refusal of an abridged request whose row has changed. Its proposer then sends all of it.
   */
  public static final Refusal OUTDATED = Refusal.NOT_SERVING_NODE;

  private static final int SWEEP_CHUNK = 63;
  private static final int FIRST_RESTORATION_CHUNK = 68;

  public final ImsQueries queries = new ImsQueries(this);
  public final Assignments assignments = new Assignments(this);
  public final ScscfNotices scscfNotices = new ScscfNotices(this);
  public final UnseenScscfs unseen = new UnseenScscfs(this);

  public final Repository repository;

  public final NodeKind scscfs = new ScscfKind(this);

  final ImsTable table;
  final ShRules sh = new ShRules(this);
  final ShSubscriptions subscriptions;

  /** What each registered subscriber's S-CSCF has left for its successor (TS 23.380 4.6). */
  final Blobs restorationInfo;

  final Deletions deletions;

  final EpsAccess eps;

  final SubscriberTable subscribers;
  final Epochs epochs;
  final OwedNotices notices;

  private final Items items;
  private final LateWrites lateWrites;

  // A request asks for its service several times, and most ask for the same.
  private @Nullable Profile lastProfile;
  private long lastDigest;
  private @Nullable SharedItem lastService;

  public ImsPart(
      ShardTables tables,
      SubscriberTable subscribers,
      Epochs epochs,
      OwedNotices notices,
      Items items,
      EpsAccess eps) {
    repository = new Repository(this, tables.memory);
    subscriptions = new ShSubscriptions(notices, eps::isAt, tables.memory);
    restorationInfo = new Blobs(FIRST_RESTORATION_CHUNK, tables.memory);
    table =
        new ImsTable(
            tables.memory,
            row -> {
              if (eps.isAt(Level.V10)) {
                subscribers.touch(row);
              }
            });
    deletions = new Deletions(tables.memory);
    lateWrites = new LateWrites(this, tables.memory);
    this.subscribers = subscribers;
    this.epochs = epochs;
    this.notices = notices;
    this.items = items;
    this.eps = eps;
  }

  public static Encoder write(ImsRequest.ImsChange change, Level level, Encoder out) {
    level.require(change.level());
    return out.put(change);
  }

  /** Returns null if the tag is another part's. */
  public static Request.@Nullable Change read(int tag, Decoder in) {
    return switch (tag) {
      case 112 -> ImsRequest.Challenge.decode(in);
      case 113 -> ImsRequest.Assign.decode(in);
      case 114 -> ImsRequest.Unassign.decode(in);
      case 115 -> ImsRequest.Reassign.decode(in);
      case 117 -> ImsRequest.Update.decode(in);
      case 118 -> ImsRequest.SetStnSr.decode(in);
      case 119 -> ImsRequest.Subscribe.decode(in);
      default -> null;
    };
  }

  /** The IMSI of an encoded MAR, SAR, PUR or SNR, and otherwise {@link Digits#NONE}. */
  public static long imsiIn(Decoder in) {
    return switch (in.getByte()) {
      case 112, 113, 117, 119 -> ImsRequest.User.imsiIn(in);
      default -> Digits.NONE;
    };
  }

  /** Adds the rows that every request reads. */
  public void expect(long imsi, Lookahead lookahead) {
    subscribers.expectIms(imsi, table.rows, lookahead);
  }

  @Override
  public Answer apply(Applying entry, ImsRequest.ImsChange change) {
    int row = subscribers.find(change.key());
    if (row != SubscriberTable.NO_ROW) {
      scscfNotices.review(entry, row); // A sweep may not have come by yet.
    }
    if (change instanceof ImsRequest.FromScscf abridged && abridged.asOfIndex() != 0) {
      Scscf stored = row == SubscriberTable.NO_ROW ? null : table.scscf(row);
      return stored == null || table.changedIndex(row) != abridged.asOfIndex()
          ? OUTDATED.answer()
          : apply(entry, row, abridged.by(stored, 0));
    }
    return apply(entry, row, change);
  }

  /**
   * The request without the S-CSCF's names, and a refresh's restoration data, if those are stored.
   */
  public ImsRequest.FromScscf abridge(ImsRequest.FromScscf request) {
    int row = subscribers.find(request.key());
    if (row == SubscriberTable.NO_ROW || !request.scscf().equals(table.scscf(row))) {
      return request;
    }
    if (request instanceof ImsRequest.Assign sar
        && sar.type() == ImsRequest.AssignmentType.RE_REGISTRATION
        && restorationInfo.holds(row, sar.restoration().info())) {
      request = sar.withoutRestorationInfo();
    }
    return request.by(ImsRequest.FromScscf.STORED, table.changedIndex(row));
  }

  private Answer apply(Applying entry, int row, ImsRequest.ImsChange change) {
    if (row == SubscriberTable.NO_ROW || !change.user().namesRequest()) {
      return applyRule(entry, row, change);
    }
    Refusal late = lateWrites.refusal(entry, row, change);
    if (late != null) {
      return late.answer();
    }
    Answer answer = applyRule(entry, row, change);
    lateWrites.onApplied(entry, row, change, answer);
    return answer;
  }

  private Answer applyRule(Applying entry, int row, ImsRequest.ImsChange change) {
    return switch (change) {
      case ImsRequest.Challenge mar ->
          forUser(mar.user(), (_, profile) -> assignments.challenge(entry, row, profile, mar));
      case ImsRequest.Assign sar ->
          forUser(sar.user(), (_, profile) -> assignments.assign(entry, row, profile, sar));
      case ImsRequest.Unassign failed -> assignments.unassign(entry, row, failed.hostKey());
      case ImsRequest.Reassign(ImsRequest.Query query) ->
          forUser(
              query.user(),
              (_, profile) ->
                  assignments.reassign(
                      entry, row, profile, queries.answer(query, entry.since(Level.V8))));
      case ImsRequest.Update pur -> forShUser(pur.user(), (_, _) -> sh.update(entry, row, pur));
      case ImsRequest.SetStnSr pur -> forShUser(pur.user(), (_, _) -> sh.setStnSr(entry, row, pur));
      case ImsRequest.Subscribe snr ->
          forShUser(snr.user(), (_, profile) -> sh.subscribe(entry, row, profile, snr));
    };
  }

  /** All that the IMS has written about a subscriber, but for the restoration data. */
  public ImsData dataOf(int row) {
    List<ShSubscription> wishes = new ArrayList<>(0);
    for (ShSubscriptions.Held held : subscriptions.of(row)) {
      ShSubscriptions.Subject subject = held.subject();
      wishes.add(
          new ShSubscription(
              held.server(),
              subject.identity(subscribers.msisdn(row)),
              subject.data(),
              subject.serviceIndication(),
              held.expirySeconds()));
    }
    return new ImsData(queries.registration(row), eps.ownStnSr(row), repository.of(row), wishes);
  }

  /** The same with the deletions that are remembered. */
  public ImsData forBackup(int row) {
    ImsData data = dataOf(row);
    List<RepositoryData> all = Repository.read(deletions.marks, row);
    all.removeIf(mark -> Repository.find(data.documents(), mark.serviceIndication()) != null);
    all.addAll(data.documents());
    ImsRegistration at = data.registration();
    return data.withDocuments(all).withRegistration(at == null ? null : at.with(toldOf(row)));
  }

  private ImsRegistration.@Nullable Told toldOf(int row) {
    return eps.isAt(Level.V9) && table.mayHaveProfile(row)
        ? new ImsRegistration.Told(
            table.knownService(row),
            table.identities(subscribers.imsi(row), table.topic(row)).domains())
        : null;
  }

  /** A notice of Cx or Sh as a backup holds it. */
  public Debt debtOf(Owed owed) {
    return switch (owed.kind()) {
      case NOTIFICATION -> repository.debtOf(owed);
      case PUSH -> new Debt(owed.target(), Debt.Cause.NEW_PROFILE);
      default -> scscfNotices.debtOf(owed);
    };
  }

  /** A swap copies the data, which from then on may be neither changed nor read here. */
  Answer forShUser(ImsRequest.User user, Rule rule) {
    return forUser(
        user,
        (row, profile) ->
            eps.statusOf(row) == SimStatus.SWAPPING
                ? Refusal.BUSY.answer()
                : rule.apply(row, profile));
  }

  @Override
  public Answer forShUser(ImsRequest.User user, IntFunction<Answer> rule) {
    return forShUser(user, (row, _) -> rule.apply(row));
  }

  @Override
  public void reviewScscf(Applying entry, int row) {
    scscfNotices.review(entry, row);
  }

  @Override
  public boolean mayRegister(int row) {
    return hasService(row) && !isBarred(row);
  }

  /** What a request does once its identities have passed. */
  interface Rule {
    Answer apply(int row, ImsProfile profile);
  }

  /** The first two steps of every procedure of TS 29.228. */
  Answer forUser(ImsRequest.User user, Rule rule) {
    int row = subscribers.find(user.imsi());
    ImsProfile profile = profileOf(row);
    if (profile == null) {
      return Refusal.USER_UNKNOWN.answer();
    }
    ImsIdentities own = profile.identities();
    boolean named = user.privateKey() != ImsRequest.User.ABSENT;
    if (named && !own.isPrivateIdentity(user.privateKey())) {
      return Refusal.USER_UNKNOWN.answer();
    }
    if (user.publicKey() != ImsRequest.User.ABSENT && !own.isPublicIdentity(user.publicKey())) {
      return named
          ? ImsAnswer.Outcome.IDENTITIES_DONT_MATCH.answer()
          : Refusal.USER_UNKNOWN.answer();
    }
    return rule.apply(row, profile);
  }

  /** Null unless the row is a subscriber's whose profile names a service. */
  @Nullable ImsProfile profileOf(int row) {
    SharedItem service = serviceOf(row);
    return service == null
        ? null
        : new ImsProfile(
            subscribers.imsi(row), subscribers.msisdn(row), (ImsService) service.item());
  }

  boolean hasAnyService() {
    return items.hasAny(Item.Kind.IMS);
  }

  boolean hasService(int row) {
    return serviceOf(row) != null;
  }

  long serviceFingerprint(int row) {
    return Objects.requireNonNull(serviceOf(row)).fingerprint();
  }

  /** A SIM that is in stock or was swapped has no APN, and counts as barred. */
  boolean isBarred(int row) {
    return subscribers.has(row, SubscriberTable.Flag.BARRED) || eps.profileOf(row).apns().isEmpty();
  }

  /** Whether the keys have changed since the IMS last authenticated the subscriber. */
  boolean hasNewKeys(int row) {
    return table.knowsOtherKeys(row, subscribers.keysFingerprint(row));
  }

  @Override
  public void vacate(Applying entry, int row) {
    table.vacate(row);
    restorationInfo.forget(row);
    repository.documents.forget(row);
    subscriptions.set(entry, row, List.of());
    lateWrites.vacate(row);
    deletions.marks.forget(row);
  }

  @Override
  public void save(Chunks chunks) {
    if (table.size() > 0) {
      chunks.add(SWEEP_CHUNK, scscfNotices::saveSweep);
      table.save(chunks);
    }
    restorationInfo.save(chunks);
    repository.documents.save(chunks);
    subscriptions.save(chunks);
    lateWrites.save(chunks);
    deletions.marks.save(chunks);
  }

  @Override
  public boolean load(int kind, Decoder in) {
    if (kind == SWEEP_CHUNK) {
      scscfNotices.loadSweep(in);
      return true;
    }
    return table.load(kind, in)
        || restorationInfo.load(kind, in)
        || repository.documents.load(kind, in)
        || subscriptions.load(kind, in)
        || lateWrites.load(kind, in)
        || deletions.marks.load(kind, in);
  }

  @Override
  public void onRowsLoaded(int firstRow) {}

  @Override
  public long bytes() {
    return table.bytes()
        + restorationInfo.bytes()
        + repository.documents.bytes()
        + subscriptions.bytes()
        + lateWrites.bytes()
        + deletions.marks.bytes();
  }

  @Override
  public void close() {
    table.close();
    restorationInfo.close();
    repository.documents.close();
    subscriptions.close();
    lateWrites.close();
    deletions.marks.close();
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable SharedItem serviceOf(int row) {
    if (row == SubscriberTable.NO_ROW || !subscribers.has(row, SubscriberTable.Flag.PROVISIONED)) {
      return null;
    }
    Profile profile = eps.profileOf(row);
    if (profile != lastProfile || items.digest() != lastDigest) {
      lastProfile = profile;
      lastDigest = items.digest();
      lastService = items.find(Item.Kind.IMS.named(profile.attributes().text(Attribute.IMS)));
    }
    return lastService;
  }
}
