package io.kestrel.admin.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.kestrel.admin.cluster.CatalogueCalls;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.api.ApiException;
import io.kestrel.api.ChangeLines;
import io.kestrel.client.FeedReader;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedEvent;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Selection;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** One reader's answer. It asks every partition in rounds, and writes what they say. */
final class FeedStream implements FeedReader.Listener {
  /** Each call waits a wide-area round trip. */
  private static final int PARTITIONS_AT_ONCE = 64;

  private static final long ROUND_NANOS = MILLISECONDS.toNanos(500);
  private static final long CURSOR_NANOS = SECONDS.toNanos(1);
  private static final long WATCH_NANOS = SECONDS.toNanos(10);
  private static final long PATIENCE_NANOS = SECONDS.toNanos(5);

  // What a call costs, in the rows of a backup's page. It is expected to cost what the last did.
  private static final int BYTES_A_ROW = 100;
  private static final int SCANNED_A_ROW = 32;
  private static final int ROWS_OF_A_FIRST_CALL = 500;

  private record Reply(Feed.Read read, long askedMillis, Answer answer, long arrivedMillis) {}

  private final Cluster cluster;
  private final Feed.Scope scope;
  private final ChangeLines lines;
  private final FeedReader reader;

  // Of each partition.
  private final int[] expectedRows;
  private final long[] answeredNanos;

  /** The reader has all that was acknowledged before then, or this is 0. */
  private final long[] completeMillis;

  /** By partition, the withheld IMSIs that the reader has been told of. */
  private final Map<Integer, List<Long>> withheld = new HashMap<>();

  private boolean saidCurrent;
  private boolean saidBehind;
  private long cursorNanos = System.nanoTime();

  // One moment by our clock, and by that of the replica whose answer is being written.
  private long answerMillis;
  private long answerNanos;

  FeedStream(Cluster cluster, FeedCursor from, ChangeLines lines) {
    this.cluster = cluster;
    this.lines = lines;
    scope = from.scope();
    reader = new FeedReader(scope, from.positions(), this);
    expectedRows = new int[from.positions().size()];
    answeredNanos = new long[expectedRows.length];
    completeMillis = new long[expectedRows.length];
    Arrays.fill(expectedRows, ROWS_OF_A_FIRST_CALL);
    Arrays.fill(answeredNanos, System.nanoTime());
    if (from.positions().contains(FeedPosition.START)) {
      onReset();
    }
  }

  /**
   * Unless it follows, it ends once the reader is current.
   *
   * @param beforeWriting throws if the reader may not have what has just been read
   */
  void run(boolean follows, Runnable beforeWriting) {
    long watchedNanos = System.nanoTime() - WATCH_NANOS;
    while (true) {
      long beganNanos = System.nanoTime();
      if (beganNanos - watchedNanos >= WATCH_NANOS) {
        watchedNanos = beganNanos;
        for (int partition = 0; partition < expectedRows.length; partition++) {
          cluster.tellEverySite(new Feed.Watch(partition, scope));
        }
      }
      boolean more = round(beforeWriting);
      if (!saidCurrent && completeMillis() != 0) {
        saidCurrent = true;
        saidBehind = false;
        lines.mark("current", System.currentTimeMillis());
      }
      writeCursor();
      if (saidCurrent && !follows) {
        return;
      }
      requireAnswersSince(beganNanos - PATIENCE_NANOS);
      if (!more) {
        LockSupport.parkNanos(beganNanos + ROUND_NANOS - System.nanoTime());
      }
    }
  }

  @Override
  public void onReset() {
    Arrays.fill(completeMillis, 0);
    withheld.clear();
    Arrays.fill(expectedRows, Provision.Scan.MAX_ROWS);
    beginCatchingUp("reset");
  }

  @Override
  public void onBehind() {
    if (!saidBehind) {
      beginCatchingUp("behind");
    }
  }

  @Override
  public void onEvent(FeedEvent.Dated event) {
    long millis = answerMillis - NANOSECONDS.toMillis(answerNanos - event.nanos());
    lines.change(event, millis, this::catalogue);
  }

  private void beginCatchingUp(String reason) {
    saidBehind = true;
    saidCurrent = false;
    lines.mark(reason, System.currentTimeMillis());
  }

  /** Returns whether a partition has more already. */
  private boolean round(Runnable beforeWriting) {
    boolean more = false;
    Deque<Feed.Read> due = new ArrayDeque<>(reader.reads());
    Deque<CompletableFuture<Reply>> open = new ArrayDeque<>();
    while (!due.isEmpty() || !open.isEmpty()) {
      while (!due.isEmpty() && open.size() < PARTITIONS_AT_ONCE) {
        open.add(ask(due.remove()));
      }
      Reply reply = open.remove().join();
      beforeWriting.run();
      more |= take(reply);
      if (System.nanoTime() - cursorNanos >= CURSOR_NANOS) {
        writeCursor();
      }
    }
    return more;
  }

  private CompletableFuture<Reply> ask(Feed.Read read) {
    long askedMillis = System.currentTimeMillis();
    return cluster
        .callInTurn(read, expectedRows[read.partition()])
        .thenApply(answer -> new Reply(read, askedMillis, answer, System.currentTimeMillis()));
  }

  private boolean take(Reply reply) {
    if (!(reply.answer instanceof Feed.Changes changes)) {
      if (reply.read.from().equals(FeedPosition.NOW)) {
        throw unreadable(reply.read); // Asked again, it would begin later, and leave a gap.
      }
      return false;
    }
    int partition = reply.read.partition();
    answeredNanos[partition] = System.nanoTime();
    expectedRows[partition] =
        changes.records().length / BYTES_A_ROW + changes.scannedRows() / SCANNED_A_ROW;
    answerMillis = reply.arrivedMillis;
    answerNanos = changes.nowNanos();
    if (reader.accept(reply.read, changes)) {
      completeMillis[partition] = reply.askedMillis;
    } else if (changes.missed()) {
      completeMillis[partition] = 0;
    }
    List<Long> told = withheld.getOrDefault(partition, List.of());
    changes.withheld().imsis().stream()
        .filter(imsi -> !told.contains(imsi))
        .forEach(lines::withheld);
    withheld.put(partition, changes.withheld().imsis());
    return changes.more();
  }

  private long completeMillis() {
    return Arrays.stream(completeMillis).min().orElseThrow();
  }

  private void writeCursor() {
    cursorNanos = System.nanoTime();
    reader
        .cursor()
        .ifPresent(all -> lines.cursor(new FeedCursor(scope, all).text(), completeMillis()));
  }

  /** Ending the stream sends the reader to another site. */
  private void requireAnswersSince(long nanos) {
    if (cluster.isClosed()) {
      throw new ApiException(ApiException.UNAVAILABLE, "this agent is stopping: go on at another");
    }
    for (Feed.Read read : reader.reads()) {
      if (answeredNanos[read.partition()] - nanos < 0) {
        throw unreadable(read);
      }
    }
  }

  private static ApiException unreadable(Feed.Read read) {
    return new ApiException(
        ApiException.UNAVAILABLE,
        "partition %d cannot be read from this site now: go on at another, or later"
            .formatted(read.partition()));
  }

  private List<Item> catalogue() {
    return CatalogueCalls.pages(
        rest ->
            cluster.ask(
                new Provision.GetItems(Feed.CATALOGUE_PARTITION, true, rest), Answer.Items.class),
        Selection.EVERYTHING);
  }
}
