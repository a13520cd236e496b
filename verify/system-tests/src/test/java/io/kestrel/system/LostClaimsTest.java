package io.kestrel.system;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.SubscriberView;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  void aWaiverMendsTheNumbersThatItLostAndNamesThoseThatTwoHave() {
    Run waiver = lab.run("site waive c --confirm c --accept-loss");
    Map<String, List<SubscriberView>> byNumber =
        subscribers().stream().collect(groupingBy(SubscriberView::msisdn));
    byNumber.forEach((number, holders) -> {
      assertThat(holders).extracting(SubscriberView::imsi).contains(holderOf(number).orElse(""));
      assertThat(waiver.output().contains("+" + number + " belongs to both"))
          .as("%s is named in: %s", number, waiver.output())
          .isEqualTo(holders.size() > 1);
    });
    assertThat(waiver.exitCode()).as(waiver.output()).isOne();
    assertThat(waiver.output()).containsPattern("numbers: [1-9]\\d* had lost");

    byNumber.values().stream()
        .filter(holders -> holders.size() > 1)
        .forEach(holders -> api.delete(holders.getFirst().imsi()));
    lab.ok("subscriber mend-numbers");
    assertThat(subscribers())
        .allMatch(one -> holderOf(one.msisdn()).equals(Optional.of(one.imsi())));
  }

  private List<SubscriberView> subscribers() {
    return api.list(null, 10 * COUNT).subscribers();
  }

  private Optional<String> holderOf(String number) {
    try {
      return Optional.of(
          api.call("GET", "/v1/numbers/" + number, null, SubscriberView.class).imsi());
    } catch (ApiException e) {
      if (e.status() != ApiException.NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private void write(String method, String imsi, Map<String, String> fields) {
    api.call(method, AdminClient.subscriberPath(imsi), fields, JsonNode.class);
  }

  private static Map<String, String> card(String number) {
    return Map.of("msisdn", number, "k", "1f".repeat(16), "opc", "2e".repeat(16));
  }
}
