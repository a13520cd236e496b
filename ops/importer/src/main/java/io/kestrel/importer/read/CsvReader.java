package io.kestrel.importer.read;

import io.kestrel.api.ApiException;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A table under a header. The header shows which separator the file uses. */
final class CsvReader implements RowReader {
  private static final int MAX_TITLE_LINES = 100;

  private record Header(List<String> cells, char separator) {}

  private final Text text;
  private final KeySigns signs;
  private final Function<List<String>, Columns> columnsOf;
  private Header header;
  private Columns columns;

  CsvReader(Text text, KeySigns signs, ReadOptions options, Consumer<String> notes)
      throws IOException {
    this.text = text;
    this.signs = signs;
    columnsOf = cells -> new Columns(cells, signs, options, notes);
    header = findHeader(text, signs);
    columns = columnsOf.apply(header.cells);
  }

  @Override
  public @Nullable Row next() throws IOException {
    for (String record; (record = text.nextRecord(header.separator)) != null; ) {
      List<String> cells = Text.cells(record, header.separator);
      Row row = columns.read(text.line(), cells);
      if (row instanceof Row.Good || !Columns.isHeader(cells)) {
        return signs.onRow(row, record);
      }
      // Files that were joined end to end have a header each, and its order may differ.
      if (!cells.equals(header.cells)) {
        header = new Header(cells, header.separator);
        try {
          columns = columnsOf.apply(cells);
        } catch (ApiException e) {
          throw new IOException("line " + text.line() + ": " + e.reason(), e);
        }
      }
    }
    return null;
  }

  private static Header findHeader(Text text, KeySigns signs) throws IOException {
    for (String line; (line = text.nextLine()) != null && text.line() <= MAX_TITLE_LINES; ) {
      for (char separator : Text.SEPARATORS) {
        List<String> cells = Text.cells(line, separator);
        if (Columns.isHeader(cells)) {
          return new Header(cells, separator);
        }
      }
      signs.onHeading(text.line(), line);
    }
    throw new IOException(
        "no header was found: add a line that names the columns, such as imsi,ki,opc, or choose another --format");
  }
}
