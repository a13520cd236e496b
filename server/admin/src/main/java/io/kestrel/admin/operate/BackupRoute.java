package io.kestrel.admin.operate;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.javalin.http.Context;
import io.kestrel.admin.access.QueryParameters;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Permit;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.admin.cluster.Rounds;
import io.kestrel.admin.cluster.SqnMark;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.backup.BackupWriter;
import io.kestrel.backup.Baselines;
import io.kestrel.client.HalfSwaps;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Subscriber;
import java.io.IOException;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Streams a backup while the cluster serves. It is encrypted to the key in the agent's
 * configuration, never to one from the request, so that no token is enough to read a SIM's keys.
 */
public final class BackupRoute {
  private static final String AGE = "ageSeconds";
  private static final int UNSTATED = -1;

  private final Cluster cluster;
  private final Supplier<Optional<PublicKey>> publicKey;
  private final Semaphore running = new Semaphore(1);

  public BackupRoute(Cluster cluster, Supplier<Optional<PublicKey>> publicKey) {
    this.cluster = cluster;
    this.publicKey = publicKey;
  }

  public void post(Context http) throws IOException {
    PublicKey key = readKey(publicKey);
    if (!running.tryAcquire()) {
      throw new ApiException(ApiException.UNAVAILABLE, "this agent is already making a backup");
    }
    try {
      boolean local = QueryParameters.isTrue(http, "local");
      if (!local && http.queryParam(AGE) != null) {
        throw ApiException.invalid(AGE + " needs local=true");
      }
      Cluster source = local ? cluster.ownCopy() : cluster;
      // A restore jumps over what may have been issued since this time.
      Instant began = Instant.now();
      if (local) {
        long ageSeconds = ageOf(source, QueryParameters.number(http, AGE, UNSTATED));
        http.header(AdminClient.COPY_AGE, Long.toString(ageSeconds));
        began = began.minusSeconds(ageSeconds);
      }
      var known = new KnownLedgers(cluster);
      List<Integer> ledgers = local ? known.withIfPossible(http) : known.with(http);
      KnownLedgers.tell(http, ledgers);
      SqnMark mark = source.sqnMark();
      Level level = cluster.level();
      Level read = levelReadBy(http);
      var backup =
          new BackupWriter(
              http.contentType("application/octet-stream").res().getOutputStream(),
              key,
              began,
              level,
              level.atLeast(read) ? read : level);
      Optional<Rounds> rounds = roundsFromNow(local);
      backup.writeBaselines(
          rounds
              .map(Rounds::baselines)
              .orElseGet(() -> Baselines.ofSurcharges(new SurchargeRoutes(source).each())));
      var scan =
          new BackupScan(
              source::askAll,
              page -> {
                Permit.of(http).require();
                return source.askInTurn(page);
              },
              source.topology().partitions(),
              backup,
              mark::putOn);
      var halves = new HalfSwaps(local ? TornSwapsRoute.stepsIn(source) : List.of());
      scan.copy(halves);
      for (Subscriber old :
          halves.reopened(imsi -> readLocally(source, imsi), BackupRoute::randomKeys)) {
        backup.rewriteSubscribers(List.of(mark.putOn(old)), List.of());
      }
      if (rounds.isPresent()) {
        scan.copyAgain(rounds.get());
      }
      Set<Host> owed = scan.finish();
      backup.writeMmes(
          Stream.concat(new CancelRoutes(source).knownMmes().stream(), owed.stream())
              .distinct()
              .toList());
      backup.writeSurcharge(new SurchargeRoutes(source).highest());
      backup.writeLedgers(ledgers);
      if (!local) {
        backup.writeCluster(SqnMark.idOf(cluster));
      }
      backup.finish();
    } catch (ApiException e) {
      if (!http.res().isCommitted()) {
        http.res().resetBuffer(); // The error must not follow the file's header.
      }
      throw e;
    } finally {
      running.release();
    }
  }

  /** An earlier release's follower ends at a later header than its own. */
  private static Level levelReadBy(Context http) {
    if (http.header(AdminClient.READS_FORMAT_7) != null) {
      return Level.V10;
    }
    if (http.header(AdminClient.READS_FORMAT_6) != null) {
      return Level.V9;
    }
    return http.header(AdminClient.READS_FORMAT_5) != null ? Level.V8 : Level.V7;
  }

  private static Answer readLocally(Cluster copy, long imsi) {
    Answer answer = copy.askAll(List.of(new Provision.Get(imsi, false))).getFirst();
    return answer instanceof Answer.Missing ? answer : Refusals.expect(answer, Answer.Found.class);
  }

  private static byte[] randomKeys() {
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    new SecureRandom().nextBytes(keys);
    return keys;
  }

  /** No swap runs before level 7, or at a site that is alone. */
  private Optional<Rounds> roundsFromNow(boolean local) {
    if (!cluster.level().atLeast(Level.V7)) {
      return Optional.empty();
    }
    try {
      Rounds rounds = Rounds.from(cluster, null);
      rounds.next();
      return Optional.of(rounds);
    } catch (ApiException e) {
      if (local && e.status() == ApiException.UNAVAILABLE) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** How long the other sites may have gone on without this one, rounded up. */
  private static long ageOf(Cluster copy, int statedSeconds) {
    String site = copy.siteNames().get(copy.site());
    long ageSeconds = statedSeconds;
    for (Answer answer : copy.askEveryPartition(Maintenance.GetSurcharge::new)) {
      if (!(answer instanceof Answer.Surcharged(_, long stalenessNanos, _))) {
        throw new ApiException(
            ApiException.UNAVAILABLE,
            "site %s cannot read all of its copy: a node is down, recovering, or of release 0.7.0. See 'hss status'"
                .formatted(site));
      }
      if (stalenessNanos != Answer.Surcharged.NEVER_CURRENT) {
        ageSeconds = Math.max(ageSeconds, NANOSECONDS.toSeconds(stalenessNanos) + 1);
      } else if (statedSeconds == UNSTATED) {
        throw new ApiException(
            ApiException.CONFLICT,
            ("a node of site %s has restarted since it last heard another site, so the age of its copy is unknown, and a restore could repeat SQNs."
                    + " Give the time since the site was cut off, or more, as in --age 36h (ageSeconds)")
                .formatted(site));
      }
    }
    return ageSeconds;
  }

  static PublicKey readKey(Supplier<Optional<PublicKey>> publicKey) {
    return publicKey
        .get()
        .orElseThrow(() ->
            new ApiException(
                ApiException.CONFLICT,
                "the agent has no usable backup key: set 'backupKey' in this agent's configuration"));
  }
}
