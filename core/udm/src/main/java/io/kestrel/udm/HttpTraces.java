package io.kestrel.udm;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.kestrel.agent.watch.Traces;
import io.kestrel.udm.http.HttpResponse;
import java.util.regex.Pattern;

/** Copies the messages of traced subscribers, as the text of HTTP/1.1. */
final class HttpTraces {
  /** Every part of a vector, and an AUTS. No id has so many hex digits in a row. */
  private static final Pattern SECRET = Pattern.compile("\\p{XDigit}{28,}");

  private final Traces traces;

  HttpTraces(Traces traces) {
    this.traces = traces;
  }

  /** A SUCI hides whose request it is, so a request is copied only with its answer. */
  void offer(
      long imsi,
      String peer,
      boolean inbound,
      String method,
      String target,
      byte[] body,
      long waitedNanos,
      HttpResponse response) {
    traces.offerHttp(
        imsi, peer, inbound, waitedNanos, () -> text(method + " " + target + " HTTP/1.1", body));
    if (response.isAnswer()) {
      String location = response.location().isEmpty() ? "" : "\r\nlocation: " + response.location();
      traces.offerHttp(
          imsi,
          peer,
          !inbound,
          0,
          () -> text("HTTP/1.1 " + response.status() + " " + location, response.body()));
    }
  }

  boolean areOn() {
    return traces.areOn();
  }

  private static byte[] text(String head, byte[] body) {
    String masked =
        SECRET
            .matcher(new String(body, ISO_8859_1))
            .replaceAll(secret -> "0".repeat(secret.group().length()));
    String type = body.length == 0 ? "" : "\r\ncontent-type: application/json";
    return (head + type + "\r\ncontent-length: " + body.length + "\r\n\r\n" + masked)
        .getBytes(ISO_8859_1);
  }
}
