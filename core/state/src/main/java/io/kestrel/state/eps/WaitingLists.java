package io.kestrel.state.eps;

import static io.kestrel.codec.Level.V6;
import static io.kestrel.codec.Level.V7;
import static java.util.stream.Collectors.toMap;

import io.kestrel.codec.Decoder;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.table.Catalogue;
import io.kestrel.state.table.PeerKeys;
import io.kestrel.state.table.ShardTables;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.store.Column;
import io.kestrel.store.KeyIndex;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The SMS centres that wait for each subscriber (TS 23.040 3.2.6). A list has up to four
 * SC-Addresses, and a place for each host that has asked in their names. The first four places are
 * in the subscriber's table, and the few lists that need more have a row here.
 */
final class WaitingLists {
  static final int MAX_ADDRESSES = 4;
  static final int MAX_HOSTS = 16;

  // With the longest names, both catalogues and the profiles still fit one message of a transfer.
  static final int MAX_CENTRES = 8192;

  private static final int FIRST_PLACES = SubscriberTable.MAX_WAITING;
  private static final Column SUBSCRIBER = Column.at(0, Integer.SIZE);
  private static final List<Column> FURTHER_PLACES =
      Stream.iterate(SUBSCRIBER.next(Catalogue.ID_BITS), last -> last.next(Catalogue.ID_BITS))
          .limit(MAX_HOSTS - FIRST_PLACES)
          .toList();

  final Catalogue<ServiceCentre> centres;
  final Rows further;
  private final KeyIndex index;
  private final SubscriberTable subscribers;

  WaitingLists(SubscriberTable subscribers, ShardTables tables) {
    Memory memory = tables.memory;
    centres = newCentres(tables.centreKeys);
    this.subscribers = subscribers;
    further = new Rows(FURTHER_PLACES.getLast().end(), memory);
    index = new KeyIndex(further, SUBSCRIBER, memory);
  }

  /** Nearly every ULR asks this, of a list that is empty. */
  List<ServiceCentre> of(int row) {
    List<ServiceCentre> found = List.of();
    for (int place = 0, end = places(row); place < end; place++) {
      int id = id(row, place);
      if (id != Catalogue.NONE) {
        found = found.isEmpty() ? new ArrayList<>() : found;
        found.add(centres.get(id));
      }
    }
    return found;
  }

  /** Before level 6, any host of the address stood for all: {@code byHost} is then false. */
  boolean has(int row, ServiceCentre centre, boolean byHost) {
    return placeOf(row, centre, byHost) >= 0;
  }

  /** Returns whether the centre is on the list now. */
  boolean add(int row, Applying entry, ServiceCentre centre) {
    if (has(row, centre, entry.since(V6))) {
      return true;
    }
    List<ServiceCentre> all = of(row);
    boolean full =
        all.size() >= MAX_ADDRESSES
            && all.stream()
                    .mapToLong(ServiceCentre::address)
                    .filter(address -> address != centre.address())
                    .distinct()
                    .count()
                >= MAX_ADDRESSES;
    if (full || !centres.hasRoomFor(centre)) {
      return false;
    }
    if (all.size() == (entry.since(V7) ? MAX_HOSTS : FIRST_PLACES)) {
      vacate(row, entry.since(V7) ? placeOfLargestAddress(all) : sharedPlace(row, all, centre));
    }
    int place = 0;
    while (place < places(row) && id(row, place) != Catalogue.NONE) {
      place++;
    }
    set(row, place, centres.acquire(centre));
    return true;
  }

  /** Only entries before level 5 do this. */
  void removeAddress(int row, ServiceCentre centre) {
    int place = placeOf(row, centre, false);
    if (place >= 0) {
      vacate(row, place);
    }
  }

  void clear(int row) {
    for (int place = 0, end = places(row); place < end; place++) {
      vacate(row, place);
    }
  }

