package io.kestrel.udm.http;

import java.net.URI;
import java.util.function.Consumer;

/** Sends our own requests. */
public interface HttpSender {
  /** A PATCH carries a JSON Patch, and any other body is plain JSON. */
  record Outgoing(String method, URI uri, byte[] body) {}

  /**
   * Writes the request by the deadline, or never. It gives exactly one response, which may be
   * {@link HttpResponse#UNSENT} or {@link HttpResponse#SILENCE}.
   */
  void send(Outgoing request, long deadlineNanos, Consumer<HttpResponse> done);
}
