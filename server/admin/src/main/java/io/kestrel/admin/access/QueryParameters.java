package io.kestrel.admin.access;

import io.javalin.http.Context;
import io.kestrel.api.Fields;

/** Reads values from a URL. */
public final class QueryParameters {
  private QueryParameters() {}

  /** A query parameter, which has been held to its range in openapi.yaml. */
  public static int number(Context http, String name, int usual) {
    String text = http.queryParam(name);
    return text == null ? usual : Integer.parseInt(text);
  }

  public static boolean isTrue(Context http, String name) {
    return "true".equals(http.queryParam(name));
  }

  public static int number(String name, String text, int min, int max) {
    return (int)
        Fields.inRange(name, text.matches("[0-9]{1,18}") ? Long.parseLong(text) : -1, min, max);
  }
}
