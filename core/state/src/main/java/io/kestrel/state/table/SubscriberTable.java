package io.kestrel.state.table;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Level;
import io.kestrel.codec.LittleEndian;
import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import io.kestrel.state.entry.Applying;
import io.kestrel.store.Column;
import io.kestrel.store.KeyIndex;
import io.kestrel.store.Lookahead;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.agrona.collections.IntIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The subscribers of a partition, off the heap. A row never moves, and has one number at every
 * site. What an AIR reads comes first, then what an SRR reads.
 *
 * <p>A deletion leaves a tombstone, which keeps its row. Only release 0.9.0 has moved some to the
 * {@link Graves}.
 */
public final class SubscriberTable {
  public static final int NO_ROW = -1;
  public static final int MAX_WAITING = 4;
  public static final int MAX_REQUESTS = 3;
  public static final int MAX_WALKS = (1 << Extras.WALKS.bits() + Extras.MORE_WALKS.bits()) - 1;

  private static final int PROFILE_BITS = 13;

  public static final int MAX_PROFILE_ID = (1 << PROFILE_BITS) - 1;

  /** The bits of a row's flags. */
  public enum Flag {
    /** Clear in a tombstone. */
    PROVISIONED,
    BARRED,
    PURGED,
    /** MNRF (TS 23.040 3.2.6). */
    NOT_REACHABLE,
    /** MCEF. */
    MEMORY_FULL,
    STATIC_ADDRESSES,
    /** The last ULR came from another network. */
    ROAMING,
    /** It has a row among the {@link Extras}. */
    EXTRAS
  }

  private static final int FLAGS_OF_TEXTS =
      1 << Flag.NOT_REACHABLE.ordinal()
          | 1 << Flag.MEMORY_FULL.ordinal()
          | 1 << Flag.EXTRAS.ordinal();

  private static final Column IMSI = Column.at(0, Digits.BITS);
  private static final Column FLAGS = IMSI.next(Flag.values().length);
  private static final Column MISSING_FEATURES = FLAGS.next(4);
  private static final Column SMS_DENIED = MISSING_FEATURES.next(1);
  private static final int KEYS = SMS_DENIED.end();
  private static final Column OFFSET = Column.at((KEYS + Subscriber.KEYS_BYTES) * Byte.SIZE, 46);
  private static final Column AMF = OFFSET.next(16);
  private static final Column PROFILE = AMF.next(PROFILE_BITS);
  private static final Column MSISDN = PROFILE.next(Digits.BITS);
  private static final Column ABSENCE = MSISDN.next(8);
  private static final Column MME = ABSENCE.next(Catalogue.ID_BITS);
  private static final Column FIRST_WAITING = MME.next(Catalogue.ID_BITS);
  private static final Column VERSION = FIRST_WAITING.next(32);
  private static final Column REGISTERED = VERSION.next(44);

  // Before format 6 these two were the top of that index, and 0.
  private static final Column HAS_TRAITS = REGISTERED.next(1);
  private static final Column IGNORES_BARS = HAS_TRAITS.next(1);
  private static final Column TRAITS = REGISTERED.next(2);
  private static final int CARRIER = IGNORES_BARS.end();

  /** The keys of the last three ULRs, newest first. */
  private static final int REQUESTS = CARRIER + Long.BYTES;

  private static final int ROW_BYTES = REQUESTS + MAX_REQUESTS * Long.BYTES;

  /** An offset is a SEQ less some windows, so it may be negative. The lowest stands for none. */
  public static final long NO_OFFSET = -1L << OFFSET.bits() - 1;

  /** The low bits of a ULR's key give way to those of the index of the registration before it. */
  private static final long INDEX_MASK = (1 << 20) - 1;

  public final Rows rows;
  public final KeyIndex index;
  public final Extras extras;
  public final LastWrites lastWrites;
  public final Journal journal;
  public final Coverage coverage;
  public final GivenInds givenInds;

  /**
   * Two longs for each row, which a ULR writes. They lie apart, so that no AIR or SRR fetches them.
   */
  public final Rows visits;

