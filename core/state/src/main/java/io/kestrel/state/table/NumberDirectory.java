package io.kestrel.state.table;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ClaimReply;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.store.Column;
import io.kestrel.store.KeyIndex;
import io.kestrel.store.Lookahead;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;

/**
 * Which subscriber last claimed each MSISDN of this partition. A claim is never released, and is
 * only a hint until the subscriber's record confirms it.
 *
 * <p>A version is only compared with one that was read a moment before, so it may wrap round.
 */
public final class NumberDirectory {
  private static final Column MSISDN = Column.at(0, Digits.BITS);
  private static final Column IMSI = MSISDN.next(Digits.BITS);
  private static final Column VERSION = IMSI.next(26);

  public final Rows rows;
  public final KeyIndex index;
  private long doubt;

  public NumberDirectory(Memory memory) {
    rows = new Rows(VERSION.end(), memory);
    index = new KeyIndex(rows, MSISDN, memory);
  }

  /**
   * Not 0 while any number may lack its claim, because this partition may have lost changes. Each
   * loss has a mark of its own.
   */
  public long doubt() {
    return doubt;
  }

  public void beginDoubt(long mark) {
    doubt = mark;
  }

  /** A mending that began before the latest loss ends nothing. */
  public void endDoubt(long mark) {
    if (mark == doubt) {
      doubt = 0;
    }
  }

  public Answer.Claim find(long msisdn) {
    int row = index.find(msisdn);
    return row < 0 ? new Answer.Claim(Digits.NONE, 0) : claimAt(row);
  }

  /** Writes the same answer. */
  public void find(long msisdn, Encoder out) {
    int row = index.find(msisdn);
    ClaimReply.put(
        out,
        row < 0 ? Digits.NONE : rows.get(row, IMSI),
        row < 0 ? 0 : (int) rows.get(row, VERSION));
  }

  public void expect(long msisdn, Lookahead lookahead) {
    lookahead.add(index, msisdn, VERSION.end(), null);
  }

  public Answer.Claim claim(Provision.ClaimNumber request) {
    int row = index.find(request.msisdn());
    if (row < 0) {
      row = index.add(request.msisdn());
    }
    Answer.Claim held = claimAt(row);
    if (held.imsi() == Digits.NONE
        || held.imsi() == request.imsi()
        || held.version() == request.takeOverVersion()) {
      rows.put(row, IMSI, request.imsi());
      // The holder's own claim raises it too: that defeats a takeover that began before.
      rows.put(row, VERSION, held.version() + 1);
    }
    return claimAt(row);
  }

  /** Adds rows of formats 1 to 4: an MSISDN, an IMSI and a version of 32 bits. */
  public void loadEarlier(Decoder page) {
    while (page.remaining() > 0) {
      int row = index.add(page.getLong());
      rows.put(row, IMSI, page.getLong());
      rows.put(row, VERSION, page.getInt());
    }
  }

  private Answer.Claim claimAt(int row) {
    return new Answer.Claim(rows.get(row, IMSI), (int) rows.get(row, VERSION));
  }
}
