package io.kestrel.operator.transfer;

import io.kestrel.importer.read.Row;
import io.kestrel.importer.read.RowReader;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes rows on, and tells the operator of what they lose or gain on the way in. */
final class Notes implements RowReader, AutoCloseable {
  private final RowReader rows;
  private final long linesOfEach;
  private final BiConsumer<Long, String> atLine;
  private final Consumer<String> summary;
  private final Map<String, Long> counts = new LinkedHashMap<>();

  /** A note is printed for its first {@code linesOfEach} rows, and counted for the rest. */
  Notes(
      RowReader rows, long linesOfEach, BiConsumer<Long, String> atLine, Consumer<String> summary) {
    this.rows = rows;
    this.linesOfEach = linesOfEach;
    this.atLine = atLine;
    this.summary = summary;
  }

  @Override
  public @Nullable Row next() throws IOException {
    Row row = rows.next();
    if (row instanceof Row.Good good) {
      good.notes().forEach(note -> add(good.line(), note));
    }
    return row;
  }

  void add(long line, String note) {
    if (counts.merge(note, 1L, Long::sum) <= linesOfEach) {
      atLine.accept(line, "note: " + note);
    }
  }

  @Override
  public void close() {
    counts.forEach((note, count) -> {
      if (count > linesOfEach) {
        summary.accept("note for %,d rows, which --show names: %s".formatted(count, note));
      }
    });
  }
}
