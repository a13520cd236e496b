package io.kestrel.admin.provision;

import static java.util.Objects.requireNonNull;

import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.ApiException;
import io.kestrel.api.BulkResult;
import io.kestrel.api.RowErrors;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.SubscriberState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Pipelines many writes, with the result that they would have one by one. One thread feeds it and
 * does the bookkeeping; the reactor only starts the writes, in batches.
 *
 * <p>A row waits for the earlier rows that name its IMSI or its number. It may also need a number
 * that an earlier row gives up without naming it, so a conflict is final only if every earlier
 * update had been stored before the row was sent. For the same reason, a row that frees a number
 * waits for the earlier rows that name it. A static address counts as a number.
 */
final class BulkLoad {
  private static final int BATCH_ROWS = 128;
  private static final long RETRY_PAUSE_NANOS = 100_000_000;

  /** Starts a row's work on the reactor's thread. It ends in one answer or one error. */
  @FunctionalInterface
  interface Operation {
    void start(Consumer<Answer> done, Turn turn);
  }

  /** What a row's work can ask of the load, on the reactor's thread. */
  interface Turn {
    void refuse(String error);

    /** Ends the whole load. */
    void breakOff(String why);

    /** Goes on once no earlier row can still ask for a number that this one is about to free. */
    void beforeFreeing(long msisdn, Runnable next);

    /** Ends the attempt with an answer that it takes a blocking call to find. */
    void answerWith(Supplier<Answer> answer);

    /** Refuses the row if a blocking call finds a reason, and otherwise has it sent again. */
    void refuseOrRepeat(Supplier<Optional<String>> reason);
  }

  private record Write(long imsi, List<Long> numbers, Operation operation) {}

  private final class Row implements Turn {
    final long place = admitted++;
    final long line;
    final @Nullable Write write;
    final List<Row> followers = new ArrayList<>(0);
    final List<Runnable> afterwards = new ArrayList<>(0);

    /** For each of its numbers, the row before that names it too, until this one is settled. */
    final List<@Nullable Row> sameNumber = new ArrayList<>(1);

    int awaitedRows;
    long sentTurn;
    long tookNanos;
    long answeredTurn;
    long retryNanos;
    @Nullable Answer conflict;
    boolean mayBeStored;
    boolean settled;
    boolean created;
    boolean kept;
    @Nullable String error;

    Row(long line, @Nullable Write write) {
      this.line = line;
      this.write = write;
    }

    @Override
    public void refuse(String reason) {
      replies.add(() -> onError(this, reason));
    }

    @Override
    public void breakOff(String why) {
      replies.add(() -> {
        throw brokenOff(why);
      });
    }

    @Override
    public void beforeFreeing(long msisdn, Runnable next) {
      replies.add(() -> onFreeing(this, msisdn, next));
    }

    @Override
    public void answerWith(Supplier<Answer> answer) {
      replies.add(() -> onAnswer(this, answer.get()));
    }

    @Override
    public void refuseOrRepeat(Supplier<Optional<String>> reason) {
      replies.add(() ->
          reason
              .get()
              .ifPresentOrElse(
                  found -> onError(this, found), () -> onAnswer(this, Refusal.BUSY.answer())));
    }
  }

  private final Executor reactor;

  private final Lead lead;
  private final long slowNanos;
  private final long patienceNanos;
  private final BooleanSupplier stopped;

  private final ArrayDeque<Row> window = new ArrayDeque<>();
  private final Long2ObjectHashMap<Row> lastByImsi = new Long2ObjectHashMap<>();
  private final Long2ObjectHashMap<Row> lastByNumber = new Long2ObjectHashMap<>();
  private final ArrayDeque<Row> retries = new ArrayDeque<>();
  private final Queue<Row> tooFarAhead =
      new PriorityQueue<>(Comparator.comparingLong(row -> row.place));

  /** Bounded by the window. */
  private final Queue<Runnable> replies = new ConcurrentLinkedQueue<>();

  private final List<BulkResult.LineError> errors = new ArrayList<>();
  private List<Row> batch = new ArrayList<>();
  private long admitted;
  private long narrowedTurn;
  private long turn;
  private long lastUpdateTurn = -1;
  private long progressNanos = System.nanoTime();
  private long created;
  private long updated;
  private long kept;
  private long failed;

  /**
   * A load gives up when its oldest row has found the cluster busy for longer than its patience, or
   * when it is stopped.
   */
  BulkLoad(Executor reactor, Lead lead, Duration slow, Duration patience, BooleanSupplier stopped) {
    this.stopped = stopped;
    this.reactor = reactor;
    this.lead = lead;
    slowNanos = slow.toNanos();
    this.patienceNanos = patience.toNanos();
  }

  void add(long line, long imsi, List<Long> numbers, Operation operation) {
    Row row = admit(new Row(line, new Write(imsi, numbers, operation)));
    follow(lastByImsi.put(imsi, row), row);
    for (long number : numbers) {
      row.sameNumber.add(lastByNumber.put(number, row));
      follow(row.sameNumber.getLast(), row);
    }
    if (row.awaitedRows == 0) {
      send(row);
    }
  }

  /** Counts a line that could not be read. */
  void reject(long line, String error) {
    Row row = admit(new Row(line, null));
    row.error = error;
    row.settled = true;
  }

  BulkResult finish() {
    shrinkWindowTo(0);
    return new BulkResult(created, updated, kept, failed, errors);
  }

  private Row admit(Row row) {
    if (window.size() >= lead.mostRows) {
      shrinkWindowTo(lead.mostRows - 1);
    } else if (batch.isEmpty() || stopped.getAsBoolean()) {
      advance();
    }
    window.add(row);
    return row;
  }

