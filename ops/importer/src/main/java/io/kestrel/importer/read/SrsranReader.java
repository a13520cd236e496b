package io.kestrel.importer.read;

import io.kestrel.api.ApiException;
import io.kestrel.api.ApnSpec;
import io.kestrel.api.Fields;
import io.kestrel.api.ProfileSpec;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Profile;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * srsRAN's user_db.csv, which has no header: Name, Auth, IMSI, Key, OP_Type, OP/OPc, AMF, SQN in
 * hex, QCI and IP_alloc. Its oldest form is Name, IMSI, Key, OP and AMF.
 */
final class SrsranReader implements RowReader {
  private static final int OLDEST_CELLS = 5;
  private static final int CELLS = 10;
  private static final int MAX_QCI = 254;

  private final Text text;
  private final ReadOptions options;

  SrsranReader(Text text, ReadOptions options) {
    this.text = text;
    this.options = options;
  }

  @Override
  public @Nullable Row next() throws IOException {
    String record = nextRecord();
    return record == null
        ? null
        : Draft.read(text.line(), options, draft -> fill(draft, cells(record)));
  }

  /** A spreadsheet may put the file's comments in quotation marks. */
  private @Nullable String nextRecord() throws IOException {
    String line = text.nextLine();
    while (line != null && line.startsWith("\"#")) {
      line = text.nextLine();
    }
    return line;
  }

  private static List<String> cells(String record) {
    return Text.SEPARATORS.stream()
        .map(separator -> Text.cells(record, separator))
        .map(cells -> cells.reversed().stream().dropWhile(String::isEmpty).toList().reversed())
        .filter(cells -> cells.size() == CELLS || cells.size() == OLDEST_CELLS)
        .findFirst()
        .orElseThrow(() ->
            ApiException.invalid(
                "expected the 10 cells Name,Auth,IMSI,Key,OP_Type,OP/OPc,AMF,SQN,QCI,IP_alloc"));
  }

  private static void fill(Draft draft, List<String> cells) {
    if (cells.size() == OLDEST_CELLS) {
      draft.imsi = cells.get(1);
      draft.k = cells.get(2);
      draft.op = cells.get(3);
      draft.amf = cells.get(4);
      return;
    }
    if (!cells.get(1).equalsIgnoreCase("mil")) {
      throw ApiException.invalid("Auth must be mil: only Milenage is supported");
    }
    draft.imsi = cells.get(2);
    draft.k = cells.get(3);
    switch (cells.get(4).toLowerCase(Locale.ROOT)) {
      case "op" -> draft.op = cells.get(5);
      case "opc" -> draft.opc = cells.get(5);
      default -> throw ApiException.invalid("OP_Type must be op or opc");
    }
    draft.amf = cells.get(6);
    draft.sqn = Draft.sqn(cells.get(7), 16);
    Apn usual = Profile.DEFAULT.apns().getFirst();
    int qci =
        (int)
            Fields.inRange(
                "QCI",
                cells.get(8).matches("[0-9]{1,3}") ? Integer.parseInt(cells.get(8)) : 0,
                1,
                MAX_QCI);
    if (qci != usual.qci()) {
      var apn = new ApnSpec(usual.name(), null, null, qci, null, null, null, null, null);
      draft.profile =
          ProfileSpec.of(Profile.DEFAULT).withApns(List.of(apn)).toNamed("srsran-qci" + qci);
    }
    if (!cells.get(9).equalsIgnoreCase("dynamic")) {
      draft.staticAddresses = Map.of(usual.name(), cells.get(9));
    }
  }
}
