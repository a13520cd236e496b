package io.kestrel.sbi;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.transport.ArrivalClock;
import io.kestrel.transport.PeerCertificates;
import io.kestrel.udm.Nf;
import io.kestrel.udm.http.HttpRequest;
import io.kestrel.udm.http.HttpResponse;
import io.kestrel.udm.http.Problem;
import io.kestrel.udm.http.Responder;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One caller's connection: gathers each request, and writes its answer. */
final class ServerConnection extends Http2FrameAdapter {
  /** Longer than any request is held, so this ends only streams that their caller neglects. */
  private static final long STREAM_NANOS = 12_000_000_000L;

  private static final long GREETING_NANOS = 10_000_000_000L;
  private static final long PING_NANOS = 60_000_000_000L;

  /** What a stream takes beside its headers and bodies. */
  private static final int STREAM_BYTES = 1024;

  private static final AsciiString MAX_RESPONSE_TIME = AsciiString.cached("3gpp-sbi-max-rsp-time");
  private static final AsciiString SENDER_TIMESTAMP =
      AsciiString.cached("3gpp-sbi-sender-timestamp");
  private static final AsciiString REQUEST_INFO = AsciiString.cached("3gpp-sbi-request-info");
  private static final AsciiString LOCATION = AsciiString.cached("location");
  private static final AsciiString PROBLEM = AsciiString.cached("application/problem+json");
  private static final HttpResponse TOO_LARGE =
      new Problem(
              413, "PAYLOAD_TOO_LARGE", "a body may have " + HttpRequest.MAX_BODY_BYTES + " bytes")
          .response();

  final Channel channel;
  private final SbiServer server;
  private final Http2ConnectionHandler codec = Http2Codec.of(true, this, this::onClosed);
  private final Http2Connection.PropertyKey key = codec.connection().newKey();
  private final ChannelHandlerContext context;
  private final String scheme;

  private final ArrivalClock arrivals;
  private @Nullable Nf caller;
  private long heardNanos;
  private boolean pinged;
  private int heldBytes;
  private CharSequence authority = "";
  private String apiRoot = "";

  ServerConnection(SbiServer server, Channel channel, @Nullable SbiTls tls, long sinceNanos) {
    this.server = server;
    this.channel = channel;
    scheme = tls == null ? "http://" : "https://";
    heardNanos = server.thread.nowNanos();
    arrivals = new ArrivalClock(sinceNanos, System.nanoTime());
    context = server.thread.install(channel, tls == null ? null : tls.server(), codec, arrivals);
  }

  @Override
  public void onSettingsRead(ChannelHandlerContext ctx, Http2Settings settings)
      throws Http2Exception {
    if (caller == null) {
      SslHandler tls = channel.pipeline().get(SslHandler.class);
      String address = ((InetSocketAddress) channel.remoteAddress()).getHostString();
      caller =
          tls == null
              ? Nf.onLoopback(address)
              : Nf.certified(PeerCertificates.namesOf(tls), address);
      Http2Codec.widenWindow(codec.connection());
    }
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext ctx,
      int id,
      Http2Headers headers,
      int dependency,
      short weight,
      boolean exclusive,
      int padding,
      boolean last) {
    onHeadersRead(ctx, id, headers, padding, last);
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext ctx, int id, Http2Headers headers, int padding, boolean last) {
    heardNanos = server.thread.nowNanos();
    Http2Stream stream = codec.connection().stream(id);
    if (stream.getProperty(key) == null) {
      var asked = new Asked(id, headOf(headers));
      stream.setProperty(key, asked);
      asked.charge(STREAM_BYTES + asked.head.weight());
    }
    if (last) {
      stream.<Asked>getProperty(key).serve();
    }
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext ctx, int id, ByteBuf data, int padding, boolean last) {
    int bytes = data.readableBytes() + padding;
    Asked asked = codec.connection().stream(id).getProperty(key);
    if (asked != null) {
      asked.add(data);
      if (last) {
        asked.serve();
      }
    }
    return bytes;
  }

  @Override
  public void onPingAckRead(ChannelHandlerContext ctx, long data) {
    heardNanos = server.thread.nowNanos();
    pinged = false;
  }

