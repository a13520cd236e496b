package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import java.util.List;

/**
 * One replica, for the operator.
 *
 * @param owner a site, or -1 if none is known
 * @param lagEntries how far the slowest site is behind
 * @param drainedSites a bit for each site that should own nothing
 * @param awaitedSites a bit for each site without which it cannot recover, or have an owner
 * @param suspendedSites a bit for the site that the other two can recover without, if any
 * @param waivedSites a bit for each site that was given up, and has not come back
 * @param level the highest of the entries that it has applied
 * @param faults the entries that are set aside, and the one at which it has halted
 */
public record ReplicaStatus(
    int partition,
    Readiness readiness,
    int owner,
    long term,
    long appliedIndex,
    long lagEntries,
    int subscribers,
    int noticesOwed,
    long epoch,
    long ceiling,
    int drainedSites,
    int awaitedSites,
    int suspendedSites,
    int waivedSites,
    Level level,
    List<EntryFault> faults,
    Likeness likeness)
    implements Encodable {

  /** The epochs just under the ceiling that only a restart may take. */
  public static final int RESTART_EPOCHS = 3;

  private static final int LEVEL = 1;
  private static final int FAULTS = 21;
  private static final int LIKENESS = 20;

  public boolean isHalted() {
    return faults.stream().anyMatch(fault -> fault.stage().isOfAHalt());
  }

  public static ReplicaStatus decode(Decoder in) {
    return new ReplicaStatus(
        in.getShort(),
        in.getEnum(Readiness.values()),
        in.getInt(),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getInt(),
        in.getInt(),
        in.getLong(),
        in.getLong(),
        in.getByte(),
        in.getByte(),
        in.getByte(),
        in.getByte(),
        Level.of((int) in.getAdded(LEVEL, Level.V6.number())),
        in.getAdded(FAULTS, added -> added.getAll(EntryFault::decode), List.of()),
        in.getAdded(LIKENESS, Likeness::decode, Likeness.UNKNOWN));
  }

  @Override
  public void encode(Encoder out) {
    out.putShort(partition)
        .putEnum(readiness)
        .putInt(owner)
        .putLong(term)
        .putLong(appliedIndex)
        .putLong(lagEntries)
        .putInt(subscribers)
        .putInt(noticesOwed)
        .putLong(epoch)
        .putLong(ceiling)
        .putByte(drainedSites)
        .putByte(awaitedSites)
        .putByte(suspendedSites)
        .putByte(waivedSites)
        .putAdded(LEVEL, level.number(), Level.V6.number());
    if (!faults.isEmpty()) {
      out.putAdded(FAULTS, Encoder.bytesOf(added -> added.putAll(faults, added::put)));
    }
    if (!likeness.equals(Likeness.UNKNOWN)) {
      out.putAdded(LIKENESS, Encoder.bytesOf(likeness));
    }
  }
}
