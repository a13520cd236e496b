package io.kestrel.state.notice;

import static io.kestrel.state.notice.NoticeTable.NONE;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.ServingNode;
import io.kestrel.state.part.Batches;
import io.kestrel.state.table.ShardTables;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A partition's {@link OwedNotices} as a snapshot has them. The notices are loaded first. */
public final class SavedNotices {
  /** A live copy. Its notice has the same id. */
  public record Copy(long imsi, long id, long carrier, long index, int flags, boolean owed)
      implements Encodable {
    public static Copy decode(Decoder in) {
      return new Copy(
          in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getByte(), in.getBoolean());
    }

    @Override
    public void encode(Encoder out) {
      out.putLong(imsi).putLong(id).putLong(carrier).putLong(index).putByte(flags).putBoolean(owed);
    }
  }

  /** What level 7 has added to an alert, and level 9 to a PNR. */
  public record Alert(long imsi, long id, boolean acceptedOnce, int availableUntil)
      implements Encodable {
    public static Alert decode(Decoder in) {
      return new Alert(in.getLong(), in.getLong(), in.getBoolean(), in.getInt());
    }

    @Override
    public void encode(Encoder out) {
      out.putLong(imsi).putLong(id).putBoolean(acceptedOnce).putInt(availableUntil);
    }
  }

  private final NoticeTable table;
  private final LiveCopies copies;
  private final ShardTables tables;

  SavedNotices(NoticeTable table, LiveCopies copies, ShardTables tables) {
    this.table = table;
    this.copies = copies;
    this.tables = tables;
  }

  /** Every row, and every fresh cancel. */
  public Batches<Owed> all() {
    List<Owed> fresh = new ArrayList<>();
    for (long id = copies.firstId(); id < copies.endId(); id++) {
      if (copies.isFresh(id)) {
        fresh.add(table.fresh.read(id));
      }
    }
    return new FrozenNotices<>(
        table, (then, row) -> then.isUsed(row) ? then.read(row) : null, fresh);
  }

  public List<Copy> copies() {
    List<Copy> saved = new ArrayList<>();
    for (long id = copies.firstId(); id < copies.endId(); id++) {
      int row = copies.row(id);
      if (row != NONE) {
        saved.add(
            new Copy(
                copies.isFresh(id) ? table.fresh.imsi(id) : table.imsi(row),
                id,
                copies.carrier(id),
                copies.index(id),
                copies.flags(id),
                copies.isFresh(id) || table.isOwed(row)));
      }
    }
    return saved;
  }

  public Batches<Alert> alerts() {
    return new FrozenNotices<>(table, SavedNotices::alertOf, List.of());
  }

  private static @Nullable Alert alertOf(NoticeTable table, int row) {
    return table.isOwed(row)
            && (table.kind(row) == Owed.Kind.ALERT
                || table.availableUntil(row) != Notice.Alert.NO_TIME)
        ? new Alert(
            table.imsi(row), table.id(row), table.wasAcceptedOnce(row), table.availableUntil(row))
        : null;
  }

  public void load(Alert alert) {
    int row = table.find(alert.imsi(), alert.id());
    table.setAvailableUntil(row, alert.availableUntil());
    if (alert.acceptedOnce()) {
      table.setAcceptedOnce(row);
    }
  }

  public void load(Owed notice) {
    Host target = tables.share(new ServingNode(notice.target(), Digits.NONE)).host();
    table.add(notice, target);
  }

  public void load(Copy copy) {
    int row = table.find(copy.imsi(), copy.id());
    copies.add(copy.id(), row, copy.carrier(), copy.index(), copy.flags());
    if (!copy.owed()) {
      table.clearDebt(row);
    }
  }
}
