package io.kestrel.importer.read;

import java.io.IOException;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A SIM vendor's output file: {@code name: value} lines, then {@code var_Out}, then the cards. */
final class VendorReader implements RowReader {
  private static final int MAX_HEADING_LINES = 1000;
  private static final Pattern THOUSANDS = Pattern.compile("[,.' ](?=[0-9]{3}\\b)");

  private final TableReader cards;
  private final @Nullable String quantity;
  private long rows;

  VendorReader(Text text, KeySigns signs, ReadOptions options, BiConsumer<Long, String> notes)
      throws IOException {
    Text.Line line;
    String stated = null;
    while ((line = text.readUncommented()) != null
        && line.number() <= MAX_HEADING_LINES
        && !isVarOut(line)) {
      signs.onHeading(line.number(), line.text());
      if (nameOf(line).equals("quantity") && !valueOf(line).isEmpty()) {
        stated = THOUSANDS.matcher(valueOf(line)).replaceAll("");
      }
    }
    if (line == null || !isVarOut(line)) {
      throw new IOException("no var_Out line was found, so this is not a vendor's output file");
    }
    quantity = stated;
    var header = new Header(line, Text.cells(valueOf(line), '/'), Text.BLANKS, true, false);
    cards = new TableReader(text, header, signs, options, notes);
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
