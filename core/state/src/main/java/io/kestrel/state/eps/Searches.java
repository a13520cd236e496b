package io.kestrel.state.eps;

import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Iccid;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Plan;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.SubscriberFilter;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.Withheld;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.table.SubscriberTable.Flag;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Filters rows where they lie, so that only the matches cross a link. It changes nothing. */
public final class Searches {
  private final EpsPart state;

  Searches(EpsPart state) {
    this.state = state;
  }

  public Answer.Matches run(Provision.Search search, IntToLongFunction nextSeq) {
    int size = state.subscribers.size();
    int from = Math.min(search.fromRow(), size);
    long iccid = search.filter().iccid();
    int end = iccid == Iccid.NONE ? Math.min(size, from + Provision.Search.ROWS) : size;
    IntStream candidates =
        iccid == Iccid.NONE
            ? IntStream.range(from, end)
            : state.cards.rowsWith(iccid).filter(row -> row >= from).sorted();
    List<SubscriberState> found = new ArrayList<>();
    var measured = new Encoder();
    int count = 0;
    List<Long> withheld =
        state.withholding.withheld().stream().filter(imsi -> fits(imsi, search.filter())).toList();
    for (PrimitiveIterator.OfInt rows = candidates.iterator(); rows.hasNext(); ) {
      int row = rows.nextInt();
      try {
        if ((!withheld.isEmpty() && withheld.contains(state.subscribers.imsi(row)))
            || !matches(row, search.filter())) {
          continue;
        }
        count++;
        if (search.most() > 0) {
          found.add(state.records.describe(row, false, true, nextSeq));
          if (count == search.most()
              || measured.putSized(found.getLast()).size() >= Provision.Scan.FULL_BYTES) {
            end = row + 1;
            break;
          }
        }
      } catch (RuntimeException | StackOverflowError fault) {
        throw UnreadableException.at(state.subscribers.imsi(row), fault);
      }
    }
    return new Answer.Matches(
        count, found, end == size ? -1 : end, new Withheld(withheld, List.of()));
  }

  public boolean anyIsSwapping() {
    return state.plans.anyIsSwapping();
  }

  public long successorInASwap(long imsi) {
    int row = state.subscribers.find(imsi);
    return row != SubscriberTable.NO_ROW && state.statusOf(row) == SimStatus.SWAPPING
        ? state.cards.successor(row)
        : Digits.NONE;
  }

  private boolean matches(int row, SubscriberFilter filter) {
    SubscriberTable table = state.subscribers;
    if (!table.has(row, Flag.PROVISIONED) || !fits(table.imsi(row), filter)) {
      return false;
    }
    Plan plan = state.planOf(row).plan;
    return (filter.profile().isEmpty() || filter.profile().equals(plan.profile()))
        && (filter.barred().isEmpty() || filter.barred().contains(table.has(row, Flag.BARRED)))
        && (filter.status().isEmpty() || filter.status().contains(SimStatus.of(plan.own())))
        && begins(table.msisdn(row), filter.numberPrefix())
        && (filter.mmeKey() == 0 || isAt(row, filter.mmeKey()));
  }

  private static boolean fits(long imsi, SubscriberFilter filter) {
    return begins(imsi, filter.imsiPrefix())
        && (filter.imsis().isEmpty() || ImsiRange.anyHas(filter.imsis(), imsi));
  }

  private boolean isAt(int row, long mmeKey) {
    ServingNode mme = state.registrations.mme(row);
    return mme != null && mme.host().key() == mmeKey;
  }

  private static boolean begins(long digits, long prefix) {
    return prefix == Digits.NONE || new ImsiRange(prefix, prefix).has(digits);
  }
}
