package io.kestrel.transport;

import io.kestrel.codec.Core;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import io.kestrel.codec.LittleEndian;
import java.util.ArrayDeque;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;

/**
 * One end of a link between two cores of one process. It carries the same frames as a socket, a
 * batch at a time. The reader decodes a batch where the writer left it, and then hands it back.
 */
public final class LocalLink implements Link {
  private static final int SOFT_BOUND_BYTES = 1 << 20;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int USUAL_BATCH_BYTES = 4 << 10;

  /** While this many batches are unread, the next one grows. */
  private static final int BATCHES = 8;

  /** What a core fetched for many more messages would be out of the cache again by their turn. */
  private static final int EXPECTED_AT_ONCE = 32;

  /** A core, and where it runs. */
  public record End(Reactor reactor, Core core, Endpoint endpoint) {
    public Seat seat() {
      return reactor.drive(core);
    }
  }

  private record Batch(byte[] bytes, int size) {}

  /** One direction. Each of its rings has one writer. */
  private static final class Pipe {
    final OneToOneConcurrentArrayQueue<Batch> unread = new OneToOneConcurrentArrayQueue<>(BATCHES);
    final OneToOneConcurrentArrayQueue<Batch> read =
        new OneToOneConcurrentArrayQueue<>(2 * BATCHES);
  }

  private final End near;
  private final End far;
  private final Pipe out;
  private final Pipe in;
  private final ArrayDeque<byte[]> spare = new ArrayDeque<>();

  /**
   * New for each batch, like the reader's decoders. Old objects of two threads can come to share a
   * cache line, which would then change cores at every message.
   */
  private Encoder batch = new Encoder(USUAL_BATCH_BYTES);

  private int unreadBytes;

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  private LocalLink(End near, End far, Pipe out, Pipe in) {
    this.near = near;
    this.far = far;
    this.out = out;
    this.in = in;
  }

  /** Links two cores for as long as the process runs. Any thread may call this. */
  public static void connect(End one, End other) {
    Pipe forth = new Pipe();
    Pipe back = new Pipe();
    one.seat().attach(new LocalLink(one, other, forth, back));
    other.seat().attach(new LocalLink(other, one, back, forth));
  }

  @Override
  public Endpoint peer() {
    return far.endpoint;
  }

  @Override
  public void send(Encodable sent) {
    sent.encode(batch.beginFrame());
    batch.endFrame();
  }

  @Override
  public Encoder begin() {
    return batch.beginFrame();
  }

  @Override
  public void end(Encoder begun) {
    begun.endFrame();
  }

  @Override
  public boolean isLocal() {
    return true;
  }

  @Override
  public void abandon() {
    batch.abandonFrame();
  }

  @Override
  public boolean isWritable() {
    return batch.size() + unreadBytes < SOFT_BOUND_BYTES;
  }

  @Override
  public boolean hasSpareRoom() {
    return batch.size() + unreadBytes < SOFT_BOUND_BYTES / 2;
  }

  @Override
  public void close() {
    throw new IllegalStateException("a link within a process ends only with the process");
  }

  /** Hands over what was sent since the last call. */
  void post() {
    int size = batch.size();
    if (size == 0 && unreadBytes < SOFT_BOUND_BYTES / 2) {
      return;
    }
    for (Batch read; (read = out.read.poll()) != null; ) {
      unreadBytes -= read.size;
      if (read.size <= SOFT_BOUND_BYTES) {
        spare.push(read.bytes);
      }
    }
    if (size > 0 && out.unread.offer(new Batch(batch.array(), size))) {
      unreadBytes += size;
      batch = spare.isEmpty() ? new Encoder(USUAL_BATCH_BYTES) : new Encoder(spare.pop());
      far.reactor.wake();
    }
  }

  boolean hasUnread() {
    return !in.unread.isEmpty();
  }

  /** Gives the core the batches that are there now, at a time later than their arrival. */
  void deliver(Seat seat) {
    int batches = in.unread.size();
    seat.tick();
    for (int left = batches; left > 0; left--) {
      Batch received = in.unread.remove();
      fetch(received);
      var view = new Decoder();
      for (int at = 0; at < received.size; ) {
        at = deliverSome(received, at, view);
      }
      in.read.add(received);
    }
  }

  /** Returns where the next message begins. The lengths are this process's own. */
  private int deliverSome(Batch received, int start, Decoder view) {
    byte[] bytes = received.bytes;
    Core core = near.core;
    int end = start;
    for (int left = EXPECTED_AT_ONCE; left > 0 && end < received.size; left--) {
      end += Integer.BYTES + LittleEndian.getInt(bytes, end);
    }
    core.expect(view.wrap(bytes, start, end - start));
    for (int at = start; at < end; ) {
      int length = LittleEndian.getInt(bytes, at);
      core.onMessage(this, view.wrap(bytes, at + Integer.BYTES, length));
      at += Integer.BYTES + length;
    }
    return end;
  }

  /** The bytes are in another core's cache. The loads of this short loop overlap. */
  private void fetch(Batch received) {
    int sum = 0;
    for (int at = 0; at < received.size; at += CACHE_LINE_BYTES) {
      sum += received.bytes[at];
    }
    fetched = sum;
  }
}
