package io.kestrel.state.ims;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ShSubscription;
import io.kestrel.state.notice.Carrier;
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

  // A place holds one word: the subject's number, the server's id, and the site that took the SNR.
  private static final int SUBJECT_BITS = 12;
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

  /** One subscription. Its PNRs go by the site first. */
  record Held(Subject subject, Host server, int site, long expirySeconds) {
    static Held of(ShSubscription wish, long msisdn, int site) {
      return new Held(Subject.of(wish, msisdn), wish.server(), site, wish.expirySeconds());
    }

    @Nullable Held findIn(List<Held> all) {
      return all.stream().filter(this::isSameAs).findAny().orElse(null);
    }

    boolean isSameAs(Held other) {
      return server.key() == other.server.key() && subject.equals(other.subject);
    }
  }

  private final OwedNotices notices;
  private final SparseTable places;
  private final Catalogue<Host> servers =
      new Catalogue<>(MAX_SERVERS, Host::fingerprint, same -> same, new PeerKeys());

  /** None is ever removed, since a PNR can outlast its subscription. */
  private final List<Subject> subjects = new ArrayList<>();

  ShSubscriptions(OwedNotices notices, Memory memory) {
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
              subjects.get(word >> SITE_BITS + Catalogue.ID_BITS),
              servers.get(serverIn(word)),
              word & (1 << SITE_BITS) - 1,
              places.get(key, EXPIRY)));
    }
    return held;
  }

  /** For subscriptions of which at most one server is new. */
  boolean hasRoomFor(List<Held> all) {
    long unknown = all.stream().map(Held::subject).filter(each -> !subjects.contains(each)).count();
    return all.size() <= ShSubscription.MAX
        && subjects.size() + unknown <= 1 << SUBJECT_BITS
        && all.stream().allMatch(each -> servers.hasRoomFor(each.server));
  }

  /** Replaces a subscriber's subscriptions by as many of these as there is room for. */
  void set(int row, List<Held> all) {
    for (long key = firstKey(row); places.get(key, WORD) != 0; key++) {
      servers.release(serverIn((int) places.get(key, WORD)));
      places.put(key, WORD, 0);
    }
    long key = firstKey(row);
    for (Held each : all) {
      if (key - firstKey(row) < ShSubscription.MAX && hasRoomFor(List.of(each))) {
        if (!subjects.contains(each.subject)) {
          subjects.add(each.subject);
        }
        long ids =
            (long) subjects.indexOf(each.subject) << Catalogue.ID_BITS
                | servers.acquire(each.server);
        places.put(key, WORD, ids << SITE_BITS | each.site);
        places.put(key++, EXPIRY, each.expirySeconds);
      }
    }
  }

  /** For a subscription that is, or has been, stored. */
  void owe(long imsi, long msisdn, Held held) {
    long topic = (long) subjects.indexOf(held.subject) << Digits.BITS | msisdn;
    notices.oweInIms(
        imsi,
        Owed.Kind.NOTIFICATION,
        held.server,
        topic,
        Carrier.of(Carrier.ANY_ROUTE, held.site),
        0,
        Withdrawn.NOTHING);
  }

  Subject subjectOf(Owed owed) {
    return subjects.get((int) (owed.topic() >>> Digits.BITS));
  }

  static long numberOf(Owed owed) {
    return owed.topic() & (1L << Digits.BITS) - 1;
  }

  void save(Chunks chunks) {
    if (!subjects.isEmpty()) {
      chunks.add(SERVERS, servers::save);
      chunks.addAll(SUBJECTS, List.copyOf(subjects));
      chunks.addRows(PLACES, places.rows);
    }
  }

  boolean load(int kind, Decoder in) {
    switch (kind) {
      case SERVERS -> servers.load(in, Host::decode);
      case SUBJECTS -> subjects.addAll(in.getAll(Subject::decode));
      case PLACES -> {
        int first = places.rows.size();
        places.load(in);
        for (int place = first; place < places.rows.size(); place++) {
          servers.hold(serverIn((int) places.rows.get(place, WORD)));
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

  private static int serverIn(int word) {
    return word >> SITE_BITS & (1 << Catalogue.ID_BITS) - 1;
  }
}
