package io.kestrel.transport.link;

import static java.util.Objects.requireNonNull;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import io.kestrel.codec.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** One TCP connection, from its TLS handshake and hello to its close. */
// A failed write or close reaches exceptionCaught or channelInactive.
@SuppressWarnings("FutureReturnValueIgnored")
final class SocketLink extends ChannelInboundHandlerAdapter implements Link {
  /** Small, because a heartbeat waits behind whatever is queued. */
  static final int SOFT_BOUND_BYTES = 1 << 20;

  static final int HARD_BOUND_BYTES = 4 * MAX_MESSAGE_BYTES;

  private static final int USUAL_BATCH_BYTES = 4 << 10;

  private final Links links;
  private final Channel channel;
  private final SslHandler tls;
  private final boolean dialled;
  private final Frames frames = new Frames();
  private Encoder batch = new Encoder(USUAL_BATCH_BYTES);
  private @Nullable Endpoint peer;
  private boolean greeted;
  private boolean closed;
  private int silentSweeps;

  /** Takes over a connected channel. {@code wanted} is null if the peer dialled. */
  SocketLink(Links links, Channel channel, @Nullable Endpoint wanted) {
    this.links = links;
    this.channel = channel;
    this.peer = wanted;

    this.dialled = wanted != null;
    this.tls = links.settings().tls().get().newHandler(channel.alloc(), dialled);
    channel
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(SOFT_BOUND_BYTES / 2, SOFT_BOUND_BYTES));
    channel.pipeline().addLast(tls, this);
    if (dialled) {
      send(ourHello());
    }
  }

  @Override
  public Endpoint peer() {
    return requireNonNull(peer);
  }

  @Override
  public void send(Encodable message) {
    if (closed) {
      return;
    }
    if (batch.size() == 0) {
      links.flushLater(this);
    }
    batch.putSized(message);
    if (batch.size() > HARD_BOUND_BYTES) {
      overflow();
    }
  }

  @Override
  public boolean isWritable() {
    return !closed && batch.size() < SOFT_BOUND_BYTES && channel.isWritable();
  }

  @Override
  public boolean isFull() {
    return !closed && channel.isActive() && !isWritable();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      flush();
      channel.close();
      links.closeLater(this);
    }
  }

  boolean wasGreeted() {
    return greeted;
  }

  void flush() {
    int size = batch.size();
    if (size == 0) {
      return;
    }
    if (size + channel.bytesBeforeWritable() > HARD_BOUND_BYTES && channel.isActive()) {
      overflow();
      return;
    }
    ByteBuf bytes = channel.alloc().directBuffer(size).writeBytes(batch.array(), 0, size);
    if (size > 2 * SOFT_BOUND_BYTES) {
      batch = new Encoder(USUAL_BATCH_BYTES);
    } else {
      batch.clear();
    }
    if (channel.isActive()) {
      channel.writeAndFlush(bytes, channel.voidPromise());
    } else {
      bytes.release();
    }
  }

  /** Silence is counted in sweeps, so that a pause of our own counts as one. */
  void sweep(int handshakeSweeps, int openSweeps) {
    if (++silentSweeps > (greeted ? openSweeps : handshakeSweeps)) {
      fail(greeted ? "it fell silent" : "it did not answer the handshake");
    } else if (greeted) {
      refuseStranger();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object received) {
    ByteBuf bytes = (ByteBuf) received;
    try {
      if (!closed) {
        frames.add(bytes);
        silentSweeps = 0;
        links.reactor().tick();
        deliver();
      }
    } catch (MalformedException | SSLPeerUnverifiedException e) {
      fail(Complaints.reason(e));
    } catch (RuntimeException | Error failure) {
      links.reactor().fail(failure);
    } finally {
      bytes.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail("it closed the connection");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    fail(Complaints.reason(failure));
  }

  private void deliver() throws SSLPeerUnverifiedException {
    Decoder message;
    while (!closed && (message = frames.next()) != null) {
      if (greeted) {
        links.core().onMessage(this, message);
      } else {
        onHello(Hello.decode(message));
      }
    }
  }

  private void onHello(Hello theirs) throws SSLPeerUnverifiedException {
    LinkTls.requirePeer(tls, theirs.from());
    if (!dialled) {
      // Sent before the check, so that the dialler too can log why it was refused.
      peer = theirs.from();
      send(ourHello());
    }
    ourHello().requireMatch(theirs);
    refuseStranger();
    if (!theirs.knowsPeer()) {
      fail(
          "its cluster file does not list %s; give both the same file"
              .formatted(links.self().commonName()));
    }
    if (closed) {
      return;
    }
    if (theirs.from().role() == Endpoint.Role.AGENT) {
      // One read of up to 64 KiB a turn. A shard that took in all of a flood would fall silent.
      channel
          .config()
          .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
          .maxMessagesPerRead(1);
    }
    greeted = true;
    links.open(this);
  }

  private void refuseStranger() {
    if (!links.settings().isMember().test(peer())) {
      fail("it is not in the cluster file");
    }
  }

  private Hello ourHello() {
    return Hello.of(links.self(), peer(), links.settings());
  }

  private void overflow() {
    batch = new Encoder(USUAL_BATCH_BYTES);
    fail("it does not keep up with what is sent to it");
  }

  void fail(String reason) {
    if (!closed) {
      String who = who();
      links.complain(who, (greeted ? "Lost a link with " : "No link with ") + who + ": " + reason);
      close();
    }
  }

  private String who() {
    if (peer != null) {
      return peer.commonName();
    }
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getHostString()
        : "a caller";
  }
}
