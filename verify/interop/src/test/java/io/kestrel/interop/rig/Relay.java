package io.kestrel.interop.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * freeDiameter as a relay between site a and one other peer. It dials both and listens nowhere,
 * since it will not bind to loopback alone.
 */
public final class Relay implements AutoCloseable {
  private final String host;
  private final Path log;
  private final Process process;

  public Relay(TestLab lab, String name, boolean tls, OtpPeer peer, int peerPort) throws Exception {
    host = name + "." + TestLab.REALM;
    Path folder = Files.createDirectories(TestLab.FOLDER.resolve(name));
    Credentials files = Credentials.issue(lab, host);
    Files.writeString(
        folder.resolve("relay.conf"),
        """
        Identity = "%s";
        Realm = "%s";
        Port = 0;
        SecPort = 0;
        No_SCTP;
        TcTimer = 1;
        TLS_Cred = "%s", "%s";
        TLS_CA = "%s";
        ConnectPeer = "%s" { ConnectTo = "127.0.0.1"; Port = %d; %s };
        ConnectPeer = "%s" { ConnectTo = "127.0.0.1"; Port = %d; No_TLS; };
        """
            .formatted(
                host,
                TestLab.REALM,
                files.certificate(),
                files.key(),
                files.authority(),
                TestLab.HSS,
                tls ? lab.tlsPort() : lab.port("a"),
                tls ? "" : "No_TLS;",
                peer.host(),
                peerPort));
    log = folder.resolve("relay.log");
    process =
        new ProcessBuilder("freeDiameterd", "-c", "relay.conf")
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
  }

  public String host() {
    return host;
  }

  public String log() throws IOException {
    return Files.readString(log);
  }

  public void awaitOpen(String peer) throws Exception {
    TestLab.await(
        "a link to " + peer + " in " + log, () -> log().contains("'STATE_OPEN'\t'" + peer + "'"));
  }

  @Override
  public void close() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }
}
