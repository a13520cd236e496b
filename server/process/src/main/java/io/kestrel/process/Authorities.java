package io.kestrel.process;

import io.kestrel.config.Certificates;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a file of the authorities that a process trusts. */
final class Authorities {
  private static final Logger LOG = LoggerFactory.getLogger(Authorities.class);

  private Authorities() {}

  static List<X509Certificate> in(Path file) throws IOException {
    if (Certificates.hasRevocationList(file)) {
      LOG.warn(
          "{} holds a revocation list, which is not applied: a revoked certificate still passes",
          file);
    }
    return Certificates.in(file);
  }
}
