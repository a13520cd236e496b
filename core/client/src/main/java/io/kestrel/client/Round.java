package io.kestrel.client;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedEvent;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.Withheld;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What has changed in all partitions since the last round, asked for at once.
 *
 * <p>Their answers are still of different moments. But a {@link SimSwap} pauses between its steps
 * for longer than a quick round takes. If such a round finds a step, the one before was committed
 * when the round began, and is found too. A round that finds no new step may be slow. See
 * journal/backup-cut.md.
 *
 * @param rows each changed row as it is now, which replaces any earlier reading of it
 * @param whole whether a copy may end with this round
 */
public record Round(List<Feed.Changes> answers, Answer.Page rows, boolean whole) {
  /** A round from here finds nothing, and gives the positions from which to go on. */
  public static List<FeedPosition> now(int partitions) {
    return Collections.nCopies(partitions, FeedPosition.NOW);
  }

  public static List<Feed.Read> reads(List<FeedPosition> from, boolean onlyRows) {
    return IntStream.range(0, from.size())
        .mapToObj(at -> new Feed.Read(at, Feed.Scope.BACKUP, from.get(at), onlyRows))
        .toList();
  }

  /** The time is from before the first read was sent until the last answer. */
  public static Round of(List<Feed.Changes> answers, long tookNanos, Timings timings) {
    var rows =
        new Answer.Page(
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            -1,
            new Withheld(new ArrayList<>(), new ArrayList<>()));
    for (Feed.Changes changes : answers) {
      rows.withheld().imsis().addAll(changes.withheld().imsis());
      for (FeedEvent.Dated dated : changes.events(kind -> kind == FeedEvent.Kind.ROW)) {
        if (dated.event() instanceof FeedEvent.Row row) {
          rows.subscribers().addAll(row.page().subscribers());
          rows.deleted().addAll(row.page().deleted());
          rows.uncancelled().addAll(row.page().uncancelled());
          rows.withheld().unread().addAll(row.page().withheld().unread());
        }
      }
    }
    boolean empty = rows.subscribers().isEmpty() && rows.deleted().isEmpty();
    boolean complete = isComplete(answers);
    boolean swapping = !empty && answers.stream().anyMatch(Feed.Changes::swapping);
    boolean quick = tookNanos <= timings.roundNanos();
    return new Round(answers, rows, complete && (quick || !swapping));
  }

  /** A storm has many, so the caller takes one partition's at a time. */
  public static List<FeedEvent.Location> locationsIn(Feed.Changes answer) {
    return answer.events(kind -> kind == FeedEvent.Kind.LOCATION).stream()
        .map(dated -> (FeedEvent.Location) dated.event())
        .toList();
  }

  /** Whether only the steps of swaps keep it from being whole. See {@link SwapBreak}. */
  public boolean needsABreak() {
    return !whole && isComplete(answers);
  }

  private static boolean isComplete(List<Feed.Changes> answers) {
    return answers.stream().noneMatch(each -> each.more() || each.reset());
  }

  public List<FeedPosition> next() {
    return answers.stream().map(Feed.Changes::next).toList();
  }

  /** Whether the positions were of another cluster, or of history that this one has lost. */
  public boolean isLost() {
    return answers.stream().anyMatch(Feed.Changes::reset);
  }
}
