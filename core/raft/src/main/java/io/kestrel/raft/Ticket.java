package io.kestrel.raft;

import static io.kestrel.codec.LittleEndian.getInt;
import static io.kestrel.codec.LittleEndian.getLong;
import static io.kestrel.codec.LittleEndian.putInt;
import static io.kestrel.codec.LittleEndian.putLong;

import io.kestrel.codec.Decoder;
import org.jspecify.annotations.Nullable;

/**
 * A view of a proposal or a read that is under way. A listener may use it during its call alone.
 *
 * <pre>
 *            0      4      8      16      24      32           40      48
 * proposal   note   end    born   asked   term    sent         dated   entry, note
 * read       note   end    born   asked   probe   read index           note
 * </pre>
 */
public final class Ticket {
  static final int HEAD_BYTES = 48;

  // About what an SRR's and a ULR's take.
  static final int READ_BYTES = 100;
  static final int PROPOSAL_BYTES = 172;

  private static final int NOTE = 0;
  private static final int END = 4;
  private static final int BORN = 8;
  private static final int ASKED = 16;
  private static final int TERM = 24;
  private static final int PROBE_ID = 24;
  private static final int SENT = 32;
  private static final int READ_INDEX = 32;
  private static final int DATED = 40;
  private static final byte[] NOTHING = {};

  private final Entry entry = new Entry();
  private final Decoder command = new Decoder();
  private final Decoder note = new Decoder();
  private byte[] bytes = NOTHING;
  private int at;
  private int number;
  @Nullable Object subject;

  Ticket() {}

  /** What its maker wrote for itself. Each call begins at the start. */
  public Decoder note() {
    int start = getInt(bytes, at + NOTE);
    return note.wrap(bytes, at + start, getInt(bytes, at + END) - start);
  }

  /** The object that its maker gave it, if any. */
  public @Nullable Object subject() {
    return subject;
  }

  /** A proposal's command as it was drafted. Each call begins at the start. */
  public Decoder command() {
    return entry().command(command);
  }

  /** When its request arrived. It expires {@link Pace#expiryNanos} later. */
  public long bornNanos() {
    return getLong(bytes, at + BORN);
  }

  /** When it was given to the replica. */
  public long askedNanos() {
    return getLong(bytes, at + ASKED);
  }

  @SuppressWarnings("ReferenceEquality")
  Ticket moveTo(int ticketNumber, byte[] page, int offset) {
    if (bytes != page) {
      bytes = page;
    }
    at = offset;
    number = ticketNumber;
    return this;
  }

  void fillIn(int noteOffset, int endOffset, long bornNanos, long askedNanos) {
    putInt(bytes, at + NOTE, noteOffset - at);
    putInt(bytes, at + END, endOffset - at);
    putLong(bytes, at + BORN, bornNanos);
    putLong(bytes, at + ASKED, askedNanos);
  }

  int number() {
    return number;
  }

  /** It has no term, which the owner writes into the log's own copy. */
  Entry entry() {
    return entry.moveTo(bytes, at + HEAD_BYTES);
  }

  void completeEntry(long id, boolean durableCommit) {
    entry().fillIn(id, durableCommit, getInt(bytes, at + NOTE) - HEAD_BYTES);
  }

  long id() {
    return Entry.proposalId(bytes, at + HEAD_BYTES);
  }

  /** The only term in which a proposal can still be appended, once it has been sent. */
  long term() {
    return getLong(bytes, at + TERM);
  }

  long sentNanos() {
    return getLong(bytes, at + SENT);
  }

  void setSent(long term, long nowNanos) {
    putLong(bytes, at + TERM, term);
    putLong(bytes, at + SENT, nowNanos);
  }

  /** A proposal's birth by the owner's clock, as it was last forwarded. */
  long datedNanos() {
    return getLong(bytes, at + DATED);
  }

  void setDated(long nanos) {
    putLong(bytes, at + DATED, nanos);
  }

  /** The first probe that left after a read began. */
  long probeId() {
    return getLong(bytes, at + PROBE_ID);
  }

  void setProbeId(long id) {
    putLong(bytes, at + PROBE_ID, id);
  }

  /** A read must apply the entries up to here. */
  long readIndex() {
    return getLong(bytes, at + READ_INDEX);
  }

  void setReadIndex(long index) {
    putLong(bytes, at + READ_INDEX, index);
  }
}
