package io.kestrel.state.eps;

import io.kestrel.codec.Decoder;
import io.kestrel.protocol.Activity;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Srvcc;
import io.kestrel.protocol.Visit;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.table.Catalogue;
import io.kestrel.state.table.ShardTables;
import io.kestrel.state.table.SparseTable;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.store.Column;
import io.kestrel.store.Rows;
import java.util.List;

/** Each subscriber's {@link Activity}. Of it, only the SRVCC capability goes to a peer. */
public final class Activities {
  // The kinds of its chunks.
  private static final int VISITS = 83;
  private static final int DENIED_MMES = 84;
  private static final int DENIALS = 85;
  private static final int REPORTS = 242;

  // A row of the visits.
  private static final int DEVICE = 0;
  private static final int VISIT = DEVICE + Long.BYTES;
  private static final int ROW_BYTES = VISIT + Long.BYTES;

  private static final Column DENIED_VISIT = SparseTable.KEY.next(Long.SIZE);
  private static final Column REASON = DENIED_VISIT.next(Byte.SIZE);
  private static final Column MME = REASON.next(Catalogue.ID_BITS);

  /** The last NOR that had an SRVCC capability. */
  private static final Column REPORTED = SparseTable.KEY.next(44);

  /** An AIR writes nothing, so a phone that keeps trying must not turn its refusals into writes. */
  private static final int NEWS_SECONDS = 60;

  private final Rows visits;
  private final SparseTable denials;
  private final SparseTable reports;
  private final Catalogue<ServingNode> mmes;
  private final SubscriberTable subscribers;

  Activities(ShardTables tables, SubscriberTable subscribers, Catalogue<ServingNode> mmes) {
    this.subscribers = subscribers;
    this.mmes = mmes;
    visits = subscribers.visits;
    denials = new SparseTable(MME, tables.memory);
    reports = new SparseTable(REPORTED, tables.memory);
  }

  public boolean isNews(Request.NoteDenial note) {
    int row = subscribers.find(note.imsi());
    return row != SubscriberTable.NO_ROW
        && Visit.epochSecond(note.visit()) - Visit.epochSecond(denials.get(row, DENIED_VISIT))
            >= (denials.get(row, REASON) == note.reason().ordinal() ? NEWS_SECONDS : 0);
  }

  /** For a new or a deleted subscriber. Its memory is thus first touched by no ULR. */
  void reset(int row) {
    visits.growTo(row + 1);
    visits.putLong(row, DEVICE, Digits.NONE);
    visits.putLong(row, VISIT, Visit.NONE);
    denials.put(row, DENIED_VISIT, Visit.NONE);
    setMme(row, Catalogue.NONE);
  }

  /**
   * An MME need not name the device in every ULR. An SRVCC capability lasts only until the next (TS
   * 29.272 5.2.1.1.3).
   */
  void onRegistered(int row, long device, long visit) {
    if (visit != Visit.NONE) {
      visits.growTo(row + 1);
      visits.putLong(row, VISIT, visit);
      boolean named = Srvcc.deviceIn(device) != Digits.NONE;
      visits.putLong(row, DEVICE, named ? device : device | device(row));
    }
  }

  /** Returns false, and changes nothing, if the NOR might undo a later one. */
  boolean onNotified(Applying entry, int row, Srvcc srvcc) {
    if (srvcc == Srvcc.UNKNOWN) {
      return true;
    }
    if (srvcc != srvcc(row) && reports.get(row, REPORTED) > entry.stragglerIndex()) {
      return false;
    }
    reports.put(row, REPORTED, entry.index());
    visits.growTo(row + 1);
    visits.putLong(row, DEVICE, srvcc.withDevice(device(row)));
    return true;
  }

  Srvcc srvcc(int row) {
    return row < visits.size() ? Srvcc.in(visits.getLong(row, DEVICE)) : Srvcc.UNKNOWN;
  }

  /** A restore gives back only the network. */
  void onLocated(int row, long plmn) {
    visits.growTo(row + 1);
    visits.putLong(row, VISIT, Visit.inNetwork(plmn));
  }

  void onDenied(int row, Refusal reason, Host mme, long visit) {
    if (row != SubscriberTable.NO_ROW && visit != Visit.NONE) {
      var named = new ServingNode(mme, Digits.NONE);
      denials.put(row, DENIED_VISIT, visit);
      denials.put(row, REASON, reason.ordinal());
      setMme(row, mmes.hasRoomFor(named) ? mmes.acquire(named) : Catalogue.NONE);
    }
  }

  Answer note(Request.NoteDenial note) {
    if (isNews(note)) {
      onDenied(subscribers.find(note.imsi()), note.reason(), note.mme(), note.visit());
    }
    return Answer.DONE;
  }

  void vacate(int row) {
    visits.clear(row);
    setMme(row, Catalogue.NONE);
    denials.remove(row);
    reports.remove(row);
  }

  /** False if the last ULR came before level 7. */
  boolean hasVisit(int row) {
    return row < visits.size() && visits.getLong(row, VISIT) != Visit.NONE;
  }

  long device(int row) {
    return row < visits.size() ? Srvcc.deviceIn(visits.getLong(row, DEVICE)) : Digits.NONE;
  }

  long visit(int row) {
    return row < visits.size() ? visits.getLong(row, VISIT) : Visit.NONE;
  }

  Activity of(int row) {
    return new Activity(
        device(row),
        visit(row),
        denials.get(row, DENIED_VISIT) == Visit.NONE ? List.of() : List.of(denial(row)));
  }

  void save(Chunks chunks) {
    chunks.addRows(VISITS, visits);
    chunks.add(DENIED_MMES, mmes::save);
    chunks.addRows(DENIALS, denials.rows);
    if (reports.rows.size() > 0) {
      chunks.addRows(REPORTS, reports.rows);
    }
  }

  boolean load(int kind, Decoder in) {
    switch (kind) {
      case VISITS -> visits.load(in);
      case DENIED_MMES -> mmes.load(in, ServingNode::decode);
      case DENIALS -> denials.load(in, MME, mmes);
      case REPORTS -> reports.load(in);
      default -> {
        return false;
      }
    }
    return true;
  }

  long bytes() {
    return (long) visits.size() * ROW_BYTES + denials.bytes() + reports.bytes();
  }

  void close() {
    visits.close();
    denials.close();
    reports.close();
  }

  private Activity.Denial denial(int row) {
    int mme = (int) denials.get(row, MME);
    return new Activity.Denial(
        Refusal.values()[(int) denials.get(row, REASON)],
        denials.get(row, DENIED_VISIT),
        mme == Catalogue.NONE ? List.of() : List.of(mmes.get(mme).host()));
  }

  private void setMme(int row, int id) {
    mmes.release((int) denials.get(row, MME));
    denials.put(row, MME, id);
  }
}
