package io.kestrel.client;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Turn;
import io.kestrel.protocol.WriteDate;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Dates the writes of one request. Its caller may have given up unseen, as behind a proxy, and made
 * a later change. So a write yields to those that arrived after it, which its replica tells by its
 * {@link Turn}. It is used on the client's thread alone.
 */
public final class Writer {
  /** How long a single write waits for earlier ones, and tries again after a race. */
  public static final long PATIENCE_NANOS = 20_000_000_000L;

  final Arrival arrival;
  private final NodeClient client;
  private final int number;

  /** For each partition, the last entry that came before a load. */
  private final Map<Integer, Long> indexes = new HashMap<>();

  private Writer(Arrival arrival, int number) {
    client = arrival.client;
    this.arrival = arrival;
    this.number = number;
  }

  /** For one write, through all its attempts. */
  public static Writer single(Arrival arrival) {
    return new Writer(arrival, WriteDate.NOBODY);
  }

  /** For a bulk load, whose rows all arrive when it begins, and do not yield to each other. */
  public static Writer ofLoad(Arrival arrival, int random) {
    return new Writer(arrival, 1 + Math.floorMod(random, WriteDate.SWAP - 1));
  }

  /** Swaps do not yield to each other: their locks put them in order. */
  static Writer ofSwap(Arrival arrival) {
    return new Writer(arrival, WriteDate.SWAP);
  }

  boolean isSingle() {
    return number == WriteDate.NOBODY;
  }

  /** Replicas can date only the last minute, so a load asks them all as it begins. */
  public void askEveryPartition() {
    for (int partition = 0; partition < client.topology().partitions(); partition++) {
      onceDatedIn(partition, () -> {}, _ -> {});
    }
  }

  /** A row of a load goes on once its partition has answered that. */
  void onceDated(long imsi, Runnable then, Consumer<Answer> refused) {
    onceDatedIn(client.topology().partitionOf(imsi), then, refused);
  }

  /** That of an attempt which is sent now, on the record that {@code read} names. */
  WriteDate date(long imsi, WriteDate read) {
    long index = indexes.getOrDefault(client.topology().partitionOf(imsi), read.index());
    Turn turn = isSingle() ? arrival.turn() : arrival.turn().withoutTicket();
    return new WriteDate(index, number, read.basis(), turn);
  }

  private void onceDatedIn(int partition, Runnable then, Consumer<Answer> refused) {
    if (isSingle() || indexes.containsKey(partition) || !client.level().atLeast(Level.V7)) {
      then.run();
      return;
    }
    client.call(
        question(partition),
        client.nowNanos(),
        answer -> {
          if (answer instanceof Answer.Dated(long index)) {
            indexes.merge(partition, index, Math::max);
            then.run();
          } else {
            refused.accept(answer);
          }
        });
  }

  private Provision.DateWrite question(int partition) {
    return new Provision.DateWrite(partition, arrival.ageNanos(), Digits.NONE, arrival.stamp());
  }
}
