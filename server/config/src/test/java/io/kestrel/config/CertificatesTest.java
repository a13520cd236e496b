package io.kestrel.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.MGF1ParameterSpec;
import java.security.spec.PSSParameterSpec;
import java.security.spec.RSAKeyGenParameterSpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CertificatesTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"RSA", "secp256r1", "secp384r1", "secp521r1"})
  void aMatchingPairIsTaken(String kind) throws Exception {
    check(generate(kind), false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"RSASSA-PSS", "brainpoolP256r1"})
  void aKindOfKeyThatTlsCannotUseIsRefusedAsSuch(String kind) {
    assertThatThrownBy(() -> check(generate(kind), false)).hasMessageContaining("a kind of key");
  }

  @Test
  void theAdminApiTakesAPssKeyThatIsBoundToOneHash() throws Exception {
    var generator = KeyPairGenerator.getInstance("RSASSA-PSS");
    var bound = new PSSParameterSpec("SHA-256", "MGF1", MGF1ParameterSpec.SHA256, 32, 1);
    generator.initialize(new RSAKeyGenParameterSpec(2048, RSAKeyGenParameterSpec.F4, bound));
    check(generator.generateKeyPair(), true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"RSA", "secp256r1"})
  void anotherKeyIsRefused(String kind) throws Exception {
    var mixed = new KeyPair(generate(kind).getPublic(), generate(kind).getPrivate());
    assertThatThrownBy(() -> check(mixed, false)).hasMessageContaining("is not the key of");
  }

  @ParameterizedTest
  @ValueSource(strings = {"X509 CRL", "PRIVATE KEY", "CERTIFICATE REQUEST", "DH PARAMETERS"})
  void whatIsNoCertificateIsPassedOver(String label) throws Exception {
    check(generate("secp256r1"), false);
    String certificate = Files.readString(dir.resolve("CERTIFICATE"));
    String other = Files.readString(write(label, new byte[] {0x30, 0}));
    for (String start : List.of("", "0 s:CN=hss\n", "\uFEFF", other)) {
      Path bundle = dir.resolve("bundle");
      Files.writeString(bundle, (start + certificate + other + certificate).replace("\n", "\r\n"));
      assertThat(Certificates.in(bundle)).hasSize(2);
    }
    assertThatThrownBy(() -> Certificates.in(dir.resolve(label))).hasMessageContaining(label);
  }

  @Test
  void aBundleThatIsCutShortIsRefused() throws Exception {
    check(generate("secp256r1"), false);
    String certificate = Files.readString(dir.resolve("CERTIFICATE"));
    Path bundle = Files.writeString(dir.resolve("b"), certificate.substring(0, 93) + certificate);
    assertThatThrownBy(() -> Certificates.in(bundle)).hasMessageContaining("not a certificate");
  }

  private static KeyPair generate(String kind) throws Exception {
    if (kind.startsWith("RSA")) {
      var rsa = KeyPairGenerator.getInstance(kind);
      rsa.initialize(2048);
      return rsa.generateKeyPair();
    }
    var generator = KeyPairGenerator.getInstance("EC", new BouncyCastleProvider());
    generator.initialize(new ECGenParameterSpec(kind));
    return generator.generateKeyPair();
  }

  private void check(KeyPair pair, boolean takesPss) throws Exception {
    var name = new X500Name("CN=hss");
    Date date = Date.from(Instant.EPOCH);
    var signer =
        new JcaContentSignerBuilder("SHA256withECDSA").build(generate("secp256r1").getPrivate());
    byte[] certificate =
        new JcaX509v3CertificateBuilder(name, BigInteger.ONE, date, date, name, pair.getPublic())
            .build(signer)
            .getEncoded();
    Certificates.requirePair(
        write("CERTIFICATE", certificate),
        write("PRIVATE KEY", pair.getPrivate().getEncoded()),
        takesPss);
  }

  private Path write(String label, byte[] der) throws IOException {
    String body = Base64.getMimeEncoder().encodeToString(der);
    String pem = "-----BEGIN %s-----%n%s%n-----END %s-----%n".formatted(label, body, label);
    return Files.setPosixFilePermissions(
        Files.writeString(dir.resolve(label), pem), PosixFilePermissions.fromString("rw-------"));
  }
}
