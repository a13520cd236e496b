package io.kestrel.importer.read;

import io.kestrel.importer.KnownCard;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Holds a file's rows back until a known card has shown that its keys are read rightly. */
final class ProvenReader implements RowReader {
  /** The file is read once, since it may be a pipe, so the rows before the card wait in memory. */
  private static final int MAX_HELD_ROWS = 100_000;

  private final RowReader rows;
  private final Queue<Row> held = new ArrayDeque<>();

  ProvenReader(RowReader rows, KnownCard card) throws IOException {
    this.rows = rows;
    for (Row row; held.size() < MAX_HELD_ROWS && (row = rows.next()) != null; ) {
      held.add(row);
      if (row instanceof Row.Good good && Objects.equals(good.write().imsi(), card.imsi())) {
        if (card.fits(good.write())) {
          return;
        }
        throw new IOException(
            "line %d does not give the known card's keys, so no row was taken: check the transport key, --transport-cipher, --transport-iv, --clear-opc and whether the file has OP or OPc"
                .formatted(row.line()));
      }
    }
    String firstError =
        held.stream()
            .filter(Row.Bad.class::isInstance)
            .findFirst()
            .map(bad -> " (line " + bad.line() + " is refused: " + ((Row.Bad) bad).error() + ")")
            .orElse("");
    throw new IOException(
        "none of the first %,d rows is a good one for the known card's imsi, so no row was taken%s"
            .formatted(held.size(), firstError));
  }

  @Override
  public @Nullable Row next() throws IOException {
    return held.isEmpty() ? rows.next() : held.remove();
  }
}
