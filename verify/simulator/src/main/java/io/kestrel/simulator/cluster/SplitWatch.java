package io.kestrel.simulator.cluster;

import io.kestrel.check.TestSubscribers;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Invariant;
import io.kestrel.node.link.ToShard;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CallHead;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import io.kestrel.simulator.world.SimProcess;
import io.kestrel.simulator.world.Suspensions;
import io.kestrel.simulator.world.World;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongToIntFunction;

/**
 * Promise 4, on one link from a shard to an agent: a replica that runs and hears no other site
 * sends no AIR away. That holds for a stand-in too, and whatever has become of the rest of its
 * site, where the checker demands nothing. Only one that may have missed a write, and can have been
 * told so, is excused.
 *
 * <p>A replica that has served is bound once the run has cut it off, and any replica once it says
 * that it is cut off. Its announcements can add to the demand, and never excuse by themselves.
 */
final class SplitWatch {
  /** Nobody deletes these, so every replica knows them. */
  private static final int FIRST_SUBSCRIBER = 2;

  private static final int LAST_SUBSCRIBER = 15;

  /**
   * After a pause or a long absence a node waits this long for its links, in case keys have
   * changed.
   */
  private static final long AFTER_PAUSE_NANOS =
      Timings.DEFAULT.relinkNanos() + Timings.DEFAULT.keyLeaseNanos();

  /** By then, whatever crossed before a cut has been acted on. */
  private static final long SETTLED_NANOS = 1000 * World.MS;

  private record Call(int partition, long nanos, boolean needsVectors) {}

  private final Mesh mesh;
  private final SimProcess node;
  private final Endpoint shard;
  private final LongToIntFunction partitionOf;
  private final AnnouncedKeys keys;
  private final Map<Integer, Long> aloneSinceNanos = new HashMap<>();

  /** The partitions whose replicas have served, and have not given up since. */
  private final BitSet serving = new BitSet();

  private final Map<Long, Call> calls = new HashMap<>();

  SplitWatch(Mesh mesh, SimProcess node, Endpoint shard, LongToIntFunction partitionOf) {
    this.partitionOf = partitionOf;
    this.mesh = mesh;
    this.node = node;
    this.shard = shard;
    keys = mesh.keys();
  }

  void onReceived(byte[] message) {
    if (message[0] != CallHead.TAG
        || !(ToNode.decode(new Decoder(message))
            instanceof ToNode.Call(long id, long _, Request request))) {
      return;
    }
    long nanos = mesh.world().nowNanos();
    if (request instanceof Request.Keyed write
        && (write instanceof Provision.Put || write instanceof Provision.Delete)) {
      mesh.served().onWrite(partitionOf.applyAsInt(write.key()), nanos);
    } else if (request instanceof Request.RouteSms srr) {
      calls.put(id, new Call(partitionOf.applyAsInt(srr.key()), nanos, false));
    } else if (request instanceof Request.Authenticate air) {
      boolean isKnown =
          air.imsi() >= TestSubscribers.packedImsi(FIRST_SUBSCRIBER)
              && air.imsi() <= TestSubscribers.packedImsi(LAST_SUBSCRIBER);
      int partition = partitionOf.applyAsInt(air.key());
      calls.put(id, new Call(partition, nanos, isKnown));
      node.absences().onAir(partition, mesh.hasASlowLink(node));
    }
  }

  void onSent(Encodable message) {
    if (message instanceof ToAgent.Hosting hosting) {
      keys.note(shard, hosting.partition(), hosting.keysIndex());
      if (hosting.readiness() == Readiness.GONE || hosting.readiness() == Readiness.RECOVERING) {
        onGivingUp(hosting.partition(), mesh.world().nowNanos()); // It will get no more AIRs.
        serving.clear(hosting.partition());
      } else if (hosting.readiness() == Readiness.SERVING) {
        serving.set(hosting.partition());
      }
      noteLapse(hosting);
      // A stop hides whether a replica that was behind still is.
      boolean stops = hosting.readiness() == Readiness.GONE && !hosting.extent().isNone();
      if (hosting.readiness() != Readiness.GONE) {
        node.absences().setWithdrawn(false);
      }
      node.absences().setAlone(hosting.partition(), hosting.cutOff());
      if (!stops) {
        boolean lags =
            hosting.readiness() == Readiness.ISOLATED || keys.lacksAny(shard, hosting.partition());
        node.absences().setBehind(hosting.partition(), lags && !hosting.cutOff());
      }
      if (hosting.cutOff() && hosting.readiness() == Readiness.ISOLATED) {
        aloneSinceNanos.putIfAbsent(hosting.partition(), mesh.world().nowNanos());
      } else {
        aloneSinceNanos.remove(hosting.partition());
      }
    } else if (message instanceof ToShard.Hosting hosting) {
      keys.note(shard, hosting.partition(), hosting.keysIndex());
    } else if (message instanceof ToShard.Withdrawn) {
      node.absences().setWithdrawn(true);
    } else if (message instanceof ToAgent.Reply(long id, Answer answer, _)) {
      Call call = calls.remove(id);
      if (call != null) {
        onAnswered(call, answer);
      }
    }
  }

