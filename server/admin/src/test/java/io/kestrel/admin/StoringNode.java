package io.kestrel.admin;

import io.kestrel.client.NodeClient;
import io.kestrel.protocol.Activity;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.Topology;
import io.kestrel.protocol.WriteDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** A played node that keeps subscribers, and each partition's profiles. */
final class StoringNode extends PlayedNode {
  final Map<Long, Subscriber> subscribers = new ConcurrentHashMap<>();
  final List<Map<String, Profile>> profiles;

  /** Each partition's. */
  final List<Set<String>> closed;

  /** Runs before each change but a claim. */
  volatile Runnable beforeChange = () -> {};

  /** What the nearest copy still has of these IMSIs. */
  private final Map<Long, Answer> staleCopies = new ConcurrentHashMap<>();

  private final Map<Long, Integer> versions = new ConcurrentHashMap<>();

  /** Each subscriber's last write: its place in the log, and its writer. */
  private final Map<Long, WriteDate> written = new ConcurrentHashMap<>();

  /** When each write was stored. */
  private final List<Long> log = new CopyOnWriteArrayList<>();

  private final Map<Long, Long> claimArrivals = new ConcurrentHashMap<>();
  private final Map<Long, Integer> overtakingAges = new ConcurrentHashMap<>();
  private final Topology topology;

  StoringNode(NodeClient client) {
    super(client);
    topology = client.topology();
    closed =
        Stream.<Set<String>>generate(ConcurrentHashMap::newKeySet)
            .limit(topology.partitions())
            .toList();
    profiles =
        Stream.<Map<String, Profile>>generate(
                () -> new ConcurrentHashMap<>(Map.of("default", Profile.DEFAULT)))
            .limit(topology.partitions())
            .toList();
  }

  void freezeNearestCopy(long imsi) {
    staleCopies.put(imsi, get(imsi));
  }

  /** Writes a record on whatever version it has. */
  Answer.Stored store(Subscriber subscriber) {
    return store(subscriber, WriteDate.NOBODY);
  }

  /** The same for a request that overtakes each write which says that it is this old, or older. */
  void storeForALaterRequest(Subscriber subscriber, int ageMillis) {
    overtakingAges.put(subscriber.imsi(), ageMillis);
    store(subscriber);
  }

  private Answer.Stored store(Subscriber subscriber, int writer) {
    log.add(System.nanoTime());
    written.put(subscriber.imsi(), new WriteDate(log.size(), writer));
    boolean created = subscribers.put(subscriber.imsi(), subscriber) == null;
    return new Answer.Stored(versions.merge(subscriber.imsi(), 1, Integer::sum), created);
  }

  @Override
  Answer serve(Request request) {
    if (request instanceof Request.Change && !(request instanceof Provision.ClaimNumber)) {
      beforeChange.run();
    }
    return switch (request) {
      case Provision.Get get ->
          get.fresh() ? get(get.imsi()) : staleCopies.getOrDefault(get.imsi(), get(get.imsi()));
      case Provision.Put put -> put(put);
      case Provision.Swap _ -> Refusal.CONFLICT.answer(); // Its test ends the swap.
      case Provision.ClaimNumber claim when !claim.turn().isNone() -> {
        claimArrivals.merge(claim.key(), claim.turn().stamp(), Math::max);
        yield super.serve(claim);
      }
      case Provision.DateWrite(_, _, long claim, long stamp)
          when claimArrivals.getOrDefault(claim, 0L) > stamp ->
          Refusal.STRAGGLER.answer();
      case Provision.DateWrite date ->
          new Answer.Dated(
              log.stream().filter(nanos -> askedNanos - nanos > date.ageNanos()).count());
      case Provision.Delete delete when isOvertaken(delete.imsi(), delete.date()) ->
          Refusal.STRAGGLER.answer();
      case Provision.Delete delete ->
          subscribers.remove(delete.imsi()) == null ? Refusal.USER_UNKNOWN.answer() : Answer.DONE;
      case Provision.Disown(long imsi, long msisdn) ->
          subscribers.containsKey(imsi) && subscribers.get(imsi).msisdn() == msisdn
              ? Refusal.CONFLICT.answer()
              : Answer.DONE;
      case Provision.GetItems(int partition, _, _) ->
          new Answer.Items(
              List.copyOf(profiles.get(partition).values()),
              profiles.get(partition).keySet().stream()
                  .filter(name -> isInUse(partition, name))
                  .map(Item.Kind.PROFILE::named)
                  .toList(),
              closed.get(partition).stream().map(Item.Kind.PROFILE::named).toList());
      case Provision.PutProfile(int partition, List<Item> items) -> {
        var wanted = (Profile) items.getFirst();
        profiles.get(partition).put(wanted.name(), wanted);
        closed.get(partition).remove(wanted.name());
        yield Answer.DONE;
      }
      case Provision.DeleteProfile(int partition, Item.Ref(_, String name), boolean onlyCloses) -> {
        if (isInUse(partition, name)) {
          yield Refusal.CONFLICT.answer();
        }
        if (onlyCloses) {
          closed.get(partition).add(name);
        } else {
          closed.get(partition).remove(name);
          profiles.get(partition).remove(name);
        }
        yield Answer.DONE;
      }
      case Maintenance.Cancel _ -> new Answer.Mmes(List.of());
      default -> super.serve(request);
    };
  }

  private Answer get(long imsi) {
    Subscriber stored = subscribers.get(imsi);
    return stored == null
        ? new Answer.Missing(0)
        : new Answer.Found(
            new SubscriberState(
                stored,
                versions.get(imsi),
                List.of(),
                0,
                false,
                1,
                List.of(),
                List.of(),
                Activity.NONE));
  }

  private Answer put(Provision.Put put) {
    Subscriber wanted = put.subscriber();
    if (put.expectedVersion() != versions.getOrDefault(wanted.imsi(), 0)) {
      return Refusal.CONFLICT.answer();
    }
    if (isOvertaken(wanted.imsi(), put.date())) {
      return Refusal.STRAGGLER.answer();
    }
    int partition = topology.partitionOf(wanted.imsi());
    if (!profiles.get(partition).containsKey(wanted.profile())
        || closed.get(partition).contains(wanted.profile())) {
      return Refusal.UNKNOWN_PROFILE.answer();
    }
    Answer stored = store(wanted, put.date().writer());
    return script.isEmpty() ? stored : script.remove();
  }

  private boolean isOvertaken(long imsi, WriteDate date) {
    if (overtakingAges.containsKey(imsi)) {
      return date.turn().isStamped() && date.turn().ageMillis() >= overtakingAges.get(imsi);
    }
    WriteDate last = written.get(imsi);
    return last != null
        && last.index() > date.index()
        && (date.writer() == WriteDate.NOBODY || date.writer() != last.writer());
  }

  private boolean isInUse(int partition, String name) {
    return subscribers.values().stream()
        .anyMatch(
            one -> topology.partitionOf(one.imsi()) == partition && one.profile().equals(name));
  }
}
