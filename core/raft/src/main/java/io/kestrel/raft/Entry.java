package io.kestrel.raft;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.LittleEndian;

/**
 * A view of one entry of the log. An entry has these same bytes in memory, on a link and on disk.
 *
 * <pre>0 term   8 proposal id   16 durable commit   17 length of the command   21 command</pre>
 */
final class Entry implements Encodable {
  private static final int PROPOSAL_ID = 8;
  private static final int DURABLE_COMMIT = 16;
  private static final int LENGTH = 17;
  private static final int COMMAND = 21;

  private static final byte[] NOTHING = {};

  private byte[] bytes;
  private int offset;

  /** Shows nothing until it is moved. */
  Entry() {
    this(NOTHING, 0);
  }

  Entry(byte[] bytes, int offset) {
    this.bytes = bytes;
    this.offset = offset;
  }

  /** Makes an entry in an array of its own. The no-op that opens a term has an empty command. */
  Entry(long term, long proposalId, boolean durableCommit, byte[] command) {
    this(
        new Encoder(COMMAND + command.length)
            .putLong(term)
            .putLong(proposalId)
            .putBoolean(durableCommit)
            .putBytes(command)
            .array(),
        0);
  }

  /** Leaves room for the head, which {@link #fillIn} writes once the command has followed. */
  static Encoder draft(Encoder out) {
    out.claim(COMMAND);
    return out;
  }

  void fillIn(long proposalId, boolean durableCommit, int size) {
    setTerm(0);
    LittleEndian.putLong(bytes, offset + PROPOSAL_ID, proposalId);
    bytes[offset + DURABLE_COMMIT] = (byte) (durableCommit ? 1 : 0);
    LittleEndian.putInt(bytes, offset + LENGTH, size - COMMAND);
  }

  @SuppressWarnings("ReferenceEquality")
  Entry moveTo(byte[] source, int start) {
    if (bytes != source) {
      bytes = source;
    }
    offset = start;
    return this;
  }

  Entry moveTo(Entry other) {
    return moveTo(other.bytes, other.offset);
  }

  /** A view of the decoder's own array. */
  static Entry decode(Decoder in) {
    return new Entry().read(in);
  }

  Entry read(Decoder in) {
    int start = in.position();
    skip(in);
    return moveTo(in.array(), start);
  }

  static void skip(Decoder in) {
    in.skip(LENGTH);
    in.skip(in.getInt());
  }

  long term() {
    return term(bytes, offset);
  }

  static long term(byte[] bytes, int offset) {
    return LittleEndian.getLong(bytes, offset);
  }

  void setTerm(long term) {
    LittleEndian.putLong(bytes, offset, term);
  }

  long proposalId() {
    return proposalId(bytes, offset);
  }

  static long proposalId(byte[] bytes, int offset) {
    return LittleEndian.getLong(bytes, offset + PROPOSAL_ID);
  }

  /** Whether a replica may apply it only once its own disk says that it is committed. */
  boolean durableCommit() {
    return bytes[offset + DURABLE_COMMIT] != 0;
  }

  int size() {
    return COMMAND + commandBytes();
  }

  boolean hasCommand() {
    return commandBytes() > 0;
  }

  /** Points the decoder at the command. */
  Decoder command(Decoder reused) {
    return reused.wrap(bytes, offset + COMMAND, commandBytes());
  }

  void order(StateMachine<?> machine, long bornNanos) {
    machine.order(bytes, offset + COMMAND, bornNanos);
  }

  void copyTo(byte[] target, int at) {
    System.arraycopy(bytes, offset, target, at, size());
  }

  @Override
  public void encode(Encoder out) {
    out.putRaw(bytes, offset, size());
  }

  private int commandBytes() {
    return LittleEndian.getInt(bytes, offset + LENGTH);
  }
}
