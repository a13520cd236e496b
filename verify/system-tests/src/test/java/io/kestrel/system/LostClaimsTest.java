package io.kestrel.system;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.ClusterStatus;
import io.kestrel.api.SubscriberView;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Half of the partitions lose their last changes, and a number's is seldom its subscriber's. */
class LostClaimsTest {
  private static final int COUNT = 40;

  private OperatedLab lab;
  private AdminClient api;

  /** While b is away, each subscriber gets a new number, and a new subscriber gets the old one. */
  @BeforeEach
  void loseChanges(@TempDir Path work) throws Exception {
    lab = OperatedLab.ofTwoNodesASite(work.resolve("lab"), COUNT);
    api = lab.api();
    List<SubscriberView> before = subscribers();
    lab.ok("lab kill b");
    for (int i = 0; i < COUNT; i++) {
      SubscriberView old = before.get(i);
      write("PATCH", old.imsi(), Map.of("msisdn", "4477009001%02d".formatted(i)));
      write("PUT", "0010199999999%02d".formatted(i), card(old.msisdn()));
    }
    lab.ok("lab kill c");
    lab.ok("lab wipe a-node1");
    lab.ok("lab start b");
    lab.ok("lab start a-node1");
    OperatedLab.await(
        "the recovery is blocked",
        () ->
            api.status().alarms().stream()
                .anyMatch(alarm -> alarm.detail().startsWith("4 partitions wait for c-")));
  }

  @AfterEach
  void stop() {
    api.close();
    lab.close();
  }

  @Test
  void theNodesMendTheNumbersAndNoneIsUnknownMeanwhile() throws Exception {
    assertThat(lab.ok("site waive c --confirm c --accept-loss"))
        .contains("may lack acknowledged changes", "The nodes now mend");
    OperatedLab.await(
        "a and b serve",
        () ->
            api.status().sites().stream()
                .limit(2)
                .allMatch(site -> site.state() == ClusterStatus.State.SERVING));
    Map<String, List<SubscriberView>> byNumber =
        subscribers().stream()
            .filter(one -> one.msisdn() != null)
            .collect(groupingBy(SubscriberView::msisdn));
    OperatedLab.await(
        "every number leads to a subscriber, and the doubt has ended",
        () ->
            byNumber.values().stream().filter(this::isFound).count() == byNumber.size()
                && api.status().alarms().stream()
                    .noneMatch(alarm -> alarm.name().equals("NUMBERS_IN_DOUBT")));

    assertThat(lab.ok("subscriber mend-numbers")).contains("numbers: 0 had lost");
    assertThat(subscribers())
        .filteredOn(one -> one.msisdn() == null)
        .as("the former holders, whose change was lost")
        .isNotEmpty()
        .noneMatch(one -> one.imsi().startsWith("0010199999999"));
    assertThat(subscribers())
        .filteredOn(one -> one.msisdn() != null)
        .hasSize(byNumber.size())
        .allMatch(one -> holderOf(one.msisdn()).equals(one.imsi()));
  }

  private List<SubscriberView> subscribers() {
    return api.list(null, 10 * COUNT).subscribers();
  }

  /** It may be busy, but never unknown. */
  private boolean isFound(List<SubscriberView> holders) {
    String number = holders.getFirst().msisdn();
    try {
      assertThat(holders).extracting(SubscriberView::imsi).contains(holderOf(number));
      return true;
    } catch (ApiException e) {
      assertThat(e.status()).as(number).isEqualTo(ApiException.UNAVAILABLE);
      return false;
    }
  }

  private String holderOf(String number) {
    return api.call("GET", "/v1/numbers/" + number, null, SubscriberView.class).imsi();
  }

  private void write(String method, String imsi, Map<String, String> fields) {
    api.call(method, AdminClient.subscriberPath(imsi), fields, JsonNode.class);
  }

  private static Map<String, String> card(String number) {
    return Map.of("msisdn", number, "k", "1f".repeat(16), "opc", "2e".repeat(16));
  }
}
