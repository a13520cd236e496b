package io.kestrel.api;

/** A request that was not served. The message is one line for a person, and never holds a key. */
public final class ApiException extends RuntimeException {
  public static final int INVALID = 400;
  public static final int UNAUTHORIZED = 401;
  public static final int FORBIDDEN = 403;
  public static final int NOT_FOUND = 404;
  public static final int CONFLICT = 409;
  public static final int PRECONDITION_FAILED = 412;
  public static final int UNAVAILABLE = 503;

  /**
   * The header in which an agent repeats the status of its refusal. A failure without it comes from
   * something in between, which cannot know what became of a change.
   */
  public static final String MARK = "Hss-Refusal";

  private static final long serialVersionUID = 1;

  /** The body of every error answer. */
  public record Body(String error) {}

  private final int status;
  private final String reason;

  public ApiException(int status, String reason) {
    super(reason, null, false, false);
    this.status = status;
    this.reason = reason;
  }

  public static ApiException invalid(String reason) {
    return new ApiException(INVALID, reason);
  }

  /** For a method and path that have no handler, which is not the same as an absent subscriber. */
  public static ApiException noSuchCall(int status, String method, String path) {
    return new ApiException(
        status,
        "the agent has no call %s %s: if it runs an older release than its caller, upgrade it or use that release's hss. Its /openapi.yaml lists its calls"
            .formatted(method, path));
  }

  /** The HTTP status. */
  public int status() {
    return status;
  }

  public String reason() {
    return reason;
  }
}
