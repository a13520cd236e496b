package io.kestrel.importer.read;

import java.util.regex.Pattern;

/**
 * A file with no last line break may have been joined to another. The second file's first line is
 * then the tail of the first one's last.
 */
final class Seams {
  private static final Pattern IMSI = Pattern.compile("(?i)imsi");
  private static final Pattern GLUED_IMSI = Pattern.compile("(?i)[^\\s#_,;|\"]imsi");

  private Seams() {}

  /** Whether a line that is neither a sound card nor a header ends in another header. */
  static boolean hidesHeader(String line, Header standing) {
    boolean joined =
        KeySigns.isCard(line)
            ? Text.cells(line, standing.separator()).size() > standing.cells().size()
            : GLUED_IMSI.matcher(line).find();
    String apart = IMSI.matcher(line).replaceAll(standing.separator() + "imsi");
    return joined
        && !line.endsWith(standing.line().text())
        && Columns.isHeader(Text.cells(apart, standing.separator()));
  }
}
