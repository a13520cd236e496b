package io.kestrel.operator.transfer;

import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.collections.LongHashSet;

/** Reads a file with an IMSI at the start of each line, such as a part of an export. */
final class ImsiList {
  private static final Pattern FIRST_CELL = Pattern.compile("[\\s\"]*([^\\s\",;]*)");
  private static final String BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";

  private ImsiList() {}

  static LongHashSet read(Path file) throws IOException {
    var imsis = new LongHashSet();
    List<String> lines = Files.readAllLines(file, StandardCharsets.ISO_8859_1);
    for (int i = 0; i < lines.size(); i++) {
      Matcher start = FIRST_CELL.matcher(lines.get(i).replace(BYTE_ORDER_MARK, ""));
      String cell = start.lookingAt() ? start.group(1) : "";
      boolean blank = cell.isEmpty() && lines.get(i).chars().noneMatch(Character::isDigit);
      if (!blank && !cell.startsWith("#") && !cell.equalsIgnoreCase("imsi")) {
        imsis.add(Fields.within(file + ":" + (i + 1), () -> Fields.imsi(cell)));
      }
    }
    if (imsis.isEmpty()) {
      throw ApiException.invalid(file + " lists no IMSI");
    }
    return imsis;
  }
}