  /** By IMSI, for the rows that have the flag. */
  public final Map<Long, List<StaticAddress>> staticAddresses = new HashMap<>();

  /** How many rows are no tombstones. */
  public int provisioned;

  /** How many phones are registered at an MME and not purged, and how many of those are abroad. */
  private int attached;

  private int roaming;

  /** The last entry from level 10 on that has raised a version without a write, or 0. */
  public long voidIndex;

  public final Graves graves;

  /** The rows whose IMSIs were buried. From level 10 on they stay vacant. */
  public final BitSet vacant = new BitSet();

  /** Is given each row that has come back from its grave, and the marks that were buried. */
  public IntIntConsumer exhumed = (_, _) -> {};

  /** No row below it is vacant. */
  private int firstVacant;

  private final Raises raises;

  /** Null while a snapshot is being loaded. */
  private @Nullable Applying applying;

  /** Hears how far an entry has moved a window that may have been in use. */
  public interface Raises {
    void onRaise(long imsi, long seqs, long index);
  }

  public SubscriberTable(Memory memory, Raises raises, GivenInds givenInds) {
    this.raises = raises;
    this.givenInds = givenInds;
    rows = new Rows(ROW_BYTES, memory);
    index = new KeyIndex(rows, IMSI, memory);
    extras = new Extras(memory);
    lastWrites = new LastWrites(memory);
    journal = new Journal(memory, this::imsi);
    coverage = new Coverage(memory);
    graves = new Graves(memory);
    visits = new Rows(2 * Long.BYTES, memory);
  }

  public void beginEntry(Applying entry) {
    applying = entry;
  }

  /** Another table has changed what a backup holds of this IMSI, which may have no row. */
  public void onChanged(long imsi) {
    int row = applying == null ? NO_ROW : index.find(imsi);
    if (row != NO_ROW) {
      touch(row);
    }
  }

  /** Tables call it as they change a row, so that no rule has to remember the backup. */
  public void touch(int row) {
    if (applying != null) {
      journal.touch(applying, row, Level.V8);
    }
  }

  /** One that this entry has stamped, as a ULR does, reaches the backup by its own event. */
  private void onRegistrationChanged(int row) {
    if (applying != null && registeredIndex(row) != applying.index()) {
      touch(row);
    }
  }

  public int size() {
    return rows.size();
  }

  /** The row of a provisioned subscriber, or {@link #NO_ROW}. */
  public int find(long imsi) {
    int row = index.find(imsi);
    return row != NO_ROW && has(row, Flag.PROVISIONED) ? row : NO_ROW;
  }

  /** The same, if it has this number. Any will do for {@link Digits#NONE}. */
  public int find(long imsi, long msisdn) {
    int row = find(imsi);
    return row != NO_ROW && (msisdn == Digits.NONE || msisdn == msisdn(row)) ? row : NO_ROW;
  }

  /** Adds what an AIR reads of a subscriber's row, and the same row of the lane's table. */
  public void expectAir(long imsi, Rows lane, Lookahead lookahead) {
    lookahead.add(index, imsi, PROFILE.end(), lane);
  }

  public void expectSrr(long imsi, Lookahead lookahead) {
    lookahead.add(index, imsi, FIRST_WAITING.end(), null);
  }

  public void expectIms(long imsi, Rows ims, Lookahead lookahead) {
    lookahead.add(index, imsi, CARRIER, ims);
  }

  public void expectUlr(long imsi, Lookahead lookahead) {
    lookahead.add(index, imsi, ROW_BYTES, visits);
  }

  /** The row of an IMSI, which is added as a tombstone if there is none. Only entries may ask. */
  public int findOrAdd(long imsi) {
    int row = index.find(imsi);
    return row == NO_ROW ? add(imsi) : row;
  }

  /** The same, but {@link #NO_ROW} for an IMSI that has never had one. */
  public int recall(long imsi) {
    int row = index.find(imsi);
    return row == NO_ROW && graves.find(imsi) != Graves.NONE ? add(imsi) : row;
  }

