package io.kestrel.operator.transfer;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.BulkResult;
import io.kestrel.api.Existing;
import io.kestrel.api.ProfileSpec;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.importer.read.Row;
import io.kestrel.importer.read.RowReader;
import io.kestrel.protocol.Profile;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Sends a file's rows as a series of bulk requests, with a checkpoint after each. */
final class Upload {
  /** Each request ends by draining the server's pipeline, so they must not be short. */
  private static final long REQUEST_NANOS = Duration.ofSeconds(10).toNanos();

  private static final int MAX_PROFILES = 200;

  private final AdminClient api;
  private final RowReader rows;
  private final Existing existing;
  private final int requestRows;
  private final LongSupplier rate;
  private final BiConsumer<Long, String> refusals;
  private final Set<String> profiles = new HashSet<>();

  /** The profiles that this upload made, and that none of its rows can have got so far. */
  private final Set<String> unused = new HashSet<>();

  private @Nullable Row next;

  Upload(
      AdminClient api,
      RowReader rows,
      Existing existing,
      int requestRows,
      LongSupplier rate,
      BiConsumer<Long, String> refusals) {
    this.api = api;
    this.rows = rows;
    this.existing = existing;
    this.requestRows = requestRows;
    this.rate = rate;
    this.refusals = refusals;
  }

  Checkpoint.Counts run(Checkpoint checkpoint, boolean resume) throws IOException {
    Checkpoint.Counts counts = resume ? checkpoint.load() : Checkpoint.Counts.NONE;
    for (long row = 0; row <= counts.rows(); row++) {
      next = rows.next();
    }
    api.profiles().profiles().forEach(profile -> profiles.add(profile.name()));
    while (next != null) {
      checkpoint.save(counts);
      if (next instanceof Row.Good good && needsProfile(good)) {
        define(requireNonNull(good.profile()));
      }
      counts = new Part().send(counts);
    }
    unused.forEach(this::withdraw);
    checkpoint.clear();
    return counts;
  }

  private boolean needsProfile(Row.Good row) {
    return row.profile() != null && !profiles.contains(row.profile().name());
  }

  static void requireRoomAfter(int profiles) {
    if (profiles >= MAX_PROFILES) {
      throw ApiException.invalid(
          "the file needs more than "
              + MAX_PROFILES
              + " profiles: split it, and give each part one with --profile");
    }
  }

  private void define(Profile profile) {
    requireRoomAfter(profiles.size());
    api.putProfile(profile);
    profiles.add(profile.name());
    unused.add(profile.name());
  }

  /** A profile must be there before its row is sent, and only the answer says if that was kept. */
  private void withdraw(String profile) {
    try {
      api.call("DELETE", ProfileSpec.path(profile), null, JsonNode.class);
    } catch (ApiException e) {
      // Someone else may have begun to use it, or have deleted it.
      if (e.status() != ApiException.CONFLICT && e.status() != ApiException.NOT_FOUND) {
        throw e;
      }
    }
  }

  /**
   * The rows of one request: no more than its answer can name. It ends early at a row whose profile
   * has yet to be made.
   */
  private final class Part implements Iterator<SubscriberWrite> {
    private final long rowsPerSecond = rate.getAsLong();
    private final long beganNanos = System.nanoTime();
    private final Set<String> named = new HashSet<>();
    private long elapsedNanos;
    private long sent;
    private long unreadable;
    private @Nullable IOException failure;

    Checkpoint.Counts send(Checkpoint.Counts before) throws IOException {
      BulkResult result = api.bulk(this, existing);
      if (result.created() > 0 || (existing == Existing.MERGE && result.updated() > 0)) {
        unused.removeAll(named);
      }
      result.errors().forEach(error -> refusals.accept(error.line(), error.error()));
      Checkpoint.Counts after = before.plus(result, unreadable);
      if (failure != null) {
        throw new IOException(
            failure.getMessage()
                + " (the %,d rows before that were sent)".formatted(after.rows() - after.failed()),
            failure);
      }
      return after;
    }

    @Override
    public boolean hasNext() {
      for (; next instanceof Row.Bad(long line, String error); advance()) {
        unreadable++;
        refusals.accept(line, error);
      }
      return next instanceof Row.Good good
          && !needsProfile(good)
          && elapsedNanos < REQUEST_NANOS
          && sent < requestRows;
    }

    @Override
    public SubscriberWrite next() {
      elapsedNanos = System.nanoTime() - beganNanos;
      LockSupport.parkNanos((long) (++sent * 1e9 / rowsPerSecond) - elapsedNanos);
      SubscriberWrite write = ((Row.Good) requireNonNull(next)).write();
      if (write.profile() != null && unused.contains(write.profile())) {
        named.add(write.profile());
      }
      advance();
      return write;
    }

    private void advance() {
      try {
        next = rows.next();
      } catch (IOException e) {
        next = null;
        failure = e;
      }
    }
  }
}
