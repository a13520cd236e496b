package io.kestrel.state.eps;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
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
   * @param index the entry of the report
   */
  record Hold(long imsi, long index) implements Encodable {
    static Hold decode(Decoder in) {
      return new Hold(in.getLong(), in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      out.putLong(imsi).putLong(index);
    }
  }

  private final SequencedMap<Long, Hold> holds = new LinkedHashMap<>();

  void add(Hold hold) {
    holds.putLast(hold.imsi, hold);
  }

  boolean has(long imsi) {
    return holds.containsKey(imsi);
  }

  /** Whether a hold began at or before this entry, or there are too many. */
  boolean hasAnyToEnd(long lastIndex) {
    return holds.size() > MAX_HOLDS
        || (!holds.isEmpty() && holds.firstEntry().getValue().index <= lastIndex);
  }

  /** Ends all of those, and passes their IMSIs on. */
  void end(long lastIndex, LongConsumer ended) {
    while (hasAnyToEnd(lastIndex)) {
      ended.accept(holds.pollFirstEntry().getKey());
    }
  }

  List<Hold> all() {
    return List.copyOf(holds.values());
  }
}
