package io.kestrel.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class HostingTest {
  private static final List<Integer> ALLOWED = List.of(2, 3, 5, 8, 9, 10, 11, 20);

  @Test
  void eachSiteAndTheToolsGetCoresOfTheirOwn() {
    Hosting hosting = Hosting.of(2, ALLOWED, null);
    assertThat(hosting.coresOf(0)).containsExactly(2, 3);
    assertThat(hosting.coresOf(1)).containsExactly(5, 8);
    assertThat(hosting.coresOf(2)).containsExactly(9, 10);
    assertThat(hosting.toolCores()).containsExactly(11, 20);
  }

  @Test
  void nothingIsHeldUnlessAsked() {
    assertThat(Hosting.of(0, ALLOWED, null)).isEqualTo(Hosting.PLAIN);
  }

  @Test
  void tooFewCoresAreRefused() {
    assertThatThrownBy(() -> Hosting.of(3, ALLOWED, null)).hasMessageContaining("needs 10 cores");
  }
}
