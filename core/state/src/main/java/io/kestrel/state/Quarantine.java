package io.kestrel.state;

import io.kestrel.aka.Sqn;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.EntryFault;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Refusal;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Command;
import io.kestrel.state.eps.UlrRules;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.table.Epochs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The entries that no site could apply, and the subscribers that are set aside with them. A
 * subscriber's entries from the faulty one up to the verdict are kept, and later ones are refused.
 * See journal/one-bug.md.
 */
public final class Quarantine {
  /** The answer to a {@link Command.Resume} that has left further entries. */
  public static final Refusal MORE_KEPT = Refusal.CONFLICT;

  /** The key of every step of a sweep, since the next would come to the same row. */
  private static final long SWEEPS = -1;

  /** The key of an attempt to resume. Its subscriber is set aside already. */
  private static final long ATTEMPT = -2;

  // These are proposed again and again too, so each kind rests as a whole.
  private static final long BURIALS = -3;
  private static final long COMPARISONS = -4;

  /** This replica has applied an entry that the other two have set aside. */
  public static final class OtherHistoryException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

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

    boolean hasSubject() {
      return key != Digits.NONE && !isOfUpkeep(key) && key != ATTEMPT;
    }
  }

  private final List<Case> cases = new ArrayList<>();
  private final Applying times = new Applying();

  public int size() {
    return cases.size();
  }

  /** Whether this IMSI or number is set aside. */
  public boolean holds(long key) {
    for (int i = 0; i < cases.size(); i++) {
      if (cases.get(i).key == key) {
        return key != Digits.NONE;
      }
    }
    return false;
  }

  public boolean holdsSweeps() {
    return holds(SWEEPS);
  }

  public boolean holdsBurials() {
    return holds(BURIALS);
  }

  public boolean holdsComparisons() {
    return holds(COMPARISONS);
  }

  /** Whether it is of work that can rest until an operator resumes it. */
  public static boolean isUpkeep(Command command) {
    return isOfUpkeep(keyOf(command));
  }

  public List<EntryFault> faults() {
    return cases.stream()
        .filter(one -> one.key != ATTEMPT)
        .map(one ->
            new EntryFault(
                one.index,
                one.hasSubject() ? one.key : Digits.NONE,
                one.kind,
                EntryFault.Stage.SET_ASIDE,
                one.kept.size()))
        .toList();
  }

  /** Call it before the entry that a verdict further on in the log has set aside. */
  void open(Command.SetAside verdict, Command faulty) {
    long key = faulty instanceof Command.Resume ? ATTEMPT : keyOf(faulty);
    cases.add(
        new Case(verdict.index(), verdict.ownIndex(), key, faulty.kind(), new ArrayDeque<>()));
  }

  /** The answer to an entry that is kept, passed over or refused, or null for any other. */
  @Nullable Answer intercept(long index, Decoder entry, long key, UlrRules ulrs) {
    for (int i = 0; i < cases.size(); i++) {
      Case one = cases.get(i);
      if (index == one.index || (key == one.key && key != Digits.NONE)) {
        if (index > one.verdictIndex) {
          return Refusal.BUSY.answer();
        }
        if (one.hasSubject()) {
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

  long keyOf(Decoder entry) {
    return keyOf(Entries.peek(entry, times));
  }

  /** A silent site may have applied the entries, and issued SEQs that they would open again. */
  void onVerdict(Applying entry, Command.SetAside verdict, Epochs epochs) {
    if (verdict.ownIndex() == entry.index()) {
      if (find(verdict.index()) == null) {
        throw new OtherHistoryException();
      }
      cases.removeIf(one -> one.index == verdict.index() && one.key == ATTEMPT);
      epochs.coverLastMoments();
    }
  }

  Answer resume(
      Applying entry, Command.Resume order, Epochs epochs, Function<Command, Answer> apply) {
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
        Answer answer =
            apply.apply(
                kept instanceof Command.RaiseOffset(long imsi, long seq)
                    ? new Command.RaiseOffset(
                        imsi, Math.min(Sqn.MAX_SEQ, seq + epochs.surcharge().seqs()))
                    : kept);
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
    return Answer.DONE;
  }

  void save(int kind, Chunks chunks) {
    cases.forEach(one -> chunks.add(kind, one));
  }

  void load(Decoder in) {
    cases.add(Case.decode(in));
  }

  private @Nullable Case find(long index) {
    return cases.stream().filter(one -> one.index == index).findAny().orElse(null);
  }

  private static long keyOf(Command command) {
    return switch (command) {
      case Command.Sweep _ -> SWEEPS;
      case Command.Bury _ -> BURIALS;
      case Command.ReportDigest _, Command.Call(int _, Maintenance.Compare _) -> COMPARISONS;
      default -> command.key();
    };
  }

  private static boolean isOfUpkeep(long key) {
    return key == SWEEPS || key == BURIALS || key == COMPARISONS;
  }

  /** A site that has been lost since may have applied it, and issued them. */
  private static boolean handsOutSeqs(Command command) {
    return command instanceof Command.RaiseOffset
        || command instanceof Command.Walk
        || command instanceof Command.Call(int _, ImsRequest.Challenge _);
  }
}
