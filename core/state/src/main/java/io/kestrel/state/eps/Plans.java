package io.kestrel.state.eps;

import static io.kestrel.codec.Level.V6;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Plan;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.SimStatus;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.table.ShardTables;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.tariff.AgreementChange;
import io.kestrel.state.tariff.Items;
import io.kestrel.state.tariff.Tariff;
import io.kestrel.state.tariff.Tariffs;
import io.kestrel.store.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Object2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The plans that subscribers have, and which of them have a change that MMEs have yet to hear of.
 */
final class Plans {
  static final int NONE = -1;

  /** An id has 15 bits. */
  static final int MAX_PLANS = 1 << 15;

  /**
   * The highest id that fits a subscriber's row. It stands for one that is among the {@link
   * #wideIds}.
   */
  private static final int WIDE = SubscriberTable.MAX_PROFILE_ID;

  /** A plan, under an id that its subscribers' rows hold. */
  static final class Slot {
    final Plan plan;

    /** Change it by {@link Plans#setTariff}. */
    Tariff tariff;

    private final int id;
    private int subscribers;

    /** Set while a sweep is spreading a change. */
    @Nullable Withdrawn change;

    /** The {@linkplain AgreementChange#placeOf places} whose MMEs are to hear of it. */
    private long reach = AgreementChange.EVERYWHERE;

    /** The change has been round when the sweep is back at this row. */
    private int endRow;

    /** Whether the sweep must pass the last row first. */
    private boolean wraps = true;

    private Slot(int id, Plan plan, Tariff tariff) {
      this.id = id;
      this.plan = plan;
      this.tariff = tariff;
    }
  }

  /** By the number of the subscriber's row. It takes no memory while there are few plans. */
  final Rows wideIds;

  private final Tariffs shared;
  private final Items items;
  private final Int2ObjectHashMap<Slot> slots = new Int2ObjectHashMap<>();

  /** The same slots, for requests. */
  private Slot[] byId = new Slot[1];

  /** Their tariffs, which the shard's partitions share. A ULR or an SRR thus reads no slot. */
  private Tariff[] tariffsById = new Tariff[1];

  private final Object2IntHashMap<Plan> ids = new Object2IntHashMap<>(NONE);
  private final BitSet taken = new BitSet();
  private final BitSet swapping = new BitSet();

  /** All that the usual AIR asks of a plan. Hundreds of slots would not stay in the cache. */
  private final BitSet withApns = new BitSet();

  private final List<Slot> changed = new ArrayList<>();

  /** The next row of the sweep, or {@link #NONE}. It goes round, so no edit sets it back. */
  int sweepRow = NONE;

  Plans(ShardTables tables, Items items) {
    this.items = items;
    shared = tables.tariffs;
    wideIds = new Rows(Short.BYTES, tables.memory);
    add(0, plain(Profile.DEFAULT.name()));
  }

  static Plan plain(String profile) {
    return new Plan(profile, Attributes.NONE);
  }

  Slot of(SubscriberTable table, int row) {
    return byId[idOf(table, row)];
  }

  Tariff tariffOf(SubscriberTable table, int row) {
    return tariffsById[idOf(table, row)];
  }

  boolean hasApns(SubscriberTable table, int row) {
    return withApns.get(idOf(table, row));
  }

  void setTariff(Slot slot, Tariff tariff) {
    slot.tariff = tariff;
    tariffsById[slot.id] = tariff;
    withApns.set(slot.id, tariff.hasApns());
  }

  Collection<Slot> all() {
    return slots.values();
  }

  /** Whether a subscriber names the item itself. */
  boolean anyNames(Item.Ref item) {
    for (Slot slot : slots.values()) {
      boolean names =
          item.kind() == Item.Kind.PROFILE
              ? slot.plan.profile().equals(item.name())
              : slot.plan.own().references().contains(item);
      if (names && slot.subscribers > 0) {
        return true;
      }
    }
    return false;
  }

  /** From level 7 on, which has the statuses, a plan that nobody has is dropped. */
  boolean anyIsSwapping() {
    return !swapping.isEmpty();
  }

  boolean hasRoomFor(Plan plan) {
    return slots.size() < MAX_PLANS || ids.containsKey(plan);
  }

  /** For a plan whose items are all there. */
  Tariff tariffOf(Plan plan) {
    int id = ids.getValue(plan);
    return id == NONE ? items.resolve(plan) : slots.get(id).tariff;
  }

  /** The plan's id, which is the lowest free one if it had none. */
  int open(Plan plan) {
    int id = ids.getValue(plan);
    if (id == NONE) {
      id = taken.nextClearBit(0);
      add(id, plan);
    }
    return id;
  }

  /** For a row that has no plan. */
  void give(SubscriberTable table, int row, Plan plan) {
    int id = open(plan);
    slots.get(id).subscribers++;
    table.setProfile(row, Math.min(id, WIDE));
    if (id >= WIDE) {
      wideIds.growTo(row + 1);
      wideIds.putShort(row, 0, id);
    }
  }

  /** Leaves the row with id 0, which is never given up. Before level 7, no profile's was. */
  void takeFrom(SubscriberTable table, int row, Applying entry) {
    Slot slot = of(table, row);
    if (--slot.subscribers == 0 && table.profile(row) != 0 && entry.since(Level.V7)) {
      drop(slot.plan);
    }
    table.setProfile(row, 0);
  }

