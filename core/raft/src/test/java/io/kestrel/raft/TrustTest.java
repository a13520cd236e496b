package io.kestrel.raft;

import static io.kestrel.raft.Trio.MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrustTest {
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "true, 40"})
  void aDiskIsTrustedUnlessAPeerKnowsALaterGenerationOfItsSite(boolean outlived, int startsAlone) {
    Trio trio = new Trio(1);
    trio.trustsDisks = true;
    trio.change(0);
    trio.run(500 * MS);
    int earlier = trio.sites[0].disk.size();
    trio.reboot(0);
    trio.runUntil(() -> trio.sites[0].replica.generation() != 0);
    trio.cutOff[1] = true;
    trio.run(3000 * MS);
    Trio.Fate kept = trio.change(2);
    assertThat(kept.applied).isTrue();

    trio.cutOff[2] = true;
    trio.cutOff[1] = false;
    trio.reboot(0);
    if (outlived) {
      trio.restart(0, earlier, false);
    }
    trio.cutOff[0] = true;
    for (int start = 0; start < startsAlone; start++) {
      trio.run(100 * MS);
      trio.reboot(0);
    }
    trio.cutOff[0] = false;
    trio.run(5000 * MS);
    assertThat(trio.sites[1].replica.owner() == Replica.NO_OWNER).isEqualTo(outlived);
    trio.cutOff[2] = false;
    trio.run(5000 * MS);
    assertThat(trio.sites).allMatch(site -> site.values.contains(kept.value));
  }
}
