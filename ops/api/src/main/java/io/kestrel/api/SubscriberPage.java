package io.kestrel.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Part of the list of subscribers.
 *
 * @param next the cursor of the following page; absent on the last
 * @param withheld see {@link WithheldImsis}
 */
public record SubscriberPage(
    List<SubscriberView> subscribers, @Nullable String next, @Nullable List<String> withheld) {
  public static final int MAX_LIMIT = 10_000;
}
