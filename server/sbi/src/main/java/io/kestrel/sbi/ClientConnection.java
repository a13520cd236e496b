package io.kestrel.sbi;

import io.kestrel.transport.ArrivalClock;
import io.kestrel.transport.HostNames;
import io.kestrel.transport.link.Complaints;
import io.kestrel.udm.http.HttpResponse;
import io.kestrel.udm.http.HttpSender;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AsciiString;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection that we open. No request is written before the server has spoken HTTP/2. */
final class ClientConnection extends Http2FrameAdapter {
  private static final int MAX_REQUESTS = 8192;
  private static final long DIAL_NANOS = 5_000_000_000L;
  private static final long IDLE_NANOS = 60_000_000_000L;

  /** After a failed dial, so long passes before the next. */
  private static final long REST_NANOS = 500_000_000;

  /** RFC 9113 6.5.2 asks every server to allow so many. */
  private static final int MAX_STREAMS_BEFORE_SETTINGS = 100;

  private static final AsciiString JSON_PATCH = AsciiString.cached("application/json-patch+json");

  private static final class Sending {
    final HttpSender.Outgoing request;
    final long deadlineNanos;
    final Consumer<HttpResponse> done;
    final Body body = new Body();
    long writtenNanos;
    int status;

    /** The server has said that it did not take the stream (RFC 9113 8.7). */
    boolean refused;

    Sending(HttpSender.Outgoing request, long deadlineNanos, Consumer<HttpResponse> done) {
      this.request = request;
      this.deadlineNanos = deadlineNanos;
      this.done = done;
    }
  }

  private final SbiThread thread;
  private final SbiClient.Origin origin;
  private final Http2ConnectionHandler codec = Http2Codec.of(false, this, this::onClosed);
  private final Queue<Sending> unwritten = new ArrayDeque<>();

  /** By stream, the oldest first. */
  private final Map<Integer, Sending> written = new LinkedHashMap<>();

  private final boolean writesAtOnce;
  private final Consumer<Boolean> onImpatience;

  private @Nullable ChannelHandlerContext context;
  private boolean connected;
  private boolean greeted;
  private boolean closed;
  private long changedNanos;

  /**
   * Each dial takes a name's next address.
   *
   * @param writesAtOnce whether requests leave without waiting for the server's SETTINGS
   * @param onImpatience hears whether the next connection should do so
   */
  ClientConnection(
      SbiThread thread,
      SbiClient.Origin origin,
      int earlierDials,
      boolean writesAtOnce,
      Consumer<Boolean> onImpatience) {
    this.writesAtOnce = writesAtOnce;
    this.onImpatience = onImpatience;
    this.thread = thread;
    this.origin = origin;
    changedNanos = thread.nowNanos();
    Thread.startVirtualThread(() -> {
      List<InetSocketAddress> found = HostNames.lookUp(origin.host(), origin.port());
      thread.reactor.execute(() -> {
        if (found.isEmpty()) {
          close("its name is unknown");
        } else if (!closed) {
          dial(found.get(Math.floorMod(earlierDials, found.size())));
        }
      });
    });
  }

  /** Whether another connection must take the next request. */
  boolean isSpent() {
    return isOver()
        || (greeted
            && (codec.connection().goAwayReceived()
                || codec.connection().local().lastStreamCreated() > 1 << 30));
  }

  boolean isOver() {
    return closed && (greeted || thread.nowNanos() - changedNanos > REST_NANOS);
  }

  void send(HttpSender.Outgoing request, long deadlineNanos, Consumer<HttpResponse> done) {
    if (closed || unwritten.size() + written.size() >= MAX_REQUESTS) {
      done.accept(HttpResponse.UNSENT);
    } else {
      unwritten.add(new Sending(request, deadlineNanos, done));
      write();
    }
  }

  void sweep(long deliveryNanos) {
    long nowNanos = thread.nowNanos();
    if (!written.isEmpty()
        && nowNanos - written.values().iterator().next().writtenNanos > deliveryNanos) {
      close("it leaves a request unanswered");
    } else if (written.isEmpty() && nowNanos - changedNanos > (greeted ? IDLE_NANOS : DIAL_NANOS)) {
      close("it does not answer");
    }
    write();
  }

  @Override
  public void onSettingsRead(ChannelHandlerContext ctx, Http2Settings settings) {
    greeted = true;
    thread.reactor.execute(this::write);
  }

  @Override
  public void onGoAwayRead(ChannelHandlerContext ctx, int lastId, long errorCode, ByteBuf debug) {
    written.forEach((id, sending) -> sending.refused |= id > lastId);
    if (lastId == 0) {
      onImpatience.accept(true);
    }
  }

