package io.kestrel.importer.read;

import io.kestrel.api.ApiException;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A table under a header. Files that were joined end to end have a header each. */
final class CsvReader implements RowReader {
  private record Card(Text.Line line, boolean sound) {}

  private final Text text;
  private final KeySigns signs;
  private final ReadOptions options;
  private final BiConsumer<Long, String> notes;
  private Header header;
  private Columns columns;
  private @Nullable Card lastCard;

  CsvReader(Text text, KeySigns signs, ReadOptions options, BiConsumer<Long, String> notes)
      throws IOException {
    this.text = text;
    this.signs = signs;
    this.options = options;
    this.notes = notes;
    header = Header.find(text, null);
    columns = columnsOf(header);
  }

  @Override
  public @Nullable Row next() throws IOException {
    for (Text.Line line; (line = text.read()) != null; ) {
      Row row = line.isComment() ? readMarked(line) : read(line);
      boolean sound = row instanceof Row.Good;
      if (!sound && Header.readings(line).findAny().isPresent()) {
        heedLastCardsTail();
        text.unread(List.of(line));
        change(Header.find(text, header));
      } else if (Seams.hidesHeader(line.text(), header, sound)) {
        throw new IOException(
            "line %d runs into the top of another file: put a line break before that"
                .formatted(line.number()));
      } else if (row != null) {
        if (sound || KeySigns.isCard(line.text())) {
          lastCard = new Card(line, sound);
        }
        return signs.onRow(row, line.text());
      } else if (isOtherHeaderInAComment(line)) {
        throw new IOException(
            "line %d names other columns, but is a comment: remove its mark, or the line"
                .formatted(line.number()));
      } else {
        text.skip(line);
      }
    }
    return null;
  }

  /** A second header shows that files were joined, so its title may be on the card above it. */
  private void heedLastCardsTail() throws IOException {
    if (lastCard != null) {
      List<String> cells = Text.cells(lastCard.line.text(), header.separator());
      signs.onHeading(lastCard.line.number(), columns.tailOf(cells, lastCard.sound));
      lastCard = null;
    }
  }

  private boolean isOtherHeaderInAComment(Text.Line line) {
    List<String> cells = Text.cells(line.text().replaceFirst("\\s*#+\\s*", ""), header.separator());
    return cells.size() == header.cells().size()
        && Columns.isHeader(cells)
        && !cells.equals(header.cells());
  }

  private Row read(Text.Line line) throws IOException {
    List<String> cells = text.record(line, header.separator());
    return cells.isEmpty()
        ? new Row.Bad(line.number(), "the row has a quotation mark without its partner")
        : columns.read(line.number(), cells);
  }

  /**
   * A spreadsheet writes {@code #N/A} or an order's {@code #1042} as it writes any cell. Null for a
   * remark, and for a card that is sound only without the mark.
   */
  private @Nullable Row readMarked(Text.Line line) {
    List<String> cells = Text.cells(line.text(), header.separator());
    if (cells.size() == 1 || !KeySigns.hasCardData(line.text())) {
      return null;
    }
    Row marked = columns.read(line.number(), cells);
    if (marked instanceof Row.Good) {
      return new Row.Bad(
          line.number(),
          "the row begins with #, as a comment does: remove the mark, or the line if the card is not wanted");
    }
    List<String> bare = Text.cells(line.text().replaceFirst("#+", ""), header.separator());
    boolean fillsTheTable = cells.size() == header.cells().size();
    return fillsTheTable && columns.read(line.number(), bare) instanceof Row.Bad ? marked : null;
  }

  private void change(Header next) throws IOException {
    if (next.equals(header)) {
      return;
    }
    long line = next.line().number();
    Columns above = columns;
    try {
      if (!next.cells().equals(header.cells()) || next.separator() != header.separator()) {
        columns = columnsOf(next);
      }
    } catch (ApiException e) {
      throw new IOException("line " + line + ": " + e.reason(), e);
    }
    if (options.transportKey().isPresent() && !columns.isEncryptedAs(above)) {
      throw new IOException(
          "line "
              + line
              + " begins a batch that may be encrypted otherwise, or not at all: import each batch by itself");
    }
    header = next;
  }

  private Columns columnsOf(Header named) {
    return new Columns(named, signs, options, notes);
  }
}