  private static void follow(@Nullable Row earlier, Row row) {
    if (earlier != null) {
      earlier.followers.add(row);
      row.awaitedRows++;
    }
  }

  private void shrinkWindowTo(int rows) {
    progressNanos = System.nanoTime();
    for (advance(); window.size() > rows; advance()) {
      if (System.nanoTime() - progressNanos > patienceNanos) {
        throw brokenOff("the cluster stopped taking changes");
      }
      flush();
      // Polling gathers the replies, and spares the reactor a wake-up for each.
      LockSupport.parkNanos(1_000_000);
    }
  }

  private void advance() {
    long nowNanos = System.nanoTime();
    for (Runnable reply; (reply = replies.poll()) != null; ) {
      reply.run();
    }
    while (!retries.isEmpty() && nowNanos - retries.getFirst().retryNanos >= 0) {
      send(retries.removeFirst());
    }
    while (!window.isEmpty() && retire(window.getFirst())) {
      window.removeFirst();
      progressNanos = nowNanos;
      lead.onOldestEnded(nowNanos);
    }
    while (!tooFarAhead.isEmpty() && lead.allows(tooFarAhead.element().place)) {
      send(tooFarAhead.remove());
    }
    if (!window.isEmpty() && stopped.getAsBoolean()) {
      throw brokenOff("this agent was stopped, or the connection closed,");
    }
  }

  private ApiException brokenOff(String why) {
    return new ApiException(
        ApiException.UNAVAILABLE,
        why + " at line " + window.getFirst().line + ": sending the rows again is safe");
  }

  private void onAnswer(Row row, Answer answer) {
    row.answeredTurn = ++turn;
    row.mayBeStored |= Refusal.FATE_UNKNOWN.matches(answer);
    boolean repeats = Refusals.isTransient(answer) && !Refusal.SET_ASIDE.matches(answer);
    if (row.sentTurn >= narrowedTurn && (repeats || row.tookNanos > slowNanos)) {
      narrowedTurn = turn;
      lead.narrow();
    }
    if (repeats) {
      row.retryNanos = System.nanoTime() + RETRY_PAUSE_NANOS;
      retries.add(row);
    } else if (answer instanceof Answer.Claim) {
      row.conflict = answer;
    } else {
      settle(row, answer);
    }
  }

  private void settle(Row row, Answer answer) {
    if (answer instanceof Answer.Stored stored) {
      row.created = stored.created();
    } else if (Refusal.CONFLICT.matches(answer)) {
      row.kept = true;
    } else if (answer instanceof Answer.Found(SubscriberState stored)) {
      row.error = RowErrors.otherKeys(stored.subscriber().imsi());
    } else {
      row.error = Refusals.explain(answer).reason();
    }
    release(row);
  }

  private void onFreeing(Row row, long msisdn, Runnable next) {
    Row earlier = lastByNumber.get(msisdn);
    while (earlier != null && earlier.place >= row.place) {
      earlier =
          earlier.settled
              ? null
              : earlier.sameNumber.get(requireNonNull(earlier.write).numbers().indexOf(msisdn));
    }
    if (earlier == null || earlier.settled) {
      reactor.execute(next);
    } else {
      earlier.afterwards.add(next);
    }
  }

  private void onError(Row row, String error) {
    row.error = error;
    release(row);
  }

  private void release(Row row) {
    row.settled = true;
    row.sameNumber.clear();
    row.afterwards.forEach(reactor::execute);
    Write write = requireNonNull(row.write);
    lastByImsi.remove(write.imsi(), row);
    for (long number : write.numbers()) {
      lastByNumber.remove(number, row);
    }
    for (Row follower : row.followers) {
      if (--follower.awaitedRows == 0) {
        send(follower);
      }
    }
  }

  /** Counts the oldest row, if its result is final. */
  private boolean retire(Row row) {
    if (row.conflict != null && row.sentTurn < lastUpdateTurn) {
      window.stream().filter(each -> each.conflict != null).forEach(this::send);
    } else if (row.conflict != null) {
      settle(row, row.conflict);
    }
    if (!row.settled) {
      return false;
    }
    if (row.error != null) {
      if (failed++ < BulkResult.MAX_ERRORS) {
        String error = row.mayBeStored ? RowErrors.afterDoubt(row.error) : row.error;
        errors.add(new BulkResult.LineError(row.line, error));
      }
    } else if (row.created) {
      created++;
    } else if (row.kept) {
      kept++;
    } else {
      updated++;
      lastUpdateTurn = Math.max(lastUpdateTurn, row.answeredTurn);
    }
    return true;
  }

  private void send(Row row) {
    row.conflict = null;
    if (!lead.allows(row.place)) {
      tooFarAhead.add(row);
      flush(); // No later row will fill the batch.
      return;
    }
    row.sentTurn = turn;
    batch.add(row);
    if (batch.size() == BATCH_ROWS) {
      flush();
    }
  }

  private void flush() {
    if (batch.isEmpty()) {
      return;
    }
    List<Row> rows = batch;
    batch = new ArrayList<>(BATCH_ROWS);
    long sentNanos = System.nanoTime();
    reactor.execute(() -> {
      for (Row row : rows) {
        Consumer<Answer> done =
            answer -> {
              row.tookNanos = System.nanoTime() - sentNanos;
              replies.add(() -> onAnswer(row, answer));
            };
        requireNonNull(row.write).operation().start(done, row);
      }
    });
  }
}
