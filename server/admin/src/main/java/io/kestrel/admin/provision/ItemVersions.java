package io.kestrel.admin.provision;

import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.ApiException;
import io.kestrel.client.Arrival;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Turn;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The versions of the catalogue's items, for one request that changes some. Each is a claim in the
 * number directory, so it outlives its item. It is random, so none comes back after a restore.
 *
 * <p>A change draws its version last. So one that broke off before it stored anything leaves its
 * ETag good for the repeat.
 */
final class ItemVersions {
  /** No item has this name. Its version changes with every other. */
  static final Item.Ref WHOLE = Item.Kind.PROFILE.named("");

  private static final long NEVER_CHANGED = Digits.NONE;

  private final Cluster cluster;
  private final Arrival arrival;

  private ItemVersions(Cluster cluster, Caller caller) {
    this.cluster = cluster;
    arrival = cluster.arrivalOf(caller);
  }

  /** Serves a request. Later ones wait for it, also while its body is parsed. */
  static void serve(Cluster cluster, Caller caller, Consumer<ItemVersions> request) {
    var versions = new ItemVersions(cluster, caller);
    cluster.holding(CatalogueLease.KEY, caller, () -> request.accept(versions));
  }

  static long read(Cluster cluster, Item.Ref ref) {
    return areKept(cluster) ? cluster.ask(find(ref), Answer.Claim.class).imsi() : NEVER_CHANGED;
  }

  /** Until an item's first change at level 8, it is the ETag of release 0.8.0. */
  static String etagOf(Item item, long version) {
    return HexFormat.of().toHexDigits(item.fingerprint() ^ version);
  }

  /** Holds the lease for the work, once the earlier requests have had it. */
  <T> T inTurn(Function<CatalogueLease, T> work) {
    cluster.runAll(
        List.of(done -> arrival.awaitAll(CatalogueLease.KEY, () -> done.accept(Answer.DONE))));
    return CatalogueLease.hold(cluster, arrival, work);
  }

  /** Throws if the caller may have given this request up, and then changed one of these items. */
  void yieldToLater(CatalogueLease lease, List<Item.Ref> refs) {
    if (areKept(cluster) && isOvertaken(lease, List.of(WHOLE)) && isOvertaken(lease, refs)) {
      throw new ApiException(
          ApiException.UNAVAILABLE,
          "not stored, since this request was held up, and a later one may have changed the catalogue: send it again if you still want it");
    }
  }

  /** Gives items that have just been written or deleted a new version, and returns it. */
  long renew(CatalogueLease lease, List<Item.Ref> refs) {
    if (!areKept(cluster)) {
      return NEVER_CHANGED;
    }
    List<Request.FindNumber> finds =
        Stream.concat(Stream.of(WHOLE), refs.stream()).map(ItemVersions::find).toList();
    List<Answer.Claim> claims = claimsIn(lease.write(finds.stream()));
    long version = ThreadLocalRandom.current().nextLong(1, 1L << Digits.BITS);
    Turn turn = CompletableFuture.supplyAsync(arrival::turn, cluster.reactor()).join();
    Stream<Request> renewals =
        IntStream.range(0, finds.size())
            .mapToObj(at ->
                new Provision.ClaimNumber(
                    finds.get(at).key(), version, claims.get(at).version(), turn));
    if (claimsIn(lease.write(renewals)).stream().anyMatch(claim -> claim.imsi() != version)) {
      throw inDoubt();
    }
    return version;
  }

  private boolean isOvertaken(CatalogueLease lease, List<Item.Ref> refs) {
    for (Answer answer : lease.repeatAll(refs.stream().map(this::date))) {
      if (Refusal.STRAGGLER.matches(answer)) {
        return true;
      }
      Refusals.expect(answer, Answer.Dated.class);
    }
    return false;
  }

  /** The age is that of each attempt, since too low a one would let it pass. */
  private Cluster.Operation date(Item.Ref ref) {
    long key = find(ref).key();
    int partition = cluster.topology().partitionOf(key);
    return done ->
        cluster
            .call(new Provision.DateWrite(partition, arrival.ageNanos(), key, arrival.stamp()))
            .start(done);
  }

  private static List<Answer.Claim> claimsIn(List<Answer> answers) {
    if (!answers.stream().allMatch(Answer.Claim.class::isInstance)) {
      throw inDoubt();
    }
    return answers.stream().map(Answer.Claim.class::cast).toList();
  }

  private static ApiException inDoubt() {
    return Refusals.explain(Refusal.FATE_UNKNOWN.answer());
  }

  private static boolean areKept(Cluster cluster) {
    return cluster.level().atLeast(Level.V8);
  }

  private static Request.FindNumber find(Item.Ref ref) {
    return new Request.FindNumber(Digits.keyOf(ref.kind().name() + " " + ref.name()), true);
  }
}
