package io.kestrel.transport.diameter;

import io.kestrel.transport.PeerCertificates;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One connection's TLS, between its framer and its queue. It touches no socket. */
final class TlsSession {
  private final SslHandler tls;
  private final SendQueue queue;
  private final EmbeddedChannel channel;
  private @Nullable Throwable failure;

  TlsSession(SslHandler tls, SendQueue queue) {
    this.tls = tls;
    this.queue = queue;
    // Timers do not run in an embedded channel.
    tls.setHandshakeTimeoutMillis(0);
    tls.setCloseNotifyFlushTimeoutMillis(0);
    channel =
        new EmbeddedChannel(
            tls,
            new ChannelInboundHandlerAdapter() {
              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                failure = failure == null ? cause : failure;
              }
            });
  }

  boolean isEstablished() {
    return tls.handshakeFuture().isSuccess();
  }

  List<String> peerNames() {
    return PeerCertificates.namesOf(tls);
  }

  boolean isTrustedBy(DiameterTls settings) {
    return settings.trusts(tls);
  }

  /** Takes bytes from the peer. {@link #nextPlain} then gives what they have completed. */
  void decrypt(ByteBuffer received) throws IOException {
    channel.writeInbound(copy(received));
    proceed();
  }

  /** The caller releases it. */
  @Nullable ByteBuf nextPlain() {
    return channel.readInbound();
  }

  /** Until the handshake has ended, the bytes wait. */
  void encrypt(ByteBuffer plain) throws IOException {
    var _ = channel.writeAndFlush(copy(plain), channel.voidPromise());
    proceed();
  }

  /** Tells the peer that no more will come. */
  void finish() throws IOException {
    var _ = tls.closeOutbound();
    proceed();
  }

  /** Passes on what TLS has for the peer, an alert too, and then throws if TLS has failed. */
  void proceed() throws IOException {
    channel.runPendingTasks();
    for (ByteBuf records; (records = channel.readOutbound()) != null; ) {
      try {
        queue.write(records.nioBuffer());
      } finally {
        records.release();
      }
    }
    if (failure != null) {
      throw new IOException(failure.getMessage(), failure);
    }
  }

  void discard() {
    channel.unsafe().close(channel.voidPromise());
    channel.runPendingTasks();
    channel.releaseInbound();
    channel.releaseOutbound();
  }

  private ByteBuf copy(ByteBuffer bytes) {
    return channel.alloc().directBuffer(bytes.remaining()).writeBytes(bytes);
  }
}
