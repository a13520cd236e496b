package io.kestrel.operator.transfer;

import io.kestrel.api.ApiException;
import io.kestrel.api.Existing;
import io.kestrel.api.Fields;
import io.kestrel.api.RowErrors;
import io.kestrel.api.RowStanding;
import io.kestrel.api.ServiceRules;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.codec.Level;
import io.kestrel.importer.read.Row;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Plan;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Works out what a bulk load would do with each row, given the cluster and the rows before it. */
final class Rehearsal {
  enum Outcome {
    ADDED,
    UPDATED,
    KEPT
  }

  /** As little of a subscriber as later rows depend on, since a file can have millions. */
  private record Written(long msisdn, long keysHash, Plan plan, List<StaticAddress> addresses) {}

  private final Existing existing;
  private final IntSupplier level;
  private final Map<Item.Ref, Item> catalogue = new HashMap<>();
  private final Map<Plan, Plan> plans = new HashMap<>();
  private final Set<Item.Ref> assumed = new HashSet<>();
  private final Long2ObjectHashMap<Written> written = new Long2ObjectHashMap<>();
  private final Long2LongHashMap holders = new Long2LongHashMap(Digits.NONE);
  private @Nullable Boolean claimsAddresses;

  /** {@code level} gives the cluster's feature level. It is asked at most once. */
  Rehearsal(Existing existing, List<Item> stored, IntSupplier level) {
    this.level = level;
    this.existing = existing;
    stored.forEach(item -> catalogue.put(item.ref(), item));
  }

  boolean knows(Item.Ref item) {
    return catalogue.containsKey(item) || assumed.contains(item);
  }

  /** Throws where the import would stop. */
  void define(Profile profile) {
    if (!knows(profile.ref())) {
      Upload.requireRoomAfter(
          (int)
              Stream.concat(catalogue.keySet().stream(), assumed.stream())
                  .filter(item -> item.kind() == Item.Kind.PROFILE)
                  .count());
      catalogue.put(profile.ref(), profile);
    }
  }

  /** Takes on trust an item that only the cluster could confirm. */
  void assume(Item.Ref item) {
    assumed.add(item);
  }

  /** Throws the error that the row would get. */
  Outcome play(Row.Good row, RowStanding standing) {
    long imsi = Fields.imsi(row.write().imsi());
    Subscriber fresh = row.write().toSubscriber(imsi);
    Subscriber before = current(imsi, standing.stored());
    if (before == null) {
      write(fresh, null, standing);
      return Outcome.ADDED;
    }
    if (existing == Existing.MERGE) {
      write(row.write().over(before), before, standing);
      return Outcome.UPDATED;
    }
    if (existing == Existing.KEEP) {
      ServiceRules.check(fresh, null, catalogue::get);
    }
    Written earlier = written.get(imsi);
    if (earlier == null
        ? standing.otherKeys()
        : fresh.keys().length > 0 && earlier.keysHash != hashOfKeys(fresh)) {
      throw ApiException.invalid(RowErrors.otherKeys(imsi));
    }
    return existing == Existing.KEEP ? Outcome.KEPT : Outcome.UPDATED;
  }

  private @Nullable Subscriber current(long imsi, @Nullable SubscriberWrite stored) {
    Written earlier = written.get(imsi);
    if (earlier != null) {
      return new Subscriber(
          imsi,
          earlier.msisdn,
          new byte[0],
          0,
          0,
          earlier.plan.profile(),
          false,
          earlier.addresses,
          earlier.plan.own());
    }
    return stored == null ? null : stored.toSubscriber(imsi);
  }

  private void write(Subscriber wanted, @Nullable Subscriber before, RowStanding standing) {
    ServiceRules.check(
        wanted,
        before == null || standing.otherShData() ? before : before.withImsData(wanted.imsData()),
        catalogue::get);
    long holder = holderOf(wanted.msisdn(), standing.numberHolder());
    if (holder != Digits.NONE && holder != wanted.imsi()) {
      throw ApiException.invalid(RowErrors.numberTaken(holder));
    }
    for (StaticAddress fixed : wanted.staticAddresses()) {
      if (before == null || !before.staticAddresses().contains(fixed)) {
        requireFree(fixed, wanted.imsi(), standing);
      }
    }
    for (Item.Ref item : wanted.plan().references()) {
      if (!knows(item)) {
        throw ApiException.invalid(RowErrors.lacks(item));
      }
    }
    if (before == null && wanted.keys().length == 0) {
      throw ApiException.invalid(RowErrors.KEYS_MISSING);
    }
    if (before != null) {
      before.claimedKeys().forEach(key -> holders.remove(key.longValue()));
    }
    wanted.claimedKeys().forEach(key -> holders.put(key.longValue(), wanted.imsi()));
    written.put(
        wanted.imsi(),
        new Written(
            wanted.msisdn(),
            hashOfKeys(wanted),
            plans.computeIfAbsent(wanted.plan(), first -> first),
            List.copyOf(wanted.staticAddresses())));
  }

  private void requireFree(StaticAddress fixed, long imsi, RowStanding standing) {
    String inCluster =
        Stream.ofNullable(standing.addressHolders())
            .flatMap(List::stream)
            .filter(other -> fixed.equals(new StaticAddress(other.apn(), other.address())))
            .map(RowStanding.AddressHolder::imsi)
            .findFirst()
            .orElse(null);
    long holder = holderOf(fixed.key(), inCluster);
    if (holder != Digits.NONE && holder != imsi && claimsAddresses()) {
      throw ApiException.invalid(RowErrors.addressTaken(fixed, holder));
    }
  }

  private boolean claimsAddresses() {
    if (claimsAddresses == null) {
      claimsAddresses = level.getAsInt() >= Level.V8.number();
    }
    return claimsAddresses;
  }

  /** The cluster's word on a subscriber holds until a row has written that subscriber. */
  private long holderOf(long msisdn, @Nullable String inCluster) {
    long holder = holders.get(msisdn);
    return holder != Digits.NONE || inCluster == null || written.containsKey(Digits.pack(inCluster))
        ? holder
        : Digits.pack(inCluster);
  }

  private static long hashOfKeys(Subscriber subscriber) {
    return UUID.nameUUIDFromBytes(subscriber.keys()).getLeastSignificantBits();
  }
}
