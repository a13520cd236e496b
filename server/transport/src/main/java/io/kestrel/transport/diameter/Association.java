package io.kestrel.transport.diameter;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import com.sun.nio.sctp.SctpChannel;
import com.sun.nio.sctp.SctpStandardSocketOptions;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** The options of an SCTP socket that Netty does not offer (RFC 6458 8.1). */
record Association(SctpChannel channel) implements BridgedConnection.Socket {
  private static final int SOL_SCTP = 132;
  private static final int SCTP_RTOINFO = 0;
  private static final int SCTP_ASSOCINFO = 1;
  private static final int ASSOCINFO_BYTES = 20;
  private static final int MAX_RETRANSMISSIONS_OFFSET = 4;

  /** Above the 200 ms for which a peer may hold a SACK. Linux waits from 1 to 60 s. */
  private static final int LEAST_RTO_MILLIS = 500;

  private static final int MOST_RTO_MILLIS = 1000;

  /** Linux refuses more than its limits for two paths add up to. */
  private static final int MOST_RETRANSMISSIONS = 10;

  private static final MethodHandle SETSOCKOPT =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("setsockopt"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));

  /** A wildcard stands for every address of this host, of which a peer can use only some. */
  @Override
  public List<byte[]> localAddresses() throws IOException {
    List<InetAddress> peers = hosts(channel.getRemoteAddresses());
    boolean near = peers.stream().anyMatch(InetAddress::isLoopbackAddress);
    List<InetAddress> all = hosts(channel.getAllLocalAddresses());
    List<InetAddress> usable =
        all.stream()
            .filter(host -> !host.isLinkLocalAddress() && (near || !host.isLoopbackAddress()))
            .filter(host -> peers.stream().anyMatch(peer -> peer.getClass() == host.getClass()))
            .toList();
    return (usable.isEmpty() ? all : usable).stream().map(InetAddress::getAddress).toList();
  }

  @Override
  public List<byte[]> remoteAddresses() throws IOException {
    return hosts(channel.getRemoteAddresses()).stream().map(InetAddress::getAddress).toList();
  }

  @Override
  public void setAbortive(boolean abortive) throws IOException {
    channel.setOption(SctpStandardSocketOptions.SO_LINGER, abortive ? 0 : -1);
  }

  /**
   * A message that gets no SACK takes another path within a second, and the kernel aborts when it
   * has tried once a second until the limit.
   */
  @Override
  public void limitDelivery(long nanos) throws IOException {
    int timeouts = (int) (nanos / 1_000_000 / MOST_RTO_MILLIS);
    try (Arena arena = Arena.ofConfined()) {
      set(
          SCTP_RTOINFO,
          arena.allocateFrom(JAVA_INT, 0, MOST_RTO_MILLIS, MOST_RTO_MILLIS, LEAST_RTO_MILLIS));
      MemorySegment limits = arena.allocate(ASSOCINFO_BYTES, Integer.BYTES);
      int retransmissions = Math.clamp(timeouts - 1, 1, MOST_RETRANSMISSIONS);
      limits.set(JAVA_SHORT, MAX_RETRANSMISSIONS_OFFSET, (short) retransmissions);
      set(SCTP_ASSOCINFO, limits);
    }
  }

  private void set(int option, MemorySegment value) throws IOException {
    int status;
    try {
      int descriptor =
          (int) Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(channel);
      status =
          (int) SETSOCKOPT.invokeExact(descriptor, SOL_SCTP, option, value, (int) value.byteSize());
    } catch (Throwable failure) {
      throw new IOException("cannot set SCTP's timers: " + failure, failure);
    }
    if (status != 0) {
      throw new IOException("the kernel refused SCTP option " + option);
    }
  }

  private static List<InetAddress> hosts(Set<SocketAddress> addresses) {
    return addresses.stream()
        .map(address -> ((InetSocketAddress) address).getAddress())
        .sorted(Comparator.comparing(InetAddress::getHostAddress))
        .toList();
  }
}
