package io.kestrel.admin.access;

import static java.util.Objects.requireNonNull;

import io.javalin.http.Context;
import io.kestrel.api.ApiException;
import io.kestrel.api.Json;
import io.kestrel.protocol.Digits;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Lines of JSON for each change and look-up that a token's holder asked for, served or not, and for
 * failed logins. A change is sent only once the file announces it, since the process may not live
 * to write its outcome.
 */
public final class AuditLog implements AutoCloseable {
  /** The status of a line that announces a request or a write. */
  private static final int BEGUN = 102;

  public static final String UNWRITABLE = "this agent cannot write its audit log";

  private static final String DETAIL = "auditDetail";
  private static final String TRAIL = "auditTrail";
  private static final String EXPIRED = "auditExpired";
  private static final String POLLED = "auditPolled";

  /** Of a path or a query. Anybody can send a far longer one. */
  private static final int MAX_TEXT_CHARS = 400;

  /** The name of a token that has expired, and how many failed logins before this got no line. */
  record FailedLogin(@Nullable String expired, long unlisted) {}

  record Entry(
      String time,
      String request,
      @Nullable String token,
      String from,
      String method,
      String path,
      @Nullable String query,
      int status,
      @Nullable Object detail) {}

  /**
   * Writes entries for one request, from any thread, also after the request has ended. A detail
   * must hold no key.
   */
  public final class Trail {
    private final String request =
        HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    private final @Nullable String holder;
    private final String from;
    private final String method;
    private final String path;
    private volatile @Nullable String query;

    private Trail(Context http) {
      Holder known = Holder.ifAny(http);
      holder = known == null ? null : known.name();
      from = http.ip();
      method = http.method().name();
      path = shortened(http.path());
    }

    /** Returns whether the file has the entry. If not, the change must not be sent. */
    public boolean announce(@Nullable Object detail) {
      return file.tryAppend(line(BEGUN, detail));
    }

    public void add(int status, @Nullable Object detail) {
      file.append(line(status, detail));
    }

    /** A query that was refused may hold anything, even a secret. */
    private void takeQuery(Context http) {
      String asked = http.queryString();
      if (http.status().isSuccess() && asked != null) {
        query = shortened(asked);
      }
    }

    private byte[] line(int status, @Nullable Object detail) {
      String now = Instant.now().toString();
      byte[] json =
          Json.bytes(new Entry(now, request, holder, from, method, path, query, status, detail));
      byte[] line = Arrays.copyOf(json, json.length + 1);
      line[json.length] = '\n';
      return line;
    }
  }

  private final AuditFile file;
  private final Set<Trail> open = ConcurrentHashMap.newKeySet();
  private final FailedLogins failedLogins = new FailedLogins();

  public AuditLog(AuditPlace place) throws IOException {
    file = new AuditFile(place);
  }

  static void noteExpired(Context http, Holder holder) {
    http.attribute(EXPIRED, holder.name());
  }

  /** For a read that programs repeat all day, and that shows no subscriber. It gets no line. */
  public static void notePolled(Context http) {
    http.attribute(POLLED, true);
  }

  /** Adds a value, which must hold no key, to the request's entry. */
  public static void note(Context http, Object detail) {
    http.attribute(DETAIL, detail);
  }

  public static void noteFound(Context http, long imsi) {
    note(http, Map.of("imsi", Digits.unpack(imsi)));
  }

  /** As {@link #note}, for the values that the request is about to write. */
  public static void announce(Context http, Object values) {
    if (!values.equals(http.attribute(DETAIL))) {
      note(http, values);
      if (!trailOf(http).announce(values)) {
        throw unwritable();
      }
    }
  }

  /** The trail of a request that has begun. */
  public static Trail trailOf(Context http) {
    return requireNonNull(http.attribute(TRAIL));
  }

  /**
   * From now on the request gets its last entry even if the log is closed before it ends.
   *
   * @param changes whether it must be refused if it cannot be announced. A backup is most needed
   *     when a disk fails.
   */
  public void begin(Context http, boolean changes) {
    var trail = new Trail(http);
    http.attribute(TRAIL, trail);
    if (!trail.announce(null) && changes) {
      throw unwritable();
    }
    open.add(trail);
  }

  public void record(Context http) {
    Trail begun = http.attribute(TRAIL);
    if (Holder.ifAny(http) == null) {
      failedLogins
          .add(System.nanoTime())
          .ifPresent(
              unlisted -> addOnlyLine(http, new FailedLogin(http.attribute(EXPIRED), unlisted)));
    } else if (begun != null) {
      if (open.remove(begun)) {
        begun.takeQuery(http);
        begun.add(http.statusCode(), http.attribute(DETAIL));
      }
    } else if (http.attribute(POLLED) == null) {
      addOnlyLine(http, http.attribute(DETAIL));
    }
  }

  private void addOnlyLine(Context http, @Nullable Object detail) {
    var trail = new Trail(http);
    trail.takeQuery(http);
    file.appendOrLose(trail.line(http.statusCode(), detail));
  }

  private static String shortened(String text) {
    return text.length() > MAX_TEXT_CHARS ? text.substring(0, MAX_TEXT_CHARS) + "..." : text;
  }

  public long failedLogins() {
    return failedLogins.total();
  }

  private static ApiException unwritable() {
    return new ApiException(
        ApiException.UNAVAILABLE,
        UNWRITABLE + ", so it has not sent the change: use another agent");
  }

  /** How many entries could not be written. It does not wait for a write that hangs. */
  public long lost() {
    return file.lost();
  }

  @Override
  public void close() throws IOException {
    for (Trail unfinished : Set.copyOf(open)) {
      if (open.remove(unfinished)) {
        unfinished.add(ApiException.UNAVAILABLE, null);
      }
    }
    file.close();
  }
}
