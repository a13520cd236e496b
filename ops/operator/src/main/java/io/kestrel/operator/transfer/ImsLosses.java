package io.kestrel.operator.transfer;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.backup.BackupReader;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Debt.Cause;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.ImsRegistration;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Plan;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.ShSubscription;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Uncancelled;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Finds what a restore to an earlier time undoes of that which the IMS last knew. */
final class ImsLosses {
  /** A subscriber as its S-CSCF had it at the backup's end. */
  private record Known(
      ImsRegistration registration, ImsService service, long keyHash, long msisdn) {}

  private final BackupFile backup;
  private final Function<Plan, Optional<ImsService>> services;
  private final Long2ObjectHashMap<Known> users = new Long2ObjectHashMap<>();
  private final Long2LongHashMap documentHashes = new Long2LongHashMap(0);
  private final LongHashSet registeredNumbers = new LongHashSet();
  private final OwedPnrs pnrs;
  private final NodeLosses nodes;

  ImsLosses(BackupFile backup, List<Item> lastItems, List<Uncancelled> lastDebts)
      throws IOException {
    this.backup = backup;
    pnrs = new OwedPnrs(lastDebts);
    nodes = new NodeLosses(Set.copyOf(lastItems).equals(Set.copyOf(backup.items())), lastDebts);
    services = servicesIn(backup.items());
    Function<Plan, Optional<ImsService>> lastServices = servicesIn(lastItems);
    Map<ImsRegistration, ImsRegistration> shared = new HashMap<>();
    backup.forEachLatest(entry -> {
      Subscriber row = entry.subscriber();
      pnrs.onLatest(row);
      nodes.onLatest(row, dataOf(row).nodes());
      users.remove(row.imsi());
      documentHashes.remove(row.imsi());
      ImsRegistration at = dataOf(row).registration();
      ImsService service =
          at == null
              ? null
              : lastServices.apply(row.plan()).or(() -> services.apply(row.plan())).orElse(null);
      if (at != null && service != null) {
        users.put(
            row.imsi(),
            new Known(
                shared.computeIfAbsent(at, _ -> at), service, Hashes.of(row.keys()), row.msisdn()));
      }
      if (!dataOf(row).documents().isEmpty()) {
        documentHashes.put(row.imsi(), documentHashOf(row));
      }
    });
    users.values().forEach(user -> registeredNumbers.add(user.msisdn));
  }

  /** With the S-CSCF and the other nodes that had it at the end, unless they must drop it. */
  Subscriber atLastScscf(Subscriber row) {
    if (!backup.isOfEarlierTime()) {
      return row;
    }
    Known last = users.get(row.imsi());
    ImsRegistration kept =
        last == null || reasonOfRtr(row, last) != null ? null : last.registration;
    ImsData data = dataOf(row).withRegistration(kept).withNodes(nodes.kept(row));
    return data.equals(dataOf(row)) ? row : row.withImsData(data);
  }

  /** The RTRs, PPRs and PNRs that writes of the same changes would have caused. */
  List<Uncancelled> debts() throws IOException {
    if (!backup.isOfEarlierTime()) {
      return pnrs.atTheEnd;
    }
    Map<Debt, List<Long>> owed = new HashMap<>();
    ObjLongConsumer<Debt> owe =
        (debt, imsi) -> owed.computeIfAbsent(debt, _ -> new LongArrayList()).add(imsi);
    Map<Long, Long> holders = new HashMap<>();
    LongHashSet numbers = pnrs.numbers();
    backup.forEach(
        "Compare",
        entry -> {
          Subscriber row = entry.subscriber();
          Stream.concat(debtsOf(entry), nodes.debtsOf(entry))
              .forEach(debt -> owe.accept(debt, row.imsi()));
          if (numbers.contains(row.msisdn())) {
            holders.put(row.msisdn(), row.imsi());
          }
        });
    pnrs.handTo(holders, owe);
    return owed.entrySet().stream().map(at -> new Uncancelled(at.getKey(), at.getValue())).toList();
  }

  private Stream<Debt> debtsOf(BackupReader.Entry restored) {
    Subscriber row = restored.subscriber();
    Known last = users.get(row.imsi());
    Debt ofScscf = last == null ? null : debtOfScscf(restored, last);
    boolean servedByAnotherSim =
        registeredNumbers.contains(row.msisdn()) && (last == null || last.msisdn != row.msisdn());
    boolean deregisters = servedByAnotherSim || (ofScscf != null && ofScscf.cause().isOfRtr());
    return Stream.concat(
        Stream.ofNullable(ofScscf),
        dataOf(row).subscriptions().stream()
            .filter(wish ->
                wish.data() == ShSubscription.Data.REPOSITORY_DATA
                    ? documentHashes.get(row.imsi()) != documentHashOf(row)
                    : deregisters)
            .map(wish -> Debt.ofPnr(wish, Debt.PRESENT_NUMBER)));
  }

  private @Nullable Debt debtOfScscf(BackupReader.Entry restored, Known last) {
    if (last.registration.state() == ImsRegistration.State.AUTHENTICATING) {
      return null;
    }
    Subscriber row = restored.subscriber();
    Host scscf = last.registration.scscf().host();
    Cause reason = restored.deleted() ? Cause.PERMANENT_TERMINATION : reasonOfRtr(row, last);
    if (reason != null) {
      return new Debt(scscf, reason, last.service.domains());
    }
    return services.apply(row.plan()).equals(Optional.of(last.service))
        ? null
        : new Debt(scscf, Cause.NEW_PROFILE);
  }

  private @Nullable Cause reasonOfRtr(Subscriber row, Known last) {
    ImsService service = services.apply(row.plan()).orElse(null);
    if (service == null || row.barred() || Hashes.of(row.keys()) != last.keyHash) {
      return Cause.PERMANENT_TERMINATION;
    }
    return row.msisdn() == last.msisdn && service.domains().equals(last.service.domains())
        ? null
        : Cause.SERVER_CHANGE;
  }

  /** A plan without APNs gives none. */
  private static Function<Plan, Optional<ImsService>> servicesIn(List<Item> items) {
    Map<Item.Ref, Item> catalogue =
        items.stream().collect(Collectors.toMap(Item::ref, item -> item));
    Map<Plan, Optional<ImsService>> found = new HashMap<>();
    return plan ->
        found.computeIfAbsent(
            plan,
            _ ->
                Optional.ofNullable(plan.resolve(catalogue::get))
                    .filter(profile -> !profile.apns().isEmpty())
                    .map(Profile::attributes)
                    .map(all ->
                        (ImsService) catalogue.get(Item.Kind.IMS.named(all.text(Attribute.IMS)))));
  }

  private static ImsData dataOf(Subscriber row) {
    return requireNonNullElse(row.imsData(), ImsData.NONE);
  }

  private static long documentHashOf(Subscriber row) {
    return Hashes.of(Encoder.bytesOf(out -> dataOf(row).documents().forEach(out::put))) | 1;
  }
}
