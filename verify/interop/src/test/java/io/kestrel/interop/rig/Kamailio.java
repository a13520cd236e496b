package io.kestrel.interop.rig;

import io.kestrel.lab.LabShape;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A real I-CSCF or S-CSCF on loopback, with Cx to one site. */
public final class Kamailio implements AutoCloseable {
  private static final Path TEMPLATES = Path.of("src/test/kamailio");

  /** Slim images leave it out, with the rest of the package's documentation. */
  private static final Path SCHEMA =
      Path.of("/usr/share/doc/kamailio/examples/ims/scscf/CxDataType_Rel8.xsd");

  private final int port;
  private final Process process;

  private Kamailio(
      String role, String name, int diameterPort, String firstScscf, String secondScscf)
      throws IOException {
    try (var free = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    Path folder = TestLab.FOLDER.resolve(name);
    writeTables(Files.createDirectories(folder.resolve("tables")), firstScscf);
    Map<String, Object> values =
        Map.of(
            "DEBUG", 2,
            "NAME", name,
            "FOLDER", folder,
            "SIP_PORT", port,
            "DIAMETER_PORT", diameterPort,
            "DOMAIN", LabShape.IMS_DOMAIN,
            "SECOND_SCSCF", secondScscf,
            "SCHEMA",
                Files.exists(SCHEMA)
                    ? "modparam(\"ims_registrar_scscf\", \"user_data_xsd\", \"" + SCHEMA + "\")"
                    : "");
    Path configuration =
        Files.writeString(
            folder.resolve("kamailio.cfg"),
            filled("common.cfg", values) + filled(role + ".cfg", values));
    Files.writeString(folder.resolve("diameter.xml"), filled("diameter.xml", values));
    process =
        new ProcessBuilder(
                "kamailio",
                "-DD",
                "-E",
                "-m",
                "32",
                "-f",
                configuration.toString(),
                "-Y",
                folder.toString(),
                "-w",
                folder.toString())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("log").toFile())
            .start();
  }

  public static Kamailio scscf(String name, int diameterPort) throws IOException {
    return new Kamailio("scscf", name, diameterPort, "", "");
  }

  /** It chooses the first S-CSCF, unless a request says that this is down. */
  public static Kamailio icscf(String name, int diameterPort, Kamailio first, Kamailio second)
      throws IOException {
    return new Kamailio("icscf", name, diameterPort, first.uri(), second.uri());
  }

  public int port() {
    return port;
  }

  public String uri() {
    return "sip:127.0.0.1:" + port;
  }

  @Override
  public void close() throws IOException {
    List<ProcessHandle> children = process.descendants().toList();
    process.destroy();
    process.onExit().completeOnTimeout(process, 3, TimeUnit.SECONDS).join().destroyForcibly();
    for (ProcessHandle child : children) {
      child.destroyForcibly();
      // Its Diameter module leaves pipes behind, in a folder that cannot be configured.
      try (DirectoryStream<Path> pipes =
          Files.newDirectoryStream(Path.of("/tmp"), "cdp_send_" + child.pid() + "_*")) {
        for (Path pipe : pipes) {
          Files.deleteIfExists(pipe);
        }
      }
    }
  }

  private static String filled(String template, Map<String, Object> values) throws IOException {
    return Pattern.compile("@([A-Z_]+)@")
        .matcher(Files.readString(TEMPLATES.resolve(template)))
        .replaceAll(name -> Matcher.quoteReplacement(String.valueOf(values.get(name.group(1)))));
  }

  /** The I-CSCF insists on a database. Text files serve, with colons between their columns. */
  private static void writeTables(Path folder, String scscf) throws IOException {
    Files.writeString(
        folder.resolve("s_cscf"),
        "id(int) s_cscf_uri(string)\n1:" + scscf.replace(":", "\\:") + "\n");
    Files.writeString(
        folder.resolve("s_cscf_capabilities"), "id_s_cscf(int) capability(int)\n1:0\n1:1\n");
    Files.writeString(folder.resolve("nds_trusted_domains"), "trusted_domain(string)\nlocalhost\n");
  }
}
