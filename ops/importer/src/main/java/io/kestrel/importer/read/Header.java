package io.kestrel.importer.read;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The line that names a table's columns, and shows which separator the file uses. */
record Header(Text.Line line, List<String> cells, char separator) {
  private static final int MAX_TITLE_LINES = 100;
  private static final Pattern NUMBER = Pattern.compile("[0-9][0-9.,eE+]*");

  /** Each way to read the line as a header. */
  static Stream<Header> readings(Text.Line line) {
    return Text.SEPARATORS.stream()
        .filter(_ -> !KeySigns.hasCardData(line.text()))
        .map(separator -> new Header(line, Text.cells(line.text(), separator), separator))
        .filter(header -> Columns.isHeader(header.cells))
        .filter(header -> !line.isComment() || header.numbersItsRows());
  }

  /**
   * Reads past the titles and the header. A title can name the IMSI and the Ki too, so the first
   * card decides: the header is the last line above it that it fits.
   *
   * @param standing the header of the rows above, if there are any
   */
  static Header find(Text text, @Nullable Header standing) throws IOException {
    List<Text.Line> lines = new ArrayList<>();
    List<Header> candidates = new ArrayList<>(Stream.ofNullable(standing).toList());
    Optional<Header> fitting = Optional.empty();
    while (fitting.isEmpty() && lines.size() < MAX_TITLE_LINES) {
      Text.Line line = text.read();
      if (line == null) {
        break;
      }
      lines.add(line);
      if (!candidates.isEmpty() && !line.isComment() && KeySigns.hasCardData(line.text())) {
        fitting = candidates.reversed().stream().filter(each -> each.fits(line)).findFirst();
        if (KeySigns.isCard(line.text())) {
          break;
        }
      }
      candidates.addAll(readings(line).toList().reversed());
    }
    if (candidates.isEmpty()) {
      throw new IOException(
          "no header was found: add a line that names the columns, such as imsi,ki,opc, or choose another --format");
    }
    Header header = fitting.orElse(candidates.getLast());
    int last = Math.max(0, lines.indexOf(header.line));
    for (Text.Line above : lines.subList(0, last + 1)) {
      if (!above.equals(header.line)) {
        text.skip(above);
      }
    }
    text.unread(lines.subList(last + 1, lines.size()));
    return header;
  }

  private boolean numbersItsRows() {
    return separator != Text.BLANKS && cells.getFirst().equals("#");
  }

  private boolean fits(Text.Line card) {
    List<String> values = Text.cells(card.text(), separator);
    int imsi = Columns.indexOfImsi(cells);
    return (separator == Text.BLANKS ? values.size() == cells.size() : values.size() > imsi)
        && NUMBER.matcher(values.get(imsi)).matches();
  }
}
