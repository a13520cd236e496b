package io.kestrel.state.eps;

import static io.kestrel.codec.Level.V6;
import static io.kestrel.codec.Level.V7;
import static io.kestrel.codec.Level.V8;

import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ServingNode;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.table.SubscriberTable;
import org.jspecify.annotations.Nullable;

/**
 * How an MME last saw each phone. An RDR does not say when its text failed. If that was before the
 * last sighting and we believed it, no MME would end the absence, since none knows of it.
 *
 * <p>A row needs no reason for an absence while MNRF is clear, so it keeps the sighting there.
 */
final class Sightings {
  /** Its MME may have failed a text before it saw the phone again. */
  private static final int RETURNED = Absence.UNEXPLAINED - 1;

  /** The same, and the MME has reported room in the phone's memory. */
  private static final int RETURNED_WITH_MEMORY = Absence.UNEXPLAINED - 2;

  /** It has come to an MME that has not had it lately, so only another can have failed a text. */
  private static final int MOVED = Absence.UNEXPLAINED - 3;

  /** The same, and no other MME has had it lately. Its next move is thus no return. */
  private static final int ATTACHED = Absence.UNEXPLAINED - 4;

  private final SubscriberTable table;

  Sightings(SubscriberTable table) {
    this.table = table;
  }

  /**
   * A ULR has registered the MME for SMS.
   *
   * @param lastIndex the row's registered index before it
   */
  void onUlr(int row, Applying entry, Host mme, @Nullable ServingNode previous, long lastIndex) {
    int last = table.absence(row);
    boolean lately = isSighting(last) && lastIndex > entry.retransmissionIndex();
    boolean returns =
        previous == null
            ? lately
            : previous.host().key() == mme.key() || (lately && last != ATTACHED);
    if (returns || last == RETURNED_WITH_MEMORY || !entry.since(V7)) {
      onReturned(row, entry, false);
    } else {
      table.setAbsence(row, previous == null ? ATTACHED : MOVED);
    }
  }

  /** The serving MME has found the phone again, or room in it. */
  void onReturned(int row, Applying entry, boolean memoryAvailable) {
    if (entry.since(V6)) {
      boolean room = memoryAvailable || table.absence(row) == RETURNED_WITH_MEMORY;
      table.setAbsence(row, room ? RETURNED_WITH_MEMORY : RETURNED);
    }
  }

  /** A text has reached the phone, so an absence that was reported before is over. */
  void onDelivered(int row, Applying entry) {
    if (entry.since(V8) && !isSighting(table.absence(row))) {
      table.setAbsence(row, MOVED);
    }
  }

  /** A report of a full memory is believed. */
  void onMemoryFull(int row) {
    if (table.absence(row) == RETURNED_WITH_MEMORY) {
      table.setAbsence(row, RETURNED);
    }
  }

  /**
   * Whether a reachable phone's text may have failed before the last sighting.
   *
   * @param full whether it failed for a full memory
   * @param namesMme whether the report names the serving MME, and not none
   */
  boolean mayFollowFailure(int row, Applying entry, boolean full, boolean namesMme) {
    if (!entry.since(V6) || table.registeredIndex(row) <= entry.retransmissionIndex()) {
      return false;
    }
    return switch (table.absence(row)) {
      case RETURNED_WITH_MEMORY -> true;
      case RETURNED -> !full;
      case MOVED, ATTACHED -> entry.since(V7) && !full && !namesMme;
      default -> false;
    };
  }

  private static boolean isSighting(int absence) {
    return absence >= ATTACHED && absence <= RETURNED;
  }
}
