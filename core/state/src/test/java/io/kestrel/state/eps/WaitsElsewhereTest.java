package io.kestrel.state.eps;

import static io.kestrel.state.eps.Phones.FIRST;
import static io.kestrel.state.eps.Phones.imsi;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.Subscriber;
import io.kestrel.state.notice.Owed;
import java.util.List;
import org.junit.jupiter.api.Test;

class WaitsElsewhereTest {
  private static final int PHONE = 10;
  private static final List<ImsiRange> RANGE = List.of(ImsiRange.of("00101", "00101"));

  private final Phones phones = new Phones();

  @Test
  void theFirstUlrHereAlertsTheLatestCentresFromBeforeTheImport() {
    for (int centre = 0; centre <= 16; centre++) {
      phones.call(new Request.RoutedWait(imsi(PHONE), false, centre(centre), false));
    }
    phones.reload();
    phones.add(PHONE);
    assertThat(phones.owed(PHONE)).isEmpty();
    phones.register(PHONE, FIRST, 0);
    assertThat(phones.targets(PHONE)).hasSize(16).doesNotContain(centre(0).host());
  }

  @Test
  void theResetAlertsThoseOfANumberAndOfAPhoneThatWeTakeForRegistered() {
    long number = Digits.pack("4477009");
    phones.add(PHONE);
    phones.register(PHONE, FIRST, 0);
    phones.call(new Request.RoutedWait(number, true, centre(1), false));
    phones.call(new Request.RoutedWait(imsi(PHONE), false, centre(2), false));
    phones.call(new Provision.ClaimNumber(number, imsi(PHONE), 0));
    phones.call(new Maintenance.Suspect(0, List.of(FIRST), RANGE, RANGE));
    assertThat(phones.state().notices.size()).as("while the route stands").isZero();

    phones.call(new Maintenance.Suspect(0, List.of(FIRST), RANGE));
    assertThat(phones.state().notices.of(Owed.subjectOf(number))).hasSize(1);
    assertThat(phones.targets(PHONE)).containsExactly(centre(2).host());
  }

  @Test
  void wordThatComesAfterTheMoveAlertsAtOnce() {
    phones.add(PHONE);
    phones.call(new Request.RoutedWait(imsi(PHONE), false, centre(1), true));
    phones.call(new Request.RoutedWait(imsi(PHONE + 1), false, centre(1), true));
    assertThat(phones.targets(PHONE)).containsExactly(centre(1).host());
    assertThat(phones.owed(PHONE + 1)).as("for an IMSI that is not ours").isEmpty();
  }

  @Test
  void theyAreAlertedWhenTheNumberGoesToAnotherSim() {
    phones.call(new Request.RoutedWait(imsi(PHONE), false, centre(1), false));
    long number = Digits.pack("4477009");
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    var sim = new Subscriber(imsi(PHONE), number, keys, 0, 0, "default", false, List.of());
    phones.call(new Provision.Put(sim, phones.state().eps.records.version(imsi(PHONE))));
    phones.delete(PHONE);
    phones.call(new Provision.Disown(imsi(PHONE), number));
    assertThat(phones.state().notices.of(Owed.subjectOf(number))).hasSize(1);
  }

  private static ServiceCentre centre(int number) {
    return new ServiceCentre(new Host("smsc" + number, "realm"), Digits.pack("4477" + number));
  }
}
