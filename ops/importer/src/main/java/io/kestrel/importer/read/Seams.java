package io.kestrel.importer.read;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Guards the rows below one header against the header of a file that was joined on, which may be
 * the tail of any line, or in a form that the reader does not take.
 *
 * <p>The rule: once a line has named the IMSI and another column, other than by repeating the
 * header, a card that may belong under those names stops the import. So a title above a new header,
 * or a remark at the end, costs nothing.
 */
final class Seams {
  private static final Pattern IMSI = Pattern.compile("(?i)imsi");
  private static final Pattern VAR_OUT = Pattern.compile("(?i)var[^a-z]?out[^a-z:=]*+[:=](.*)");

  private static final Pattern ENDS_IN_IMSI =
      Pattern.compile("(?i)imsi(_\\w{1,20}| no| nr| number)?\\W*+$");
  private static final Pattern BEGINS_WITH_IMSI = Pattern.compile("(?i)^\\W*+imsi");
  private static final Pattern RUNS_INTO_IMSI = Pattern.compile("(?i)[a-z0-9.]imsi");
  private static final Pattern UNIT = Pattern.compile("[(\\[][\\w +-]{1,20}[)\\]]");
  private static final String ANY_SEPARATOR = ",;\t|/ ";

  /** Words such as puk and shop end in the name of a key. */
  private static final Pattern PLAIN_WORD = Pattern.compile("(?i)[a-z]*(k|ki|op)(?<!eki|eop)");

  private record Doubt(long line, Predicate<String> mayHead) {}

  private final Header header;
  private final boolean decrypting;
  private final List<Doubt> doubts = new ArrayList<>();
  private boolean cardsBegan;

  Seams(Header header, ReadOptions options) {
    this.header = header;
    decrypting = options.transportKey().isPresent();
  }

  /** Takes each line below the header that is not taken as the next one. */
  void onLine(Text.Line line, List<String> cells, boolean sound) throws IOException {
    boolean card = sound || (!line.isComment() && KeySigns.isCard(line.text()));
    for (Doubt doubt : doubts) {
      if (card && doubt.mayHead.test(line.text())) {
        throw stop(doubt.line);
      }
    }
    if (sound) {
      doubts.clear();
      cardsBegan = true;
    }
    if (!IMSI.matcher(line.text()).find() && cells.stream().noneMatch(IMSI.asPredicate())) {
      return;
    }
    List<String> parts = cells.isEmpty() ? split(line.text(), header.separator()) : cells;
    if (card && !sound && parts.size() > header.cells().size() && Columns.lastHeader(parts) >= 0) {
      throw stop(line.number());
    }
    cardsUnder(line.text(), parts, sound)
        .ifPresent(cards -> doubts.add(new Doubt(line.number(), cards)));
    for (int i = 0; i < ANY_SEPARATOR.length(); i++) {
      doubtByShape(line, ANY_SEPARATOR.charAt(i), sound ? parts.size() : Integer.MAX_VALUE);
    }
  }

  /**
   * Whatever its other names and its separator, a header has the IMSI's name above a card's IMSI,
   * and a cell above each other cell.
   *
   * @param tooWide the cells of a card that shows the line to be a card with remarks
   */
  private void doubtByShape(Text.Line line, char separator, int tooWide) {
    if (line.text().indexOf(separator) < 0) {
      return;
    }
    String bare = UNIT.matcher(line.text()).replaceAll("");
    List<String> names = split(bare, separator);
    int imsi = Columns.indexOfImsi(header.cells());
    int at =
        IntStream.range(Math.max(0, imsi), names.size())
            .filter(i -> ENDS_IN_IMSI.matcher(names.get(i)).find())
            .findFirst()
            .orElse(-1);
    if (at < 0
        || (!KeySigns.isSign(line.text()) && restatesHeader(bare))
        || repeats(split(line.text(), separator))
        || repeats(split(line.text(), header.separator()))) {
      return;
    }
    // In the middle of a comment, the word alone is prose or a path.
    boolean begins = at == imsi && BEGINS_WITH_IMSI.matcher(names.get(at)).find();
    if (line.isComment()
        && !begins
        && !RUNS_INTO_IMSI.matcher(names.get(at)).find()
        && Columns.countNames(names) < 2) {
      return;
    }
    int width = imsi + names.size() - at;
    // Any sentence has blanks, so there the words must be names, and no more than the cells.
    boolean blanks = separator == Text.BLANKS;
    if (blanks && Columns.countNames(names) < Math.min(3, width)) {
      return;
    }
    doubts.add(
        new Doubt(
            line.number(),
            card -> {
              int cells = split(card, header.separator()).size();
              return cells > 1 && cells < tooWide && (blanks ? cells == width : cells <= width);
            }));
  }

