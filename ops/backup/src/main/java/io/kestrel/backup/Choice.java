package io.kestrel.backup;

import io.kestrel.backup.RestoreRule.Restore;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a restore reads of an {@link Archive}.
 *
 * @param data leads to the subscribers as they were at {@code time}
 * @param bounds the rest in which an IMSI, or a higher bound for it, may be found
 * @param liftSeqs how far a bound may have risen with its partition, without being written again
 * @param latest leads to the last registrations
 * @param end the archive knows nothing later
 * @param restores those that no later full backup knows of
 */
public record Choice(
    Source data,
    Instant time,
    List<Source> bounds,
    long liftSeqs,
    Source latest,
    Instant end,
    List<Restore> restores) {
  /** A time that lies further than this behind a point is in a gap. */
  private static final Duration MAX_GAP = Duration.ofSeconds(5);

  /** With no time, it takes the last point. {@code damage} may throw, or accept a loss. */
  public static Choice of(
      Archive archive, PrivateKeys keys, @Nullable Instant until, Consumer<String> damage)
      throws IOException {
    List<Span> spans = archive.spans();
    if (spans.isEmpty()) {
      throw new IOException(
          archive
              + " holds no continuous backup: name a backup's file, or the folder of 'hss backup --follow'");
    }
    if (spans.getLast().isContinued()) {
      damage.accept("the backup that follows " + spans.getLast().backup() + " is missing");
    }
    var search = new Search(until == null ? Instant.MAX : until);
    for (Span span : spans.reversed()) {
      boolean hasOwnBounds = span.equals(spans.getLast()) || !span.isContinued();
      if (hasOwnBounds || (search.data == null && !span.began().isAfter(search.until))) {
        search.add(span, span.marks(keys, damage), hasOwnBounds);
      } else if (search.data == null) {
        search.later = span.began();
      }
    }
    if (search.data == null || (until != null && search.time.plus(MAX_GAP).isBefore(until))) {
      throw new IOException(
          until == null ? archive + " has no complete state yet" : search.explainGap(archive));
    }
    return new Choice(
        search.data,
        search.time,
        search.bounds,
        search.liftSeqs,
        Objects.requireNonNull(search.latest),
        search.end,
        archive.restoresFrom(spans.getLast().number()));
  }

  /** Takes the spans from the newest back. */
  private static final class Search {
    private final Instant until;
    private final List<Source> bounds = new ArrayList<>();
    private @Nullable Source data;
    private @Nullable Source latest;
    private @Nullable Instant later;
    private Instant time = Instant.MIN;
    private Instant end = Instant.MIN;
    private long liftSeqs;

    Search(Instant until) {
      this.until = until;
    }

    void add(Span span, List<Span.Mark> marks, boolean hasOwnBounds) throws IOException {
      long last = marks.isEmpty() ? ChangesFile.HEAD_BYTES : marks.getLast().end();
      var all = new Source(span.backup(), span.changes(), ChangesFile.HEAD_BYTES, last);
      if (latest == null) {
        latest = all;
        end = marks.isEmpty() ? span.began() : marks.getLast().point().time();
      }
      Source rest = all;
      Span.Mark chosen = data == null ? choose(marks) : null;
      if (chosen != null) {
        time = chosen.point().time();
        data = new Source(span.backup(), span.changes(), all.from(), chosen.end());
        rest = new Source(null, span.changes(), chosen.end(), last);
      }
      if (hasOwnBounds) {
        marks.forEach(mark -> liftSeqs = Math.max(liftSeqs, mark.point().liftSeqs()));
        if (rest.bytes() > 0) {
          bounds.add(rest);
        }
      }
    }

    private Span.@Nullable Mark choose(List<Span.Mark> marks) {
      for (Span.Mark mark : marks.reversed()) {
        if (mark.point().whole()) {
          if (!mark.point().time().isAfter(until)) {
            return mark;
          }
          later = mark.point().time();
        }
      }
      return null;
    }

    String explainGap(Archive archive) {
      return "%s does not cover %s: it has %s, and %s"
          .formatted(
              archive,
              until,
              data == null ? "nothing earlier" : time + " as the last time before",
              later == null ? "nothing later" : "nothing more before " + later);
    }
  }
}
