package io.kestrel.sbi;

import io.kestrel.udm.Nf;
import io.kestrel.udm.http.HttpRequest;
import io.kestrel.udm.http.Responder;
import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The connections that callers have opened to one thread. Call it on that thread. */
public final class SbiServer {
  private static final int MAX_CONNECTIONS = 1024;
  private static final int MOST_HELD_BYTES = 96 << 20;
  private static final long SWEEP_NANOS = 1_000_000_000;

  /** Serves whole requests. */
  public interface Handler {
    void serve(Nf caller, HttpRequest request, Responder responder);
  }

  final SbiThread thread;
  final Handler handler;
  long heldBytes;
  private final Set<ServerConnection> connections = new LinkedHashSet<>();
  private @Nullable Runnable stopped;

  public SbiServer(SbiThread thread, Handler handler) {
    this.thread = thread;
    this.handler = handler;
    thread.every(
        SWEEP_NANOS, () -> List.copyOf(connections).forEach(each -> each.sweep(thread.nowNanos())));
  }

  /** Sends each caller away, and says when their requests are answered or have had two seconds. */
  public void stop(Runnable done) {
    stopped = done;
    for (ServerConnection each : List.copyOf(connections)) {
      var _ = each.channel.close();
    }
    reportIfStopped();
  }

  /** Takes a connection that may have been receiving since some time. */
  void accept(Channel channel, long sinceNanos) {
    if (connections.size() >= MAX_CONNECTIONS || stopped != null) {
      thread.count("too_many_connections");
      var _ = channel.close();
      return;
    }
    var connection = new ServerConnection(this, channel, thread.tls(), sinceNanos);
    connections.add(connection);
    var _ =
        channel
            .closeFuture()
            .addListener(_ -> {
              connections.remove(connection);
              reportIfStopped();
            });
  }

  /** A connection may hold no more than is left, so that the first ones leave room for others. */
  boolean hasRoom(int ofConnection) {
    return heldBytes + ofConnection <= MOST_HELD_BYTES;
  }

  private void reportIfStopped() {
    if (stopped != null && connections.isEmpty()) {
      stopped.run();
    }
  }
}
