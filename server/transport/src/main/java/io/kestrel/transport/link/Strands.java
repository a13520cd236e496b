package io.kestrel.transport.link;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Link;
import io.kestrel.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Spreads a trunk's stream over its TCP connections in numbered pieces, and puts the other end's
 * back in order. One connection carries little over a long, lossy path (journal/lossy-links.md).
 *
 * <p>Each is filled to its congestion window before the next gets any. So a clean path uses one,
 * and the windows in use stay full, which is when TCP widens them.
 */
final class Strands {
  static final int MOST = 32;
  static final int PIECE_BYTES = 64 << 10;

  private static final int MOST_EARLY_BYTES = 4 * Link.MAX_MESSAGE_BYTES;

  /** These stand in the place of a piece's number. */
  private static final long PRESENT = -1;

  private static final long WANT_MORE = -2;

  /** One connection, as far as pieces go. */
  interface Strand {
    /** What may be written now. With {@code inWindow}, no more than TCP would send at once. */
    int room(boolean inWindow);

    /** Writes a piece of up to so many bytes, and returns how many the outbox has left. */
    int write(long number, Outbox outbox, int bytes);

    void signal(long number);

    void setReading(boolean reading);

    void close();
  }

  private final boolean far;
  private final @Nullable Runnable widen;
  private final Consumer<Decoder> stream;
  private final List<Strand> all = new ArrayList<>();

  /** Those that both ends have taken on, so that the loss of one is the trunk's end. */
  private final List<Strand> usable = new ArrayList<>();

  private final Long2ObjectHashMap<byte[]> early = new Long2ObjectHashMap<>();
  private int earlyBytes;
  private long written;
  private long received;
  private boolean asked;
  private boolean reading = true;

  /**
   * @param far whether the other end is at another site; if not, one connection does
   * @param widen dials more, or null if the other end must be asked to
   */
  Strands(boolean far, @Nullable Runnable widen, Consumer<Decoder> stream) {
    this.far = far;
    this.widen = widen;
    this.stream = stream;
  }

  int count() {
    return all.size();
  }

  /** The end that accepted a further connection waits to hear that the dialler has it too. */
  void add(Strand strand) {
    if (all.size() >= MOST) {
      throw new MalformedException("it dials over " + MOST + " connections for one trunk");
    }
    if (all.isEmpty() || widen != null) {
      usable.add(strand);
      strand.signal(PRESENT);
    }
    all.add(strand);
    strand.setReading(reading);
    asked = false;
  }

  /** Returns whether the trunk can go on without this connection. */
  boolean lose(Strand strand) {
    all.remove(strand);
    return !usable.contains(strand);
  }

  /** Returns whether the outbox has been emptied. */
  boolean write(Outbox outbox) {
    int left = outbox.size();
    int used = 0;
    while (left > 0 && used < usable.size()) {
      Strand strand = usable.get(used++);
      for (int room = strand.room(far); left > 0 && room > 0; ) {
        int bytes = Math.min(Math.min(left, room), PIECE_BYTES);
        left = strand.write(written++, outbox, bytes);
        room = Math.min(room - bytes, strand.room(false));
      }
    }
    // More are dialled while one is still spare, since that takes three round trips.
    if (far && used == usable.size() && (left > 0 || used > 1) && all.size() < MOST) {
      wantMore();
    }
    return left == 0;
  }

  void onPiece(Strand from, Decoder piece) {
    long number = piece.getLong();
    if (number == received) {
      received++;
      stream.accept(piece);
      for (byte[] next; !early.isEmpty() && (next = early.remove(received)) != null; ) {
        received++;
        earlyBytes -= next.length;
        stream.accept(new Decoder(next));
      }
    } else if (number == PRESENT) {
      if (!usable.contains(from)) {
        usable.add(from);
      }
    } else if (number == WANT_MORE && widen != null) {
      widen.run();
    } else {
      keep(number, piece.getRaw(piece.remaining()));
    }
  }

  /** Keeps idle connections known to firewalls, and lets a request that came to nothing recur. */
  void refresh() {
    asked = false;
    for (int i = 1; i < usable.size(); i++) {
      usable.get(i).signal(PRESENT);
    }
  }

  void setReading(boolean wanted) {
    reading = wanted;
    all.forEach(strand -> strand.setReading(wanted));
  }

  void close() {
    List.copyOf(all).forEach(Strand::close);
  }

  private void wantMore() {
    if (widen != null) {
      widen.run();
    } else if (!asked && usable.size() == all.size()) {
      asked = true;
      usable.getLast().signal(WANT_MORE);
    }
  }

  private void keep(long number, byte[] piece) {
    earlyBytes += piece.length;
    if (number < received || piece.length == 0 || early.put(number, piece) != null) {
      throw new MalformedException("piece " + number + " is empty, or was not expected");
    }
    if (earlyBytes > MOST_EARLY_BYTES) {
      throw new MalformedException("one of its connections has fallen far behind the others");
    }
  }
}
