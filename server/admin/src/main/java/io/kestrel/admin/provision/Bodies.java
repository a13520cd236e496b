package io.kestrel.admin.provision;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.kestrel.admin.cluster.Permit;
import io.kestrel.api.ApiException;
import io.kestrel.api.Json;
import io.kestrel.api.SubscriberView;
import io.kestrel.api.SubscriberWrite;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a request's JSON. Javalin's own limit does not hold for a body that comes in chunks. */
public final class Bodies {
  static final int MAX_BYTES = 64 * 1024;

  /** An answer that is sent back holds the repository data, which JSON's escapes can treble. */
  private static final int MAX_SUBSCRIBER_BYTES = 256 * 1024;

  /** A backslash, a u and four digits. */
  private static final int BYTES_OF_AN_ESCAPE = 6;

  /** A value takes a hundred bytes of heap, so a large body may not consist of tiny ones. */
  private static final int BYTES_OF_A_VALUE = 10;

  /** Only so many bodies of many megabytes are in memory at once. */
  private static final Semaphore HUGE_BODIES = new Semaphore(2, true);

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

  /** For a body of many megabytes, which counts as in memory until the work has ended. */
  static <T> void useHuge(Context http, Class<T> type, int maxBytes, Consumer<T> work) {
    long declared = http.req().getContentLengthLong();
    int permits = declared >= 0 && declared <= MAX_BYTES ? 0 : 1;
    if (permits > 0) {
      HUGE_BODIES.acquireUninterruptibly();
    }
    try {
      byte[] bytes = read(http, maxBytes);
      if (valuesIn(bytes) > maxBytes / BYTES_OF_A_VALUE) {
        throw new ApiException(
            HttpStatus.CONTENT_TOO_LARGE.getCode(),
            "the body has too many values: send it in parts");
      }
      work.accept(Json.parse(bytes, type));
    } finally {
      HUGE_BODIES.release(permits);
    }
  }

  /** About so many. A list or an object takes the memory of three. */
  private static int valuesIn(byte[] json) {
    int values = 0;
    for (byte each : json) {
      values += each == '{' || each == '[' ? 3 : each == ',' ? 1 : 0;
    }
    return values;
  }

  /** Only its Sh data, and the lists in its state, may take it over the limit of any body. */
  static SubscriberWrite parseSubscriber(Context http, boolean takesNulls) {
    byte[] bytes = read(http, MAX_SUBSCRIBER_BYTES);
    boolean large = bytes.length > MAX_BYTES;
    SubscriberWrite body;
    try {
      body =
          takesNulls
              ? Json.parse(bytes, SubscriberWrite.class)
              : Json.parseWithoutNulls(bytes, 0, bytes.length, SubscriberWrite.class);
    } catch (ApiException e) {
      throw large ? tooLarge(MAX_BYTES, " beside sound Sh data, and " + e.reason()) : e;
    }
    if (large && bytes.length > MAX_BYTES + roomFor(body)) {
      throw tooLarge(MAX_BYTES, " beside its Sh data");
    }
    return body.single();
  }

  private static int roomFor(SubscriberWrite body) {
    SubscriberView.State state = body.state();
    return escaped(body.ims())
        + (state == null ? 0 : escaped(state.ims()) + escaped(state.noticesOwed()));
  }

  private static int escaped(@Nullable Object part) {
    return part == null || part.equals(List.of())
        ? 0
        : BYTES_OF_AN_ESCAPE * Json.bytes(part).length;
  }

  private static ApiException tooLarge(int maxBytes, String more) {
    return new ApiException(
        HttpStatus.CONTENT_TOO_LARGE.getCode(), "a body can have " + maxBytes + " bytes" + more);
  }

  private static byte[] read(Context http) {
    return read(http, MAX_BYTES);
  }

  private static byte[] read(Context http, int maxBytes) {
    try {
      byte[] bytes = http.bodyInputStream().readNBytes(maxBytes + 1);
      if (bytes.length > maxBytes) {
        throw tooLarge(maxBytes, "");
      }
      Permit.requireIfAny(http); // A body can take any time.
      return bytes;
    } catch (IOException e) {
      throw ApiException.invalid("the body broke off");
    }
  }
}
