package io.kestrel.lab.wan;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Recorder;

/** All that is in flight on one event loop. The delay is constant, so one queue is in due order. */
final class DelayLine {
  /** Chunks that come or are due within this time share a wake-up, which costs more than they. */
  private static final long GRAIN_NANOS = 100_000;

  private record Chunk(long dueNanos, Pipe pipe, ByteBuf bytes) {}

  private final EventLoop loop;
  private final long delayNanos;
  private final Recorder lateMicros;
  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
  private final List<Chunk> released = new ArrayList<>();

  DelayLine(EventLoop loop, long delayNanos, Recorder lateMicros) {
    this.loop = loop;
    this.delayNanos = delayNanos;
    this.lateMicros = lateMicros;
  }

  void send(Pipe pipe, ByteBuf bytes) {
    if (chunks.isEmpty()) {
      after(delayNanos, this::release);
    }
    chunks.add(new Chunk(System.nanoTime() + delayNanos, pipe, bytes));
  }

  private void release() {
    long nowNanos = System.nanoTime();
    while (!chunks.isEmpty() && chunks.getFirst().dueNanos - nowNanos <= 0) {
      Chunk chunk = chunks.remove();
      chunk.pipe.arrive(chunk.bytes);
      released.add(chunk);
    }
    // A write can end a pipe, and that starts the timer itself if the line is empty.
    boolean more = !chunks.isEmpty();
    for (Chunk chunk : released) {
      chunk.pipe.forward();
      lateMicros.recordValue((System.nanoTime() - chunk.dueNanos) / 1000);
    }
    released.clear();
    if (more) {
      LockSupport.parkNanos(nowNanos + GRAIN_NANOS - System.nanoTime());
      after(chunks.getFirst().dueNanos - System.nanoTime(), this::release);
    }
  }

  void after(long nanos, Runnable action) {
    var _ = loop.schedule(action, nanos, TimeUnit.NANOSECONDS);
  }
}
