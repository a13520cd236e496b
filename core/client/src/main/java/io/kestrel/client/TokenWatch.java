package io.kestrel.client;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.TokenList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the list by which an agent judges a token. The nearest copy will do if it was current
 * within the lease and has the token. Otherwise only the owner can tell. One such round runs at a
 * time, however many tokens are shown.
 */
public final class TokenWatch {
  /** No agent takes a token for longer than this after its revocation. */
  public static final long LEASE_NANOS = 1_000_000_000;

  private record Check(String hash, Consumer<Answer> done) {
    boolean passes(TokenList list) {
      return list.withHash(hash).isPresent();
    }
  }

  private final NodeClient client;
  private final List<Check> round = new ArrayList<>();

  /** They came after the round began, so their tokens may be newer than its answer. */
  private final List<Check> nextRound = new ArrayList<>();

  private TokenList known = TokenList.NONE;
  private long knownNanos;

  public TokenWatch(NodeClient client) {
    this.client = client;
  }

  /**
   * The answer is {@link Answer.Tokens}, whose list lacks the token only on the owner's word, or
   * BUSY if nobody in reach can tell.
   */
  public void check(String hash, Consumer<Answer> done) {
    var check = new Check(hash, done);
    long ageNanos = client.nowNanos() - knownNanos;
    if (!client.level().atLeast(Level.V7)) {
      done.accept(
          client.reachesAnOwner() ? new Answer.Tokens(TokenList.NONE, 0) : Refusal.BUSY.answer());
    } else if (ageNanos < LEASE_NANOS && check.passes(known)) {
      done.accept(new Answer.Tokens(known, ageNanos));
    } else {
      nextRound.add(check);
      beginRound();
    }
  }

  private void beginRound() {
    if (!round.isEmpty() || nextRound.isEmpty()) {
      return;
    }
    round.addAll(nextRound);
    nextRound.clear();
    ask(false, () -> ask(true, () -> endRound(Refusal.BUSY.answer())));
  }

  private void ask(boolean fresh, Runnable otherwise) {
    long askedNanos = client.nowNanos();
    client.call(
        new Maintenance.GetTokens(fresh),
        askedNanos,
        answer -> {
          if (answer instanceof Answer.Tokens copy && (fresh || suffices(copy))) {
            known = copy.list();
            knownNanos = askedNanos - copy.stalenessNanos();
            endRound(copy);
          } else {
            otherwise.run();
          }
        });
  }

  private boolean suffices(Answer.Tokens copy) {
    return copy.stalenessNanos() < LEASE_NANOS
        && round.stream().allMatch(check -> check.passes(copy.list()));
  }

  private void endRound(Answer answer) {
    List<Check> ended = List.copyOf(round);
    round.clear();
    ended.forEach(check -> check.done.accept(answer));
    beginRound();
  }
}
