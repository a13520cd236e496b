package io.kestrel.api.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.hc.client5.http.async.AsyncExecCallback;
import org.apache.hc.client5.http.async.AsyncExecChain;
import org.apache.hc.client5.http.async.AsyncExecRuntime;
import org.apache.hc.client5.http.async.HttpAsyncClient;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.core5.concurrent.FutureCallback;
import org.apache.hc.core5.http.EntityDetails;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.nio.AsyncEntityProducer;
import org.apache.hc.core5.http.nio.AsyncResponseConsumer;
import org.apache.hc.core5.http.nio.CapacityChannel;
import org.apache.hc.core5.http.nio.support.BasicRequestProducer;
import org.apache.hc.core5.http.nio.support.classic.SharedInputBuffer;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.jspecify.annotations.Nullable;

/** A request that is under way. As a stream, it gives the answer's body as that arrives. */
public final class Exchange extends InputStream {
  private static final String ATTRIBUTE = Exchange.class.getName();
  private static final int BUFFER_BYTES = 64 * 1024;

  /** Nothing is sent unless this succeeds. */
  private final CompletableFuture<AsyncExecRuntime> connection = new CompletableFuture<>();

  private final CompletableFuture<HttpResponse> status = new CompletableFuture<>();

  /** Succeeds once the whole answer has arrived. */
  private final CompletableFuture<Boolean> arrived = new CompletableFuture<>();

  private final AtomicBoolean heard = new AtomicBoolean();
  private final SharedInputBuffer answer = new SharedInputBuffer(BUFFER_BYTES);
  private final @Nullable AsyncEntityProducer body;
  private final Consumer<Exchange> onClose;
  private volatile @Nullable Future<?> call;

  Exchange(@Nullable AsyncEntityProducer body, Consumer<Exchange> onClose) {
    this.body = body;
    this.onClose = onClose;
  }

  void begin(HttpAsyncClient http, HttpRequest request) {
    var context = HttpClientContext.create();
    context.setAttribute(ATTRIBUTE, this);
    var receiver = new Receiver();
    call = http.execute(new BasicRequestProducer(request, body), receiver, null, context, receiver);
  }

  /** The client's last step before it sends, behind any proxy's tunnel and TLS. */
  static void onConnected(
      HttpRequest request,
      @Nullable AsyncEntityProducer body,
      AsyncExecChain.Scope scope,
      AsyncExecChain chain,
      AsyncExecCallback callback)
      throws HttpException, IOException {
    var exchange = (Exchange) scope.clientContext.getAttribute(ATTRIBUTE);
    if (!exchange.connection.complete(scope.execRuntime)) {
      throw new InterruptedIOException("given up");
    }
    chain.proceed(request, body, scope, callback);
  }

  public void awaitConnection(Duration timeout) throws IOException {
    await(connection, timeout, "HTTP connect timed out");
  }

  public int awaitStatus(Duration timeout) throws IOException {
    return await(status, timeout, "request timed out").getCode();
  }

  /** A header of the answer, once its status has come. */
  public @Nullable String header(String name) {
    Header header = status.resultNow().getFirstHeader(name);
    return header == null ? null : header.getValue();
  }

  /** Final once this has been closed. */
  public boolean mayHaveBeenSent() {
    return connection.state() == Future.State.SUCCESS;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    try {
      return answer.read(bytes, offset, length);
    } catch (InterruptedIOException e) {
      throw arrived.isCompletedExceptionally() ? explained(arrived.exceptionNow()) : e;
    }
  }

  /** Resets the connection, unless it can serve another request. Any thread may call this. */
  @Override
  public void close() {
    fail(new IOException("closed"));
    if (arrived.isCompletedExceptionally() || body instanceof Chunks) {
      // Cancelling the call would not do: the client can lose that just after it has connected.
      if (mayHaveBeenSent()) {
        connection.resultNow().discardEndpoint();
      } else if (call != null) {
        call.cancel(true);
      }
    }
    onClose.accept(this);
  }

  /** Whether any of the answer has come since this was last asked. */
  boolean hasHeardAnew() {
    return heard.getAndSet(false);
  }

  void abort(IOException cause) {
    fail(cause);
    close();
  }

  private void fail(Exception cause) {
    connection.completeExceptionally(cause);
    status.completeExceptionally(cause);
    if (arrived.completeExceptionally(cause)) {
      answer.abort();
    }
    if (body instanceof Chunks chunks) {
      chunks.releaseResources();
    }
  }

  private static <T> T await(Future<T> step, Duration timeout, String late) throws IOException {
    try {
      return step.get(timeout.toSeconds(), SECONDS);
    } catch (ExecutionException e) {
      throw explained(e.getCause());
    } catch (TimeoutException _) {
      throw new SocketTimeoutException(late);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
  }

  private static IOException explained(@Nullable Throwable cause) {
    return switch (cause) {
      case ConnectException _, UnknownHostException _ -> new IOException("cannot connect", cause);
      case IOException known -> known;
      // The parser's message would quote whatever arrived.
      case HttpException _ -> new IOException("the answer is not HTTP", cause);
      case null, default -> new IOException("the call broke off", cause);
    };
  }

  /** Hears of a failure twice at most: as the answer's consumer, and as the call's callback. */
  private final class Receiver implements AsyncResponseConsumer<Boolean>, FutureCallback<Boolean> {
    @Override
    public void consumeResponse(
        HttpResponse response,
        @Nullable EntityDetails entity,
        HttpContext context,
        FutureCallback<Boolean> result) {
      if (!mayHaveBeenSent()) {
        fail(new IOException("the proxy answered " + response.getCode()));
        return;
      }
      if (entity == null) {
        streamEnd(null);
      }
      status.complete(response);
    }

    @Override
    public void updateCapacity(CapacityChannel channel) throws IOException {
      answer.updateCapacity(channel);
    }

    @Override
    public void consume(ByteBuffer bytes) {
      heard.set(true);
      answer.fill(bytes);
    }

    @Override
    public void streamEnd(@Nullable List<? extends Header> trailers) {
      arrived.complete(true);
      answer.markEndStream();
    }

    @Override
    public void failed(Exception cause) {
      fail(cause);
    }

    @Override
    public void cancelled() {
      releaseResources();
    }

    /** The client is done with the call, whatever became of it. */
    @Override
    public void releaseResources() {
      fail(new IOException("the answer is missing or cut short"));
    }

    @Override
    public void informationResponse(HttpResponse response, HttpContext context) {}

    @Override
    public void completed(Boolean result) {}
  }
}
