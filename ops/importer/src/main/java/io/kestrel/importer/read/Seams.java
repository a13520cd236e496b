package io.kestrel.importer.read;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file with no last line break may have been joined to another. The second file's first line is
 * then the tail of the first one's last.
 */
final class Seams {
  private static final Pattern IMSI = Pattern.compile("(?i)imsi");
  private static final Pattern GLUED_IMSI = Pattern.compile("(?i)[^\\s#_,;|]imsi");

  /** A name that ends a cell. A key's is too short to be told from a word, unless digits lead. */
  private static final Pattern LAST_NAME =
      Pattern.compile("(?i)(imsi|(?<=[0-9][a-f\"]{0,32})(ki|opc?))\\W*$");

  private Seams() {}

  /** Whether a line that is no header ends in another header. */
  static boolean hidesHeader(String line, Header standing, boolean sound) {
    if (!IMSI.matcher(line).find()) {
      return false;
    }
    String unquoted = line.replace("\"", "");
    List<String> quoted = Text.cells(line, standing.separator());
    List<String> cells = quoted.isEmpty() ? Text.cells(unquoted, standing.separator()) : quoted;
    List<String> names = cells.stream().map(Seams::unglued).toList();
    boolean card = KeySigns.isCard(line);
    if (sound || (card && cells.size() <= standing.cells().size())) {
      // Cells that the table has room for may be remarks, so it takes more of them.
      return Columns.namesImsiAndBothKeys(names);
    }
    return Columns.isHeader(names)
        && (card
            || (GLUED_IMSI.matcher(unquoted).find() && !line.endsWith(standing.line().text())));
  }

  private static String unglued(String cell) {
    Matcher name = LAST_NAME.matcher(cell);
    return name.find() ? name.group(1) : cell;
  }
}
