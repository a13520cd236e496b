package io.kestrel.interop.rig;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;

/** A bare socket, for what a well-behaved stack would not do. */
public final class RawPeer implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream in;
  private final String host;
  private int requests;

  public RawPeer(String host, int port) throws IOException {
    this(host, new Socket(InetAddress.getLoopbackAddress(), port));
  }

  public RawPeer(String host, Socket socket) throws IOException {
    this.host = host;
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) TestLab.PATIENCE.toMillis());
    in = new DataInputStream(socket.getInputStream());
  }

  /** An MME that is past its capabilities exchange. */
  public static RawPeer open(String name, int port) throws IOException {
    RawPeer peer = new RawPeer(name + "." + TestLab.REALM, port);
    assertThat(peer.ask(peer.cer().putApplication(Application.S6A))).isEqualTo(Result.SUCCESS);
    return peer;
  }

  /** A CER that offers no application yet. */
  public MessageWriter cer() {
    return begin(Command.CAPABILITIES_EXCHANGE)
        .putAddress(Avp.HOST_IP_ADDRESS, socket.getLocalAddress().getAddress())
        .putInt32(Avp.VENDOR_ID, 0)
        .putText(Avp.PRODUCT_NAME, "raw");
  }

  public MessageWriter air(Phone phone) {
    return air(phone, host);
  }

  /** In the name of this peer, or of one behind it. */
  public MessageWriter air(Phone phone, String origin) {
    return begin(Command.AUTHENTICATION_INFORMATION, origin)
        .putNoStateMaintained()
        .putText(Avp.DESTINATION_REALM, TestLab.REALM)
        .putText(Avp.USER_NAME, phone.imsi())
        .putOctets(Avp.VISITED_PLMN_ID, Request.HOME_PLMN);
  }

  /** Requests are numbered from 1, in both their ids. */
  public MessageWriter begin(Command command) {
    return begin(command, host);
  }

  private MessageWriter begin(Command command, String origin) {
    requests++;
    MessageWriter out = new MessageWriter().beginRequest(command, requests, requests);
    if (command.application() != Application.BASE) {
      out.putText(Avp.SESSION_ID, origin + ";1;" + requests);
    }
    return out.putText(Avp.ORIGIN_HOST, origin).putText(Avp.ORIGIN_REALM, TestLab.REALM);
  }

  public Result ask(MessageWriter request) throws IOException {
    return Result.of(exchange(request.end().toBytes()));
  }

  public Message exchange(byte[] request) throws IOException {
    write(request);
    return readAnswer();
  }

  public void write(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  public Message read() throws IOException {
    int versionAndLength = in.readInt();
    byte[] bytes =
        ByteBuffer.allocate(versionAndLength & 0xffffff).putInt(versionAndLength).array();
    in.readFully(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    Recording.add(bytes);
    return new Message().wrap(bytes, 0);
  }

  /** Passes over any watchdog request. */
  public Message readAnswer() throws IOException {
    Message message = read();
    return message.isRequest() ? readAnswer() : message;
  }

  public boolean isAtEnd() throws IOException {
    return in.read() < 0;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
