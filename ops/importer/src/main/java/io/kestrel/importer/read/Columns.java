package io.kestrel.importer.read;

import static java.util.stream.Collectors.toSet;

import io.kestrel.api.ApiException;
import io.kestrel.api.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a table's header says that each cell is. */
final class Columns {
  private enum Column {
    IMSI("imsi"),
    ICCID("iccid"),
    MSISDN("msisdn", "phonenumber"),
    K("k", "ki", "key", "authkey", "eki", "kienc", "encki", "kiencrypted", "encryptedki"),
    OP("op", "eop"),
    OPC("opc", "authopc", "eopc", "opcenc", "encopc", "opcencrypted", "encryptedopc"),
    AMF("amf"),
    SQN("sqn"),
    PROFILE("profile"),
    BARRED("barred"),
    STATIC_ADDRESSES("staticaddresses");

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> names;

    Column(String... names) {
      this.names = List.of(names);
    }
  }

  private static final Pattern ENCRYPTED = Pattern.compile("e(ki|opc?)|.*enc.*");
  private static final Pattern NUMBER_LIST = Pattern.compile("\\s*[,;|/]\\s*");
  private static final int MIN_LISTED_DIGITS = 7;
  private static final Map<String, Boolean> TRUTHS =
      Map.of("true", true, "yes", true, "1", true, "false", false, "no", false, "0", false);

  private final Map<Column, Integer> indexes = new HashMap<>();

  /** The names of the columns that tell of each row's encryption or algorithm, by index. */
  private final Map<Integer, String> signColumns = new TreeMap<>();

  private final Map<Integer, String> algorithmColumns = new TreeMap<>();
  private final KeySigns signs;
  private final ReadOptions options;
  private final int width;
  private final int leastCells;
  private final boolean namesEncryptedKeys;
  private final List<String> operatorKeyNames;

