package io.kestrel.state;

import io.kestrel.aka.Sqn;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.EntryFault;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.Operation;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.Command.Upkeep;
import io.kestrel.state.entry.EntryTimes;
import io.kestrel.state.eps.UlrRules;
import io.kestrel.state.eps.Withholding;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.table.Epochs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The entries that no site could apply, and the subscribers that are set aside with them. A
 * subscriber's entries from the faulty one up to the verdict are kept, and later ones are refused.
 * It also lists the subscribers whose reading throws. See journal/one-bug.md.
 */
public final class Quarantine implements Withholding {
  /** The answer to a {@link Command.Resume} that has left further entries. */
  public static final Refusal MORE_KEPT = Refusal.NOT_HERE;

  /** A fault that hits so many of a partition's subscribers may hit all. */
  public static final int MOST_UNASKED = 16;

  /** The key of an attempt to resume. Its subscriber is set aside already. */
  private static final long ATTEMPT = -2;

  private static final Set<String> OF_NO_SUBSCRIBER =
      Set.of(Operation.CLAIM_NUMBER.name(), Operation.WAITS_ELSEWHERE.name());

  /** This replica has applied an entry that the other two have set aside. */
  public static final class OtherHistoryException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /**
   * One entry or reading that has thrown.
   *
   * @param key an IMSI or number, {@link Digits#NONE}, {@link #ATTEMPT}, or that of an {@link
   *     Upkeep}
   * @param verdictIndex the same as {@code index} if it is about a reading, and no entry
   */
  private record Case(long index, long verdictIndex, long key, String kind, ArrayDeque<byte[]> kept)
      implements Encodable {
    static Case decode(Decoder in) {
      return new Case(
          in.getLong(),
          in.getLong(),
          in.getLong(),
          in.getString(),
          new ArrayDeque<>(in.getAll(Decoder::getBytes)));
    }

    @Override
    public void encode(Encoder out) {
      out.putLong(index).putLong(verdictIndex).putLong(key).putString(kind);
      out.putAll(kept, out::putBytes);
    }

    boolean isOfAReading() {
      return index == verdictIndex;
    }

    boolean stops(long otherKey) {
      return key == otherKey && key != Digits.NONE && !isOfAReading();
    }

    boolean hasSubject() {
      return key > Digits.NONE;
    }

    boolean withholds() {
      return hasSubject() && !OF_NO_SUBSCRIBER.contains(kind);
    }
  }

  private final List<Case> cases = new ArrayList<>();

  /** By IMSI, the entry that last ended its withholding. No cursor of the feed expires. */
  private final Map<Long, Long> releases = new TreeMap<>();

  private final Applying times = new Applying();

  /** How many entries are set aside. */
  public int size() {
    return cases.size() - countUnreadable();
  }

  /** Whether this IMSI or number is set aside. */
  public boolean holds(long key) {
    for (int i = 0; i < cases.size(); i++) {
      if (cases.get(i).stops(key)) {
        return true;
      }
    }
    return false;
  }

  /** Whether this kind of work rests until an operator resumes it. */
  public boolean holds(Upkeep upkeep) {
    return holds(keyOf(upkeep));
  }

  boolean hasASettle() {
    return cases.stream().anyMatch(one -> one.kind.equals(Command.Settle.class.getSimpleName()));
  }

  @Override
  public List<Long> withheld() {
    return cases.stream().filter(Case::withholds).map(Case::key).distinct().toList();
  }

  @Override
  public boolean isUnreadable(long imsi) {
    return !cases.isEmpty()
        && cases.stream().anyMatch(one -> one.isOfAReading() && one.key == imsi);
  }

  @Override
  public List<Long> releasedAfter(long index) {
    return releases.entrySet().stream()
        .filter(one -> one.getValue() > index)
        .map(Map.Entry::getKey)
        .toList();
  }

  public boolean mayWithhold(long imsi) {
    return imsi != Digits.NONE && !isUnreadable(imsi) && countUnreadable() < MOST_UNASKED;
  }

  public List<EntryFault> faults() {
    return cases.stream()
        .filter(one -> one.key != ATTEMPT)
        .map(one ->
            new EntryFault(
                one.index,
                one.hasSubject() ? one.key : Digits.NONE,
                one.kind,
                one.isOfAReading() ? EntryFault.Stage.UNREADABLE : EntryFault.Stage.SET_ASIDE,
                one.kept.size()))
        .toList();
  }

  /** It does not look the subscriber up, since that may be what throws. */
  void withhold(long index, long imsi) {
    if (mayWithhold(imsi)) {
      cases.add(new Case(index, index, imsi, "READ", new ArrayDeque<>()));
    }
  }

  /** Call it before the entry that a verdict further on in the log has set aside. */
  void open(Command.SetAside verdict, Command faulty) {
    long key = faulty instanceof Command.Resume ? ATTEMPT : keyOf(faulty);
    boolean timedOut = verdict.expiringImsi() != Digits.NONE;
    cases.add(
        new Case(
            verdict.index(),
            verdict.ownIndex(),
            timedOut ? verdict.expiringImsi() : key,
            timedOut ? "TIMEOUT" : faulty.kind(),
            new ArrayDeque<>()));
  }

