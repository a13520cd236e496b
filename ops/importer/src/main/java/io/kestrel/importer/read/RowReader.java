package io.kestrel.importer.read;

import io.kestrel.api.ApiException;
import io.kestrel.importer.Format;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reads a file in constant memory. What spoils the whole file is thrown; a bad row is returned. */
public interface RowReader {
  /** The next row, or null at the end. */
  @Nullable Row next() throws IOException;

  /**
   * Reads up to the first row.
   *
   * @param notes told by line of what is left out, such as columns that mean nothing here
   */
  static RowReader open(
      Format format, InputStream in, ReadOptions options, BiConsumer<Long, String> notes)
      throws IOException {
    if (options.sqnRadix().isPresent() && (format == Format.SRSRAN || format == Format.OPEN5GS)) {
      throw ApiException.invalid(
          "this format has its own base for SQNs, so --sqn-base does not apply");
    }
    if (options.transportKey().isPresent() && options.knownCard().isEmpty()) {
      throw ApiException.invalid(
          "encrypted keys need --known-card: a wrong cipher or IV passes the key's check value, and yields plausible SIM keys");
    }
    var bytes = new WithoutCtrlZ(in);
    var signs = new KeySigns(options);
    var text = new Text(bytes, signs, notes);
    RowReader rows =
        switch (format) {
          case CSV -> new TableReader(text, Header.find(text), signs, options, notes);
          case VENDOR -> new VendorReader(text, signs, options, notes);
          case SRSRAN -> new SrsranReader(text, signs, options);
          case OPEN5GS -> new Open5gsReader(bytes, signs, options);
        };
    return options.knownCard().isEmpty() ? rows : new ProvenReader(rows, options.knownCard().get());
  }
}
