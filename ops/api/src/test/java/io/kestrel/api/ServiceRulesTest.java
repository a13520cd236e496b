package io.kestrel.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.ShSubscription;
import io.kestrel.protocol.Subscriber;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ServiceRulesTest {
  private static final Profile PROFILE =
      profile(
          """
          {'uplinkBitsPerSecond': 0, 'apns': [{'name': 'four', 'pdnType': 'ipv4'},
            {'name': 'six', 'pdnType': 'ipv6', 'qci': 69}, {'name': 'both', 'qci': 128}, {'name': '*'}]}\
          """);

  private static <T> T parse(String json, Class<T> type) {
    return Json.parse(json.replace('\'', '"').getBytes(UTF_8), type);
  }

  @ParameterizedTest
  @CsvSource({
    "4477, tel:+4477++++",
    "4477, tel:+4488",
    "4477, tel:+44771",
    "4477, sip:+4488@ims.example",
    "'', tel:+4488"
  })
  void aSubscriptionIsForTheSubscribersOwnNumber(String number, String identity) {
    assertThatThrownBy(() -> ServiceRules.check(subscribed(number, identity), null, _ -> PROFILE))
        .hasMessageContaining("publicIdentity");
  }

  @Test
  void aBarThatComesTooLateForASwapIsRefused() {
    Subscriber swapped = subscriber("{'status': 'swapped', 'swappedTo': '001010000000002'}");
    Subscriber barred = parse("{'barred': true}", SubscriberWrite.class).over(swapped);
    assertThatThrownBy(() -> ServiceRules.check(barred, swapped, _ -> PROFILE))
        .hasMessageContaining("swapped to 001010000000002");
  }

  @Test
  void aBackupsForeignIdentityIsRestoredAsTheSubscribersOwn() {
    Subscriber sound = subscribed("4477", "tel:+4477");
    ShSubscription own = sound.imsData().subscriptions().getFirst();
    var swollen =
        new ShSubscription(
            own.server(), "tel:" + "+4477".repeat(100), own.data(), "", own.expirySeconds());
    Subscriber backedUp = sound.withImsData(new ImsData(null, 0, List.of(), List.of(swollen)));

    Subscriber restored = SubscriberWrite.of(backedUp, null).toSubscriber(sound.imsi());

    assertThat(restored.imsData().subscriptions()).containsExactly(own);
  }

  private static Subscriber subscribed(String number, String identity) {
    return subscriber(
        "{'msisdn': '%s', 'ims': {'subscriptions': [{'host': 'as', 'realm': 'ims', 'publicIdentity': '%s', 'data': 'scscf-name'}]}}"
            .formatted(number, identity));
  }

  @Test
  void anSqnAtTheTopOfTheRangeIsRefused() {
    Subscriber blank = subscriber("{'sqn': 281474976710655}");
    assertThatThrownBy(() -> ServiceRules.check(blank, null, _ -> PROFILE))
        .hasMessageContaining("sqn is at the top");
  }

  private static Profile profile(String json) {
    return parse(json, ProfileSpec.class).toNamed("default");
  }

  private static Subscriber subscriber(String json) {
    return parse(json, SubscriberWrite.class).toSubscriber(Digits.pack("001010000000001"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'apns': [{'name': '*'}, {'name': 'a'}]}               | wildcard
          {'apns': [{'name': 'a'}, {'name': 'b', 'qci': 1}]}     | APN b is for GBR
          {'apns': [{'name': 'a', 'qci': 65}]}                   | GBR
          {'uplinkBitsPerSecond': 0, 'downlinkBitsPerSecond': 0} | UE-AMBR
          """)
  void aProfileCannotGainAFaultButCanKeepOne(String json, String message) {
    assertThatThrownBy(() -> ServiceRules.check(profile(json), PROFILE))
        .hasMessageContaining(message);
    assertThatCode(() -> ServiceRules.check(profile(json), profile(json)))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'msisdn': '07700900001'}                          | international form
          {'msisdn': '00447700900001'}                       | international form
          {'staticAddresses': {'four': '2001:db8::'}}        | static ipv6 address
          {'staticAddresses': {'six': '10.0.0.1'}}           | static ipv4 address
          {'staticAddresses': {'both': '10.0.0.1,10.0.0.2'}} | one static IPv4
          {'staticAddresses': {'both': '0.0.0.0'}}           | 0.0.0.0/8
          {'staticAddresses': {'both': '0.1.2.3'}}           | 0.0.0.0/8
          {'staticAddresses': {'both': '127.255.0.1'}}       | loopback
          {'staticAddresses': {'both': '169.254.1.1'}}       | link-local
          {'staticAddresses': {'both': '239.0.0.1'}}         | multicast
          {'staticAddresses': {'both': '255.255.255.255'}}   | broadcast
          {'staticAddresses': {'both': '10.0.0.1,::'}}       | ::/8
          {'staticAddresses': {'both': '::1'}}               | ::/8
          {'staticAddresses': {'both': '64:ff9b::10.0.0.1'}} | ::/8
          {'staticAddresses': {'both': '100::1'}}            | discard
          {'staticAddresses': {'both': 'FEBF::1'}}           | link-local
          {'staticAddresses': {'both': 'ff02::1'}}           | multicast
          {'staticAddresses': {'both': '[2001:db8::1]'}}     | brackets
          {'staticAddresses': {'bith': '10.0.0.1'}}          | APN bith, which the profile default lacks
          """)
  void norCanASubscriber(String json, String message) {
    Subscriber faulty = subscriber(json);
    assertThatThrownBy(() -> ServiceRules.check(faulty, subscriber("{}"), _ -> PROFILE))
        .hasMessageContaining(message);
    Subscriber barred = parse("{'barred': true}", SubscriberWrite.class).over(faulty);
    assertThatCode(() -> ServiceRules.check(barred, faulty, _ -> PROFILE))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1.0.0.0", "100.64.0.1", "128.0.0.1", "223.255.255.255", "fd00::", "7f00::1"})
  void theNeighboursOfThoseBlocksPass(String address) {
    Subscriber wanted = subscriber("{'staticAddresses': {'Both': '" + address + "'}}");
    assertThatCode(() -> ServiceRules.check(wanted, null, _ -> PROFILE)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'uplinkBitsPerSecond': 64000",
        "'roaming': false",
        "'profile': 'other'",
        "'staticAddresses': {'gone': '10.0.0.1', 'internet': '10.0.0.2'}"
      })
  void anAddressWhoseApnHasLeftTheProfileBlocksNoChange(String field) {
    Subscriber stored = subscriber("{'staticAddresses': {'gone': '10.0.0.1'}}");
    Subscriber wanted = parse("{" + field + "}", SubscriberWrite.class).over(stored);
    assertThatCode(() -> ServiceRules.check(wanted, stored, _ -> Profile.DEFAULT))
        .doesNotThrowAnyException();
  }

  @Test
  void anotherProfileMustHaveTheApnUnlessItCutsTheSubscriberOff() {
    Subscriber stored = subscriber("{'staticAddresses': {'four': '127.0.0.1'}}");
    Subscriber moved = parse("{'profile': 'other'}", SubscriberWrite.class).over(stored);
    assertThatThrownBy(() ->
            ServiceRules.check(
                moved, stored, item -> item.name().equals("other") ? Profile.DEFAULT : PROFILE))
        .hasMessageContaining("lacks");
    assertThatCode(
            () -> {
              ServiceRules.check(moved, stored, _ -> PROFILE);
              ServiceRules.check(moved, stored, _ -> profile("{'apns': []}"));
            })
        .doesNotThrowAnyException();
  }

  @Test
  void whatTheStandardAllowsPasses() {
    Subscriber dual =
        subscriber("{'staticAddresses': {'both': '10.0.0.1, 2001:db8::', 'four': '10.0.0.2'}}");
    assertThatCode(
            () -> {
              ServiceRules.check(PROFILE, null);
              ServiceRules.check(dual, null, _ -> PROFILE);
            })
        .doesNotThrowAnyException();
  }
}
