package io.kestrel.transport;

import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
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

/** Reads the certificates that peers have shown, and judges them by a list of authorities. */
public final class PeerCertificates {
  private static final int DNS_NAME = 2;
  private static final String ANY_KEY_EXCHANGE = "UNKNOWN";

  private final X509TrustManager trust;

  public PeerCertificates(List<X509Certificate> authorities) throws SSLException {
    trust = trustIn(authorities);
  }

  /** Whether a finished handshake's certificate would pass now. */
  public boolean trusts(SslHandler tls) {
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

  public static List<String> namesOf(SslHandler tls) {
    try {
      return namesOf((X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException unverified) {
      return List.of();
    }
  }

  public static List<String> namesOf(X509Certificate certificate) {
    try {
      var names = certificate.getSubjectAlternativeNames();
      return names == null
          ? List.of()
          : names.stream()
              .filter(name -> name.get(0).equals(DNS_NAME))
              .map(name -> (String) name.get(1))
              .toList();
    } catch (CertificateParsingException unreadable) {
      return List.of();
    }
  }
}
