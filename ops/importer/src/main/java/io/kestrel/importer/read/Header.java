package io.kestrel.importer.read;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The line that names a table's columns, and shows which separator the file uses.
 *
 * @param ofVendor whether it is a {@code var_Out}, which heads one batch and has * for comments
 * @param hasNumberAbove whether the file begins with a digit, which could lengthen a number
 */
record Header(
    Text.Line line, List<String> cells, char separator, boolean ofVendor, boolean hasNumberAbove) {
  private static final int MAX_TITLE_LINES = 100;
  private static final Pattern NAME =
      Pattern.compile("(?i)(?!(and|or|of|for|from|to|in|by|with)$)\\p{L}[\\w-]*");
  private static final Pattern NUMBER = Pattern.compile("[0-9][0-9.,eE+]*");

  /** Prose would have a blank behind the mark. */
  private static final Pattern LISTED_IMSI = Pattern.compile("(?i)imsi([,;|\\t])\\S");

  /** Each way to read the line as a header. */
  private static Stream<Header> readings(Text.Line line, boolean hasNumberAbove) {
    return Text.SEPARATORS.stream()
        .filter(_ -> !line.hasCardData())
        .map(separator ->
            new Header(line, Text.cells(line.text(), separator), separator, false, hasNumberAbove))
        .filter(header -> Columns.isHeader(header.cells))
        .filter(header -> !line.isComment() || header.numbersItsRows());
  }

  /**
   * Reads past the titles and the header. A title can name the IMSI and the Ki too, so the first
   * card decides: the header is the last line above it that it fits.
   */
  static Header find(Text text) throws IOException {
    List<Text.Line> lines = new ArrayList<>();
    List<Header> candidates = new ArrayList<>();
    Optional<Header> fitting = Optional.empty();
    while (fitting.isEmpty() && lines.size() < MAX_TITLE_LINES) {
      Text.Line line = text.read();
      if (line == null) {
        break;
      }
      lines.add(line);
      if (!candidates.isEmpty() && !line.isComment() && line.hasCardData()) {
        fitting = candidates.reversed().stream().filter(each -> each.fits(line)).findFirst();
        if (line.isCard()) {
          break;
        }
      }
      boolean hasNumberAbove = Character.isDigit(lines.getFirst().text().strip().charAt(0));
      candidates.addAll(readings(line, hasNumberAbove).toList().reversed());
    }
    if (candidates.isEmpty()) {
      throw new IOException(
          "no header was found: add a line that names the columns, such as imsi,ki,opc, or choose another --format");
    }
    Header header = fitting.orElse(candidates.getLast());
    int last = lines.indexOf(header.line);
    for (Text.Line above : lines.subList(0, last)) {
      text.skip(above);
    }
    text.unread(lines.subList(last + 1, lines.size()));
    return header;
  }

  boolean isRepeatedBy(Text.Line other) {
    return !ofVendor
        && other.mentionsImsi()
        && hasTabs(other.text()) == hasTabs(line.text())
        && Columns.plain(Text.cells(other.text(), separator)).equals(Columns.plain(cells));
  }

  boolean takesForComment(Text.Line other) {
    return other.isComment() || (ofVendor && other.text().stripLeading().startsWith("*"));
  }

  /** Whether a comment is a header too, or ends in one, and gives the cells another meaning. */
  boolean isContradictedBy(String comment) {
    if (Columns.ordersKeysOtherwise(KeySigns.words(comment), cells)
        || namesEachCellOtherwise(comment)) {
      return true;
    }
    String bare = comment.replace("\"", "");
    List<String> parts = Text.cells(bare, separator);
    if (separator != Text.BLANKS) {
      Matcher list = LISTED_IMSI.matcher(comment);
      return endsInOtherHeader(parts)
          || (list.find() && !Columns.endsAs(Text.cells(bare, list.group(1).charAt(0)), cells));
    }
    // Any sentence has blanks, but a header has a word for each cell. Between tabs, one may be
    // empty.
    return endsInOtherHeader(parts.subList(Math.max(0, parts.size() - cells.size()), parts.size()))
        || endsInOtherHeader(List.of(comment.split("/", -1)))
        || Columns.endsInHeader(List.of(comment.split("\t", -1)));
  }

  /** The names need not be known: there is a word for each cell, and the IMSI's is in its place. */
  private boolean namesEachCellOtherwise(String comment) {
    List<String> words = List.of(comment.replaceFirst("^[\\s#*]+", "").strip().split("\\s+", -1));
    return words.size() == cells.size()
        && words.stream().allMatch(NAME.asMatchPredicate())
        && Columns.indexOfImsi(words) == Columns.indexOfImsi(cells)
        && !Columns.endsAs(words, cells);
  }

  private boolean endsInOtherHeader(List<String> parts) {
    return Columns.endsInHeader(parts) && !Columns.endsAs(parts, cells);
  }

  private static boolean hasTabs(String text) {
    return text.indexOf('\t') >= 0;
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
