package io.kestrel.operator.transfer;

import io.kestrel.importer.read.Row;
import io.kestrel.importer.read.RowReader;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes rows on, and tells the operator of what each loses or gains on the way in. Rows in a row
 * that have one note are named as a range, since a whole file may have it.
 */
final class Notes implements RowReader, AutoCloseable {
  private static final class Run {
    final long firstLine;
    long lastLine;
    long rows;

    Run(long firstLine) {
      this.firstLine = firstLine;
    }
  }

  private final RowReader rows;
  private final boolean singly;
  private final BiConsumer<Long, String> atLine;

  /** The notes of the last row. */
  private final Map<String, Run> runs = new LinkedHashMap<>();

  private int file;

  Notes(RowReader rows, boolean singly, BiConsumer<Long, String> atLine) {
    this.rows = rows;
    this.singly = singly;
    this.atLine = atLine;
  }

  @Override
  public @Nullable Row next() throws IOException {
    Row row = rows.next();
    List<String> notes = row instanceof Row.Good good ? good.notes() : List.of();
    boolean runsGoOn = !singly && row != null && InputFiles.fileOf(row.line()) == file;
    endRunsBut(runsGoOn ? notes : List.of());
    if (row != null) {
      file = InputFiles.fileOf(row.line());
      notes.forEach(note -> add(row.line(), note));
    }
    return row;
  }

  /** A note that stands for no range. */
  void print(long line, String note) {
    atLine.accept(line, "note: " + note);
  }

  private void add(long line, String note) {
    Run run = runs.computeIfAbsent(note, _ -> new Run(line));
    run.lastLine = line;
    if (++run.rows == 1) {
      print(line, note);
    }
  }

  @Override
  public void close() {
    endRunsBut(List.of());
  }

  private void endRunsBut(List<String> notes) {
    runs.forEach((note, run) -> {
      if (run.rows > 1 && !notes.contains(note)) {
        atLine.accept(
            run.lastLine,
            "note for all %,d rows from line %d to here: %s"
                .formatted(run.rows, InputFiles.lineOf(run.firstLine), note));
      }
    });
    runs.keySet().retainAll(notes);
  }
}
