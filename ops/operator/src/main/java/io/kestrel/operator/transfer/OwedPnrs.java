package io.kestrel.operator.transfer;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Uncancelled;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.agrona.collections.LongHashSet;

/** The PNRs that were owed at a backup's end. Earlier, another SIM may have had their numbers. */
final class OwedPnrs {
  final List<Uncancelled> atTheEnd;
  private final Map<Long, Long> lastNumbers = new HashMap<>();

  OwedPnrs(List<Uncancelled> lastDebts) {
    atTheEnd =
        lastDebts.stream().filter(owed -> owed.debt().cause() == Debt.Cause.NEW_DATA).toList();
    atTheEnd.forEach(owed -> owed.imsis().forEach(imsi -> lastNumbers.put(imsi, Digits.NONE)));
  }

  void onLatest(Subscriber row) {
    lastNumbers.replace(row.imsi(), row.msisdn());
  }

  LongHashSet numbers() {
    var numbers = new LongHashSet();
    atTheEnd.forEach(
        owed -> owed.imsis().forEach(imsi -> numbers.add(numberOf(owed.debt(), imsi))));
    numbers.remove(Digits.NONE);
    return numbers;
  }

  /** {@code holders} has the IMSI of each number that is restored. Other subscriptions end. */
  void handTo(Map<Long, Long> holders, ObjLongConsumer<Debt> owe) {
    for (Uncancelled owed : atTheEnd) {
      for (long imsi : owed.imsis()) {
        long number = numberOf(owed.debt(), imsi);
        long former = holders.containsKey(number) ? Debt.PRESENT_NUMBER : number;
        owe.accept(
            Debt.ofPnr(requireNonNull(owed.debt().subscription()), former),
            holders.getOrDefault(number, imsi));
      }
    }
  }

  private long numberOf(Debt pnr, long imsi) {
    return pnr.formerNumber() == Debt.PRESENT_NUMBER
        ? requireNonNull(lastNumbers.get(imsi))
        : pnr.formerNumber();
  }
}
