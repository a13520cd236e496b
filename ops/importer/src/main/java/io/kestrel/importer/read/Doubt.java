package io.kestrel.importer.read;

import java.io.IOException;

/**
 * Keeps cards from being read by the wrong header.
 *
 * <p>Below the header, a line is a card, the same header again, a comment, or empty. Any other may
 * be the top of another file, so no card below it is taken until the header comes again. A card
 * that is only damaged changes no other, and neither does a total at the end.
 */
final class Doubt {
  private static final long NONE = 0;

  private final KeySigns signs;
  private long line = NONE;
  private boolean cardsBegan;

  Doubt(KeySigns signs) {
    this.signs = signs;
  }

  void raise(Text.Line cause) {
    line = line == NONE ? cause.number() : line;
  }

  void onHeader() {
    line = NONE;
  }

  /**
   * Takes each line that is neither a comment nor the header.
   *
   * @param shaped whether its cells could be one card's
   */
  Row onRow(Text.Line source, Row row, boolean shaped) throws IOException {
    if (line != NONE && (row instanceof Row.Good || source.isCard())) {
      throw stopAt(line);
    }
    cardsBegan |= row instanceof Row.Good || source.hasCardData();
    if (row instanceof Row.Good) {
      signs.onCard();
      return row;
    }
    if (source.isCard()) {
      signs.onRemark(source.number(), source.text());
    } else {
      signs.onHeading(source.number(), source.text());
    }
    // Above the first card, a row of units or the like is still this file's own.
    if (source.mentionsImsi() || (cardsBegan && !(shaped && source.hasCardData()))) {
      raise(source);
    }
    return row;
  }

  static IOException stopAt(long line) {
    return new IOException(
        "line %d runs into the top of another file, or reads like one, so no card below it was taken: import each file by itself, or remove the text if it is a remark"
            .formatted(line));
  }
}
