package io.kestrel.transport.diameter;

import io.kestrel.diameter.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Cuts a stream into messages by the length in each header. A thread's connections all read into
 * one array, which so stays in the cache, and their messages are viewed there. Only one that is cut
 * short is kept here, until the next read.
 *
 * <pre>
 *  ... | the message that was cut short | room for a read |
 * </pre>
 */
final class StreamFramer {
  static final int READ_BYTES = 64 << 10;

  private static final int LENGTH_END = 4;

  /** Where every read begins. */
  private static final int ROOM = Message.MAX_BYTES;

  /** One thread's. */
  static final class Shared {
    private final byte[] bytes = new byte[ROOM + READ_BYTES];
    private final ByteBuffer buffer = ByteBuffer.wrap(bytes);
    private final Message view = new Message();
  }

  private final Shared shared;
  private final Consumer<Message> receiver;
  private byte[] partial = {};
  private int partialBytes;

  StreamFramer(Shared shared, Consumer<Message> receiver) {
    this.shared = shared;
    this.receiver = receiver;
  }

  /** Where the stream's next bytes go. It is valid until the thread asks any framer again. */
  ByteBuffer room(int bytes) {
    return shared.buffer.limit(ROOM + Math.min(bytes, READ_BYTES)).position(ROOM);
  }

  /**
   * Passes on each message that the bytes put there complete.
   *
   * @throws IOException for a bad length, after which the stream is lost (RFC 6733 2.1)
   */
  void cut() throws IOException {
    byte[] bytes = shared.bytes;
    Message view = shared.view;
    int end = shared.buffer.position();
    int start = ROOM - partialBytes;
    System.arraycopy(partial, 0, bytes, start, partialBytes);
    while (end - start >= LENGTH_END && lengthAt(bytes, start) <= end - start) {
      receiver.accept(view.wrap(bytes, start, end));
      start = view.offset() + view.length();
    }
    partialBytes = end - start;
    if (partialBytes > partial.length) {
      partial = new byte[Math.min(2 * partialBytes, Message.MAX_BYTES)];
    }
    System.arraycopy(bytes, start, partial, 0, partialBytes);
  }

  private static int lengthAt(byte[] bytes, int offset) throws IOException {
    int length = Message.lengthAt(bytes, offset);
    if (length < Message.HEADER_BYTES) {
      throw new IOException("a message is shorter than its header");
    }
    if (length > Message.MAX_BYTES) {
      throw new IOException("a message is longer than " + Message.MAX_BYTES + " bytes");
    }
    return length;
  }
}
