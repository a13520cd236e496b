package io.kestrel.udm.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;

/**
 * A whole request. A header that it lacks is empty.
 *
 * @param target the path and the query
 * @param apiRoot the scheme and the authority by which the caller knows us
 * @param maxResponseTime the header 3gpp-Sbi-Max-Rsp-Time
 * @param senderTimestamp 3gpp-Sbi-Sender-Timestamp
 * @param requestInfo 3gpp-Sbi-Request-Info
 * @param heldNanos how long it may have waited for us to read it
 */
public record HttpRequest(
    String method,
    String target,
    byte[] body,
    String apiRoot,
    String maxResponseTime,
    String senderTimestamp,
    String requestInfo,
    long heldNanos) {
  public static final int MAX_BODY_BYTES = 32 * 1024;

  public String path() {
    int query = target.indexOf('?');
    return query < 0 ? target : target.substring(0, query);
  }

  /** The decoded value of a query parameter, or an empty one. */
  public String parameter(String name) {
    for (int at = target.indexOf('?') + 1; at > 0; at = target.indexOf('&', at) + 1) {
      if (target.startsWith(name, at) && target.startsWith("=", at + name.length())) {
        int end = target.indexOf('&', at);
        try {
          return URLDecoder.decode(
              target.substring(at + name.length() + 1, end < 0 ? target.length() : end), UTF_8);
        } catch (IllegalArgumentException _) {
          throw new Problem(400, "INVALID_QUERY_PARAM", name + " is not percent-encoded");
        }
      }
    }
    return "";
  }

  /** About how much memory it takes, with all that is kept of it. */
  public int weight() {
    return 1024
        + body.length
        + target.length()
        + apiRoot.length()
        + maxResponseTime.length()
        + senderTimestamp.length()
        + requestInfo.length();
  }
}
