package io.kestrel.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.api.http.Chunks;
import io.kestrel.api.http.Connections;
import io.kestrel.api.http.Exchange;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A blocking, thread-safe client of one agent's admin API. Failures throw {@link ApiException}. */
public final class AdminClient implements AutoCloseable {
  public static final String NOT_A_URL = "an admin API is a URL such as https://host:8080";

  /**
   * The header of a local backup: the seconds since its site's copy was last known to be current.
   */
  public static final String COPY_AGE = "Hss-Copy-Age";

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  public static final String READS_FORMAT_5 = "Hss-Reads-Format-5";
  public static final String READS_FORMAT_6 = "Hss-Reads-Format-6";
  public static final String READS_FORMAT_7 = "Hss-Reads-Format-7";

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration NO_TIMEOUT = ChronoUnit.FOREVER.getDuration();
  private static final int CHUNK_BYTES = 64 * 1024;
  private static final long CHUNK_NANOS = 10_000_000;

  /** Release 0.7.0's agents set no {@link ApiException#MARK}, and they alone set this policy. */
  private static final String POLICY_OF_0_7_0 =
      "default-src 'self'; frame-ancestors 'none'; form-action 'none'";

  /** An answer, and its ETag without the quotes. */
  public record Tagged<T>(T body, String etag) {}

  private final URI base;
  private final Connections http;

  public AdminClient(URI base, String token) {
    this(base, token, Optional.empty());
  }

  public AdminClient(URI base, String token, Optional<SSLContext> tls) {
    this(base, token, tls, CALL_TIMEOUT);
  }

  /** Even a call with no limit ends once the agent has been silent for {@code patience}. */
  AdminClient(URI base, String token, Optional<SSLContext> tls, Duration patience) {
    this.base = checked(base);
    http =
        new Connections(
            tls, Map.of("Authorization", "Bearer " + token), base.resolve("/healthz"), patience);
  }

  /**
   * Refuses a URL that is none, or that would carry the token and keys across a network in clear.
   */
  public static URI checked(URI base) {
    if (base.getHost() == null || !String.valueOf(base.getScheme()).matches("https?")) {
      throw ApiException.invalid(NOT_A_URL);
    }
    if (base.getScheme().equals("http") && !isLoopback(base.getHost())) {
      throw ApiException.invalid(
          "http:// would send the token and keys to "
              + base.getHost()
              + " in clear: use https://, or 127.0.0.1 on the agent's host");
    }
    return base;
  }

  /** Whether the agent answers, and every partition is served at its site. */
  public boolean isReady() {
    return answers("/readyz", CALL_TIMEOUT);
  }

  public boolean isAlive() {
    return answers("/healthz", PROBE_TIMEOUT);
  }

  private boolean answers(String path, Duration timeout) {
    try {
      read("GET", open("GET", path, jsonOrNothing(null), timeout), JsonNode.class);
      return true;
    } catch (ApiException e) {
      return false;
    }
  }

  public ClusterStatus status() {
    return call("GET", "/v1/status", null, ClusterStatus.class);
  }

  public SubscriberView get(String imsi) {
    return call("GET", subscriberPath(imsi), null, SubscriberView.class);
  }

  public Written put(String imsi, SubscriberWrite subscriber) {
    return call("PUT", subscriberPath(imsi), subscriber, Written.class);
  }

  public Written patch(String imsi, SubscriberWrite changes) {
    return call("PATCH", subscriberPath(imsi), changes, Written.class);
  }

  public void delete(String imsi) {
    call("DELETE", subscriberPath(imsi), null, JsonNode.class);
  }

  public SubscriberPage list(@Nullable String cursor, int limit) {
    return page("/v1/subscribers?", cursor, limit);
  }

  /** A local page comes from the copy at the agent's own site, and may be stale. */
  public SubscriberPage listPartition(
      int partition, boolean local, @Nullable String cursor, int limit) {
    String path = "/v1/partitions/" + partition + "/subscribers?";
    return page(local ? path + "local=true&" : path, cursor, limit);
  }

  public ProfileSpec.Catalogue profiles() {
    return call("GET", "/v1/profiles", null, ProfileSpec.Catalogue.class);
  }

  public void putProfile(Profile profile) {
    call("PUT", ProfileSpec.path(profile.name()), ProfileSpec.of(profile), JsonNode.class);
  }

