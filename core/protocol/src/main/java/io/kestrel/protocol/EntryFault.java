package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/**
 * An entry that has made the code throw, for the operator.
 *
 * @param key the IMSI or number that it names, or {@link Digits#NONE}
 * @param kind what sort of entry it is
 * @param kept how many entries wait to be applied, once it is set aside
 */
public record EntryFault(long index, long key, String kind, Stage stage, int kept)
    implements Encodable {
  /** All but the last two are those of a replica that has halted there. */
  public enum Stage {
    /** The state is being read from disk again. */
    RELOADING,
    /** The replica waits for the other sites' word, or for the state of one that has got past. */
    AWAITS_SITES,
    /** Only the operator may set this one aside. */
    AWAITS_ORDER,
    /** Nothing can be set aside until the upgrade is finalized. */
    AWAITS_LEVEL,
    /** Some site has applied the entry, or this one cannot get as far again. */
    AWAITS_STATE,
    SET_ASIDE,
    /** The subscriber is served, but reads of many pass it over. */
    UNREADABLE;

    public boolean isOfAHalt() {
      return compareTo(SET_ASIDE) < 0;
    }
  }

  static EntryFault decode(Decoder in) {
    return new EntryFault(
        in.getLong(), in.getLong(), in.getString(), in.getEnum(Stage.values()), in.getInt());
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(index).putLong(key).putString(kind).putEnum(stage).putInt(kept);
  }
}