  /** For a plan that nobody has. */
  void drop(Plan plan) {
    int id = ids.removeKey(plan);
    if (id != NONE) {
      taken.clear(id);
      swapping.clear(id);
      Arrays.fill(byId, id, id + 1, null);
      Arrays.fill(tariffsById, id, id + 1, null);
      slots.remove(id).change = null;
    }
  }

  /** Has the sweep tell the plan's subscribers who are in these places. */
  void spread(Slot slot, Withdrawn withdrawn, long reach, Applying entry) {
    if (slot.change == null) {
      changed.add(slot);
      slot.reach = 0;
    }
    slot.change = slot.change == null ? withdrawn : slot.change.and(withdrawn);
    slot.reach |= reach;
    sweepRow = entry.since(V6) ? Math.max(sweepRow, 0) : 0;
    slot.endRow = sweepRow;
    slot.wraps = true;
  }

  /** What the sweep has yet to tell of, at its row, if that has this plan and is in this place. */
  @Nullable Withdrawn changeAtSweep(Slot slot, long place) {
    return isDue(slot) && (slot.reach & place) != 0 ? slot.change : null;
  }

  /** Ends the changes that have been round, and the sweep with the last of them. */
  void endStep(int rows, Applying entry) {
    boolean wrapped = sweepRow == rows;
    sweepRow = wrapped ? 0 : sweepRow;
    for (Slot slot : changed) {
      if (wrapped) {
        slot.endRow = slot.wraps ? slot.endRow : 0;
        slot.wraps = false;
      }
      slot.change = isDue(slot) ? slot.change : null;
    }
    changed.removeIf(slot -> slot.change == null);
    sweepRow = !changed.isEmpty() || (!wrapped && !entry.since(V6)) ? sweepRow : NONE;
  }

  /** What format 6 added. Without it, each change ends at the last row. */
  void saveEnds(Encoder out) {
    out.putAll(
        byName(taken.stream().filter(id -> slot(id).change != null)),
        id -> out.putShort(id).putInt(slot(id).endRow).putBoolean(slot(id).wraps));
  }

  void loadEnds(Decoder in) {
    for (int left = in.getInt(); left > 0; left--) {
      Slot slot = slots.get(in.getShort());
      slot.endRow = in.getInt();
      slot.wraps = in.getBoolean();
    }
  }

  /** Before level 7, each profile has one plan, and the head holds both. */
  void saveHead(Encoder out, Level level) {
    out.putInt(sweepRow)
        .putAll(
            level.atLeast(Level.V7) ? List.of() : byName(taken.stream()),
            id -> out.putShort(id).put(slot(id).tariff.profile()).put(useOf(slot(id))));
  }

  void loadHead(Decoder in) {
    sweepRow = in.getInt();
    for (int left = in.getInt(); left > 0; left--) {
      int id = in.getShort();
      Profile profile = Profile.decode(in);
      items.put(profile);
      loadUse(add(id, plain(profile.name())), in);
    }
  }

  /** From level 7 on, for chunks that follow those of the items. */
  List<Encodable> saved() {
    return taken.stream()
        .<Encodable>mapToObj(id -> {
          Slot slot = slots.get(id);
          Encodable use = useOf(slot);
          long reach = slot.reach;
          return out -> out.putShort(id).put(slot.plan).put(use).putLong(reach);
        })
        .toList();
  }

  void load(Decoder in) {
    for (int left = in.getInt(); left > 0; left--) {
      Slot slot = add(in.getShort(), Plan.decode(in));
      loadUse(slot, in);
      slot.reach = in.getLong();
    }
  }

  private static Encodable useOf(Slot slot) {
    int subscribers = slot.subscribers;
    Withdrawn change = slot.change;
    return out -> {
      out.putInt(subscribers).putBoolean(change != null);
      if (change != null) {
        out.put(change);
      }
    };
  }

  private void loadUse(Slot slot, Decoder in) {
    slot.subscribers = in.getInt();
    if (in.getBoolean()) {
      slot.change = Withdrawn.decode(in);
      changed.add(slot);
    }
  }

  private List<Integer> byName(IntStream some) {
    return some.boxed().sorted(Comparator.comparing(id -> slot(id).plan.profile())).toList();
  }

  private int idOf(SubscriberTable table, int row) {
    int id = table.profile(row);
    return id < WIDE ? id : wideIds.getShort(row, 0);
  }

  private Slot slot(int id) {
    return slots.get(id);
  }

  private boolean isDue(Slot slot) {
    return slot.wraps || sweepRow < slot.endRow;
  }

  private Slot add(int id, Plan plan) {
    var slot = new Slot(id, shared.share(plan), items.resolve(plan));
    slots.put(id, slot);
    if (id >= byId.length) {
      byId = Arrays.copyOf(byId, 2 * id);
      tariffsById = Arrays.copyOf(tariffsById, 2 * id);
    }
    byId[id] = slot;
    ids.put(slot.plan, id);
    setTariff(slot, slot.tariff);
    taken.set(id);
    swapping.set(id, SimStatus.of(plan.own()) == SimStatus.SWAPPING);
    return slot;
  }
}
