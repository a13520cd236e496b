package io.kestrel.load.procedure;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.kestrel.api.Json;
import io.kestrel.check.Event;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.measure.Ledger;
import io.kestrel.load.socket.Http2;
import io.kestrel.load.socket.Http2.Response;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * An AMF's or an AUSF's way to the sites. It sends to its home, repeats a request at the next site
 * after silence or 503, and avoids a silent agent for a while.
 */
final class SbiClient {
  static final int BUSY = 503;

  private static final long AVOID_NANOS = 2_000_000_000L;
  private static final DateTimeFormatter TIMESTAMP =
      DateTimeFormatter.ofPattern("EEE, dd MMM uuuu HH:mm:ss.SSS 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);

  /** How a sender lets the UDM know a request's age. */
  enum Dating {
    /** Every copy has the original's timestamp, as with Open5GS. */
    TIMESTAMP,
    /** A copy has a new timestamp, and is marked as a retransmission. */
    MARK,
    /** It does not, as with free5GC. So it repeats no registration that may have arrived. */
    NONE
  }

  /** A request through all its transmissions. */
  abstract static class Call {
    final Kind kind;
    final String method;
    final String path;
    final String body;

    private final long madeNanos = System.nanoTime();

    /** An earlier transmission may have arrived. */
    private boolean repeats;

    Call(Kind kind, String method, String path, String body) {
      this.kind = kind;
      this.method = method;
      this.path = path;
      this.body = body;
    }

    /** A transmission leaves for this site. */
    abstract void transmitting(int site);

    /** See {@link Event.HeldUp}. */
    void onHeldUp(long nanos) {}

    /** Whether this response to it calls for another. */
    boolean isSetback(Response response) {
      return !response.isAnswer();
    }

    /** Checks and records the last response, and says whether it is a success. */
    abstract boolean read(Response response, JsonNode body);

    /** It has ended, and has been timed. */
    abstract void onEnded(boolean success);
  }

  private record Progress(Call call, Ledger ledger, int firstSite, long dueNanos, String stamp) {}

  private final Pool pool;
  private final List<List<Http2.Link>> links;
  private final int home;
  private final Dating dating;
  private final int[] agents;
  private final long[] avoidedUntilNanos;

  SbiClient(Pool pool, Http2 http, List<List<InetSocketAddress>> udms, int index, Dating dating) {
    this.pool = pool;
    this.dating = dating;
    links = udms.stream().map(site -> site.stream().map(http::linkTo).toList()).toList();
    home = index % udms.size();
    agents = new int[udms.size()];
    Arrays.fill(agents, index / udms.size());
    avoidedUntilNanos = new long[udms.size()];
  }

  static JsonNode parse(String body) {
    try {
      return Json.MAPPER.readTree(body);
    } catch (JsonProcessingException _) {
      return MissingNode.getInstance();
    }
  }

  void send(Call call) {
    send(call, home);
  }

  void send(Call call, int preferredSite) {
    int site = siteFrom(preferredSite);
    transmit(new Progress(call, pool.meter().ledger(), site, pool.nowNanos(), stamp()), site, 1);
  }

  private void transmit(Progress progress, int site, int attempt) {
    Call call = progress.call();
    long timeoutNanos = pool.network().timeoutNanos();
    Map<String, String> headers = new HashMap<>();
    headers.put("3gpp-sbi-max-rsp-time", Long.toString(timeoutNanos / 1_000_000));
    if (dating == Dating.MARK && call.repeats) {
      headers.put("3gpp-sbi-sender-timestamp", stamp());
      headers.put("3gpp-sbi-request-info", "retrans=true");
    } else if (dating != Dating.NONE) {
      headers.put("3gpp-sbi-sender-timestamp", progress.stamp());
    }
    call.transmitting(site);
    boolean undated = isUndatedWrite(call);
    if (undated) {
      call.onHeldUp(Event.HeldUp.INDEFINITELY);
    }
    int agent = agents[site];
    long sentNanos = pool.nowNanos();
    links
        .get(site)
        .get(agent % links.get(site).size())
        .send(
            new Http2.Request(call.method, call.path, headers, call.body),
            timeoutNanos,
            writtenNanos -> {
              if (undated) {
                call.onHeldUp(writtenNanos - call.madeNanos);
              }
            },
            response -> {
              call.repeats |= !response.equals(Response.UNSENT);
              // A prompt reset is of a registration that has yielded, and no fault of the agent.
              boolean yielded =
                  response.equals(Response.RESET) && pool.nowNanos() - sentNanos < timeoutNanos / 2;
              if (!response.isAnswer() && !yielded) {
                agents[site] = Math.max(agents[site], agent + 1);
                avoidedUntilNanos[site] = pool.nowNanos() + AVOID_NANOS;
              }
              onResponse(progress, site, attempt, response);
            });
  }

  private void onResponse(Progress progress, int site, int attempt, Response response) {
    Call call = progress.call();
    Ledger ledger = progress.ledger();
    ledger.result(
        call.kind, response.isAnswer() ? Integer.toString(response.status()) : response.body());
    boolean wouldLookNew = isUndatedWrite(call) && call.repeats;
    if (call.isSetback(response) && !wouldLookNew && attempt < pool.network().attempts()) {
      transmit(progress, siteFrom((site + 1) % links.size()), attempt + 1);
      return;
    }
    boolean success = call.read(response, parse(response.body()));
    pool.meter()
        .ended(
            ledger,
            call.kind,
            progress.firstSite(),
            progress.dueNanos(),
            pool.nowNanos(),
            success,
            attempt > 1);
    call.onEnded(success);
  }

  private boolean isUndatedWrite(Call call) {
    return dating == Dating.NONE && call.kind == Kind.AMF_PUT;
  }

  private int siteFrom(int first) {
    for (int i = 0; i < links.size(); i++) {
      int site = (first + i) % links.size();
      if (avoidedUntilNanos[site] <= pool.nowNanos()) {
        return site;
      }
    }
    return first;
  }

  private static String stamp() {
    return TIMESTAMP.format(Instant.now());
  }
}
