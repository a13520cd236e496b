package io.kestrel.transport.diameter;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Mutual TLS from the first byte (RFC 6733 13.1). A certificate is matched against the peer's
 * Origin-Host, not its address, so that check comes with the capabilities exchange.
 */
public final class DiameterTls {
  private static final int DNS_NAME = 2;
  private static final String ANY_KEY_EXCHANGE = "UNKNOWN";

  private final SslContext server;
  private final SslContext client;
  private final X509TrustManager trust;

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
    trust = trustIn(authorities);
  }

  /** Whether a finished handshake's certificate would pass now. */
  boolean trusts(SslHandler tls) {
    try {
      Certificate[] shown = tls.engine().getSession().getPeerCertificates();
      X509Certificate[] chain = Arrays.copyOf(shown, shown.length, X509Certificate[].class);
      if (tls.engine().getUseClientMode()) {
        trust.checkServerTrusted(chain, ANY_KEY_EXCHANGE);
      } else {
        trust.checkClientTrusted(chain, ANY_KEY_EXCHANGE);
      }
      return true;
    } catch (SSLPeerUnverifiedException | CertificateException refused) {
      return false;
    }
  }

  SslHandler server() {
    return server.newHandler(ByteBufAllocator.DEFAULT);
  }

  SslHandler client() {
    return client.newHandler(ByteBufAllocator.DEFAULT);
  }

  private static X509TrustManager trustIn(List<X509Certificate> authorities) throws SSLException {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate each : authorities) {
        store.setCertificateEntry("authority" + store.size(), each);
      }
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (IOException | GeneralSecurityException e) {
      throw new SSLException("cannot use the authorities: " + e.getMessage(), e);
    }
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