  /** Ends what has lasted too long. A caller that has vanished would keep its place for good. */
  void sweep(long nowNanos) {
    if (nowNanos - heardNanos > (caller == null ? GREETING_NANOS : 2 * PING_NANOS)) {
      SbiThread.abort(channel);
      return;
    } else if (nowNanos - heardNanos > PING_NANOS && !pinged) {
      pinged = true;
      var _ = codec.encoder().writePing(context, false, 0, context.newPromise());
      server.thread.flushSoon(context);
    }
    List<Asked> old = new ArrayList<>();
    try {
      codec
          .connection()
          .forEachActiveStream(stream -> {
            Asked asked = stream.getProperty(key);
            return asked == null || (nowNanos - asked.openedNanos > STREAM_NANOS && old.add(asked));
          });
    } catch (Http2Exception e) {
      throw new IllegalStateException(e);
    }
    // Its reset is still unwritten, so the caller has stopped reading.
    if (old.stream().anyMatch(asked -> asked.reset)) {
      SbiThread.abort(channel);
    } else {
      old.forEach(asked -> asked.reset(Http2Error.CANCEL));
    }
  }

  private HttpRequest headOf(Http2Headers headers) {
    CharSequence named = requireNonNullElse(headers.authority(), "");
    if (!AsciiString.contentEquals(named, authority)) {
      authority = named;
      apiRoot = named.isEmpty() ? "" : scheme + named;
    }
    return new HttpRequest(
        text(headers.method()),
        text(headers.path()),
        HttpResponse.NO_CONTENT.body(),
        apiRoot,
        text(headers.get(MAX_RESPONSE_TIME)),
        text(headers.get(SENDER_TIMESTAMP)),
        text(headers.get(REQUEST_INFO)),
        0);
  }

  private static String text(@Nullable CharSequence header) {
    return header == null ? "" : header.toString();
  }

  private void onClosed(Http2Stream stream) {
    Asked asked = stream.getProperty(key);
    if (asked != null) {
      asked.open = false;
      asked.charge(-asked.chargedBytes);
    }
  }

  /** One stream. */
  private final class Asked implements Responder {
    final HttpRequest head;
    final long openedNanos = heardNanos;
    private final long arrivedNanos = arrivals.arrivedNanos();
    private final int id;
    private final Body body = new Body();
    boolean open = true;
    boolean reset;
    int chargedBytes;
    private boolean whole;

    Asked(int id, HttpRequest head) {
      this.id = id;
      this.head = head;
    }

    void add(ByteBuf data) {
      int before = body.capacity();
      if (open && !body.add(data)) {
        server.thread.count("too_large");
        answer(TOO_LARGE);
      } else {
        charge(body.capacity() - before);
      }
    }

    /** A request beyond the thread's memory is refused before the UDM has seen it. */
    void charge(int bytes) {
      chargedBytes += bytes;
      heldBytes += bytes;
      server.heldBytes += bytes;
      if (open && !whole && !server.hasRoom(heldBytes)) {
        server.thread.count("no_memory");
        reset(Http2Error.REFUSED_STREAM);
      }
    }

    void serve() {
      whole = true;
      if (open) {
        server.handler.serve(
            requireNonNull(caller),
            new HttpRequest(
                head.method(),
                head.target(),
                body.toBytes(),
                head.apiRoot(),
                head.maxResponseTime(),
                head.senderTimestamp(),
                head.requestInfo(),
                Math.max(0, server.thread.nowNanos() - arrivedNanos)),
            this);
      }
    }

    @Override
    public boolean isOpen() {
      return open;
    }

    @Override
    public void answer(HttpResponse response) {
      if (!open) {
        return;
      }
      open = false;
      charge(response.body().length);
      Http2Headers headers =
          new DefaultHttp2Headers(false, 4).status(Integer.toString(response.status()));
      if (!response.location().isEmpty()) {
        headers.add(LOCATION, response.location());
      }
      SbiThread.write(
          codec,
          context,
          id,
          headers,
          response.isSuccess() ? SbiThread.JSON : PROBLEM,
          response.body());
      server.thread.flushSoon(context);
    }

    @Override
    public void cancel() {
      if (open) {
        reset(Http2Error.CANCEL);
      }
    }

    void reset(Http2Error error) {
      open = false;
      reset = true;
      var _ = codec.resetStream(context, id, error.code(), context.newPromise());
      server.thread.flushSoon(context);
    }
  }
}
