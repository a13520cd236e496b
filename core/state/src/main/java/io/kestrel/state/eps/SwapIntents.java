package io.kestrel.state.eps;

import static java.util.Objects.requireNonNull;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SwapIntent;
import io.kestrel.protocol.SwapIntent.Step;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.table.SubscriberTable;
import java.util.Collection;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * The open swaps of this partition's SIMs, and what each {@link Step} does. Nothing but its swap
 * changes a locked SIM, or raises its version. See journal/writes-as-intents.md.
 */
public final class SwapIntents {
  static final int CHUNK = 185;

  private final EpsPart state;
  private final SortedMap<Long, SwapIntent> byLockedSim = new TreeMap<>();

  SwapIntents(EpsPart state) {
    this.state = state;
  }

  public boolean locks(long imsi) {
    return !byLockedSim.isEmpty() && byLockedSim.containsKey(imsi);
  }

  public Collection<SwapIntent> open() {
    return byLockedSim.values();
  }

  /** {@code put} writes a subscriber in every part, and {@code imsData} reads a row's. */
  public Answer apply(
      Applying entry,
      Provision.Swap request,
      Function<Provision.Put, Answer> put,
      IntFunction<ImsData> imsData) {
    int row = state.subscribers.find(request.key());
    return row == SubscriberTable.NO_ROW
        ? Refusal.CONFLICT.answer()
        : new Stepping(entry, request, row, put, imsData).apply();
  }

  /** Release 0.8.1 logged no intent, so each of its reservations becomes one. */
  public void adoptReservations() {
    state.cards.rowsThatNameAnother().forEach(this::adopt);
  }

  public void adopt(int row) {
    Subscriber sim = state.records.subscriber(row, false);
    if (sim.reservedFor() != Digits.NONE) {
      int before = state.subscribers.version(row) - 1;
      byLockedSim.putIfAbsent(
          sim.imsi(),
          new SwapIntent(sim.reservedFor(), SwapIntent.UNKNOWN_VERSION, sim.imsi(), before));
    }
  }

  void save(Chunks chunks) {
    chunks.addAll(
        CHUNK,
        byLockedSim.entrySet().stream()
            .map(lock -> saved(lock.getKey(), lock.getValue()))
            .toList());
  }

  private static Encodable saved(long imsi, SwapIntent intent) {
    return out -> out.putLong(imsi).put(intent);
  }

  void load(Decoder in) {
    for (int left = in.getInt(); left > 0; left--) {
      byLockedSim.put(in.getLong(), SwapIntent.decode(in));
    }
  }

  private final class Stepping {
    private final Applying entry;
    private final Provision.Swap request;
    private final SwapIntent intent;
    private final int row;
    private final Subscriber sim;
    private final Function<Provision.Put, Answer> put;
    private final IntFunction<ImsData> imsData;
    private final boolean isOpen;

    Stepping(
        Applying entry,
        Provision.Swap request,
        int row,
        Function<Provision.Put, Answer> put,
        IntFunction<ImsData> imsData) {
      this.entry = entry;
      this.request = request;
      this.row = row;
      this.put = put;
      this.imsData = imsData;
      intent = request.intent();
      sim = state.records.subscriber(row, false).withSeq(0);
      isOpen = intent.equals(byLockedSim.get(sim.imsi()));
    }

    Answer apply() {
      return switch (request.step()) {
        case OPEN -> isOpen ? stored() : open();
        case GIVE, INQUIRE -> isOpen ? given() : give();
        case TAKE -> take(requireNonNull(request.given()));
        case RETIRE ->
            release(
                sim.retired(intent.newImsi()).withImsData(shData().isEmpty() ? null : ImsData.NONE),
                request.takenVersion());
        case UNDO -> release(sim.becoming(SimStatus.ACTIVE, Digits.NONE), 0);
        case CLOSE -> close();
      };
    }

    private Answer open() {
      if (locks(sim.imsi()) || version() != intent.newVersion()) {
        return Refusal.CONFLICT.answer();
      }
      Answer answer = write(sim.becoming(sim.status(), intent.oldImsi()), 0);
      if (answer instanceof Answer.Stored) {
        byLockedSim.put(sim.imsi(), intent);
      }
      return answer;
    }

    private Answer give() {
      boolean adopted =
          intent.oldVersion() == SwapIntent.UNKNOWN_VERSION
              && sim.status() == SimStatus.SWAPPING
              && sim.successor() == intent.newImsi();
      if (locks(sim.imsi()) || !(adopted || version() == intent.oldVersion())) {
        return Refusal.CONFLICT.answer();
      }
      Subscriber swapping = sim.becoming(SimStatus.SWAPPING, intent.newImsi());
      Answer answer =
          adopted
              ? stored()
              : request.step() == Step.GIVE ? write(swapping, 0) : Refusal.CONFLICT.answer();
      if (answer instanceof Answer.Stored) {
        byLockedSim.put(sim.imsi(), intent);
        return given();
      }
      state.subscribers.voidWrites(entry, row); // So no other copy of this step can succeed.
      return answer;
    }

    private Answer given() {
      return new Answer.Given(
          sim.withImsData(shData()), version(), state.swaps.lineageOf(sim.imsi()));
    }

    private Answer take(Answer.Given given) {
      Subscriber old = given.sim();
      boolean hasTheNumber = old.msisdn() != Digits.NONE && old.msisdn() == sim.msisdn();
      if (!isOpen) {
        // It has ended, or one of the two partitions has lost history.
        return hasTheNumber ? stored() : Refusal.CONFLICT.answer();
      }
      if (version() > intent.newVersion() + 1) {
        return stored();
      }
      // Equal data must be written too, since a SIM drops its own as it gets a number.
      boolean anyHasData = !requireNonNull(old.imsData()).isEmpty() || !shData().isEmpty();
      Subscriber served =
          hasTheNumber ? sim : sim.withServiceOf(anyHasData ? old : old.withImsData(null));
      Answer answer = write(served.becoming(SimStatus.ACTIVE, intent.oldImsi()), given.version());
      if (answer instanceof Answer.Stored) {
        state.swaps.inherit(entry, given.lineage(), intent, version());
      } else if (hasTheNumber) {
        return stored();
      } else if (!Refusal.BUSY.matches(answer)) {
        close();
      }
      return answer;
    }

    private Answer release(Subscriber wanted, int takenVersion) {
      Answer answer = isOpen ? write(wanted, takenVersion) : stored();
      if (isOpen && answer instanceof Answer.Stored) {
        byLockedSim.remove(sim.imsi());
      }
      return answer;
    }

    private Answer close() {
      if (isOpen) {
        byLockedSim.remove(sim.imsi());
        state.provisioner.unreserve(entry, row, request.date());
      }
      return stored();
    }

    private Answer write(Subscriber wanted, int otherVersion) {
      return put.apply(
          new Provision.Put(wanted, version(), request.routedAway(), request.date(), otherVersion));
    }

    private ImsData shData() {
      return imsData.apply(row).ofNumber();
    }

    private Answer stored() {
      return new Answer.Stored(version(), false);
    }

    private int version() {
      return state.subscribers.version(row);
    }
  }
}
