package io.kestrel.node.state;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.store.KeyIndex;
import io.kestrel.store.Lookahead;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;

/**
 * Which subscriber last claimed each MSISDN of this partition. A claim is never released, and is
 * only a hint until the subscriber's record confirms it.
 *
 * <pre>0 MSISDN   8 IMSI   16 version</pre>
 */
public final class NumberDirectory {
  private static final int IMSI = 8;
  private static final int VERSION = 16;
  private static final int ROW_BYTES = 20;

  final Rows rows;
  final KeyIndex index;

  NumberDirectory(Memory memory) {
    rows = new Rows(ROW_BYTES, memory);
    index = new KeyIndex(rows, memory);
  }

  public Answer.Claim find(long msisdn) {
    int row = index.find(msisdn);
    return row < 0 ? new Answer.Claim(Digits.NONE, 0) : claimAt(row);
  }

  public void expect(long msisdn, Lookahead lookahead) {
    lookahead.add(index, msisdn, null);
  }

  Answer.Claim claim(Provision.ClaimNumber request) {
    int row = index.find(request.msisdn());
    if (row < 0) {
      row = index.add(request.msisdn());
    }
    Answer.Claim held = claimAt(row);
    if (held.imsi() == Digits.NONE
        || held.imsi() == request.imsi()
        || held.version() == request.takeOverVersion()) {
      rows.putLong(row, IMSI, request.imsi());
      // The holder's own claim raises it too: that defeats a takeover that began before.
      rows.putInt(row, VERSION, held.version() + 1);
    }
    return claimAt(row);
  }

  private Answer.Claim claimAt(int row) {
    return new Answer.Claim(rows.getLong(row, IMSI), rows.getInt(row, VERSION));
  }
}
