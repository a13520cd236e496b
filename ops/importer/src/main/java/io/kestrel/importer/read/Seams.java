package io.kestrel.importer.read;

import java.util.List;
import java.util.regex.Pattern;

/**
 * A file with no last line break may have been joined to another. The second file's first line is
 * then the tail of the first one's last.
 */
final class Seams {
  private static final Pattern IMSI = Pattern.compile("(?i)imsi");
  private static final Pattern GLUED_IMSI = Pattern.compile("(?i)(?<=\\p{Alnum})imsi");

  private Seams() {}

  /** Whether a line that is no header ends in one. */
  static boolean hidesHeader(String line, boolean isSoundCard) {
    if (!IMSI.matcher(line).find()) {
      return false;
    }
    boolean glued = GLUED_IMSI.matcher(line).find();
    if (!glued && !KeySigns.isCard(line)) {
      return false;
    }
    // A sound card's remark can name the IMSI and a key too, with blanks between.
    String between = glued || !isSoundCard ? "[,;|\\s]" : "[,;|\\t]";
    return Columns.isHeader(List.of(IMSI.matcher(line).replaceAll(",imsi").split(between, -1)));
  }
}
