package io.kestrel.state.eps;

import static io.kestrel.state.eps.OnePhone.FIRST;
import static io.kestrel.state.eps.OnePhone.IMSI;
import static io.kestrel.state.eps.OnePhone.NUMBER;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A retransmission whose original never came may be older than its own MME's last ULR. */
class LateUlrTest {
  private final OnePhone phone = new OnePhone();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itDoesNotUndoWhatThatSaidOfSms(boolean sms) {
    assertThat(phone.call(ulr(sms))).isEqualTo(Answer.DONE);
    assertThat(phone.call(ulr(!sms).asRetransmitted())).isEqualTo(Refusal.OLD_COPY.answer());
    assertThat(phone.route() instanceof Answer.SmsRoute).isEqualTo(sms);
    assertThat(phone.call(ulr(sms).asRetransmitted())).isEqualTo(Answer.DONE);

    phone.waitLong();
    assertThat(phone.call(ulr(!sms).asRetransmitted())).isEqualTo(Answer.DONE);
  }

  @Test
  void itDoesNotUndoANorThatEndedSms() {
    phone.register(FIRST);
    phone.waitLong();
    phone.call(new PeerReport.Notify(IMSI, FIRST.key(), false, false, true, "", 0));

    assertThat(phone.call(ulr(true).asRetransmitted())).isEqualTo(Refusal.OLD_COPY.answer());
  }

  @Test
  void aCopyOfThatNorStillSucceeds() {
    phone.register(FIRST);
    phone.waitLong();
    var nor = new PeerReport.Notify(IMSI, FIRST.key(), false, false, true, "", 0);
    phone.call(nor);
    assertThat(phone.call(new Request.Retransmitted(nor))).isEqualTo(Answer.DONE);
  }

  private Request.UpdateLocation ulr(boolean sms) {
    var mme = new ServingNode(FIRST, sms ? NUMBER : Digits.NONE);
    return new Request.UpdateLocation(IMSI, mme, Hashes.mix(phone.index()), 2, false, 0, 0);
  }
}
