package io.kestrel.lab.wan;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** All that is in flight on one event loop. The delay is constant, so one queue is in due order. */
final class DelayLine {
  /** Chunks that are due within this time share a wake-up and a write. */
  private static final long GRAIN_NANOS = 100_000;

  private record Chunk(long dueNanos, Pipe pipe, ByteBuf bytes) {}

  private final EventLoop loop;
  private final long delayNanos;
  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
  private final List<Pipe> touched = new ArrayList<>();

  DelayLine(EventLoop loop, long delayNanos) {
    this.loop = loop;
    this.delayNanos = delayNanos;
  }

  void send(Pipe pipe, ByteBuf bytes) {
    if (chunks.isEmpty()) {
      wakeIn(delayNanos);
    }
    chunks.add(new Chunk(System.nanoTime() + delayNanos, pipe, bytes));
  }

  private void release() {
    long nowNanos = System.nanoTime();
    while (!chunks.isEmpty() && chunks.getFirst().dueNanos - nowNanos <= 0) {
      Chunk chunk = chunks.remove();
      chunk.pipe.arrive(chunk.bytes);
      touched.add(chunk.pipe);
    }
    if (!chunks.isEmpty()) {
      wakeIn(Math.max(GRAIN_NANOS, chunks.getFirst().dueNanos - nowNanos));
    }
    touched.forEach(Pipe::forward);
    touched.clear();
  }

  private void wakeIn(long nanos) {
    var _ = loop.schedule(this::release, nanos, TimeUnit.NANOSECONDS);
  }
}
