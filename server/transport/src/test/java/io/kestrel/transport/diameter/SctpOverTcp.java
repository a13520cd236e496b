package io.kestrel.transport.diameter;

import com.sun.nio.sctp.AbstractNotificationHandler;
import com.sun.nio.sctp.AssociationChangeNotification;
import com.sun.nio.sctp.AssociationChangeNotification.AssocChangeEvent;
import com.sun.nio.sctp.HandlerResult;
import com.sun.nio.sctp.MessageInfo;
import com.sun.nio.sctp.NotificationHandler;
import com.sun.nio.sctp.SctpChannel;
import com.sun.nio.sctp.SctpSocketOption;
import com.sun.nio.sctp.SctpStandardSocketOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.spi.SelectorProvider;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stands in for the JDK's channel, since few kernels have SCTP. Its bytes go by TCP. */
final class SctpOverTcp extends SctpChannel {
  /** The kernel may give a message in parts. */
  private static final int PART_BYTES = 1400;

  record Sent(int bytes, int stream, int payload, boolean unordered) {}

  final Queue<Sent> sent = new ConcurrentLinkedQueue<>();
  final Queue<AssocChangeEvent> changes = new ConcurrentLinkedQueue<>();

  /** How many more messages the kernel takes. */
  final Semaphore room = new Semaphore(1000);

  private final Wire tcp;
  private boolean orderly = true;

  SctpOverTcp(Wire tcp) {
    super(SelectorProvider.provider());
    this.tcp = tcp;
  }

  @Override
  public <T> @Nullable MessageInfo receive(
      ByteBuffer into, T attachment, NotificationHandler<T> handler) throws IOException {
    for (AssocChangeEvent event; (event = changes.poll()) != null; ) {
      if (((AbstractNotificationHandler<T>) handler)
              .handleNotification(new Change(event), attachment)
          == HandlerResult.RETURN) {
        return null;
      }
    }
    int bytes = tcp.read(into.slice(into.position(), Math.min(into.remaining(), PART_BYTES)));
    into.position(into.position() + Math.max(0, bytes));
    return bytes == 0 ? null : new Received(bytes);
  }

  @Override
  public int send(ByteBuffer message, MessageInfo header) throws IOException {
    if (!room.tryAcquire()) {
      return 0;
    }
    int bytes = message.remaining();
    sent.add(
        new Sent(bytes, header.streamNumber(), header.payloadProtocolID(), header.isUnordered()));
    while (message.hasRemaining()) {
      tcp.write(message);
    }
    return bytes;
  }

  @Override
  public <T> SctpChannel setOption(SctpSocketOption<T> option, T value) {
    if (option.equals(SctpStandardSocketOptions.SO_LINGER)) {
      orderly = !value.equals(0);
    }
    return this;
  }

  @Override
  public Set<SocketAddress> getAllLocalAddresses() {
    return addresses("192.0.2.1", "198.51.100.1", "127.0.0.1", "169.254.0.1", "2001:db8::1");
  }

  @Override
  public Set<SocketAddress> getRemoteAddresses() {
    return addresses("198.51.100.2", "192.0.2.2");
  }

  @Override
  protected void implCloseSelectableChannel() {
    tcp.close(orderly);
  }

  private static Set<SocketAddress> addresses(String... hosts) {
    return Set.copyOf(
        Stream.of(hosts)
            .map(host -> new InetSocketAddress(InetAddress.ofLiteral(host), 3868))
            .toList());
  }

  @Override
  public com.sun.nio.sctp.Association association() {
    throw new UnsupportedOperationException();
  }

  @Override
  public SctpChannel bind(SocketAddress local) {
    throw new UnsupportedOperationException();
  }

  @Override
  public SctpChannel bindAddress(InetAddress host) {
    throw new UnsupportedOperationException();
  }

  @Override
  public SctpChannel unbindAddress(InetAddress host) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean connect(SocketAddress remote) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean connect(SocketAddress remote, int streamsOut, int streamsIn) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isConnectionPending() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean finishConnect() {
    throw new UnsupportedOperationException();
  }

  @Override
  public SctpChannel shutdown() {
    throw new UnsupportedOperationException();
  }

  @Override
  public <T> T getOption(SctpSocketOption<T> option) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Set<SctpSocketOption<?>> supportedOptions() {
    throw new UnsupportedOperationException();
  }

  @Override
  protected void implConfigureBlocking(boolean block) {
    throw new UnsupportedOperationException();
  }

  private static final class Change extends AssociationChangeNotification {
    private final AssocChangeEvent event;

    Change(AssocChangeEvent event) {
      this.event = event;
    }

    @Override
    public AssocChangeEvent event() {
      return event;
    }

    @Override
    public com.sun.nio.sctp.Association association() {
      throw new UnsupportedOperationException();
    }
  }

  private static final class Received extends MessageInfo {
    private final int bytes;

    Received(int bytes) {
      this.bytes = bytes;
    }

    @Override
    public int bytes() {
      return bytes;
    }

    @Override
    public com.sun.nio.sctp.Association association() {
      throw new UnsupportedOperationException();
    }

    @Override
    public SocketAddress address() {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isComplete() {
      throw new UnsupportedOperationException();
    }

    @Override
    public MessageInfo complete(boolean complete) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isUnordered() {
      throw new UnsupportedOperationException();
    }

    @Override
    public MessageInfo unordered(boolean unordered) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int payloadProtocolID() {
      throw new UnsupportedOperationException();
    }

    @Override
    public MessageInfo payloadProtocolID(int payload) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int streamNumber() {
      throw new UnsupportedOperationException();
    }

    @Override
    public MessageInfo streamNumber(int stream) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long timeToLive() {
      throw new UnsupportedOperationException();
    }

    @Override
    public MessageInfo timeToLive(long millis) {
      throw new UnsupportedOperationException();
    }
  }
}
