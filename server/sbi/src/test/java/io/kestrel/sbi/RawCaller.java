package io.kestrel.sbi;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;

/** Writes HTTP/2 frames as it pleases, on a blocking socket. */
final class RawCaller implements AutoCloseable {
  static final int DATA = 0;
  static final int HEADERS = 1;
  static final int RST_STREAM = 3;
  static final int SETTINGS = 4;
  static final int PING = 6;
  static final int GOAWAY = 7;
  static final int END_STREAM = 1;
  static final int END_HEADERS = 4;

  record Frame(int type, int stream, byte[] payload) {
    int lastInt() {
      return ByteBuffer.wrap(payload).getInt(payload.length - Integer.BYTES);
    }
  }

  final DataOutputStream out;
  private final Socket socket = new Socket();
  private final DataInputStream in;

  RawCaller(InetSocketAddress server) throws IOException {
    socket.connect(server);
    socket.setSoTimeout(30_000);
    in = new DataInputStream(socket.getInputStream());
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    out.write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
    write(SETTINGS, 0, 0, new byte[0]);
  }

  /** POST, http and the path, in HPACK. */
  void open(int stream, String path, int flags) throws IOException {
    byte[] head = {(byte) 0x83, (byte) 0x86, 0x04, (byte) path.length()};
    write(
        HEADERS,
        END_HEADERS | flags,
        stream,
        ByteBuffer.allocate(head.length + path.length())
            .put(head)
            .put(path.getBytes(US_ASCII))
            .array());
  }

  void write(int type, int flags, int stream, byte[] payload) throws IOException {
    out.writeInt(payload.length << Byte.SIZE | type);
    out.writeByte(flags);
    out.writeInt(stream);
    out.write(payload);
  }

  /** The next frame of this type. */
  Frame await(int type) throws IOException {
    out.flush();
    while (true) {
      int head = in.readInt();
      in.readByte();
      var frame = new Frame(head & 0xff, in.readInt(), in.readNBytes(head >>> Byte.SIZE));
      if (frame.type == type) {
        return frame;
      }
    }
  }

  /** Returns once the server has read all so far. */
  void settle() throws IOException {
    write(PING, 0, 0, new byte[Long.BYTES]);
    await(PING);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