  private int add(long imsi) {
    boolean reusesRows = applying != null && !applying.since(Level.V10);
    int row = reusesRows ? vacant.nextSetBit(firstVacant) : NO_ROW;
    if (row < 0) {
      row = index.add(imsi);
    } else {
      index.occupy(row, imsi);
      vacant.clear(row);
    }
    firstVacant = row + 1;

    int grave = graves.find(imsi);
    if (grave != Graves.NONE) {
      raiseOffset(row, graves.offset(grave));
      raiseVersionTo(row, graves.version(grave));
      lastWrites.setWord(row, graves.rows.get(grave, Graves.LAST_WRITE));
      touch(row); // From now on, a backup goes by the row.
      exhumed.accept(row, graves.marks(grave));
      if (!reusesRows) {
        givenInds.assumeAll(row);
      }
    }
    return row;
  }

  /** Whether peers may have written for this IMSI, though no table says so any more. */
  public boolean mayHaveForgotten(Applying entry, int row) {
    return entry.since(Level.V10) && graves.find(imsi(row)) != Graves.NONE;
  }

  /** Whether the registration may have changed after this entry. A grave has forgotten when. */
  public boolean mayHaveMovedAfter(int row, long entryIndex) {
    int grave = graves.size() == 0 ? Graves.NONE : graves.find(imsi(row));
    return registeredIndex(row) > entryIndex
        || (grave != Graves.NONE && graves.touchedIndex(grave) > entryIndex);
  }

  /** Whether a grave could hold all that still counts of a row, which no later entry has used. */
  public boolean fitsAGrave(int row, long lastIndex) {
    return !has(row, Flag.PROVISIONED)
        && Math.max(lastWrites.index(row), registeredIndex(row)) <= lastIndex
        && mme(row) == Catalogue.NONE
        && walks(row) == 0
        && rows.get(row, VERSION) <= Graves.VERSION.max()
        && coverage.hasAllOf(row);
  }

  /** Every other table must have cleared the row. */
  public void bury(Applying entry, int row, int marks) {
    int grave = graves.dig(imsi(row), entry.index());
    graves.rows.put(grave, Graves.MARKS, marks);
    graves.rows.put(grave, Graves.VERSION, version(row));
    graves.rows.put(grave, Graves.OFFSET, rows.get(row, OFFSET));
    graves.rows.put(grave, Graves.LAST_WRITE, lastWrites.word(row));

    extras.index.clear(row);
    lastWrites.rows.clear(row);
    coverage.vacate(row);
    index.vacate(row);
    vacant.set(row);
    firstVacant = Math.min(firstVacant, row);
  }

  public void onRowsLoaded(int firstRow) {
    index.addLoaded();
    for (int row = firstRow; row < size(); row++) {
      if (index.isVacant(row)) {
        vacant.set(row);
      }
      if (mme(row) != Catalogue.NONE) {
        count(rows.get(row, FLAGS), 1);
      }
    }
  }

  public int attached() {
    return attached;
  }

  public int roaming() {
    return roaming;
  }

  /** Adds a row that has an MME to the counts, or takes it out. */
  private void count(long flags, int sign) {
    if ((flags & 1 << Flag.PURGED.ordinal()) == 0) {
      attached += sign;
      roaming += (flags & 1 << Flag.ROAMING.ordinal()) != 0 ? sign : 0;
    }
  }

  // These three read the row, or else the grave.

  /** It is {@link #NO_OFFSET} for an IMSI that was never provisioned. */
  public long offsetOf(long imsi) {
    return lookUp(imsi, this::offset, graves::offset, NO_OFFSET);
  }

  public int versionOf(long imsi) {
    return (int) lookUp(imsi, this::version, graves::version, 0);
  }

  public long lastWriteIndexOf(long imsi) {
    return lookUp(imsi, lastWrites::index, graves::lastWriteIndex, 0);
  }

