package io.kestrel.importer.read;

import io.kestrel.api.ApiException;
import io.kestrel.api.ApnSpec;
import io.kestrel.api.Fields;
import io.kestrel.api.ProfileSpec;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Profile;
import java.io.IOException;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** srsRAN's and srsLTE's user_db.csv, which has no header. Its columns grew from five to ten. */
final class SrsranReader implements RowReader {
  private enum Cell {
    NAME,
    AUTH,
    IMSI,
    KEY,
    OP_TYPE,
    OP,
    AMF,
    SQN,
    QCI,
    IP_ALLOC
  }

  private static final int OLDEST_CELLS = 5;

  /** The cells that the oldest form lacks, in the order in which releases added them. */
  private static final List<Cell> ADDED =
      List.of(Cell.SQN, Cell.OP_TYPE, Cell.QCI, Cell.AUTH, Cell.IP_ALLOC);

  /** What forks of the file leave out, though they have IP_alloc. */
  private static final List<Cell> LEFT_OUT = List.of(Cell.AUTH, Cell.SQN);

  private static final Pattern IP_ALLOC = Pattern.compile("(?i)dynamic|([0-9]+\\.){3}[0-9]+");
  private static final int MAX_QCI = 254;

  private final Text text;
  private final Doubt doubt;
  private final ReadOptions options;
  private boolean cardsBegan;
  private @Nullable String header;

  SrsranReader(Text text, KeySigns signs, ReadOptions options) {
    this.text = text;
    doubt = new Doubt(signs);
    this.options = options;
  }

  @Override
  public @Nullable Row next() throws IOException {
    for (Text.Line line; (line = text.readUncommented()) != null; ) {
      // A spreadsheet quotes comments. Above the first card stand titles, and perhaps a header.
      if (line.text().startsWith("\"#")) {
        text.skip(line);
      } else if (!cardsBegan && !line.hasCardData()) {
        header = line.text();
        text.skip(line);
      } else if (!line.text().equals(header)) {
        cardsBegan = true;
        return read(line);
      }
    }
    return null;
  }

  private Row read(Text.Line line) throws IOException {
    Row row = Draft.read(line.number(), options, draft -> fill(draft, named(cells(line.text()))));
    return doubt.onRow(line, row, true);
  }

  private static List<String> cells(String record) {
    return Text.SEPARATORS.stream()
        .map(separator -> Text.cells(record, separator))
        .map(cells -> cells.reversed().stream().dropWhile(String::isEmpty).toList().reversed())
        .filter(cells -> cells.size() >= OLDEST_CELLS && cells.size() <= Cell.values().length)
        .findFirst()
        .orElseThrow(() ->
            ApiException.invalid(
                "expected the cells Name,Auth,IMSI,Key,OP_Type,OP/OPc,AMF,SQN,QCI,IP_alloc, or the 5 to 9 of an older release"));
  }

  private static Map<Cell, String> named(List<String> cells) {
    Set<Cell> layout = EnumSet.allOf(Cell.class);
    int lacking = layout.size() - cells.size();
    boolean endsInAddress = IP_ALLOC.matcher(cells.getLast()).matches();
    (endsInAddress && lacking <= LEFT_OUT.size() ? LEFT_OUT : ADDED.reversed())
        .subList(0, lacking)
        .forEach(layout::remove);
    Map<Cell, String> named = new EnumMap<>(Cell.class);
    layout.forEach(cell -> named.put(cell, cells.get(named.size())));
    return named;
  }

  private static void fill(Draft draft, Map<Cell, String> cells) {
    if (!cells.getOrDefault(Cell.AUTH, "mil").equalsIgnoreCase("mil")) {
      throw ApiException.invalid("Auth must be mil: only Milenage is supported");
    }
    if (!cells.containsKey(Cell.AUTH)) {
      draft.note(
          "the row has no Auth, and is taken for Milenage: check that epc.conf has auth_algo = milenage");
    }
    draft.imsi = cells.get(Cell.IMSI);
    draft.k = cells.get(Cell.KEY);
    switch (cells.getOrDefault(Cell.OP_TYPE, "op").toLowerCase(Locale.ROOT)) {
      case "op" -> draft.op = cells.get(Cell.OP);
      case "opc" -> draft.opc = cells.get(Cell.OP);
      default -> throw ApiException.invalid("OP_Type must be op or opc");
    }
    draft.amf = cells.get(Cell.AMF);
    String sqn = cells.get(Cell.SQN);
    draft.sqn = sqn == null ? null : Draft.sqn(sqn, 16);
    Apn usual = Profile.DEFAULT.apns().getFirst();
    String qciText = cells.getOrDefault(Cell.QCI, Integer.toString(usual.qci()));
    int qci =
        (int)
            Fields.inRange(
                "QCI", qciText.matches("[0-9]{1,3}") ? Integer.parseInt(qciText) : 0, 1, MAX_QCI);
    if (qci != usual.qci()) {
      var apn = new ApnSpec(usual.name(), null, null, qci, null, null, null, null, null, Map.of());
      draft.profile =
          ProfileSpec.of(Profile.DEFAULT).withApns(List.of(apn)).toNamed("srsran-qci" + qci);
    } else if (cells.containsKey(Cell.QCI)) {
      draft.profileName = Profile.DEFAULT.name();
    }
    String address = cells.get(Cell.IP_ALLOC);
    if ("dynamic".equalsIgnoreCase(address)) {
      draft.staticAddresses = Map.of();
    } else if (address != null) {
      draft.addAddress(usual.name(), address);
    }
  }
}