  private void noteLapse(ToAgent.Hosting hosting) {
    Suspensions suspensions = node.absences().suspensions();
    if (hosting.readiness() == Readiness.SERVING || hosting.extent().isNone()) {
      suspensions.forget(hosting.partition());
      return;
    }
    long suspendNanos = mesh.shape().tuning().suspendNanos();
    suspensions.onNotServing(
        hosting.partition(),
        mesh.world().nowNanos(),
        suspendNanos,
        !hosting.cutOff(),
        node.isStopping()
            || mesh.hasACutLink(node)
            || node.absences().lastAbsenceNanos() > suspendNanos);
  }

  private void onAnswered(Call call, Answer answer) {
    if (answer instanceof Answer.SmsRoute) {
      mesh.served().onCurrent(shard, call.partition, call.nanos);
    } else if (answer instanceof Answer.Vectors vectors && vectors.site() == shard.site()) {
      node.absences().onVectors(call.partition);
      serving.set(call.partition);
    } else if (call.needsVectors && Refusal.NOT_HERE.matches(answer)) {
      onSentAway(call);
    }
  }

  private boolean isExcused(int partition) {
    return !hasHadTimeToAsk()
        || mesh.bugs().mayHaveHalted(shard.site(), key -> partitionOf.applyAsInt(key) == partition)
        || mayFearAStandIn(partition)
        || (mesh.served().mayHaveMissedAWrite(shard, partition)
            && (keys.lacksASiblings(shard, partition)
                || (keys.lacksAny(shard, partition) && mayReachANode())));
  }

  /** A node without the partition can tell a replica of later keys, and yet leave it cut off. */
  private boolean mayReachANode() {
    return mesh.mayHearAnotherSite(node, SETTLED_NANOS) || !isSettledAt(mesh.world().nowNanos());
  }

  private boolean isSettledAt(long nanos) {
    return nanos - mesh.network().changedNanos() > SETTLED_NANOS;
  }

  /** After a reboot, a trusted disk gives vectors alone only while all its siblings answer. */
  private boolean mayFearAStandIn(int partition) {
    return mesh.shape().tuning().trustsDisks()
        && !mesh.served().wasCurrentSince(shard, partition, node.absences().bootedNanos())
        && mesh.mayMissASibling(node);
  }

  private void onGivingUp(int partition, long nanos) {
    Invariant.check(
        !serving.get(partition)
            || !isSettledAt(nanos)
            || node.isStopping()
            || !mesh.isCutOff(node)
            || isExcused(partition),
        "SPLIT a replica that is cut off goes on authenticating");
  }

  /** A call from before the cut may be given back. The agent asks again, and that call counts. */
  private void onSentAway(Call call) {
    int partition = call.partition;
    onGivingUp(partition, call.nanos);
    Long sinceNanos = aloneSinceNanos.get(partition);
    if (sinceNanos != null && call.nanos >= sinceNanos && !isExcused(partition)) {
      // A replica announces a change at its next tick.
      node.after(
          5 * Timings.TICK_NANOS,
          () ->
              Invariant.check(
                  !sinceNanos.equals(aloneSinceNanos.get(partition)) || !hasHadTimeToAsk(),
                  "SPLIT a replica that is cut off authenticates"));
    }
  }

  private boolean hasHadTimeToAsk() {
    return node.hasRunSteadilyFor(AFTER_PAUSE_NANOS)
        && node.absences().ranSinceItsWaitNanos() > Timings.DEFAULT.keyLeaseNanos();
  }

  void onClosed() {
    aloneSinceNanos.clear();
  }
}
