package io.kestrel.admin.cluster;

import io.kestrel.aka.Sqn;
import io.kestrel.api.Fields;
import io.kestrel.api.SubscriberView;
import io.kestrel.backup.Baselines;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The low bits of every SEQ bound that leaves this cluster, by which it knows one that comes back.
 *
 * <p>A bound lies far above what was issued, so taking it for a used SQN would spend the card's
 * range at each edit. Yet a real SQN can lie below it, and another cluster's bound can equal it. So
 * each cluster draws its own mark, which a rebuilt or restored one does not inherit.
 */
public record SqnMark(long bits) {
  private static final long SEQS = Baselines.MARK_SEQS;

  /** Every bound lies 17 epochs or more above 0, so none is ever shown below this. */
  private static final long LEAST_SHOWN = 5 * SEQS;

  /** The mark is the first claim on this key of the number directory. No digits pack to it. */
  private static final long KEY = 1;

  static SqnMark of(Cluster cluster) {
    return new SqnMark(draw(cluster) % SEQS);
  }

  /** Tells this cluster from any other, also after a change of its master key. */
  public static String idOf(Cluster cluster) {
    return HexFormat.of().toHexDigits((int) (draw(cluster) / SEQS));
  }

  static SqnMark drawnSoFar(Cluster cluster) {
    return new SqnMark(drawn(cluster) % SEQS);
  }

  /** A claim that is never taken over cannot be stale, so the nearest copy will do. */
  private static long draw(Cluster cluster) {
    long drawn = drawn(cluster);
    if (drawn != Digits.NONE) {
      return drawn;
    }
    long offer = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    return cluster.ask(new Provision.ClaimNumber(KEY, offer, 0), Answer.Claim.class).imsi();
  }

  private static long drawn(Cluster cluster) {
    return cluster.ask(new Request.FindNumber(KEY, false), Answer.Claim.class).imsi();
  }

  /** Whether any cluster could have shown this SQN. A young card's never counts. */
  public static boolean mayBeOn(@Nullable Long sqn) {
    return sqn != null
        && Fields.seqOf(sqn) >= LEAST_SHOWN
        && sqn == Fields.sqnOf(Fields.seqOf(sqn));
  }

  /** A bound beyond the range is shown as the highest SQN, which has no room for a mark. */
  public boolean isOn(@Nullable Long sqn, long imsi) {
    return sqn != null
        && mayBeOn(sqn)
        && (Fields.seqOf(sqn) % SEQS == bitsFor(imsi) || Fields.seqOf(sqn) == Sqn.MAX_SEQ);
  }

  /** Whether the SQN is one that was shown for this subscriber, now or earlier. */
  public boolean wasShown(@Nullable Long sqn, Subscriber stored) {
    return sqn != null && isOn(sqn, stored.imsi()) && Fields.seqOf(sqn) <= above(stored);
  }

  /** A subscriber to add, without its SQN if that was shown before a deletion. */
  public Subscriber toAdd(Subscriber wanted, @Nullable Long sqn, Answer.Missing deleted) {
    return deleted.seq() != 0 && wasShown(sqn, wanted.withSeq(deleted.seq()))
        ? wanted.withSeq(0)
        : wanted;
  }

  /** An agent of release 0.8.0 would refuse an answer that came back with a checksum. */
  public SubscriberView view(SubscriberState state, Level level) {
    SubscriberView view = SubscriberView.of(state, above(state.subscriber()));
    return level.atLeast(Level.V8) ? view.withChecksum() : view;
  }

  public Subscriber putOn(Subscriber stored) {
    return stored.withSeq(above(stored));
  }

  private long above(Subscriber stored) {
    return Math.max(LEAST_SHOWN, (stored.seq() / SEQS + 1) * SEQS) + bitsFor(stored.imsi());
  }

  /** A bound that is copied to another subscriber, with its card's keys, must count there. */
  private long bitsFor(long imsi) {
    return Math.floorMod(bits + Hashes.mix(imsi), SEQS);
  }
}
