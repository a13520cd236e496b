package io.kestrel.node.lane;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.state.table.GivenInds;
import java.util.BitSet;

/**
 * The rows of a lane's {@link IndSlots} that the log may not have.
 *
 * <p>An AIR has its row in the cache, so it adds to the next report at once. Any other row is only
 * marked, and is read again when its turn comes. A mark turns the report so far into marks too, so
 * the report's last word on a row is always what the table has.
 */
final class Unreported {
  static final int MAX_REPORT_BYTES = 4096 * GivenInds.REPORTED_BYTES;

  final Encoder report = new Encoder();
  final BitSet marked = new BitSet();

  void add(int row, int orders) {
    if (report.size() < MAX_REPORT_BYTES) {
      GivenInds.encode(row, orders, report);
    } else {
      mark(row);
    }
  }

  void mark(int row) {
    markReport();
    marked.set(row);
  }

  void markReport() {
    if (report.size() > 0) {
      markAll(new Decoder(report.array(), 0, report.size()));
      report.clear();
    }
  }

  /** Takes back a report that the log may not have taken. */
  void onFailed(byte[] sent) {
    markReport();
    markAll(new Decoder(sent));
  }

  private void markAll(Decoder rows) {
    while (rows.remaining() > 0) {
      marked.set(GivenInds.nextRow(rows));
    }
  }
}
