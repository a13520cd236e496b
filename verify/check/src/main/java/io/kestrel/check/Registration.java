package io.kestrel.check;

import java.util.List;
import org.agrona.collections.IntArrayList;

/**
 * Where one subscriber may be registered, and what its MMEs believe. Once settled, it packs into
 * one word: the value, the last MME that failed, and flags.
 */
final class Registration {
  private static final int VALUE_BIAS = 8;
  private static final long BELIEVED = 1L << 32;
  private static final long CANCELLED = 1L << 33;
  private static final long FAILED_AS_BUSY = 1L << 34;
  private static final long DOUBTED = 1L << 35;

  final Register register;

  /** The MMEs whose last news was a successful ULA. */
  final IntArrayList believers = fewMmes();

  /** The MMEs whose last ULR succeeded, and that have been cancelled since. */
  final IntArrayList cancelled = fewMmes();

  /** The believers with a failed ULR that may take effect last, and so leave them cancelled. */
  private final IntArrayList doubters = fewMmes();

  /** The last MME whose ULR may no longer take effect, or ABSENT. It only explains violations. */
  int failedMme;

  boolean failedAsBusy;

  /** What the latest query found, and when it was sent. */
  int lastSeen;

  long lastSeenNanos;

  Registration(long stragglerNanos) {
    register = new Register(Register.ANY, stragglerNanos);
  }

  /** Becomes what the word says, whatever it was before. */
  void unpack(long word) {
    int value = ((int) word & 0xffff) - VALUE_BIAS;
    register.settleOn(value);
    believers.clear();
    cancelled.clear();
    doubters.clear();
    lastSeenNanos = Write.LONG_AGO;
    failedMme = ((int) word >>> 16) - 1;
    failedAsBusy = (word & FAILED_AS_BUSY) != 0;
    if ((word & BELIEVED) != 0) {
      believers.addInt(value);
    }
    if ((word & CANCELLED) != 0) {
      cancelled.addInt(value);
    }
    if ((word & DOUBTED) != 0) {
      doubters.addInt(value);
    }
  }

  /** The word of a subscriber that no MME has heard of. It is never 0. */
  static long word(int value) {
    return (long) value + VALUE_BIAS;
  }

  static boolean isCancelled(long word) {
    return (word & CANCELLED) != 0;
  }

  static boolean isBelieved(long word) {
    return (word & BELIEVED) != 0;
  }

  /** The word, or 0 while there is more to remember than a word holds. */
  long pack() {
    if (!register.isSettled()) {
      return 0;
    }
    int value = register.writes().getFirst().value;
    boolean believed = believers.containsInt(value);
    if (believers.size() > (believed ? 1 : 0)) {
      return 0;
    }
    return word(value)
        | (long) (failedMme + 1) << 16
        | (believed ? BELIEVED : 0)
        | (cancelled.containsInt(value) ? CANCELLED : 0)
        | (doubters.containsInt(value) ? DOUBTED : 0)
        | (failedAsBusy ? FAILED_AS_BUSY : 0);
  }

  /** Who may be registered. A query well after the last change decides those that are in doubt. */
  List<Integer> possibleValues(long stragglerNanos) {
    List<Write> writes = register.writes().stream().filter(w -> !w.witness).toList();
    boolean seenSince =
        writes.stream().allMatch(w -> lastSeenNanos - stragglerNanos > w.closedNanos);
    return seenSince ? List.of(lastSeen) : writes.stream().map(w -> w.value).toList();
  }

  boolean awaitsCancel(long stragglerNanos) {
    return believers.size() > 1 || !possibleValues(stragglerNanos).containsAll(believers);
  }

  /** Whether this node has had its answer, and no request can have changed anything since. */
  boolean isSurelyAt(int node) {
    return believers.containsInt(node)
        && !doubters.containsInt(node)
        && register.writes().stream().allMatch(write -> write.value == node && !write.isOpen());
  }

  void onUpdateEnded(int mme, boolean success, boolean hasStraggler) {
    boolean believes = success || believers.containsInt(mme);
    forget(mme);
    if (believes) {
      believers.addInt(mme);
    }
    if (believes && (!success || hasStraggler)) {
      doubters.addInt(mme);
    }
  }

  void onCancelled(int mme) {
    if (believers.fastUnorderedRemoveInt(mme) && !doubters.fastUnorderedRemoveInt(mme)) {
      cancelled.addInt(mme);
    }
  }

  void forget(int mme) {
    believers.fastUnorderedRemoveInt(mme);
    cancelled.fastUnorderedRemoveInt(mme);
    doubters.fastUnorderedRemoveInt(mme);
  }

  /** The other constructors make room for ten. */
  private static IntArrayList fewMmes() {
    return new IntArrayList(new int[2], 0, IntArrayList.DEFAULT_NULL_VALUE);
  }
}
