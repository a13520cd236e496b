package io.kestrel.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs overlapping calls against a plain variable, which is linearizable unless told to cheat. */
class RandomHistoryTest {
  private static final Procedure[] MIX = {
    Procedure.REGISTER,
    Procedure.REGISTER,
    Procedure.QUERY,
    Procedure.QUERY,
    Procedure.QUERY,
    Procedure.PURGE,
    Procedure.DELETE,
    Procedure.CREATE
  };

  private static final class Call {
    long id;
    Procedure procedure = Procedure.QUERY;
    int mme;
    Outcome outcome;
    int value;
    boolean abandoned;
  }

  @Test
  void noCorrectHistoryIsRejected() {
    for (int seed = 0; seed < 5_000; seed++) {
      assertThat(history(seed, false).broken()).as("seed %d", seed).isEmpty();
    }
  }

  @Test
  void readsFromALaggingCopyAreUsuallyCaught() {
    assertThat(IntStream.range(0, 200).filter(seed -> !history(seed, true).broken().isEmpty()))
        .hasSizeGreaterThan(150);
  }

  private static Story history(int seed, boolean lagging) {
    var random = new SplittableRandom(seed);
    var story = new Story();
    List<Call> calls = new ArrayList<>();
    int value = Event.ABSENT;
    int previous = value;
    int width = 1 + random.nextInt(6);
    int kinds = 5 + random.nextInt(4);
    for (int step = 0; step < 400; step++) {
      if (calls.isEmpty() || calls.size() < width && random.nextBoolean()) {
        var call = new Call();
        call.procedure = MIX[random.nextInt(kinds)];
        call.mme = random.nextInt(4);
        call.id = story.send(call.procedure, call.mme);
        calls.add(call);
        continue;
      }
      Call call = calls.get(random.nextInt(calls.size()));
      if (!call.abandoned && random.nextInt(lagging ? 200 : 20) == 0) {
        story.end(call.id, Outcome.IN_DOUBT);
        call.abandoned = true;
      } else if (call.outcome == null && random.nextInt(10) == 0) {
        call.outcome = Outcome.REFUSED;
      } else if (call.outcome == null) {
        call.value = lagging && previous != Register.MISSING ? previous : value;
        int next = execute(call, value);
        previous = next == value ? previous : value;
        value = next;
      } else {
        calls.remove(call);
        if (!call.abandoned) {
          story.end(call.id, call.outcome, call.value);
        }
      }
    }
    return story;
  }

  private static int execute(Call call, int value) {
    boolean missing = value == Register.MISSING;
    if (call.procedure == Procedure.CREATE) {
      call.outcome = missing ? Outcome.SUCCESS : Outcome.REFUSED;
      return missing ? Event.ABSENT : value;
    }
    call.outcome = missing ? Outcome.USER_UNKNOWN : Outcome.SUCCESS;
    return switch (missing ? Procedure.QUERY : call.procedure) {
      case REGISTER -> call.mme;
      case PURGE -> value == call.mme ? Event.ABSENT : value;
      case DELETE -> Register.MISSING;
      default -> value;
    };
  }
}
