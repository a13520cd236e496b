package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.AdminClient;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.check.Sims;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manual's procedure "The sites differ", on processes whose memory really changes. */
class DifferingSitesTest {
  private static final String FLIPPED = "001010000000003";
  private static final String ADDED = "001019999999999";
  private static final String KEY = "5a".repeat(16);

  @Test
  void aFlippedBitAndAWrongEffectAreNamedAndRebuilt(@TempDir Path work) throws Exception {
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 200);
        AdminClient api = lab.api()) {
      assertThat(lab.ok("partition compare")).contains("are alike at sites a, b, c");
      lab.ok("lab poison --at b --in memory", FLIPPED);
      lab.ok("lab poison --at c --in effect", ADDED);
      api.put(ADDED, SubscriberWrite.of(ADDED, "4915100000001", KEY, KEY, "8000", 0));

      Run compared = lab.run("partition compare");
      assertThat(compared.exitCode()).isOne();
      assertThat(compared.output()).contains("site b differs from", "site c differs from");
      assertThat(lab.run("status").output()).contains("ALARM REPLICA_ODD", "in partitions [");
      try (var mme = ScriptedPeer.mme(lab, 1, "at-b")) {
        assertThat(ScriptedPeer.sqnOf(3, mme.authenticate(FLIPPED)))
            .as("made with the card's key")
            .isNotEqualTo(Sims.FORGED);
      }
      Run load = lab.play(2, 200).get();
      assertThat(load.exitCode()).as(load.output()).isZero();

      assertThat(lab.run("partition rebuild --site a").exitCode()).isOne();
      lab.ok("lab poison --cure", ADDED);
      assertThat(lab.ok("partition rebuild --site b")).contains("is rebuilt at site b");
      assertThat(lab.ok("partition rebuild --site c")).contains("is rebuilt at site c");
      lab.ok("partition compare");
      lab.ok("audit");
    }
  }

  @Test
  void twoSitesThatDifferAreNotRebuilt(@TempDir Path work) throws Exception {
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 20)) {
      lab.ok("lab kill c");
      lab.ok("lab poison --at b --in memory", FLIPPED);
      OperatedLab.await(
          "the difference is found",
          () -> lab.run("partition compare").output().contains("sites a and b differ"));
      assertThat(lab.run("status").output()).contains("ALARM REPLICAS_DIFFER");
      assertThat(lab.run("partition rebuild --site b").exitCode()).isOne();
    }
  }
}
