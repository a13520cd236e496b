package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.MmeList;
import io.kestrel.api.SubscriberView;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.check.TestSubscribers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a restore knows of the phones that the lost cluster served. */
@Timeout(value = 4, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RestoredRegistrationsTest {
  private static final int SUBSCRIBERS = 100;
  private static final String NEVER_USED = "001017300000002";
  private static final MmeList.Mme LATE = new MmeList.Mme("late.example", "example");
  private static final String KEY = "33".repeat(16);

  @TempDir static Path work;
  private static SubscriberView registered;

  /** Attached, and then given new keys, barred and deleted while their MMEs were away. */
  private static List<SubscriberView> cutOff;

  private static OperatedLab lab;

  @BeforeAll
  static void loseAndRestore() throws Exception {
    Path backup = work.resolve("monday.backup");
    try (var lost = OperatedLab.ofNodes(work.resolve("lost"), SUBSCRIBERS);
        AdminClient api = lost.api()) {
      ScriptedPeer.registerAll(lost, "idle", 1);
      try (var mme = ScriptedPeer.mme(lost, 1, "away")) {
        for (int subscriber = 1; subscriber < 4; subscriber++) {
          mme.register(TestSubscribers.imsi(subscriber));
        }
      }
      List<SubscriberView> attached =
          IntStream.range(0, 4).mapToObj(TestSubscribers::imsi).map(api::get).toList();
      registered = attached.getFirst();
      cutOff = attached.subList(1, 4);
      patch(api, cutOff.get(0), Map.of("k", KEY, "opc", KEY));
      patch(api, cutOff.get(1), Map.of("barred", true));
      api.delete(cutOff.get(2).imsi());
      api.put(NEVER_USED, SubscriberWrite.of(NEVER_USED, "", KEY, KEY, "8000", 0));
      api.delete(NEVER_USED);
      lost.ok("backup", backup);
    }
    lab = OperatedLab.ofNodes(work.resolve("restored"), 0);
    lab.closeForRestore();
    Path key = work.resolve("lost/deployment/authority/backup.key");
    lab.ok("restore --key", key, backup);
    lab.ok("restore --overwrite --key", key, backup);
  }

  @AfterAll
  static void stop() {
    lab.close();
  }

  @Test
  void aSingleFileNamesNoMmeThatThePhoneMayHaveLeft() throws Exception {
    try (AdminClient api = lab.api()) {
      assertThat(registered.state().mme()).isNotNull();
      assertThat(api.get(registered.imsi()).state().mme()).isNull();
    }
  }

  @Test
  void aCutOffThatWasOwedIsOwedAgain() throws Exception {
    try (AdminClient api = lab.api()) {
      // Only a subscriber that exists shows its notices.
      String deleted = cutOff.get(2).imsi();
      api.put(deleted, SubscriberWrite.of(deleted, "", KEY, KEY, "8000", 0));
      assertThat(cutOff)
          .allSatisfy(each ->
              assertThat(api.get(each.imsi()).state().noticesOwed())
                  .contains(each.state().mme())
                  .allMatch(mme -> mme.equals(each.state().mme()) || mme.equals(LATE.host())));
      assertThat(api.get(registered.imsi()).state().noticesOwed()).isEmpty();
    }
  }

  /** A partition takes only so many cancels, and no MME answers one before the cluster opens. */
  @Test
  void aSecondRestoreOwesNoCancelForATombstone() throws Exception {
    try (AdminClient api = lab.api()) {
      api.put(NEVER_USED, SubscriberWrite.of(NEVER_USED, "", KEY, KEY, "8000", 0));
      assertThat(api.get(NEVER_USED).state().noticesOwed()).isEmpty();
    }
  }

  private static void patch(AdminClient api, SubscriberView subscriber, Map<String, ?> fields) {
    api.call("PATCH", AdminClient.subscriberPath(subscriber.imsi()), fields, JsonNode.class);
  }

  @Test
  void aSubscriberThatIsAddedAgainAndCutOffIsCancelledAtAnMmeThatTheBackupLacks() throws Exception {
    String imsi = "001017300000001";
    try (AdminClient api = lab.api()) {
      api.put(imsi, SubscriberWrite.of(imsi, "", "11".repeat(16), "22".repeat(16), "8000", 0));
      lab.ok("subscriber cancel", imsi);
      api.call("POST", "/v1/unlocated", new MmeList(List.of(LATE)), MmeList.class);
      assertThat(api.get(imsi).state().noticesOwed())
          .contains(registered.state().mme(), LATE.host());
    }
  }
}
