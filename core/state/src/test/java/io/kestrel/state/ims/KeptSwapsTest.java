package io.kestrel.state.ims;

import static io.kestrel.state.ims.OneUser.IMSI;
import static io.kestrel.state.ims.OneUser.NUMBER;
import static io.kestrel.state.ims.OneUser.subscriber;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.SwapIntent;
import io.kestrel.protocol.SwapIntent.Step;
import io.kestrel.protocol.SwapStep;
import io.kestrel.protocol.WriteDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a partition remembers of a swap, once many others have followed it. */
class KeptSwapsTest {
  private static final int OTHER_SWAPS = 1000;

  private OneUser user = new OneUser();

  @Test
  void theOldSimKeepsTheServiceThatItGaveUp() {
    swap(IMSI, sim(1));
    swapOthers();
    user.reload();

    assertThat(user.state().eps.swaps.all()).noneMatch(step -> step.imsi() == IMSI);
    assertThat(kept()).anyMatch(step -> step.imsi() == IMSI && numberIn(step) == NUMBER);
    assertThat(kept()).filteredOn(step -> step.givenUp() == null).hasSize(OTHER_SWAPS + 1);
  }

  @Test
  void theNextSimInheritsTheWholeChain() {
    swap(IMSI, sim(1));
    swapOthers();

    assertThat(swap(sim(1), sim(2)).lineage()).anyMatch(step -> step.otherImsi() == IMSI);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theServiceGoesWithADeletionOrANewUseButTheStepStays(boolean deletes) {
    swap(IMSI, sim(1));
    if (deletes) {
      user.succeed(new Provision.Delete(IMSI, version(IMSI)));
    } else {
      user.put(subscriber(IMSI, Digits.NONE, 0, false).becoming(SimStatus.STOCK, Digits.NONE));
    }

    assertThat(kept()).noneMatch(step -> numberIn(step) == NUMBER);
    assertThat(kept()).filteredOn(step -> step.imsi() == IMSI).hasSize(2);
  }

  @Test
  void nothingIsKeptBelowLevel10() {
    user = new OneUser(Level.V9);
    swap(IMSI, sim(1));

    assertThat(user.state().eps.swaps.kept(0))
        .isEqualTo(new Answer.KeptSteps(List.of(), -1, false));
  }

  private void swapOthers() {
    for (int i = 1; i <= OTHER_SWAPS; i++) {
      user.put(subscriber(sim(10 * i), Digits.NONE, 0, false));
      swap(sim(10 * i), sim(10 * i + 1));
    }
  }

  private Answer.Given swap(long from, long to) {
    user.put(subscriber(to, Digits.NONE, 0, false));
    var intent = new SwapIntent(from, version(from), to, version(to));
    take(intent, Step.OPEN, null, 0);
    var given = (Answer.Given) take(intent, Step.GIVE, null, 0);
    var taken = (Answer.Stored) take(intent, Step.TAKE, given, 0);
    take(intent, Step.RETIRE, null, taken.version());
    take(intent, Step.CLOSE, null, 0);
    return given;
  }

  private Answer take(SwapIntent intent, Step step, Answer.@Nullable Given given, int version) {
    return user.call(new Provision.Swap(intent, step, false, given, version, WriteDate.PROMPT));
  }

  private List<SwapStep> kept() {
    List<SwapStep> steps = new ArrayList<>();
    for (int from = 0; from >= 0; ) {
      Answer.KeptSteps page = user.state().eps.swaps.kept(from);
      steps.addAll(page.steps());
      from = page.next();
    }
    return steps;
  }

  private int version(long imsi) {
    return user.state().subscribers.versionOf(imsi);
  }

  private static long numberIn(SwapStep step) {
    return step.givenUp() == null ? Digits.NONE : Objects.requireNonNull(step.givenUp()).msisdn();
  }

  private static long sim(int index) {
    return Digits.pack("00102%010d".formatted(index));
  }
}
