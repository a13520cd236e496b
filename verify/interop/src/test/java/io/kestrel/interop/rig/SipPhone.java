package io.kestrel.interop.rig;

import static io.kestrel.lab.LabShape.IMS_DOMAIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Milenage;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A phone that speaks SIP with AKA (RFC 3310) on loopback. It also places the calls to itself. */
public final class SipPhone implements AutoCloseable {
  /** Its answer to every call, which needs no dialog. */
  public static final int BUSY_HERE = 486;

  private static final int PATIENCE_MILLIS = 10_000;
  private static final int PROBE_MILLIS = 300;
  private static final HexFormat HEX = HexFormat.of();
  private static final Pattern NONCE = Pattern.compile("nonce=\"([^\"]+)\"");

  private final DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
  private final Phone phone;
  private final Milenage milenage = new Milenage();
  private long highestSqn;
  private int resynchronisations;
  private int lastCallFrom;
  private int sequence;

  /** Its card has accepted this SQN, and takes only higher ones. */
  public SipPhone(Phone phone, long highestSqn) throws IOException {
    this.phone = phone;
    this.highestSqn = highestSqn;
    milenage.setKeys(HEX.parseHex(phone.k() + phone.opc()));
  }

  public int resynchronisations() {
    return resynchronisations;
  }

  /** The port of the S-CSCF that last rang it. */
  public int lastCallFrom() {
    return lastCallFrom;
  }

  public boolean seesCxAt(Kamailio cscf) throws IOException {
    try {
      return statusOf(ask(cscf, "OPTIONS", cscf.uri(), cscf.uri(), "", PROBE_MILLIS)) == 200;
    } catch (SocketTimeoutException starting) {
      return false;
    }
  }

  public boolean isRegisteredAt(Kamailio scscf) throws IOException {
    String uri = "sip:+" + phone.msisdn() + "@" + IMS_DOMAIN;
    return statusOf(ask(scscf, "INFO", uri, uri, "", PATIENCE_MILLIS)) == 200;
  }

  /** Returns the final status of a call to its number. */
  public int call(Kamailio icscf) throws IOException {
    String uri = "tel:+" + phone.msisdn();
    return statusOf(ask(icscf, "INVITE", uri, uri, "", PATIENCE_MILLIS));
  }

  /** Answers up to three challenges, and returns the final status. */
  public int register(Kamailio icscf, int seconds, boolean firstScscfIsDown) throws Exception {
    String headers =
        "Expires: %d\r\nP-Visited-Network-ID: %s\r\n%s"
            .formatted(
                seconds, IMS_DOMAIN, firstScscfIsDown ? "X-First-Scscf-Is-Down: yes\r\n" : "");
    String proof = "nonce=\"\", response=\"\"";
    for (int round = 0; ; round++) {
      String authorization =
          "Authorization: Digest username=\"%s\", realm=\"%s\", uri=\"sip:%s\", algorithm=AKAv1-MD5, %s\r\n"
              .formatted(user(), IMS_DOMAIN, IMS_DOMAIN, proof);
      String response =
          ask(
              icscf,
              "REGISTER",
              "sip:" + IMS_DOMAIN,
              "sip:" + user(),
              headers + authorization,
              PATIENCE_MILLIS);
      Matcher nonce = NONCE.matcher(response);
      if (statusOf(response) != 401 || !nonce.find() || round == 3) {
        return statusOf(response);
      }
      proof = answer(nonce.group(1));
    }
  }

  @Override
  public void close() {
    socket.close();
  }

  private String answer(String nonce) throws Exception {
    byte[] randThenAutn = Base64.getDecoder().decode(nonce);
    long maskedSqnThenAmf = ByteBuffer.wrap(randThenAutn).getLong(16);
    milenage.compute(randThenAutn, 0, 0, 0);
    long sqn = (maskedSqnThenAmf >>> 16) ^ milenage.ak();
    milenage.recomputeMacs(sqn, (int) maskedSqnThenAmf & 0xffff);
    assertThat(ByteBuffer.wrap(randThenAutn).getLong(24)).as("MAC-A").isEqualTo(milenage.macA());
    byte[] password = ByteBuffer.allocate(Long.BYTES).putLong(milenage.res()).array();
    String auts = "";
    if (sqn > highestSqn) {
      highestSqn = sqn;
    } else {
      resynchronisations++;
      byte[] info =
          new Card(phone).resynchronisation(HEX.formatHex(randThenAutn, 0, 16), highestSqn);
      auts =
          ", auts=\"" + Base64.getEncoder().encodeToString(Arrays.copyOfRange(info, 16, 30)) + "\"";
      password = new byte[0];
    }
    String secret = md5(user() + ":" + IMS_DOMAIN + ":", password);
    String digest =
        md5(secret + ":" + nonce + ":00000001:0a:auth:" + md5("REGISTER:sip:" + IMS_DOMAIN));
    return "nonce=\"%s\", response=\"%s\", qop=auth, nc=00000001, cnonce=\"0a\"%s"
        .formatted(nonce, digest, auts);
  }

  /** Sends a request and returns its final response. Meanwhile it answers any call. */
  private String ask(
      Kamailio cscf, String method, String uri, String to, String headers, int millis)
      throws IOException {
    String id = UUID.randomUUID().toString();
    String address = "127.0.0.1:" + socket.getLocalPort();
    String request =
        String.join(
            "\r\n",
            method + " " + uri + " SIP/2.0",
            "Via: SIP/2.0/UDP " + address + ";branch=z9hG4bK" + id,
            "Max-Forwards: 70",
            "From: <sip:" + user() + ">;tag=1",
            "To: <" + to + ">",
            "Call-ID: " + id,
            "CSeq: " + ++sequence + " " + method,
            "Contact: <sip:" + phone.imsi() + "@" + address + ">",
            headers + "Content-Length: 0\r\n\r\n");
    send(request, cscf.port());
    socket.setSoTimeout(millis);
    while (true) {
      var packet = new DatagramPacket(new byte[8192], 8192);
      socket.receive(packet);
      String message = new String(packet.getData(), 0, packet.getLength(), UTF_8);
      if (message.contains(id) && message.startsWith("INVITE ")) {
        lastCallFrom = packet.getPort();
        String copied =
            message
                .lines()
                .filter(line -> line.matches("(Via|From|To|Call-ID|CSeq):.*"))
                .collect(Collectors.joining("\r\n"));
        send(
            "SIP/2.0 " + BUSY_HERE + " Busy Here\r\n" + copied + "\r\nContent-Length: 0\r\n\r\n",
            packet.getPort());
      } else if (message.contains(id) && message.startsWith("SIP/") && statusOf(message) >= 200) {
        return message;
      }
    }
  }

  private void send(String message, int port) throws IOException {
    byte[] bytes = message.getBytes(UTF_8);
    socket.send(new DatagramPacket(bytes, bytes.length, InetAddress.getLoopbackAddress(), port));
  }

  private String user() {
    return phone.imsi() + "@" + IMS_DOMAIN;
  }

  private static int statusOf(String response) {
    return Integer.parseInt(response.substring(8, 11));
  }

  private static String md5(String text, byte... tail) throws GeneralSecurityException {
    MessageDigest md5 = MessageDigest.getInstance("MD5");
    md5.update(text.getBytes(UTF_8));
    return HEX.formatHex(md5.digest(tail));
  }
}
