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
    this(
        lab,
        name,
        "No_SCTP;",
        link("127.0.0.1", tls ? lab.tlsPort() : lab.port("a"), tls ? "" : "No_TLS;"),
        peer.host(),
        peerPort);
  }

  public Relay(TestLab lab, String name, String peer, int peerPort) throws Exception {
    this(lab, name, "No_SCTP;", link("127.0.0.1", lab.port("a"), "No_TLS;"), peer, peerPort);
  }

  /** Reaches site a over SCTP, and the other peer over TCP. */
  public static Relay overSctp(TestLab lab, String name, OtpPeer peer, int peerPort)
      throws Exception {
    String hss = link(TestLab.SCTP_HOSTS.getFirst(), lab.port("a"), "No_TLS; No_TCP;");
    // It does not start without an address beyond loopback, though that goes only into its CER.
    return new Relay(lab, name, "ListenOn = \"192.0.2.1\";", hss, peer.host(), peerPort);
  }

  private Relay(TestLab lab, String name, String options, String hss, String peer, int peerPort)
      throws Exception {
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
        %s
        TcTimer = 1;
        TLS_Cred = "%s", "%s";
        TLS_CA = "%s";
        ConnectPeer = "%s" %s;
        ConnectPeer = "%s" %s;
        """
            .formatted(
                host,
                TestLab.REALM,
                options,
                files.certificate(),
                files.key(),
                files.authority(),
                TestLab.HSS,
                hss,
                peer,
                link("127.0.0.1", peerPort, "No_TLS; No_SCTP;")));
    log = folder.resolve("relay.log");
    process =
        new ProcessBuilder("freeDiameterd", "-c", "relay.conf")
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
  }

  private static String link(String address, int port, String options) {
    return "{ ConnectTo = \"%s\"; Port = %d; %s }".formatted(address, port, options);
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
