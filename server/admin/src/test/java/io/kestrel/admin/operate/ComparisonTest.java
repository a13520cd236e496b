package io.kestrel.admin.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.AuditResult;
import io.kestrel.protocol.Activity;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ComparisonTest {
  private static final long IMSI = Digits.pack("001010000000001");

  private int readings;

  /**
   * Sites a and b have version 1 and a key of zeros; c has what the function gives for each
   * reading.
   */
  private AuditResult compare(IntFunction<Answer> siteC) {
    Answer profiles = new Answer.Items(List.of(Profile.DEFAULT));
    return new Comparison(
            List.of("a", "b", "c"),
            request ->
                request instanceof Provision.Scan
                    ? List.of(page(1, 0), page(1, 0), siteC.apply(readings++))
                    : List.of(profiles, profiles, profiles),
            Duration.ZERO)
        .of(0);
  }

  private static Answer page(int version, int keyByte) {
    byte[] keys = new byte[32];
    keys[5] = (byte) keyByte;
    var subscriber = new Subscriber(IMSI, 0, keys, 0, version, "default", false, List.of());
    return new Answer.Page(
        List.of(
            new SubscriberState(
                subscriber, version, List.of(), 0, false, 0, List.of(), List.of(), Activity.NONE)),
        List.of(),
        -1);
  }

  @Test
  void namesTheSiteAndFieldOfALastingDifference() {
    assertThat(compare(_ -> page(1, 9)).differences())
        .containsExactly(new AuditResult.Difference("001010000000001", "site c differs in keys"));
  }

  @Test
  void comparesEveryRowThoughEachPageEndsElsewhere() {
    Answer profiles = new Answer.Items(List.of(Profile.DEFAULT));
    AuditResult result =
        new Comparison(
                List.of("a", "b", "c"),
                request ->
                    request instanceof Provision.Scan scan
                        ? List.of(
                            shortPage(scan, 1000, -1),
                            shortPage(scan, 300 - readings++ % 7, -1),
                            shortPage(scan, 450, 1990))
                        : List.of(profiles, profiles, profiles),
                Duration.ZERO)
            .of(0);
    var odd = new AuditResult.Difference(Digits.unpack(IMSI + 1990), "site c differs in version");
    assertThat(result).isEqualTo(new AuditResult(2500, 0, 1, List.of(odd), List.of()));
  }

  /** Of a partition with 2,500 rows. */
  private static Answer shortPage(Provision.Scan scan, int mostRows, int oddRow) {
    int end = Math.min(2500, scan.fromRow() + Math.min(scan.rows(), mostRows));
    return new Answer.Page(
        IntStream.range(scan.fromRow(), end)
            .mapToObj(row ->
                new SubscriberState(
                    new Subscriber(IMSI + row, 0, new byte[32], 0, 0, "default", false, List.of()),
                    row == oddRow ? 2 : 1,
                    List.of(),
                    0,
                    false,
                    0,
                    List.of(),
                    List.of(),
                    Activity.NONE))
            .toList(),
        List.of(),
        end == 2500 ? -1 : end);
  }

  @Test
  void findsAMissingSubscriber() {
    assertThat(
            compare(_ -> new Answer.Page(List.of(), List.of(), -1))
                .differences()
                .getFirst()
                .detail())
        .isEqualTo("site c differs in whether it exists");
  }

  @Test
  void forgivesASiteThatWasOnlyBehind() {
    assertThat(compare(reading -> page(reading < 2 ? 0 : 1, 0)))
        .isEqualTo(new AuditResult(1, 0, 0, List.of(), List.of()));
  }

  @Test
  void doesNotJudgeAPhoneThatReturnsBetweenTwoReadings() {
    SubscriberState same = ((Answer.Page) page(1, 0)).subscribers().getFirst();
    IntFunction<Answer> purgedAfterEachUlr =
        reading ->
            new Answer.Page(
                List.of(
                    new SubscriberState(
                        same.subscriber(),
                        1,
                        List.of(),
                        reading,
                        true,
                        0,
                        List.of(),
                        List.of(),
                        Activity.NONE)),
                List.of(),
                -1);
    assertThat(compare(purgedAfterEachUlr))
        .isEqualTo(new AuditResult(1, 1, 0, List.of(), List.of()));
  }

  @Test
  void doesNotJudgeASubscriberThatKeepsChanging() {
    assertThat(compare(reading -> page(2 + reading, 0)))
        .isEqualTo(new AuditResult(1, 1, 0, List.of(), List.of()));
  }
}
