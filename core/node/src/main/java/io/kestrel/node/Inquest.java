package io.kestrel.node;

import static io.kestrel.codec.Endpoint.SITES;

import io.kestrel.codec.Decoder;
import io.kestrel.protocol.Digits;
import io.kestrel.raft.Replica;
import io.kestrel.state.Entries;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Command;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the committed entries from a faulty one on say about it. A site's {@link Command.Halted} is
 * its <i>word</i>, which stands until that site's next word, retry or recovery, or any verdict.
 */
final class Inquest {
  final long index;
  final Command faulty;
  private final Replica<?> replica;
  private final Applying times = new Applying();
  private final Command.@Nullable Halted[] words = new Command.Halted[SITES];

  /** By site, the last entry that has ended its word. */
  private final long[] turnIndexes = new long[SITES];

  private final int ownSite;
  private long retryId;
  private long retriedIndex = Long.MAX_VALUE;
  private long readIndex;
  private long nextSetAside = Long.MAX_VALUE;
  private Command.@Nullable SetAside verdict;

  /** The replica has just halted. */
  Inquest(Replica<?> replica, int ownSite) {
    this.replica = replica;
    this.ownSite = ownSite;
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

  long readIndex() {
    return readIndex;
  }

  Command.@Nullable SetAside verdict() {
    return verdict;
  }

  /** The first later entry that has a verdict, or {@link Long#MAX_VALUE}. */
  long nextSetAside() {
    return nextSetAside;
  }

  /** The furthest entry at which a site has halted. That site has applied all before it. */
  long furthestIndex() {
    long furthest = index;
    for (int site = 0; site < SITES; site++) {
      Command.Halted word = wordOf(site);
      furthest = word == null ? furthest : Math.max(furthest, word.index());
    }
    return furthest;
  }

  Command.@Nullable Halted wordOf(int site) {
    Command.Halted word = words[site];
    return word != null && isOfToday(word) ? word : null;
  }

  /** Whether a word that this site has proposed could still come to stand. */
  boolean mayCount(Command.Halted word) {
    return word.readIndex() >= turnIndexes[word.site()] && isOfToday(word);
  }

  boolean hasRetry(long id) {
    return retryId == id;
  }

  /** The entry for which our word stood until our last retry, or {@link Long#MAX_VALUE}. */
  long retriedIndex() {
    return retriedIndex;
  }

  /** A bit for each site that may have applied the entry, and is not waived. */
  int unprovenSites() {
    return IntStream.range(0, SITES).filter(site -> !isCleared(site)).map(site -> 1 << site).sum()
        & ~replica.waivedSites();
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
        || faulty instanceof Command.Retry
        || faulty instanceof Command.Withhold
        || faulty instanceof Command.Resume;
  }

  /**
   * A new generation may have lost the mark. And a site may have taken the state of one that had
   * passed the entry, before that was waived.
   */
  private boolean isOfToday(Command.Halted word) {
    return word.generation() == replica.generations().get(word.site())
        && word.waiver() == replica.waiver();
  }

  private boolean isCleared(int site) {
    return says(site, 0)
        || (says((site + 1) % SITES, 1 << site) && says((site + 2) % SITES, 1 << site));
  }

  private boolean says(int site, int unsentSites) {
    Command.Halted word = wordOf(site);
    return word != null && word.index() == index && (unsentSites & ~word.unsentSites()) == 0;
  }

  private void note(Command command) {
    switch (command) {
      case Command.Halted word ->
          replaceWord(word.site(), word.readIndex() >= turnIndexes[word.site()] ? word : null);
      case Command.RecoverLane lane -> replaceWord(lane.site(), null);
      case Command.Retry(int site, long id) -> {
        if (site == ownSite && id != retryId) {
          Command.Halted word = words[site];
          retryId = id;
          retriedIndex = word == null ? Long.MAX_VALUE : word.index();
        }
        replaceWord(site, null);
      }
      case Command.SetAside one when one.ownIndex() == readIndex -> {
        IntStream.range(0, SITES).forEach(site -> replaceWord(site, null));
        if (one.index() == index) {
          verdict = one;
        } else if (one.index() > index) {
          nextSetAside = Math.min(nextSetAside, one.index());
        }
      }
      default -> {}
    }
  }

  private void replaceWord(int site, Command.@Nullable Halted word) {
    words[site] = word;
    turnIndexes[site] = readIndex;
  }
}
