package io.kestrel.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.URI;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BiFunction;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/**
 * One chunked POST, on a connection that ends with a reset, also when the process is killed. A
 * plain close would wait behind the unsent rows, and the agent would go on writing for a caller
 * that has gone. The JDK's HTTP clients cannot set SO_LINGER.
 */
final class ResettingPost implements Closeable {
  private static final int CONTINUE = 100;
  private static final int FIRST_FINAL_STATUS = 200;
  private static final int MAX_LINE_BYTES = 8192;
  private static final int BUFFER_BYTES = 128 * 1024;

  private record Head(int status, Map<String, String> fields) {}

  private final URI uri;

  /** A channel's socket, since an interrupt ends its calls. */
  private final Socket raw = SocketChannel.open().socket();

  private Socket socket = raw;

  ResettingPost(URI uri) throws IOException {
    this.uri = uri;
  }

  void connect(SSLContext tls, Duration timeout) throws IOException {
    boolean secure = uri.getScheme().equals("https");
    int port = uri.getPort() >= 0 ? uri.getPort() : secure ? 443 : 80;
    raw.setSoLinger(true, 0);
    raw.setTcpNoDelay(true);
    raw.connect(new InetSocketAddress(uri.getHost(), port), (int) timeout.toMillis());
    if (secure) {
      var wrapped = (SSLSocket) tls.getSocketFactory().createSocket(raw, uri.getHost(), port, true);
      SSLParameters parameters = wrapped.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      wrapped.setSSLParameters(parameters);
      raw.setSoTimeout((int) timeout.toMillis());
      wrapped.startHandshake();
      raw.setSoTimeout(0);
      socket = wrapped;
    }
  }

  /** No chunk may be empty. The reader gets the answer's status, and its body as that arrives. */
  <T> T send(String token, Iterator<byte[]> chunks, BiFunction<Integer, InputStream, T> reader)
      throws IOException {
    var in = new BufferedInputStream(socket.getInputStream());
    var out = new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES);
    // A refusal could be lost once rows are on their way, so they wait (RFC 9110 10.1.1).
    write(
        out,
        "POST " + uri.getRawPath() + "?" + uri.getRawQuery() + " HTTP/1.1",
        "Host: " + uri.getHost() + (uri.getPort() < 0 ? "" : ":" + uri.getPort()),
        "Authorization: Bearer " + token,
        "Transfer-Encoding: chunked",
        "Expect: 100-continue",
        "Connection: close",
        "");
    out.flush();
    Head head = readHead(in);
    if (head.status != CONTINUE) {
      return readAnswer(in, head, reader);
    }
    // A stopping agent answers without reading on, and TLS reads nothing after a failed write.
    var answer =
        new FutureTask<>(() -> {
          try (raw) {
            return readAnswer(in, head, reader);
          }
        });
    Thread.startVirtualThread(answer);
    try {
      while (chunks.hasNext()) {
        writeChunk(out, chunks.next());
      }
      writeChunk(out, new byte[0]);
    } catch (IOException _) {
      // The connection has ended, so the reader has the answer or the cause.
    }
    try {
      return answer.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof ApiException refusal) {
        throw refusal;
      }
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
  }

  private static <T> T readAnswer(
      InputStream in, Head first, BiFunction<Integer, InputStream, T> reader) throws IOException {
    Head head = first;
    while (head.status < FIRST_FINAL_STATUS) {
      head = readHead(in);
    }
    return reader.apply(head.status, bodyOf(in, head.fields));
  }

  /** Any thread may call this. */
  @Override
  public void close() throws IOException {
    raw.close();
  }

  private static void writeChunk(OutputStream out, byte[] chunk) throws IOException {
    write(out, Integer.toHexString(chunk.length));
    out.write(chunk);
    write(out, "");
    out.flush();
  }

  private static void write(OutputStream out, String... lines) throws IOException {
    for (String line : lines) {
      out.write((line + "\r\n").getBytes(ISO_8859_1));
    }
  }

  private static Head readHead(InputStream in) throws IOException {
    int status = number(readLine(in).replaceFirst("^HTTP/1\\.\\d (\\d{3}).*", "$1"), 10);
    Map<String, String> fields = new HashMap<>();
    for (String line = readLine(in); !line.isEmpty(); line = readLine(in)) {
      String[] field = line.toLowerCase(Locale.ROOT).split(":", 2);
      fields.put(field[0], field[field.length - 1].strip());
    }
    return new Head(status, fields);
  }

  /** RFC 9112 6.3. The agent gives a length only for a short body. */
  private static InputStream bodyOf(InputStream in, Map<String, String> fields) throws IOException {
    if (fields.containsKey("transfer-encoding")) {
      return new Chunks(in);
    }
    String length = fields.get("content-length");
    return length == null ? in : new ByteArrayInputStream(in.readNBytes(number(length, 10)));
  }

  private static final class Chunks extends InputStream {
    private final InputStream in;
    private int left = -1;
    private boolean ended;

    Chunks(InputStream in) {
      this.in = in;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      if (left <= 0 && !ended) {
        if (left == 0) {
          readLine(in);
        }
        left = number(readLine(in).split(";", 2)[0], 16);
        ended = left == 0;
      }
      int count = ended ? -1 : in.read(bytes, offset, Math.min(length, left));
      left -= Math.max(count, 0);
      return count;
    }
  }

  private static String readLine(InputStream in) throws IOException {
    var line = new StringBuilder();
    for (int next; (next = in.read()) != '\n'; line.append((char) next)) {
      if (next < 0 || line.length() == MAX_LINE_BYTES) {
        throw new EOFException("the answer is missing or cut short");
      }
    }
    return line.toString().strip();
  }

  private static int number(String text, int radix) throws ProtocolException {
    try {
      int number = Integer.parseInt(text, radix);
      if (number >= 0) {
        return number;
      }
    } catch (NumberFormatException _) {
      // Reported below, without the text.
    }
    throw new ProtocolException("the answer is not HTTP");
  }
}
