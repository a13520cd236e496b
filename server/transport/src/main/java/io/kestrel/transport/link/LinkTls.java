package io.kestrel.transport.link;

import io.kestrel.codec.Endpoint;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/** A process's certificate, and the authority whose certificates it accepts. */
public final class LinkTls {
  private static final long CLOSE_NOTIFY_MILLIS = 200;

  private final SslContext dialling;
  private final SslContext accepting;

  private LinkTls(SslContext dialling, SslContext accepting) {
    this.dialling = dialling;
    this.accepting = accepting;
  }

  /** Reads PEM files, and proves with a handshake that they let {@code self} join a link. */
  public static LinkTls load(Endpoint self, Path authority, Path certificate, Path key)
      throws IOException {
    try {
      LinkTls tls =
          new LinkTls(
              build(
                  SslContextBuilder.forClient().keyManager(certificate.toFile(), key.toFile()),
                  authority),
              build(
                  SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                      .clientAuth(ClientAuth.REQUIRE),
                  authority));
      tls.shakeOwnHand(self);
      return tls;
    } catch (IllegalArgumentException | DecoderException | SSLException e) {
      throw new IOException(
          "%s with %s is not a valid certificate for %s under %s: %s"
              .formatted(certificate, key, self.commonName(), authority, Complaints.reason(e)),
          e);
    }
  }

  /** Throws unless the other end's certificate is that of the endpoint's process. */
  static void requirePeer(SslHandler handler, Endpoint claimed) throws SSLPeerUnverifiedException {
    String subject = handler.engine().getSession().getPeerPrincipal().getName();
    // An agent inside a node has that node's id, and its certificate.
    var holder = new Endpoint(Endpoint.Role.NODE, claimed.site(), claimed.process(), 0);
    if (!subject.equals("CN=" + claimed.commonName())
        && !subject.equals("CN=" + holder.commonName())) {
      throw new SSLPeerUnverifiedException(
          "the certificate is for " + subject + ", not " + claimed.commonName());
    }
  }

  SslHandler newHandler(ByteBufAllocator allocator, boolean dialled) {
    SslHandler handler = (dialled ? dialling : accepting).newHandler(allocator);
    // The link's own silence limit covers the handshake, and allows for our pauses.
    handler.setHandshakeTimeoutMillis(0);
    handler.setCloseNotifyFlushTimeoutMillis(CLOSE_NOTIFY_MILLIS);
    return handler;
  }

  private static SslContext build(SslContextBuilder builder, Path authority) throws SSLException {
    // A peer is known by its subject, not by the address at which it was reached.
    return builder
        .sslProvider(SslProvider.OPENSSL)
        .protocols("TLSv1.3")
        .trustManager(authority.toFile())
        .endpointIdentificationAlgorithm(null)
        .build();
  }

  private void shakeOwnHand(Endpoint self) throws SSLPeerUnverifiedException {
    SslHandler acceptor = newHandler(ByteBufAllocator.DEFAULT, false);
    var server = new EmbeddedChannel(acceptor);
    var client = new EmbeddedChannel(newHandler(ByteBufAllocator.DEFAULT, true));
    try {
      while (!client.outboundMessages().isEmpty()) {
        pass(client, server);
        pass(server, client);
      }
      requirePeer(acceptor, self);
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
    while (!from.outboundMessages().isEmpty()) {
      to.writeInbound(from.<Object>readOutbound());
    }
  }
}
