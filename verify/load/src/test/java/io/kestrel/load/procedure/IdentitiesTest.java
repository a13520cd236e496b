package io.kestrel.load.procedure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Event;
import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Tbcd;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdentitiesTest {
  @Test
  void numbersAreThoseOfTheRule() {

    for (int subscriber : new int[] {0, 7, 123_456_789, 999_999_999}) {
      assertThat(bytes(Identities.msisdn(subscriber)))
          .isEqualTo(Tbcd.encode(TestSubscribers.msisdn(subscriber)));
      assertThat(Identities.subscriberOf(avp(TestSubscribers.imsi(subscriber))))
          .isEqualTo(subscriber);
    }
    assertThat(bytes(Identities.numberOfMme(42))).isEqualTo(Tbcd.encode("998000000042"));
    assertThat(Identities.mmeOf(avp("mme-10003.example"))).isEqualTo(10_003);
  }

  @Test
  void otherNamesAreNoneOfOurs() {
    assertThat(
            List.of("", "00101000000001", "0010100000000001", "00102000000000x", "001020000000001"))
        .allMatch(imsi -> Identities.subscriberOf(avp(imsi)) == -1);
    assertThat(List.of("", "mme-", "mme-7", "mme-.a", "mme-7x.a", "mmx-7.a", "mme-000007.a"))
        .allMatch(host -> Identities.mmeOf(avp(host)) == Event.MAX_MME);
  }

  private static byte[] bytes(long number) {
    var out = new MessageWriter().beginRequest(Command.CANCEL_LOCATION, 0, 0);
    Identities.putNumber(out, Avp.MSISDN, number);
    return new Message().wrap(out.end().toBytes(), 0).avps().require(Avp.MSISDN).octets();
  }

  private static AvpReader avp(String text) {
    var out = new MessageWriter().beginRequest(Command.CANCEL_LOCATION, 0, 0);
    byte[] bytes = out.putText(Avp.USER_NAME, text).end().toBytes();
    return new Message().wrap(bytes, 0).avps().require(Avp.USER_NAME);
  }
}
