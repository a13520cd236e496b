package io.kestrel.operator.transfer;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.Existing;
import io.kestrel.api.RowStanding;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.codec.Level;
import io.kestrel.importer.read.Row;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes a file's rows through a {@link Rehearsal}: against a cluster, or else an empty one. */
final class DryRun {
  private final @Nullable AdminClient api;
  private final Notes rows;
  private final Existing existing;
  private final Consumer<SubscriberWrite> taken;
  private final BiConsumer<Long, String> refusals;
  private final Rehearsal rehearsal;
  private final long[] outcomes = new long[Rehearsal.Outcome.values().length];
  private long refused;
  private boolean metRowWithoutKeys;

  DryRun(
      @Nullable AdminClient api,
      Notes rows,
      Existing existing,
      Consumer<SubscriberWrite> taken,
      BiConsumer<Long, String> refusals) {
    this.api = api;
    this.rows = rows;
    this.existing = existing;
    this.taken = taken;
    this.refusals = refusals;
    rehearsal =
        new Rehearsal(
            existing,
            api == null ? List.of() : api.catalogue(),
            () ->
                api == null ? Level.LATEST.number() : requireNonNullElse(api.status().level(), 0));
    if (api == null) {
      rehearsal.assume(Profile.DEFAULT.ref());
    }
  }

  Checkpoint.Counts run() throws IOException {
    List<Row> batch = new ArrayList<>();
    try {
      for (Row row; (row = rows.next()) != null; ) {
        batch.add(row);
        if (batch.size() == RowStanding.MAX_ROWS) {
          play(batch);
          batch.clear();
        }
      }
    } catch (IOException e) {
      play(batch);
      throw e;
    }
    play(batch);
    return new Checkpoint.Counts(
        outcomes[Rehearsal.Outcome.ADDED.ordinal()],
        outcomes[Rehearsal.Outcome.UPDATED.ordinal()],
        outcomes[Rehearsal.Outcome.KEPT.ordinal()],
        refused);
  }

  private void play(List<Row> batch) {
    List<SubscriberWrite> writes = Row.writesOf(batch);
    Iterator<RowStanding> standings =
        (api == null ? Collections.nCopies(writes.size(), RowStanding.NEW) : api.check(writes))
            .iterator();
    for (Row row : batch) {
      switch (row) {
        case Row.Bad(long line, String error) -> refuse(line, error);
        case Row.Good good -> play(good, standings.next());
      }
    }
  }

  private void play(Row.Good row, RowStanding standing) {
    if (row.profile() != null) {
      rehearsal.define(row.profile());
    }
    RowStanding assumed = api == null ? assume(row) : standing;
    try {
      outcomes[rehearsal.play(row, assumed).ordinal()]++;
      taken.accept(row.write());
    } catch (ApiException e) {
      refuse(row.line(), e.reason());
    }
  }

  /** With no cluster to ask, what a row needs of one is taken to be there, and noted. */
  private RowStanding assume(Row.Good row) {
    SubscriberWrite write = row.write();
    for (Item.Ref item : write.plan().references()) {
      if (!rehearsal.knows(item)) {
        rehearsal.assume(item);
        rows.print(
            row.line(),
            "the cluster must have the "
                + item.kind().noun
                + " that this row is the first to name");
      }
    }
    if (write.k() != null || existing == Existing.KEEP) {
      return RowStanding.NEW;
    }
    if (!metRowWithoutKeys) {
      metRowWithoutKeys = true;
      rows.print(
          row.line(),
          "the subscriber must exist for each row with no keys, of which this is the first");
    }
    return new RowStanding(
        new SubscriberWrite(null, null, null, null, null, null, null, null, null, null, null),
        false,
        null,
        null,
        false);
  }

  private void refuse(long line, String error) {
    refused++;
    refusals.accept(line, error);
  }
}
