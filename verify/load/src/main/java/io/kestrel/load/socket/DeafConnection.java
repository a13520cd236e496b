package io.kestrel.load.socket;

import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.load.peer.Dialler;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.CloseHelper;

/** A frozen MME's connection. It reads the CEA and nothing more, and never gives up by itself. */
public final class DeafConnection implements Connection {
  private static final int TIMEOUT_MILLIS = 1000;

  private final SocketChannel channel;
  private ByteBuffer unsent = ByteBuffer.allocate(0);
  private Runnable closed = () -> {};

  private DeafConnection(SocketChannel channel) {
    this.channel = channel;
  }

  /** Blocks the owner until the CEA has come, which only this adversary's thread can afford. */
  public static void dial(
      Executor owner,
      InetSocketAddress address,
      Function<Connection, Dialler.Listener> opened,
      Consumer<Throwable> failed) {
    DeafConnection connection;
    try {
      connection = new DeafConnection(SocketChannel.open(address));
    } catch (IOException e) {
      failed.accept(e);
      return;
    }
    Listener listener = opened.apply(connection);
    connection.closed = () -> owner.execute(listener::onClose);
    try {
      listener.onMessage(connection.readOne(), 0);
    } catch (IOException e) {
      connection.close();
    }
  }

  private Message readOne() throws IOException {
    channel.socket().setSoTimeout(TIMEOUT_MILLIS);
    var in = new DataInputStream(channel.socket().getInputStream());
    int header = in.readInt();
    byte[] bytes = new byte[Math.clamp(header & 0xffffff, Message.HEADER_BYTES, Message.MAX_BYTES)];
    ByteBuffer.wrap(bytes).putInt(header);
    in.readFully(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    channel.configureBlocking(false);
    return new Message().wrap(bytes, 0);
  }

  @Override
  public byte[] localAddress() {
    return channel.socket().getLocalAddress().getAddress();
  }

  @Override
  public void send(MessageWriter message) {
    if (isWritable()) {
      unsent = ByteBuffer.wrap(message.toBytes());
      flush();
    }
  }

  @Override
  public boolean isWritable() {
    flush();
    return channel.isOpen() && !unsent.hasRemaining();
  }

  @Override
  public void close() {
    if (channel.isOpen()) {
      CloseHelper.quietClose(channel);
      closed.run();
    }
  }

  /** A frozen MME does not notice its timeouts, so only the agent ends the connection. */
  @Override
  public void reset() {}

  private void flush() {
    try {
      if (channel.isOpen() && unsent.hasRemaining()) {
        channel.write(unsent);
      }
    } catch (IOException e) {
      close();
    }
  }
}
