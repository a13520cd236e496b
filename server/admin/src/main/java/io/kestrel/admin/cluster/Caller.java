package io.kestrel.admin.cluster;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.javalin.http.Context;
import io.kestrel.api.ApiException;
import io.kestrel.protocol.Refusal;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.SocketChannel;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;

/**
 * Whoever waits for a request's answer. One that has stopped waiting may have made a later change
 * elsewhere, which this request must not undo. Any thread may ask.
 *
 * <p>It asks the kernel, since Jetty sees a connection's end only once it has read up to it.
 */
public final class Caller {
  // struct pollfd
  private static final int POLLFD_BYTES = 8;
  private static final int EVENTS_OFFSET = 4;
  private static final short POLLRDHUP = 0x2000;

  private static final MethodHandle POLL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("poll"),
              FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  private final SocketChannel channel;
  private final int descriptor;
  private final long arrivedNanos;
  private final Permit permit;
  private volatile boolean dismissed;

  public Caller(Context http) {
    permit = Permit.of(http);
    Request request = Request.getBaseRequest(http.req());
    arrivedNanos = request.getBeginNanoTime();
    EndPoint endPoint = request.getHttpChannel().getEndPoint();
    channel =
        (SocketChannel)
            (endPoint instanceof EndPoint.Wrapper decrypted ? decrypted.unwrap() : endPoint)
                .getTransport();
    try {
      descriptor =
          (int) Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(channel);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot watch the caller's connection", e);
    }
  }

  /** When its request began to arrive. */
  public long arrivedNanos() {
    return arrivedNanos;
  }

  public boolean isWaiting() {
    // A closed channel's descriptor may be another's by now, so that is asked last.
    return !dismissed && !hasHungUp() && channel.isOpen();
  }

  /** For a request that has changed nothing yet. */
  public void require() {
    permit.require();
    if (!isWaiting()) {
      throw new ApiException(
          ApiException.UNAVAILABLE,
          "nothing was changed: keep both directions of the connection open until the answer");
    }
  }

  /** The operation, but BUSY once nobody waits for it, or unless its token still holds. */
  public Cluster.Operation whileWaiting(Cluster.Operation operation) {
    return whilePermitted(done -> {
      if (isWaiting()) {
        operation.start(done);
      } else {
        done.accept(Refusal.BUSY.answer());
      }
    });
  }

  /** The same for one that asks {@link #isWaiting} itself. */
  public Cluster.Operation whilePermitted(Cluster.Operation operation) {
    return done ->
        permit.confirm(holds -> {
          if (holds) {
            operation.start(done);
          } else {
            done.accept(Refusal.BUSY.answer());
          }
        });
  }

  /** Its answer is settled, though work for it is still under way. */
  public void dismiss() {
    dismissed = true;
  }

  private boolean hasHungUp() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment pollfd = arena.allocate(POLLFD_BYTES, Integer.BYTES);
      pollfd.set(JAVA_INT, 0, descriptor);
      pollfd.set(JAVA_SHORT, EVENTS_OFFSET, POLLRDHUP);
      // A signal fails the call only if there is nothing to report.
      return (int) POLL.invokeExact(pollfd, 1L, 0) > 0;
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call poll", failure);
    }
  }
}
