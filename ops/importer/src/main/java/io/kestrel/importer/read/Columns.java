package io.kestrel.importer.read;

import io.kestrel.api.ApiException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** What a table's header says that each cell is. */
final class Columns {
  private enum Column {
    IMSI("imsi"),
    ICCID("iccid"),
    MSISDN("msisdn", "phonenumber"),
    K("k", "ki", "key", "authkey", "eki"),
    OP("op"),
    OPC("opc", "authopc", "eopc"),
    AMF("amf"),
    SQN("sqn"),
    PROFILE("profile"),
    BARRED("barred"),
    STATIC_ADDRESSES("staticaddresses");

    private final String names;

    Column(String... names) {
      this.names = " " + String.join(" ", names) + " ";
    }
  }

  private static final Set<String> ENCRYPTED = Set.of("eki", "eopc");
  private static final Map<String, Boolean> TRUTHS =
      Map.of("true", true, "yes", true, "1", true, "false", false, "no", false, "0", false);

  private final Map<Column, Integer> indexes = new HashMap<>();
  private final ReadOptions options;
  private final int width;

  Columns(List<String> header, ReadOptions options, Consumer<String> notes) {
    this.options = options;
    width = header.size();
    List<String> ignored = new ArrayList<>();
    for (int i = 0; i < width; i++) {
      String name = plain(header.get(i));
      Optional<Column> column =
          Arrays.stream(Column.values())
              .filter(each -> each.names.contains(" " + name + " "))
              .findFirst();
      if (column.isPresent() && indexes.put(column.get(), i) != null) {
        throw ApiException.invalid(
            "the header has two columns for " + column.get().name().toLowerCase(Locale.ROOT));
      } else if (column.isEmpty() && (name.contains("sqn") || name.contains("sequence"))) {
        throw ApiException.invalid(
            "column " + (i + 1) + " may hold the SQN: name it 'sqn', or remove it");
      } else if (ENCRYPTED.contains(name) && options.transportKey().isEmpty()) {
        throw ApiException.invalid("column " + name + " is encrypted: give --transport-key-file");
      } else if (column.isEmpty() && !name.isEmpty()) {
        ignored.add(name);
      }
    }
    if (!indexes.containsKey(Column.IMSI)) {
      throw ApiException.invalid("the header has no imsi column");
    }
    if (indexes.containsKey(Column.SQN) && options.sqnRadix().isEmpty()) {
      throw ApiException.invalid(
          "the file has an sqn column: say how it is written, with --sqn-base decimal or --sqn-base hex");
    }
    if (!ignored.isEmpty()) {
      notes.accept("ignoring the columns " + String.join(", ", ignored));
    }
  }

  /** Whether the cells name the IMSI and something else that we know, as a title would not. */
  static boolean isHeader(List<String> cells) {
    List<String> names = cells.stream().map(Columns::plain).toList();
    return names.contains("imsi")
        && Arrays.stream(Column.values())
                .filter(column ->
                    names.stream().anyMatch(name -> column.names.contains(" " + name + " ")))
                .count()
            > 1;
  }

  Row read(long line, List<String> cells) {
    return Draft.read(
        line,
        options,
        draft -> {
          if (cells.size() <= Collections.max(indexes.values())
              || cells.stream().skip(width).anyMatch(cell -> !cell.isEmpty())) {
            throw ApiException.invalid(
                "the row has " + cells.size() + " cells, and the header " + width);
          }
          indexes.forEach((column, index) -> {
            if (!cells.get(index).isEmpty()) {
              fill(draft, column, cells.get(index));
            }
          });
        });
  }

  private void fill(Draft draft, Column column, String cell) {
    switch (column) {
      case IMSI -> draft.imsi = cell;
      case ICCID -> draft.iccid = cell;
      case MSISDN -> draft.msisdn = cell;
      case K -> draft.k = cell;
      case OP -> draft.op = cell;
      case OPC -> draft.opc = cell;
      case AMF -> draft.amf = cell;
      case SQN -> draft.sqn = Draft.sqn(cell, options.sqnRadix().orElseThrow());
      case PROFILE -> draft.profileName = cell;
      case BARRED ->
          draft.barred =
              Optional.ofNullable(TRUTHS.get(cell.toLowerCase(Locale.ROOT)))
                  .orElseThrow(() -> ApiException.invalid("barred must be true or false"));
      case STATIC_ADDRESSES -> draft.staticAddresses = addresses(cell);
    }
  }

  private static Map<String, String> addresses(String cell) {
    Map<String, String> addresses = new TreeMap<>();
    for (String pair : Text.cells(cell, Text.BLANKS)) {
      String[] parts = pair.split("=", -1);
      if (parts.length != 2 || addresses.put(parts[0], parts[1]) != null) {
        throw ApiException.invalid(
            "static_addresses must be apn=address, once for each APN, with spaces between");
      }
    }
    return addresses;
  }

  private static String plain(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "");
  }
}
