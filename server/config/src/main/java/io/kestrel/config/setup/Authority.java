package io.kestrel.config.setup;

import io.kestrel.config.Certificates;
import io.kestrel.config.Member;
import io.kestrel.config.Secrets;
import io.kestrel.config.YamlFile;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** The cluster's certificate authority. Keys are on P-256. */
public final class Authority {
  private static final Duration AUTHORITY_LIFE = Duration.ofDays(20 * 365);
  private static final Duration PROCESS_LIFE = Duration.ofDays(2 * 365);
  private static final Duration CLOCK_SLACK = Duration.ofDays(1);

  private final X509CertificateHolder certificate;
  private final PrivateKey key;

  public Authority(Path certificateFile, Path keyFile) throws IOException {
    try (var certificates = new PEMParser(new StringReader(YamlFile.textOf(certificateFile)));
        var keys = new PEMParser(new StringReader(Secrets.read(keyFile)))) {
      certificate = (X509CertificateHolder) certificates.readObject();
      key = new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) keys.readObject());
    }
  }

  public static void create(Path certificateFile, Path keyFile)
      throws IOException, GeneralSecurityException {
    KeyPair keys = newKeys();
    var name = new X500Name("CN=Kestrel HSS cluster authority");
    var draft =
        draft(name, name, keys.getPublic(), AUTHORITY_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    save(sign(draft, keys.getPrivate()), keys, certificateFile, keyFile);
  }

  /** Makes a new key and certificate, good for both ends of a link and for the admin API. */
  public void issue(Member member, String hssHost, Path certificateFile, Path keyFile)
      throws IOException, GeneralSecurityException {
    KeyPair keys = newKeys();
    GeneralName[] names =
        Stream.of(member.host(), member.hasAgent() ? hssHost : member.host(), "127.0.0.1")
            .distinct()
            .map(Authority::alternativeName)
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    var subject = new X500Name("CN=" + member.commonName());
    var draft =
        draft(certificate.getSubject(), subject, keys.getPublic(), PROCESS_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
    save(sign(draft, key), keys, certificateFile, keyFile);
  }

  /** Whether {@link #issue} made this certificate, for a process on that host. */
  static boolean hasIssued(Path authorityFile, Path certificateFile, String host) {
    try {
      X509Certificate issued = Certificates.in(certificateFile).getFirst();
      issued.verify(Certificates.in(authorityFile).getFirst().getPublicKey());
      GeneralNames names =
          GeneralNames.fromExtensions(
              new JcaX509CertificateHolder(issued).getExtensions(),
              Extension.subjectAlternativeName);
      return names != null && names.getNames()[0].equals(alternativeName(host));
    } catch (IOException | GeneralSecurityException _) {
      return false;
    }
  }

  private static GeneralName alternativeName(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(
      X500Name issuer, X500Name subject, PublicKey key, Duration life)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(CLOCK_SLACK)),
            Date.from(now.plus(life)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException {
    try {
      return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static void save(
      X509CertificateHolder certificate, KeyPair keys, Path certificateFile, Path keyFile)
      throws IOException {
    // The certificate comes last, since its presence says that the pair is complete.
    Pem.write(keyFile, keys.getPrivate());
    Pem.write(certificateFile, certificate);
  }
}
