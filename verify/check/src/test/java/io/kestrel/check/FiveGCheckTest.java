package io.kestrel.check;

import static io.kestrel.check.Outcome.IN_DOUBT;
import static io.kestrel.check.Outcome.SUCCESS;
import static io.kestrel.check.Outcome.WRONG;
import static io.kestrel.check.Procedure.DEREGISTER_AMF;
import static io.kestrel.check.Procedure.DISPLACE_AMF;
import static io.kestrel.check.Procedure.DISPLACE_MME;
import static io.kestrel.check.Procedure.QUERY_AMF;
import static io.kestrel.check.Procedure.REGISTER_AMF;
import static io.kestrel.check.Procedure.SERVE_AMF;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class FiveGCheckTest {
  private static final int MME = 1;
  private static final int AMF = 11;
  private static final int OTHER = 12;

  @Test
  void aStaleAmfIsCaught() {
    assertThat(read(moved(), OTHER).broken()).isEmpty();
    assertThat(read(moved(), AMF).broken()).containsExactly(Promise.LATEST_AMF);
    assertThat(read(moved(), Event.NO_AMF).broken()).containsExactly(Promise.LATEST_AMF);
  }

  @Test
  void withN26AnMmeReplacesTheAmf() {
    assertThat(told(read(toMme(), Event.NO_AMF), AMF).quiet().broken()).isEmpty();
    assertThat(read(toMme(), AMF).broken()).containsExactly(Promise.LATEST_AMF);
    assertThat(toMme().quiet().broken()).containsExactly(Promise.REPLACED_AMF_IS_TOLD);
  }

  @Test
  void withN26AnAmfReplacesTheMme() {
    assertThat(fromMme().query(Event.ABSENT).cancel(MME).quiet().broken()).isEmpty();
    assertThat(fromMme().query(MME).broken()).containsExactly(Promise.LATEST_REGISTRATION);
    assertThat(fromMme().quiet().broken()).containsExactly(Promise.REPLACED_IS_CANCELLED);
  }

  @Test
  void withoutN26BothStay() {
    assertThat(read(atAmf().register(MME), AMF).query(MME).quiet().broken()).isEmpty();
    assertThat(read(atAmf().register(MME), Event.NO_AMF).broken())
        .containsExactly(Promise.LATEST_AMF);
    assertThat(told(atAmf().register(MME), AMF).broken())
        .containsExactly(Promise.REGISTERED_AMF_IS_NOT_TOLD);
  }

  @Test
  void aReplacedAmfMustBeToldAndMayBeTwice() {
    assertThat(told(told(moved(), AMF), AMF).quiet().broken()).isEmpty();
    assertThat(moved().quiet().broken()).containsExactly(Promise.REPLACED_AMF_IS_TOLD);
  }

  @Test
  void aNoticeMayComeBeforeTheAnswerToAReturnButNotBehindIt() {
    Story early = moved();
    long back = early.send(REGISTER_AMF, AMF);
    told(early, AMF).end(back, SUCCESS);
    assertThat(told(early, OTHER).quiet().broken()).isEmpty();

    // The AMF's next registration hides the harm from the end of the run.
    Story late = told(moved().call(REGISTER_AMF, AMF, SUCCESS), AMF);
    assertThat(told(late, OTHER).call(REGISTER_AMF, AMF, SUCCESS).quiet().broken())
        .containsExactly(Promise.REGISTERED_AMF_IS_NOT_TOLD);
  }

  @Test
  void aRegistrationInDoubtExplainsANotice() {
    assertThat(told(atAmf().call(REGISTER_AMF, OTHER, IN_DOUBT), AMF).quiet().broken()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"REGISTER_AMF", "DISPLACE_AMF"})
  void aLateRegistrationYieldsToEitherCore(Procedure later) {
    Story prompt = new Story().call(REGISTER_AMF, AMF, IN_DOUBT).call(later, OTHER, SUCCESS);
    assertThat(read(prompt, AMF).broken()).isEmpty();
    Story late = new Story().call(REGISTER_AMF, AMF, IN_DOUBT).waitSeconds(1);
    assertThat(read(late.call(later, OTHER, SUCCESS), AMF).broken())
        .containsExactly(Promise.NO_TAKE_BACK_ON_5G);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2, 3})
  void aRegistrationThatItsClientHasHeldUpIsAsOldAsItsLeaving(long seconds) {
    Story story = new Story();
    long held = story.send(REGISTER_AMF, AMF);
    story.heldUp(held, Event.HeldUp.INDEFINITELY).waitSeconds(3).call(REGISTER_AMF, OTHER, SUCCESS);

    story.heldUp(held, seconds * 1_000_000_000L).end(held, IN_DOUBT);

    assertThat(read(story, AMF).broken()).hasSize(seconds == 3 ? 0 : 1);
  }

  @Test
  void aLateUlrYieldsToAnAmf() {
    Story story = atAmf().call(DISPLACE_AMF, MME, IN_DOUBT).waitSeconds(1);
    assertThat(read(story.call(REGISTER_AMF, OTHER, SUCCESS), Event.NO_AMF).broken())
        .containsExactly(Promise.NO_TAKE_BACK_ON_5G);
  }

  @ParameterizedTest
  @EnumSource(names = {"REGISTER_AMF", "SERVE_AMF"})
  void silenceIsAllowedAndAnErrorIsNot(Procedure step) {
    assertThat(new Story().call(step, AMF, IN_DOUBT).broken()).isEmpty();
    var busy = new Story();
    assertThat(busy.end(busy.send(step, AMF), WRONG, 503).broken())
        .containsExactly(Promise.AMF_IS_NEVER_REFUSED);
  }

  @Test
  void wrongDataIsAWrongAnswer() {
    var story = new Story();
    assertThat(story.end(story.send(SERVE_AMF, AMF), WRONG, 200).broken())
        .containsExactly(Promise.RIGHT_ANSWER);
  }

  private static Story atAmf() {
    return new Story().call(REGISTER_AMF, AMF, SUCCESS);
  }

  private static Story moved() {
    return atAmf().call(REGISTER_AMF, OTHER, SUCCESS);
  }

  private static Story toMme() {
    return atAmf().register(MME).call(DISPLACE_AMF, MME, SUCCESS);
  }

  private static Story fromMme() {
    return new Story()
        .register(MME)
        .call(REGISTER_AMF, AMF, SUCCESS)
        .call(DISPLACE_MME, AMF, SUCCESS);
  }

  private static Story read(Story story, int found) {
    return story.end(story.send(QUERY_AMF, 0), SUCCESS, found);
  }

  private static Story told(Story story, int amf) {
    return story.call(DEREGISTER_AMF, amf, SUCCESS);
  }
}
