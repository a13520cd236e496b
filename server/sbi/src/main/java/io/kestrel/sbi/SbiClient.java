package io.kestrel.sbi;

import io.kestrel.udm.http.HttpResponse;
import io.kestrel.udm.http.HttpSender;
import java.net.URI;
import java.util.HashMap;
import java.util.HashSet;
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

  /**
   * The servers that have given a connection up before its first request could arrive, as free5GC's
   * do after 1 ms. Any other must greet first, so that a failed handshake counts as nothing sent.
   */
  private final Set<Origin> impatient = new HashSet<>();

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
      connection =
          new ClientConnection(
              thread, origin, dials++, impatient.contains(origin), is -> setImpatient(origin, is));
      current.put(origin, connection);
      all.add(connection);
    }
    connection.send(request, deadlineNanos, done);
  }

  private void setImpatient(Origin origin, boolean is) {
    if (!is) {
      impatient.remove(origin);
      return;
    }
    if (impatient.size() >= MAX_CONNECTIONS) {
      impatient.clear();
    }
    impatient.add(origin);
  }

  private void sweep() {
    List.copyOf(all).forEach(connection -> connection.sweep(deliveryNanos));
    all.removeIf(ClientConnection::isOver);
    current.values().removeIf(ClientConnection::isOver);
  }
}
