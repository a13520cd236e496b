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
  private Seams seams;
  private @Nullable Card lastCard;

  CsvReader(Text text, KeySigns signs, ReadOptions options, BiConsumer<Long, String> notes)
      throws IOException {
    this.text = text;
    this.signs = signs;
    this.options = options;
    this.notes = notes;
    header = Header.find(text, null);
    columns = columnsOf(header);
    seams = new Seams(header, options);
  }

  @Override
  public @Nullable Row next() throws IOException {
    for (Text.Line line; (line = text.read()) != null; ) {
      List<String> cells =
          line.isComment()
              ? Text.cells(line.text(), header.separator())
              : text.record(line, header.separator());
      Row row = line.isComment() ? readMarked(line, cells) : read(line, cells);
      boolean sound = row instanceof Row.Good;
      if (!sound && Header.readings(line).findAny().isPresent()) {
        heedLastCardsTail();
        text.unread(List.of(line));
        Header next = Header.find(text, header);
        if (next.equals(header)) {
          seams.onLine(line, cells, false);
        } else {
          change(next);
        }
        continue;
      }
      seams.onLine(line, cells, sound);
      if (row != null) {
        if (sound || KeySigns.isCard(line.text())) {
          lastCard = new Card(line, sound);
        }
        return signs.onRow(row, line.text());
      }
      text.skip(line);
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

  private Row read(Text.Line line, List<String> cells) {
    return cells.isEmpty()
        ? new Row.Bad(line.number(), "the row has a quotation mark without its partner")
        : columns.read(line.number(), cells);
  }

  /**
   * A spreadsheet writes {@code #N/A} or an order's {@code #1042} as it writes any cell. Null for a
   * remark, and for a card that is sound only without the mark.
   */
  private @Nullable Row readMarked(Text.Line line, List<String> cells) {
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
    seams.onHeader(next);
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
    seams = new Seams(next, options);
  }

  private Columns columnsOf(Header named) {
    return new Columns(named, signs, options, notes);
  }
}
