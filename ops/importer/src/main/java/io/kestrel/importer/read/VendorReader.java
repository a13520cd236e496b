package io.kestrel.importer.read;

import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A SIM vendor's output file: {@code name: value} lines, then {@code var_Out}, then the cards. */
final class VendorReader implements RowReader {
  private static final String VAR_OUT = "varout";

  private final Text text;
  private final KeySigns signs;
  private final Columns columns;
  private final @Nullable String quantity;
  private long rows;

  VendorReader(Text text, KeySigns signs, ReadOptions options, Consumer<String> notes)
      throws IOException {
    this.text = text;
    this.signs = signs;
    Map<String, String> header = new HashMap<>();
    while (!header.containsKey(VAR_OUT)) {
      String line = text.nextLine();
      if (line == null || text.line() > 1000) {
        throw new IOException("no var_Out line was found, so this is not a vendor's output file");
      }
      String[] pair = line.split("[:=]", 2);
      if (!nameOf(line).equals(VAR_OUT)) {
        signs.onHeading(text.line(), line);
      }
      if (pair.length == 2) {
        header.put(nameOf(line), pair[1].strip());
      }
    }
    quantity = header.get("quantity");
    columns = new Columns(Text.cells(header.get(VAR_OUT), '/'), signs, options, notes);
  }

  @Override
  public @Nullable Row next() throws IOException {
    for (String line; (line = text.nextLine()) != null; ) {
      if (line.stripLeading().startsWith("*")) {
        signs.onHeading(text.line(), line);
        continue;
      }
      Row row = columns.read(text.line(), Text.cells(line, Text.BLANKS));
      if (row instanceof Row.Bad && nameOf(line).equals(VAR_OUT)) {
        throw new IOException(
            "line " + text.line() + " begins a second batch: import each batch by itself");
      }
      rows++;
      return signs.onRow(row, line);
    }
    if (quantity != null && !quantity.matches("0*" + rows)) {
      throw new IOException(
          "the file has "
              + rows
              + " cards, which is not the Quantity in its header: it may be cut short");
    }
    return null;
  }

  private static String nameOf(String line) {
    return line.split("[:=]", 2)[0].toLowerCase(Locale.ROOT).replaceAll("[^a-z]", "");
  }
}
