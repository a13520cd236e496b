package io.kestrel.sbi;

import io.kestrel.transport.PeerCertificates;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLException;

/**
 * Mutual TLS with the ALPN name h2 (TS 33.501 13.1). A server must be certified for its URI's host.
 */
public final class SbiTls {
  private static final ApplicationProtocolConfig H2 =
      new ApplicationProtocolConfig(
          ApplicationProtocolConfig.Protocol.ALPN,
          ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
          ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
          ApplicationProtocolNames.HTTP_2);

  private final SslContext server;
  private final SslContext client;
  private final PeerCertificates peers;

  /** Reads our certificate chain and its key from PEM files. The authorities sign for peers. */
  public SbiTls(Path certificate, Path key, List<X509Certificate> authorities) throws SSLException {
    server =
        SslContextBuilder.forServer(certificate.toFile(), key.toFile())
            .trustManager(authorities)
            .clientAuth(ClientAuth.REQUIRE)
            .applicationProtocolConfig(H2)
            .build();
    client =
        SslContextBuilder.forClient()
            .keyManager(certificate.toFile(), key.toFile())
            .trustManager(authorities)
            .endpointIdentificationAlgorithm("HTTPS")
            .applicationProtocolConfig(H2)
            .build();
    peers = new PeerCertificates(authorities);
  }

  SslHandler server() {
    return server.newHandler(ByteBufAllocator.DEFAULT);
  }

  SslHandler client(String host, int port) {
    return client.newHandler(ByteBufAllocator.DEFAULT, host, port);
  }

  /** Whether a connection has shown a certificate that would pass now. */
  boolean trusts(Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return tls == null || (tls.handshakeFuture().isSuccess() && peers.trusts(tls));
  }
}
