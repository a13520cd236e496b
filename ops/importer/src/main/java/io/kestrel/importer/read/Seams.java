package io.kestrel.importer.read;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds where a file with no last line break was joined to another. The second file's first line is
 * then the tail of a card, and its cards would be read by the first file's header.
 */
final class Seams {
  /** A comment's mark, or a word that grows out of the last cell's digits. */
  private static final Pattern TITLE = Pattern.compile("[#*]|(?<![^0-9])(?=[A-Za-z]{2,}[ _:])");

  private static final Pattern IMSI = Pattern.compile("(?i)imsi");
  private static final Pattern GLUED_IMSI = Pattern.compile("(?i)(?<![^0-9])imsi");

  private Seams() {}

  /** Whether a header, or a line that speaks of encryption, follows the card in this line. */
  static boolean isIn(String line) {
    String tail = KeySigns.behindCardData(line);
    Matcher title = TITLE.matcher(tail);
    return (title.find() && KeySigns.isSign(tail.substring(title.start()))) || hasHeader(tail);
  }

  private static boolean hasHeader(String tail) {
    if (!IMSI.matcher(tail).find()) {
      return false;
    }
    // A remark can name the IMSI and a key too, but it begins a cell, and has only blanks inside.
    String between = GLUED_IMSI.matcher(tail).find() ? "[,;|\\s]" : "[,;|\\t]";
    return Columns.isHeader(List.of(IMSI.matcher(tail).replaceAll(",imsi").split(between, -1)));
  }
}
