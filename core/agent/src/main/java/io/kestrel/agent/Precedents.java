package io.kestrel.agent;

import io.kestrel.agent.peers.PeerLink;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Gist;
import org.jspecify.annotations.Nullable;

/** One thread's precedents, in buckets by their hashes. To lose one costs only a full reading. */
final class Precedents {
  private static final int BUCKET = 4;
  private static final int MOST_PLACES = 1 << 15;
  private static final int SWEPT_AT_ONCE = 64;

  /**
   * After so many, a gist must come twice. A peer whose requests all differ would otherwise fill
   * the old generation.
   */
  private static final int TAKEN_AT_FIRST_SIGHT = 1024;

  private static final int LATEST_KEPT = 256;
  private static final int MISSES_KEPT = 1 << 12;

  private @Nullable Precedent[] places = new Precedent[16 * BUCKET];

  /** By place, so that a search touches no other precedent than the one that it finds. */
  private int[] hashes = new int[places.length];

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  private final @Nullable Precedent[] latest = new Precedent[LATEST_KEPT];
  private int[] misses = new int[0];
  private int taken;
  private int swept;

  /** The one that this connection's last such request had, if that still stands. */
  @Nullable Precedent latest(PeerLink link, Command command, Level level) {
    Precedent known = latest[placeOfLatest(link, command)];
    return known != null && known.isOn(link) && known.stands(level) ? known : null;
  }

  @Nullable Precedent find(PeerLink link, Gist gist, Level level) {
    int hash = Precedent.hashOf(link, gist);
    for (int i = 0; i < BUCKET; i++) {
      int place = hash + i & places.length - 1;
      Precedent known = places[place];
      if (hashes[place] != hash || known == null) {
        continue;
      }
      fetched = known.fetchForRequest();
      if (known.isOn(link) && gist.is(known.gist) && known.stands(level)) {
        latest[placeOfLatest(link, known.command)] = known;
        return known;
      }
    }
    return null;
  }

  /** Notes a request that had none, and returns whether it is worth one. */
  boolean wants(int hash) {
    if (taken < TAKEN_AT_FIRST_SIGHT) {
      return true;
    }
    misses = misses.length == 0 ? new int[MISSES_KEPT] : misses;
    boolean again = misses[hash & MISSES_KEPT - 1] == hash;
    misses[hash & MISSES_KEPT - 1] = hash;
    return again;
  }

  void add(Precedent precedent, Level level) {
    taken = Math.min(taken + 1, TAKEN_AT_FIRST_SIGHT);
    while (!place(precedent, level)) {
      if (places.length == MOST_PLACES) {
        put(precedent, precedent.hash + swept % BUCKET & places.length - 1);
        return;
      }
      @Nullable Precedent[] old = places;
      places = new Precedent[2 * old.length];
      hashes = new int[places.length];
      for (Precedent kept : old) {
        if (kept != null) {
          place(kept, level);
        }
      }
    }
  }

  /** Looks at a few, so that in time no closed connection is kept in memory. */
  void sweep(Level level) {
    latest[swept % LATEST_KEPT] = null;
    for (int i = 0; i <= SWEPT_AT_ONCE; i++) {
      swept = swept + 1 & places.length - 1;
      Precedent known = places[swept];
      if (known != null && !known.stands(level)) {
        places[swept] = null;
      }
    }
  }

  private static int placeOfLatest(PeerLink link, Command command) {
    return (int) link.id() + command.ordinal() & LATEST_KEPT - 1;
  }

  private boolean place(Precedent precedent, Level level) {
    for (int i = 0; i < BUCKET; i++) {
      int place = precedent.hash + i & places.length - 1;
      Precedent known = places[place];
      if (known == null || !known.stands(level)) {
        put(precedent, place);
        return true;
      }
    }
    return false;
  }

  private void put(Precedent precedent, int place) {
    places[place] = precedent;
    hashes[place] = precedent.hash;
  }
}
