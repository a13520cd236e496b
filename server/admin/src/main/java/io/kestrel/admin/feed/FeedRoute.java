package io.kestrel.admin.feed;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.kestrel.admin.access.QueryParameters;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Permit;
import io.kestrel.api.ApiException;
import io.kestrel.api.ChangeLines;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Locale;
import java.util.concurrent.Semaphore;

/** {@code GET /v1/changes}. */
public final class FeedRoute {
  private static final int MAX_READERS = 16;

  private final Cluster cluster;
  private final Semaphore readers = new Semaphore(MAX_READERS);

  public FeedRoute(Cluster cluster) {
    this.cluster = cluster;
  }

  public void get(Context http) throws IOException {
    FeedCursor from = cursorOf(http);
    cluster.require(Level.V7, "The change feed");
    http.contentType("application/x-ndjson");
    if (http.method() == HandlerType.HEAD) {
      return;
    }
    if (!readers.tryAcquire()) {
      throw new ApiException(
          ApiException.UNAVAILABLE,
          "this agent already has " + MAX_READERS + " readers of the feed");
    }
    try {
      stream(http, from);
    } catch (UncheckedIOException _) {
      // The reader has hung up.
    } finally {
      readers.release();
    }
  }

  private void stream(Context http, FeedCursor from) throws IOException {
    var lines = new ChangeLines(http.res().getOutputStream());
    try {
      new FeedStream(cluster, from, lines)
          .run(QueryParameters.isTrue(http, "follow"), Permit.of(http)::require);
    } catch (ApiException e) {
      if (!http.res().isCommitted()) {
        http.res().resetBuffer();
        throw e;
      }
      lines.error(e.reason());
    }
  }

  private FeedCursor cursorOf(Context http) {
    String include = http.queryParam("include");
    Feed.Scope scope =
        include == null
            ? Feed.Scope.PROVISIONING
            : Feed.Scope.valueOf(include.toUpperCase(Locale.ROOT));
    String text = http.queryParam("cursor");
    if (text == null || text.isEmpty()) {
      return everywhere(scope, FeedPosition.START);
    }
    if (text.equals(ChangeLines.NOW)) {
      return everywhere(scope, FeedPosition.NOW);
    }
    FeedCursor given = FeedCursor.parse(text);
    if (include != null && given.scope() != scope) {
      throw ApiException.invalid(
          "the cursor is of a feed that includes something else: leave 'include' out, or begin again without the cursor");
    }
    // A cluster that was restored may have another number of partitions.
    return given.positions().size() == cluster.topology().partitions()
        ? given
        : everywhere(given.scope(), FeedPosition.START);
  }

  private FeedCursor everywhere(Feed.Scope scope, FeedPosition position) {
    return new FeedCursor(scope, Collections.nCopies(cluster.topology().partitions(), position));
  }
}