  /** Whether the header's names follow each other anywhere in the line. */
  private boolean restatesHeader(String line) {
    List<String> words = List.of(line.split("[" + ANY_SEPARATOR + "]+", -1));
    int width = header.cells().size();
    return IntStream.rangeClosed(width, words.size())
        .anyMatch(end -> repeats(words.subList(end - width, end)));
  }

  /** Takes a refused line of a format whose cells have a fixed order, whatever a header says. */
  static void refuseHeader(Text.Line line) throws IOException {
    if (IMSI.matcher(line.text()).find()
        && Columns.lastHeader(List.of(line.text().split("[,;|/\\s]", -1))) >= 0) {
      throw stop(line.number());
    }
  }

  /** Takes the next header. A total that ran into its first name would hide that column. */
  void onHeader(Header next) throws IOException {
    String first = next.cells().getFirst();
    if (!first.equals(header.cells().getFirst())
        && Columns.hidesName(next.cells())
        && !PLAIN_WORD.matcher(first).matches()) {
      throw stop(next.line().number());
    }
  }

  /** The cards that the line may be the header of, if the standing header could read them too. */
  private Optional<Predicate<String>> cardsUnder(String line, List<String> cells, boolean sound) {
    Matcher vendor = VAR_OUT.matcher(line);
    if (vendor.find() && namesOtherColumns(split(vendor.group(1), '/'))) {
      return Optional.of(_ -> true);
    }
    char separator = header.separator();
    if (sound) {
      // These may be remarks. A header that began behind a card would be narrower than the line.
      return namesOtherColumns(cells)
          ? Optional.of(card -> split(card, separator).size() < cells.size())
          : Optional.empty();
    }
    // The other columns' names may be unknown to us.
    if ((separator == Text.BLANKS ? cells.size() == header.cells().size() : cells.size() > 1)
        && cells.stream().anyMatch(cell -> cell.strip().equalsIgnoreCase("imsi"))
        && !Columns.endsIn(cells, header.cells())) {
      return Optional.of(_ -> true);
    }
    // Between tabs a cell may be empty or have blanks, so even the same names are another header.
    if (separator == Text.BLANKS
        ? Columns.lastHeader(split(line, '\t')) >= 0 && (cardsBegan || namesOtherColumns(cells))
        : namesOtherColumns(cells)) {
      return Optional.of(_ -> true);
    }
    List<String> words = split(line, Text.BLANKS);
    if (!Character.isWhitespace(separator) || !namesOtherColumns(words)) {
      return Optional.empty();
    }
    // Any sentence has blanks, but a header has a word for each cell.
    int least = words.size() - Columns.lastHeader(words);
    return Optional.of(card -> {
      int count = split(card, Text.BLANKS).size();
      return count >= least && count <= words.size();
    });
  }

  private boolean namesOtherColumns(List<String> cells) {
    return !repeats(cells) && Columns.lastHeader(cells) >= 0;
  }

  private boolean repeats(List<String> cells) {
    // A further batch may be encrypted otherwise, though its columns are the same.
    return Columns.endsIn(cells, header.cells()) && !(decrypting && cardsBegan);
  }

  private static List<String> split(String line, char separator) {
    List<String> cells = Text.cells(line, separator);
    return cells.isEmpty() ? Text.cells(line.replace("\"", ""), separator) : cells;
  }

  private static IOException stop(long line) {
    return new IOException(
        "line %d runs into the top of another file, or reads like its header: import each file by itself, or remove the names of columns if it is a remark"
            .formatted(line));
  }
}
