package io.kestrel.admin.cluster;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Calls that carry profiles to or from many partitions, a batch at a time. */
public final class ProfileCalls {
  /** Two batches of the largest answers fit in a trunk, which is closed above 64 MiB. */
  private static final int AT_ONCE = 128;

  private ProfileCalls() {}

  /** Throws unless all answer. Partitions that agree share one list, to bound the memory. */
  public static List<Answer.Profiles> read(
      Function<List<? extends Request>, List<Answer>> ask, IntStream partitions) {
    Map<List<Profile>, List<Profile>> shared = new HashMap<>();
    return batches(partitions.mapToObj(Provision.GetProfiles::new)).stream()
        .flatMap(batch -> ask.apply(batch).stream())
        .map(answer -> Refusals.expect(answer, Answer.Profiles.class))
        .map(found ->
            new Answer.Profiles(
                shared.computeIfAbsent(found.profiles(), Function.identity()),
                found.inUse(),
                found.closed()))
        .toList();
  }

  /** The answers in order. After a batch that did not get through, the rest are unsent and BUSY. */
  public static List<Answer> write(
      Function<List<? extends Request>, List<Answer>> ask, Stream<? extends Request> writes) {
    List<Answer> answers = new ArrayList<>();
    for (List<? extends Request> batch : batches(writes)) {
      answers.addAll(
          answers.stream().anyMatch(Refusals::isTransient)
              ? Collections.nCopies(batch.size(), Refusal.BUSY.answer())
              : ask.apply(batch));
    }
    return answers;
  }

  private static <T> List<List<T>> batches(Stream<T> calls) {
    return calls.gather(Gatherers.windowFixed(AT_ONCE)).toList();
  }
}
