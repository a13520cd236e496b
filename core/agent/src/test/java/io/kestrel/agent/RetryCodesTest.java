package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Refusal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An MME that is built on freeDiameter gets refusals after which its phone tries again. */
class RetryCodesTest {
  private static final String FREE = "freeDiameter";
  private static final String OLD_HSS = "hss.old.example";
  private static final String ROUTED = "999990000000001";
  private static final int RELAY_APPLICATION = 0xffffffff;

  private final Rig rig =
      new Rig(
          Rig.settings(
              List.of(
                  new Entry("set.example", Role.MME).busyCode(3004).rule(),
                  new Entry("behind.example", Role.MME)
                      .plmns(List.of(PeerRule.ANY_PLMN))
                      .busyCode(5012)
                      .fateUnknownCode(5012)
                      .rule(),
                  PeerRule.of("plain.example", Role.MME),
                  PeerRule.of("proxy.example", Role.MME, Role.RELAY),
                  PeerRule.of(OLD_HSS, Role.HSS),
                  new Entry("*.any.example", Role.MME, Role.SMS_CENTRE, Role.RELAY)
                      .plmns(List.of(PeerRule.ANY_PLMN))
                      .rule()),
              List.of(),
              List.of(Route.toHss("", "99999", "99999", List.of(OLD_HSS)))));

  @Test
  void byDefault() {
    assertThat(codesOf(open("mme.any.example", FREE, false))).containsExactly(5012, 5012);
    assertThat(codesOf(open("plain.example", FREE, true))).containsExactly(5012, 5012);
    assertThat(codesOf(open("other.any.example", "other", false))).containsExactly(3004, 3002);
  }

  @Test
  void unlessItsEntryNamesACode() {
    assertThat(codesOf(open("set.example", FREE, false))).containsExactly(3004, 5012);
  }

  @Test
  void aRelayAndTheHostsBehindItKeepTheUsualOnes() {
    for (TestPeer relay :
        List.of(
            open("proxy.example", FREE, false),
            open("relay.any.example", FREE, true),
            open("unannounced.any.example", FREE, false))) {
      relay.originHost = "mme.any.example";
      assertThat(codesOf(relay)).containsExactly(3004, 3002);
    }
  }

  @Test
  void soDoesAnSmsCentre() {
    TestPeer centre = open("smsc.any.example", FREE, false);
    centre.write(centre.request(Command.SEND_ROUTING_INFO_FOR_SM, IMSI));
    assertThat(refuse(centre, Refusal.BUSY)).isEqualTo(3004);
  }

  @Test
  void theRefusalsOfARouteAreReplacedToo() {
    assertRoutedRefusalsAre5012(open("mme.any.example", FREE, false));
  }

  @Test
  void alsoBehindARelayIfTheMmesEntrySaysSo() {
    TestPeer relay = open("relay.any.example", "other", true);
    relay.originHost = "behind.example";
    assertRoutedRefusalsAre5012(relay);
  }

  private void assertRoutedRefusalsAre5012(TestPeer mme) {
    mme.write(mme.ulr(ROUTED));
    assertThat(mme.result()).isEqualTo(Result.UNABLE_TO_COMPLY);
    TestPeer old = rig.open(OLD_HSS);
    for (Result theirs : List.of(Result.TOO_BUSY, Result.UNABLE_TO_DELIVER)) {
      mme.write(mme.air(ROUTED));
      old.write(old.answer(old.read(), theirs));
      assertThat(mme.result()).isEqualTo(Result.UNABLE_TO_COMPLY);
    }
  }

  private List<Integer> codesOf(TestPeer mme) {
    mme.write(mme.ulr(IMSI));
    int busy = refuse(mme, Refusal.BUSY);
    mme.write(mme.ulr(IMSI));
    return List.of(busy, refuse(mme, Refusal.OLD_COPY));
  }

  private int refuse(TestPeer peer, Refusal reason) {
    while (peer.inbox.isEmpty()) {
      if (rig.calls.isEmpty()) {
        rig.advance(10 * Rig.MS);
      } else {
        rig.reply(reason.answer());
      }
    }
    return peer.result().code();
  }

  private TestPeer open(String host, String product, boolean offersRelaying) {
    TestPeer peer = rig.accept(host);
    var cer =
        peer.base(Command.CAPABILITIES_EXCHANGE)
            .putAddress(Avp.HOST_IP_ADDRESS, new byte[4])
            .putInt32(Avp.VENDOR_ID, 0)
            .putText(Avp.PRODUCT_NAME, product)
            .putApplication(Application.S6A)
            .putApplication(Application.S6C);
    peer.write(offersRelaying ? cer.putInt32(Avp.AUTH_APPLICATION_ID, RELAY_APPLICATION) : cer);
    assertThat(peer.result()).isEqualTo(Result.SUCCESS);
    return peer;
  }
}
