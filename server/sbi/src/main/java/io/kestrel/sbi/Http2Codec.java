package io.kestrel.sbi;

import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import java.util.function.Consumer;

/** Builds Netty's codec, with our limits. */
final class Http2Codec
    extends AbstractHttp2ConnectionHandlerBuilder<Http2ConnectionHandler, Http2Codec> {
  /** A registration holds its stream for a round trip between sites, and for seconds in a split. */
  private static final int MAX_STREAMS = 8192;

  private static final int MAX_HEADER_BYTES = 16 * 1024;
  private static final int WINDOW_BYTES = 4 << 20;
  private static final long CLOSE_MILLIS = 2000;

  /** In a split, either side resets a stream for each phone. */
  private static final int MAX_RESETS_A_SECOND = 4 * MAX_STREAMS;

  private Http2Codec() {}

  static Http2ConnectionHandler of(
      boolean server, Http2FrameAdapter frames, Consumer<Http2Stream> onClosed) {
    Http2Connection connection = new DefaultHttp2Connection(server);
    // The usual distributor keeps a tree of priorities, which the peer could churn.
    connection
        .remote()
        .flowController(
            new DefaultHttp2RemoteFlowController(
                connection, new UniformStreamByteDistributor(connection)));
    connection.addListener(
        new Http2ConnectionAdapter() {
          @Override
          public void onStreamClosed(Http2Stream stream) {
            onClosed.accept(stream);
          }
        });
    Http2Settings settings = new Http2Settings().maxHeaderListSize(MAX_HEADER_BYTES);
    return new Http2Codec()
        .connection(connection)
        .frameListener(frames)
        .flushPreface(server) // A client's may share a packet with its first request.
        .initialSettings(
            server ? settings.maxConcurrentStreams(MAX_STREAMS) : settings.pushEnabled(false))
        .gracefulShutdownTimeoutMillis(CLOSE_MILLIS)
        .decoderEnforceMaxRstFramesPerWindow(MAX_RESETS_A_SECOND, 1)
        .encoderEnforceMaxRstFramesPerWindow(MAX_RESETS_A_SECOND, 1)
        .build();
  }

  /** The first window would pass only some hundred bodies in a round trip. */
  static void widenWindow(Http2Connection connection) throws Http2Exception {
    var flow = connection.local().flowController();
    flow.incrementWindowSize(
        connection.connectionStream(),
        Math.max(0, WINDOW_BYTES - flow.initialWindowSize(connection.connectionStream())));
  }

  @Override
  protected Http2ConnectionHandler build(
      Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
    return new Http2ConnectionHandler(decoder, encoder, settings) {};
  }
}
