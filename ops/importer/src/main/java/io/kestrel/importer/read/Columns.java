package io.kestrel.importer.read;

import static java.util.stream.Collectors.toSet;

import io.kestrel.api.ApiException;
import io.kestrel.api.Json;
import io.kestrel.api.JsonAttributes;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Syntax;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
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

  private final Map<Attribute, Integer> attributeColumns = new EnumMap<>(Attribute.class);

  /** The columns that tell of each row's encryption. */
  private final List<Integer> signColumns = new ArrayList<>();

  private final Map<Integer, KeyUse> useColumns = new TreeMap<>();
  private final List<Integer> remarkColumns = new ArrayList<>();
  private final KeySigns signs;
  private final ReadOptions options;
  private final int width;
  private final int leastCells;
  private final boolean namesEncryptedKeys;

  Columns(Header named, KeySigns signs, ReadOptions options, BiConsumer<Long, String> notes) {
    List<String> header = named.cells();
    this.signs = signs;
    this.options = options;
    width = header.size();
    List<Integer> others = new ArrayList<>();
    for (int i = 0; i < width; i++) {
      String name = plain(header.get(i));
      Optional<Column> column = columnOf(name);
      Optional<Attribute> attribute = attributeOf(name);
      if (attribute.isPresent() && column.isEmpty()) {
        if (attributeColumns.put(attribute.get(), i) != null) {
          throw ApiException.invalid("the header has two columns for " + attribute.get().field);
        }
      } else if (column.isPresent() && indexes.put(column.get(), i) != null) {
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
        signColumns.add(i);
      } else if (column.isEmpty()) {
        others.add(i);
      }
    }
    sortOthers(header, others);
    List<String> ignored =
        others.stream()
            .map(i -> Json.printable(plain(header.get(i))))
            .filter(name -> !name.isEmpty())
            .toList();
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
            : Stream.concat(indexes.values().stream(), attributeColumns.values().stream())
                    .reduce(0, Math::max)
                + 1;
    namesEncryptedKeys =
        indexes.containsKey(Column.K)
            && ENCRYPTED.matcher(plain(header.get(indexes.get(Column.K)))).matches();
  }

  /** Sorts the columns that are not stored into those that say how keys are used, and the rest. */
  private void sortOthers(List<String> header, List<Integer> others) {
    String operatorKey = indexes.containsKey(Column.OPC) ? "opc" : "op";
    for (int i : others) {
      KeyUse.of(header.get(i), operatorKey)
          .ifPresentOrElse(use -> useColumns.put(i, use), () -> remarkColumns.add(i));
    }
    List<Integer> algorithms =
        others.stream()
            .filter(i -> useColumns.containsKey(i) && useColumns.get(i).isAlgorithm())
            .toList();
    List<Integer> forGsm = algorithms.stream().filter(i -> KeyUse.isForGsm(header.get(i))).toList();
    if (forGsm.size() < algorithms.size()) {
      forGsm.forEach(useColumns::remove);
    }
  }

  boolean namesEncryptedKeys() {
    return namesEncryptedKeys;
  }

  /** Whether the last column takes a number of any length. */
  boolean endsInNumber() {
    return Stream.of(Column.MSISDN, Column.SQN)
        .anyMatch(column -> indexes.getOrDefault(column, -1) == width - 1);
  }

  /** Not if they are one cell, or enough for a card and a header that has run into it. */
  boolean couldBeOneCard(List<String> cells) {
    return cells.size() > 1 && cells.size() <= width + leastCells - 2;
  }

  /** The cells that are dropped, and so may hold any text. */
  List<String> remarksOf(List<String> cells) {
    return remarkColumns.stream().filter(i -> i < cells.size()).map(cells::get).toList();
  }

  static int indexOfImsi(List<String> header) {
    return header.stream().map(Columns::plain).toList().indexOf("imsi");
  }

  /** Whether the cells name the IMSI and something else that we know, as a title would not. */
  static boolean isHeader(List<String> cells) {
    Set<Column> named = namedBy(cells);
    return named.contains(Column.IMSI)
        && (named.size() > 1
            || cells.stream().anyMatch(cell -> attributeOf(plain(cell)).isPresent()));
  }

  /** Whether a header ends the cells. Other text may have run into its first name. */
  static boolean endsInHeader(List<String> cells) {
    Set<Column> behind = EnumSet.noneOf(Column.class);
    for (String cell : cells.reversed()) {
      Set<Column> named = EnumSet.copyOf(behind);
      columnOf(lastName(cell)).ifPresent(named::add);
      if (named.contains(Column.IMSI) && named.size() > 1) {
        return true;
      }
      columnOf(plain(cell)).ifPresent(behind::add);
    }
    return false;
  }

  /** Whether the last cells have the header's stored columns, each in its place and by its name. */
  static boolean endsAs(List<String> cells, List<String> header) {
    List<String> names = plain(header).stream().map(Columns::lastName).toList();
    List<String> all = plain(cells).stream().map(Columns::lastName).toList();
    return all.subList(Math.max(0, all.size() - names.size()), all.size()).equals(names);
  }

  /** Whether the words name the IMSI and two keys, and the header has not those in that order. */
  static boolean ordersKeysOtherwise(String words, List<String> header) {
    List<Column> named =
        Arrays.stream(words.split("[^a-z]+", -1))
            .flatMap(word -> columnOf(word).stream())
            .filter(EnumSet.of(Column.IMSI, Column.K, Column.OP, Column.OPC)::contains)
            .distinct()
            .toList();
    Stream<Column> standing = plain(header).stream().flatMap(name -> columnOf(name).stream());
    return named.contains(Column.IMSI)
        && named.size() > 2
        && !standing.filter(named::contains).toList().equals(named);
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

  private static Set<Column> namedBy(List<String> cells) {
    return cells.stream().flatMap(cell -> columnOf(plain(cell)).stream()).collect(toSet());
  }

  private static Optional<Attribute> attributeOf(String name) {
    return Attribute.Scope.SUBSCRIBER.attributes().stream()
        .filter(each -> plain(each.field).equals(name))
        .findFirst();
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
          attributeColumns.forEach(
              (attribute, index) -> readAttribute(draft, attribute, cells.get(index)));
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
    signColumns.forEach(index -> signs.onCell(nameOf(index), cellAt(cells, index)));
    useColumns.forEach((index, use) -> signs.onUse(nameOf(index), use, cellAt(cells, index)));
    remarkColumns.forEach(index -> KeyUse.checkRemark(nameOf(index), cellAt(cells, index)));
  }

  private static String cellAt(List<String> cells, int index) {
    return index < cells.size() ? cells.get(index) : "";
  }

  private static String nameOf(int index) {
    return "column " + (index + 1);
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

  /** As with the other columns, an empty cell leaves what is stored. */
  private static void readAttribute(Draft draft, Attribute attribute, String cell) {
    if (cell.isEmpty()) {
      return;
    }
    draft.attributes.put(attribute.field, JsonAttributes.ofText(attribute, cell));
    if (attribute.syntax.shape() == Syntax.Shape.FLAG_OR_TEXT
        && TRUTHS.containsKey(cell.toLowerCase(Locale.ROOT))
        && !Syntax.isFlag(cell)) {
      draft.note(
          "in the column %s, yes, no, 1 and 0 are names: to allow or forbid it, write true or false"
              .formatted(attribute.field));
    }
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

  static List<String> plain(List<String> names) {
    return names.stream().map(Columns::plain).toList().reversed().stream()
        .dropWhile(String::isEmpty)
        .toList()
        .reversed();
  }

  private static String plain(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "");
  }
}
