package io.kestrel.check;

import static io.kestrel.check.Outcome.SUCCESS;
import static io.kestrel.check.Procedure.WRITE_REPOSITORY;
import static io.kestrel.check.Promise.LATEST_REPOSITORY_DATA;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RepositoryCheckTest {
  private static final int FIRST = ShMessages.value(1, 0);
  private static final int SECOND = ShMessages.value(2, 1);
  private static final int RIVAL = ShMessages.value(3, 1);

  @Test
  void aStaleReadAndALostUpdateAreCaught() {
    assertThat(read(updated(), SECOND).broken()).isEmpty();
    assertThat(read(updated(), FIRST).broken()).containsExactly(LATEST_REPOSITORY_DATA);
    assertThat(updated().call(WRITE_REPOSITORY, RIVAL, SUCCESS).broken())
        .containsExactly(LATEST_REPOSITORY_DATA);
  }

  @Test
  void theLastUpdateMustBeNotified() {
    assertThat(updated().call(Procedure.NOTIFY, SECOND, SUCCESS).quiet().broken()).isEmpty();
    assertThat(updated().call(Procedure.NOTIFY, FIRST, SUCCESS).quiet().broken())
        .containsExactly(Promise.SUBSCRIBER_IS_NOTIFIED);
  }

  @Test
  void theSameHoldsOnceOnlyAWordIsLeft() {
    assertThat(read(rested(), SECOND).quiet().broken()).isEmpty();
    assertThat(read(rested(), FIRST).broken()).containsExactly(LATEST_REPOSITORY_DATA);
    assertThat(rested().call(WRITE_REPOSITORY, RIVAL, SUCCESS).broken())
        .containsExactly(LATEST_REPOSITORY_DATA);
    assertThat(rested().call(WRITE_REPOSITORY, ShMessages.value(4, 2), SUCCESS).quiet().broken())
        .containsExactly(Promise.SUBSCRIBER_IS_NOTIFIED);
    assertThat(read(updated().waitSeconds(5), SECOND).quiet().broken())
        .containsExactly(Promise.SUBSCRIBER_IS_NOTIFIED);
  }

  private static Story rested() {
    return updated().call(Procedure.NOTIFY, SECOND, SUCCESS).waitSeconds(5);
  }

  private static Story updated() {
    return new Story()
        .call(WRITE_REPOSITORY, FIRST, SUCCESS)
        .call(Procedure.SUBSCRIBE, 0, SUCCESS)
        .call(WRITE_REPOSITORY, SECOND, SUCCESS);
  }

  private static Story read(Story story, int found) {
    return story.end(story.send(Procedure.READ_REPOSITORY, 0), SUCCESS, found);
  }
}
