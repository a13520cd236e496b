package io.kestrel.state;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.EntryFault;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.Command.Upkeep;
import io.kestrel.state.eps.UlrRules;
import io.kestrel.state.eps.Withholding;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.table.Epochs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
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
  public static final Refusal MORE_KEPT = Refusal.CONFLICT;

  /** A fault that hits so many of a partition's subscribers may hit all. */
  public static final int MOST_UNASKED = 16;

  /** This replica has applied an entry that the other two have set aside. */
  public static final class OtherHistoryException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** What a case is about. */
  private enum Matter {
    SUBSCRIBER,
    /** Another key, or none. */
    OTHER,
    /** An attempt to resume, whose subscriber is set aside already. */
    ATTEMPT,
    /** A subscriber's reading, and no entry. */
    READING;

    static Matter of(Command faulty) {
      return switch (faulty) {
        case Command.Resume _ -> ATTEMPT;
        case Command.Call(int _, Provision.ClaimNumber _),
            Command.Call(int _, Request.RoutedWait _) ->
            OTHER;
        default -> faulty.key() == Digits.NONE ? OTHER : SUBSCRIBER;
      };
    }
  }

  private record Case(
      long index,
      long verdictIndex,
      Matter matter,
      long key,
      Upkeep upkeep,
      String kind,
      ArrayDeque<byte[]> kept)
      implements Encodable {
    static Case decode(Decoder in) {
      return new Case(
          in.getLong(),
          in.getLong(),
          in.getEnum(Matter.values()),
          in.getLong(),
          in.getEnum(Upkeep.values()),
          in.getString(),
          new ArrayDeque<>(in.getAll(Decoder::getBytes)));
    }

    @Override
    public void encode(Encoder out) {
      out.putLong(index).putLong(verdictIndex).putEnum(matter).putLong(key).putEnum(upkeep);
      out.putString(kind).putAll(kept, out::putBytes);
    }

    boolean stops(long otherKey, Upkeep otherUpkeep) {
      return (key == otherKey && key != Digits.NONE && matter != Matter.READING)
          || (upkeep == otherUpkeep && upkeep != Upkeep.NONE);
    }

    boolean withholds() {
      return matter == Matter.SUBSCRIBER || matter == Matter.READING;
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
    return stops(key, Upkeep.NONE);
  }

  /** Whether this kind of work rests until an operator resumes it. */
  public boolean holds(Upkeep upkeep) {
    return stops(Digits.NONE, upkeep);
  }

  @Override
  public List<Long> withheld() {
    return cases.stream().filter(Case::withholds).map(Case::key).distinct().toList();
  }

  @Override
  public boolean isUnreadable(long imsi) {
    return !cases.isEmpty()
        && cases.stream().anyMatch(one -> one.matter == Matter.READING && one.key == imsi);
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
        .filter(one -> one.matter != Matter.ATTEMPT)
        .map(one ->
            new EntryFault(
                one.index,
                one.key,
                one.kind,
                one.matter == Matter.READING
                    ? EntryFault.Stage.UNREADABLE
                    : EntryFault.Stage.SET_ASIDE,
                one.kept.size()))
        .toList();
  }

  /** It does not look the subscriber up, since that may be what throws. */
  void withhold(long index, long imsi) {
    if (mayWithhold(imsi)) {
      cases.add(
          new Case(index, index, Matter.READING, imsi, Upkeep.NONE, "READ", new ArrayDeque<>()));
    }
  }

  /** Call it before the entry that a verdict further on in the log has set aside. */
  void open(Command.SetAside verdict, Command faulty) {
    cases.add(
        new Case(
            verdict.index(),
            verdict.ownIndex(),
            Matter.of(faulty),
            faulty.key(),
            faulty.upkeep(),
            faulty.kind(),
            new ArrayDeque<>()));
  }

  /**
   * The answer to an entry that is kept, passed over or refused, or null for any other.
   *
   * @param ulrImsi spares a usual ULR its decoding, and is {@link Digits#NONE} for other entries
   */
  @Nullable Answer intercept(long index, Decoder entry, long ulrImsi, UlrRules ulrs) {
    Command command = ulrImsi == Digits.NONE ? Entries.peek(entry, times) : null;
    long key = command == null ? ulrImsi : command.key();
    Upkeep upkeep = command == null ? Upkeep.NONE : command.upkeep();
    for (int i = 0; i < cases.size(); i++) {
      Case one = cases.get(i);
      if (index == one.index || one.stops(key, upkeep)) {
        if (index > one.verdictIndex) {
          return Refusal.BUSY.answer();
        }
        if (one.key != Digits.NONE) {
          int start = entry.position();
          one.kept.add(
              Entries.peek(entry, times) instanceof Command.Register ulr
                  ? Entries.withCommand(entry, ulrs.spelledOut(ulr))
                  : Arrays.copyOfRange(entry.array(), start, start + entry.remaining()));
        }
        return Refusal.FATE_UNKNOWN.answer();
      }
    }
    return null;
  }

  /** A silent site may have applied the entries, and issued SEQs that they would open again. */
  void onVerdict(Applying entry, Command.SetAside verdict, Epochs epochs) {
    if (verdict.ownIndex() == entry.index()) {
      if (find(verdict.index()) == null) {
        throw new OtherHistoryException();
      }
      cases.removeIf(one -> one.index == verdict.index() && one.matter == Matter.ATTEMPT);
      epochs.coverLastMoments();
    }
  }

  Answer resume(Applying entry, Command.Resume order, Function<Command, Answer> apply) {
    Case one = find(order.index());
    if (one == null) {
      return Answer.DONE;
    } else if (entry.index() < one.verdictIndex) {
      return Refusal.BUSY.answer();
    }
    byte[] next = one.kept.peek();
    if (next != null) {
      Command kept = Entries.peek(new Decoder(next), times);
      if (!order.discards() || handsOutSeqs(kept)) {
        entry.standFor(times, kept.site());
        Answer answer = apply.apply(kept);
        if (Refusal.NOTICE_IN_FLIGHT.matches(answer)) {
          return answer; // Its sender is no longer there to submit it again.
        }
      }
      one.kept.remove();
    }
    if (!one.kept.isEmpty()) {
      return MORE_KEPT.answer();
    }
    cases.removeIf(other -> other.index == one.index);
    if (one.withholds()) {
      releases.put(one.key, entry.index());
    }
    return Answer.DONE;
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

  private boolean stops(long key, Upkeep upkeep) {
    for (int i = 0; i < cases.size(); i++) {
      if (cases.get(i).stops(key, upkeep)) {
        return true;
      }
    }
    return false;
  }

  private int countUnreadable() {
    return (int) cases.stream().filter(one -> one.matter == Matter.READING).count();
  }

  /** A site that has been lost since may have applied it, and issued them. */
  private static boolean handsOutSeqs(Command command) {
    return command instanceof Command.RaiseOffset
        || command instanceof Command.Walk
        || command instanceof Command.Call(int _, ImsRequest.Challenge _);
  }
}
