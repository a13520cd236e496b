package io.kestrel.node.lane;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.state.table.PeerKeys;
import java.util.BitSet;
import org.agrona.collections.Long2LongHashMap;

/**
 * The short ids by which {@link IndSlots} names MMEs. One is given again only once no slot has it.
 * As they run short, some are <i>ending</i>: the table takes them off its slots, and they are then
 * free. An MME that fetches meanwhile keeps its id.
 */
final class MmeIds {
  static final int MAX_ID = (1 << 13) - 1;

  /** The host key under which a slot is kept whose MME is not known. */
  private static final long UNKNOWN_MME = Long.MIN_VALUE;

  /** So many end at a time, once no more than so many are left. */
  private static final int ENDING = 1024;

  final Long2LongHashMap hostKeys = new Long2LongHashMap(0);

  private final PeerKeys.Ids ids;
  private final LaneDisk disk;

  // A restart forgets these two, since each id stays its MME's until it is given again.
  private final BitSet ending = new BitSet();
  private final BitSet free = new BitSet();

  /** The rows below this one have no id that is ending. */
  int clearedRows;

  private boolean areShort;
  private int lastId;
  private int unknownId;

  MmeIds(PeerKeys keys, LaneDisk disk) {
    ids = keys.newMap();
    this.disk = disk;
  }

  /** It is {@link #unknown} for a new MME while no id is left. */
  int of(long hostKey) {
    int id = ids.get(hostKey);
    if (id == 0) {
      return add(hostKey);
    }
    if (areShort) {
      ending.clear(id);
      free.clear(id);
    }
    return id;
  }

  /** The id that no MME matches. */
  int unknown() {
    return of(UNKNOWN_MME);
  }

  boolean isUnknown(int id) {
    return id == unknownId;
  }

  /** Whether to take the ending ids off the slots. Busy MMEs have had time to keep theirs. */
  boolean mustEnd() {
    return !ending.isEmpty() && left() <= ENDING / 2;
  }

  boolean isEnding(int id) {
    return ending.get(id);
  }

  /** No slot has an ending id any more. */
  void onEnded() {
    free.or(ending);
    ending.clear();
  }

  void replay(LaneRecord.MmeId mme) {
    ids.remove(hostKeys.put(mme.id(), mme.hostKey()));
    ids.put(mme.hostKey(), mme.id());
    lastId = mme.id();
    unknownId = ids.get(UNKNOWN_MME);
  }

  void putRecords(Encoder out) {
    // The id that is replayed last is the one that the next follows.
    for (int i = 0; i < hostKeys.size(); i++) {
      int id = (lastId + i) % hostKeys.size() + 1;
      out.put(new LaneRecord.MmeId(id, hostKeys.get(id)));
    }
  }

  void save(Encoder out) {
    out.putInt(hostKeys.size());
    hostKeys.forEachLong((id, hostKey) -> out.putShort((int) id).putLong(hostKey));
    out.putShort(lastId);
  }

  void load(Decoder in) {
    for (int left = in.getInt(); left > 0; left--) {
      replay(new LaneRecord.MmeId(in.getShort(), in.getLong()));
    }
    lastId = in.getShort();
  }

  private int add(long hostKey) {
    if (left() <= ENDING && ending.isEmpty()) {
      chooseEnding();
    }
    if (left() == 0 && hostKey != UNKNOWN_MME) {
      return unknown();
    }
    // With none left, an ending id's slots lose their name by this very record.
    int id = left() == 0 ? ending.nextSetBit(1) : after(lastId);
    while (left() > 0 && !isLeft(id)) {
      id = after(id);
    }
    ending.clear(id);
    free.clear(id);
    var mme = new LaneRecord.MmeId(id, hostKey);
    replay(mme);
    disk.write(mme, () -> {});
    return id;
  }

  /** Those that were given longest ago. */
  private void chooseEnding() {
    areShort = true;
    clearedRows = 0;
    for (int id = after(lastId), count = 0; count < ENDING; id = after(id)) {
      if (!isLeft(id) && !isUnknown(id)) {
        ending.set(id);
        count++;
      }
    }
  }

  private boolean isLeft(int id) {
    return free.get(id) || !hostKeys.containsKey(id);
  }

  private int left() {
    return MAX_ID - hostKeys.size() + free.cardinality();
  }

  private static int after(int id) {
    return id % MAX_ID + 1;
  }
}
