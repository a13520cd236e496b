package io.kestrel.simulator.traffic;

import io.kestrel.check.Outcome;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The end of a call, once it has come. */
public final class Reply {
  private @Nullable Outcome outcome;
  private long value;
  private String summary = "";
  private Consumer<Reply> next = _ -> {};

  /** For a call that could not even be sent. */
  static Reply unsent() {
    Reply reply = new Reply();
    reply.end(Outcome.REFUSED, 0);
    return reply;
  }

  public boolean hasEnded() {
    return outcome != null;
  }

  public boolean succeeded() {
    return outcome == Outcome.SUCCESS;
  }

  public Outcome outcome() {
    return Objects.requireNonNull(outcome);
  }

  /** The MME that a query found, the SQN of the first vector, or how many notices were dropped. */
  public long value() {
    return value;
  }

  public void then(Consumer<Reply> action) {
    if (hasEnded()) {
      action.accept(this);
    } else {
      next = next.andThen(action);
    }
  }

  void end(Outcome how, long result) {
    outcome = how;
    value = result;
    next.accept(this);
  }

  /** The answer as {@link Messages#summary} gives it, where the model follows the call. */
  String summary() {
    return summary;
  }

  void end(Outcome how, String answer) {
    end(how, answer, 0);
  }

  void end(Outcome how, String answer, long result) {
    summary = answer;
    end(how, result);
  }

  void endLike(Reply other) {
    end(other.outcome(), other.value);
  }
}
