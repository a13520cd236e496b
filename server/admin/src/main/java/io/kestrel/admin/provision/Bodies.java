package io.kestrel.admin.provision;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.kestrel.api.ApiException;
import io.kestrel.api.Json;
import java.io.IOException;

/** Reads a request's JSON. Javalin's own limit does not hold for a body that comes in chunks. */
public final class Bodies {
  private static final int MAX_BYTES = 64 * 1024;

  private Bodies() {}

  public static <T> T parse(Context http, Class<T> type) {
    try {
      byte[] bytes = http.bodyInputStream().readNBytes(MAX_BYTES + 1);
      if (bytes.length > MAX_BYTES) {
        throw new ApiException(
            HttpStatus.CONTENT_TOO_LARGE.getCode(), "a body can have " + MAX_BYTES + " bytes");
      }
      return Json.parse(bytes, type);
    } catch (IOException e) {
      throw ApiException.invalid("the body broke off");
    }
  }
}
