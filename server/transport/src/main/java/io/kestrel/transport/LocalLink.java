package io.kestrel.transport;

import io.kestrel.codec.Core;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;

/**
 * One end of a link between two cores of one process. It carries the same frames as a socket, a
 * batch at a time. The reader decodes a batch where the writer left it, and then hands it back.
 */
public final class LocalLink implements Link {
  private static final int SOFT_BOUND_BYTES = 1 << 20;
  private static final int USUAL_BATCH_BYTES = 4 << 10;

  /** While this many batches are unread, the next one grows. */
  private static final int BATCHES = 8;

  /** A core, and where it runs. */
  public record End(Reactor reactor, Core core, Endpoint endpoint) {}

  /** One direction. Each of its rings has one writer. */
  private static final class Pipe {
    final OneToOneConcurrentArrayQueue<Encoder> unread =
        new OneToOneConcurrentArrayQueue<>(BATCHES);
    final OneToOneConcurrentArrayQueue<Encoder> spare = new OneToOneConcurrentArrayQueue<>(BATCHES);
    final AtomicInteger unreadBytes = new AtomicInteger();
  }

  private final End near;
  private final End far;
  private final Pipe out;
  private final Pipe in;
  private final Decoder frames = new Decoder();
  private final Decoder message = new Decoder();
  private Encoder batch = new Encoder(USUAL_BATCH_BYTES);

  /** As of the last {@link #post}, which spares each message a look at the reader's cache line. */
  private int unreadBytes;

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
    one.reactor.attach(one.core, new LocalLink(one, other, forth, back));
    other.reactor.attach(other.core, new LocalLink(other, one, back, forth));
  }

  @Override
  public Endpoint peer() {
    return far.endpoint;
  }

  @Override
  public void send(Encodable sent) {
    batch.putSized(sent);
  }

  @Override
  public boolean isWritable() {
    return batch.size() + unreadBytes < SOFT_BOUND_BYTES;
  }

  @Override
  public void close() {
    throw new IllegalStateException("a link within a process ends only with the process");
  }

  /** Hands over what was sent since the last call. */
  void post() {
    int size = batch.size();
    if (size == 0 || !out.unread.offer(batch)) {
      unreadBytes = unreadBytes == 0 ? 0 : out.unreadBytes.get();
      return;
    }
    unreadBytes = out.unreadBytes.addAndGet(size);
    Encoder spare = out.spare.poll();
    batch = spare == null ? new Encoder(USUAL_BATCH_BYTES) : spare;
    far.reactor.wake();
  }

  boolean hasUnread() {
    return !in.unread.isEmpty();
  }

  /** Gives the core the batches that are there now, and returns whether there were any. */
  boolean deliver() {
    int batches = in.unread.size();
    if (batches > 0) {
      near.reactor.tick();
    }
    for (int left = batches; left > 0; left--) {
      Encoder received = in.unread.remove();
      frames.wrap(received.array(), 0, received.size());
      while (frames.remaining() > 0) {
        near.core.onMessage(this, frames.getSized(message));
      }
      in.unreadBytes.addAndGet(-received.size());
      if (received.size() <= SOFT_BOUND_BYTES) {
        received.clear();
        in.spare.offer(received);
      }
    }
    return batches > 0;
  }
}
