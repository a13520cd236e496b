package io.kestrel.raft;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;

/** Entries that the owner already has on disk, or a heartbeat. */
final class AppendEntries implements Message.Usual {
  static final int TAG = 1;

  /** Rises whenever the owner goes back, so that it can ignore older rejections. */
  int round;

  long previousTerm;
  long previousIndex;
  final Entries entries = new Entries();
  long commitIndex;

  /** No follower needs the entries up to here. */
  long trimIndex;

  /** Every site in touch with the owner has the entries up to here. */
  long everywhereIndex;

  /** All three sites have applied the entries up to here. */
  long unanimousIndex;

  long ownerNanos;

  Position previous() {
    return new Position(previousTerm, previousIndex);
  }

  @Override
  public void encode(Encoder out) {
    entries.encode(out.putByte(TAG).putVarLong(round).putVarLong(previousIndex));
    out.putVarLong(previousTerm ^ entries.firstTerm());
    // Distances, which are short unless the follower lags.
    out.putVarLong(previousIndex + entries.count() - commitIndex)
        .putVarLong(commitIndex - trimIndex)
        .putVarLong(commitIndex - everywhereIndex)
        .putVarLong(commitIndex - unanimousIndex)
        .putLong(ownerNanos);
  }

  AppendEntries read(Decoder in) {
    round = (int) in.getVarLong();
    previousIndex = in.getVarLong();
    entries.read(in);
    previousTerm = in.getVarLong() ^ entries.firstTerm();
    commitIndex = previousIndex + entries.count() - in.getVarLong();
    trimIndex = commitIndex - in.getVarLong();
    everywhereIndex = commitIndex - in.getVarLong();
    unanimousIndex = commitIndex - in.getVarLong();
    ownerNanos = in.getLong();
    return this;
  }

  @Override
  public String toString() {
    return "AppendEntries[round=%d, previous=%s, entries=%d, commitIndex=%d]"
        .formatted(round, previous(), entries.count(), commitIndex);
  }
}
