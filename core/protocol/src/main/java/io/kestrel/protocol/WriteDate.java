package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;

/**
 * Places a put or a deletion that may be late. It yields to every write of its subscriber that its
 * partition has committed after {@code index}, except those of its own writer.
 *
 * @param writer the number that the rows of one bulk load share, or {@link #NOBODY}
 */
public record WriteDate(long index, int writer) {
  public static final int NOBODY = 0;
  public static final int WRITER_BITS = 20;

  /** That of a write which yields to nothing. */
  public static final WriteDate PROMPT = new WriteDate(Long.MAX_VALUE, NOBODY);

  private static final int INDEX = 1;
  private static final int WRITER = 2;

  static WriteDate getAdded(Decoder in) {
    return new WriteDate(in.getAdded(INDEX, PROMPT.index), (int) in.getAdded(WRITER, NOBODY));
  }

  void putAdded(Encoder out) {
    out.putAdded(INDEX, index, PROMPT.index).putAdded(WRITER, writer, NOBODY);
  }
}
