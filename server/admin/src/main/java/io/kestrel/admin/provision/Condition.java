package io.kestrel.admin.provision;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.kestrel.api.ApiException;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The preconditions of a write (RFC 9110 13.1). Each is honoured or refused, never ignored.
 *
 * @param match an ETag without its quotes, or {@code *}
 * @param absent whether there must be no such record
 */
public record Condition(@Nullable String match, boolean absent) {
  private static final String ANY = "*";
  private static final Pattern MATCH = Pattern.compile("\\*|\"?([0-9a-f]{1,16})\"?");

  static Condition of(Context http) {
    String match = header(http, "If-Match");
    if (match != null) {
      Matcher etag = MATCH.matcher(match);
      if (!etag.matches()) {
        throw ApiException.invalid("If-Match must be * or one ETag from this API");
      }
      match = etag.group(1) == null ? ANY : etag.group(1);
    }
    String noneMatch = header(http, "If-None-Match");
    if (noneMatch != null && !noneMatch.equals(ANY)) {
      throw ApiException.invalid("If-None-Match must be * in a write");
    }
    return new Condition(match, noneMatch != null);
  }

  /** Refuses a write with a condition that its route would not look at. */
  public static void refuseUnheeded(Context http, boolean heeded) {
    if (http.method() == HandlerType.GET || http.method() == HandlerType.HEAD) {
      return;
    }
    if (http.header("If-Unmodified-Since") != null) {
      throw ApiException.invalid("records have no date: use If-Match, not If-Unmodified-Since");
    }
    if (!of(http).isEmpty() && !heeded) {
      throw ApiException.invalid("this call takes no If-Match or If-None-Match");
    }
  }

  boolean namesAnETag() {
    return match != null && !match.equals(ANY);
  }

  boolean isEmpty() {
    return match == null && !absent;
  }

  /** The ETag is without its quotes, and null if there is no such record. */
  boolean holdsFor(@Nullable String etag) {
    return etag == null
        ? match == null
        : !absent && (match == null || match.equals(ANY) || match.equals(etag));
  }

  private static @Nullable String header(Context http, String name) {
    List<String> lines = Collections.list(http.req().getHeaders(name));
    return lines.isEmpty() ? null : String.join(",", lines);
  }
}
