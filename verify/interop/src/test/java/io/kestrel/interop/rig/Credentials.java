package io.kestrel.interop.rig;

import java.nio.file.Files;
import java.nio.file.Path;

/** A peer's files for TLS, signed by the lab's authority. */
public record Credentials(Path certificate, Path key, Path authority) {
  public static Credentials issue(TestLab lab, String host) throws Exception {
    Path folder = Files.createDirectories(TestLab.FOLDER.resolve("certificates"));
    Path authority = lab.lab().folder().root().resolve("deployment/authority/ca.pem");
    var files =
        new Credentials(
            folder.resolve(host + ".pem"), folder.resolve(host + "-key.pem"), authority);
    Program.run(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
            + " -addext basicConstraints=CA:false -addext subjectAltName=DNS:%s -subj /CN=%s"
                .formatted(host, host),
        "-keyout",
        files.key,
        "-out",
        files.certificate,
        "-CA",
        authority,
        "-CAkey",
        authority.resolveSibling("ca-key.pem"));
    return files;
  }
}
