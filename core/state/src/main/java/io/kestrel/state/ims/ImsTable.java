package io.kestrel.state.ims;

import io.kestrel.codec.Decoder;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsIdentities;
import io.kestrel.protocol.ImsProfile;
import io.kestrel.protocol.ImsRegistration;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Scscf;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.table.Catalogue;
import io.kestrel.state.table.PeerKeys;
import io.kestrel.store.Column;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The IMS state of a partition's subscribers, by their rows. It takes no memory until used. */
final class ImsTable {
  // The kinds of its chunks.
  private static final int NAMES = 60;
  private static final int ROWS = 61;
  private static final int KNOWN_DOMAINS = 62;

  /** With names of the greatest length, they still fit one chunk. */
  private static final int MAX_SCSCFS = 512;

  private static final Column SCSCF = Column.at(0, Catalogue.ID_BITS);
  private static final Column STATE = SCSCF.next(2);
  private static final Column SEQ = STATE.next(43);

  /** Whether an SAA may have been on its way at the last MAR or SAR. */
  private static final Column ANSWERING = SEQ.next(1);

  /**
   * Whether the identities, or the SIM of an unseen S-CSCF, have changed since the last
   * registration.
   */
  private static final Column RENAMED = ANSWERING.next(1);

  /** The entry of the last MAR or SAR. */
  private static final Column INDEX = RENAMED.next(44);

  /** Whether an I-CSCF has since found the S-CSCF dead. */
  private static final Column REASSIGNING = INDEX.next(1);

  // What the S-CSCF knows. The last two are parts of fingerprints.
  private static final Column MSISDN = REASSIGNING.next(Digits.BITS);
  private static final Column DOMAINS = MSISDN.next(12);
  private static final Column HAS_PROFILE = DOMAINS.next(1);
  private static final Column SERVICE = HAS_PROFILE.next(42);
  private static final Column KEYS = SERVICE.next(44);

  /** The way of those SAAs. Without any, it names the site of the last MAR. */
  private static final Column CARRIER = Column.at(KEYS.end() * Byte.SIZE, Long.SIZE);

  private static final ImsRegistration.State[] STATES = ImsRegistration.State.values();

  final Rows rows;
  private final Catalogue<Scscf> scscfs =
      new Catalogue<>(MAX_SCSCFS, Scscf::fingerprint, same -> same, new PeerKeys());

  /** None is ever removed, since an RTR must name identities that the catalogue has forgotten. */
  private final List<ImsService.Domains> domains = new ArrayList<>();

  /** Hears of each row whose {@link #RENAMED} changes, since a backup holds that. */
  private final IntConsumer onRenamed;

  ImsTable(Memory memory, IntConsumer onRenamed) {
    this.onRenamed = onRenamed;
    rows = new Rows(CARRIER.end(), memory);
  }

  int size() {
    return rows.size();
  }

  @Nullable Scscf scscf(int row) {
    int id = (int) get(row, SCSCF);
    return id == Catalogue.NONE ? null : scscfs.get(id);
  }

  /** Those that serve any subscriber. */
  List<Scscf> scscfs() {
    return scscfs.held().toList();
  }

  List<ImsService.Domains> knownDomains() {
    return List.copyOf(domains);
  }

  /** AUTHENTICATING also for a row without an S-CSCF. */
  ImsRegistration.State state(int row) {
    return STATES[(int) get(row, STATE)];
  }

  /** Whether the S-CSCF may hold a profile, also one from before it was last replaced. */
  boolean mayHaveProfile(int row) {
    return get(row, HAS_PROFILE) != 0;
  }

  boolean isRenamed(int row) {
    return get(row, RENAMED) != 0;
  }

  void noteRenamed(int row, boolean renamed) {
    if (changedIndex(row) != 0) {
      setRenamed(row, renamed);
    }
  }

  /** The same where no S-CSCF is known, since another HSS may have registered the user. */
  void refuseRefreshes(int row) {
    rows.growTo(row + 1);
    setRenamed(row, true);
  }

  private void setRenamed(int row, boolean renamed) {
    if (isRenamed(row) != renamed) {
      rows.put(row, RENAMED, renamed ? 1 : 0);
      onRenamed.accept(row);
    }
  }

  boolean isReassigning(int row) {
    return get(row, REASSIGNING) != 0;
  }

  /** Until the next MAR or SAR. The row must have an S-CSCF. */
  void beginReassignment(int row) {
    rows.put(row, REASSIGNING, 1);
  }

  /** The subscriber's number at the last MAR or SAR. */
  long knownNumber(int row) {
    return get(row, MSISDN);
  }

  long lastSeq(int row) {
    return get(row, SEQ);
  }

  long carrier(int row) {
    return get(row, CARRIER);
  }

  /** No SAA is on its way once this entry is quiet. */
  long answerIndex(int row) {
    return get(row, ANSWERING) == 0 ? 0 : changedIndex(row);
  }

  void noteCarrier(int row, long carrier, boolean answering) {
    rows.put(row, CARRIER, carrier);
    rows.put(row, ANSWERING, answering ? 1 : 0);
  }

  long changedIndex(int row) {
    return get(row, INDEX);
  }

