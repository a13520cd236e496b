package io.kestrel.simulator.cluster;

import io.kestrel.check.TestSubscribers;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Invariant;
import io.kestrel.node.link.ToShard;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import io.kestrel.simulator.world.SimProcess;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongToIntFunction;

/**
 * Promise 4, on one link from a shard to an agent: a replica that runs and hears no other site
 * sends no AIR away. That holds for a stand-in too, and whatever has become of the rest of its
 * site, where the checker demands nothing. Only one that lacks a sibling's change of keys is
 * excused.
 */
final class SplitWatch {
  private static final int CALL_TAG = 2;

  /** Nobody deletes these, so every replica knows them. */
  private static final int FIRST_SUBSCRIBER = 2;

  private static final int LAST_SUBSCRIBER = 15;

  /**
   * After a pause or a long absence a node waits this long for its links, in case keys have
   * changed.
   */
  private static final long AFTER_PAUSE_NANOS =
      Timings.DEFAULT.relinkNanos() + Timings.DEFAULT.keyLeaseNanos();

  private final SimProcess node;
  private final Endpoint shard;
  private final AnnouncedKeys keys;
  private final Map<Integer, Long> aloneSinceNanos = new HashMap<>();
  private final Map<Long, Integer> partitionsOfAirs = new HashMap<>();

  SplitWatch(SimProcess node, Endpoint shard, AnnouncedKeys keys) {
    this.shard = shard;
    this.keys = keys;
    this.node = node;
  }

  void onReceived(byte[] message, LongToIntFunction partitionOf) {
    if (!aloneSinceNanos.isEmpty()
        && message[0] == CALL_TAG
        && ToNode.decode(new Decoder(message))
            instanceof ToNode.Call(long id, long _, Request.Authenticate air)
        && air.imsi() >= TestSubscribers.packedImsi(FIRST_SUBSCRIBER)
        && air.imsi() <= TestSubscribers.packedImsi(LAST_SUBSCRIBER)) {
      partitionsOfAirs.put(id, partitionOf.applyAsInt(air.key()));
    }
  }

  void onSent(Encodable message) {
    if (message instanceof ToAgent.Hosting hosting) {
      keys.note(shard, hosting.partition(), hosting.keysIndex());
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
        aloneSinceNanos.putIfAbsent(hosting.partition(), node.clockNanos());
      } else {
        aloneSinceNanos.remove(hosting.partition());
      }
    } else if (message instanceof ToShard.Hosting hosting) {
      keys.note(shard, hosting.partition(), hosting.keysIndex());
    } else if (message instanceof ToShard.Withdrawn) {
      node.absences().setWithdrawn(true);
    } else if (message instanceof ToAgent.Reply(long id, Answer answer, _)) {
      Integer partition = partitionsOfAirs.remove(id);
      if (partition != null && Refusal.NOT_HERE.matches(answer)) {
        onSentAway(partition);
      }
    }
  }

  /** A replica announces a change at its next tick. */
  private void onSentAway(int partition) {
    Long sinceNanos = aloneSinceNanos.get(partition);
    if (sinceNanos != null && hasHadTimeToAsk() && !keys.lacksASiblings(shard, partition)) {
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
