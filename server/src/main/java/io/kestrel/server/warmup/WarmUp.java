package io.kestrel.server.warmup;

import io.kestrel.client.Directory;
import io.kestrel.client.NodeClient;
import io.kestrel.client.Provisioning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscriber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plays attaches against a scratch cluster. Agents send a node its whole share the moment that it
 * serves, and the interpreter cannot carry that.
 */
public final class WarmUp {
  private static final int SUBSCRIBERS = 2000;
  private static final int ATTACHES_A_TURN = 10;
  private static final long FIRST_IMSI = 1_001_010_000_000_000L;
  private static final long FIRST_MSISDN = 1_999_000_000_000L;
  private static final List<ServingNode> MMES =
      IntStream.range(0, 20)
          .mapToObj(i -> new ServingNode(new Host("mme" + i + ".invalid", "invalid"), FIRST_MSISDN))
          .toList();

  private final NodeClient client;
  private final Directory directory;
  private final RandomGenerator random;
  private int provisioned;
  private int completed;

  private WarmUp(NodeClient client, RandomGenerator random) {
    this.client = client;
    this.directory = new Directory(client);
    this.random = random;
  }

  /**
   * Returns how many subscribers were authenticated, registered and then found by number.
   *
   * @param scratch a folder in memory, which is deleted before and after
   */
  public static int run(Path scratch, RandomGenerator random, int attaches, BooleanSupplier timeUp)
      throws IOException {
    delete(scratch);
    try (var cluster = new ScratchCluster(scratch, random)) {
      WarmUp traffic = new WarmUp(cluster.client, random);
      for (int mme = 0; mme < MMES.size(); mme++) {
        cluster.client.reaches(mme + 1, MMES.get(mme).host().key());
      }
      while (traffic.completed < attaches && !timeUp.getAsBoolean()) {
        cluster.turn();
        for (int i = 0; i < ATTACHES_A_TURN && cluster.client.isReady(); i++) {
          traffic.step();
        }
      }
      return traffic.completed;
    } finally {
      delete(scratch);
    }
  }

  private void step() {
    if (provisioned < SUBSCRIBERS) {
      provision(provisioned++);
    } else {
      attach(random.nextInt(SUBSCRIBERS), random.nextInt(MMES.size()));
    }
  }

  private void provision(int index) {
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    random.nextBytes(keys);
    var subscriber =
        new Subscriber(
            FIRST_IMSI + index,
            FIRST_MSISDN + index,
            keys,
            0x8000,
            0,
            Profile.DEFAULT.name(),
            false,
            List.of());
    new Provisioning(client).putLikelyNew(subscriber, _ -> {});
  }

  private void attach(int index, int mmeIndex) {
    long imsi = FIRST_IMSI + index;
    ServingNode mme = MMES.get(mmeIndex);
    int vectors = 1 + random.nextInt(Request.Authenticate.MAX_VECTORS);
    var air = new Request.Authenticate(imsi, mme.host().key(), 0, vectors, 0, new byte[0]);
    var ulr =
        new Request.UpdateLocation(imsi, mme, random.nextLong(), mmeIndex + 1, false, 0, false);
    call(air, () -> call(ulr, () -> route(FIRST_MSISDN + index)));
  }

  private void route(long msisdn) {
    directory.withImsi(
        msisdn,
        client.nowNanos(),
        imsi -> new Request.RouteSms(imsi, msisdn, List.of(), false),
        answer -> completed += answer instanceof Answer.SmsRoute ? 1 : 0);
  }

  private void call(Request request, Runnable served) {
    client.call(
        request,
        client.nowNanos(),
        answer -> {
          if (!(answer instanceof Answer.Refused)) {
            served.run();
          }
        });
  }

  private static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (Stream<Path> paths = Files.walk(folder)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
