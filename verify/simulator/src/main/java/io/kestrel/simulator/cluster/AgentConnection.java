package io.kestrel.simulator.cluster;

import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.simulator.world.Loop;
import io.kestrel.simulator.world.Socket;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An agent's end of a Diameter connection. */
final class AgentConnection implements Connection {
  private static final long LONG_QUEUE_BYTES = 64 << 10;

  private final Socket socket;
  private final Loop loop;
  private final Bugs bugs;
  private @Nullable Listener listener;
  private boolean closing;

  AgentConnection(Socket socket, Loop loop, Bugs bugs) {
    this.bugs = bugs;
    this.socket = socket;
    this.loop = loop;
  }

  void open(Function<Connection, Listener> accept) {
    loop.execute(() -> listener = accept.apply(this));
    socket.listen(
        bytes -> {
          long arrivedNanos = loop.process().clockNanos();
          loop.execute(() -> receive(bytes, arrivedNanos));
        },
        () -> loop.execute(this::end));
  }

  @Override
  public byte[] localAddress() {
    return new byte[4];
  }

  @Override
  public void send(MessageWriter message) {
    if (!closing) {
      byte[] bytes = message.toBytes();
      bugs.onDiameter(bytes);
      loop.write(() -> socket.send(bytes));
    }
  }

  @Override
  public long writtenBytes() {
    return socket.sentBytes();
  }

  @Override
  public boolean hasDelivered(long position) {
    return socket.deliveredBytes() >= position;
  }

  @Override
  public void limitDelivery(long nanos) {
    socket.setUserTimeout(nanos);
  }

  @Override
  public boolean isWritable() {
    return socket.queuedBytes() < LONG_QUEUE_BYTES;
  }

  @Override
  public void close() {
    closing = true;
    loop.write(socket::close);
  }

  @Override
  public void reset() {
    closing = true;
    socket.reset();
  }

  private void receive(byte[] bytes, long arrivedNanos) {
    if (!closing && listener != null) {
      listener.onMessage(new Message().wrap(bytes, 0), arrivedNanos);
    }
  }

  private void end() {
    closing = true;
    if (listener != null) {
      listener.onClose();
    }
  }
}