  /** It changes whenever this IMSI's version does, and seldom otherwise. */
  public long versionIndexOf(long imsi) {
    return Math.max(lastWriteIndexOf(imsi), voidIndex);
  }

  private long lookUp(long imsi, IntToLongFunction ofRow, IntToLongFunction ofGrave, long absent) {
    int row = index.find(imsi);
    if (row != NO_ROW) {
      return ofRow.applyAsLong(row);
    }
    int grave = graves.find(imsi);
    return grave == Graves.NONE ? absent : ofGrave.applyAsLong(grave);
  }

  public long imsi(int row) {
    return rows.get(row, IMSI);
  }

  public void readKeys(int row, byte[] into) {
    // A loop's checks take three times the instructions.
    LittleEndian.putLong(into, 0, rows.getLong(row, KEYS));
    LittleEndian.putLong(into, 8, rows.getLong(row, KEYS + 8));
    LittleEndian.putLong(into, 16, rows.getLong(row, KEYS + 16));
    LittleEndian.putLong(into, 24, rows.getLong(row, KEYS + 24));
  }

  /** Tells two sites' keys apart. */
  public long keysFingerprint(int row) {
    long hash = 0;
    for (int at = 0; at < Subscriber.KEYS_BYTES; at += Long.BYTES) {
      hash = Hashes.mix(hash + rows.getLong(row, KEYS + at));
    }
    return hash;
  }

  public void setKeys(int row, byte[] keys) {
    rows.putBytes(row, KEYS, keys);
  }

  public long offset(int row) {
    return rows.get(row, OFFSET) + NO_OFFSET;
  }

  /** Whether the IMSI was ever provisioned. */
  public boolean hasOffset(int row) {
    return offset(row) != NO_OFFSET;
  }

  /** For a raise that can be of any size. */
  public void raiseOffset(Applying entry, int row, long offset) {
    raiseOffset(entry, row, offset, 0);
  }

  /** A later restore passes {@code jumpSeqs} of it even if no follower stores the row. */
  public void raiseOffset(Applying entry, int row, long offset, long jumpSeqs) {
    if (hasOffset(row)) {
      long seqs = offset - offset(row) - jumpSeqs;
      raises.onRaise(imsi(row), seqs, entry.index());
      coverage.onRaise(row, seqs, entry.index());
    }
    raiseOffset(row, offset);
  }

  /** Nothing lowers an offset. */
  public void raiseOffset(int row, long offset) {
    rows.put(row, OFFSET, Math.clamp(offset, offset(row), ~NO_OFFSET) - NO_OFFSET);
  }

  public int amf(int row) {
    return (int) rows.get(row, AMF);
  }

  public void setAmf(int row, int amf) {
    rows.put(row, AMF, amf);
  }

  public boolean has(int row, Flag flag) {
    return (rows.get(row, FLAGS) & 1 << flag.ordinal()) != 0;
  }

  public void set(int row, Flag flag, boolean value) {
    long word = rows.getLong(row, 0);
    long others = FLAGS.in(word) & ~(1 << flag.ordinal());
    setFirstLong(row, FLAGS.into(word, value ? others | 1 << flag.ordinal() : others));
  }

  private void setFirstLong(int row, long word) {
    long formerFlags = rows.get(row, FLAGS);
    if (formerFlags != FLAGS.in(word) && mme(row) != Catalogue.NONE) {
      count(formerFlags, -1);
      count(FLAGS.in(word), 1);
    }
    rows.putLong(row, 0, word);
  }

  public int profile(int row) {
    return (int) rows.get(row, PROFILE);
  }

  public void setProfile(int row, int id) {
    rows.put(row, PROFILE, id);
  }

  /** How many SEQs were ever reserved on the spare IND. */
  public int walks(int row) {
    return extra(row, Extras.MORE_WALKS) << Extras.WALKS.bits() | extra(row, Extras.WALKS);
  }

  public void setWalks(int row, int walks) {
    setExtra(row, Extras.WALKS, walks % (1 << Extras.WALKS.bits()));
    setExtra(row, Extras.MORE_WALKS, walks >> Extras.WALKS.bits());
  }

