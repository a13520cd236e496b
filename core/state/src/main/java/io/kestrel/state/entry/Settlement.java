package io.kestrel.state.entry;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.LittleEndian;
import io.kestrel.codec.MalformedException;
import io.kestrel.protocol.CopyOutcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One replica's batch: how its copies of notices ended, and the notices that it would send next.
 */
public final class Settlement implements Encodable {
  private static final int OUTCOME_BITS = 3;
  private static final long ID_MASK = -1 >>> OUTCOME_BITS;
  private static final CopyOutcome[] OUTCOMES = CopyOutcome.values();

  /**
   * Asks for a copy of the notice that still has this id.
   *
   * @param route one of the claiming site's
   */
  public record Claim(long imsi, long id, long route) implements Encodable {
    static Claim decode(Decoder in) {
      return new Claim(in.getLong(), in.getLong(), in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      out.putLong(imsi).putLong(id).putLong(route);
    }
  }

  public final List<Claim> claims = new ArrayList<>(0);

  /** The low bits of a copy's id, then its outcome. */
  private int[] ends;

  private int endCount;

  public Settlement(int expectedEnds) {
    ends = new int[expectedEnds];
  }

  public static Settlement decode(Decoder in) {
    int count = Math.clamp(in.getVarLong(), 0, Integer.MAX_VALUE / Integer.BYTES);
    byte[] bytes = in.array();
    int at = in.position();
    in.skip(count * Integer.BYTES);
    Settlement settlement = new Settlement(count);
    settlement.endCount = count;
    for (int i = 0; i < count; i++) {
      int end = LittleEndian.getInt(bytes, at + i * Integer.BYTES);
      if ((end & (1 << OUTCOME_BITS) - 1) >= OUTCOMES.length) {
        throw MalformedException.unknown("outcome", end);
      }
      settlement.ends[i] = end;
    }
    for (long left = in.getVarLong(); left > 0; left--) {
      settlement.claims.add(Claim.decode(in));
    }
    return settlement;
  }

  public void addEnd(long copyId, CopyOutcome outcome) {
    if (endCount == ends.length) {
      ends = Arrays.copyOf(ends, 2 * endCount + 1);
    }
    ends[endCount++] = (int) copyId << OUTCOME_BITS | outcome.ordinal();
  }

  public int ends() {
    return endCount;
  }

  /** The highest id up to {@code lastId} that has the bits which were kept. */
  public long copyId(int place, long lastId) {
    return lastId - (lastId - (ends[place] >>> OUTCOME_BITS) & ID_MASK);
  }

  public CopyOutcome outcome(int place) {
    return OUTCOMES[ends[place] & (1 << OUTCOME_BITS) - 1];
  }

  @Override
  public void encode(Encoder out) {
    int at = out.putVarLong(endCount).claim(endCount * Integer.BYTES);
    for (int i = 0; i < endCount; i++) {
      LittleEndian.putInt(out.array(), at + i * Integer.BYTES, ends[i]);
    }
    out.putVarLong(claims.size());
    for (int i = 0; i < claims.size(); i++) {
      out.put(claims.get(i));
    }
  }
}
