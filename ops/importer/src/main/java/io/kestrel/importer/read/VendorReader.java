package io.kestrel.importer.read;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A SIM vendor's output file: {@code name: value} lines, then {@code var_Out}, then the cards. */
final class VendorReader implements RowReader {
  private static final int MAX_HEADING_LINES = 1000;
  private static final Pattern THOUSANDS = Pattern.compile("[,.' ](?=[0-9]{3}\\b)");

  private final Text text;
  private final KeySigns signs;
  private final Columns columns;
  private final Seams seams;
  private final @Nullable String quantity;
  private long rows;

  VendorReader(Text text, KeySigns signs, ReadOptions options, BiConsumer<Long, String> notes)
      throws IOException {
    this.text = text;
    this.signs = signs;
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
    var header = new Header(line, Text.cells(valueOf(line), '/'), Text.BLANKS);
    columns = new Columns(header, signs, options, notes);
    seams = new Seams(header, options);
  }

  @Override
  public @Nullable Row next() throws IOException {
    for (Text.Line line; (line = text.read()) != null; ) {
      if (isVarOut(line)) {
        throw new IOException(
            "line " + line.number() + " begins a second batch: import each batch by itself");
      }
      List<String> cells = Text.cells(line.text(), Text.BLANKS);
      if (line.isComment() || line.text().stripLeading().startsWith("*")) {
        text.skip(line);
        if (rows > 0) { // Above the first card it is this file's own legend.
          seams.onLine(line, cells, false);
        }
        continue;
      }
      Row row = columns.read(line.number(), cells);
      seams.onLine(line, cells, row instanceof Row.Good);
      rows++;
      return signs.onRow(row, line.text());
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
