package io.kestrel.transport.diameter;

import io.netty.channel.ChannelException;
import io.netty.channel.unix.NativeInetAddress;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A TCP socket. */
final class TcpWire implements Wire {
  private static final int SOL_TCP = 6;
  private static final int TCP_USER_TIMEOUT = 18;
  private static final long SIOCOUTQ = 0x5411;
  private static final long SIOCOUTQNSD = 0x894B;

  /** A listening socket. */
  record Server(Socket socket, InetSocketAddress address) implements Source {
    /** Netty's form of an address of IPv6, behind its length. */
    private static final int ADDRESS_BYTES = 26;

    static Server bind(InetSocketAddress address, int backlog) throws IOException {
      Socket socket = newSocket(address);
      try {
        socket.setReuseAddress(true);
        socket.bind(address);
        socket.listen(backlog);
        return new Server(socket, socket.localAddress());
      } catch (IOException failure) {
        socket.close();
        throw failure;
      }
    }

    @Override
    public int descriptor() {
      return socket.intValue();
    }

    @Override
    public @Nullable Wire accept() throws IOException {
      byte[] peer = new byte[ADDRESS_BYTES];
      int accepted = socket.accept(peer);
      return accepted < 0
          ? null
          : new TcpWire(new Socket(accepted), NativeInetAddress.address(peer, 1, peer[0]));
    }

    @Override
    public void close() {
      new TcpWire(socket, address).close(true);
    }
  }

  private final Socket socket;
  private final InetAddress remote;
  private final TcpBytes in;
  private final TcpBytes out;

  private TcpWire(Socket socket, InetSocketAddress remote) {
    this.socket = socket;
    this.remote = remote.getAddress();
    in = new TcpBytes(socket.intValue());
    out = new TcpBytes(socket.intValue());
  }

  /** Begins to connect. */
  static Wire dial(InetSocketAddress address) throws IOException {
    Socket socket = newSocket(address);
    try {
      socket.connect(address);
      return new TcpWire(socket, address);
    } catch (IOException failure) {
      socket.close();
      throw failure;
    }
  }

  @Override
  public int descriptor() {
    return socket.intValue();
  }

  @Override
  public boolean finishConnect() throws IOException {
    return socket.finishConnect() && socket.remoteAddress() != null;
  }

  @Override
  public void open() throws IOException {
    socket.setTcpNoDelay(true);
    socket.setSoLinger(0);
  }

  @Override
  public List<InetAddress> localHosts() {
    InetSocketAddress local = socket.localAddress();
    return local == null ? List.of() : List.of(local.getAddress());
  }

  @Override
  public List<InetAddress> remoteHosts() {
    return List.of(remote);
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    return in.receive(into);
  }

  @Override
  public void write(ByteBuffer from) throws IOException {
    out.send(from);
  }

  @Override
  public boolean getsHealthChecks() {
    return true;
  }

  @Override
  public boolean showsDelivery() {
    return true;
  }

  @Override
  public long undeliveredBytes() {
    return Ioctl.ask(descriptor(), SIOCOUTQ);
  }

  @Override
  public long unsentBytes() {
    return Ioctl.ask(descriptor(), SIOCOUTQNSD);
  }

  @Override
  public void limitDelivery(long nanos) throws IOException {
    socket.setIntOpt(SOL_TCP, TCP_USER_TIMEOUT, (int) (nanos / 1_000_000));
  }

  @Override
  public void close(boolean orderly) {
    try {
      try {
        socket.setSoLinger(orderly ? -1 : 0);
      } finally {
        socket.close();
      }
    } catch (IOException gone) {
      // Linux frees the descriptor all the same.
    }
  }

  private static Socket newSocket(InetSocketAddress address) throws IOException {
    if (address.isUnresolved()) {
      throw new IOException("the host name is unknown");
    }
    try {
      return Socket.newSocketStream();
    } catch (ChannelException refused) {
      throw new IOException(refused.getMessage(), refused);
    }
  }
}
