package io.kestrel.admin.provision;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.kestrel.admin.cluster.Permit;
import io.kestrel.api.ApiException;
import io.kestrel.api.Json;
import java.io.IOException;

/** Reads a request's JSON. Javalin's own limit does not hold for a body that comes in chunks. */
public final class Bodies {
  static final int MAX_BYTES = 64 * 1024;

  private record Empty() {}

  private Bodies() {}

  /** For a call that takes no body. Some clients always send an empty object. */
  public static void expectNone(Context http) {
    byte[] bytes = read(http);
    try {
      if (bytes.length > 0) {
        Json.parse(bytes, Empty.class);
      }
    } catch (ApiException e) {
      throw ApiException.invalid(e.reason() + ": this call takes no body");
    }
  }

  public static <T> T parse(Context http, Class<T> type) {
    return Json.parse(read(http), type);
  }

  static <T> T parse(Context http, Class<T> type, int maxBytes) {
    return Json.parse(read(http, maxBytes), type);
  }

  static <T> T parseWithoutNulls(Context http, Class<T> type) {
    byte[] bytes = read(http);
    return Json.parseWithoutNulls(bytes, 0, bytes.length, type);
  }

  private static byte[] read(Context http) {
    return read(http, MAX_BYTES);
  }

  private static byte[] read(Context http, int maxBytes) {
    try {
      byte[] bytes = http.bodyInputStream().readNBytes(maxBytes + 1);
      if (bytes.length > maxBytes) {
        throw new ApiException(
            HttpStatus.CONTENT_TOO_LARGE.getCode(), "a body can have " + maxBytes + " bytes");
      }
      Permit.requireIfAny(http); // A body can take any time.
      return bytes;
    } catch (IOException e) {
      throw ApiException.invalid("the body broke off");
    }
  }
}
