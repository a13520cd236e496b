package io.kestrel.state;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Uncancelled;
import java.util.ArrayList;
import java.util.List;

/** A backup and its restore, without the tools. */
public final class Restores {
  private Restores() {}

  /** What gives a new partition the rows and the debts of this one. */
  public static List<Request.Change> changesFor(PartitionState lost) {
    Answer.Page backup = lost.eps.records.scan(new Provision.Scan(0, 0, 99, true, true), _ -> 0);
    List<Request.Change> changes = new ArrayList<>();
    backup.subscribers().forEach(row -> changes.add(new Provision.Put(row.subscriber(), 0)));
    changes.add(new Maintenance.Suspect(0, List.of()));
    for (Uncancelled owed : backup.uncancelled()) {
      if (owed.debt().cause() == Debt.Cause.RESET) {
        changes.add(new Maintenance.Suspect(0, List.of(owed.mme())));
        continue;
      }
      for (long imsi : owed.imsis()) {
        if (owed.isCutOff()) {
          changes.add(new Maintenance.Cancel(imsi, List.of(owed.mme())));
        }
        if (owed.debt().cause() != Debt.Cause.CUT_OFF) {
          changes.add(new Maintenance.Renew(imsi, owed.debt()));
        }
      }
    }
    return changes;
  }
}
