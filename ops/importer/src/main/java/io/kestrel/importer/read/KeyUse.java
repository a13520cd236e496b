package io.kestrel.importer.read;

import io.kestrel.api.ApiException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A column or a field that we do not store, but that says how a card uses its keys. We serve only
 * Milenage with the constants of TS 35.206 4.1, so any value that is not known to mean that is
 * refused.
 */
record KeyUse(Pattern names, Pattern usual, String complaint) {
  private static final String OTHER_ALGORITHM =
      "does not name Milenage, the only algorithm supported: if that is what it stands for, write 'milenage'";
  private static final String OTHER_CONSTANT =
      "is not Milenage's usual constant, the only one supported";
  private static final String BESIDE_MILENAGE =
      "([^a-z0-9]|aes|128|aka|usim|lte|umts|gsm|[2-5]g|3gpp|standard|default|comp ?128\\W?v?[1-3]){0,12}";
  private static final String MILENAGE =
      BESIDE_MILENAGE + "mil(enage)?" + BESIDE_MILENAGE + "|(5g|eps|eap)?.?aka('|.?prime)?";

  private static final KeyUse ALGORITHM =
      new KeyUse(".*(alg|\\bauth(?!or)|\\b(a3 ?a8|aka)\\b).*", MILENAGE, OTHER_ALGORITHM);

  /** OsmoHLR numbers its algorithms. */
  private static final KeyUse OSMOCOM = new KeyUse("algo id 3g", "5|" + MILENAGE, OTHER_ALGORITHM);

  /** The first whose names match counts. */
  private static final List<KeyUse> ALL =
      List.of(
          OSMOCOM,
          ALGORITHM,
          constant("r1", "64|(0x)?40"),
          constant("r2", "(0x)?0+"),
          constant("r3", "32|(0x)?20"),
          constant("r4", "64|(0x)?40"),
          constant("r5", "96|(0x)?60"),
          constant("c1", "(0x)?0+"),
          constant("c2", "(0x)?0*1"),
          constant("c3", "(0x)?0*2"),
          constant("c4", "(0x)?0*4"),
          constant("c5", "(0x)?0*8"),
          new KeyUse("((is|use) )?milenage", "1|y(es)?|true|" + MILENAGE, OTHER_ALGORITHM),
          new KeyUse(
              ".*\\b(milenage|tuak|keccak|xor|topc?)\\b(?! up).*", "0|no?|false", OTHER_ALGORITHM),
          new KeyUse("ind ?(bit|len|size).*", "5", "is not 5, the only length of IND supported"),
          new KeyUse("(key|ki?) ?(len(gth)?|size|bits)", "16|32|128", "is not 128 bits"));

  /** Dropped, it would leave the card with the OP of --op-file. */
  private static final KeyUse OPERATOR_KEY =
      new KeyUse(
          ".*\\b(opc?|operator)(hex|value|key)?\\b.*",
          "(?!(0x)?\\p{XDigit}{32}).*",
          "may hold OP or OPc: name it 'op' or 'opc', or remove it");

  private static final Pattern OP_KIND =
      Pattern.compile("(is |use )?opc? ?(opc )?(type|kind|flag|mode)|(is|use) ?opc?");
  private static final Pattern FOR_GSM = Pattern.compile(".*(2g|gsm|a3 ?a8).*");
  private static final Pattern OTHER_NAME =
      Pattern.compile("(?i)tuak|xor([ _-]?[23]g)?|comp ?128.*");

  private KeyUse(String names, String usual, String complaint) {
    this(Pattern.compile(names), Pattern.compile("(?i)|" + usual), complaint);
  }

  private static KeyUse constant(String name, String usual) {
    return new KeyUse("(milenage )?" + name + "( value| hex)?", usual, OTHER_CONSTANT);
  }

  /**
   * What a column or field of this name says, if anything.
   *
   * @param operatorKey "op" or "opc", whichever the file calls its key
   */
  static Optional<KeyUse> of(String name, String operatorKey) {
    String words = KeySigns.words(name);
    if (OP_KIND.matcher(words).matches()) {
      return Optional.of(
          new KeyUse(
              words,
              operatorKey,
              "does not say '%s', as the key's column does: give OP and OPc a column each"
                  .formatted(operatorKey)));
    }
    return ofParameter(name)
        .or(() -> Optional.of(OPERATOR_KEY).filter(use -> use.names.matcher(words).matches()));
  }

  /** The same for the algorithm and its parameters alone. */
  static Optional<KeyUse> ofParameter(String name) {
    String words = KeySigns.words(name);
    return KeySigns.isOfOtherSecret(words)
        ? Optional.empty()
        : ALL.stream().filter(use -> use.names.matcher(words).matches()).findFirst();
  }

  /** Whether the name is that of a card's algorithm for 2G, where it may have another. */
  static boolean isForGsm(String name) {
    return FOR_GSM.matcher(KeySigns.words(name)).matches();
  }

  /** Whatever its column is called, a cell may be the name of another algorithm. */
  static void checkRemark(String place, String value) {
    if (OTHER_NAME.matcher(value).matches()) {
      throw ApiException.invalid(place + " " + OTHER_ALGORITHM);
    }
  }

  boolean isAlgorithm() {
    return equals(ALGORITHM) || equals(OSMOCOM);
  }

  boolean allows(String value) {
    return usual.matcher(value).matches();
  }

  void check(String place, String value) {
    if (!allows(value)) {
      throw ApiException.invalid(place + " " + complaint);
    }
  }
}
