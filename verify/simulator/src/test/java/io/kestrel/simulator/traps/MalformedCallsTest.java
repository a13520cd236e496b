package io.kestrel.simulator.traps;

import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.NodeClient;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CallBounds;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Surcharge;
import io.kestrel.protocol.ToNode;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Shape;
import io.kestrel.simulator.world.World;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;

/** Calls that a faulty agent might make. Any exception in a node fails a simulation. */
class MalformedCallsTest {
  private static final long IMSI = Digits.pack("001010000000001");
  private static final long NUMBER = Digits.pack("4477");
  private static final Host MME = new Host("mme.example", "example");
  private static final int SEEDS = 24;
  private static final int CALLS = 400;

  private World world;
  private Cluster cluster;

  /** The transport closes a trunk for this exception, and stops the process for any other. */
  @Test
  void tooManyVectorsMakeACallMalformed() {
    start(1);
    var air = new Request.Authenticate(IMSI, 1, 1, 11, 0, new byte[0]);
    assertThat(ask(air)).isEqualTo(Refusal.OUT_OF_BOUNDS.answer());

    // An agent that is not sound sends it past its own check.
    Method send =
        ReflectionSupport.findMethod(NodeClient.class, "broadcast", ToNode.class).orElseThrow();
    cluster
        .firstAgent(0)
        .administer(
            (client, _) -> ReflectionSupport.invokeMethod(send, client, new ToNode.Call(1, 0, air)),
            _ -> {});
    assertThatThrownBy(() -> world.run(500 * MS))
        .satisfies(e ->
            assertThat(e.getCause() == null ? e : e.getCause())
                .isInstanceOf(MalformedException.class));
  }

  @Test
  void noCallWithinTheBoundsStopsANode() {
    for (int seed = 1; seed <= SEEDS; seed++) {
      start(seed);
      var random = new Random(seed);
      for (int i = 0; i < CALLS; i++) {
        List<Request> sound = soundCalls(random.nextLong());
        Request call = sound.get(random.nextInt(sound.size()));
        Request sent = random.nextInt(3) == 0 ? call : damaged(call, random);
        if (sent != null) {
          try {
            ask(sent);
          } catch (RuntimeException e) {
            throw new AssertionError("seed " + seed + ", at " + sent, e);
          }
        }
      }
      assertThat(cluster.nodes()).allMatch(node -> node.isUp());
    }
  }

  private void start(int seed) {
    world = new World(seed, null);
    cluster = new Cluster(world, new Shape(1, 1, 1, 1, MS, MS, Tuning.DEFAULT, 1 << 16, 1 << 20));
    cluster.hosts().forEach(host -> host.start());
    assertThat(world.runUntil(cluster::isServing, 30_000 * MS)).isTrue();
    world.run(500 * MS);
    assertThat(ask(put())).isInstanceOf(Answer.Stored.class);
  }

  private List<Request> soundCalls(long requestKey) {
    var ulr = new Request.UpdateLocation(IMSI, MME.asMme(NUMBER), requestKey, 1, false, 0, 0);
    var centre = MME.asCentre(NUMBER);
    var rdr =
        new PeerReport.ReportDelivery(
            IMSI, NUMBER, centre, PeerReport.DeliveryCause.ABSENT, false, 1);
    return List.of(
        new Request.Authenticate(IMSI, MME.key(), 1, 5, 5, new byte[30]),
        ulr,
        new Request.HeldUp(1000 * MS, ulr),
        new Request.EnforceBar(IMSI, MME.key()),
        new Request.RouteSms(IMSI, NUMBER, List.of(centre), false),
        new Request.FindNumber(NUMBER, true),
        new Request.Retransmitted(rdr),
        rdr,
        new PeerReport.Purge(IMSI, MME.key(), 60 * MS),
        new Request.Retransmitted(new PeerReport.Purge(IMSI, MME.key()), 1000 * MS),
        new Request.Retransmitted(rdr, 1000 * MS),
        new PeerReport.Notify(IMSI, MME.key(), true, true, false, "internet", 1),
        put(),
        new Provision.Delete(IMSI, version()),
        new Provision.ClaimNumber(NUMBER, IMSI, 0),
        new Provision.Disown(IMSI, NUMBER + 1),
        new Provision.PutProfile(0, Profile.DEFAULT),
        new Provision.DeleteProfile(0, "default"),
        new Provision.Scan(0, 0, 10, true, true),
        new Maintenance.Drain(0, 1, false),
        new Maintenance.Waive(1, 1),
        new Maintenance.Forget(0, MME.key()),
        new Maintenance.Cancel(IMSI),
        new Maintenance.Suspect(0, List.of(MME)),
        new Maintenance.RaiseSurcharge(0, new Surcharge(1, 2), true));
  }

  private Request put() {
    var addresses = List.of(new StaticAddress("internet", "10.0.0.1"));
    return new Provision.Put(
        new Subscriber(IMSI, NUMBER, new byte[32], 0, 1, "default", false, addresses), version());
  }

  private int version() {
    return switch (ask(new Provision.Get(IMSI, true))) {
      case Answer.Found found -> found.state().version();
      case Answer.Missing missing -> missing.version();
      default -> 0;
    };
  }

  /** The call with some bytes overwritten, or null if a node would not take that. */
  private static @Nullable Request damaged(Request call, Random random) {
    byte[] bytes = Encoder.bytesOf(call);
    int from = random.nextInt(bytes.length);
    int[] values = {0, 0x7f, 0x80, 0xff, random.nextInt(16), random.nextInt(256)};
    int to = Math.min(bytes.length, from + (1 << random.nextInt(4)));
    Arrays.fill(bytes, from, to, (byte) values[random.nextInt(values.length)]);
    try {
      Request read = Request.decode(new Decoder(bytes));
      CallBounds.check(read);
      return read;
    } catch (MalformedException _) {
      return null;
    }
  }

  private Answer ask(Request request) {
    List<Answer> answers = new ArrayList<>();
    var shard = cluster.topology().placement(0).getFirst();
    cluster
        .firstAgent(0)
        .administer((client, done) -> client.callShard(shard, request, done), answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 10_000 * MS)).isTrue();
    return answers.getFirst();
  }
}
