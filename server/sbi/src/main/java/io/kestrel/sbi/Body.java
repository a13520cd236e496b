package io.kestrel.sbi;

import io.kestrel.udm.http.HttpRequest;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Gathers the DATA frames of one stream. */
final class Body {
  private static final byte[] NONE = {};

  private byte[] bytes = NONE;
  private int length;

  /** Returns false, and takes nothing, if the body would be too large. */
  boolean add(ByteBuf data) {
    int end = length + data.readableBytes();
    if (end > HttpRequest.MAX_BODY_BYTES) {
      return false;
    }
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, 2 * length));
    }
    data.getBytes(data.readerIndex(), bytes, length, end - length);
    length = end;
    return true;
  }

  int capacity() {
    return bytes.length;
  }

  byte[] toBytes() {
    return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
  }
}
