package io.kestrel.operator.transfer;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.ClusterStatus;
import io.kestrel.api.Rewritten;
import io.kestrel.api.SubscriberPage;
import io.kestrel.api.SubscriberView;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.api.WithheldImsis;
import io.kestrel.backup.LastRows;
import io.kestrel.codec.Level;
import io.kestrel.config.setup.PrivateFile;
import io.kestrel.importer.Format;
import io.kestrel.importer.write.RowWriter;
import io.kestrel.operator.TerminalProgress;
import io.kestrel.protocol.Digits;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's subscribers as lines of CSV without keys, as they were when the reading ended. Those
 * that change meanwhile are read again, so all wait in a file until it is known which rows count.
 */
final class ClusterRows {
  private static final int PAGES_AT_ONCE = 16;

  /** The agent renders a page in one piece, during which attaches compete for its processor. */
  private static final int PAGE_ROWS = 1000;

  interface Sink {
    void accept(String line) throws IOException;
  }

  private record Place(int partition, @Nullable String cursor) {}

  private final AdminClient api;
  private final boolean local;
  private final PrivateFile spool;
  private final Writer text;
  private final RowWriter rows;
  private final LastRows lastRows = new LastRows();
  private final Set<String> withheld = new TreeSet<>();

  ClusterRows(AdminClient api, boolean local, PrivateFile spool) throws IOException {
    this.api = api;
    this.local = local;
    this.spool = spool;
    text = new OutputStreamWriter(spool.out(), StandardCharsets.UTF_8);
    rows = new RowWriter(Format.CSV, text, List.of(), 0, Optional.empty());
  }

  /**
   * Returns the IMSIs that are withheld, and so left out. The {@code mended} rows replace those
   * that the listing has given.
   */
  Set<String> copy(ClusterStatus status, Supplier<List<SubscriberView>> mended, Sink sink)
      throws IOException {
    Optional<String> cursor = cursorOfNow(status);
    try (var progress = TerminalProgress.ofSteps("Export", status.subscribers())) {
      list(status.owners().size(), progress);
    }
    for (SubscriberView each : mended.get()) {
      add(each.imsi(), withoutKeys(each), true);
    }
    if (cursor.isPresent()) {
      readAgain(cursor.get());
    }
    for (String imsi : withheld) {
      add(imsi, null, true);
    }
    text.flush();
    LongPredicate counts = lastRows.filter();
    try (BufferedReader lines = Files.newBufferedReader(spool.draft())) {
      lines.readLine(); // The header.
      for (String line; (line = lines.readLine()) != null; ) {
        int comma = line.indexOf(',');
        if (counts.test(Digits.pack(line.substring(0, comma))) && comma + 1 < line.length()) {
          sink.accept(line);
        }
      }
    }
    return withheld;
  }

  /** No swap runs before level 7, or at a site that is alone. */
  private Optional<String> cursorOfNow(ClusterStatus status) {
    if (requireNonNullElse(status.level(), 0) < Level.V7.number()) {
      return Optional.empty();
    }
    try {
      return Optional.of(api.call("GET", Rewritten.PATH, null, Rewritten.class).cursor());
    } catch (ApiException e) {
      if (local && e.status() == ApiException.UNAVAILABLE) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Each page waits a wide-area round trip, so several partitions are read at once. */
  private void list(int partitions, TerminalProgress progress) throws IOException {
    List<Place> due = IntStream.range(0, partitions).mapToObj(at -> new Place(at, null)).toList();
    while (!due.isEmpty()) {
      List<Place> unfinished = new ArrayList<>();
      Iterator<SubscriberPage> pages =
          due.stream()
              .gather(
                  Gatherers.mapConcurrent(
                      PAGES_AT_ONCE,
                      at -> api.listPartition(at.partition, local, at.cursor, PAGE_ROWS)))
              .iterator();
      for (Place at : due) {
        SubscriberPage page = pages.next();
        for (SubscriberView each : page.subscribers()) {
          add(each.imsi(), withoutKeys(each), false);
        }
        withheld.addAll(WithheldImsis.in(page.withheld()));
        progress.step(page.subscribers().size());
        if (page.next() != null) {
          unfinished.add(new Place(at.partition, page.next()));
        }
      }
      due = unfinished;
    }
  }

  private void readAgain(String since) throws IOException {
    String cursor = since;
    for (boolean whole = false; !whole; ) {
      Rewritten round =
          api.call("GET", Rewritten.PATH + "?cursor=" + cursor, null, Rewritten.class);
      for (SubscriberView each : round.subscribers()) {
        add(each.imsi(), withoutKeys(each), true);
      }
      for (String imsi : round.deleted()) {
        add(imsi, null, true);
      }
      withheld.clear(); // A round gives those that have been resumed.
      withheld.addAll(WithheldImsis.in(round.withheld()));
      cursor = round.cursor();
      whole = round.whole();
    }
  }

  private void add(String imsi, @Nullable SubscriberWrite row, boolean again) throws IOException {
    lastRows.add(Digits.pack(imsi), again);
    if (row == null) {
      text.write(imsi + ",\n"); // A deleted subscriber has no further cell.
    } else {
      rows.write(row);
    }
  }

  private static SubscriberWrite withoutKeys(SubscriberView view) {
    return new SubscriberWrite(
            view.imsi(),
            requireNonNullElse(view.msisdn(), ""),
            null,
            null,
            null,
            view.amf(),
            view.sqn(),
            view.profile(),
            view.barred(),
            view.staticAddresses(),
            null)
        .with(view.attributes());
  }
}
