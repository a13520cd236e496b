package io.kestrel.node.state;

import static io.kestrel.node.state.OnePhone.FIRST;
import static io.kestrel.node.state.OnePhone.IMSI;
import static io.kestrel.protocol.Request.UpdateLocation.KEEPS_SMS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import org.junit.jupiter.api.Test;

/** Which ULRs and MMEs count as the same. */
class RegistrationsTest {
  private final OnePhone phone = new OnePhone();

  @Test
  void theCaseOfAnMmesNameDoesNotEndItsRegistrationForSms() {
    phone.register(new Host("MME1", "realm"));
    var silent = new ServingNode(FIRST, Digits.NONE);
    phone.call(new Request.UpdateLocation(IMSI, silent, -1, 2, false, 0, KEEPS_SMS));
    assertThat(phone.route()).isInstanceOf(Answer.SmsRoute.class);
  }
}
