package io.kestrel.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.PeerRule;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The patterns of Diameter's peers, of 5G's peers and of callbacks. */
class HostPatternTest {
  @ParameterizedTest
  @CsvSource({
    "ausf*.example.org, ausf.example.org, true",
    "ausf*.example.org, AUSF-1.Example.org, true",
    "ausf*.example.org, ausf1.other.example.org, false",
    "ausf*.example.org, ausf.example.org.example.org, false",
    "ausf*.example.org, ausf1example.org, false",
    "ausf*.example.org, my-ausf.example.org, false",
    "*.mme.example.org, one.mme.example.org, true",
    "*.mme.example.org, mmec01.mmegi8001.mme.example.org, true",
    "*.mme.example.org, mme.example.org, false",
    "*.mme.example.org, notmme.example.org, false",
  })
  void onlyAStarThatIsAWholeLabelCrossesDots(String pattern, String name, boolean matches) {
    assertThat(PeerRule.matches(pattern, name)).isEqualTo(matches);
  }
}