  boolean wasAssignedBy(int row, Applying entry) {
    return changedIndex(row) == entry.index() && get(row, SCSCF) != Catalogue.NONE;
  }

  boolean hasRoomFor(Scscf scscf, ImsService service) {
    return scscfs.hasRoomFor(scscf) && hasRoomFor(service.domains());
  }

  boolean hasRoomFor(ImsService.Domains more) {
    return domains.size() <= DOMAINS.max() || domains.contains(more);
  }

  /** The {@link #topic} of identities that have no number. */
  long topicOf(ImsService.Domains known) {
    return (long) placeOf(known) << Digits.BITS | Digits.NONE;
  }

  /** The same for the domains of a topic. */
  static long withoutNumber(long topic) {
    return topic & ~MSISDN.max() | Digits.NONE;
  }

  private int placeOf(ImsService.Domains known) {
    if (!domains.contains(known)) {
      domains.add(known);
    }
    return domains.indexOf(known);
  }

  void assign(
      int row, Applying entry, Scscf scscf, ImsRegistration.State state, ImsProfile profile) {
    // Most SARs are refreshes, and need no search.
    int id = (int) get(row, SCSCF);
    if (scscf.equals(scscf(row))) {
      scscfs.hold(id);
    } else {
      id = scscfs.acquire(scscf);
    }
    clear(row, entry);
    rows.put(row, SCSCF, id);
    rows.put(row, STATE, state.ordinal());
    rows.put(row, MSISDN, profile.msisdn());
    rows.put(row, DOMAINS, placeOf(profile.service().domains()));
  }

  /** The SEQ and the note of the keys stay. */
  void clear(int row, Applying entry) {
    rows.growTo(row + 1);
    scscfs.release((int) rows.get(row, SCSCF));
    rows.put(row, SCSCF, Catalogue.NONE);
    rows.put(row, STATE, 0);
    rows.put(row, REASSIGNING, 0);
    rows.put(row, INDEX, entry.index());
  }

  void vacate(int row) {
    scscfs.release((int) get(row, SCSCF));
    rows.clear(row);
  }

  void noteVector(int row, long seq, long keysFingerprint) {
    rows.put(row, SEQ, seq);
    noteKeys(row, keysFingerprint);
  }

  void noteKeys(int row, long fingerprint) {
    rows.put(row, KEYS, markOfKeys(fingerprint));
  }

  /** Until the next MAR, the keys count as new. */
  void noteOtherKeys(int row, long fingerprint) {
    rows.growTo(row + 1);
    noteKeys(row, ~fingerprint);
  }

  /** False if no keys were ever noted, as after a restore. */
  boolean knowsOtherKeys(int row, long fingerprint) {
    return get(row, KEYS) != 0 && get(row, KEYS) != markOfKeys(fingerprint);
  }

  void noteProfile(int row, boolean mayHaveOne) {
    rows.put(row, HAS_PROFILE, mayHaveOne ? 1 : 0);
  }

  void noteService(int row, long fingerprint) {
    rows.put(row, SERVICE, fingerprint & SERVICE.max());
  }

  /** The low bits of its fingerprint. */
  long knownService(int row) {
    return get(row, SERVICE);
  }

  /** Whether it serves any subscriber, or has lately. */
  boolean knows(Scscf scscf) {
    return scscfs.known(scscf.fingerprint()) != null;
  }

  /** Makes a further host known, if there is room, without giving it the place of the first. */
  void noteBeside(Scscf known, Scscf further) {
    int id = scscfs.acquire(known);
    if (scscfs.hasRoomFor(further)) {
      scscfs.release(scscfs.acquire(further));
    }
    scscfs.release(id);
  }

  boolean knowsService(int row, long fingerprint) {
    return get(row, SERVICE) == (fingerprint & SERVICE.max());
  }

  /** Stands for the identities that the S-CSCF knows. It is the topic of a notice. */
  long topic(int row) {
    return get(row, DOMAINS) << Digits.BITS | get(row, MSISDN);
  }

  ImsIdentities identities(long imsi, long topic) {
    return new ImsIdentities(
        imsi, topic & MSISDN.max(), domains.get((int) (topic >>> Digits.BITS)));
  }

  void save(Chunks chunks) {
    chunks.add(NAMES, scscfs::save);
    chunks.addAll(KNOWN_DOMAINS, List.copyOf(domains));
    chunks.addRows(ROWS, rows);
  }

  boolean load(int kind, Decoder in) {
    switch (kind) {
      case NAMES -> scscfs.load(in, Scscf::decode);
      case KNOWN_DOMAINS -> domains.addAll(in.getAll(ImsService.Domains::decode));
      case ROWS -> {
        int first = rows.size();
        rows.load(in);
        for (int row = first; row < rows.size(); row++) {
          scscfs.hold((int) rows.get(row, SCSCF));
        }
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  long bytes() {
    return (long) rows.size() * CARRIER.end();
  }

  void close() {
    rows.close();
  }

  private static long markOfKeys(long fingerprint) {
    return (fingerprint & KEYS.max()) | 1;
  }

  private long get(int row, Column column) {
    return row < rows.size() ? rows.get(row, column) : 0;
  }
}
