package io.kestrel.api;

import java.util.List;

/**
 * The subscribers that were written since a cursor, as they are now.
 *
 * @param whole whether a listing with these and all earlier ones holds no half of a SIM swap
 */
public record Rewritten(
    List<SubscriberView> subscribers, List<String> deleted, String cursor, boolean whole) {
  public static final String PATH = "/v1/subscribers:rewritten";
}
