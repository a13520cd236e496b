package io.kestrel.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a partition's log that has made the code throw.
 *
 * @param subject the IMSI or number that it names, if any
 * @param site the one that has halted there, or empty once it is set aside
 * @param kept how many entries wait to be applied
 */
public record FaultyEntry(
    int partition,
    long entry,
    String kind,
    @Nullable String subject,
    State state,
    String site,
    int kept) {

  /** The body of {@code GET /v1/faults}. */
  public record All(List<FaultyEntry> faults) {}

  /** All but the last two are those of a halted replica. */
  public enum State {
    RELOADING("is read from disk again"),
    AWAITS_SITES(
        "waits for a site that may have applied it: bring that back, or run a release without the bug, or waive that site"),
    AWAITS_ORDER("waits for `hss partition set-aside`"),
    AWAITS_LEVEL("can be set aside only after `hss cluster finalize`"),
    AWAITS_STATE("waits for a site or a release that can apply it"),
    SET_ASIDE("is set aside"),
    UNREADABLE("is left out of lists, backups and the feed");

    private final String text;

    State(String text) {
      this.text = text;
    }

    public boolean isOfAHalt() {
      return compareTo(SET_ASIDE) < 0;
    }
  }

  /** For those who may see no subscriber. */
  public FaultyEntry withoutSubject() {
    return new FaultyEntry(partition, entry, kind, null, state, site, kept);
  }

  public String describe() {
    if (state == State.UNREADABLE) {
      return "partition %d cannot read %s, which %s"
          .formatted(partition, subject == null ? "a subscriber" : subject, state.text);
    }
    return "partition %d, entry %d (%s%s) %s"
        .formatted(partition, entry, kind, subject == null ? "" : " for " + subject, state.text);
  }
}