  public long msisdn(int row) {
    return rows.get(row, MSISDN);
  }

  public void setMsisdn(int row, long msisdn) {
    rows.put(row, MSISDN, msisdn);
  }

  public int version(int row) {
    return (int) rows.get(row, VERSION);
  }

  public void raiseVersionTo(int row, int least) {
    rows.put(row, VERSION, Math.max(version(row), least));
  }

  /** Only for a write that is then noted among the {@link #lastWrites}. */
  public void raiseVersion(int row) {
    rows.put(row, VERSION, version(row) + 1);
  }

  /** Raises the version alone, so that no write on an earlier one succeeds. */
  public void voidWrites(Applying entry, int row) {
    raiseVersion(row);
    voidIndex = entry.since(Level.V10) ? entry.index() : voidIndex;
  }

  public int mme(int row) {
    return (int) rows.get(row, MME);
  }

  public void setMme(int row, int id) {
    if ((mme(row) == Catalogue.NONE) != (id == Catalogue.NONE)) {
      count(rows.get(row, FLAGS), id == Catalogue.NONE ? -1 : 1);
    }
    rows.put(row, MME, id);
    onRegistrationChanged(row);
  }

  public int missingFeatures(int row) {
    return (int) rows.get(row, MISSING_FEATURES);
  }

  /** Sets all that a ULR does of the row's first long, and clears {@link Flag#PURGED}. */
  public void setAttached(int row, boolean abroad, int missingFeatures, boolean smsDenied) {
    long word = rows.getLong(row, 0);
    long kept = FLAGS.in(word) & ~(1 << Flag.PURGED.ordinal() | 1 << Flag.ROAMING.ordinal());
    word = FLAGS.into(word, abroad ? kept | 1 << Flag.ROAMING.ordinal() : kept);
    word = MISSING_FEATURES.into(word, missingFeatures);
    setFirstLong(row, SMS_DENIED.into(word, smsDenied ? 1 : 0));
  }

  /** Whether the last ULR surely left its mark of roaming, and its MME's way with bars. */
  public boolean hasTraits(int row) {
    return rows.get(row, HAS_TRAITS) != 0;
  }

  public boolean ignoresBars(int row) {
    return rows.get(row, IGNORES_BARS) != 0;
  }

  public void setTraits(int row, boolean ignoresBars) {
    rows.put(row, TRAITS, ignoresBars ? 0b11 : 0b01);
  }

  /** Whether the MME's number for SMS does not count. */
  public boolean isSmsDenied(int row) {
    return rows.get(row, SMS_DENIED) != 0;
  }

  public void setSmsDenied(int row, boolean denied) {
    rows.put(row, SMS_DENIED, denied ? 1 : 0);
    onRegistrationChanged(row);
  }

  /** The {@link Absence} that was last reported: MNRR (TS 23.040 3.2.6). A new row has none. */
  public int absence(int row) {
    return (int) rows.get(row, ABSENCE) ^ Absence.UNEXPLAINED;
  }

  public void setAbsence(int row, int absence) {
    rows.put(row, ABSENCE, absence ^ Absence.UNEXPLAINED);
  }

  public long carrier(int row) {
    return rows.getLong(row, CARRIER);
  }

  public void setCarrier(int row, long carrier) {
    rows.putLong(row, CARRIER, carrier);
  }

  /** The last entry that changed the registration, or reported the phone reachable. */
  public long registeredIndex(int row) {
    return rows.get(row, REGISTERED);
  }

  public void setRegisteredIndex(int row, long logIndex) {
    rows.put(row, REGISTERED, logIndex);
  }

  /** How many ULRs have come after this one, or -1 if it is not remembered. */
  public int requestAge(int row, long requestKey) {
    if (isRequest(row, 0, requestKey)) {
      return 0;
    }
    return isRequest(row, 1, requestKey) ? 1 : isRequest(row, 2, requestKey) ? 2 : -1;
  }

