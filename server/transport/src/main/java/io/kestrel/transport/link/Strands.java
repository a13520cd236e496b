package io.kestrel.transport.link;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Spreads a trunk's stream over its TCP connections in numbered pieces, and puts the other end's
 * back in order. One connection carries little over a long, lossy path (journal/lossy-links.md).
 *
 * <p>Each is filled to its congestion window before the next gets any. So a clean path uses one,
 * and the windows in use stay full, which is when TCP widens them. TCP can take several round trips
 * over a loss, so a piece that is overdue is sent again on another connection.
 */
final class Strands {
  static final int MOST = 32;
  static final int PIECE_BYTES = 64 << 10;

  /** These stand in the place of a piece's number. */
  private static final long PRESENT = -1;

  private static final long WANT_MORE = -2;
  private static final long OVERDUE = -3;

  private static final byte[] NOTHING = {};

  /** One connection, as far as pieces go. */
  interface Strand {
    /** What may be written now. With {@code inWindow}, no more than TCP would send at once. */
    int room(boolean inWindow);

    void write(long number, byte[] bytes, int offset, int length);

    void setReading(boolean reading);

    void close();
  }

  private final boolean far;
  private final @Nullable Runnable widen;
  private final Reassembly received;
  private final List<Strand> all = new ArrayList<>();

  /** Those that both ends have taken on, so that the loss of one is the trunk's end. */
  private final List<Strand> usable = new ArrayList<>();

  private final Encoder overdue = new Encoder();
  private final LongConsumer noteOverdue = overdue::putLong;
  private byte[] piece = NOTHING;

  /** Null while there is one connection. */
  private @Nullable SentPieces sent;

  private long written;
  private int turn;
  private boolean asked;
  private boolean reading = true;

  /**
   * @param far whether the other end is at another site; if not, one connection does
   * @param widen dials more, or null if the other end must be asked to
   */
  Strands(boolean far, @Nullable Runnable widen, Reassembly received) {
    this.far = far;
    this.widen = widen;
    this.received = received;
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
      signal(strand, PRESENT);
    }
    all.add(strand);
    if (all.size() > 1 && sent == null) {
      sent = new SentPieces(written);
    }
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
        int bytes = writePiece(strand, outbox, Math.min(Math.min(left, room), PIECE_BYTES));
        left = outbox.size();
        room = Math.min(room - bytes, strand.room(false));
      }
    }
    // Dialling takes three round trips, so most are kept spare, for the burst after a pause.
    if (far && 3 * used > usable.size() && (left > 0 || used > 1) && all.size() < MOST) {
      wantMore();
    }
    return left == 0;
  }

  void onPiece(Strand from, Decoder in, long nowNanos) {
    long number = in.getLong();
    if (number >= 0) {
      received.add(number, in, nowNanos);
    } else if (number == PRESENT) {
      if (!usable.contains(from)) {
        usable.add(from);
      }
    } else if (number == WANT_MORE && widen != null) {
      widen.run();
    } else if (number == OVERDUE) {
      while (in.remaining() > 0) {
        sendAgain(in.getLong());
      }
    } else {
      throw new MalformedException("no piece is numbered " + number);
    }
  }

  /** Asks for the pieces that are overdue. Call it every few milliseconds. */
  void mend(long nowNanos) {
    if (all.size() > 1 && reading) {
      received.forEachOverdue(nowNanos, noteOverdue);
      if (overdue.size() > 0) {
        writeWhereRoom(OVERDUE, overdue.array(), 0, Math.min(overdue.size(), PIECE_BYTES));
        overdue.clear();
      }
    }
  }

  /** Keeps idle connections known to firewalls, and lets a request that came to nothing recur. */
  void refresh() {
    asked = false;
    for (int i = 1; i < usable.size(); i++) {
      signal(usable.get(i), PRESENT);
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
      signal(usable.getLast(), WANT_MORE);
    }
  }

  private int writePiece(Strand strand, Outbox outbox, int most) {
    if (piece.length < most) {
      piece = new byte[Math.min(2 * most, PIECE_BYTES)];
    }
    int length = outbox.moveTo(piece, most);
    strand.write(written++, piece, 0, length);
    if (sent != null) {
      sent.add(piece, length);
    }
    return length;
  }

  private void sendAgain(long number) {
    Decoder copy = sent == null ? null : sent.get(number);
    if (copy != null) {
      writeWhereRoom(number, copy.array(), copy.position(), copy.remaining());
    }
  }

  /** Connections take turns, since any may be held up. With no room, TCP is left to mend it. */
  private void writeWhereRoom(long number, byte[] bytes, int offset, int length) {
    for (int tried = 0; tried < usable.size(); tried++) {
      turn = (turn + 1) % usable.size();
      if (usable.get(turn).room(true) >= length) {
        usable.get(turn).write(number, bytes, offset, length);
        return;
      }
    }
  }

  private static void signal(Strand strand, long number) {
    strand.write(number, NOTHING, 0, 0);
  }
}
