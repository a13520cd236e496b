package io.kestrel.transport.diameter;

import com.sun.nio.sctp.AbstractNotificationHandler;
import com.sun.nio.sctp.AssociationChangeNotification;
import com.sun.nio.sctp.HandlerResult;
import com.sun.nio.sctp.MessageInfo;
import com.sun.nio.sctp.SctpChannel;
import com.sun.nio.sctp.SctpStandardSocketOptions;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channel;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An SCTP socket (RFC 6458). It reads all streams, and writes to stream 0 in order, as a CLR must
 * not overtake a ULA. Linux does not tell what it has delivered.
 */
final class Association implements Wire {
  /** RFC 6733 2.1.1. */
  private static final int DIAMETER_PAYLOAD = 46;

  private static final int SOL_SCTP = 132;
  private static final int SCTP_RTOINFO = 0;
  private static final int SCTP_ASSOCINFO = 1;
  private static final int RTOINFO_BYTES = 16;
  private static final int ASSOCINFO_BYTES = 20;
  private static final int MAX_RETRANSMISSIONS_OFFSET = 4;

  /** Above the 200 ms for which a peer may hold a SACK. Linux waits from 1 to 60 s. */
  private static final int LEAST_RTO_MILLIS = 500;

  private static final int MOST_RTO_MILLIS = 1000;

  /** Linux refuses more than its limits for two paths add up to. */
  private static final int MOST_RETRANSMISSIONS = 10;

  private final SctpChannel channel;
  private final int descriptor;
  private final MessageInfo header =
      MessageInfo.createOutgoing(null, 0).payloadProtocolID(DIAMETER_PAYLOAD);
  private final Changes changes = new Changes();

  Association(SctpChannel channel, int descriptor) {
    this.channel = channel;
    this.descriptor = descriptor;
  }

  /** Closes the channel if it throws. */
  static Association of(SctpChannel channel) throws IOException {
    try {
      channel.configureBlocking(false);
      return new Association(channel, descriptorOf(channel));
    } catch (IOException failure) {
      channel.close();
      throw failure;
    }
  }

  static int descriptorOf(Channel channel) throws IOException {
    try {
      return (int) Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(channel);
    } catch (ReflectiveOperationException failure) {
      throw new IOException("cannot reach SCTP's socket: " + failure, failure);
    }
  }

  @Override
  public int descriptor() {
    return descriptor;
  }

  @Override
  public boolean finishConnect() throws IOException {
    return channel.finishConnect();
  }

  @Override
  public void open() throws IOException {
    channel.setOption(SctpStandardSocketOptions.SCTP_NODELAY, true);
    channel.setOption(SctpStandardSocketOptions.SO_LINGER, 0);
  }

  /** A wildcard stands for every address of this host, of which a peer can use only some. */
  @Override
  public List<InetAddress> localHosts() throws IOException {
    List<InetAddress> peers = hosts(channel.getRemoteAddresses());
    boolean near = peers.stream().anyMatch(InetAddress::isLoopbackAddress);
    List<InetAddress> all = hosts(channel.getAllLocalAddresses());
    List<InetAddress> usable =
        all.stream()
            .filter(host -> !host.isLinkLocalAddress() && (near || !host.isLoopbackAddress()))
            .filter(host -> peers.stream().anyMatch(peer -> peer.getClass() == host.getClass()))
            .toList();
    return usable.isEmpty() ? all : usable;
  }

  @Override
  public List<InetAddress> remoteHosts() throws IOException {
    return hosts(channel.getRemoteAddresses());
  }

  /** Each call of the kernel gives one message at most. */
  @Override
  public int read(ByteBuffer into) throws IOException {
    int start = into.position();
    while (into.hasRemaining()) {
      MessageInfo received = channel.receive(into, null, changes);
      if (changes.fault != null) {
        throw new IOException(changes.fault);
      }
      if (received == null) {
        break;
      }
      if (received.bytes() < 0) {
        return into.position() > start ? into.position() - start : -1;
      }
    }
    return into.position() - start;
  }

  /** Peers expect one Diameter message in each of SCTP's, which the kernel takes whole or not. */
  @Override
  public void write(ByteBuffer from) throws IOException {
    while (from.hasRemaining()) {
      int length = from.getInt(from.position()) & 0xffffff;
      if (channel.send(from.slice(from.position(), length), header) == 0) {
        return;
      }
      from.position(from.position() + length);
    }
  }

  @Override
  public boolean getsHealthChecks() {
    return false;
  }

  @Override
  public boolean showsDelivery() {
    return false;
  }

  @Override
  public long undeliveredBytes() {
    return 0;
  }

  @Override
  public long unsentBytes() {
    return 0;
  }

  /**
   * A message that gets no SACK takes another path within a second, and the kernel aborts when it
   * has tried once a second until the limit.
   */
  @Override
  public void limitDelivery(long nanos) throws IOException {
    int timeouts = (int) (nanos / 1_000_000 / MOST_RTO_MILLIS);
    int retransmissions = Math.clamp(timeouts - 1, 1, MOST_RETRANSMISSIONS);
    ByteBuffer timers = option(RTOINFO_BYTES);
    timers.asIntBuffer().put(0).put(MOST_RTO_MILLIS).put(MOST_RTO_MILLIS).put(LEAST_RTO_MILLIS);
    var socket = new Socket(descriptor);
    socket.setRawOpt(SOL_SCTP, SCTP_RTOINFO, timers);
    socket.setRawOpt(
        SOL_SCTP,
        SCTP_ASSOCINFO,
        option(ASSOCINFO_BYTES).putShort(MAX_RETRANSMISSIONS_OFFSET, (short) retransmissions));
  }

  @Override
  public void close(boolean orderly) {
    try (channel) {
      channel.setOption(SctpStandardSocketOptions.SO_LINGER, orderly ? -1 : 0);
    } catch (IOException gone) {
      // Linux frees the descriptor all the same.
    }
  }

  private static ByteBuffer option(int bytes) {
    return ByteBuffer.allocate(bytes).order(ByteOrder.nativeOrder());
  }

  private static List<InetAddress> hosts(Set<SocketAddress> addresses) {
    return addresses.stream()
        .map(address -> ((InetSocketAddress) address).getAddress())
        .sorted(Comparator.comparing(InetAddress::getHostAddress))
        .toList();
  }

  private static final class Changes extends AbstractNotificationHandler<@Nullable Object> {
    @Nullable String fault;

    @Override
    public HandlerResult handleNotification(
        AssociationChangeNotification change, @Nullable Object nothing) {
      switch (change.event()) {
        case COMM_LOST -> fault = "its association was lost";
        // The association would go on, with a peer that has forgotten its capabilities exchange.
        case RESTART -> fault = "it has restarted";
        case COMM_UP, CANT_START, SHUTDOWN -> {}
      }
      return fault == null ? HandlerResult.CONTINUE : HandlerResult.RETURN;
    }
  }
}
