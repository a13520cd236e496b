package io.kestrel.node;

import io.kestrel.codec.Decoder;
import io.kestrel.protocol.Digits;
import io.kestrel.raft.Replica;
import io.kestrel.state.Entries;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Command;
import org.jspecify.annotations.Nullable;

/** What the committed entries from a faulty one on say about it. */
final class Inquest {
  final long index;
  final Command faulty;
  private final Replica<?> replica;
  private final Applying times = new Applying();
  private long readIndex;
  private int haltedSites;
  private int earlierSites;
  private long laterIndex;
  private int laterSites;
  private long nextSetAside = Long.MAX_VALUE;
  private int involvedSites;
  private boolean wasPassed;
  private Command.@Nullable SetAside verdict;

  /** The replica has just halted. */
  Inquest(Replica<?> replica) {
    this.replica = replica;
    readIndex = replica.appliedIndex();
    index = readIndex + 1;
    faulty = Entries.peek(replica.commandAt(index), times);
  }

  void readOn() {
    for (long last = replica.settled().index(); readIndex < last && verdict == null; ) {
      Decoder entry = replica.commandAt(++readIndex);
      if (entry.remaining() > 0) {
        note(Entries.peek(entry, times));
      }
    }
  }

  Command.@Nullable SetAside verdict() {
    return verdict;
  }

  boolean hasHalted(int site) {
    return (haltedSites & 1 << site) != 0;
  }

  boolean hasHaltedEarlier(int site) {
    return site != Replica.NO_OWNER && (earlierSites & 1 << site) != 0;
  }

  /** A later entry whose verdict waits for this site's word, or 0. */
  long laterHaltWithout(int site) {
    return (laterSites & 1 << site) == 0 ? laterIndex : 0;
  }

  /** The first later entry that has a verdict, or {@link Long#MAX_VALUE}. */
  long nextSetAside() {
    return nextSetAside;
  }

  int haltedSites() {
    return Integer.bitCount(haltedSites);
  }

  /** Whether a site that had applied the entry would since have answered or sent anything. */
  boolean involves(int site) {
    return (involvedSites & 1 << site) != 0;
  }

  /** Whether some site is known to have applied the entry, so that later ones may rest on it. */
  boolean wasPassed() {
    return wasPassed;
  }

  /** Whether this replica has applied an entry that the others have set aside. */
  boolean isAtAVerdict() {
    return faulty instanceof Command.SetAside;
  }

  /** Whether it is kept for its subscriber, or else is no more missed than a lost proposal. */
  boolean losesNothing() {
    return faulty.key() != Digits.NONE
        || faulty instanceof Command.Settle
        || faulty instanceof Command.Disown
        || faulty instanceof Command.ReportInds
        || faulty.upkeep() != Command.Upkeep.NONE
        || faulty instanceof Command.Halted
        || faulty instanceof Command.Withhold
        || faulty instanceof Command.Resume;
  }

  private void note(Command command) {
    wasPassed |= times.arrivalIndex() >= index;
    involvedSites |=
        times.servingSites() | (command.site() == Command.NO_SITE ? 0 : 1 << command.site());
    if (command instanceof Command.Halted(int site, long at, boolean earlier)) {
      wasPassed |= at > index;
      if (at == index) {
        haltedSites |= 1 << site;
        earlierSites |= earlier ? 1 << site : 0;
      } else if (at > index && at >= laterIndex) {
        laterSites = (at == laterIndex ? laterSites : 0) | 1 << site;
        laterIndex = at;
      }
    } else if (command instanceof Command.SetAside one && one.ownIndex() == readIndex) {
      if (one.index() == index) {
        verdict = one;
      } else if (one.index() > index) {
        nextSetAside = Math.min(nextSetAside, one.index());
      }
    }
  }
}
