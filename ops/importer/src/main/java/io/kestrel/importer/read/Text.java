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
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A UTF-8 file, as numbered lines or as records of cells. */
final class Text {
  /** Stands for any run of blanks. */
  static final char BLANKS = ' ';

  static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|', BLANKS);

  private static final int MAX_RECORD_CHARS = 64 * 1024;
  private static final Pattern BLANK_RUN = Pattern.compile("\\s+");
  private static final Pattern EMPTY_ROW = Pattern.compile("[\",;\t| ]*");
  private static final CsvFactory CSV = new CsvFactory().enable(CsvParser.Feature.TRIM_SPACES);

  private final Reader reader;
  private final KeySigns signs;
  private final char[] buffer = new char[MAX_RECORD_CHARS];
  private int position;
  private int end;
  private boolean afterReturn;
  private long lines;
  private long recordLine;

  /** Comments are skipped, once they have been checked for signs of encryption. */
  Text(InputStream in, KeySigns signs) {
    this.signs = signs;
    reader = new InputStreamReader(in, UTF_8);
  }

  /** Where the last line or record began. */
  long line() {
    return recordLine;
  }

  /** The next line that has something on it and is no comment, or null at the end. */
  @Nullable String nextLine() throws IOException {
    for (String line; (line = readLine()) != null; ) {
      if (line.indexOf('\0') >= 0) {
        throw new IOException(
            "line "
                + lines
                + " is not UTF-8 text: save the file as UTF-8, not as UTF-16 or a workbook");
      }
      if (line.stripLeading().startsWith("#")) {
        signs.onComment(lines, line);
      } else if (!EMPTY_ROW.matcher(line).matches()) {
        recordLine = lines;
        return line;
      }
    }
    return null;
  }

  /** As {@link #nextLine}, with the further lines of any quoted cell that it leaves open. */
  @Nullable String nextRecord(char separator) throws IOException {
    String record = nextLine();
    while (record != null && record.indexOf('"') >= 0 && cells(record, separator).isEmpty()) {
      String more = readLine();
      if (more == null || record.length() > MAX_RECORD_CHARS) {
        throw new IOException("line " + recordLine + " has a quotation mark without its partner");
      }
      record += "\n" + more;
    }
    return record;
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
