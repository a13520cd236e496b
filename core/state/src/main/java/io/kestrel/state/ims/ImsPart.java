package io.kestrel.state.ims;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.ImsAnswer;
import io.kestrel.protocol.ImsIdentities;
import io.kestrel.protocol.ImsProfile;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.part.Part;
import io.kestrel.state.table.Epochs;
import io.kestrel.state.table.ShardTables;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.tariff.Items;
import io.kestrel.state.tariff.SharedItem;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What a partition holds for Cx, and the way from each change to its rule. */
public final class ImsPart implements Part<ImsRequest.ImsChange> {
  private static final int SWEEP_CHUNK = 63;

  public final ImsQueries queries = new ImsQueries(this);
  public final Assignments assignments = new Assignments(this);
  public final ScscfNotices scscfNotices = new ScscfNotices(this);

  final ImsTable table;
  final SubscriberTable subscribers;
  final Epochs epochs;
  final OwedNotices notices;

  private final Items items;
  private final IntFunction<Profile> profiles;

  /** {@code profiles} gives the profile of a subscriber's row. */
  public ImsPart(
      ShardTables tables,
      SubscriberTable subscribers,
      Epochs epochs,
      OwedNotices notices,
      Items items,
      IntFunction<Profile> profiles) {
    table = new ImsTable(tables.memory);
    this.subscribers = subscribers;
    this.epochs = epochs;
    this.notices = notices;
    this.items = items;
    this.profiles = profiles;
  }

  public static Encoder write(ImsRequest.ImsChange change, Level level, Encoder out) {
    level.require(Level.V7);
    return out.put(change);
  }

  /** Returns null if the tag is another part's. */
  public static Request.@Nullable Change read(int tag, Decoder in) {
    return switch (tag) {
      case 112 -> ImsRequest.Challenge.decode(in);
      case 113 -> ImsRequest.Assign.decode(in);
      case 114 -> ImsRequest.Unassign.decode(in);
      default -> null;
    };
  }

  @Override
  public Answer apply(Applying entry, ImsRequest.ImsChange change) {
    int row = subscribers.find(change.key());
    if (row != SubscriberTable.NO_ROW) {
      scscfNotices.review(entry, row); // A sweep may not have come by yet.
    }
    return switch (change) {
      case ImsRequest.Challenge mar ->
          forUser(mar.user(), (_, profile) -> assignments.challenge(entry, row, profile, mar));
      case ImsRequest.Assign sar ->
          forUser(sar.user(), (_, profile) -> assignments.assign(entry, row, profile, sar));
      case ImsRequest.Unassign failed -> assignments.unassign(entry, row, failed.hostKey());
    };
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
    boolean named = !user.privateIdentity().isEmpty();
    if (named && !user.privateIdentity().equals(own.privateIdentity())) {
      return Refusal.USER_UNKNOWN.answer();
    }
    if (!user.publicIdentity().isEmpty()
        && !own.publicIdentities().contains(user.publicIdentity())) {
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

  long serviceFingerprint(int row) {
    return Objects.requireNonNull(serviceOf(row)).fingerprint();
  }

  /** A SIM that is in stock or was swapped has no APN, and counts as barred. */
  boolean isBarred(int row) {
    return subscribers.has(row, SubscriberTable.Flag.BARRED)
        || profiles.apply(row).apns().isEmpty();
  }

  /** Whether the keys have changed since the IMS last authenticated the subscriber. */
  boolean hasNewKeys(int row) {
    return table.knowsOtherKeys(row, subscribers.keysFingerprint(row));
  }

  @Override
  public void save(Chunks chunks) {
    if (table.size() > 0) {
      chunks.add(SWEEP_CHUNK, scscfNotices::saveSweep);
      table.save(chunks);
    }
  }

  @Override
  public boolean load(int kind, Decoder in) {
    if (kind == SWEEP_CHUNK) {
      scscfNotices.loadSweep(in);
      return true;
    }
    return table.load(kind, in);
  }

  @Override
  public void onRowsLoaded(int firstRow) {}

  @Override
  public long bytes() {
    return table.bytes();
  }

  @Override
  public void close() {
    table.close();
  }

  private @Nullable SharedItem serviceOf(int row) {
    if (row == SubscriberTable.NO_ROW || !subscribers.has(row, SubscriberTable.Flag.PROVISIONED)) {
      return null;
    }
    return items.find(Item.Kind.IMS.named(profiles.apply(row).attributes().text(Attribute.IMS)));
  }
}
