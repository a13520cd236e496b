package io.kestrel.state.eps;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.state.entry.Applying;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongConsumer;

/**
 * The registered phones whose texts a report of "absent" holds back, oldest first. Only an MME that
 * has failed a text itself says when the phone is back, and a report does not prove that it has. So
 * each hold ends by itself.
 */
final class HeldTexts {
  /** Beyond this many, the oldest ends early. */
  static final int MAX_HOLDS = 4096;

  /**
   * @param index the entry of the report, or of the hold's end
   * @param over whether it has ended, so that the centres are trying again
   */
  record Hold(long imsi, long index, boolean over) implements Encodable {
    static Hold decode(Decoder in) {
      return new Hold(in.getLong(), in.getLong(), in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      out.putLong(imsi).putLong(index).putBoolean(over);
    }
  }

  private final SequencedMap<Long, Hold> holds = new LinkedHashMap<>();

  void add(Hold hold) {
    holds.putLast(hold.imsi, hold);
  }

  void begin(long imsi, Applying entry) {
    add(new Hold(imsi, entry.index(), false));
  }

  /**
   * A phone that is marked absent is reported again. That begins a hold, unless it may be of the
   * try that we have just asked for: alerts and failed texts would follow each other without end. A
   * full queue may have forgotten such a try.
   *
   * @param listed whether the centre was waiting already
   */
  void onFurtherReport(long imsi, Applying entry, boolean listed) {
    if (listed ? !holds.containsKey(imsi) && holds.size() < MAX_HOLDS : !has(imsi)) {
      begin(imsi, entry);
    }
  }

  boolean has(long imsi) {
    Hold hold = holds.get(imsi);
    return hold != null && !hold.over;
  }

  /** Whether a hold began at or before this entry, or there are too many. */
  boolean hasAnyToEnd(long lastIndex) {
    return holds.size() > MAX_HOLDS
        || (!holds.isEmpty() && holds.firstEntry().getValue().index <= lastIndex);
  }

  /** Ends those that are older than any retransmission, and passes their IMSIs on. */
  void end(Applying entry, LongConsumer ended) {
    while (hasAnyToEnd(entry.retransmissionIndex())) {
      Hold hold = holds.pollFirstEntry().getValue();
      if (!hold.over && entry.spares(hold.imsi)) {
        begin(hold.imsi, entry);
      } else if (!hold.over) {
        ended.accept(hold.imsi);
        if (holds.size() < MAX_HOLDS) {
          add(new Hold(hold.imsi, entry.index(), true));
        }
      }
    }
  }

  List<Hold> all() {
    return List.copyOf(holds.values());
  }
}
