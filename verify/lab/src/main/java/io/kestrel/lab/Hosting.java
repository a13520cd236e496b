package io.kestrel.lab;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a lab's processes are run. Unlike its shape, this may change whenever the lab is down.
 *
 * @param coresPerSite 0 if every process may use any core
 * @param cores those of each site in turn, and then those of the WAN and the load
 * @param launcher the {@code bin/hss} of another release, which runs the nodes and agents
 */
public record Hosting(int coresPerSite, List<Integer> cores, @Nullable String launcher) {
  public static final Hosting PLAIN = new Hosting(0, List.of(), null);

  /** Shares out the cores that the caller may use. */
  static Hosting of(int coresPerSite, List<Integer> allowed, @Nullable String launcher) {
    int needed = LabShape.SITES.size() * coresPerSite + 1;
    if (allowed.size() < needed) {
      throw new LabException(
          "--cores-per-site %d needs %d cores, with one for the load, but only %d are allowed"
              .formatted(coresPerSite, needed, allowed.size()));
    }
    return new Hosting(coresPerSite, coresPerSite == 0 ? List.of() : allowed, launcher);
  }

  Hosting withLauncher(@Nullable String other) {
    return new Hosting(coresPerSite, cores, other);
  }

  /** Empty if it may use any. */
  public List<Integer> coresOf(int site) {
    return cores.subList(site * coresPerSite, (site + 1) * coresPerSite);
  }

  /** Of the WAN and the load. Empty if they may use any. */
  public List<Integer> toolCores() {
    return cores.subList(LabShape.SITES.size() * coresPerSite, cores.size());
  }
}
