package io.kestrel.admin.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.api.ApiException;
import io.kestrel.client.TokenWatch;
import io.kestrel.protocol.Answer;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Finds each request's {@link Holder}, among the tokens in files and those of the cluster. */
public final class TokenCheck {
  /** A request that goes on is checked at most this often. */
  static final long REPEAT_NANOS = 100_000_000;

  private static final String SCHEME = "Bearer ";
  private static final String ADMISSION = "admission";

  /** The calls beside reads that a site must serve when it is the last one left. */
  private static final Pattern NEEDS_NO_OWNER =
      Pattern.compile("/v1/(backup|sites/[^/]+/waive|subscribers/[^/]+/trace)");

  private record Admission(TokenCheck by, long nanos) {}

  private final Cluster cluster;
  private final TokenWatch watch;
  private volatile List<Token> inFiles;

  public TokenCheck(List<Token> inFiles, Cluster cluster, TokenWatch watch) {
    this.inFiles = inFiles;
    this.cluster = cluster;
    this.watch = watch;
  }

  public void replaceTokens(List<Token> inFiles) {
    this.inFiles = inFiles;
  }

  public void admit(Context http) {
    String header = requireNonNullElse(http.header("Authorization"), "");
    String secret =
        header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
            ? header.substring(SCHEME.length())
            : "";
    Holder holder =
        inFile(secret)
            .or(() -> inCluster(http, secret))
            .orElseThrow(() -> unauthorized(http, "a valid bearer token is needed"));
    if (System.currentTimeMillis() >= holder.expiresMillis()) {
      AuditLog.noteExpired(http, holder);
      throw unauthorized(
          http, "this token expired at " + Instant.ofEpochMilli(holder.expiresMillis()));
    }
    holder.attachTo(http);
    http.attribute(ADMISSION, new Admission(this, System.nanoTime()));
  }

  /** For a request that can outlive its token. It throws as {@link #admit} does. */
  public static void repeat(Context http) {
    Admission last = http.attribute(ADMISSION);
    if (last != null && System.nanoTime() - last.nanos >= REPEAT_NANOS) {
      last.by.admit(http);
    }
  }

  public static boolean isRead(Context http) {
    return http.method() == HandlerType.GET || http.method() == HandlerType.HEAD;
  }

  boolean hasInFile(String name) {
    return inFiles.stream().anyMatch(token -> token.name().equals(name));
  }

  private Optional<Holder> inFile(String secret) {
    byte[] offered = secret.getBytes(UTF_8);
    Token found = null;
    for (Token token : inFiles) {
      // The time that this takes depends on the length of its first argument alone.
      if (MessageDigest.isEqual(offered, token.secret().getBytes(UTF_8))) {
        found = token;
      }
    }
    return Optional.ofNullable(found).map(Holder::of);
  }

  private Optional<Holder> inCluster(Context http, String secret) {
    if (!secret.startsWith(TokenSecrets.PREFIX)) {
      return Optional.empty();
    }
    String hash = TokenSecrets.hash(secret);
    if (cluster.runAll(List.of(done -> watch.check(hash, done))).getFirst()
        instanceof Answer.Tokens copy) {
      // The token may have been revoked, and the links may return in time for its write.
      if (copy.stalenessNanos() == TokenWatch.UNCONFIRMED
          && !isRead(http)
          && !NEEDS_NO_OWNER.matcher(http.path()).matches()) {
        throw new ApiException(
            ApiException.UNAVAILABLE,
            "nothing was changed, since the owner cannot be asked about this token: use another site, or a token in a file");
      }
      return copy.list().withHash(hash).map(Holder::of);
    }
    throw new ApiException(
        ApiException.UNAVAILABLE,
        "no node in reach has this token, and the owner cannot be asked: use another site, or a token in a file");
  }

  private static ApiException unauthorized(Context http, String reason) {
    http.header("WWW-Authenticate", "Bearer");
    return new ApiException(ApiException.UNAUTHORIZED, reason);
  }
}
