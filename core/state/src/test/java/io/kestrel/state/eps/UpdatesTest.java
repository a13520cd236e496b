package io.kestrel.state.eps;

import static io.kestrel.state.eps.Phones.FIRST;
import static io.kestrel.state.eps.Phones.imsi;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A change of subscription takes effect at every kind of MME. */
class UpdatesTest {
  private static final Notice ATTACH_AGAIN = new Notice.Cancel(true, true);

  private Phones phones = new Phones();

  @BeforeEach
  void provision() {
    phones.putProfile("other", 1, true, true);
    phones.putProfile("home", 1, false, true);
    phones.putProfile("data", 1, true, false);
    phones.add(1);
  }

  @Test
  void aBarCancelsAtOnceWhereTheUlrPromisedNoEnforcement() {
    phones.register(1, FIRST, Request.UpdateLocation.IGNORES_BARS);
    phones.reload();
    phones.bar(1);
    assertThat(phones.notices(1)).containsExactly(new Notice.Cancel(true, false));
  }

  @Test
  void aNewStaticAddressIsAnUpdate() {
    phones.register(1, FIRST, 0);
    var addresses = List.of(new StaticAddress("internet", "10.0.0.1"));
    var wanted =
        new Subscriber(imsi(1), Digits.NONE, new byte[0], 0, 0, "default", false, addresses);

    phones.call(new Provision.Put(wanted, phones.state().eps.records.version(imsi(1))));

    assertThat(phones.notices(1)).singleElement().isInstanceOf(Notice.Update.class);
  }

  @Test
  void theLossOfTheLastApnIsACancel() {
    phones.call(
        new Provision.PutProfile(0, new Profile("none", 1, 1, 0, true, true, 0, List.of())));
    phones.register(1, FIRST, 0);
    phones.put(1, "none", false);
    assertThat(phones.notices(1)).singleElement().isInstanceOf(Notice.Cancel.class);
  }

  @Test
  void aBarIsAnUpdateWhereTheLastUlrPromisedIt() {
    phones.register(1, FIRST, Request.UpdateLocation.IGNORES_BARS);
    phones.register(1, FIRST, 0);
    phones.bar(1);
    assertThat(phones.notices(1)).singleElement().isInstanceOf(Notice.Update.class);
  }

  @Test
  void aRejectedUpdateGivesWayToACancel() {
    phones.register(1, FIRST, 0);
    phones.put(1, "other", false);
    phones.answer(1, CopyOutcome.REJECTED);
    assertThat(phones.notices(1)).containsExactly(ATTACH_AGAIN);
    assertThat(phones.route(1)).isInstanceOf(Answer.Absent.class);
  }

  @Test
  void soDoesOneThatGetsNoAnswerThreeTimesHoweverOftenItIsRenewed() {
    phones.register(1, FIRST, 0);
    for (String profile : List.of("other", "home", "other")) {
      phones.put(1, profile, false);
      assertThat(phones.notices(1)).singleElement().isInstanceOf(Notice.Update.class);
      phones.answer(1, CopyOutcome.UNANSWERED);
      phones.reload();
    }
    assertThat(phones.notices(1)).containsExactly(ATTACH_AGAIN);
  }

  @ParameterizedTest
  @EnumSource(names = {"REJECTED", "UNANSWERED"})
  void aCopyCountsOnlyAgainstTheRegistrationThatItWasSentTo(CopyOutcome end) {
    phones.register(1, FIRST, 0);
    phones.put(1, "other", false);
    phones.answer(1, CopyOutcome.UNANSWERED);
    phones.answer(1, CopyOutcome.UNANSWERED);
    phones.send(1);
    phones.registerAtOnce(1, FIRST, 0);
    phones.reload();
    phones.answer(1, end);
    assertThat(phones.route(1)).isInstanceOf(Answer.SmsRoute.class);
    assertThat(phones.notices(1)).singleElement().isInstanceOf(Notice.Update.class);

    phones.answer(1, end);
    assertThat(phones.notices(1)).containsExactly(ATTACH_AGAIN);
  }

