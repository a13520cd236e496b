package io.kestrel.protocol;

import io.kestrel.aka.HomeKey;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Asks a node for the MSIN that a SUCI conceals, since only nodes have the home network's keys.
 * Answered with {@link Answer.Revealed}. It needs level 9.
 */
public record Reveal(int scheme, int keyId, byte[] output) implements Request.Keyed {
  private static final long KEYS = 1_000_000;

  /** Any partition will do. This spreads the work, and gives it a call's failover. */
  @Override
  public long key() {
    return KEYS + Math.floorMod(Arrays.hashCode(output), KEYS);
  }

  @Override
  public Operation operation() {
    return Operation.REVEAL;
  }

  /** The answer of a node with this key under the id, or with none. It takes some 50 µs. */
  public Answer answerWith(@Nullable HomeKey key) {
    boolean known = key != null && key.profile().scheme == scheme;
    byte[] text = key != null && known ? key.reveal(output) : null;
    return new Answer.Revealed(known, text == null ? new byte[0] : text);
  }

  static Reveal decode(Decoder in) {
    return new Reveal(in.getByte(), in.getByte(), in.getBytes());
  }

  @Override
  public void encode(Encoder out) {
    operation().begin(out).putByte(scheme).putByte(keyId).putBytes(output);
  }
}
