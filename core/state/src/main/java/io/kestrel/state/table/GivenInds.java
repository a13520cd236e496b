package io.kestrel.state.table;

import static io.kestrel.codec.Endpoint.SITES;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.LittleEndian;
import io.kestrel.store.Column;
import io.kestrel.store.Lookahead;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;
import java.util.stream.IntStream;

/**
 * What each site's lane has reported of the INDs that it has given, by the subscriber's row. It
 * outlives that site's disks, and only the lanes know what its bits mean.
 */
public final class GivenInds {
  public static final int BITS = 24;

  /** A report has a row's number and its bits for each subscriber. */
  public static final int REPORTED_BYTES = Integer.BYTES + BITS / Byte.SIZE;

  private static final Column[] OF_SITE =
      IntStream.range(0, SITES).mapToObj(s -> Column.at(s * BITS, BITS)).toArray(Column[]::new);
  private static final int ROW_BYTES = OF_SITE[SITES - 1].end();

  /** Says that all slots of both halves are given, and those that are given first most recently. */
  private static final int ALL_GIVEN = 975 << BITS / 2 | 975;

  public final Rows rows;

  public GivenInds(Memory memory) {
    rows = new Rows(ROW_BYTES, memory);
  }

  /** Its rows alone, as for {@link LastWrites#bytes}. */
  public long bytes() {
    return (long) rows.size() * ROW_BYTES;
  }

  /** It is 0 until the site has reported something. */
  public int get(int row, int site) {
    return row < rows.size() ? (int) rows.get(row, OF_SITE[site]) : 0;
  }

  /** For an IMSI that returns from a grave or a backup, and may have vectors held on any IND. */
  public void assumeAll(int row) {
    rows.growTo(row + 1);
    for (Column site : OF_SITE) {
      rows.put(row, site, ALL_GIVEN);
    }
  }

  /** Adds one subscriber to a report. */
  public static void encode(int row, int inds, Encoder report) {
    report.putInt(row).putShort(inds & 0xffff).putByte(inds >>> Short.SIZE);
  }

  /** Passes one subscriber of a report, and returns its row. */
  public static int nextRow(Decoder report) {
    int row = report.getInt();
    report.skip(REPORTED_BYTES - Integer.BYTES);
    return row;
  }

  /** A lane can have more rows than a log that has lost changes. */
  public void note(int site, byte[] report, int subscribers, Lookahead lookahead) {
    rows.growTo(subscribers);
    for (int at = 0; at < report.length; at += REPORTED_BYTES) {
      int row = LittleEndian.getInt(report, at);
      if (row < subscribers) {
        lookahead.add(rows, row);
      }
    }
    lookahead.fetch();
    for (int at = 0; at < report.length; at += REPORTED_BYTES) {
      int row = LittleEndian.getInt(report, at);
      int lastBytes = LittleEndian.getInt(report, at + REPORTED_BYTES - Integer.BYTES);
      if (row < subscribers) {
        rows.put(row, OF_SITE[site], lastBytes >>> Integer.SIZE - BITS);
      }
    }
  }
}
