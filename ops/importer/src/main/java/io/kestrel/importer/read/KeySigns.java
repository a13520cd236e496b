package io.kestrel.importer.read;

import io.kestrel.api.ApiException;
import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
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
          "(en|de)cr[yi]pt|crypted|c[iy]pher|^transport( [0-9]+)?$|transport ?(key|alg|enc)"
              + "|(key|\\bki) ?(index|idx|num|no\\b|id\\b|label|name|ref|version)"
              + "|\\b(aes ?[0-9]*|3 ?des|des ?3|tdes|triple ?des|cbc|ecb|enc|encki|kienc|eki|eopc?"
              + "|k4\\w*|kek|tk|wrapped|wrapping|kcv)\\b|(alg\\w*|method|mode) des\\b");

  private static final String DENIAL = "\\b(un|not |no |non |without )(en)?crypt\\w*";

  /** Denials, and how srsRAN's stock comment spells out OPc. */
  private static final Pattern NO_SIGN = Pattern.compile(DENIAL + "|cyphered operator code");

  private static final Pattern SAYS_CLEAR = Pattern.compile(DENIAL + "|\\b(clear|plain)(text)?\\b");

  /** Secrets that an import drops, however they are protected. */
  private static final Pattern OTHER_SECRET =
      Pattern.compile("\\b(ota|kic|kid|kik|pin|puk|adm|scp)[0-9]*\\b( (transport )?keys?\\b)?");

  /** Words that tell how those are protected. Any other may name our keys as well. */
  private static final Pattern HOW =
      Pattern.compile(
          "\\b(transport|alg\\w*|enc(r[yi]pt\\w*)?|c[iy]pher\\w*|wrapp\\w*|index|idx|num|number|no|id|label"
              + "|name|ref|version|method|mode|kcv|aes[0-9]*|3?des3?|tdes|cbc|ecb|yes|true"
              + "|is|are|and|the|with|by|under|[0-9]\\p{XDigit}*)\\b");

  /** What the name of a setting is made of. Any other word may say that the keys are encrypted. */
  private static final String SETTING =
      "((transport|keys?|ki|opc|k4|kek|tk|kcv|alg(o|orithm)?|enc(r[yi]pt(ed|ion)?)?|c[iy]pher(ed|ing)?"
          + "|wrapp(ed|ing)|protect(ed|ion)|index|idx|num(ber)?|s?no|id|label|name|ref(erence)?"
          + "|version|method|mode|type|check|value|data|file|output|use[ds]?|set|applicable|is|are)"
          + "[ _.-]{0,3}){1,6}";

  private static final String NONE =
      "0+|0x0+|none|no|n|false|off|disabled|null|n/?a|-|(clear|plain)[ _-]?(text)?"
          + "|(no[nt]?|un|without)[ _-]?"
          + SETTING;
  private static final Pattern CLEAR_VALUE = Pattern.compile("(?i)(" + NONE + ")?");

  /** A setting and a value that means none, as in {@code Transport_key: 000}. */
  private static final Pattern CLEAR_LINE =
      Pattern.compile(
          "(?i)[\\W_]*+"
              + SETTING
              + "[\"\\s:=,;|]{1,60}("
              + NONE
              + ")[\"\\s,;|*]*+|\\W*+transport[\\w ]{0,30}[:=][\\s,;]*+");

  private static final Pattern OTHER_ALGORITHM =
      Pattern.compile("\\b(alg|auth).*\\b(tuak|xor|comp ?128)");
  private static final Pattern FOR_GSM_ALONE =
      Pattern.compile("(?!.*\\b([345]g|lte|umts|usim)\\b).*\\b(2g|gsm)\\b.*");

  /** In free text such as a customer's name, a sign counts only as a setting, or beside these. */
  private static final Pattern OF_KEYS =
      Pattern.compile("(?i)(?<![g-z])key|\\b(ki|opc?)\\b|crypted");

  private static final Pattern NUMBERED =
      Pattern.compile("([^:=]{1,60})[:=]\\s*((0x)?\\p{XDigit}+)\\W*");
  private static final int MAX_SETTING_CHARS = 15;

  private final boolean decrypting;
  private final Map<String, String> firstCells = new HashMap<>();
  private boolean cardsBegan;

  KeySigns(ReadOptions options) {
    decrypting = options.transportKey().isPresent();
  }

  /** Whether a column or a field with this name tells how keys are encrypted. */
  static boolean isSign(String text) {
    String words = NO_SIGN.matcher(words(text)).replaceAll("");
    String rest = OTHER_SECRET.matcher(words).replaceAll("");
    return ENCRYPTION.matcher(words).find()
        && (rest.equals(words) || !HOW.matcher(rest).replaceAll("").isBlank());
  }

  /** Whether the text, as in {@code Algo: TUAK}, says that the cards do not run Milenage. */
  private static boolean namesOtherAlgorithm(String text) {
    // srsRAN's stock comment lists the choices.
    String words = words(text).replaceAll("valid algorithms.*|not milenage", "");
    return OTHER_ALGORITHM.matcher(words).find()
        && !FOR_GSM_ALONE.matcher(words).matches()
        && !words.matches(".*\\bmil(enage)?\\b.*");
  }

  static boolean isOfOtherSecret(String words) {
    return OTHER_SECRET.matcher(words).find();
  }

  /** Takes a comment, or a line of a title or a vendor's header. */
  void onHeading(long number, String line) throws IOException {
    if (namesOtherAlgorithm(line)) {
      throw new IOException(
          "line " + number + " names an algorithm other than Milenage, the only one supported");
    }
    if (!isSign(line) && numbersOtherUse(line)) {
      throw new IOException(
          "line %d gives a number that is not known to mean the usual Milenage: remove the line if it does"
              .formatted(number));
    }
    if (!isSign(line) && !(decrypting && SAYS_CLEAR.matcher(words(line)).find())) {
      return;
    }
    if (!decrypting && !CLEAR_LINE.matcher(line).matches()) {
      throw new IOException(
          "line %d speaks of encrypted keys: %s, or remove the line if you know that they are in the clear"
              .formatted(number, GIVE_KEY));
    }
    if (decrypting && cardsBegan) {
      throw new IOException(
          "line %d speaks of other encryption than the top of the file: import each batch by itself"
              .formatted(number));
    }
  }

  /** Takes a card's free text, which may also be the title of a file that was joined on. */
  void onRemark(long number, String text) throws IOException {
    int value = Math.max(text.indexOf(':'), text.indexOf('='));
    boolean isSetting =
        value > 0
            && (isSign(text.substring(0, value).replaceFirst("^[0-9]+", ""))
                || namesOtherAlgorithm(text));
    if (!decrypting && (isSetting || OF_KEYS.matcher(text).find())) {
      onHeading(number, text.replaceFirst("^[0-9]+", ""));
    }
  }

  void onCard() {
    cardsBegan = true;
  }

  /** Takes a row's value in a column that says how keys are used. An algorithm may be a cipher. */
  void onUse(String column, KeyUse use, String cell) {
    if (use.isAlgorithm() && !use.allows(cell) && isSign("algorithm " + cell)) {
      onCell(column, cell);
    } else {
      use.check(column, cell);
    }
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

  /** As in {@code Auth_Algo: 7} or {@code R1: 32}. */
  private static boolean numbersOtherUse(String line) {
    Matcher setting = NUMBERED.matcher(line);
    return setting.matches()
        && !KeyUse.isForGsm(setting.group(1))
        && KeyUse.ofParameter(setting.group(1))
            .filter(use -> !use.allows(setting.group(2)))
            .isPresent();
  }

  static String words(String text) {
    String apart = CAMEL_HUMP.matcher(text).replaceAll(" ").toLowerCase(Locale.ROOT);
    return NO_WORD.matcher(apart).replaceAll(" ").strip();
  }
}
