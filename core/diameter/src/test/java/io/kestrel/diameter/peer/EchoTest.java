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
    echo.onWatchdogRequest(1, 1000 * MS);
    assertThat(echo.isDue(0, 9000 * MS)).isFalse();
  }

  @Test
  void aDoubtAsksAtOnceUntilAPromptAnswer() {
    echo.onMessage(0, 600 * MS);
    assertThat(echo.isDue(ONLY_IN_DOUBT, 600 * MS)).isTrue();
    echo.onWatchdogRequest(1, 600 * MS);
    echo.onWatchdogAnswer(1, 1200 * MS);
    assertThat(echo.isDue(ONLY_IN_DOUBT, 1200 * MS)).isTrue();
    echo.onWatchdogRequest(2, 1200 * MS);
    echo.onWatchdogAnswer(2, 1210 * MS);
    assertThat(echo.isDue(ONLY_IN_DOUBT, 1210 * MS)).isFalse();
  }

  @Test
  void aDwrIsRepeatedOnlyToAPeerThatIsHeard() {
    echo.onMessage(0, 600 * MS);
    echo.onWatchdogRequest(1, 600 * MS);
    assertThat(echo.isDue(0, 6000 * MS)).isFalse();
    echo.onMessage(6000 * MS, 6000 * MS);
    assertThat(echo.isDue(ONLY_IN_DOUBT, 6000 * MS)).isTrue();
  }

  @Test
  void aPeerThatAnswersOtherRequestsGetsNoDwr() {
    for (long now = 300 * MS; now < 20_000 * MS; now += 300 * MS) {
      assertThat(echo.isDue(1000 * MS, now)).isFalse();
      echo.onAnswer(now - 100 * MS, now);
    }
    assertThat(echo.isDue(1000 * MS, 20_800 * MS)).isTrue();
  }

  @Test
  void aPeerWhoseDwasAreAlwaysSlowIsJudgedByItsOwnPace() {
    echo.watch();
    for (int id = 1; id <= 3; id++) {
      long sent = id * (1000 * MS);
      echo.onWatchdogRequest(id, sent);
      echo.onMessage(sent + 600 * MS, sent + 600 * MS);
      assertThat(echo.isLate()).isEqualTo(id < 3);
      echo.onWatchdogAnswer(id, sent + 600 * MS);
    }
    echo.onWatchdogRequest(4, 4000 * MS);
    echo.onMessage(5200 * MS, 5200 * MS);
    assertThat(echo.isLate()).isTrue();
  }

  @Test
  void aStrictPeerGetsADwrEverySixSecondsAndIsInDoubtBetweenThem() {
    echo.setStrict(true);
    assertThat(echo.isInDoubt(1400 * MS)).isFalse();
    assertThat(echo.isInDoubt(1600 * MS)).isTrue();
    echo.onMessage(0, 2000 * MS);
    assertThat(echo.isDue(0, 5999 * MS)).isFalse();
    assertThat(echo.isDue(1000 * MS, 6000 * MS)).isTrue();
    echo.onWatchdogRequest(1, 6000 * MS);
    echo.onWatchdogAnswer(1, 6010 * MS);
    assertThat(echo.isInDoubt(6020 * MS)).isFalse();
    assertThat(echo.echoNanos()).isEqualTo(6000 * MS);
  }
}
