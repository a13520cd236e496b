package io.kestrel.sbi;

import io.kestrel.udm.http.HttpResponse;
import io.kestrel.udm.http.HttpSender;
import java.net.URI;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Sends one thread's requests, on one connection for each server. Call it on that thread. */
public final class SbiClient implements HttpSender {
  private static final int MAX_CONNECTIONS = 4096;
  private static final long SWEEP_NANOS = 100_000_000;

  /** A server. Its host has no brackets. */
  record Origin(String host, int port) {}

  private final SbiThread thread;
  private final long deliveryNanos;
  private final Map<Origin, ClientConnection> current = new HashMap<>();

  /** It also has those that take no more requests, and still await answers. */
  private final Set<ClientConnection> all = new LinkedHashSet<>();

  private int dials;

  /** A connection is reset when a request on it has had no answer for {@code deliveryNanos}. */
  public SbiClient(SbiThread thread, long deliveryNanos) {
    this.thread = thread;
    this.deliveryNanos = deliveryNanos;
    thread.every(SWEEP_NANOS, this::sweep);
  }

  @Override
  public void send(Outgoing request, long deadlineNanos, Consumer<HttpResponse> done) {
    URI uri = request.uri();
    boolean secure = "https".equalsIgnoreCase(uri.getScheme());
    var origin =
        new Origin(
            uri.getHost().replace("[", "").replace("]", ""),
            uri.getPort() >= 0 ? uri.getPort() : secure ? 443 : 80);
    ClientConnection connection = current.get(origin);
    boolean dial = connection == null || connection.isSpent();
    if (secure != (thread.tls() != null) || (dial && all.size() >= MAX_CONNECTIONS)) {
      done.accept(HttpResponse.UNSENT);
      return;
    }
    if (connection == null || dial) {
      connection = new ClientConnection(thread, origin, dials++);
      current.put(origin, connection);
      all.add(connection);
    }
    connection.send(request, deadlineNanos, done);
  }

  private void sweep() {
    List.copyOf(all).forEach(connection -> connection.sweep(deliveryNanos));
    all.removeIf(ClientConnection::isOver);
    current.values().removeIf(ClientConnection::isOver);
  }
}
