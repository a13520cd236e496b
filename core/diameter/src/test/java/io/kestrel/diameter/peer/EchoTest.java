package io.kestrel.diameter.peer;

import static io.kestrel.diameter.peer.Echo.ONLY_IN_DOUBT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EchoTest {
  private static final long MS = 1_000_000;

  private final Echo echo = new Echo(0);

  @Test
  void aDwrIsDueAfterTheGapAndOneAtATime() {
    assertThat(echo.isDue(1000 * MS, 999 * MS)).isFalse();
    assertThat(echo.isDue(1000 * MS, 1000 * MS)).isTrue();
    assertThat(echo.isDue(ONLY_IN_DOUBT, 1000 * MS)).isFalse();
    echo.onRequest(1, 1000 * MS);
    assertThat(echo.isDue(0, 9000 * MS)).isFalse();
  }

  @Test
  void aDoubtAsksAtOnceUntilAPromptAnswer() {
    echo.onMessage(0, 600 * MS);
    assertThat(echo.isDue(ONLY_IN_DOUBT, 600 * MS)).isTrue();
    echo.onRequest(1, 600 * MS);
    echo.onAnswer(1, 1200 * MS);
    assertThat(echo.isDue(ONLY_IN_DOUBT, 1200 * MS)).isTrue();
    echo.onRequest(2, 1200 * MS);
    echo.onAnswer(2, 1210 * MS);
    assertThat(echo.isDue(ONLY_IN_DOUBT, 1210 * MS)).isFalse();
  }

  @Test
  void aDwrIsRepeatedOnlyToAPeerThatIsHeard() {
    echo.onMessage(0, 600 * MS);
    echo.onRequest(1, 600 * MS);
    assertThat(echo.isDue(0, 6000 * MS)).isFalse();
    echo.onMessage(6000 * MS, 6000 * MS);
    assertThat(echo.isDue(ONLY_IN_DOUBT, 6000 * MS)).isTrue();
  }
}
