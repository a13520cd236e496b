package io.kestrel.admin.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Permit;
import io.kestrel.api.ApiException;
import io.kestrel.client.TokenWatch;
import io.kestrel.protocol.Answer;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Finds each request's {@link Holder}, among the tokens in files and those of the cluster. */
public final class TokenCheck {
  /** A request that goes on is checked at most this often. */
  static final long REPEAT_NANOS = 100_000_000;

  private static final String SCHEME = "Bearer ";

  /** A request with its token, which is judged by its secret each time. */
  private final class Admission implements Permit {
    private final Context http;
    private final String secret;

    /** When the last check that passed began. */
    private volatile long passedNanos;

    Admission(Context http, String secret) {
      this.http = http;
      this.secret = secret;
    }

    @Override
    public void require() {
      if (isDue()) {
        var _ = holder();
      }
    }

    @Override
    public void confirm(Consumer<Boolean> holds) {
      if (isDue()) {
        judge(Runnable::run, verdict -> holds.accept(verdict instanceof Verdict.Valid));
      } else {
        holds.accept(true);
      }
    }

    Holder holder() {
      var verdict = new CompletableFuture<Verdict>();
      judge(cluster.reactor(), verdict::complete);
      return switch (verdict.join()) {
        case Verdict.Valid(Holder holder) -> holder;
        case Verdict.Expired(Holder holder) -> {
          AuditLog.noteExpired(http, holder);
          throw unauthorized(
              "this token expired at " + Instant.ofEpochMilli(holder.expiresMillis()));
        }
        case Verdict.Unknown _ -> throw unauthorized("a valid bearer token is needed");
        case Verdict.Unconfirmed _ ->
            throw new ApiException(
                ApiException.UNAVAILABLE,
                "the owner cannot be asked about this token: use another site, or a token in a file");
      };
    }

    private boolean isDue() {
      return System.nanoTime() - passedNanos >= REPEAT_NANOS;
    }

    private void judge(Executor reactor, Consumer<Verdict> done) {
      long beganNanos = System.nanoTime();
      lookUp(
          secret,
          reactor,
          verdict -> {
            if (verdict instanceof Verdict.Valid) {
              passedNanos = beganNanos;
            }
            done.accept(verdict);
          });
    }

    private ApiException unauthorized(String reason) {
      http.header("WWW-Authenticate", "Bearer");
      return new ApiException(ApiException.UNAUTHORIZED, reason);
    }
  }

  private sealed interface Verdict {
    record Valid(Holder holder) implements Verdict {}

    record Expired(Holder holder) implements Verdict {}

    record Unknown() implements Verdict {}

    record Unconfirmed() implements Verdict {}

    static Verdict on(Optional<Holder> holder) {
      if (holder.isEmpty()) {
        return new Unknown();
      }
      return System.currentTimeMillis() < holder.get().expiresMillis()
          ? new Valid(holder.get())
          : new Expired(holder.get());
    }
  }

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
    var admission = new Admission(http, secret);
    admission.holder().attachTo(http);
    admission.attachTo(http);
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

  /** A token in a file needs neither a node nor the reactor. */
  private void lookUp(String secret, Executor reactor, Consumer<Verdict> done) {
    Optional<Holder> inFile = inFile(secret);
    if (inFile.isPresent() || !secret.startsWith(TokenSecrets.PREFIX)) {
      done.accept(Verdict.on(inFile));
      return;
    }
    String hash = TokenSecrets.hash(secret);
    Consumer<Answer> judge =
        answer ->
            done.accept(
                answer instanceof Answer.Tokens copy
                    ? Verdict.on(copy.list().withHash(hash).map(Holder::of))
                    : new Verdict.Unconfirmed());
    reactor.execute(() -> watch.check(hash, judge));
  }
}
