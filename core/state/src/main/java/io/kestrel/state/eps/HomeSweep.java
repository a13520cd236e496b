package io.kestrel.state.eps;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Visit;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.table.SubscriberTable.Flag;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Brings each attached phone's mark of roaming in line with a change of homePlmns. */
public final class HomeSweep {
  private final EpsPart state;
  private List<Long> plmns = List.of();

  /** It goes down, since later rows were registered by the new list. */
  private int rowsLeft;

  /** The networks that the changes of this sweep have taken off the list. */
  private List<Long> dropped = List.of();

  HomeSweep(EpsPart state) {
    this.state = state;
  }

  /** Whether the last sweep went by these. */
  public boolean has(List<Long> homePlmns) {
    return plmns.equals(homePlmns);
  }

  Answer begin(Applying entry, List<Long> homePlmns) {
    if (entry.since(Level.V9) && state.subscribers.size() > 0) {
      dropped =
          Stream.concat(dropped.stream(), plmns.stream())
              .filter(plmn -> !homePlmns.contains(plmn))
              .toList();
    }
    plmns = homePlmns;
    rowsLeft = state.subscribers.size();
    return Answer.DONE;
  }

  /** The list may have changed since the backup. */
  void onLocated(int row, Maintenance.Locate restored) {
    int roamersPlmn = restored.mme().visitedPlmn();
    int plmn = roamersPlmn == ServingNode.NO_PLMN ? restored.homePlmn() : roamersPlmn;
    if (plmn != ServingNode.NO_PLMN) {
      state.activities.onLocated(row, plmn);
    }
    if (isMisjudged(row)) {
      rowsLeft = Math.max(rowsLeft, row + 1);
    }
  }

  boolean isUnderWay() {
    return rowsLeft > 0;
  }

  void step(Applying entry) {
    int end = Math.max(0, rowsLeft - Provisioner.SWEEP_ROWS);
    for (int updates = 0; rowsLeft > end && updates < Provisioner.SWEEP_UPDATES; rowsLeft--) {
      int row = rowsLeft - 1;
      if (isMisjudged(row) && state.registrations.update(row, entry, Withdrawn.NOTHING)) {
        updates++;
      }
    }
    if (rowsLeft == 0) {
      dropped = List.of();
    }
  }

  /** Corrects the row, also ahead of the sweep, and adds what its MME must then delete. */
  Withdrawn review(int row, Applying entry, Withdrawn change) {
    if (row >= rowsLeft || !isMisjudged(row)) {
      return change;
    }
    boolean roams = !state.subscribers.has(row, Flag.ROAMING);
    ServingNode mme = Objects.requireNonNull(state.registrations.mme(row));
    int plmn = roams ? (int) Visit.plmn(state.activities.visit(row)) : ServingNode.NO_PLMN;
    Profile before = state.records.told(row).profile();
    if (!state.registrations.renewMme(
        row, new ServingNode(mme.host(), mme.smsNumber(), mme.features(), plmn))) {
      state.registrations.withdraw(row, entry);
      return change;
    }
    state.subscribers.set(row, Flag.ROAMING, roams);
    // A change of its plan that is still being spread concerns it where it was.
    Withdrawn unswept = Objects.requireNonNullElse(state.planOf(row).change, Withdrawn.NOTHING);
    return change
        .and(state.sentApns.narrow(unswept, row, mme))
        .and(Withdrawn.between(before, state.records.told(row).profile(), entry));
  }

  void save(Encoder out) {
    out.putInt(rowsLeft).putAll(plmns, out::putLong);
    if (!dropped.isEmpty()) {
      out.putAll(dropped, out::putLong);
    }
  }

  void load(Decoder in) {
    rowsLeft = in.getInt();
    plmns = in.getAll(Decoder::getLong);
    dropped = in.remaining() > 0 ? in.getAll(Decoder::getLong) : List.of();
  }

  private boolean isMisjudged(int row) {
    ServingNode mme = state.registrations.mme(row);
    if (mme == null) {
      return false;
    }
    if (state.subscribers.has(row, Flag.ROAMING)) {
      return plmns.contains((long) mme.visitedPlmn());
    }
    long plmn = Visit.plmn(state.activities.visit(row));
    if (plmn == Digits.NONE) {
      // An earlier release's backup or ULR has left no network. It may be any that was dropped.
      return dropped.stream().anyMatch(former -> !isOwn(row, former));
    }
    return !isHome(row, plmn);
  }

  boolean isHome(int row, long plmn) {
    return plmns.contains(plmn) || isOwn(row, plmn);
  }

  private boolean isOwn(int row, long plmn) {
    return Digits.unpack(state.subscribers.imsi(row)).startsWith(Digits.unpack(plmn));
  }
}
