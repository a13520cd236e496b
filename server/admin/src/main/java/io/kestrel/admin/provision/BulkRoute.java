package io.kestrel.admin.provision;

import static java.util.Objects.requireNonNullElse;

import io.javalin.http.Context;
import io.kestrel.admin.access.AuditLog;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Permit;
import io.kestrel.api.ApiException;
import io.kestrel.api.BulkResult;
import io.kestrel.api.Existing;
import io.kestrel.api.Fields;
import io.kestrel.api.Json;
import io.kestrel.api.ServiceRules;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.protocol.Subscriber;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Loads a stream of subscribers, one JSON object a line. */
public final class BulkRoute {
  /** A row takes two or three wide-area round trips, and this many allow 300,000 rows a second. */
  private static final int WINDOW_ROWS = 60_000;

  /** Together they leave room for single changes among the client's calls. */
  private static final int MAX_LOADS = 2;

  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Cluster cluster;
  private final Semaphore loads = new Semaphore(MAX_LOADS);
  private final AtomicReference<@Nullable Lead> lastLead = new AtomicReference<>();

  public BulkRoute(Cluster cluster) {
    this.cluster = cluster;
  }

  public void post(Context http) throws IOException {
    if (!loads.tryAcquire()) {
      throw new ApiException(
          ApiException.UNAVAILABLE, "this agent already runs " + MAX_LOADS + " bulk loads");
    }
    try {
      BulkResult result = load(http);
      AuditLog.note(
          http,
          new BulkResult(
              result.created(), result.updated(), result.kept(), result.failed(), List.of()));
      http.json(result);
    } catch (ApiException e) {
      // Most clients read no answer until they have sent everything.
      if (!cluster.isClosed()) {
        http.bodyInputStream().transferTo(OutputStream.nullOutputStream());
      }
      throw e;
    } finally {
      loads.release();
    }
  }

  /** Whether the body comes from a backup, and is to be stored as it is. */
  static boolean isVerbatim(Context http) {
    return "true".equals(http.queryParam(ServiceRules.VERBATIM));
  }

  private static Existing existing(Context http) {
    String word = requireNonNullElse(http.queryParam("existing"), Existing.MERGE.word());
    return Existing.valueOf(word.toUpperCase(Locale.ROOT));
  }

  private BulkResult load(Context http) throws IOException {
    Existing existing = existing(http);
    var caller = new Caller(http);
    var writes =
        new BulkWrites(cluster, caller, existing, isVerbatim(http), AuditLog.trailOf(http));
    Duration slow = Duration.ofNanos(cluster.timings().callNanos() * 2 / 3);
    var body = new ReadAhead(http.bodyInputStream(), http.req().getContentLengthLong());
    BooleanSupplier stopped =
        () -> {
          body.fill();
          boolean over = cluster.isClosed() || !caller.isWaiting();
          Permit.of(http).require();
          return over;
        };
    var lead = new Lead(WINDOW_ROWS, lastLead.getAndSet(null), System.nanoTime());
    var load = new BulkLoad(cluster.reactor(), lead, slow, PATIENCE, stopped);
    try {
      feed(http, load, body, existing, writes);
      return load.finish();
    } finally {
      // A load that breaks off still has rows under way.
      caller.dismiss();
      lastLead.set(lead);
    }
  }

  private static void feed(
      Context http, BulkLoad load, InputStream body, Existing existing, BulkWrites writes)
      throws IOException {
    Lines.read(
        body,
        Permit.of(http)::require,
        new Lines.Listener() {
          @Override
          public void onLine(long number, byte[] bytes, int offset, int length) {
            long line = number;
            SubscriberWrite row;
            Subscriber subscriber;
            try {
              row =
                  existing == Existing.MERGE
                      ? Json.parseWithoutNulls(bytes, offset, length, SubscriberWrite.class)
                      : Json.parse(bytes, offset, length, SubscriberWrite.class).unconditional();
              line = requireNonNullElse(row.line(), number);
              subscriber = row.toSubscriber(Fields.imsi(row.imsi()));
            } catch (ApiException e) {
              load.reject(line, e.reason());
              return;
            }
            load.add(
                line, subscriber.imsi(), writes.keysOf(subscriber), writes.of(row, subscriber));
          }

          @Override
          public void onTooLong(long number) {
            load.reject(number, "the line is longer than " + Lines.MAX_LINE_BYTES + " bytes");
          }
        });
  }
}
