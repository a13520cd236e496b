package io.kestrel.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;

/** Runs blocking jobs in order on an I/O thread. After one fails, none runs or reports success. */
final class Worker {
  /** Blocking work. */
  interface Job {
    void run() throws IOException;
  }

  private final Executor thread;
  private final Executor owner;
  private boolean failed;

  Worker(Executor thread, Executor owner) {
    this.thread = thread;
    this.owner = owner;
  }

  /** Runs {@code done}, or throws the job's failure, on the owner's thread. */
  void submit(Job job, Runnable done) {
    thread.execute(() -> {
      if (failed) {
        return;
      }
      try {
        job.run();
      } catch (IOException e) {
        fail(diskFailure(e));
        return;
      } catch (RuntimeException e) {
        fail(e);
        return;
      }
      owner.execute(done);
    });
  }

  void submit(Job job) {
    submit(job, () -> {});
  }

  static UncheckedIOException diskFailure(IOException cause) {
    return new UncheckedIOException("the data disk failed: " + cause, cause);
  }

  // A failed sync may have dropped the data and still succeed next time, so nothing is retried.
  private void fail(RuntimeException failure) {
    failed = true;
    owner.execute(() -> {
      throw failure;
    });
  }
}
