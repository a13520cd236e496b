package io.kestrel.admin;

import io.javalin.http.Context;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.ConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;

/**
 * Accepts admin connections without using up the file descriptors that Diameter peers and the
 * node's disk need. A limit alone would let idle callers lock the operator out, so those that have
 * shown no token make way for newer ones.
 */
final class BoundedConnector extends ServerConnector {
  static final int MAX_CONNECTIONS = 2048;
  static final int MAX_WITHOUT_TOKEN = 1024;

  /** Oldest first. */
  private final SequencedSet<EndPoint> withoutToken = new LinkedHashSet<>();

  BoundedConnector(Server server, SslContextFactory.@Nullable Server tls) {
    super(server, tls);
    addBean(new ConnectionLimit(MAX_CONNECTIONS, this));
  }

  /** Notes that a request has shown a valid token. */
  static void keep(Context http) {
    var channel = Request.getBaseRequest(http.req()).getHttpChannel();
    EndPoint endPoint = channel.getEndPoint();
    ((BoundedConnector) channel.getConnector())
        .forget(endPoint instanceof EndPoint.Wrapper decrypted ? decrypted.unwrap() : endPoint);
  }

  @Override
  protected void onEndPointOpened(EndPoint endPoint) {
    super.onEndPointOpened(endPoint);
    EndPoint oldest;
    synchronized (withoutToken) {
      withoutToken.add(endPoint);
      oldest = withoutToken.size() > MAX_WITHOUT_TOKEN ? withoutToken.removeFirst() : null;
    }
    if (oldest != null) {
      oldest.close();
    }
  }

  @Override
  protected void onEndPointClosed(EndPoint endPoint) {
    forget(endPoint);
    super.onEndPointClosed(endPoint);
  }

  private void forget(EndPoint endPoint) {
    synchronized (withoutToken) {
      withoutToken.remove(endPoint);
    }
  }
}
