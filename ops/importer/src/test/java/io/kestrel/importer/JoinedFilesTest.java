package io.kestrel.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.api.ApiException;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.importer.read.ReadOptions;
import io.kestrel.importer.read.Row;
import io.kestrel.importer.read.RowReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However files are joined, no card is read by another file's header. */
class JoinedFilesTest extends Reading {
  private static final List<String> LAYOUTS =
      List.of(
          "imsi ki opc",
          "imsi ki op",
          "imsi ki",
          "imsi ki kic",
          "imsi ki opc puk",
          "imsi ki op msisdn",
          "imsi ki opc amf puk",
          "imsi sqn msisdn",
          "imsi sqn msisdn puk note shop");

  private record File(Format format, String text) {}

  private final Random random = new Random(1);
  private long cards;

  @Test
  void noCardGetsOtherValuesThanItsOwnFileGives() throws IOException {
    for (int run = 0; run < 4000; run++) {
      List<File> files = new ArrayList<>();
      Map<String, List<?>> own = new HashMap<>();
      var joined = new StringBuilder();
      for (int count = 2 + random.nextInt(2); files.size() < count; ) {
        File file = generate();
        files.add(file);
        long before = own.size();
        readInto(own, file);
        assertThat(own.size() - before).as(file.text).isEqualTo(2);
        joined.append(file.text).append(pick("", "\n", "\r\n"));
      }
      Map<String, List<?>> stored = new HashMap<>();
      try {
        readInto(stored, new File(files.getFirst().format, joined.toString()));
      } catch (IOException | ApiException e) {
        assertThat(e).as("%s", joined).hasMessageContaining("line");
      }
      stored.forEach(
          (imsi, values) -> assertThat(values).as("%s", joined).isEqualTo(own.get(imsi)));
      assertThat(stored).as("%s", joined).containsKey(Collections.min(own.keySet()));
    }
  }

  @Test
  void tablesWithOneHeaderThatAreJoinedAtALineBreakLoseNoCard() throws IOException {
    for (int run = 0; run < 1000; run++) {
      File file = generate();
      if (file.format == Format.CSV) {
        Map<String, List<?>> stored = new HashMap<>();
        String next = file.text.replace("0010100", "0010199");
        readInto(stored, new File(file.format, file.text + "\n" + next));
        assertThat(stored).as(file.text).hasSize(4);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ",,imsi,ki,op",
        "imsi,ki,op",
        "Subscriber,Secret,Operator",
        "$IMSI,$K,$OPC,xSubscriber,Secret,Operator",
        "The cards below have OP",
        "Total,2,imsi,opc,ki",
        "# end of batch imsi,opc,ki",
        "Total: 2op,ki,imsi",
        "IMSI,Ki (hex),OP (hex)",
        "IMSI,KI_VALUE,OP_VALUE",
        "$IMSI,$K,$OPC,xIMSI,Ki (hex),OP (hex)",
        "$IMSI,$K,00IMSI,Ki (hex),OP (hex)",
        "$IMSI,$K,$OPC,x# IMSI;Secret;Operator",
        "$IMSI,$K,$OPC,x# imsi;opc;ki;note",
        "# IMSI,Ki (hex),OP (hex)",
        "IMSI (dec),Ki (hex),OP (hex)",
        "IMSI_VALUE,KI_VALUE,OP_VALUE",
        "# IMSI;KI;OP",
        "# IMSI;Secret;Operator",
        "# IMSI (MCC+MNC+MSIN),Ki (hex),OP (hex)",
        "# IMSI number,Ki value,OP value",
        "IMSI No.,Ki (hex),OP (hex)",
        "# end of batch 1IMSI,Secret,Operator",
        "# IMSI/KI/OP",
        "# IMSI | KI | OP",
        "# IMSI\tKI\tOP",
        "# IMSI KI OP",
        "# IMSI Ki (hex) OP (hex)",
        "$IMSI,$K,$OPC,\"two\nlines\"\"imsi\",\"ki\",\"op\""
      })
  void theLineAndTheRemedyAreNamed(String seam) {
    String card = seam.endsWith("imsi") ? "$OP,$K,$IMSI" : "$IMSI,$K,$OP";
    String file = "imsi,ki,opc,note\n$IMSI,$K,$OPC\n" + seam + "\n" + card;
    assertThatThrownBy(() -> read(Format.CSV, file))
        .hasMessageContainingAll("line 3 ", "import each file by itself");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "$IMSI,$K,zz,a",
        "$IMSI,$K",
        "$IMSI,$K,$OPC,Leeds, UK",
        "1.01E+12,,,",
        "#N/A,$K,$OPC,a"
      })
  void aCardThatIsOnlyDamagedCostsNoOther(String damaged) throws IOException {
    assertThat(read(Format.CSV, "imsi,ki,opc,note\n" + damaged + "\n$IMSI,$K,$OPC"))
        .hasExactlyElementsOfTypes(Row.Bad.class, Row.Good.class);
  }

