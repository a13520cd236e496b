package io.kestrel.transport.diameter;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * Mutual TLS from the first byte (RFC 6733 13.1). A certificate is matched against the peer's
 * Origin-Host, not its address, so that check comes with the capabilities exchange.
 */
public final class DiameterTls {
  private static final int DNS_NAME = 2;

  private final SslContext server;
  private final SslContext client;

  /** Reads PEM files: our certificate chain, its key, and the authorities that sign for peers. */
  public DiameterTls(Path certificate, Path key, Path authorities) throws SSLException {
    server =
        SslContextBuilder.forServer(certificate.toFile(), key.toFile())
            .trustManager(authorities.toFile())
            .clientAuth(ClientAuth.REQUIRE)
            .build();
    client =
        SslContextBuilder.forClient()
            .keyManager(certificate.toFile(), key.toFile())
            .trustManager(authorities.toFile())
            .endpointIdentificationAlgorithm(null)
            .build();
  }

  SslHandler server(Channel channel) {
    return server.newHandler(channel.alloc());
  }

  SslHandler client(Channel channel) {
    return client.newHandler(channel.alloc());
  }

  static List<String> peerNames(SslHandler tls) {
    try {
      var certificate = (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
      var names = certificate.getSubjectAlternativeNames();
      return names == null
          ? List.of()
          : names.stream()
              .filter(name -> name.get(0).equals(DNS_NAME))
              .map(name -> (String) name.get(1))
              .toList();
    } catch (SSLPeerUnverifiedException | CertificateParsingException unverified) {
      return List.of();
    }
  }
}
