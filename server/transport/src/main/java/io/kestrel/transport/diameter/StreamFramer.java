package io.kestrel.transport.diameter;

import io.kestrel.diameter.Message;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.TooLongFrameException;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Cuts a stream into messages by the length in each header. A read is copied once, to an array that
 * the thread's connections share, and its messages are viewed there. Only one that is cut short is
 * kept here.
 */
final class StreamFramer {
  private static final int LENGTH_END = 4;
  private static final int USUAL_BYTES = 1 << 10;

  private final byte[] shared;
  private final Consumer<Message> receiver;
  private final Message view;
  private byte[] partial = new byte[USUAL_BYTES];
  private int partialBytes;

  StreamFramer(byte[] shared, Message view, Consumer<Message> receiver) {
    this.view = view;
    this.shared = shared;
    this.receiver = receiver;
  }

  /**
   * Passes on each message that these bytes complete. A bad length throws, and the stream is then
   * lost.
   */
  void add(ByteBuf received) {
    while (received.isReadable()) {
      if (partialBytes > 0) {
        extendPartial(received);
      } else {
        cut(received);
      }
    }
  }

  private void cut(ByteBuf received) {
    int end = Math.min(shared.length, received.readableBytes());
    received.readBytes(shared, 0, end);
    int start = 0;
    while (end - start >= LENGTH_END && lengthAt(shared, start) <= end - start) {
      receiver.accept(view.wrap(shared, start, end));
      start = view.offset() + view.length();
    }
    partialBytes = end - start;
    makeRoom(partialBytes);
    System.arraycopy(shared, start, partial, 0, partialBytes);
  }

  private void extendPartial(ByteBuf received) {
    int wanted = partialBytes < LENGTH_END ? LENGTH_END : lengthAt(partial, 0);
    int taken = Math.min(wanted - partialBytes, received.readableBytes());
    makeRoom(partialBytes + taken);
    received.readBytes(partial, partialBytes, taken);
    partialBytes += taken;
    if (partialBytes >= LENGTH_END && partialBytes == lengthAt(partial, 0)) {
      partialBytes = 0;
      receiver.accept(view.wrap(partial, 0));
    }
  }

  private void makeRoom(int bytes) {
    if (bytes > partial.length) {
      partial = Arrays.copyOf(partial, Math.max(bytes, 2 * partial.length));
    }
  }

  private static int lengthAt(byte[] bytes, int offset) {
    int length = Message.lengthAt(bytes, offset);
    if (length < Message.HEADER_BYTES) {
      throw new CorruptedFrameException("a message is shorter than its header");
    }
    if (length > Message.MAX_BYTES) {
      throw new TooLongFrameException("a message is longer than " + Message.MAX_BYTES + " bytes");
    }
    return length;
  }
}
