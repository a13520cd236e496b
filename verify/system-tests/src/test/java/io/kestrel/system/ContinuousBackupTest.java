package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.aka.Sqn;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ProfileSpec;
import io.kestrel.api.SubscriberPage;
import io.kestrel.api.SubscriberView;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.backup.Archive;
import io.kestrel.check.TestSubscribers;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Surcharge;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A follower runs as a process of its own, beside a lab. */
@Timeout(value = 6, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ContinuousBackupTest {
  private static final String KEY = "11".repeat(16);
  private static final int SUBSCRIBERS = 1100;
  private static final long FAR_SQN = 1L << 40;

  @TempDir Path work;
  private Process follower;

  @AfterEach
  void stopFollower() throws InterruptedException {
    follower.destroyForcibly().waitFor();
  }

  @Test
  void theLossOfAllSitesCostsOnlyTheLastSeconds() throws Exception {
    Map<String, Instant> acknowledged = new HashMap<>();
    String far = added(0);
    List<SubscriberView> before;
    Instant loss;
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), SUBSCRIBERS);
        var api = new AdminClient(lab.admin(1), lab.token())) {
      api.put(far, card(far, 0));
      follower = lab.follow(folder());
      lab.play(2, SUBSCRIBERS).get();
      ScriptedPeer.registerAll(lab, "last", 10);
      stopFollower();
      api.putProfile(ProfileSpec.of(Profile.DEFAULT).toNamed("late"));
      follower = lab.follow(folder());
      lab.ok("lab kill a");
      OperatedLab.await(
          "two sites serve", () -> !api.status().owners().contains(0) && api.isReady());
      api.put(far, card(far, FAR_SQN));
      api.call(
          "PATCH",
          AdminClient.subscriberPath(far),
          Map.of("ims", Map.of("stnSr", "4477")),
          JsonNode.class);
      // It is stored, but not confirmed until the dead site is suspended.
      assertThatThrownBy(() -> api.delete(TestSubscribers.imsi(0)))
          .hasMessageContaining("may or may not");
      for (Instant end = Instant.now().plusSeconds(8); Instant.now().isBefore(end); ) {
        String imsi = added(acknowledged.size() + 1);
        api.put(imsi, card(imsi, 0));
        acknowledged.put(imsi, Instant.now());
      }
      before = all(api);
      assertThat(before).anyMatch(each -> each.state().mme() != null);
      assertThat(api.status().shards())
          .anyMatch(shard -> shard.counters().containsKey("backup_age_seconds"));
      loss = Instant.now();
      lab.ok("lab kill b");
      lab.ok("lab kill c");
    }
    stopFollower();
    assertThat(new Archive(folder()).spans())
        .as("a follower that is started again goes on")
        .hasSize(1);

    before.removeIf(
        each -> acknowledged.getOrDefault(each.imsi(), Instant.MIN).isAfter(loss.minusSeconds(5)));
    for (int life = 1; life <= 2; life++) {
      try (var lab = OperatedLab.ofNodes(work.resolve("life" + life), 0);
          AdminClient api = lab.api()) {
        lab.closeForRestore();
        lab.ok("restore --key", key(), folder());
        Map<String, SubscriberView> restored =
            all(api).stream().collect(Collectors.toMap(SubscriberView::imsi, each -> each));
        assertThat(restored).doesNotContainKey(TestSubscribers.imsi(0)).containsKey(added(1));
        assertThat(before)
            .allSatisfy(lost -> {
              SubscriberView.State now = restored.get(lost.imsi()).state();
              assertThat(now.mme()).isEqualTo(lost.state().purged() ? null : lost.state().mme());
              assertThat(now.nextSeq()).isGreaterThan(Sqn.seq(lost.sqn()));
            });
        assertThat(api.get(far).state().ims().stnSr()).isEqualTo("4477");
        assertThat(api.catalogue()).extracting(Item::name).contains("late");
        before = List.copyOf(restored.values());
        assertThat(api.status().shards())
            .as("the new cluster knows the folder's follower")
            .allMatch(shard -> shard.counters().containsKey("backup_follower_id"));
      }
    }
  }

  @Test
  void aThousandDeletedSubscribersComeBackAndNothingElseChanges() throws Exception {
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), SUBSCRIBERS);
        AdminClient api = lab.api()) {
      follower = lab.follow(folder(), "--full-every", "4s");
      List<SubscriberView> atFirst = all(api);
      Instant mistake = Instant.now();
      List<String> imsis = IntStream.range(0, 1000).mapToObj(TestSubscribers::imsi).toList();
      try (var callers = Executors.newFixedThreadPool(50)) {
        imsis.forEach(imsi -> callers.execute(() -> api.delete(imsi)));
      }
      String barred = TestSubscribers.imsi(1000);
      api.call("PATCH", AdminClient.subscriberPath(barred), Map.of("barred", true), JsonNode.class);
      api.put(added(0), card(added(0), 0));
      int spans = new Archive(folder()).spans().size();
      OperatedLab.await(
          "a later full backup has all that",
          () -> new Archive(folder()).spans().size() > spans + 1);
      List<SubscriberView> others = all(api);
      Path list = Files.write(work.resolve("imsis.txt"), imsis);

      assertThat(lab.ok("restore --dry-run --key", key(), folder(), "--until", mistake))
          .contains(barred + " changes barred from true to false", added(0) + " is deleted")
          .contains("would add 1,000 subscribers, change 1 and delete 1");
      assertThat(all(api)).isEqualTo(others);

      lab.ok("restore --key", key(), folder(), "--until", mistake, "--only", list);
      assertThat(all(api)).containsAll(others).hasSize(SUBSCRIBERS + 1);
      assertThat(all(api))
          .usingRecursiveFieldByFieldElementComparatorOnFields("imsi", "msisdn")
          .containsSubsequence(atFirst);
      assertThat(api.call("GET", "/v1/surcharge", null, Surcharge.class)).isEqualTo(Surcharge.NONE);
      Run load = lab.play(1, imsis.size()).get();
      assertThat(load.exitCode()).as(load.output()).isZero();
    }
  }

  private static List<SubscriberView> all(AdminClient api) {
    return new ArrayList<>(api.list(null, SubscriberPage.MAX_LIMIT).subscribers());
  }

  private Path folder() {
    return work.resolve("backups");
  }

  private Path key() {
    return work.resolve("lab/deployment/authority/backup.key");
  }

  private static String added(int index) {
    return "00103%010d".formatted(index);
  }

  private static SubscriberWrite card(String imsi, long sqn) {
    return SubscriberWrite.of(imsi, "", KEY, KEY, "8000", sqn);
  }
}
