package io.kestrel.state.eps;

import static io.kestrel.codec.Level.V6;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.table.ShardTables;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The shared profiles, and which of them have a change that MMEs have yet to hear of. */
final class Profiles {
  static final int NONE = -1;

  /** A profile, under an id that its subscribers' rows hold. */
  static final class Slot {
    Profile profile;
    byte[] encoded;
    int subscribers;

    /** No subscriber may take it, since it is about to be deleted everywhere. */
    boolean closed;

    /** Set while a sweep is spreading a change. */
    @Nullable Withdrawn change;

    /** The change has been round when the sweep is back at this row. */
    private int endRow;

    /** Whether the sweep must pass the last row first. */
    private boolean wraps = true;

    Slot(ShardTables.SharedProfile shared) {
      profile = shared.profile();
      encoded = shared.encoded();
    }
  }

  private final ShardTables tables;
  private final Int2ObjectHashMap<Slot> slots = new Int2ObjectHashMap<>();
  private final Map<String, Integer> ids = new TreeMap<>();

  /** The next row of the sweep, or {@link #NONE}. It goes round, so no edit sets it back. */
  int sweepRow = NONE;

  Profiles(ShardTables tables) {
    this.tables = tables;
    add(0, new Slot(tables.share(Profile.DEFAULT)));
  }

  Slot get(int id) {
    return slots.get(id);
  }

  int find(String name) {
    return ids.getOrDefault(name, NONE);
  }

  List<String> inUse() {
    return ids.keySet().stream().filter(name -> get(find(name)).subscribers > 0).toList();
  }

  List<String> closed() {
    return ids.keySet().stream().filter(name -> get(find(name)).closed).toList();
  }

  List<Profile> all() {
    return ids.values().stream().map(id -> get(id).profile).toList();
  }

  Answer put(Profile profile, Applying entry) {
    int id = find(profile.name());
    int growth = Encoder.bytesOf(profile).length - (id == NONE ? 0 : get(id).encoded.length);
    if (growth > 0 && bytes() + growth > Profile.MAX_TOTAL_BYTES) {
      return Refusal.CONFLICT.answer();
    }
    if (id == NONE) {
      int free = 0;
      while (slots.containsKey(free)) {
        free++;
      }
      add(free, new Slot(tables.share(profile)));
    } else if (!get(id).profile.equals(profile)) {
      Slot slot = get(id);
      Withdrawn withdrawn = Withdrawn.between(slot.profile, profile, entry);
      slot.change = slot.change == null ? withdrawn : slot.change.and(withdrawn);
      ShardTables.SharedProfile shared = tables.share(profile);
      slot.profile = shared.profile();
      slot.encoded = shared.encoded();
      sweepRow = entry.since(V6) ? Math.max(sweepRow, 0) : 0;
      slot.endRow = sweepRow;
      slot.wraps = true;
    }
    get(find(profile.name())).closed = false;
    return Answer.DONE;
  }

  Answer delete(String name, boolean onlyCloses) {
    int id = find(name);
    if (id != NONE) {
      if (get(id).subscribers > 0 || name.equals(Profile.DEFAULT.name())) {
        return Refusal.CONFLICT.answer();
      }
      if (onlyCloses) {
        get(id).closed = true;
      } else {
        ids.remove(name);
        slots.remove(id);
      }
    }
    return Answer.DONE;
  }

  /** What the sweep has yet to tell of, at its row, if that has this profile. */
  @Nullable Withdrawn changeAtSweep(int id) {
    return isDue(get(id)) ? get(id).change : null;
  }

  /** Ends the changes that have been round, and the sweep with the last of them. */
  void endStep(int rows, Applying entry) {
    boolean wrapped = sweepRow == rows;
    sweepRow = wrapped ? 0 : sweepRow;
    boolean goesOn = !wrapped && !entry.since(V6);
    for (Slot slot : slots.values()) {
      if (wrapped) {
        slot.endRow = slot.wraps ? slot.endRow : 0;
        slot.wraps = false;
      }
      slot.change = isDue(slot) ? slot.change : null;
      goesOn |= slot.change != null;
    }
    sweepRow = goesOn ? sweepRow : NONE;
  }

  /** What format 6 added. Without it, each change ends at the last row. */
  void saveEnds(Encoder out) {
    out.putAll(
        ids.values().stream().filter(id -> get(id).change != null).toList(),
        id -> out.putShort(id).putInt(get(id).endRow).putBoolean(get(id).wraps));
  }

  void loadEnds(Decoder in) {
    for (int left = in.getInt(); left > 0; left--) {
      Slot slot = get(in.getShort());
      slot.endRow = in.getInt();
      slot.wraps = in.getBoolean();
    }
  }

  void saveClosed(Encoder out) {
    out.putAll(closed(), out::putString);
  }

  void loadClosed(Decoder in) {
    in.getAll(Decoder::getString).forEach(name -> get(find(name)).closed = true);
  }

  void save(Encoder out) {
    out.putInt(sweepRow)
        .putAll(
            ids.values(),
            id -> {
              Slot slot = get(id);
              out.putShort(id)
                  .put(slot.profile)
                  .putInt(slot.subscribers)
                  .putBoolean(slot.change != null);
              if (slot.change != null) {
                out.put(slot.change);
              }
            });
  }

  void load(Decoder in) {
    sweepRow = in.getInt();
    for (int left = in.getInt(); left > 0; left--) {
      int id = in.getShort();
      Slot slot = new Slot(tables.share(Profile.decode(in)));
      slot.subscribers = in.getInt();
      slot.change = in.getBoolean() ? Withdrawn.decode(in) : null;
      add(id, slot);
    }
  }

  private boolean isDue(Slot slot) {
    return slot.wraps || sweepRow < slot.endRow;
  }

  private int bytes() {
    return slots.values().stream().mapToInt(slot -> slot.encoded.length).sum();
  }

  private void add(int id, Slot slot) {
    slots.put(id, slot);
    ids.put(slot.profile.name(), id);
  }
}
