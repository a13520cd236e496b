package io.kestrel.admin.access;

import static java.util.Objects.requireNonNull;

import io.javalin.http.Context;
import io.kestrel.api.Json;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A line of JSON for each change that a token's holder asked for, served or not. */
public final class AuditLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final String DETAIL = "auditDetail";

  record Entry(
      String time,
      String token,
      String from,
      String method,
      String path,
      int status,
      @Nullable Object detail) {}

  private final OutputStream file;
  private long lost;

  public AuditLog(Path path) throws IOException {
    Files.createDirectories(requireNonNull(path.toAbsolutePath().getParent()));
    // Unlike a channel, this stream outlives the interruption of a thread that writes to it.
    file = new FileOutputStream(path.toFile(), true);
  }

  /** Adds a value, which must hold no key, to the request's entry. */
  public static void note(Context http, Object detail) {
    http.attribute(DETAIL, detail);
  }

  public void record(Context http) {
    String holder = Gate.holder(http);
    if (holder != null && !Gate.isRead(http)) {
      byte[] json =
          Json.bytes(
              new Entry(
                  Instant.now().toString(),
                  holder,
                  http.ip(),
                  http.method().name(),
                  http.path(),
                  http.statusCode(),
                  http.attribute(DETAIL)));
      byte[] line = Arrays.copyOf(json, json.length + 1);
      line[json.length] = '\n';
      append(line);
    }
  }

  /** How many entries could not be written. */
  public synchronized long lost() {
    return lost;
  }

  private synchronized void append(byte[] line) {
    try {
      file.write(line);
    } catch (IOException e) {
      if (lost++ == 0) {
        LOG.error("Cannot write the audit log: {}", e.getMessage());
      }
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
