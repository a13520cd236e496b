package io.kestrel.state.table;

import io.kestrel.codec.Decoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Surcharge;
import io.kestrel.state.part.Chunks;
import io.kestrel.store.Column;
import io.kestrel.store.Memory;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The continuous backups that follow a partition, and the raises of SEQs that any of them lacks. A
 * restore passes only SEQs near those that its backup has, so a card that is far beyond them gets
 * no vector. See journal/what-a-backup-covers.md.
 */
public final class Coverage {
  /** Above a resynchronisation's usual lead. With a waiver, it still fits a restore's 2^25. */
  public static final long FAR_SEQS = 3 << 22;

  // The kinds of its chunks.
  private static final int FOLLOWERS = 92;
  private static final int RAISES = 93;
  private static final int LEDGERS = 205;

  // A row's last raise, the sum since it was last covered or far, and the raise that made it far.
  private static final Column INDEX = SparseTable.KEY.next(48);
  private static final Column SEQS = INDEX.next(24);
  private static final Column FAR_INDEX = SEQS.next(48);

  private final Memory memory;

  /** By its id, the last entry that each follower is known to have stored. */
  private final NavigableMap<Integer, Long> followers = new TreeMap<>();

  /** The ids of the ledgers in which backups are entered. Only the first partition has any. */
  private final Set<Integer> ledgers = new TreeSet<>();

  /** Null while every follower has every raise. */
  private @Nullable SparseTable raises;

  private long raiseIndex;
  private long farIndex;
  private long coveredIndex = Long.MAX_VALUE;

  // The last surcharge that was announced, its entry, and a follower that need not read that.
  private Surcharge announced = Surcharge.NONE;
  private long announcedIndex;
  private int notedBy;

  Coverage(Memory memory) {
    this.memory = memory;
  }

  public Set<Integer> followers() {
    return followers.keySet();
  }

  public Set<Integer> ledgers() {
    return ledgers;
  }

  public void note(Maintenance.NoteLedger note) {
    if (!note.inUse()) {
      ledgers.remove(note.ledger());
    } else if (ledgers.size() < Maintenance.NoteLedger.MAX_LEDGERS) {
      ledgers.add(note.ledger());
    }
  }

  public boolean hasFarCards() {
    return farIndex > coveredIndex;
  }

  public boolean isFar(int row) {
    return hasFarCards() && raises != null && raises.get(row, FAR_INDEX) > coveredIndex;
  }

  /** Whether it is worth an entry. So an idle cluster writes none. */
  public boolean isNews(Maintenance.Cover report) {
    Long known = followers.get(report.follower());
    return known == null
        || known < Math.min(Math.max(raiseIndex, announcedIndex), report.stored().index());
  }

  public Answer cover(Maintenance.Cover report) {
    if (followers.size() == Maintenance.Cover.MAX_FOLLOWERS
        && !followers.containsKey(report.follower())) {
      return Refusal.CONFLICT.answer();
    }
    followers.merge(report.follower(), report.stored().index(), Math::max);
    onFollowersChanged();
    return Answer.DONE;
  }

  public void end(Maintenance.EndCover end) {
    followers.keySet().removeIf(end::names);
    onFollowersChanged();
  }

  public Surcharge announced() {
    return announced;
  }

  public void announce(Maintenance.AnnounceSurcharge raise, long index) {
    announced = raise.least();
    announcedIndex = index;
    notedBy = raise.notedBy();
  }

  /** Whether a restore from any follower's folder would pass this surcharge. */
  public boolean covers(Surcharge least) {
    return followers.entrySet().stream()
        .allMatch(one ->
            announced.equals(least)
                && (one.getKey() == notedBy || one.getValue() >= announcedIndex));
  }

  /** Whether every follower has each raise of this row. */
  boolean hasAllOf(int row) {
    return raises == null || raises.get(row, INDEX) <= coveredIndex;
  }

  void vacate(int row) {
    if (raises != null) {
      raises.remove(row);
    }
  }

  void onRaise(int row, long seqs, long index) {
    if (seqs <= 0 || index <= coveredIndex) {
      return;
    }
    long sum = uncoveredSeqs(row) + seqs;
    openRaises().put(row, INDEX, index);
    openRaises().put(row, SEQS, sum > FAR_SEQS ? 0 : sum);
    raiseIndex = index;
    if (sum > FAR_SEQS) {
      farIndex = index;
      openRaises().put(row, FAR_INDEX, index);
    }
  }

  public void save(Chunks chunks) {
    if (!followers.isEmpty() || announcedIndex != 0) {
      chunks.add(
          FOLLOWERS,
          out ->
              out.putLong(raiseIndex)
                  .putLong(farIndex)
                  .put(announced)
                  .putLong(announcedIndex)
                  .putInt(notedBy)
                  .putAll(
                      followers.entrySet(),
                      one -> out.putInt(one.getKey()).putLong(one.getValue())));
    }
    if (raises != null) {
      chunks.addRows(RAISES, raises.rows);
    }
    if (!ledgers.isEmpty()) {
      chunks.add(LEDGERS, out -> out.putAll(ledgers, out::putInt));
    }
  }

  /** Returns false if the kind of chunk is another's. */
  public boolean load(int kind, Decoder in) {
    if (kind == FOLLOWERS) {
      raiseIndex = in.getLong();
      farIndex = in.getLong();
      announced = Surcharge.decode(in);
      announcedIndex = in.getLong();
      notedBy = in.getInt();
      in.getAll(one -> Map.entry(one.getInt(), one.getLong()))
          .forEach(one -> followers.put(one.getKey(), one.getValue()));
      onFollowersChanged();
    } else if (kind == RAISES) {
      openRaises().load(in);
    } else if (kind == LEDGERS) {
      ledgers.addAll(in.getAll(Decoder::getInt));
    }
    return kind == FOLLOWERS || kind == RAISES || kind == LEDGERS;
  }

  public void close() {
    if (raises != null) {
      raises.close();
      raises = null;
    }
  }

  private long uncoveredSeqs(int row) {
    return raises != null && raises.get(row, INDEX) > coveredIndex ? raises.get(row, SEQS) : 0;
  }

  private SparseTable openRaises() {
    if (raises == null) {
      raises = new SparseTable(FAR_INDEX, memory);
    }
    return raises;
  }

  private void onFollowersChanged() {
    coveredIndex = followers.values().stream().reduce(Long.MAX_VALUE, Math::min);
    if (raiseIndex <= coveredIndex) {
      raiseIndex = 0;
      farIndex = 0;
      close();
    }
  }
}
