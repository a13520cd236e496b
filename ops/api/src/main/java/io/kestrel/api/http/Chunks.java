package io.kestrel.api.http;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import org.apache.hc.core5.http.nio.AsyncEntityProducer;
import org.apache.hc.core5.http.nio.DataStreamChannel;
import org.jspecify.annotations.Nullable;

/** A request's body, which one thread hands to the connection's as it is made. */
public final class Chunks implements AsyncEntityProducer {
  private static final ByteBuffer END = ByteBuffer.allocate(0);

  private final BlockingQueue<ByteBuffer> unsent = new ArrayBlockingQueue<>(2);
  private final CountDownLatch asked = new CountDownLatch(1);
  private volatile @Nullable DataStreamChannel channel;
  private volatile boolean stopped;

  /**
   * Takes no chunk before the server asks for them, nor once the call is over. None may be empty.
   */
  public void sendAll(Iterator<byte[]> chunks) throws InterruptedException {
    asked.await();
    while (!stopped && chunks.hasNext()) {
      send(ByteBuffer.wrap(chunks.next()));
    }
    send(END);
  }

  private void send(ByteBuffer chunk) throws InterruptedException {
    DataStreamChannel out = channel;
    if (!stopped && out != null) {
      unsent.put(chunk);
      out.requestOutput();
    }
  }

  @Override
  public int available() {
    return channel == null || !unsent.isEmpty() ? 1 : 0;
  }

  @Override
  public void produce(DataStreamChannel out) throws IOException {
    if (channel == null) {
      // This call is part of reading the 100, where LastRead would not see a write fail.
      channel = out;
      asked.countDown();
      return;
    }
    ByteBuffer chunk = unsent.peek();
    if (chunk == null) {
      return;
    }
    if (chunk.hasRemaining()) {
      out.write(chunk);
    } else {
      out.endStream();
    }
    if (!chunk.hasRemaining()) {
      unsent.poll();
    }
  }

  @Override
  public void failed(Exception cause) {
    releaseResources();
  }

  /** Makes {@link #sendAll} return. Any thread may call this. */
  @Override
  public void releaseResources() {
    stopped = true;
    asked.countDown();
    unsent.clear();
  }

  @Override
  public boolean isRepeatable() {
    return false;
  }

  @Override
  public boolean isChunked() {
    return true;
  }

  @Override
  public long getContentLength() {
    return -1;
  }

  @Override
  public @Nullable String getContentType() {
    return null;
  }

  @Override
  public @Nullable String getContentEncoding() {
    return null;
  }

  @Override
  public Set<String> getTrailerNames() {
    return Set.of();
  }
}
