package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/**
 * How far a reader has followed one partition. It means the same at every site.
 *
 * @param history names the log in which the indexes count; a waiver or a new cluster has another
 * @param index the reader has every change up to this entry
 * @param scanIndex 0 unless it is scanning. It has the rows before {@code row} up to this entry.
 * @param row where that scan goes on
 * @param ahead whether it has a state from after that entry, which older events must not follow
 */
public record FeedPosition(int history, long index, long scanIndex, int row, boolean ahead)
    implements Encodable {
  /** Fits every history. */
  public static final int NO_HISTORY = 0;

  /** Before every row, also one that was written before level 7. */
  public static final FeedPosition START = new FeedPosition(NO_HISTORY, -1);

  /** Stands for the last entry, whichever that is when it is first used. */
  public static final FeedPosition NOW = new FeedPosition(NO_HISTORY, 0);

  public FeedPosition(int history, long index) {
    this(history, index, 0, 0, false);
  }

  public boolean isSound() {
    return history == NO_HISTORY
        ? equals(START) || equals(NOW)
        : index >= START.index && (scanIndex == 0 ? row == 0 : scanIndex >= index && row >= 0);
  }

  public static FeedPosition decode(Decoder in) {
    return new FeedPosition(
        in.getInt(), in.getVarLong(), in.getVarLong(), (int) in.getVarLong(), in.getBoolean());
  }

  @Override
  public void encode(Encoder out) {
    out.putInt(history).putVarLong(index).putVarLong(scanIndex).putVarLong(row).putBoolean(ahead);
  }
}
