package io.kestrel.importer.read;

import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rows below a header, which is a CSV file's or a vendor's {@code var_Out}. */
final class TableReader implements RowReader {
  private static final Pattern VAR_OUT = Pattern.compile("(?i)var[^a-z]?out\\W*[:=]");

  private final Text text;
  private final Header header;
  private final KeySigns signs;
  private final Columns columns;
  private final Doubt doubt;
  private final boolean mayRepeatHeader;

  /** The last card, if its remarks read like a header, and the number of its cells. */
  private Text.@Nullable Line remarked;

  private int remarkedCells;

  TableReader(
      Text text,
      Header header,
      KeySigns signs,
      ReadOptions options,
      BiConsumer<Long, String> notes) {
    this.text = text;
    this.header = header;
    this.signs = signs;
    columns = new Columns(header, signs, options, notes);
    doubt = new Doubt(signs);
    // Below a header that does not call its keys encrypted, they may be in the clear this time.
    mayRepeatHeader = options.transportKey().isEmpty() || columns.namesEncryptedKeys();
  }

  @Override
  public @Nullable Row next() throws IOException {
    for (Text.Line line; (line = text.read()) != null; ) {
      if (header.isRepeatedBy(line)) {
        onHeader(line);
      } else if (!header.takesForComment(line)) {
        return read(line);
      } else {
        Row marked = readMarked(line);
        if (marked != null) {
          return doubt.onRow(line, marked, true);
        }
        text.skip(line);
        if (header.isContradictedBy(line.text())) {
          doubt.raise(line);
        }
      }
    }
    return null;
  }

  private void onHeader(Text.Line line) {
    if (mayRepeatHeader) {
      doubt.onHeader();
    } else {
      doubt.raise(line);
    }
  }

  private Row read(Text.Line first) throws IOException {
    List<String> cells = text.record(first, header.separator());
    if (cells.isEmpty()) {
      var open = new Row.Bad(first.number(), "the row has a quotation mark without its partner");
      return doubt.onRow(first, open, true);
    }
    // A quoted cell can have further lines.
    var line = new Text.Line(first.number(), String.join(",", cells));
    // A header that has run into a card is narrower than that line, and so are its cards.
    if (remarked != null && cells.size() < remarkedCells) {
      doubt.raise(remarked);
    }
    Row row = columns.read(line.number(), cells);
    remarked = null;
    if (row instanceof Row.Good) {
      for (String remark : columns.remarksOf(cells)) {
        signs.onRemark(line.number(), remark);
      }
      remarked = line.mentionsImsi() && Columns.endsInHeader(cells) ? line : null;
      remarkedCells = cells.size();
      if (header.hasNumberAbove() && columns.endsInNumber() && headerFollows()) {
        // The next file's title may have lengthened this card's number.
        throw Doubt.stopAt(line.number());
      }
    }
    doubt.onRow(line, row, columns.couldBeOneCard(cells));
    // A vendor's header fits into one cell.
    if (line.mentionsImsi()
        && (VAR_OUT.matcher(line.text()).find() || endsInContradiction(cells.getLast()))) {
      doubt.raise(line);
    }
    return row;
  }

  /** A comment that has run into a card counts as it would on a line of its own. */
  private boolean endsInContradiction(String lastCell) {
    int mark = lastCell.lastIndexOf('#');
    return mark >= 0 && header.isContradictedBy(lastCell.substring(mark));
  }

  private boolean headerFollows() throws IOException {
    Text.Line next = text.peek();
    return next != null && header.isRepeatedBy(next);
  }

  /**
   * A spreadsheet writes {@code #N/A} or an order's {@code #1042} as it writes any cell. Null for a
   * remark, and for a card that is sound only without the mark.
   */
  private @Nullable Row readMarked(Text.Line line) {
    List<String> cells = Text.cells(line.text(), header.separator());
    if (!line.isComment() || cells.size() <= 1 || !line.hasCardData()) {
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
}
