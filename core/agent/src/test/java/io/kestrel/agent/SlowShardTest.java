package io.kestrel.agent;

import static io.kestrel.agent.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.aka.Vector;
import io.kestrel.client.Window;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import io.kestrel.protocol.Topology;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/**
 * Two model shards with a partition each. The first serves 20 calls a millisecond. One MME asks for
 * subscribers of both, and the answers are counted by shard.
 */
class SlowShardTest {
  private static final int CALLS_A_MS = 20;
  private static final Answer VECTOR =
      new Answer.Vectors(Rig.vectors(1), 0, Vector.BYTES, 0, 0, 0, 1);
  private static final Topology TOPOLOGY =
      new Topology(2, List.of(new Topology.Node(0, 1, 2, false)));

  private final Rig rig =
      new Rig(AgentSettings.of(Rig.HSS, Rig.REALM, List.of(Rig.ANYONE)), TOPOLOGY, true);
  private final Second second = new Second();
  private final TestPeer mme = rig.open("mme1");
  private final Map<Integer, Integer> shardsByHopByHopId = new HashMap<>();
  private final Map<String, Integer> tally = new HashMap<>();
  private long nextImsi;

  @Test
  void aShardThatMostlyStandsStillHoldsUpNoOther() {
    run(4000, 16, millis -> millis % 170 < 150 ? 0 : CALLS_A_MS);
    assertThat(count("0 AIR refused") + count("0 ULR refused")).isZero();
    assertThat(count("0 AIR")).isGreaterThan(4000 * 16 - 100);
    assertThat(count("1 AIR refused")).isPositive();
  }

  @Test
  void aSlowShardIsKeptBusyAndGetsItsUpdatesFirst() {
    run(4000, 16, _ -> 4);
    assertThat(count("0 AIR refused") + count("1 ULR refused")).isZero();
    assertThat(count("1 AIR") + count("1 ULR")).isGreaterThan(4000 * 4 * 95 / 100);
    assertThat(second.calls).as("its queue").hasSizeLessThan(4 * 150);
  }

  @Test
  void aStallThatItCanWorkOffCostsNoRequest() {
    run(3000, 10, millis -> millis >= 500 && millis < 1200 ? 1 : CALLS_A_MS);
    assertThat(tally).containsOnlyKeys("0 AIR", "0 ULR", "1 AIR", "1 ULR");
    assertThat(shardsByHopByHopId).as("unanswered").hasSizeLessThan(100);
  }

  @Test
  void aStopAnswersEveryRequestThatWaits() {
    for (int i = 0; i < 1000; i++) {
      ask(0, false);
    }
    run(100, 40, _ -> 0);
    rig.agent.stop(() -> {});
    run(3500, 0, _ -> 0);
    assertThat(mme.closed).isTrue();
    assertThat(mme.isReadInFull).isTrue();
    assertThat(shardsByHopByHopId.size()).as("unanswered").isZero();
  }

  /** In each millisecond, each shard is sent so many AIRs, and a ULR if there are any. */
  private void run(int millis, int airs, IntUnaryOperator callsOfSecond) {
    for (int now = 0; now < millis; now++) {
      for (int shard = 0; shard < 2 && airs > 0; shard++) {
        for (int i = 0; i <= airs; i++) {
          ask(shard, i == airs);
        }
      }
      rig.tell(second, new ToAgent.Heartbeat(rig.nowNanos, true));
      rig.advance(MS);
      serve(rig, rig.calls, CALLS_A_MS);
      serve(second, second.calls, callsOfSecond.applyAsInt(now));
      read();
    }
  }

  private void ask(int shard, boolean ulr) {
    String imsi;
    do {
      imsi = "00101" + (1_000_000_000 + nextImsi++);
    } while (TOPOLOGY.partitionOf(Digits.pack(imsi)) != shard);
    var request = ulr ? mme.ulr(imsi) : mme.air(imsi);
    shardsByHopByHopId.put(new Message().wrap(request.end().toBytes(), 0).hopByHopId(), shard);
    mme.write(request);
  }

  private void serve(Link shard, ArrayDeque<ToNode.Call> calls, int most) {
    for (int left = most; left > 0 && !calls.isEmpty(); ) {
      ToNode.Call call = calls.remove();
      boolean probe = call.request().equals(Window.PROBE);
      Answer answer = call.request() instanceof Request.Authenticate ? VECTOR : Rig.registered();
      rig.tell(shard, new ToAgent.Reply(call.id(), probe ? Refusal.USER_UNKNOWN.answer() : answer));
      left -= probe ? 0 : 1;
    }
  }

  private void read() {
    while (!mme.inbox.isEmpty()) {
      Message message = mme.read();
      if (message.isRequest()) {
        mme.write(mme.answer(message, Result.SUCCESS));
      } else {
        String kind = message.command() == Command.UPDATE_LOCATION ? " ULR" : " AIR";
        String outcome = Result.of(message).isSuccess() ? "" : " refused";
        tally.merge(
            shardsByHopByHopId.remove(message.hopByHopId()) + kind + outcome, 1, Integer::sum);
      }
    }
  }

  private int count(String outcome) {
    return tally.getOrDefault(outcome, 0);
  }

  private final class Second implements Link {
    final ArrayDeque<ToNode.Call> calls = new ArrayDeque<>();

    Second() {
      rig.agent.onOpen(this);
      rig.tell(this, new ToAgent.Heartbeat(rig.nowNanos, true));
      rig.tell(this, new ToAgent.Hosting(1, 1, Readiness.SERVING));
    }

    @Override
    public Endpoint peer() {
      return new Endpoint(Endpoint.Role.NODE, 0, 1, 1);
    }

    @Override
    public void send(Encodable message) {
      byte[] bytes = Encoder.bytesOf(message);
      boolean announcesLevel = bytes[0] == -1;
      if (!announcesLevel && ToNode.decode(new Decoder(bytes)) instanceof ToNode.Call call) {
        calls.add(call);
      }
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void close() {}
  }
}
