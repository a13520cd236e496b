package io.kestrel.raft;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/**
 * One entry of the log.
 *
 * @param durableCommit whether a replica may apply it only once its own disk says that it is
 *     committed
 * @param command empty for the no-op that opens a term
 */
record Entry(long term, long proposalId, boolean durableCommit, byte[] command)
    implements Encodable {

  static long termOf(Decoder encoded) {
    return encoded.getLong();
  }

  static Entry decode(Decoder in) {
    return new Entry(in.getLong(), in.getLong(), in.getBoolean(), in.getBytes());
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(term).putLong(proposalId).putBoolean(durableCommit).putBytes(command);
  }
}
