package io.kestrel.state.ims;

import static io.kestrel.codec.Level.V8;
import static io.kestrel.codec.Level.V9;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.ShSubscription;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Carrier;
import io.kestrel.state.notice.NoticeTable;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.table.Catalogue;
import io.kestrel.state.table.PeerKeys;
import io.kestrel.state.table.SparseTable;
import io.kestrel.store.Column;
import io.kestrel.store.Memory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which application servers want to hear of what, and the PNRs that they are owed. A subscriber's
 * subscriptions fill its first places, so the first empty place ends them.
 */
final class ShSubscriptions {
  // The kinds of its chunks.
  private static final int SERVERS = 71;
  private static final int SUBJECTS = 72;
  private static final int PLACES = 73;

  /** With names of the greatest length, they still fit one chunk. */
  private static final int MAX_SERVERS = 512;

  // A place holds one word: the sites that found it expired, the subject's number, the server's id,
  // and the site that took the SNR.
  private static final int SITE_BITS = 2;
  private static final Column WORD = SparseTable.KEY.next(Integer.SIZE);
  private static final Column EXPIRY = WORD.next(Integer.SIZE);

  /**
   * What many subscriptions have in common.
   *
   * @param uri the public identity without its digits
   */
  record Subject(String uri, ShSubscription.Data data, String serviceIndication)
      implements Encodable {
    static Subject of(ShSubscription wish, long msisdn) {
      return new Subject(
          wish.publicIdentity().replace("+" + Digits.unpack(msisdn), "+"),
          wish.data(),
          wish.serviceIndication());
    }

    String identity(long msisdn) {
      return ShSubscription.identityOf(msisdn, uri);
    }

    static Subject decode(Decoder in) {
      return new Subject(in.getString(), in.getEnum(ShSubscription.Data.values()), in.getString());
    }

    @Override
    public void encode(Encoder out) {
      out.putString(uri).putEnum(data).putString(serviceIndication);
    }
  }

  /**
   * One subscription. Its PNRs go by the site first.
   *
   * @param expiredAt a bit for each site by whose date it has expired
   */
  record Held(Subject subject, Host server, int site, long expirySeconds, int expiredAt) {
    static Held of(ShSubscription wish, long msisdn, int site) {
      return new Held(Subject.of(wish, msisdn), wish.server(), site, wish.expirySeconds(), 0);
    }

    Held seenAt(int someSite, long wallSeconds) {
      boolean expired = expirySeconds < Math.min(wallSeconds, ShSubscription.NEVER);
      int sites = expired ? expiredAt | 1 << someSite : expiredAt & ~(1 << someSite);
      return sites == expiredAt ? this : new Held(subject, server, site, expirySeconds, sites);
    }

    @Nullable Held findIn(List<Held> all) {
      return all.stream().filter(this::isSameAs).findAny().orElse(null);
    }

    boolean isSameAs(Held other) {
      return server.key() == other.server.key() && subject.equals(other.subject);
    }
  }

  private final OwedNotices notices;
  private final Predicate<Level> isAt;
  private final SparseTable places;
  private final Catalogue<Host> servers =
      new Catalogue<>(MAX_SERVERS, Host::fingerprint, same -> same, new PeerKeys());

  private final Subjects subjects = new Subjects(this::notifiedSubjects);

  ShSubscriptions(OwedNotices notices, Predicate<Level> isAt, Memory memory) {
    this.isAt = isAt;
    this.notices = notices;
    places = new SparseTable(EXPIRY, memory);
  }

  /** A list that the caller may change. */
  List<Held> of(int row) {
    List<Held> held = new ArrayList<>(0);
    for (long key = firstKey(row); places.get(key, WORD) != 0; key++) {
      int word = (int) places.get(key, WORD);
      held.add(
          new Held(
              subjects.get(subjectIn(word)),
              servers.get(serverIn(word)),
              word & (1 << SITE_BITS) - 1,
              places.get(key, EXPIRY),
              word >> SITE_BITS + Catalogue.ID_BITS + Subjects.BITS));
    }
    return held;
  }

  /**
   * Whether a server means one subscription by both. From level 9 on the URI does not count, since
   * all of a user's identities share its data.
   */
  boolean areAlike(Held one, Held other) {
    return isAt.test(V9)
        ? one.server.key() == other.server.key()
            && one.subject.data == other.subject.data
            && one.subject.serviceIndication.equals(other.subject.serviceIndication)
        : one.isSameAs(other);
  }

  @Nullable Held findAlike(Held wanted, List<Held> all) {
    Held same = wanted.findIn(all);
    return same != null
        ? same
        : all.stream().filter(each -> areAlike(wanted, each)).findAny().orElse(null);
  }

  boolean haveBeenUsed() {
    return !subjects.all().isEmpty();
  }

  boolean hasRoomFor(Applying entry, List<Held> all) {
    long newServers =
        all.stream()
            .mapToLong(each -> each.server.fingerprint())
            .filter(each -> !servers.holds(each))
            .distinct()
            .count();
    return all.size() <= ShSubscription.MAX
        && subjects.hasRoomFor(entry, subjectsOf(all))
        && (newServers == 0 || servers.held().count() + newServers <= MAX_SERVERS);
  }

