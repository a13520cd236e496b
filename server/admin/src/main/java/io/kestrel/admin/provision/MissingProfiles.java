package io.kestrel.admin.provision;

import io.kestrel.admin.cluster.Cluster;
import io.kestrel.api.ProfileSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** {@link ProfileCopies#mend} for a load, in which millions of rows may name a wrong profile. */
final class MissingProfiles {
  /** Rows that were sent before a mending go on failing for about this long. */
  private static final long SETTLE_NANOS = 2_000_000_000L;

  private final Cluster cluster;

  /** The profiles that exist, each with the time from which it is worth mending again. */
  private @Nullable Map<String, Long> dueNanos;

  MissingProfiles(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Whether a row that found no such profile should be sent again. It blocks. */
  boolean exists(String name) {
    if (dueNanos == null) {
      long nowNanos = System.nanoTime();
      Map<String, Long> found = new HashMap<>();
      for (ProfileSpec profile : ProfileRoutes.catalogue(cluster).profiles()) {
        found.put(Objects.requireNonNull(profile.name()), nowNanos);
      }
      dueNanos = found;
    }
    Long due = dueNanos.get(name);
    if (due != null && System.nanoTime() - due >= 0) {
      if (ProfileCopies.mend(cluster, name)) {
        dueNanos.put(name, System.nanoTime() + SETTLE_NANOS);
      } else {
        dueNanos.remove(name);
      }
    }
    return dueNanos.containsKey(name);
  }
}
