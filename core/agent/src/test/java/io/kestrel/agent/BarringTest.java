package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static io.kestrel.agent.Rig.MS;
import static io.kestrel.agent.TestPeer.at;
import static io.kestrel.agent.TestPeer.withFeatures;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Encoder;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.Vendor;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscription;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** TS 29.272 7.3.10, on ODB-all-APN. */
class BarringTest {
  private static final Subscription BARRED =
      new Subscription(Digits.NONE, true, false, Encoder.bytesOf(Profile.DEFAULT), List.of(), 0);
  private static final Notice BAR = new Notice.Update(BARRED, 0, List.of());

  private final Rig rig = new Rig();
  private final TestPeer mme = rig.open("mme1");
  private final Request enforce =
      new Request.EnforceBar(Digits.pack(IMSI), Hashes.hostKey(mme.host));

  @ParameterizedTest
  @CsvSource({"10415, 1, 1, false", "10415, 1, 6, true", "10415, 2, 1, true", "193, 1, 1, true"})
  void theNodeIsToldWhetherTheMmeEnforcesBars(int vendor, int listId, int list, boolean ignores) {
    mme.write(withFeatures(withFeatures(mme.ulr(IMSI), vendor, listId, list), Vendor.TGPP, 2, 0));
    var ulr = (Request.UpdateLocation) rig.reply(Rig.registered());
    assertThat(ulr.ignoresBars()).isEqualTo(ignores);
    assertThat(mme.result()).isEqualTo(Result.SUCCESS);
  }

  @Test
  void featuresThatCannotBeReadRefuseNobody() {
    mme.write(mme.ulr(IMSI).putText(Avp.SUPPORTED_FEATURES, "junk"));
    rig.reply(Rig.registered());
    assertThat(mme.result()).isEqualTo(Result.SUCCESS);
  }

  @Test
  void theNodesRefusalNamesTheBar() {
    mme.write(mme.ulr(IMSI));
    rig.reply(Refusal.BARRED.answer());
    assertRefusedForBar(mme.read());
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void anMmeThatEnforcesBarsIsLeftToIt() {
    mme.write(withFeatures(mme.ulr(IMSI), Vendor.TGPP, 1, 1));
    rig.reply(new Answer.Registered(BARRED));
    assertThat(at(mme.read(), Avp.SUBSCRIPTION_DATA, Avp.OPERATOR_DETERMINED_BARRING).int32())
        .isEqualTo(1);
    rig.deliver(1, mme, 400 * MS, BAR);
    Message idr = mme.read();
    assertThat(at(idr, Avp.SUPPORTED_FEATURES, Avp.FEATURE_LIST).int32()).isOdd();
    mme.write(withFeatures(mme.answer(idr, Result.SUCCESS), Vendor.TGPP, 1, 1));
    assertThat(mme.inbox).isEmpty();
    assertThat(rig.calls).isEmpty();
    assertThat(rig.outcomes()).containsExactly(CopyOutcome.ACCEPTED);
  }

  @ParameterizedTest
  @CsvSource({"2001", "3001", "5012"})
  void anyOtherIsReportedAndItsUpdateStaysOwed(int code) {
    rig.deliver(1, mme, 400 * MS, BAR);
    rig.advance(2000 * MS);
    mme.write(mme.answer(mme.read(), Result.base(code)));
    assertThat(rig.reply(Refusal.BUSY.answer())).isEqualTo(enforce);
    assertThat(rig.outcomes()).containsExactly(CopyOutcome.REFUSED);
  }

  @Test
  void anMmeThatDoesNotKnowTheSubscriberHasNothingToEnforce() {
    rig.deliver(1, mme, 400 * MS, BAR);
    mme.write(mme.answer(mme.read(), Result.USER_UNKNOWN));
    assertThat(rig.calls).isEmpty();
    assertThat(rig.outcomes()).containsExactly(CopyOutcome.ACCEPTED);
  }

  private static void assertRefusedForBar(Message ula) {
    assertThat(Result.of(ula)).isEqualTo(Result.ROAMING_NOT_ALLOWED);
    assertThat(at(ula, Avp.ERROR_DIAGNOSTIC).int32()).isEqualTo(2);
    assertThat(ula.avps().find(Avp.SUBSCRIPTION_DATA)).isFalse();
  }
}
