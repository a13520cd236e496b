package io.kestrel.api;

import io.kestrel.protocol.Subscriber;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The condition of a merged row that was judged against an earlier read. It names values and not a
 * version, so that it still holds when the row is sent again, or follows another for its IMSI.
 *
 * @param exists true if the row must add nobody
 * @param profiles the only ones that the row may replace; absent for any
 * @param staticAddresses the same, for a subscriber's whole set of addresses
 */
public record IfStored(
    @Nullable Boolean exists,
    @Nullable List<String> profiles,
    @Nullable List<Map<String, String>> staticAddresses) {
  public IfStored {
    if (Boolean.FALSE.equals(exists)) {
      throw new IllegalArgumentException("exists must be true or absent");
    }
    if (staticAddresses != null) {
      staticAddresses.forEach(SubscriberWrite::addresses);
    }
  }

  /** Throws unless {@code wanted} may take the place of {@code stored}. */
  public void check(Subscriber wanted, @Nullable Subscriber stored) {
    if (stored == null) {
      require(exists == null, "the subscriber was deleted");
      return;
    }
    require(
        profiles == null
            || wanted.profile().equals(stored.profile())
            || profiles.contains(stored.profile()),
        "the subscriber got the profile '" + stored.profile() + "'");
    require(
        staticAddresses == null
            || Set.copyOf(wanted.staticAddresses()).equals(Set.copyOf(stored.staticAddresses()))
            || staticAddresses.stream()
                .map(each -> Set.copyOf(SubscriberWrite.addresses(each)))
                .anyMatch(Set.copyOf(stored.staticAddresses())::equals),
        "the subscriber got other static addresses");
  }

  private static void require(boolean holds, String change) {
    if (!holds) {
      throw ApiException.invalid(change + " since it was read, and the row would undo that");
    }
  }
}