  Columns(Header named, KeySigns signs, ReadOptions options, BiConsumer<Long, String> notes) {
    List<String> header = named.cells();
    this.signs = signs;
    this.options = options;
    width = header.size();
    List<String> ignored = new ArrayList<>();
    for (int i = 0; i < width; i++) {
      String name = plain(header.get(i));
      Optional<Column> column = columnOf(name);
      if (column.isPresent() && indexes.put(column.get(), i) != null) {
        throw ApiException.invalid(
            "the header has two columns for " + column.get().name().toLowerCase(Locale.ROOT));
      } else if (column.isEmpty() && (name.contains("sqn") || name.contains("sequence"))) {
        throw ApiException.invalid(
            "column " + (i + 1) + " may hold the SQN: name it 'sqn', or remove it");
      } else if (column.isPresent()
          && ENCRYPTED.matcher(name).matches()
          && options.transportKey().isEmpty()) {
        throw ApiException.invalid("column " + name + " is encrypted: give --transport-key-file");
      } else if (column.isEmpty() && KeySigns.isSign(header.get(i)) && !name.contains("kcv")) {
        signColumns.put(i, "column " + (i + 1));
      } else if (column.isEmpty() && (name.contains("alg") || name.startsWith("auth"))) {
        algorithmColumns.put(i, "column " + (i + 1));
        ignored.add(Json.printable(name));
      } else if (column.isEmpty() && !name.isEmpty()) {
        ignored.add(Json.printable(name));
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
      notes.accept(named.line().number(), "ignoring the columns " + String.join(", ", ignored));
    }
    // Between blanks an empty cell leaves no trace, and every later one moves to the left.
    leastCells =
        named.separator() == Text.BLANKS
            ? (int) header.reversed().stream().dropWhile(String::isEmpty).count()
            : Collections.max(indexes.values()) + 1;
    namesEncryptedKeys =
        indexes.containsKey(Column.K)
            && ENCRYPTED.matcher(plain(header.get(indexes.get(Column.K)))).matches();
    operatorKeyNames =
        Stream.of(Column.OP, Column.OPC)
            .flatMap(column -> Stream.ofNullable(indexes.get(column)))
            .map(index -> plain(header.get(index)))
            .toList();
  }

  /** Whether a card that has proved how those columns are encrypted has proved it for these. */
  boolean isEncryptedAs(Columns proven) {
    return namesEncryptedKeys && operatorKeyNames.equals(proven.operatorKeyNames);
  }

  /** What may be another file's title: the row's last cell without its digits, and any beyond. */
  String tailOf(List<String> cells, boolean sound) {
    int last = Math.min(width, cells.size()) - 1;
    boolean judged = signColumns.containsKey(last) || algorithmColumns.containsKey(last);
    return last < 0 || (judged && sound)
        ? ""
        : String.join(" ", cells.subList(last, cells.size())).replaceFirst("^[0-9]+", "");
  }

  static int indexOfImsi(List<String> header) {
    return header.stream().map(Columns::plain).toList().indexOf("imsi");
  }

  /** Whether the cells name the IMSI and something else that we know, as a title would not. */
  static boolean isHeader(List<String> cells) {
    Set<Column> named = namedBy(cells);
    return named.contains(Column.IMSI) && named.size() > 1;
  }

  /**
   * Where the shortest header that ends the cells begins, or -1. Other text may have run into its
   * first name.
   */
  static int lastHeader(List<String> cells) {
    Set<Column> behind = EnumSet.noneOf(Column.class);
    for (int i = cells.size() - 1; i >= 0; i--) {
      Set<Column> named = EnumSet.copyOf(behind);
      columnOf(lastName(cells.get(i))).ifPresent(named::add);
      if (named.contains(Column.IMSI) && named.size() > 1) {
        return i;
      }
      columnOf(plain(cells.get(i))).ifPresent(behind::add);
    }
    return -1;
  }

  /** Whether the last cells repeat the header. Other text may have run into its first name. */
  static boolean endsIn(List<String> cells, List<String> header) {
    List<String> names = plain(header);
    List<String> all = plain(cells);
    List<String> tail = all.subList(Math.max(0, all.size() - names.size()), all.size());
    return tail.size() == names.size()
        && tail.getFirst().endsWith(names.getFirst())
        && lastName(tail.getFirst()).equals(lastName(names.getFirst()))
        && tail.subList(1, tail.size()).equals(names.subList(1, names.size()));
  }

  /** Whether the first cell ends in the name of a column that is stored, and that no cell names. */
  static boolean hidesName(List<String> cells) {
    return columnOf(lastName(cells.getFirst()))
        .filter(column -> column != Column.ICCID && !namedBy(cells).contains(column))
        .isPresent();
  }

  /** The longest name of a column that the cell ends in, or an empty one. */
  private static String lastName(String cell) {
    String text = plain(cell);
    return Arrays.stream(Column.values())
        .flatMap(column -> column.names.stream())
        .filter(text::endsWith)
        .max(Comparator.comparingInt(String::length))
        .orElse("");
  }

  static int countNames(List<String> cells) {
    return namedBy(cells).size();
  }

  private static Set<Column> namedBy(List<String> cells) {
    return cells.stream().flatMap(cell -> columnOf(plain(cell)).stream()).collect(toSet());
  }

  private static Optional<Column> columnOf(String name) {
    return Arrays.stream(Column.values()).filter(each -> each.names.contains(name)).findFirst();
  }

  Row read(long line, List<String> cells) {
    return Draft.read(
        line,
        options,
        draft -> {
          if (cells.size() < leastCells
              || cells.stream().skip(width).anyMatch(cell -> !cell.isEmpty())) {
            throw ApiException.invalid(
                "the row has " + cells.size() + " cells, and the header " + width);
          }
          checkKindOfKeys(cells);
          indexes.forEach((column, index) -> {
            if (!cells.get(index).isEmpty()) {
              fill(draft, column, cells.get(index));
            } else if (options.update()
                && (column == Column.MSISDN || column == Column.STATIC_ADDRESSES)) {
              draft.note(
                  "the cell for %s is empty, so what is stored stays: remove that with 'hss subscriber set'"
                      .formatted(column.name().toLowerCase(Locale.ROOT)));
            }
          });
        });
  }

  private void checkKindOfKeys(List<String> cells) {
    signColumns.forEach(
        (index, name) -> signs.onCell(name, index < cells.size() ? cells.get(index) : ""));
    algorithmColumns.forEach((index, name) -> {
      String cell = index < cells.size() ? cells.get(index) : "";
      if (KeySigns.namesOtherAlgorithm("algorithm " + cell)) {
        throw ApiException.invalid(
            name + " names an algorithm other than Milenage, the only one supported");
      }
      if (KeySigns.isSign("algorithm " + cell)) {
        signs.onCell(name, cell);
      }
    });
  }

  private void fill(Draft draft, Column column, String cell) {
    switch (column) {
      case IMSI -> draft.imsi = cell;
      case ICCID -> draft.iccid = cell;
      case MSISDN -> draft.setNumbers(numbers(cell));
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
      case STATIC_ADDRESSES -> readAddresses(draft, cell);
    }
  }

  /** Short parts, as in 447,700,900,123, are no list but one badly written number. */
  private static List<String> numbers(String cell) {
    if (cell.length() <= 2 * MIN_LISTED_DIGITS) {
      return List.of(cell);
    }
    List<String> parts = List.of(NUMBER_LIST.split(cell, -1));
    return parts.stream().allMatch(part -> part.length() >= MIN_LISTED_DIGITS)
        ? parts
        : List.of(cell);
  }

  private static void readAddresses(Draft draft, String cell) {
    for (String pair : Text.cells(cell, Text.BLANKS)) {
      String[] parts = pair.split("=", -1);
      if (parts.length != 2) {
        throw ApiException.invalid("static_addresses must be apn=address, with spaces between");
      }
      draft.addAddress(parts[0], parts[1]);
    }
  }

  private static List<String> plain(List<String> names) {
    return names.stream().map(Columns::plain).toList().reversed().stream()
        .dropWhile(String::isEmpty)
        .toList()
        .reversed();
  }

  private static String plain(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "");
  }
}