  @Test
  void norDoesARemarkWithANumberSign() throws IOException {
    String card = "\n$IMSI,$K,$OPC,Order #12 Dual IMSI,shop #2 for IMSI swaps";
    assertThat(read(Format.CSV, "imsi,ki,opc,product,shop" + card + card))
        .hasExactlyElementsOfTypes(Row.Good.class, Row.Good.class);
  }

  @Test
  void norDoesARowOfUnitsBelowTheHeader() throws IOException {
    assertThat(read(Format.CSV, "imsi,ki,opc\ndigits,hex,hex\n$IMSI,$K,$OPC"))
        .hasExactlyElementsOfTypes(Row.Bad.class, Row.Good.class);
  }

  @Test
  void aBannerAboveAVendorsFirstCardIsNoHeader() throws IOException {
    String file = "var_Out: IMSI/PIN1/KI/OPC\n* IMSI  PIN  KI  OPC\n$IMSI 1234 $K $OPC";
    assertThat(read(Format.VENDOR, file)).singleElement().isInstanceOf(Row.Good.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "imsi,ki,opc",
        "---+---+---",
        "# Columns: IMSI,Ki,OPc",
        "# IMSI and Ki of shop 2",
        "Page 2\nIMSI,Ki,OPc",
        "# IMSI,OPc,Ki in the old system\nimsi,ki,opc",
        "IMSI,Ki,list of shop 2\nimsi,ki,opc"
      })
  void titlesAndRepeatedHeadersCostNoCard(String between) throws IOException {
    String card = "\n$IMSI,$K,$OPC\n";
    String file = "imsi,ki,opc" + card + between + card + "# That was IMSI,Ki";
    for (String separator : List.of(",", ";", "\t", " ")) {
      assertThat(read(Format.CSV, file.replace(",", separator)))
          .filteredOn(Row.Good.class::isInstance)
          .hasSize(2)
          .allSatisfy(row -> card(List.of(row)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Dual IMSI,barred", "new IMSI and key,", "\"new IMSI, Ki, OPc\",x"})
  void norDoRemarksOnCards(String remarks) throws IOException {
    String file = "imsi,ki,opc,a,b\n$IMSI,$K,$OPC," + remarks + "\n$IMSI,$K,$OPC,,";
    for (String separator : List.of(",", "\t")) {
      assertThat(read(Format.CSV, file.replace(",", separator)))
          .hasExactlyElementsOfTypes(Row.Good.class, Row.Good.class);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# IMSI;Ki;OPc",
        "# IMSI/Ki/OPc of shop 2",
        "# IMSI (dec), Ki (hex), OPc (hex)",
        "# IMSI and Ki",
        "# IMSI range 2",
        "# IMSI range 2, shop 3, London",
        "# shop 2, London, sorted by IMSI",
        "# sorted by IMSI/ICCID",
        "# sorted by IMSI, shop 2, London",
        "# from /srv/by_imsi/2027/batch2.csv",
        "# source: /srv/sim/imsi/2027/batch2.csv",
        "# see https://example.org/imsi/batch"
      })
  void aRemarkThatCannotHeadTheNextCardCostsNone(String remark) throws IOException {
    String cards = ("\n" + remark + "\n$IMSI,$K,$OPC").repeat(2);
    assertThat(read(Format.CSV, "imsi,ki,opc" + cards))
        .hasExactlyElementsOfTypes(Row.Good.class, Row.Good.class);
  }

  @Test
  void unknownNamesBetweenBlanksInACommentStopATable() {
    String file = "imsi,ki,opc\n$IMSI,$K,$OPC\n# IMSI Secret Operator\n$IMSI,$K,$OP";
    assertThatThrownBy(() -> read(Format.CSV, file)).hasMessageContaining("line 3 ");
  }

  /** Joined to another, it would have the very bytes of a sound file. */
  @Test
  void aPartWithoutAHeaderIsRefusedAsAFileOfItsOwn() {
    assertThatThrownBy(() -> read(Format.CSV, "$IMSI,$K,$OP")).hasMessageContaining("no header");
  }

  @Test
  void aRemarkInTheShapeOfAHeaderCostsNoCard() {
    String file = "imsi,ki,opc\n$IMSI,$K,$OPC\n# IMSI, shop 2, London\n$IMSI,$K,$OPC";
    assertThatCode(() -> read(Format.CSV, file)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"\t", ", "})
  void aRepeatedHeaderWithAUnitCostsNoCard(String separator) throws IOException {
    String header = "IMSI,Ki,OPc,PIN (user)\n";
    String card = "$IMSI,$K,$OPC,1234\n";
    assertThat(read(Format.CSV, (header + card + "# " + header + card).replace(",", separator)))
        .hasExactlyElementsOfTypes(Row.Good.class, Row.Good.class);
  }

  @Test
  void unknownNamesBetweenTabsStopAVendorFile() {
    String file = "var_Out: IMSI/KI/OPC\n$IMSI $K $OPC\nIMSI\tKi (hex)\tOP (hex)\n$IMSI\t$K\t$OP";
    assertThatThrownBy(() -> read(Format.VENDOR, file)).hasMessageContaining("line 3 ");
  }

  @Test
  void soDoesAVarOutThatHasRunIntoADroppedCell() {
    String file = "var_Out: IMSI/KI/KIC\n$IMSI $K $OPVar_out:imsi/ki/op\n$IMSI $K $OP";
    assertThatThrownBy(() -> read(Format.VENDOR, file)).hasMessageContaining("line 2 ");
  }

  @Test
  void aVendorMayRepeatItsColumnsInAComment() throws IOException {
    card(read(Format.VENDOR, "var_Out: IMSI/KI/OPC\n* IMSI   KI   OPC\n$IMSI $K $OPC"));
  }

  @Test
  void aTableBelowSrsransCardsIsNotReadByTheirOrder() throws IOException {
    String users = "Name,IMSI,Key,OP,AMF\nue1,$IMSI,$K,$OP,8000\n";
    assertThat(read(Format.SRSRAN, users + users))
        .filteredOn(Row.Good.class::isInstance)
        .hasSize(2);
    assertThatThrownBy(() -> read(Format.SRSRAN, users + "n,imsi,ki,opc,amf\n1,$IMSI,$K,$OPC,8000"))
        .hasMessageContaining("line 3 ");
  }

  @Test
  void theSameNamesBetweenTabsAreAnotherHeader() {
    String file =
        "var_Out: IMSI/KI/OPC/KIC/NOTE\n$IMSI $K $OPC $OP x\n"
            + "imsi\tki\topc\tkic\tnote\n$IMSI\t$K\t\t$OP\tspare card";
    assertThatThrownBy(() -> read(Format.VENDOR, file)).hasMessageContaining("line 3 ");
  }

  /** A sound file of two cards, with no last line break. */
  private File generate() {
    if (random.nextInt(8) == 0) {
      return headless(Format.SRSRAN, "ue,mil,%s,%s,opc,%s,8000,000000001234,9,dynamic");
    }
    if (random.nextInt(16) == 0) {
      return headless(
          Format.OPEN5GS, "{\"imsi\": \"%s\", \"security\": {\"k\": \"%s\", \"opc\": \"%s\"}}");
    }
    boolean vendor = random.nextInt(4) == 0;
    String separator = vendor ? pick(" ", "\t") : pick(",", ",", ";", "|", "\t", " ");
    boolean blanks = vendor || separator.equals(" ");
    String quote = blanks ? "" : pick("", "", "\"");
    List<String> names =
        new ArrayList<>(List.of(LAYOUTS.get(random.nextInt(LAYOUTS.size())).split(" ", -1)));
    // Half keep the IMSI first, where another file's header is likeliest to fit.
    Collections.shuffle(names.subList(random.nextInt(2), names.size()), random);
    List<String> lines = new ArrayList<>();
    lines.add(pick("", "", "", "Customer: Kestrel", "# IMSI and Ki of the seventh batch"));
    lines.add(
        vendor
            ? pick("var_Out: ", "Var_out:") + String.join("/", names)
            : names.stream().map(name -> quote + name + quote).collect(joining(separator)));
    for (int i = 0; i < 2; i++) {
      cards++;
      lines.add(
          names.stream()
              .map(name -> quote + value(name, blanks) + quote)
              .collect(joining(separator)));
    }
    String total = "Total" + separator + "2";
    lines.add(
        vendor
            ? pick("", "", "* end ", "***")
            : pick(
                "", "", "", separator.repeat(2), total, total + separator, "(2 rows)", "# end "));
    lines.removeIf(String::isEmpty);
    return new File(vendor ? Format.VENDOR : Format.CSV, String.join("\n", lines));
  }

  private File headless(Format format, String row) {
    List<String> lines = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      cards++;
      lines.add(row.formatted(value("imsi", false), value("ki", false), value("opc", false)));
    }
    return new File(format, String.join("\n", lines));
  }

  private String value(String column, boolean blanks) {
    return switch (column) {
      case "imsi" -> "00101%010d".formatted(cards);
      case "msisdn" -> !blanks && random.nextInt(4) == 0 ? "" : "4477%08d".formatted(cards);
      case "sqn", "puk" -> Integer.toString(10_000_000 + random.nextInt(10_000_000));
      case "amf" -> "8000";
      case "note", "shop" -> blanks ? "x" : pick("", "spare card");
      default -> "%016x%016x".formatted(random.nextLong(), random.nextLong());
    };
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Keeps what was read before a stop, as an import does. */
  private static void readInto(Map<String, List<?>> values, File file) throws IOException {
    var options =
        new ReadOptions(
            file.format == Format.CSV || file.format == Format.VENDOR
                ? OptionalInt.of(10)
                : OptionalInt.empty(),
            List.of(),
            Optional.of(OP),
            Optional.empty(),
            false,
            Optional.empty(),
            Optional.empty(),
            Optional.empty(),
            0,
            true);
    var in = new ByteArrayInputStream(file.text.getBytes(UTF_8));
    RowReader reader = RowReader.open(file.format, in, options, (_, _) -> {});
    for (Row row; (row = reader.next()) != null; ) {
      if (row instanceof Row.Good good) {
        SubscriberWrite card = good.write();
        values.put(
            String.valueOf(card.imsi()),
            List.of(
                "k " + card.k(),
                "op " + card.op(),
                "opc " + card.opc(),
                "sqn " + card.sqn(),
                "msisdn " + card.msisdn()));
      }
    }
  }
}