  public List<Item> catalogue() {
    return CatalogueSpec.parse(call("GET", CatalogueSpec.PATH, null, ObjectNode.class))
        .toItems(_ -> null);
  }

  /**
   * Stores a {@link CatalogueSpec}, which can take minutes, and returns the number of its items.
   *
   * @param verbatim for a backup's items, which {@link ServiceRules} do not judge
   */
  public int putCatalogue(Object catalogue, boolean verbatim) {
    String path = CatalogueSpec.PATH + "?" + ServiceRules.VERBATIM + "=" + verbatim;
    int stored = 0;
    for (ObjectNode body :
        CatalogueSpec.inBodies(Json.MAPPER.valueToTree(catalogue), CatalogueSpec.MAX_BODY_BYTES)) {
      stored +=
          read("PUT", open("PUT", path, Json.bytes(body), NO_TIMEOUT), JsonNode.class)
              .path("stored")
              .asInt();
    }
    return stored;
  }

  /** As {@link #bulk(Iterator)}, for a backup's rows, which {@link ServiceRules} do not judge. */
  public BulkResult restore(Iterator<SubscriberWrite> rows) {
    return bulk(rows, Existing.REPLACE.word() + "&" + ServiceRules.VERBATIM + "=true");
  }

  /** What each of up to {@link RowStanding#MAX_ROWS} rows would meet. Nothing changes. */
  public List<RowStanding> check(List<SubscriberWrite> rows) {
    var lines = new ByteArrayOutputStream();
    chunksOf(rows.iterator()).forEachRemaining(lines::writeBytes);
    InputStream answer = open("POST", RowStanding.PATH, lines.toByteArray(), NO_TIMEOUT);
    return read("POST", answer, RowStanding.OfRows.class).rows();
  }

  /** Streams the rows as PUTs, in constant memory. A load that is given up writes no more. */
  public BulkResult bulk(Iterator<SubscriberWrite> rows) {
    return bulk(rows, Existing.REPLACE);
  }

  public BulkResult bulk(Iterator<SubscriberWrite> rows, Existing existing) {
    return bulk(rows, existing.word());
  }

