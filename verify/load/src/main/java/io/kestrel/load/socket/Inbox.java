package io.kestrel.load.socket;

import io.kestrel.diameter.Message;
import io.kestrel.load.peer.Lookout;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.Arrays;
import java.util.stream.Stream;

/** Cuts what the connections have read into messages, and hands those on in batches. */
final class Inbox {
  static final byte[] NONE = {};

  private static final int READ_BYTES = 32 << 10;

  Runnable beforeBatch = () -> {};

  /** The last read filled its buffer, so that its socket may hold more. */
  boolean wasFull;

  private final TurnClock clock;
  private final ByteBuffer received = ByteBuffer.allocateDirect(READ_BYTES);
  private final byte[] bytes = new byte[2 * (Message.MAX_BYTES + READ_BYTES)];
  private final Message[] messages =
      Stream.generate(Message::new).limit(Lookout.BATCH).toArray(Message[]::new);
  private final TcpConnection[] senders = new TcpConnection[Lookout.BATCH];
  private int count;
  private int usedBytes;

  Inbox(TurnClock clock) {
    this.clock = clock;
  }

  /** Reads on from the start of a message, and returns the start of one that is still cut short. */
  byte[] read(TcpConnection sender, ReadableByteChannel channel, byte[] partial)
      throws IOException {
    if (usedBytes > bytes.length / 2) {
      deliver();
    }
    wasFull = false;
    int read = channel.read(received.clear());
    if (read < 0) {
      throw new EOFException();
    }
    wasFull = read == READ_BYTES;
    clock.tick();
    int at = count == 0 ? 0 : usedBytes;
    System.arraycopy(partial, 0, bytes, at, partial.length);
    received.get(0, bytes, at + partial.length, read);
    usedBytes = at + partial.length + read;
    while (usedBytes - at >= Message.HEADER_BYTES) {
      int length = Message.lengthAt(bytes, at);
      if (length < Message.HEADER_BYTES || length > Message.MAX_BYTES) {
        deliver();
        throw new IOException("the stream cannot be framed (RFC 6733 2.1)");
      }
      if (length > usedBytes - at) {
        break;
      }
      sender.foresee(messages[count].wrap(bytes, at));
      senders[count++] = sender;
      at += length;
      if (count == Lookout.BATCH) {
        deliver();
      }
    }
    return at == usedBytes ? NONE : Arrays.copyOfRange(bytes, at, usedBytes);
  }

  void deliver() {
    int batch = count;
    count = 0;
    beforeBatch.run();
    for (int i = 0; i < batch; i++) {
      senders[i].deliver(messages[i], clock.getAsLong());
    }
  }
}