  @Override
  public void onRstStreamRead(ChannelHandlerContext ctx, int id, long errorCode) {
    Sending sending = written.get(id);
    if (sending != null && errorCode == Http2Error.REFUSED_STREAM.code()) {
      sending.refused = true;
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
    Sending sending = written.get(id);
    String status = String.valueOf(headers.status());
    if (sending != null && status.matches("[2-5]\\d\\d")) {
      sending.status = Integer.parseInt(status);
    }
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext ctx, int id, ByteBuf data, int padding, boolean last) {
    Sending sending = written.get(id);
    // Only an NRF's answer says anything that we need, and thousands of notices may be open.
    if (sending != null && !sending.request.method().equals("POST")) {
      sending.body.add(data);
    }
    return data.readableBytes() + padding;
  }

  private void dial(InetSocketAddress address) {
    SbiTls tls = thread.tls();
    ChannelFuture dial =
        new Bootstrap()
            .group(thread.reactor.eventLoop())
            .channel(EpollSocketChannel.class)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    context =
                        thread.install(
                            channel,
                            tls == null ? null : tls.client(origin.host(), origin.port()),
                            codec,
                            new ArrivalClock(thread.nowNanos(), thread.nowNanos()));
                  }
                })
            .connect(address);
    var _ =
        dial.addListener(_ -> {
          if (dial.isSuccess()) {
            thread.reactor.execute(this::onConnected);
            var _ =
                dial.channel()
                    .closeFuture()
                    .addListener(
                        _ -> thread.reactor.execute(() -> close("it has closed the connection")));
          } else {
            thread.reactor.execute(() -> close(Complaints.reason(dial.cause())));
          }
        });
  }

  private void onConnected() {
    connected = true;
    if (context != null && !closed) {
      write();
      context.channel().flush();
    }
  }

  private boolean mayOpenStream() {
    return (greeted || (writesAtOnce && connected && written.size() < MAX_STREAMS_BEFORE_SETTINGS))
        && codec.connection().local().canOpenStream();
  }

  private void write() {
    while (!unwritten.isEmpty()) {
      if (closed || isSpent() || thread.nowNanos() - unwritten.element().deadlineNanos > 0) {
        unwritten.remove().done.accept(HttpResponse.UNSENT);
      } else if (context != null && context.channel().isWritable() && mayOpenStream()) {
        write(unwritten.remove(), context);
      } else {
        return;
      }
    }
  }

  private void write(Sending sending, ChannelHandlerContext ctx) {
    URI uri = sending.request.uri();
    String path = uri.getRawPath().isEmpty() ? "/" : uri.getRawPath();
    Http2Headers headers =
        new DefaultHttp2Headers()
            .method(sending.request.method())
            .scheme(uri.getScheme().toLowerCase(Locale.ROOT))
            .authority(uri.getRawAuthority())
            .path(uri.getRawQuery() == null ? path : path + "?" + uri.getRawQuery())
            .add("user-agent", "UDM");
    int id = codec.connection().local().incrementAndGetNextStreamId();
    changedNanos = thread.nowNanos();
    sending.writtenNanos = changedNanos;
    written.put(id, sending);
    AsciiString type = sending.request.method().equals("PATCH") ? JSON_PATCH : SbiThread.JSON;
    SbiThread.write(codec, ctx, id, headers, type, sending.request.body());
    thread.flushSoon(ctx);
  }

  private void onClosed(Http2Stream stream) {
    Sending sending = written.remove(stream.id());
    if (sending != null) {
      thread.reactor.execute(() -> {
        end(sending);
        write();
      });
    }
  }

  private static void end(Sending sending) {
    if (sending.status != 0) {
      sending.done.accept(new HttpResponse(sending.status, "", sending.body.toBytes()));
    } else {
      sending.done.accept(sending.refused ? HttpResponse.UNSENT : HttpResponse.SILENCE);
    }
  }

  private void close(String reason) {
    if (closed) {
      return;
    }
    closed = true;
    changedNanos = thread.nowNanos();
    if (!greeted && !written.isEmpty()) {
      onImpatience.accept(false);
    }
    if (!greeted || !written.isEmpty()) {
      thread.complain(
          "Cannot reach " + origin.host() + " on port " + origin.port() + ": " + reason);
    }
    List<Sending> lost = List.copyOf(written.values());
    written.clear();
    if (context != null) {
      SbiThread.abort(context.channel());
    }
    lost.forEach(ClientConnection::end);
    write();
  }
}
