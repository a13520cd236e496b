package io.kestrel.importer.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A UTF-8 file, as numbered lines or as records of cells. */
final class Text {
  /** Stands for any run of blanks. */
  static final char BLANKS = ' ';

  static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|', BLANKS);

  private static final int MAX_RECORD_CHARS = 64 * 1024;
  private static final Pattern BARE_NUMBER = Pattern.compile("\\W*\\p{XDigit}{12,}\\s*");
  private static final Pattern BLANK_RUN = Pattern.compile("\\s+");
  private static final Pattern EMPTY_ROW = Pattern.compile("[\\p{Punct}\\s]*");
  private static final Pattern CARD_DATA = Pattern.compile("\\p{XDigit}{12,}|[0-9][eE]\\+1[0-9]");
  private static final Pattern KEY = Pattern.compile("\\p{XDigit}{24}");
  private static final CsvFactory CSV = new CsvFactory().enable(CsvParser.Feature.TRIM_SPACES);

  record Line(long number, String text) {
    boolean isComment() {
      return text.stripLeading().startsWith("#");
    }

    /** Whether it has an IMSI or a key, as a row does even when it is damaged. */
    boolean hasCardData() {
      return CARD_DATA.matcher(text).find();
    }

    /** Whether it has a key and more, as no title does. */
    boolean isCard() {
      return Text.isCard(text);
    }

    /** Every header does. */
    boolean mentionsImsi() {
      return text.toLowerCase(Locale.ROOT).contains("imsi");
    }
  }

  private final Reader reader;
  private final KeySigns signs;
  private final BiConsumer<Long, String> notes;
  private final Deque<Line> unread = new ArrayDeque<>();
  private final char[] buffer = new char[MAX_RECORD_CHARS];
  private int position;
  private int end;
  private boolean afterReturn;
  private long lines;

  Text(InputStream in, KeySigns signs, BiConsumer<Long, String> notes) {
    this.signs = signs;
    this.notes = notes;
    reader = new InputStreamReader(in, UTF_8);
  }

  /** The next line that has more than marks on it, or null at the end. */
  @Nullable Line read() throws IOException {
    Line line;
    do {
      line = readAny();
    } while (line != null && EMPTY_ROW.matcher(line.text).matches());
    return line;
  }

  /** As {@link #read}, past any comments. */
  @Nullable Line readUncommented() throws IOException {
    Line line;
    while ((line = read()) != null && line.isComment()) {
      skip(line);
    }
    return line;
  }

  @Nullable Line peek() throws IOException {
    Line line = read();
    if (line != null) {
      unread.addFirst(line);
    }
    return line;
  }

  void unread(List<Line> ahead) {
    ahead.reversed().forEach(unread::addFirst);
  }

  /** Passes over a comment or a title, which may still speak of the keys or hold a card. */
  void skip(Line line) throws IOException {
    signs.onHeading(line.number, line.text);
    if (line.hasCardData()) {
      notes.accept(line.number, "the line is skipped as a comment or title, but may hold a card");
    }
  }

  /**
   * The line's cells, with the further lines of any quoted cell that it leaves open. None if its
   * quotation mark has no partner, or has one only beyond another card.
   */
  List<String> record(Line first, char separator) throws IOException {
    List<String> cells = cells(first.text, separator);
    List<Line> further = new ArrayList<>(0);
    String record = first.text;
    boolean passedACard = false;
    for (Line more;
        cells.isEmpty()
            && !passedACard
            && record.length() <= MAX_RECORD_CHARS
            && (more = readAny()) != null; ) {
      further.add(more);
      record += "\n" + more.text;
      if (more.text.indexOf('"') >= 0) {
        cells = cells(record, separator);
      }
      passedACard = isRowLike(more.text, separator);
    }
    if (cells.isEmpty()
        || !further.isEmpty()
            && cells.stream().anyMatch(cell -> cell.contains("\n") && isRowLike(cell, separator))) {
      unread(further);
      return List.of();
    }
    return cells;
  }

  private static boolean isCard(String text) {
    return CARD_DATA.matcher(text).results().count() > 1 && KEY.matcher(text).find();
  }

  private static boolean isRowLike(String text, char separator) {
    return text.indexOf(separator) >= 0
        && (isCard(text)
            || Arrays.stream(text.split("[\n\"" + separator + "]", -1))
                .anyMatch(cell -> BARE_NUMBER.matcher(cell).matches()));
  }

  private @Nullable Line readAny() throws IOException {
    if (!unread.isEmpty()) {
      return unread.removeFirst();
    }
    String line = readLine();
    if (line != null && line.indexOf('\0') >= 0) {
      throw new IOException(
          "line "
              + lines
              + " is not UTF-8 text: save the file as UTF-8, not as UTF-16 or a workbook");
    }
    return line == null ? null : new Line(lines, line);
  }

  /** The record's cells, stripped; none if its quotation marks do not pair up. */
  static List<String> cells(String record, char separator) {
    if (separator == BLANKS) {
      return List.of(BLANK_RUN.split(record.strip(), -1));
    }
    List<String> cells = new ArrayList<>();
    try (CsvParser parser = CSV.createParser(record)) {
      parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        if (token.isScalarValue()) {
          cells.add(parser.getText().strip());
        }
      }
      return cells;
    } catch (IOException e) {
      return List.of();
    }
  }

  /** Unlike a BufferedReader's, this has a limit. */
  private @Nullable String readLine() throws IOException {
    var line = new StringBuilder();
    while (position < end || fill()) {
      char c = buffer[position++];
      boolean skipped = c == '\n' && afterReturn || c == '\ufeff';
      afterReturn = c == '\r';
      if (skipped) {
        continue;
      }
      if (c == '\n' || c == '\r') {
        lines++;
        return plain(line);
      }
      if (line.append(c).length() > MAX_RECORD_CHARS) {
        throw new IOException(
            "line " + (lines + 1) + " is longer than " + MAX_RECORD_CHARS + " characters");
      }
    }
    lines++;
    return line.isEmpty() ? null : plain(line);
  }

  /** Text that was pasted from a page or a mail has no-break spaces. */
  private static String plain(StringBuilder line) {
    return line.toString().replace('\u00a0', ' ');
  }

  private boolean fill() throws IOException {
    position = 0;
    end = reader.read(buffer);
    return end > 0;
  }
}