  private BulkResult bulk(Iterator<SubscriberWrite> rows, String query) {
    var body = new Chunks();
    try (Exchange load =
        http.stream(base.resolve("/v1/subscribers:bulk?existing=" + query), body)) {
      // A stopping agent answers without reading on.
      var result =
          new FutureTask<>(() -> {
            try (load) {
              return read("POST", bodyOf(load, "POST", NO_TIMEOUT), BulkResult.class);
            }
          });
      Thread.startVirtualThread(result);
      body.sendAll(chunksOf(rows));
      return result.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof ApiException refusal ? refusal : unanswered("POST", e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw unanswered("POST", new InterruptedIOException("interrupted"));
    }
  }

  private static Iterator<byte[]> chunksOf(Iterator<SubscriberWrite> rows) {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return rows.hasNext();
      }

      @Override
      public byte[] next() {
        var chunk = new ByteArrayOutputStream(2 * CHUNK_BYTES);
        // A slow source's rows leave as they come, not in bursts.
        long dueNanos = System.nanoTime() + CHUNK_NANOS;
        do {
          chunk.writeBytes(Json.bytes(rows.next()));
          chunk.write('\n');
        } while (chunk.size() < CHUNK_BYTES && System.nanoTime() - dueNanos < 0 && rows.hasNext());
        return chunk.toByteArray();
      }
    };
  }

  /** Any call whose body, if it has one, and answer are JSON. Headers come as name, value. */
  public <T> T call(
      String method, String path, @Nullable Object body, Class<T> answer, String... headers) {
    return read(method, open(method, path, jsonOrNothing(body), CALL_TIMEOUT, headers), answer);
  }

  /** As {@link #call}, for a subscriber or a profile. */
  public <T> Tagged<T> callTagged(
      String method, String path, @Nullable Object body, Class<T> answer, String... headers) {
    Exchange exchange = open(method, path, jsonOrNothing(body), CALL_TIMEOUT, headers);
    return new Tagged<>(
        read(method, exchange, answer), String.valueOf(exchange.header("ETag")).replace("\"", ""));
  }

  /** A call with no body, whose JSON answer may take any time. */
  public <T> T await(String method, String path, Class<T> answer) {
    return read(method, download(method, path, null), answer);
  }

  /** Any call whose answer is a stream, which the caller closes. */
  public Exchange download(String method, String path, @Nullable Object body) {
    return open(method, path, jsonOrNothing(body), NO_TIMEOUT);
  }

  public Exchange backup(String query, String ledgerIds) {
    return open(
        "POST",
        "/v1/backup" + query,
        null,
        NO_TIMEOUT,
        BackupPiece.LEDGERS,
        ledgerIds,
        READS_FORMAT_5,
        "true",
        READS_FORMAT_6,
        "true",
        READS_FORMAT_7,
        "true");
  }

  public static String subscriberPath(String imsi) {
    return "/v1/subscribers/" + Digits.unpack(Fields.imsi(imsi));
  }

  @Override
  public void close() {
    http.close();
  }

  /** Judged without a look-up, whose answer could change. */
  private static boolean isLoopback(String host) {
    try {
      return host.equalsIgnoreCase("localhost") || InetAddress.ofLiteral(host).isLoopbackAddress();
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private SubscriberPage page(String path, @Nullable String cursor, int limit) {
    String from = cursor == null ? "" : "&cursor=" + URLEncoder.encode(cursor, UTF_8);
    return call("GET", path + "limit=" + limit + from, null, SubscriberPage.class);
  }

  private static byte @Nullable [] jsonOrNothing(@Nullable Object body) {
    return body == null ? null : Json.bytes(body);
  }

  private Exchange open(
      String method, String path, byte @Nullable [] body, Duration timeout, String... headers) {
    return bodyOf(http.send(method, base.resolve(path), body, headers), method, timeout);
  }

  private int statusOf(Exchange exchange, String method, Duration timeout) {
    try {
      exchange.awaitConnection(CONNECT_TIMEOUT);
      return exchange.awaitStatus(timeout);
    } catch (IOException e) {
      exchange.close();
      throw exchange.mayHaveBeenSent() ? unanswered(method, e) : unreachable(e);
    }
  }

  private Exchange bodyOf(Exchange exchange, String method, Duration timeout) {
    int status = statusOf(exchange, method, timeout);
    if (status / 100 != 2) {
      String error = read(method, exchange, ApiException.Body.class).error();
      if (error == null) {
        throw unreadable(method);
      }
      if (!String.valueOf(status).equals(exchange.header(ApiException.MARK))
          && !POLICY_OF_0_7_0.equals(exchange.header("Content-Security-Policy"))) {
        throw new ApiException(
            ApiException.UNAVAILABLE,
            "%s answered %d (%s), but not as an agent does%s"
                .formatted(base, status, error, doubtOf(method)));
      }
      // An agent's 503 says for itself what became of the change.
      boolean inDoubt = status / 100 == 5 && status != ApiException.UNAVAILABLE;
      throw new ApiException(status, inDoubt ? error + doubtOf(method) : error);
    }
    return exchange;
  }

  private <T> T read(String method, InputStream body, Class<T> type) {
    try (body) {
      // A newer server may send more fields.
      T answer =
          Json.MAPPER
              .readerFor(type)
              .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .readValue(body);
      if (answer == null) {
        throw unreadable(method);
      }
      return answer;
    } catch (JsonProcessingException e) {
      throw unreadable(method);
    } catch (IOException e) {
      throw unanswered(method, e);
    }
  }

  private ApiException unreadable(String method) {
    return new ApiException(
        ApiException.UNAVAILABLE, base + " does not answer as an admin API does" + doubtOf(method));
  }

  /** The request may have arrived. */
  private ApiException unanswered(String method, Exception cause) {
    return new ApiException(
        ApiException.UNAVAILABLE, unreachable(cause).reason() + doubtOf(method));
  }

  private static String doubtOf(String method) {
    return method.equals("GET") ? "" : ". The change may or may not have been made";
  }

  private ApiException unreachable(Exception cause) {
    String reason = cause.getMessage() == null ? "cannot connect" : cause.getMessage();
    return new ApiException(
        ApiException.UNAVAILABLE,
        "no answer from the admin API at "
            + base
            + " ("
            + reason
            + "): "
            + (cause instanceof SSLException
                ? "give the cluster's ca.pem with --ca"
                : "check the agent, its admin address, and whether that takes https"));
  }
}
