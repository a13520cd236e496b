package io.kestrel.udm.http;

/**
 * An answer. Its body is JSON: ProblemDetails from status 400 on.
 *
 * @param location empty unless it has made a resource
 */
public record HttpResponse(int status, String location, byte[] body) {
  public static final HttpResponse NO_CONTENT = new HttpResponse(204, "", new byte[0]);

  /** In place of an answer to a request of ours that was never written. */
  public static final HttpResponse UNSENT = new HttpResponse(1, "", new byte[0]);

  /** In place of one to a request that may have arrived. */
  public static final HttpResponse SILENCE = new HttpResponse(0, "", new byte[0]);

  public static HttpResponse ok(byte[] body) {
    return new HttpResponse(200, "", body);
  }

  public static HttpResponse created(String location, byte[] body) {
    return new HttpResponse(201, location, body);
  }

  public boolean isAnswer() {
    return status > UNSENT.status;
  }

  public boolean isSuccess() {
    return status / 100 == 2;
  }
}
