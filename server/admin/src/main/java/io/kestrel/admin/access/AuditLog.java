package io.kestrel.admin.access;

import static java.util.Objects.requireNonNull;

import io.javalin.http.Context;
import io.kestrel.api.ApiException;
import io.kestrel.api.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Lines of JSON for each change that a token's holder asked for, served or not. A change is
 * announced before it is sent, since the process may not live to write its outcome.
 */
public final class AuditLog implements AutoCloseable {
  /** The status of a line that announces a request or a write. */
  public static final int BEGUN = 102;

  private static final String DETAIL = "auditDetail";
  private static final String TRAIL = "auditTrail";

  record Entry(
      String time,
      String request,
      String token,
      String from,
      String method,
      String path,
      int status,
      @Nullable Object detail) {}

  /** Writes entries for one request, from any thread, also after the request has ended. */
  @FunctionalInterface
  public interface Trail {
    /** The detail must hold no key. */
    void add(int status, @Nullable Object detail);
  }

  private final AuditFile file;
  private final Set<Trail> open = ConcurrentHashMap.newKeySet();

  public AuditLog(Path path) throws IOException {
    file = new AuditFile(path);
  }

  /** Adds a value, which must hold no key, to the request's entry. */
  public static void note(Context http, Object detail) {
    http.attribute(DETAIL, detail);
  }

  /** As {@link #note}, for the values that the request is about to write. */
  public static void announce(Context http, Object values) {
    if (!values.equals(http.attribute(DETAIL))) {
      note(http, values);
      trailOf(http).add(BEGUN, values);
    }
  }

  /** The trail of a request that has begun. */
  public static Trail trailOf(Context http) {
    return requireNonNull(http.attribute(TRAIL));
  }

  /** From now on the request gets its last entry even if the log is closed before it ends. */
  public void begin(Context http) {
    if (!TokenCheck.isRead(http)) {
      Trail trail = newTrail(http);
      trail.add(BEGUN, null);
      http.attribute(TRAIL, trail);
      open.add(trail);
    }
  }

  public void record(Context http) {
    Trail begun = http.attribute(TRAIL);
    if (TokenCheck.holder(http) != null
        && !TokenCheck.isRead(http)
        && (begun == null || open.remove(begun))) {
      (begun == null ? newTrail(http) : begun).add(http.statusCode(), http.attribute(DETAIL));
    }
  }

  private Trail newTrail(Context http) {
    String request = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    String holder = requireNonNull(TokenCheck.holder(http));
    String from = http.ip();
    String method = http.method().name();
    String path = http.path();
    return (status, detail) -> {
      byte[] json =
          Json.bytes(
              new Entry(
                  Instant.now().toString(), request, holder, from, method, path, status, detail));
      byte[] line = Arrays.copyOf(json, json.length + 1);
      line[json.length] = '\n';
      file.append(line);
    };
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
