package io.kestrel.sbi;

import io.kestrel.agent.watch.EventLog;
import io.kestrel.transport.ArrivalClock;
import io.kestrel.transport.Reactor;
import io.kestrel.transport.link.Complaints;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one reactor's HTTP/2 connections share. Call it on that reactor. */
public final class SbiThread {
  static final AsciiString JSON = AsciiString.cached("application/json");

  private static final Logger LOG = LoggerFactory.getLogger(SbiThread.class);
  private static final AsciiString CONTENT_TYPE = AsciiString.cached("content-type");
  private static final AsciiString CONTENT_LENGTH = AsciiString.cached("content-length");

  final Reactor reactor;
  private final ReadTurns turns;
  private final Consumer<String> refusals;
  private final Set<Channel> channels = new HashSet<>();
  private final Set<ChannelHandlerContext> unflushed = new LinkedHashSet<>();
  private final EventLog log = new EventLog(LOG::info);
  private @Nullable SbiTls tls;

  /**
   * Starts with no connections.
   *
   * @param tls null for plain HTTP/2
   * @param refusals is told the reason for each stream or connection that is turned away
   */
  public SbiThread(Reactor reactor, @Nullable SbiTls tls, Consumer<String> refusals) {
    this.reactor = reactor;
    this.tls = tls;
    this.refusals = refusals;
    turns = new ReadTurns(reactor);
    reactor.beforeSleep(this::flush);
  }

  /** New connections use these certificates, and any whose peer they do not trust is closed. */
  public void renew(SbiTls renewed) {
    tls = renewed;
    List.copyOf(channels).stream()
        .filter(channel -> !renewed.trusts(channel))
        .forEach(SbiThread::abort);
  }

  @Nullable SbiTls tls() {
    return tls;
  }

  long nowNanos() {
    return reactor.nowNanos();
  }

  void count(String refusal) {
    refusals.accept(refusal);
  }

  void complain(String text) {
    log.add(text);
  }

  /** Runs a task again and again. */
  void every(long nanos, Runnable task) {
    reactor.executeIn(
        nanos,
        () -> {
          task.run();
          every(nanos, task);
        });
  }

  /** Fills a channel's pipeline, and returns the codec's place in it. */
  ChannelHandlerContext install(
      Channel channel,
      @Nullable SslHandler secure,
      Http2ConnectionHandler codec,
      ArrivalClock arrivals) {
    channels.add(channel);
    var _ = channel.closeFuture().addListener(_ -> channels.remove(channel));
    turns.govern(channel, arrivals);
    if (secure != null) {
      channel.pipeline().addLast(secure);
    }
    channel.pipeline().addLast(codec, new Failures());
    return channel.pipeline().context(codec);
  }

  /** A turn's messages share their packets. */
  void flushSoon(ChannelHandlerContext context) {
    unflushed.add(context);
  }

  static void write(
      Http2ConnectionHandler codec,
      ChannelHandlerContext context,
      int id,
      Http2Headers headers,
      AsciiString type,
      byte[] body) {
    if (body.length > 0) {
      headers.add(CONTENT_TYPE, type).addInt(CONTENT_LENGTH, body.length);
    }
    var _ =
        codec
            .encoder()
            .writeHeaders(context, id, headers, 0, body.length == 0, context.newPromise());
    if (body.length > 0) {
      ByteBuf data = context.alloc().ioBuffer(body.length).writeBytes(body);
      var _ = codec.encoder().writeData(context, id, data, 0, true, context.newPromise());
    }
  }

  /** Closes a channel with no goodbye. The kernel drops what it has yet to send. */
  static void abort(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (channel.isOpen() && first != null) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      var _ = first.close();
    }
  }

  private void flush() {
    log.poll(nowNanos());
    // A flush may close streams, and so lead to further writes.
    while (!unflushed.isEmpty()) {
      List<ChannelHandlerContext> due = List.copyOf(unflushed);
      unflushed.clear();
      due.forEach(context -> context.channel().flush());
    }
  }

  /** The codec has dealt with faults of HTTP/2. Those of TLS and of the socket come here. */
  private final class Failures extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext ctx, Throwable failure) {
      if (failure instanceof Error) {
        reactor.fail(failure);
      } else if (!(failure instanceof IOException) || failure instanceof SSLException) {
        count("failed_connection");
        complain(
            "Closed the 5G connection with "
                + ctx.channel().remoteAddress()
                + ": "
                + Complaints.reason(failure));
      }
      abort(ctx.channel());
    }
  }
}
