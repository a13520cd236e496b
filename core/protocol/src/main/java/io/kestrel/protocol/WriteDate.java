package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Places a put or a deletion that may be late. It yields to every write of its subscriber that its
 * partition has committed after {@code index}, except those of its own writer.
 *
 * @param writer the number that the rows of one bulk load share, or {@link #NOBODY}
 * @param basis the {@link Subscriber#fingerprint} of the record that was read, {@link #NO_RECORD}
 *     or {@link #UNREAD}. History that is lost takes versions back, so one can name two records. In
 *     an entry it is the verdict of the replica that has proposed it.
 */
public record WriteDate(long index, int writer, long basis, Turn turn) {
  // No fingerprint is one of these, since its highest bit is set.
  public static final long UNREAD = 0;
  public static final long NO_RECORD = 1;
  private static final long OUTDATED = 2;

  /** From here on, a basis is this plus the index of {@link #asOf}. */
  private static final long AS_OF = 3;

  public static final int NOBODY = 0;
  public static final int WRITER_BITS = 20;

  /** The writer of every step of a SIM swap. */
  public static final int SWAP = (1 << WRITER_BITS) - 1;

  /** As {@link #NOBODY}, but it does not yield to a {@link #SWAP}. Only release 0.8.1 sends it. */
  public static final int AFTER_SWAP = SWAP + 1;

  /** That of a write which yields to nothing, unless its replica dates it by its {@link Turn}. */
  public static final WriteDate PROMPT = new WriteDate(Long.MAX_VALUE, NOBODY);

  private static final int INDEX = 1;
  private static final int WRITER = 2;
  private static final int BASIS = 3;
  private static final int TURN = 4;
  private static final int STAMP = 5;

  public WriteDate(long index, int writer) {
    this(index, writer, UNREAD, Turn.NONE);
  }

  public WriteDate in(Turn next) {
    return new WriteDate(index, writer, basis, next);
  }

  /** The same, but it yields to the writes after this entry. */
  public WriteDate after(long entry) {
    return new WriteDate(entry, writer == AFTER_SWAP ? NOBODY : writer, basis, turn);
  }

  public boolean isPrompt() {
    return index == PROMPT.index;
  }

  /** The date of a write that replaces this record, or none. */
  public WriteDate over(@Nullable Subscriber read) {
    return new WriteDate(index, writer, basisOf(read), turn);
  }

  public boolean mayReplace(Supplier<@Nullable Subscriber> stored) {
    return basis == UNREAD || basis >= AS_OF || basis == basisOf(stored.get());
  }

  /** The same with one replica's verdict for its basis, so that all others come to that too. */
  public WriteDate judgedBy(Supplier<@Nullable Subscriber> stored) {
    return new WriteDate(index, writer, mayReplace(stored) ? UNREAD : OUTDATED, turn);
  }

  /**
   * Adds to a verdict that the write's version was current while this entry was the last that can
   * have raised it. That holds at a replica whose own version differs, since one of the two is
   * damaged. It needs level 10.
   */
  public WriteDate asOf(long versionIndex) {
    return basis == UNREAD ? new WriteDate(index, writer, AS_OF + versionIndex, turn) : this;
  }

  public boolean isAsOf(long versionIndex) {
    return basis == AS_OF + versionIndex;
  }

  private static long basisOf(@Nullable Subscriber record) {
    return record == null ? NO_RECORD : record.fingerprint();
  }

  static WriteDate getAdded(Decoder in) {
    return new WriteDate(
        in.getAdded(INDEX, PROMPT.index),
        (int) in.getAdded(WRITER, NOBODY),
        in.getAdded(BASIS, UNREAD),
        Turn.unpack(in.getAdded(TURN, 0), in.getAdded(STAMP, ClusterClock.NONE)));
  }

  void putAdded(Encoder out) {
    out.putAdded(INDEX, index, PROMPT.index)
        .putAdded(WRITER, writer, NOBODY)
        .putAdded(BASIS, basis, UNREAD)
        .putAdded(TURN, turn.pack(), 0)
        .putAdded(STAMP, turn.stamp(), ClusterClock.NONE);
  }
}
