package io.kestrel.load.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.load.measure.HostTime;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.measure.Ledger;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ShortfallTest {
  private final Ledger ledger = new Ledger(1);

  @Test
  void eachCauseIsNamedOnceItPassesItsLimit() {
    for (int i = 0; i < 1000; i++) {
      ledger.lateness().add(1_000_000, true, true);
      ledger.tally(Kind.AIR, 0).add(0, true, true);
    }
    ledger.result(Kind.AIR, Ledger.NO_IDLE_PHONE);
    assertThat(shortfall(new HostTime(96, 4), Shortfall.WAITS_MILLIS)).isEmpty();
    assertThat(shortfall(new HostTime(80, 20), Shortfall.WAITS_MILLIS).orElseThrow())
        .endsWith("rank nothing: the hypervisor stole 20% of the CPU time");

    for (int i = 0; i < 20; i++) {
      ledger.lateness().add(50_000_000, true, true);
    }
    assertThat(shortfall(new HostTime(100, 0), Shortfall.RATES_MILLIS)).isEmpty();
    ledger.result(Kind.AIR, Ledger.NO_IDLE_PHONE);
    assertThat(shortfall(new HostTime(100, 0), Shortfall.WAITS_MILLIS).orElseThrow())
        .contains("wrote 50 ms late", "2 requests found no idle phone");
  }

  @Test
  void aBurstOfAnswersIsNoShortfallButABacklogIs() {
    for (int i = 0; i < 100; i++) {
      ledger.unread().add(i < 10 ? 80_000_000 : 1_000_000, true, true);
    }
    assertThat(shortfall(new HostTime(100, 0), Shortfall.WAITS_MILLIS)).isEmpty();
    for (int i = 0; i < 100; i++) {
      ledger.unread().add(20_000_000, true, true);
    }
    assertThat(shortfall(new HostTime(100, 0), Shortfall.WAITS_MILLIS).orElseThrow())
        .contains("read 80 ms late");
  }

  private Optional<String> shortfall(HostTime host, double lateMillis) {
    double stolen = host.stolenPercentSince(new HostTime(0, 0));
    var traffic = LoadReport.Group.of(ledger, List.of("a"));
    return Shortfall.of(
        new LoadReport.Phase("", 0, 1, 1, stolen, 0, traffic, Map.of()), lateMillis);
  }
}
