package io.kestrel.experiments.ratis;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;

/** One site's client of one group. It checks that no query misses an acknowledged update. */
final class Caller {
  private static final int MMES = 200;

  private final int site;
  private final LeaderLink leader;
  private final AtomicLongArray acknowledged;

  /**
   * @param acknowledged for each of the group's subscribers, the log index of its last update
   */
  Caller(int site, int group, AtomicLongArray acknowledged) {
    this.site = site;
    this.acknowledged = acknowledged;
    leader = new LeaderLink(site, group);
  }

  long leaderFoundNanos() {
    return leader.foundNanos();
  }

  /** Sends one ULR for each due time, all in one log entry. */
  void update(long[] dueNanos, Tally tally) {
    int[] imsis = pick(dueNanos.length);
    Message request = request(imsis);
    leader
        .send(api -> api.send(request))
        .thenAccept(reply -> {
          for (int imsi : imsis) {
            acknowledged.accumulateAndGet(imsi, reply.getLogIndex(), Math::max);
          }
          record("ulr", reply, dueNanos, tally);
        });
  }

  /** Sends one SRR for each due time, all in one read. */
  void query(long[] dueNanos, Tally tally) {
    int[] imsis = pick(dueNanos.length);
    long[] least = Arrays.stream(imsis).mapToLong(acknowledged::get).toArray();
    Message request = request(imsis);
    leader
        .send(api -> api.sendReadOnlyUnordered(request))
        .thenAccept(reply -> {
          ByteBuffer answer = reply.getMessage().getContent().asReadOnlyByteBuffer().slice();
          for (int i = 0; i < least.length; i++) {
            if (answer.getLong(i * Registrations.PAIR_BYTES + Long.BYTES) < least[i]) {
              tally.staleAnswer();
            }
          }
          record("srr", reply, dueNanos, tally);
        });
  }

  private void record(String kind, RaftClientReply reply, long[] dueNanos, Tally tally) {
    if (reply.isSuccess()) {
      boolean atLeader = reply.getServerId().equals(Layout.peer(site));
      tally.answer(kind + (atLeader ? "-at-leader" : "-at-follower"), dueNanos, System.nanoTime());
    }
  }

  /** As uneven as the product's load: 1% are 10 times, and 0.01% 100 times, as busy as the rest. */
  private int[] pick(int count) {
    var random = ThreadLocalRandom.current();
    int[] imsis = new int[count];
    for (int i = 0; i < count; i++) {
      int tier = random.nextInt(100);
      imsis[i] = random.nextInt(acknowledged.length() / (tier == 0 ? 10_000 : tier < 10 ? 100 : 1));
    }
    return imsis;
  }

  private static Message request(int[] imsis) {
    ByteBuffer pairs = ByteBuffer.allocate(imsis.length * Registrations.PAIR_BYTES);
    for (int imsi : imsis) {
      pairs.putLong(imsi).putLong(1 + ThreadLocalRandom.current().nextInt(MMES));
    }
    return Registrations.message(pairs);
  }
}