  /**
   * Takes a host that will never return off every list, and says how many places it had. Another
   * host of its address gets each, since the two may share one queue of texts.
   */
  int forget(long hostKey) {
    if (centres.held().noneMatch(centre -> centre.host().key() == hostKey)) {
      return 0;
    }
    Map<Long, ServiceCentre> heirs =
        centres
            .held()
            .filter(centre -> centre.host().key() != hostKey)
            .collect(toMap(ServiceCentre::address, centre -> centre, (first, _) -> first));
    int places = 0;
    for (int row = 0; row < subscribers.size(); row++) {
      for (int place = 0, end = places(row); place < end; place++) {
        int id = id(row, place);
        if (id != Catalogue.NONE && centres.get(id).host().key() == hostKey) {
          ServiceCentre heir = heirs.get(centres.get(id).address());
          vacate(row, place);
          if (heir != null && !has(row, heir, true)) {
            set(row, place, centres.acquire(heir));
          }
          places++;
        }
      }
    }
    return places;
  }

  void onRowLoaded(int row) {
    int places = subscribers.has(row, SubscriberTable.Flag.EXTRAS) ? FIRST_PLACES : 1;
    for (int place = 0; place < places; place++) {
      centres.hold(subscribers.waiting(row, place));
    }
  }

  void loadFurther(Decoder page) {
    int first = further.size();
    further.load(page);
    index.addLoaded();
    for (int row = first; row < further.size(); row++) {
      for (Column place : FURTHER_PLACES) {
        centres.hold((int) further.get(row, place));
      }
    }
  }

  long bytes() {
    return further.bytes() + index.bytes();
  }

  void close() {
    index.close();
    further.close();
  }

  /** In a full list that address has at least four hosts, so three others are still alerted. */
  private static int placeOfLargestAddress(List<ServiceCentre> all) {
    return IntStream.range(0, all.size())
        .boxed()
        .max(
            Comparator.comparingLong(place ->
                all.stream().filter(each -> each.address() == all.get(place).address()).count()))
        .orElseThrow();
  }

  /** Before level 7: a place of the newcomer's own address, or else of one that has two. */
  private int sharedPlace(int row, List<ServiceCentre> all, ServiceCentre newcomer) {
    int spare = placeOf(row, newcomer, false);
    for (int place = 0; spare < 0; place++) {
      int first = placeOf(row, all.get(place), false);
      spare = first < place ? first : -1;
    }
    return spare;
  }

  private int placeOf(int row, ServiceCentre centre, boolean byHost) {
    for (int place = 0, end = places(row); place < end; place++) {
      int id = id(row, place);
      if (id != Catalogue.NONE
          && centres.get(id).address() == centre.address()
          && (!byHost || centres.get(id).host().key() == centre.host().key())) {
        return place;
      }
    }
    return -1;
  }

  private void vacate(int row, int place) {
    int id = id(row, place);
    if (id != Catalogue.NONE) {
      centres.release(id);
      set(row, place, Catalogue.NONE);
    }
  }

  private int places(int row) {
    if (!subscribers.has(row, SubscriberTable.Flag.EXTRAS)) {
      return 1; // Places are filled in order, and the second sets that flag for good.
    }
    return further.size() == 0 || index.find(row) < 0 ? FIRST_PLACES : MAX_HOSTS;
  }

  private int id(int row, int place) {
    return place < FIRST_PLACES
        ? subscribers.waiting(row, place)
        : (int) further.get(index.find(row), FURTHER_PLACES.get(place - FIRST_PLACES));
  }

  private void set(int row, int place, int id) {
    subscribers.touch(row);
    if (place < FIRST_PLACES) {
      subscribers.setWaiting(row, place, id);
    } else {
      int own = index.find(row);
      further.put(own < 0 ? index.add(row) : own, FURTHER_PLACES.get(place - FIRST_PLACES), id);
    }
  }

  static Catalogue<ServiceCentre> newCentres(PeerKeys keys) {
    return new Catalogue<>(
        MAX_CENTRES,
        centre -> centre.host().fingerprint() + centre.address(),
        centre -> centre,
        keys);
  }
}
