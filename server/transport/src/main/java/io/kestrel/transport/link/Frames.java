package io.kestrel.transport.link;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.MalformedException;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream into messages, each behind a little-endian 32-bit length. They are read in place
 * from one array, so that a message costs no buffer of its own.
 */
final class Frames {
  private static final int USUAL_BYTES = 4 << 10;
  private static final int KEPT_BYTES = 1 << 20;

  private final int mostBytes;
  private byte[] bytes = new byte[USUAL_BYTES];
  private final Decoder view = new Decoder();
  private int start;
  private int end;

  Frames(int mostBytes) {
    this.mostBytes = mostBytes;
  }

  void add(ByteBuf received) {
    int length = received.readableBytes();
    int at = claim(length);
    received.readBytes(bytes, at, length);
  }

  void add(Decoder received) {
    int at = claim(received.remaining());
    System.arraycopy(received.array(), received.position(), bytes, at, received.remaining());
  }

  /** The next whole message, if there is one. It is valid until the next call. */
  @Nullable Decoder next() {
    int body = start + Integer.BYTES;
    if (body > end) {
      return null;
    }
    int length = view.wrap(bytes, start, Integer.BYTES).getInt();
    if (length < 0 || length > mostBytes) {
      throw new MalformedException("a message is longer than " + mostBytes + " bytes");
    }
    if (length > end - body) {
      return null;
    }
    start = body + length;
    return view.wrap(bytes, body, length);
  }

  private int claim(int length) {
    int held = end - start;
    if (held == 0 && bytes.length > KEPT_BYTES) {
      moveTo(new byte[Math.max(USUAL_BYTES, length)]);
    } else if (held + length > bytes.length) {
      moveTo(new byte[Math.max(held + length, 2 * bytes.length)]);
    } else if (start > 0) {
      moveTo(bytes);
    }
    end += length;
    return end - length;
  }

  private void moveTo(byte[] target) {
    System.arraycopy(bytes, start, target, 0, end - start);
    bytes = target;
    end -= start;
    start = 0;
  }
}