  @Test
  void anMmeThatIsAwayOrBusyKeepsItsPhone() {
    phones.register(1, FIRST, 0);
    phones.put(1, "other", false);
    for (int round = 0; round < 5; round++) {
      phones.answer(1, CopyOutcome.UNWRITTEN);
      phones.answer(1, CopyOutcome.UNANSWERED);
      phones.answer(1, CopyOutcome.REFUSED);
    }
    assertThat(phones.notices(1)).singleElement().isInstanceOf(Notice.Update.class);
  }

  @Test
  void soDoesOneToWhichItsRelayHasNoWay() {
    phones.register(1, FIRST, 0);
    phones.put(1, "other", false);
    for (int round = 0; round < 5; round++) {
      phones.answer(1, CopyOutcome.UNDELIVERED);
      phones.reload();
      assertThat(phones.state().notices.hasCopyUpTo(Long.MAX_VALUE)).isTrue();
      phones.answer(1, CopyOutcome.UNANSWERED);
    }
    assertThat(phones.notices(1)).singleElement().isInstanceOf(Notice.Update.class);
  }

  @ParameterizedTest
  @CsvSource({
    "true, epc.mnc410.mcc310.3gppnetwork.org, true",
    "true, epc.mnc001.mcc001.3gppnetwork.org, false",
    "true, example.org, true",
    "false, example.org, false",
    "false, epc.mnc410.mcc310.3gppnetwork.org, false"
  })
  void aBanReachesARoamerFromBeforeTheUpgrade(boolean earlier, String realm, boolean detached) {
    beginBelowLevel7();
    phones.earlierRelease = earlier;
    phones.register(1, new Host("mme", realm), 0);
    upgrade();
    phones.put(1, "home", false);
    assertThat(phones.notices(1).contains(ATTACH_AGAIN)).isEqualTo(detached);
  }

  @Test
  void eachSilentMmeIsOwedOneCancelUntilItIsForgotten() {
    var roamer = new Phones();
    roamer.add(1);
    for (int life = 0; life < 600; life++) {
      roamer.register(1, new Host("mme-" + life % 200, FIRST.realm()), 0);
    }
    assertThat(roamer.targets(1)).hasSize(199).doesNotHaveDuplicates();

    roamer.targets(1).forEach(mme -> roamer.call(new Maintenance.Forget(0, mme.key())));
    assertThat(roamer.state().notices.size()).isZero();
  }

  @Test
  void aBanReachesSuchARoamerWhoseRealmNamesNoNetwork() {
    beginBelowLevel7();
    phones.earlierRelease = true;
    phones.register(1, new Host("mme", "example.org"), Request.UpdateLocation.ROAMING);
    upgrade();
    phones.put(1, "home", false);
    assertThat(phones.notices(1)).containsExactly(ATTACH_AGAIN);
  }

  @Test
  void onlyANewBanDetachesSuchAPhone() {
    beginBelowLevel7();
    phones.put(1, "home", false);
    phones.add(2);
    phones.earlierRelease = true;
    phones.register(1, new Host("mme", "example.org"), 0);
    phones.register(2, new Host("mme", "example.org"), 0);
    upgrade();
    phones.putProfile("home", 2, false, true);
    phones.putProfile("default", 1, false, true);
    phones.reload();
    phones.sweep();
    assertThat(phones.notices(1)).singleElement().isInstanceOf(Notice.Update.class);
    assertThat(phones.notices(2)).containsExactly(ATTACH_AGAIN);
  }

  @Test
  void anMmeThatGaveUpTextsStillHearsThatTheyAreWithdrawn() {
    phones.register(1, FIRST, 0);
    for (int copy = 0; copy < 2; copy++) {
      phones.call(new PeerReport.Notify(imsi(1), FIRST.key(), false, false, true, "", 0));
    }
    phones.put(1, "data", false);
    assertThat(((Notice.Update) phones.notices(1).getFirst()).withdrawsSms()).isTrue();
  }

  /** A partition's level never falls, so an earlier release's entries must come first. */
  private void beginBelowLevel7() {
    phones = new Phones();
    phones.level = Level.V6;
    provision();
  }

  private void upgrade() {
    phones.earlierRelease = false;
    phones.level = Level.LATEST;
  }
}
