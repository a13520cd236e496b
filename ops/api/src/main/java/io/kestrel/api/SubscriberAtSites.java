package io.kestrel.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One subscriber, as each site has it. */
public record SubscriberAtSites(
    String imsi, int partition, @Nullable String owner, List<Copy> sites) {
  /** Has the subscriber, or the reason why not. */
  public record Copy(String site, @Nullable SubscriberView subscriber, @Nullable String error) {}
}
