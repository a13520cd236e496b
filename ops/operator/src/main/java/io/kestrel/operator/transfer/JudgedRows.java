package io.kestrel.operator.transfer;

import io.kestrel.api.ApiException;
import io.kestrel.api.RowStanding;
import io.kestrel.importer.read.Row;
import io.kestrel.importer.read.RowReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads ahead, so that one question to the cluster serves to judge many rows. */
abstract class JudgedRows implements RowReader {
  /** As long as a bulk load waits for a busy cluster, less the last question's own time. */
  private static final Duration PATIENCE = Duration.ofSeconds(25);

  private final RowReader rows;
  private final Queue<Row> ready = new ArrayDeque<>();

  /** Thrown once the rows before it have been taken. */
  private @Nullable IOException failure;

  JudgedRows(RowReader rows) {
    this.rows = rows;
  }

  /** Gives a row for each of the batch, in order. */
  abstract List<Row> judge(List<Row> batch) throws IOException;

  /** Whether a batch that begins with this row needs any other. */
  boolean readsAheadOf(Row first) {
    return true;
  }

  @Override
  public final @Nullable Row next() throws IOException {
    if (ready.isEmpty() && failure == null) {
      try {
        ready.addAll(judge(readBatch()));
      } catch (ApiException e) {
        throw new IOException(e.reason(), e);
      }
    }
    if (ready.isEmpty() && failure != null) {
      throw failure;
    }
    return ready.poll();
  }

  private List<Row> readBatch() {
    List<Row> batch = new ArrayList<>(1);
    try {
      int size = 1;
      for (Row row; batch.size() < size && (row = rows.next()) != null; batch.add(row)) {
        if (batch.isEmpty() && readsAheadOf(row)) {
          size = RowStanding.MAX_ROWS;
        }
      }
    } catch (IOException e) {
      failure = e;
    }
    return batch;
  }

  static <T> T patiently(Supplier<T> question) {
    long beganNanos = System.nanoTime();
    while (true) {
      try {
        return question.get();
      } catch (ApiException e) {
        if (e.status() != ApiException.UNAVAILABLE
            || System.nanoTime() - beganNanos > PATIENCE.toNanos()) {
          throw e;
        }
        LockSupport.parkNanos(PATIENCE.toNanos() / 100);
      }
    }
  }
}
