package io.kestrel.importer.read;

import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A SIM vendor's output file: {@code name: value} lines, then {@code var_Out}, then the cards. */
final class VendorReader implements RowReader {
  private final Text text;
  private final Columns columns;
  private final @Nullable String quantity;
  private long rows;

  VendorReader(Text text, ReadOptions options, Consumer<String> notes) throws IOException {
    this.text = text;
    Map<String, String> header = new HashMap<>();
    while (!header.containsKey("varout")) {
      String line = text.nextLine();
      if (line == null || text.line() > 1000) {
        throw new IOException("no var_Out line was found, so this is not a vendor's output file");
      }
      String[] pair = line.split(":", 2);
      if (pair.length == 2) {
        header.put(pair[0].toLowerCase(Locale.ROOT).replaceAll("[^a-z]", ""), pair[1].strip());
      }
    }
    String keyIndex = header.get("transportkey");
    if (keyIndex != null && keyIndex.matches("0*") == options.transportKey().isPresent()) {
      throw new IOException(
          options.transportKey().isPresent()
              ? "the header says that the keys are in the clear: leave out --transport-key-file"
              : "the header says that the keys are encrypted: give --transport-key-file");
    }
    quantity = header.get("quantity");
    columns = new Columns(Text.cells(header.get("varout"), '/'), options, notes);
  }

  @Override
  public @Nullable Row next() throws IOException {
    for (String line; (line = text.nextLine()) != null; ) {
      if (!line.stripLeading().startsWith("*")) {
        rows++;
        return columns.read(text.line(), Text.cells(line, Text.BLANKS));
      }
    }
    if (quantity != null && !quantity.matches("0*" + rows)) {
      throw new IOException(
          "the file has "
              + rows
              + " cards, which is not the Quantity in its header: it may be cut short");
    }
    return null;
  }
}
