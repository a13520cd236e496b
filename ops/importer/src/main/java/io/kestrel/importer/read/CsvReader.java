package io.kestrel.importer.read;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A table under a header. The header shows which separator the file uses. */
final class CsvReader implements RowReader {
  private static final int MAX_TITLE_LINES = 100;

  private record Header(List<String> cells, char separator) {}

  private final Text text;
  private final Header header;
  private final Columns columns;

  CsvReader(Text text, ReadOptions options, Consumer<String> notes) throws IOException {
    this.text = text;
    header = findHeader(text);
    columns = new Columns(header.cells, options, notes);
  }

  @Override
  public @Nullable Row next() throws IOException {
    for (String record; (record = text.nextRecord(header.separator)) != null; ) {
      List<String> cells = Text.cells(record, header.separator);
      // Files that were joined end to end repeat their header.
      if (!cells.equals(header.cells)) {
        return columns.read(text.line(), cells);
      }
    }
    return null;
  }

  private static Header findHeader(Text text) throws IOException {
    for (String line; (line = text.nextLine()) != null && text.line() <= MAX_TITLE_LINES; ) {
      for (char separator : Text.SEPARATORS) {
        List<String> cells = Text.cells(line, separator);
        if (Columns.isHeader(cells)) {
          return new Header(cells, separator);
        }
      }
    }
    throw new IOException(
        "no header was found: add a line that names the columns, such as imsi,ki,opc, or choose another --format");
  }
}
