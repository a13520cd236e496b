package io.kestrel.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.importer.read.ReadOptions;
import io.kestrel.importer.read.Row;
import io.kestrel.importer.read.RowReader;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Subscriber;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** Reads a text in which $IMSI, $K, $OP and $OPC stand for one card's. */
abstract class Reading {
  static final String K = "465b5ce8b199b49faa5f0a2ee238a6bc";
  static final String OP = "cdc202d5123e20f62b6d676ac72cb318";
  static final String OPC = "cd63cb71954a9f4e48a5994e37a02baf";
  static final String IMSI = "001010000000001";
  static final String TRANSPORT_KEY = "000102030405060708090a0b0c0d0e0f";

  static final String LONG_KEY = TRANSPORT_KEY + "101112131415161718191a1b1c1d1e1f";

  OptionalInt radix = OptionalInt.empty();
  Optional<TransportKey> transportKey = Optional.empty();

  Optional<KnownCard> knownCard = Optional.empty();
  long seqJump;
  boolean update;
  final List<String> notes = new ArrayList<>();

  List<Row> read(Format format, String text) throws IOException {
    byte[] bytes =
        text.replace("$IMSI", IMSI)
            .replace("$K", K)
            .replace("$OPC", OPC)
            .replace("$OP", OP)
            .getBytes(UTF_8);
    var options =
        new ReadOptions(
            radix,
            List.of(),
            format == Format.VENDOR ? Optional.of(OP) : Optional.empty(),
            transportKey,
            false,
            knownCard.or(() -> transportKey.map(_ -> new KnownCard(IMSI, K, OP, null, null, null))),
            Optional.empty(),
            Optional.empty(),
            seqJump,
            update);
    RowReader reader =
        RowReader.open(
            format,
            new ByteArrayInputStream(bytes),
            options,
            (line, note) -> notes.add(line + ": " + note));
    List<Row> rows = new ArrayList<>();
    for (Row row; (row = reader.next()) != null; ) {
      rows.add(row);
    }
    return rows;
  }

  static String error(List<Row> rows) {
    assertThat(rows.getFirst()).isInstanceOf(Row.Bad.class);
    return ((Row.Bad) rows.getFirst()).error();
  }

  /** The only row, which must be the known card. */
  static Subscriber card(List<Row> rows) {
    assertThat(rows).singleElement().isInstanceOf(Row.Good.class);
    Subscriber subscriber = ((Row.Good) rows.getFirst()).write().toSubscriber(Digits.pack(IMSI));
    assertThat(HexFormat.of().formatHex(subscriber.keys())).isEqualTo(K + OPC);
    return subscriber;
  }
}