  /**
   * The answer to an entry that is kept, passed over or refused, or null for any other.
   *
   * @param ulrImsi spares a usual ULR its decoding, and is {@link Digits#NONE} for other entries
   */
  @Nullable Answer intercept(long index, Decoder entry, long ulrImsi, UlrRules ulrs) {
    Command command = ulrImsi == Digits.NONE ? Entries.peek(entry, times) : null;
    long key = command == null ? ulrImsi : keyOf(command);
    for (int i = 0; i < cases.size(); i++) {
      Case one = cases.get(i);
      if (index == one.index || one.stops(key)) {
        if (index > one.verdictIndex) {
          return Refusal.BUSY.answer();
        }
        if (one.hasSubject() && one.stops(key)) {
          int start = entry.position();
          one.kept.add(
              Entries.peek(entry, times) instanceof Command.Register ulr
                  ? Entries.withCommand(entry, ulrs.spelledOut(ulr))
                  : Arrays.copyOfRange(entry.array(), start, start + entry.remaining()));
        }
        return Refusal.FATE_UNKNOWN.answer();
      }
      // A waived site that had applied the entry has given the copies of notices other numbers.
      if (index < one.verdictIndex && command instanceof Command.Settle && isOfLevel10(entry)) {
        return Refusal.FATE_UNKNOWN.answer();
      }
    }
    return null;
  }

  void onVerdict(Applying entry, Command.SetAside verdict, Epochs epochs) {
    if (verdict.ownIndex() == entry.index()) {
      if (find(verdict.index()) == null) {
        throw new OtherHistoryException();
      }
      cases.removeIf(one -> one.index == verdict.index() && one.key == ATTEMPT);
      if (!entry.since(Level.V10)) {
        epochs.coverLastMoments(); // It had no proof, so a silent site may have issued SEQs.
      }
    }
  }

  /** Takes up one kept entry. One that is refused stays, and the answer is its refusal. */
  Answer resume(
      Applying entry, Command.Resume order, Epochs epochs, Function<Command, Answer> apply) {
    Case one = find(order.index());
    if (one == null) {
      return Answer.DONE;
    } else if (entry.index() < one.verdictIndex) {
      return Refusal.BUSY.answer();
    }
    byte[] next = one.kept.peek();
    Answer dropped = null;
    if (next != null) {
      Command kept = Entries.peek(new Decoder(next), times);
      if (!order.discards() || (!isOfLevel10(new Decoder(next)) && mayBeReliedOn(kept, entry))) {
        entry.standFor(times, kept.site());
        Answer answer = apply.apply(pastLostHistory(kept, epochs));
        boolean refused = !order.discards() && isLostBy(answer, kept);
        // Its sender is no longer there to submit it again.
        if (Refusal.NOTICE_IN_FLIGHT.matches(answer) || (refused && entry.since(Level.V10))) {
          return answer;
        }
        dropped = refused ? answer : null;
      }
      one.kept.remove();
    }
    if (one.kept.isEmpty()) {
      cases.removeIf(other -> other.index == one.index);
      if (one.withholds() && entry.since(Level.V10)) {
        releases.put(one.key, entry.index());
      }
    }
    return dropped != null ? dropped : one.kept.isEmpty() ? Answer.DONE : MORE_KEPT.answer();
  }

  void save(int kind, int kindOfReleases, Chunks chunks) {
    cases.forEach(one -> chunks.add(kind, one));
    releases.forEach(
        (imsi, index) -> chunks.add(kindOfReleases, out -> out.putLong(imsi).putLong(index)));
  }

  void loadRelease(Decoder in) {
    releases.put(in.getLong(), in.getLong());
  }

  void load(Decoder in) {
    cases.add(Case.decode(in));
  }

  private @Nullable Case find(long index) {
    return cases.stream().filter(one -> one.index == index).findAny().orElse(null);
  }

  private static long keyOf(Command command) {
    return command.upkeep() == Upkeep.NONE ? command.key() : keyOf(command.upkeep());
  }

  private static long keyOf(Upkeep upkeep) {
    return switch (upkeep) {
      case NONE -> Digits.NONE;
      case SWEEPS -> -1;
      case BURIALS -> -3;
      case COMPARISONS -> -4;
    };
  }

  private static boolean isOfLevel10(Decoder entry) {
    int start = entry.position();
    EntryTimes.skip(entry);
    Level written = Entries.readLevel(entry);
    entry.rewind(start);
    return written.atLeast(Level.V10);
  }

  /** Any other refusal is the verdict on a peer's request, such as on a ULR for a barred SIM. */
  private static boolean isLostBy(Answer answer, Command kept) {
    return Refusal.BUSY.matches(answer)
        || (answer instanceof Answer.Refused
            && (kept instanceof Command.Call(int _, Provision.Put _)
                || (kept instanceof Command.Call(int _, Provision.Delete _)
                    && !Refusal.USER_UNKNOWN.matches(answer))));
  }

  private static Command pastLostHistory(Command kept, Epochs epochs) {
    return kept instanceof Command.RaiseOffset(long imsi, long seq)
        ? new Command.RaiseOffset(imsi, Math.min(Sqn.MAX_SEQ, seq + epochs.surcharge().seqs()))
        : kept;
  }

  private int countUnreadable() {
    return (int) cases.stream().filter(Case::isOfAReading).count();
  }

  /**
   * Level 9 set entries aside without proof, so a site may have applied this one. The operator can
   * repeat a write, but cannot take back its SEQs, or the other SIM's half of a swap.
   */
  private static boolean mayBeReliedOn(Command command, Applying entry) {
    return command instanceof Command.RaiseOffset
        || command instanceof Command.Walk
        || command instanceof Command.Call(int _, ImsRequest.Challenge _)
        || (command instanceof Command.Call(int _, Provision.Swap _) && entry.since(Level.V10));
  }
}
