package io.kestrel.load.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpMessage;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Plain HTTP/2, on a thread of its own. Its owner hears of all in the order in which it came. */
public final class Http2 implements AutoCloseable {
  private static final int MAX_BODY_BYTES = 1 << 20;

  /** A request, whose body is JSON or empty. */
  public record Request(String method, String path, Map<String, String> headers, String body) {}

  /** An answer, or something in its place. */
  public record Response(int status, String body) {
    public static final Response TIMED_OUT = new Response(0, "timeout");
    public static final Response RESET = new Response(0, "reset");
    public static final Response LOST = new Response(0, "connection lost");
    public static final Response UNSENT = new Response(0, "no connection");

    public boolean isAnswer() {
      return status != 0;
    }
  }

  /** One connection, which is dialled whenever a request finds it closed. */
  public final class Link {
    private final InetSocketAddress address;
    private @Nullable ChannelFuture connection;

    private Link(InetSocketAddress address) {
      this.address = address;
    }

    /**
     * Gives exactly one response. A stream that has timed out is reset.
     *
     * @param written gets the {@link System#nanoTime} by which the socket had the whole request, if
     *     that is before the response
     */
    public void send(
        Request request, long timeoutNanos, LongConsumer written, Consumer<Response> done) {
      var response = new CompletableFuture<Response>();
      Runnable onWritten =
          () -> {
            long nowNanos = System.nanoTime();
            if (!response.isDone()) {
              owner.execute(() -> written.accept(nowNanos));
            }
          };
      var _ = response.thenAccept(got -> owner.execute(() -> done.accept(got)));
      loop.execute(() -> {
        var timer =
            loop.schedule(
                () -> response.complete(Response.TIMED_OUT), timeoutNanos, TimeUnit.NANOSECONDS);
        var _ = response.thenRun(() -> timer.cancel(false));
        ChannelFuture dial = connection();
        var _ = dial.addListener(_ -> open(dial.channel(), request, onWritten, response));
      });
    }

    private ChannelFuture connection() {
      if (connection == null || !connection.channel().isOpen()) {
        connection =
            new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .handler(codec(false, onOpen(_ -> {})))
                .connect(address);
      }
      return connection;
    }

    private void open(
        Channel parent, Request request, Runnable onWritten, CompletableFuture<Response> response) {
      if (!parent.isActive() || response.isDone()) {
        response.complete(Response.UNSENT);
        return;
      }
      BiConsumer<Channel, FullHttpMessage> answered =
          (_, answer) ->
              response.complete(
                  new Response(((HttpResponse) answer).status().code(), bodyOf(answer)));
      var opening = new Http2StreamChannelBootstrap(parent).handler(whole(false, answered)).open();
      var _ =
          opening.addListener(_ -> {
            if (opening.isSuccess()) {
              write(opening.getNow(), request, onWritten, response);
            } else {
              response.complete(Response.UNSENT);
            }
          });
    }

    private void write(
        Channel stream, Request request, Runnable onWritten, CompletableFuture<Response> response) {
      var out =
          new DefaultFullHttpRequest(
              HttpVersion.HTTP_1_1,
              HttpMethod.valueOf(request.method()),
              request.path(),
              Unpooled.wrappedBuffer(request.body().getBytes(UTF_8)));
      request.headers().forEach(out.headers()::set);
      out.headers()
          .set(HttpHeaderNames.HOST, address.getHostString() + ":" + address.getPort())
          .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
      var _ =
          stream
              .closeFuture()
              .addListener(_ ->
                  response.complete(stream.parent().isActive() ? Response.RESET : Response.LOST));
      var _ =
          response.thenRunAsync(
              () -> {
                var _ = stream.close();
              },
              loop);
      var _ =
          stream
              .writeAndFlush(out)
              .addListener(write -> {
                if (write.isSuccess()) {
                  onWritten.run();
                }
              });
    }
  }

  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Executor owner;

  public Http2(Executor owner) {
    this.owner = owner;
  }

  public Link linkTo(InetSocketAddress address) {
    return new Link(address);
  }

  /** Accepts every request on a free port of the loopback address, and returns its URL. */
  public String listen(Consumer<Request> requests) throws IOException {
    BiConsumer<Channel, FullHttpMessage> accept =
        (stream, message) -> {
          var head = (HttpRequest) message;
          var request = new Request(head.method().name(), head.uri(), Map.of(), bodyOf(message));
          owner.execute(() -> requests.accept(request));
          var _ =
              stream.writeAndFlush(
                  new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NO_CONTENT));
        };
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(codec(true, whole(true, accept)))
            .bind(InetAddress.getLoopbackAddress(), 0)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException("cannot listen for callbacks", bound.cause());
    }
    return "http://localhost:" + ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static String bodyOf(FullHttpMessage message) {
    return message.content().toString(UTF_8);
  }

  private static ChannelHandler codec(boolean server, ChannelHandler streams) {
    return onOpen(channel ->
        channel
            .pipeline()
            .addLast(
                (server ? Http2FrameCodecBuilder.forServer() : Http2FrameCodecBuilder.forClient())
                    .gracefulShutdownTimeoutMillis(0)
                    .decoderEnforceMaxRstFramesPerWindow(0, 0)
                    .encoderEnforceMaxRstFramesPerWindow(0, 0)
                    .build(),
                new Http2MultiplexHandler(streams),
                new Tail((_, _) -> {})));
  }

  private static ChannelHandler whole(boolean server, BiConsumer<Channel, FullHttpMessage> reader) {
    return onOpen(stream ->
        stream
            .pipeline()
            .addLast(
                new Http2StreamFrameToHttpObjectCodec(server),
                new HttpObjectAggregator(MAX_BODY_BYTES),
                new Tail(reader)));
  }

  private static ChannelHandler onOpen(Consumer<Channel> action) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        action.accept(channel);
      }
    };
  }

  /** Ends a pipeline. A failure shows in the requests that it ends. */
  private static final class Tail extends SimpleChannelInboundHandler<FullHttpMessage> {
    private final BiConsumer<Channel, FullHttpMessage> reader;

    Tail(BiConsumer<Channel, FullHttpMessage> reader) {
      this.reader = reader;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpMessage message) {
      reader.accept(context.channel(), message);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      var _ = context.close();
    }
  }
}
