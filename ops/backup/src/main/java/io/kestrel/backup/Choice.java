package io.kestrel.backup;

import io.kestrel.backup.RestoreRule.Restore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a restore reads of an {@link Archive}.
 *
 * @param data leads to the subscribers as they were at {@code time}
 * @param bounds the rest in which an IMSI, or a higher bound for it, may be found
 * @param liftSeqs how far a bound may have risen with its partition, without being written again
 * @param latest leads to the last registrations
 * @param began when the last full backup did
 * @param end the archive knows nothing later
 * @param endLabel that of the last full backup's last piece, or empty
 * @param restores those that no later full backup knows of
 * @param inPlace all that went into the cluster of the last full backup
 */
public record Choice(
    Source data,
    Instant time,
    List<Source> bounds,
    long liftSeqs,
    Source latest,
    Instant began,
    Instant end,
    String endLabel,
    List<Restore> restores,
    List<Restore> inPlace) {
  /** A time that lies further than this behind a point is in a gap. */
  private static final Duration MAX_GAP = Duration.ofSeconds(5);

  /**
   * With no time, it takes the last point. {@code damage} may throw, or accept a loss.
   *
   * @param unsound the full backups that are known to be damaged
   */
  public static Choice of(
      Archive archive,
      PrivateKeys keys,
      @Nullable Instant until,
      Set<Path> unsound,
      Consumer<String> damage)
      throws IOException {
    List<Span> spans = archive.withOrphans(damage);
    if (spans.isEmpty()) {
      throw new IOException(
          archive
              + " holds no continuous backup: name a backup's file, or the folder of 'hss backup --follow'");
    }
    if (spans.getLast().isContinued()) {
      damage.accept("the backup that follows " + spans.getLast().backup() + " is missing");
    }
    var search = new Search(until == null ? Instant.MAX : until, false);
    search.run(spans, keys, unsound, damage);
    if (until == null && search.newest != null && search.time.isBefore(search.newest.began())) {
      // The follower died after its last full backup, which is newer than any whole piece.
      search = new Search(Instant.MAX, true);
      search.run(spans, keys, unsound, damage);
    }
    if (search.data == null || (until != null && search.time.plus(MAX_GAP).isBefore(until))) {
      throw new IOException(
          until == null ? archive + " has no complete state yet" : search.explainGap(archive));
    }
    return new Choice(
        search.data,
        search.time,
        search.bounds,
        search.liftSeqs + search.orphansLiftSeqs,
        Objects.requireNonNull(search.latest),
        Objects.requireNonNull(search.newest).began(),
        search.end,
        search.endLabel,
        archive.restoresFrom(search.newest.number()),
        archive.restoresInto(search.newest.cluster()));
  }

  private static boolean opens(Span span, Consumer<String> damage) {
    try {
      span.began();
      return true;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      damage.accept(span.backup() + ": " + e.getMessage());
      return false;
    }
  }

  /** Takes the spans from the newest back. */
  private static final class Search {
    private final Instant until;
    private final boolean takesBareBackup;
    private final List<Source> bounds = new ArrayList<>();
    private @Nullable Source data;
    private @Nullable Source latest;
    private @Nullable Instant later;
    private Instant time = Instant.MIN;
    private Instant end = Instant.MIN;
    private String endLabel = "";
    private long liftSeqs;
    private long orphansLiftSeqs;
    private @Nullable Span newest;

    Search(Instant until, boolean takesBareBackup) {
      this.until = until;
      this.takesBareBackup = takesBareBackup;
    }

    void run(List<Span> spans, PrivateKeys keys, Set<Path> unsound, Consumer<String> damage)
        throws IOException {
      // Only a sound successor has the bounds of a span that it continues.
      boolean nextIsSound = false;
      for (Span span : spans.reversed()) {
        boolean hasOwnBounds = !nextIsSound || !span.isContinued();
        nextIsSound = !unsound.contains(span.backup()) && opens(span, damage);
        if (!nextIsSound) {
          addOrphan(span, span.marks(keys, false, damage));
        } else if (hasOwnBounds || (data == null && !span.began().isAfter(until))) {
          Span.Marks marks = span.marks(keys, true, damage);
          add(span, marks, hasOwnBounds);
          nextIsSound = !marks.damaged();
        } else if (data == null) {
          later = span.began();
        }
      }
    }

    /** The rows that its pieces lack come from the span before, so the two lifts add up. */
    void addOrphan(Span span, Span.Marks found) {
      orphansLiftSeqs +=
          Math.max(addBounds(span, found.unbroken()), addBounds(span, found.strays()));
    }

    void add(Span span, Span.Marks found, boolean hasOwnBounds) throws IOException {
      List<Span.Mark> marks = found.unbroken();
      Source all = marks.isEmpty() ? Source.ofFile(span.backup()) : upTo(span, marks.getLast());
      if (latest == null) {
        newest = span;
        latest = all;
        end = marks.isEmpty() ? span.began() : marks.getLast().point().time();
        endLabel = marks.isEmpty() ? "" : marks.getLast().point().label();
      }
      Span.Mark chosen = data == null ? choose(marks) : null;
      List<Span.Mark> rest = List.of();
      if (chosen != null) {
        time = chosen.point().time();
        data = upTo(span, chosen);
        rest = marks.subList(marks.indexOf(chosen) + 1, marks.size());
      } else if (data == null
          && (takesBareBackup || found.damaged())
          && until.equals(Instant.MAX)) {
        time = span.began();
        data = Source.ofFile(span.backup());
        rest = marks;
      } else if (hasOwnBounds) {
        bounds.add(all);
      }
      if (hasOwnBounds) {
        addBounds(span, rest);
        liftSeqs = Math.max(liftSeqs, Math.max(liftOf(marks), addBounds(span, found.strays())));
      }
    }

    /** Adds each run of adjoining pieces, and returns their lift. */
    private long addBounds(Span span, List<Span.Mark> marks) {
      int first = 0;
      for (int next = 1; next <= marks.size(); next++) {
        long to = marks.get(next - 1).end();
        if (next == marks.size() || marks.get(next).start() != to) {
          bounds.add(new Source(null, span.changes(), marks.get(first).start(), to));
          first = next;
        }
      }
      return liftOf(marks);
    }

    private static long liftOf(List<Span.Mark> marks) {
      return marks.stream().mapToLong(mark -> mark.point().liftSeqs()).reduce(0, Math::max);
    }

    private static Source upTo(Span span, Span.Mark last) {
      return new Source(span.backup(), span.changes(), ChangesFile.HEAD_BYTES, last.end());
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
