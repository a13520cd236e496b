package io.kestrel.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Profile;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExplanationsTest {
  private static final long LATER_NANOS = 60_000_000_000L;
  private static final Step ASK = new Step.Query(Digits.NONE, Step.NO_CENTRE, false);
  private static final Step ATTACH = new Step.Register(1, Visit.USUAL);
  private static final String ABSENT = "e5550";
  private static final String FOUND = "2001 at 1";

  private final Explanations model =
      new Explanations(Account.unprovisioned(List.of(Profile.DEFAULT)));

  @BeforeEach
  void provision() {
    var line = new Line(Digits.NONE, Profile.DEFAULT.name(), false, List.of());
    assertThat(answers(new Step.Put(line), Step.DONE, 0)).isTrue();
  }

  @Test
  void anOpenChangeMayBeSeenButNotUnseenOrRefused() {
    long attach = model.begin(ATTACH, 0);
    assertThat(answers(ASK, ABSENT, 0)).isTrue();
    assertThat(answers(ASK, FOUND, 0)).isTrue();
    assertThat(model.refused(attach, 0)).isFalse();
    assertThat(answers(ASK, ABSENT, 0)).isFalse();
  }

  @Test
  void aChangeInDoubtTakesEffectSoonOrNever() {
    model.inDoubt(model.begin(ATTACH, 0), 0);
    assertThat(model.accounts(LATER_NANOS)).hasSize(2);
    assertThat(answers(ASK, ABSENT, LATER_NANOS)).isTrue();
    assertThat(answers(ASK, FOUND, LATER_NANOS)).isFalse();
  }

  @Test
  void anAlertIsDueOnceThePhoneIsBackAndNotBefore() {
    assertThat(answers(new Step.Query(Digits.NONE, 2, false), ABSENT + " stored", 0)).isTrue();
    assertThat(model.alerted(2, 0)).isFalse();
    assertThat(answers(ATTACH, Step.DONE, 0)).isTrue();
    assertThat(model.accounts(0)).allMatch(account -> account.waiting().due() != 0);
    assertThat(model.alerted(2, 0)).isTrue();
    assertThat(model.accounts(0)).allMatch(account -> account.waiting().due() == 0);
  }

  private boolean answers(Step step, String answer, long nanos) {
    return model.answered(model.begin(step, nanos), answer, nanos);
  }
}
