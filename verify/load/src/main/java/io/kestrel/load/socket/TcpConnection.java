package io.kestrel.load.socket;

import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.load.peer.Dialler;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** A connection that gathers a turn's messages for one write. */
final class TcpConnection implements Connection {
  private static final int FIRST_BYTES = 16 << 10;
  private static final int LONG_QUEUE_BYTES = 1 << 20;
  private static final int MAX_QUEUE_BYTES = 16 << 20;
  private static final long CLOSE_NANOS = 2_000_000_000;

  Dialler.@Nullable Listener listener;

  private final Sockets sockets;
  private final SocketChannel channel;
  private final byte[] localAddress;
  private ByteBuffer unsent = ByteBuffer.allocateDirect(FIRST_BYTES);

  /** So much of its beginning has been written. */
  private int writtenBytes;

  /** The start of a message whose end has not arrived. */
  private byte[] partial = Inbox.NONE;

  private boolean closing;
  private boolean closed;
  private long closeByNanos;

  TcpConnection(Sockets sockets, SocketChannel channel) {
    this.sockets = sockets;
    this.channel = channel;
    localAddress = channel.socket().getLocalAddress().getAddress();
  }

  @Override
  public byte[] localAddress() {
    return localAddress;
  }

  @Override
  public void send(MessageWriter message) {
    if (closing) {
      return;
    }
    if (unsent.remaining() < message.length()) {
      int bytes = 2 * (unsent.position() + message.length());
      unsent = ByteBuffer.allocateDirect(bytes).put(unsent.flip());
    }
    unsent.put(message.array(), 0, message.length());
  }

  @Override
  public boolean isWritable() {
    return !closed && unsentBytes() < LONG_QUEUE_BYTES;
  }

  @Override
  public long queuedBytes() {
    return unsentBytes();
  }

  @Override
  public void close() {
    if (!closing) {
      closing = true;
      closeByNanos = sockets.clock.getAsLong() + CLOSE_NANOS;
    }
  }

  @Override
  public void reset() {
    closing = true;
    if (!closed) {
      closed = true;
      CloseHelper.quietClose(channel);
      if (listener != null) {
        sockets.owner.execute(listener::onClose);
      }
    }
  }

  void read() {
    try {
      partial = sockets.inbox.read(this, channel, partial);
    } catch (IOException e) {
      reset();
    }
  }

  void foresee(Message message) {
    if (listener != null) {
      listener.foresee(message);
    }
  }

  void deliver(Message message, long nowNanos) {
    if (!closing && listener != null) {
      listener.onMessage(message, nowNanos);
    }
  }

  /** False once the connection has gone. */
  boolean write() {
    try {
      if (!closed && unsentBytes() > 0) {
        int end = unsent.position();
        writtenBytes += channel.write(unsent.flip().position(writtenBytes));
        // Moving a long queue after each short write would cost more than the writes.
        if (writtenBytes >= end - writtenBytes) {
          unsent.compact();
          writtenBytes = 0;
        } else {
          unsent.limit(unsent.capacity()).position(end);
        }
      }
      if (closing && !closed && unsentBytes() == 0) {
        channel.setOption(StandardSocketOptions.SO_LINGER, -1);
        reset();
      }
    } catch (IOException e) {
      reset();
    }
    if (unsentBytes() > MAX_QUEUE_BYTES || closing && sockets.clock.getAsLong() > closeByNanos) {
      reset();
    }
    return !closed;
  }

  private int unsentBytes() {
    return unsent.position() - writtenBytes;
  }
}
