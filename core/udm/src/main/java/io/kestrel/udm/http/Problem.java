package io.kestrel.udm.http;

/** A refusal, with a cause from TS 29.500 5.2.7.2 or TS 29.503. Its detail quotes no input. */
public final class Problem extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final String cause;

  public Problem(int status, String cause, String detail) {
    super(detail, null, false, false);
    this.status = status;
    this.cause = cause;
  }

  public static Problem missing(String field) {
    return new Problem(400, "MANDATORY_IE_MISSING", field + " is missing");
  }

  public static Problem incorrect(String field, String expected) {
    return new Problem(400, "MANDATORY_IE_INCORRECT", field + " must be " + expected);
  }

  public HttpResponse response() {
    return new HttpResponse(
        status,
        "",
        JsonOut.ofObject(out ->
            out.put("status", status)
                .put("cause", cause)
                .put("detail", String.valueOf(getMessage()))));
  }
}
