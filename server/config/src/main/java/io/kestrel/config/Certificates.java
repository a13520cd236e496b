package io.kestrel.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemReader;

/** Reads X.509 certificates. */
public final class Certificates {
  private static final List<ASN1Encodable> CURVES =
      List.of(
          SECObjectIdentifiers.secp256r1,
          SECObjectIdentifiers.secp384r1,
          SECObjectIdentifiers.secp521r1);

  /** The JDK takes every block of a PEM file for a certificate. RFC 7468 5.1 has the labels. */
  private static final Pattern BLOCK =
      Pattern.compile("-----BEGIN (?:X\\.?509 |TRUSTED )?CERTIFICATE-----([^-]*+)(-----END)?");

  private Certificates() {}

  /** Those of a file, in its order: at least one. Its keys, lists and comments are passed over. */
  public static List<X509Certificate> in(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    try {
      var factory = CertificateFactory.getInstance("X.509");
      List<Certificate> all = new ArrayList<>();
      for (Matcher block = BLOCK.matcher(new String(bytes, ISO_8859_1)); block.find(); ) {
        if (block.group(2) == null) {
          throw new CertificateException("one is cut short");
        }
        byte[] der = Base64.getMimeDecoder().decode(block.group(1));
        all.add(factory.generateCertificate(new ByteArrayInputStream(der)));
      }
      if (all.isEmpty()) { // It may be in DER or PKCS #7.
        all.addAll(factory.generateCertificates(new ByteArrayInputStream(bytes)));
      }
      if (all.isEmpty()) {
        throw new CertificateException("the file is empty");
      }
      return all.stream().map(X509Certificate.class::cast).toList();
    } catch (CertificateException | IllegalArgumentException e) {
      throw new IOException(file + " is not a certificate in PEM", e);
    }
  }

  /** Whether a file of authorities has this one, perhaps with other dates. */
  public static boolean vouchesFor(Path file, X509Certificate authority) throws IOException {
    return in(file).stream()
        .anyMatch(each ->
            each.getPublicKey().equals(authority.getPublicKey())
                && each.getSubjectX500Principal().equals(authority.getSubjectX500Principal()));
  }

  public static boolean hasRevocationList(Path file) throws IOException {
    return Files.readString(file, ISO_8859_1).contains("-----BEGIN X509 CRL-----");
  }

  /**
   * A TLS library takes a key that does not fit, and fails only each handshake.
   *
   * @param takesPss the JDK's TLS can use an RSA-PSS key, and BoringSSL cannot
   */
  public static void requirePair(Path certificate, Path key, boolean takesPss) {
    try {
      PublicKey certified = in(certificate).getFirst().getPublicKey();
      if (isBeyondTls(certified, takesPss)) {
        throw new ConfigException(
            certificate
                + " has a kind of key that TLS cannot use here;"
                + " use plain RSA, or ECDSA on P-256, P-384 or P-521");
      }
      if (!signsFor(privateKey(key), certified)) {
        throw new ConfigException(
            key + " is not the key of " + certificate + "; replace the two together");
      }
    } catch (IOException e) {
      throw new ConfigException(String.valueOf(e.getMessage()));
    }
  }

  /** The JDK and Netty pass over a certificate that is cut short, which locks its peers out. */
  static void requireWhole(Path file) {
    try (var pem = new PemReader(new StringReader(YamlFile.textOf(file)))) {
      while (pem.readPemObject() != null) {}
    } catch (IOException | DecoderException _) {
      throw new ConfigException(file + " is not a certificate in PEM, or is cut short");
    }
  }

  private static boolean isBeyondTls(PublicKey key, boolean takesPss) {
    var kind = SubjectPublicKeyInfo.getInstance(key.getEncoded()).getAlgorithm();
    return (key.getAlgorithm().equals("RSASSA-PSS") && !takesPss)
        || (key.getAlgorithm().equals("EC") && !CURVES.contains(kind.getParameters()));
  }

  private static PrivateKey privateKey(Path file) throws IOException {
    String advice = file + " is not a private key in PEM, without a password";
    try (var pem = new PEMParser(new StringReader(Secrets.read(file)))) {
      for (Object next; (next = pem.readObject()) != null; ) {
        Object key = next instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : next;
        if (key instanceof PrivateKeyInfo info) {
          return new JcaPEMKeyConverter().getPrivateKey(info);
        }
      }
    } catch (IOException | DecoderException e) {
      throw new IOException(advice, e);
    }
    throw new IOException(advice);
  }

  private static boolean signsFor(PrivateKey key, PublicKey certified) {
    if (certified instanceof RSAKey wanted) {
      // An RSA-PSS key may be bound to one way of signing.
      return key instanceof RSAKey given && given.getModulus().equals(wanted.getModulus());
    }
    try {
      Signature signature =
          switch (certified.getAlgorithm()) {
            case "EC" -> Signature.getInstance("SHA256withECDSA");
            default -> Signature.getInstance(certified.getAlgorithm());
          };
      signature.initSign(key);
      signature.update(certified.getEncoded());
      byte[] signed = signature.sign();
      signature.initVerify(certified);
      signature.update(certified.getEncoded());
      return signature.verify(signed);
    } catch (GeneralSecurityException otherKind) {
      return false;
    }
  }
}
