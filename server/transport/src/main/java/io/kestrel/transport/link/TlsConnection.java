package io.kestrel.transport.link;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** One TCP connection of a trunk, from its TLS handshake and hello to its close. */
// A failed write or close reaches exceptionCaught or channelInactive.
@SuppressWarnings("FutureReturnValueIgnored")
final class TlsConnection extends ChannelInboundHandlerAdapter implements Strands.Strand {
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  /** What may wait here, unsent. The rest stays in the outbox, for whichever has room first. */
  private static final int UNSENT_BYTES = 16 << 10;

  /** The most that Netty takes in one. */
  private static final int READ_BYTES = 64 << 10;

  private static final int MOST_READS = 16;

  private final Trunks thread;
  private final EpollSocketChannel channel;
  private final Handshake handshake;
  private final SslHandler tls;
  private final Frames pieces = new Frames(HEADER_BYTES + Strands.PIECE_BYTES);
  private final EpollTcpInfo tcp = new EpollTcpInfo();
  private @Nullable Trunk trunk;
  private int agentThreads;
  private boolean closed;
  private int sweeps;

  /** Takes over a connected channel. */
  TlsConnection(Trunks thread, EpollSocketChannel channel, Handshake handshake) {
    this.thread = thread;
    this.channel = channel;
    this.handshake = handshake;
    tls = thread.settings.tls().get().newHandler(channel.alloc(), handshake.dialler != null);
    channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(UNSENT_BYTES, UNSENT_BYTES));
    // Otherwise it stops at the mark behind each record, and a piece takes several system calls.
    tls.setWrapDataSize(HEADER_BYTES + Strands.PIECE_BYTES);
    tls.handshakeFuture().addListener(_ -> sweeps = 0);
    channel.pipeline().addLast(tls, this);
    Hello ours = handshake.ours();
    if (ours != null) {
      greet(ours);
      if (ours.from().site() != ours.to().site()) {
        reportAnswer();
      }
    }
  }

  private void reportAnswer() {
    long startNanos = System.nanoTime();
    tls.handshakeFuture()
        .addListener(outcome -> {
          if (outcome.isSuccess()) {
            thread.onAnswerFromAnotherSite(System.nanoTime() - startNanos);
          }
        });
  }

  @Nullable Trunk trunk() {
    return trunk;
  }

  @Override
  public int room(boolean inWindow) {
    if (!channel.isActive() || !channel.isWritable()) {
      return 0;
    }
    if (!inWindow) {
      return Integer.MAX_VALUE;
    }
    channel.tcpInfo(tcp);
    long inFlight = tcp.unacked() - tcp.sacked() - tcp.lost() + tcp.retrans();
    long bytes = (tcp.sndCwnd() - inFlight) * tcp.sndMss();
    // Headers and TLS must fit too: a byte beyond the window could wait for a round trip.
    return Math.clamp(bytes - bytes / 512 - 64, 0, Integer.MAX_VALUE);
  }

  @Override
  public void write(long number, byte[] bytes, int offset, int length) {
    ByteBuf piece = channel.alloc().directBuffer(HEADER_BYTES + length);
    write(
        piece
            .writeIntLE(Long.BYTES + length)
            .writeLongLE(number)
            .writeBytes(bytes, offset, length));
  }

  @Override
  public void setReading(boolean reading) {
    channel.config().setAutoRead(reading);
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      channel.close();
    }
  }

  /** Gives up a handshake of which one step has lasted over so many sweeps. */
  void sweep(int mostSweeps) {
    if (++sweeps > mostSweeps) {
      fail("it did not answer the handshake");
    }
  }

  void fail(String reason) {
    if (closed) {
      return;
    }
    if (trunk == null) {
      complain(reason);
    } else {
      // Later, since a write can fail in the midst of the trunk's round of its connections.
      Trunk bereft = trunk;
      thread.reactor.execute(() -> {
        if (!bereft.strands.lose(this)) {
          bereft.close(reason);
        }
      });
    }
    close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object received) {
    ByteBuf bytes = (ByteBuf) received;
    try {
      pieces.add(bytes);
      thread.reactor.tick();
      Decoder piece;
      while (!closed && (piece = pieces.next()) != null) {
        if (trunk != null) {
          trunk.strands.onPiece(this, piece, thread.reactor.nowNanos());
        } else {
          onHello(Hello.decode(piece));
        }
      }
    } catch (MalformedException | SSLPeerUnverifiedException e) {
      if (trunk != null) {
        trunk.close(Complaints.reason(e));
      }
      fail(Complaints.reason(e));
    } catch (RuntimeException | Error failure) {
      thread.reactor.fail(failure);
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

  private void onHello(Hello theirs) throws SSLPeerUnverifiedException {
    LinkTls.requirePeer(tls, theirs.from());
    Hello ours = handshake.ours();
    if (ours == null) {
      // Sent before the check, so that the dialler too can log why it was refused.
      ours = handshake.answer(theirs, thread.oldest);
      greet(ours);
    }
    List<TrunkPlan.Ends> links = handshake.conclude(ours, theirs);
    if (ours.from().site() != theirs.from().site()) {
      channel.config().setTcpNotSentLowAt(UNSENT_BYTES);
    }
    agentThreads = agentThreadsOf(links);
    ration();
    trunk = thread.join(this, ours, theirs, links, handshake.dialler);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    ration();
    super.channelReadComplete(context);
  }

  /**
   * Each agent thread's calls and replies get one read of up to 64 KiB a turn, since a shard that
   * took in all of a flood would fall silent. Parcels cost little, and calls would wait behind
   * those that were left unread.
   */
  private void ration() {
    int reads = CoreLinks.SHARDS_BOUND_BYTES / READ_BYTES;
    if (agentThreads > 0) {
      reads = trunk != null && trunk.wasBusyWithParcels() ? MOST_READS : agentThreads;
    }
    channel
        .config()
        .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
        .maxMessagesPerRead(reads);
  }

  private static int agentThreadsOf(List<TrunkPlan.Ends> links) {
    return (int)
        links.stream()
            .flatMap(ends -> Stream.of(ends.dialling(), ends.accepting()))
            .filter(end -> end.role() == Endpoint.Role.AGENT)
            .distinct()
            .limit(MOST_READS)
            .count();
  }

  private void greet(Hello hello) {
    Encoder framed = new Encoder().putSized(hello);
    write(channel.alloc().directBuffer().writeBytes(framed.array(), 0, framed.size()));
  }

  private void write(ByteBuf bytes) {
    channel.writeAndFlush(bytes, channel.voidPromise());
  }

  /** A trunk that fails to widen still works, so that is not worth a line. */
  private void complain(String reason) {
    if (!handshake.widens()) {
      Hello ours = handshake.ours();
      InetSocketAddress address = channel.remoteAddress();
      String host = address != null ? address.getHostString() : "a caller";
      String who = ours != null ? ours.to().commonName() : host;
      thread.complain(who, "No link with " + who + ": " + reason);
    }
  }
}
