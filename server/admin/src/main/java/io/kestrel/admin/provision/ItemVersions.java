package io.kestrel.admin.provision;

import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.ApiException;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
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
  private static final long UNKNOWN = -1;

  /** A version's lowest bits say how many milliseconds its request had taken. */
  private static final long AGES = 1 << 20;

  private static final long MILLI = 1_000_000;

  private final Cluster cluster;
  private final Caller caller;
  private final long onArrival;

  /** Call it as the request arrives, before its body is read. */
  ItemVersions(Cluster cluster, Caller caller, Item.Ref ref) {
    this.cluster = cluster;
    this.caller = caller;
    onArrival =
        areKept(cluster)
                && cluster.runAll(List.of(cluster.call(find(ref)))).getFirst()
                    instanceof Answer.Claim claim
                && caller.ageNanos() <= patienceNanos()
            ? claim.imsi()
            : UNKNOWN;
  }

  static long read(Cluster cluster, Item.Ref ref) {
    return areKept(cluster) ? cluster.ask(find(ref), Answer.Claim.class).imsi() : NEVER_CHANGED;
  }

  /** Until an item's first change at level 8, it is the ETag of release 0.8.0. */
  static String etagOf(Item item, long version) {
    return HexFormat.of().toHexDigits(item.fingerprint() ^ version);
  }

  /** Throws if the caller may have given this request up, and then made the last change. */
  void yieldTo(long version) {
    if (version != onArrival
        && version != NEVER_CHANGED
        && caller.ageNanos() - version % AGES * MILLI > patienceNanos()) {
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
    long version =
        ThreadLocalRandom.current().nextLong(1, (1L << Digits.BITS) / AGES) * AGES
            + Math.min(caller.ageNanos() / MILLI, AGES - 1);
    Stream<Request> renewals =
        IntStream.range(0, finds.size())
            .mapToObj(at ->
                new Provision.ClaimNumber(finds.get(at).key(), version, claims.get(at).version()));
    if (claimsIn(lease.write(renewals)).stream().anyMatch(claim -> claim.imsi() != version)) {
      throw inDoubt();
    }
    return version;
  }

  /** No caller gives up sooner. It is 3 s by default. */
  private long patienceNanos() {
    return 2 * cluster.timings().callNanos();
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
