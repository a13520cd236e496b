package io.kestrel.transport.diameter;

import io.kestrel.transport.PeerCertificates;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLException;

/**
 * Mutual TLS from the first byte (RFC 6733 13.1). A certificate is matched against the peer's
 * Origin-Host, not its address, so that check comes with the capabilities exchange.
 */
public final class DiameterTls {

  private final SslContext server;
  private final SslContext client;
  private final PeerCertificates peers;

  /** Reads our certificate chain and its key from PEM files. The authorities sign for peers. */
  public DiameterTls(Path certificate, Path key, List<X509Certificate> authorities)
      throws SSLException {
    server =
        SslContextBuilder.forServer(certificate.toFile(), key.toFile())
            .trustManager(authorities)
            .clientAuth(ClientAuth.REQUIRE)
            .build();
    client =
        SslContextBuilder.forClient()
            .keyManager(certificate.toFile(), key.toFile())
            .trustManager(authorities)
            .endpointIdentificationAlgorithm(null)
            .build();
    peers = new PeerCertificates(authorities);
  }

  boolean trusts(SslHandler tls) {
    return peers.trusts(tls);
  }

  SslHandler server() {
    return server.newHandler(ByteBufAllocator.DEFAULT);
  }

  SslHandler client() {
    return client.newHandler(ByteBufAllocator.DEFAULT);
  }
}
