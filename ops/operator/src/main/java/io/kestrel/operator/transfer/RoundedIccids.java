package io.kestrel.operator.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.RowStanding;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.importer.read.Row;
import io.kestrel.importer.read.RowReader;
import io.kestrel.protocol.Attribute;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses rows whose ICCID a spreadsheet may have rounded to 15 digits. One true ICCID in 10,000
 * looks the same, and one rounded value in ten passes the check digit. So such an ICCID passes if
 * the subscriber has it already, or if its file has whole ones and none that is seen to be rounded.
 */
final class RoundedIccids extends JudgedRows {
  private static final Pattern ZEROED = Pattern.compile("[0-9]{15}0+");

  private final @Nullable AdminClient api;
  private final BitSet filesWithWhole = new BitSet();
  private final BitSet filesWithRounded = new BitSet();

  RoundedIccids(RowReader rows, @Nullable AdminClient api) {
    super(rows);
    this.api = api;
  }

  @Override
  boolean readsAheadOf(Row first) {
    return isZeroed(first);
  }

  @Override
  List<Row> judge(List<Row> batch) {
    for (Row row : batch) {
      if (!iccidOf(row).isEmpty() && !isZeroed(row)) {
        filesWithWhole.set(InputFiles.fileOf(row.line()));
      }
    }
    if (batch.isEmpty() || !isZeroed(batch.getFirst())) {
      return batch;
    }
    Set<Long> doubted = doubtedLines(batch.stream().filter(RoundedIccids::isZeroed).toList());
    return batch.stream().map(row -> doubted.contains(row.line()) ? byItsFile(row) : row).toList();
  }

  /** The lines whose ICCID is not the stored one. Also notes the files that show damage. */
  private Set<Long> doubtedLines(List<Row> zeroed) {
    List<SubscriberWrite> writes = Row.writesOf(zeroed);
    List<RowStanding> standings =
        api == null
            ? Collections.nCopies(writes.size(), RowStanding.NEW)
            : patiently(() -> api.check(writes));
    Map<String, SubscriberWrite> firstWith = new HashMap<>();
    Set<Long> doubted = new HashSet<>();
    for (int i = 0; i < zeroed.size(); i++) {
      Row row = zeroed.get(i);
      String iccid = iccidOf(row);
      SubscriberWrite first = firstWith.putIfAbsent(iccid, writes.get(i));
      boolean shared = first != null && !Objects.equals(first.imsi(), writes.get(i).imsi());
      String stored = iccidOf(standings.get(i).stored());
      if (!iccid.equals(stored)) {
        doubted.add(row.line());
        if (shared || !stored.isEmpty() || !passesLuhn(iccid)) {
          filesWithRounded.set(InputFiles.fileOf(row.line()));
        }
      }
    }
    return doubted;
  }

  private Row byItsFile(Row row) {
    int file = InputFiles.fileOf(row.line());
    return filesWithWhole.get(file) && !filesWithRounded.get(file)
        ? row
        : new Row.Bad(
            row.line(),
            "iccid has only zeros after 15 digits, as if a spreadsheet had rounded it: export the column as text from its source. If it is right, leave it out, and give it to 'hss subscriber set --iccid'");
  }

  private static boolean isZeroed(Row row) {
    String iccid = iccidOf(row);
    return iccid.endsWith("000") && ZEROED.matcher(iccid).matches();
  }

  private static String iccidOf(Row row) {
    return row instanceof Row.Good good ? iccidOf(good.write()) : "";
  }

  private static String iccidOf(@Nullable SubscriberWrite write) {
    JsonNode iccid = write == null ? null : write.attributes().get(Attribute.ICCID.field);
    return iccid == null ? "" : iccid.asText();
  }

  private static boolean passesLuhn(String digits) {
    int sum = 0;
    for (int i = 0; i < digits.length(); i++) {
      int digit = (digits.charAt(digits.length() - 1 - i) - '0') << (i & 1);
      sum += digit / 10 + digit % 10;
    }
    return sum % 10 == 0;
  }
}
