package io.kestrel.node.procedure;

import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.state.eps.FeedPage;
import io.kestrel.state.table.Journal;
import io.kestrel.state.table.SubscriberTable;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Serves the readers of a partition's change feed, and gives its events their times. */
final class FeedReads implements Journal.Clock {
  /** No event's time is later than its commit by more than this. */
  private static final long MOST_LAG_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Context context;
  private final PartitionLog log;
  private final Function<Provision.Scan, Answer.Page> scan;

  FeedReads(Context context, PartitionLog log, Function<Provision.Scan, Answer.Page> scan) {
    this.context = context;
    this.log = log;
    this.scan = scan;
  }

  Answer answer(Feed request) {
    if (!log.state().level().atLeast(Level.V7)) {
      return Refusal.BUSY.answer(); // Its writes leave no index in their rows yet.
    }
    // Changes come in proportion to the rows. The rings must span the time between two reads, and a
    // page must hold more than a round trip's.
    int rows = log.state().subscribers.size();
    int least = context.feedBytes;
    log.state().eps.watch(request, log.appliedIndex(), Math.max(2L * rows, 16L * least / 3), this);
    if (!(request instanceof Feed.Read read)) {
      return Answer.DONE;
    }
    if (log.state().epochs.isNew(log.replica.waiver())) {
      return Refusal.BUSY.answer(); // Changes may be lost, and the history has no new name yet.
    }
    return new FeedPage(
            log.state().eps,
            read,
            new FeedPage.Size(Math.clamp(rows / 4, least, 8 * least), least / 3),
            log.appliedIndex(),
            nowNanos(),
            row -> scan.apply(new Provision.Scan(read.partition(), row, 1, true, true)))
        .build(log.replica.foundingId());
  }

  /** An index of a history that was lost says nothing of this one's entries. */
  boolean isNews(Maintenance.Cover report) {
    SubscriberTable table = log.state().subscribers;
    return report.stored().history() == table.journal.history(log.replica.foundingId())
        && report.stored().index() <= log.appliedIndex()
        && table.coverage.isNews(report);
  }

  @Override
  public long nowNanos() {
    return context.nowNanos();
  }

  @Override
  public boolean isPrompt() {
    return log.stalenessNanos() <= MOST_LAG_NANOS;
  }
}
