package io.kestrel.importer.read;

import io.kestrel.api.ApiException;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Watches for what a file says about its keys. A ciphertext looks like any key, and each vendor has
 * its own words, so whatever speaks of encryption counts unless it says that there is none.
 */
final class KeySigns {
  private static final String GIVE_KEY = "give --transport-key-file";

  private static final Pattern CAMEL_HUMP = Pattern.compile("(?<=[a-z])(?=[A-Z][a-z])");
  private static final Pattern NO_WORD = Pattern.compile("[^a-z0-9]+");
  private static final Pattern ENCRYPTION =
      Pattern.compile(
          "encr[yi]pt|crypted|c[iy]pher|^transport|transport ?(key|alg|enc)"
              + "|(key|\\bki) ?(index|idx|num|no\\b|id\\b|label|name|ref|version)"
              + "|\\b(aes ?[0-9]*|3 ?des|des ?3|tdes|triple ?des|cbc|ecb|enc|encki|kienc|eki|eopc?"
              + "|k4\\w*|kek|tk|wrapped|wrapping|kcv)\\b|(alg\\w*|method|mode) des\\b");

  /** Denials, and how srsRAN's stock comment spells out OPc. */
  private static final Pattern NO_SIGN =
      Pattern.compile("\\b(un|de|not |no |non |without )(en)?crypt\\w*|cyphered operator code");

  /** Secrets that an import drops, however they are protected. */
  private static final Pattern OTHER_SECRET =
      Pattern.compile("\\b(ota|kic|kid|kik|pin|puk|adm|scp)[0-9]*\\b");

  private static final Pattern OUR_SECRET = Pattern.compile("\\b(e?ki|k|e?opc?|keys|all)\\b");
  private static final String NONE =
      "0+|0x0+|none|no|n|false|off|null|n/a|-|(clear|plain) ?(text)?";
  private static final Pattern CLEAR_VALUE = Pattern.compile("(?i)(" + NONE + ")?");

  /** A name and a value that means none, as in {@code Transport_key: 000}. */
  private static final Pattern CLEAR_LINE =
      Pattern.compile(
          "(?i)[\\W_]*+(?!.*\\b(with|under|using|by)\\b)[\\w .-]{1,60}?[\"\\s:=,;|]{1,60}("
              + NONE
              + ")[\"\\s,;|*]*+|\\W*+transport[\\w ]{0,30}[:=][\\s,;]*+");

  private static final Pattern OTHER_ALGORITHM =
      Pattern.compile("\\b(alg|auth)\\w* (\\w+ ){0,2}(tuak|xor|comp ?128)");
  private static final Pattern CARD_DATA = Pattern.compile("\\p{XDigit}{12}");
  private static final int MAX_SETTING_CHARS = 15;

  private final boolean decrypting;
  private final Set<String> heading = new HashSet<>();
  private final Map<String, String> firstCells = new HashMap<>();
  private boolean cardsBegan;

  KeySigns(ReadOptions options) {
    decrypting = options.transportKey().isPresent();
  }

  /** Whether a column or a field with this name tells how keys are encrypted. */
  static boolean isSign(String text) {
    String words = NO_SIGN.matcher(words(text)).replaceAll("");
    return ENCRYPTION.matcher(words).find()
        && (!OTHER_SECRET.matcher(words).find() || OUR_SECRET.matcher(words).find());
  }

  /** Whether the text, as in {@code Algo: TUAK}, says that the cards do not run Milenage. */
  static boolean namesOtherAlgorithm(String text) {
    String words = words(text);
    return OTHER_ALGORITHM.matcher(words).find() && !words.matches(".*\\bmil(enage)?\\b.*");
  }

  /** Whether the line has an IMSI or a key, as a row does even when it is damaged. */
  static boolean hasCardData(String line) {
    return CARD_DATA.matcher(line).find();
  }

  /** Takes a line of a title or a vendor's header. */
  void onHeading(long number, String line) throws IOException {
    if (namesOtherAlgorithm(line)) {
      throw new IOException(
          "line " + number + " names an algorithm other than Milenage, the only one supported");
    }
    onComment(number, line);
  }

  void onComment(long number, String line) throws IOException {
    if (!isSign(line)) {
      return;
    }
    if (!decrypting && !CLEAR_LINE.matcher(line).matches()) {
      throw new IOException(
          "line %d speaks of encrypted keys: %s, or remove the line if you know that they are in the clear"
              .formatted(number, GIVE_KEY));
    }
    if (!cardsBegan) {
      heading.add(words(line));
    } else if (decrypting && !heading.contains(words(line))) {
      throw new IOException(
          "line %d speaks of other encryption than the top of the file: import each batch by itself"
              .formatted(number));
    }
  }

  /** Takes each row. One that is refused may be the heading of a file that was joined on. */
  Row onRow(Row row, String line) throws IOException {
    if (row instanceof Row.Good) {
      cardsBegan = true;
    } else if (!hasCardData(line)) {
      onHeading(row.line(), line);
    }
    return row;
  }

  /** Takes a row's value in a column that {@link #isSign}, such as a key index. */
  void onCell(String column, String cell) {
    if (!decrypting && !CLEAR_VALUE.matcher(cell).matches()) {
      throw ApiException.invalid(column + " says that the keys are encrypted: " + GIVE_KEY);
    }
    if (decrypting
        && cell.length() <= MAX_SETTING_CHARS
        && !firstCells.computeIfAbsent(column, _ -> cell).equals(cell)) {
      throw ApiException.invalid(
          column
              + " differs from the first row's: import the rows of each transport key by themselves");
    }
  }

  private static String words(String text) {
    String apart = CAMEL_HUMP.matcher(text).replaceAll(" ").toLowerCase(Locale.ROOT);
    return NO_WORD.matcher(apart).replaceAll(" ").strip();
  }
}