  /** Whether this is the key of the ULR of this age. An empty place has the key 0. */
  public boolean isRequest(int row, int age, long requestKey) {
    return storedPart(request(row, age) ^ requestKey) == 0;
  }

  private long request(int row, int age) {
    return rows.getLong(row, REQUESTS + age * Long.BYTES);
  }

  /** The ULR of this age was applied no later than this entry. */
  public long requestIndex(int row, int age) {
    long last = registeredIndex(row);
    return age == 0 ? last : last - (last - request(row, age - 1) & INDEX_MASK);
  }

  /** No ULR that has been forgotten was applied after this entry. */
  public long forgottenIndex(int row) {
    return requestIndex(row, MAX_REQUESTS);
  }

  /** The key that the next ULR will push out, or 0. */
  public long oldestRequest(int row) {
    return storedPart(rows.getLong(row, ROW_BYTES - Long.BYTES));
  }

  public static long storedPart(long requestKey) {
    return requestKey & ~INDEX_MASK;
  }

  /** Call it before the registration's index is set. */
  public void rememberRequest(int row, long requestKey) {
    rows.putLong(row, REQUESTS + 2 * Long.BYTES, request(row, 1));
    rows.putLong(row, REQUESTS + Long.BYTES, request(row, 0));
    rows.putLong(row, REQUESTS, requestKey & ~INDEX_MASK | registeredIndex(row) & INDEX_MASK);
  }

  /** Remembers a ULR as the one before the latest. */
  public void rememberEarlierRequest(int row, long requestKey) {
    long latest = rows.getLong(row, REQUESTS);
    rows.putLong(row, REQUESTS, requestKey & ~INDEX_MASK | latest & INDEX_MASK);
    rememberRequest(row, latest);
  }

  public void forgetRequests(int row) {
    rows.putBytes(row, REQUESTS, new byte[ROW_BYTES - REQUESTS]);
  }

  /** If not, no centre waits for the phone, and no flag says that it could not take a text. */
  public boolean mayHaveMissedTexts(int row) {
    return (rows.get(row, FLAGS) & FLAGS_OF_TEXTS | rows.get(row, FIRST_WAITING)) != 0;
  }

  /** The id of a waiting SMS centre, or 0. */
  public int waiting(int row, int place) {
    return place == 0 ? (int) rows.get(row, FIRST_WAITING) : extra(row, Extras.waiting(place));
  }

  public void setWaiting(int row, int place, int id) {
    if (place == 0) {
      rows.put(row, FIRST_WAITING, id);
    } else {
      setExtra(row, Extras.waiting(place), id);
    }
  }

  /** Adds rows of formats 1 to 4, which had 120 bytes. */
  public void loadEarlier(Decoder page) {
    while (page.remaining() > 0) {
      int row = index.add(page.getLong());
      setKeys(row, page.getRaw(Subscriber.KEYS_BYTES));
      raiseOffset(row, page.getLong());
      setAmf(row, page.getShort());
      rows.put(row, FLAGS, page.getShort());
      setProfile(row, page.getShort());
      setWalks(row, page.getShort());
      setMsisdn(row, page.getLong());
      rows.put(row, VERSION, page.getInt());
      int mme = page.getShort();
      page.skip(Short.BYTES);
      setCarrier(row, page.getLong());
      setRegisteredIndex(row, page.getLong());
      rows.putBytes(row, REQUESTS, page.getRaw(ROW_BYTES - REQUESTS));
      for (int place = 0; place < MAX_WAITING; place++) {
        setWaiting(row, place, page.getShort());
      }
      rows.put(row, MME, mme); // Last, so that only onRowsLoaded counts it.
    }
  }

  private int extra(int row, Column column) {
    return has(row, Flag.EXTRAS) ? extras.get(row, column) : 0;
  }

  private void setExtra(int row, Column column, int value) {
    if (value != extra(row, column)) {
      set(row, Flag.EXTRAS, true);
      extras.put(row, column, value);
    }
  }
}
