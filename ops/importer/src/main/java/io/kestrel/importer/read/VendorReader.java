package io.kestrel.importer.read;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A SIM vendor's output file: {@code name: value} lines, then {@code var_Out}, then the cards. */
final class VendorReader implements RowReader {
  private static final int MAX_HEADING_LINES = 1000;
  private static final Pattern THOUSANDS = Pattern.compile("[,.' ](?=[0-9]{3}\\b)");
  private static final Pattern OUTER_SLASHES = Pattern.compile("^/|/$");
  private static final Pattern SETTING = Pattern.compile("\\s*[A-Za-z][A-Za-z_ -]*\\d?\\s*[:=]");

  private final TableReader cards;
  private @Nullable String quantity;
  private long rows;

  VendorReader(Text text, KeySigns signs, ReadOptions options, BiConsumer<Long, String> notes)
      throws IOException {
    Text.Line line;
    while ((line = text.readUncommented()) != null
        && line.number() <= MAX_HEADING_LINES
        && !isVarOut(line)) {
      readSetting(line, signs);
    }
    if (line == null || !isVarOut(line)) {
      throw new IOException("no var_Out line was found, so this is not a vendor's output file");
    }
    List<String> variables = Text.cells(OUTER_SLASHES.matcher(valueOf(line)).replaceAll(""), '/');
    var header = new Header(line, variables, Text.BLANKS, true, false);
    readSettingsBelow(header, text, signs);
    cards = new TableReader(text, header, signs, options, notes);
  }

  /** The heading goes on to the first card. Its comments are left for the table to judge. */
  private void readSettingsBelow(Header header, Text text, KeySigns signs) throws IOException {
    List<Text.Line> left = new ArrayList<>();
    for (Text.Line line; left.size() < MAX_HEADING_LINES && (line = text.read()) != null; ) {
      if (SETTING.matcher(line.text()).lookingAt()
          && !line.isCard()
          && !isVarOut(line)
          && !header.isContradictedBy(line.text())) {
        readSetting(line, signs);
      } else {
        left.add(line);
        if (!header.takesForComment(line)) {
          break;
        }
      }
    }
    text.unread(left);
  }

  private void readSetting(Text.Line line, KeySigns signs) throws IOException {
    signs.onHeading(line.number(), line.text());
    if (nameOf(line).equals("quantity") && !valueOf(line).isEmpty()) {
      quantity = THOUSANDS.matcher(valueOf(line)).replaceAll("");
    }
  }

  @Override
  public @Nullable Row next() throws IOException {
    Row row = cards.next();
    if (row != null) {
      rows++;
      return row;
    }
    if (quantity != null && !quantity.matches("0*" + rows)) {
      throw new IOException(
          "the file has "
              + rows
              + " cards, which is not the Quantity in its header: it may be cut short");
    }
    return null;
  }

  private static boolean isVarOut(Text.Line line) {
    return nameOf(line).equals("varout") && !valueOf(line).isEmpty();
  }

  private static String nameOf(Text.Line line) {
    return line.text().split("[:=]", 2)[0].toLowerCase(Locale.ROOT).replaceAll("[^a-z]", "");
  }

  private static String valueOf(Text.Line line) {
    return line.text().replaceFirst("[^:=]*[:=]?", "").strip();
  }
}
