package io.kestrel.admin.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.kestrel.api.ApiException;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Admits requests by their token. Only a GET is open to a read-only one. */
public final class TokenCheck {
  private static final String SCHEME = "Bearer ";
  private static final String HOLDER = "holder";

  private static final String MAY_WRITE = "mayWrite";

  private volatile List<Token> tokens;

  public TokenCheck(List<Token> tokens) {
    this.tokens = tokens;
  }

  public void replaceTokens(List<Token> tokens) {
    this.tokens = tokens;
  }

  public void admit(Context http) {
    Token token = find(requireNonNullElse(http.header("Authorization"), ""));
    if (token == null) {
      http.header("WWW-Authenticate", "Bearer");
      throw new ApiException(ApiException.UNAUTHORIZED, "a valid bearer token is needed");
    }
    http.attribute(HOLDER, token.name());
    http.attribute(MAY_WRITE, token.mayWrite());
    if (!isRead(http)) {
      requireWriter(http);
    }
  }

  public static void requireWriter(Context http) {
    if (!Boolean.TRUE.equals(http.attribute(MAY_WRITE))) {
      throw new ApiException(ApiException.FORBIDDEN, "this token is read-only");
    }
  }

  /** Tells the caller what its own token allows. */
  public static void describe(Context http) {
    http.json(Map.of(MAY_WRITE, Boolean.TRUE.equals(http.attribute(MAY_WRITE))));
  }

  public static boolean isRead(Context http) {
    return http.method() == HandlerType.GET || http.method() == HandlerType.HEAD;
  }

  static @Nullable String holder(Context http) {
    return http.attribute(HOLDER);
  }

  private @Nullable Token find(String header) {
    if (!header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      return null;
    }
    byte[] offered = header.substring(SCHEME.length()).getBytes(UTF_8);
    Token found = null;
    for (Token token : tokens) {
      // The time that this takes depends on the length of its first argument alone.
      if (MessageDigest.isEqual(offered, token.secret().getBytes(UTF_8))) {
        found = token;
      }
    }
    return found;
  }
}
