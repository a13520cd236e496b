package io.kestrel.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The subscribers that were written since a cursor, as they are now.
 *
 * @param whole whether a listing with these and all earlier ones holds no half of a SIM swap
 * @param withheld see {@link WithheldImsis}
 */
public record Rewritten(
    List<SubscriberView> subscribers,
    List<String> deleted,
    String cursor,
    boolean whole,
    @Nullable List<String> withheld) {
  public static final String PATH = "/v1/subscribers:rewritten";
}