  /**
   * Replaces a subscriber's subscriptions. Before level 8 a put did not ask for room, and lost the
   * rest.
   */
  void set(Applying entry, int row, List<Held> all) {
    for (long key = firstKey(row); places.get(key, WORD) != 0; key++) {
      int word = (int) places.get(key, WORD);
      servers.release(serverIn(word));
      subjects.count(subjectIn(word), -1);
      places.put(key, WORD, 0);
    }
    long key = firstKey(row);
    List<Subject> kept = subjectsOf(all);
    for (Held each : all) {
      if (key - firstKey(row) < ShSubscription.MAX
          && servers.hasRoomFor(each.server)
          && subjects.admit(entry, each.subject, kept)) {
        int subject = subjects.numberOf(each.subject);
        subjects.count(subject, 1);
        long ids =
            ((long) each.expiredAt << Subjects.BITS | subject) << Catalogue.ID_BITS
                | servers.acquire(each.server);
        places.put(key, WORD, ids << SITE_BITS | each.site);
        places.put(key++, EXPIRY, each.expirySeconds);
      }
    }
  }

  /** The same, where those that go were withdrawn or have expired, and so are owed no PNR. */
  void keepOnly(Applying entry, int row, long imsi, List<Held> all) {
    for (Owed owed : notices.of(imsi)) {
      Held held =
          entry.since(V8) && owed.kind() == Owed.Kind.NOTIFICATION ? behind(row, owed) : null;
      if (held != null && findAlike(held, all) == null) {
        notices.remove(imsi, owed.id());
      }
    }
    set(entry, row, all);
  }

  /** The subscription for which a PNR is owed, unless that has ended. */
  @Nullable Held behind(int row, Owed pnr) {
    return findAlike(new Held(subjectOf(pnr), pnr.target(), 0, 0, 0), of(row));
  }

  /** Returns false if there is no room for it. */
  boolean admit(Applying entry, Subject subject) {
    return subjects.admit(entry, subject, List.of());
  }

  /** For a subject that is admitted, as those of all stored subscriptions are. */
  void owe(long imsi, long msisdn, Held held) {
    long topic = (long) subjects.numberOf(held.subject) << Digits.BITS | msisdn;
    notices.oweInIms(
        imsi,
        Owed.Kind.NOTIFICATION,
        held.server,
        topic,
        Carrier.of(Carrier.ANY_ROUTE, held.site),
        0,
        Withdrawn.NOTHING);
    if (held.expirySeconds != ShSubscription.NEVER && isAt.test(V9)) {
      notices.limitPnr(imsi, held.server, topic, (int) Math.max(1, held.expirySeconds));
    }
  }

  /** That of the subscription when the PNR became owed, which may have ended it. */
  long expiryOf(Owed pnr) {
    int seconds = notices.availableUntil(pnr);
    return seconds == Notice.Alert.NO_TIME ? ShSubscription.NEVER : Integer.toUnsignedLong(seconds);
  }

  Subject subjectOf(Owed owed) {
    return subjects.get((int) (owed.topic() >>> Digits.BITS));
  }

  static long numberOf(Owed owed) {
    return owed.topic() & (1L << Digits.BITS) - 1;
  }

  void save(Chunks chunks) {
    List<Subject> all = subjects.all();
    if (!all.isEmpty()) {
      chunks.add(SERVERS, servers::save);
      chunks.addAll(SUBJECTS, all);
      chunks.addRows(PLACES, places.rows);
    }
  }

  boolean load(int kind, Decoder in) {
    switch (kind) {
      case SERVERS -> servers.load(in, Host::decode);
      case SUBJECTS -> in.getAll(Subject::decode).forEach(subjects::append);
      case PLACES -> {
        int first = places.rows.size();
        places.load(in);
        for (int place = first; place < places.rows.size(); place++) {
          int word = (int) places.rows.get(place, WORD);
          servers.hold(serverIn(word));
          subjects.count(subjectIn(word), word == 0 ? 0 : 1);
        }
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  long bytes() {
    return places.bytes();
  }

  void close() {
    places.close();
  }

  /** A subscriber has one place more than it can fill. */
  private static long firstKey(int row) {
    return row * (ShSubscription.MAX + 1L);
  }

  private IntStream notifiedSubjects() {
    NoticeTable table = notices.table;
    return IntStream.range(1, table.end())
        .filter(row -> table.isOwed(row) && table.kind(row) == Owed.Kind.NOTIFICATION)
        .map(row -> (int) (table.read(row).topic() >>> Digits.BITS));
  }

  private static List<Subject> subjectsOf(List<Held> all) {
    return all.isEmpty() ? List.of() : all.stream().map(Held::subject).toList();
  }

  private static int subjectIn(int word) {
    return word >> SITE_BITS + Catalogue.ID_BITS & (1 << Subjects.BITS) - 1;
  }

  private static int serverIn(int word) {
    return word >> SITE_BITS & (1 << Catalogue.ID_BITS) - 1;
  }
}
