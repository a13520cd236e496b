package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static io.kestrel.agent.Rig.MS;
import static io.kestrel.agent.TestPeer.all;
import static io.kestrel.agent.TestPeer.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ToNode;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BaseProtocolTest {
  private final Rig rig = new Rig();

  @Test
  void aPeerThatComesAndGoesBetweenTwoPollsCountsAsGone() {
    rig.advance(100 * Rig.MS);
    TestPeer brief = rig.open("brief");
    brief.agent.onClose();
    rig.advance(100 * Rig.MS);
    rig.advance(100 * Rig.MS);
    assertThat(rig.agent.metrics().sightings().all())
        .filteredOn(seen -> seen.host().equals(brief.host))
        .singleElement()
        .matches(seen -> seen.agents().isEmpty());
  }

  @Test
  void unknownApplicationsBeforeOursDoNoHarm() {
    TestPeer peer = rig.accept("MME1.EPC.example");
    peer.write(peer.cer().putInt32(Avp.AUTH_APPLICATION_ID, 4).putApplication(Application.S6A));
    Message cea = peer.read();
    assertThat(Result.of(cea)).isEqualTo(Result.SUCCESS);
    assertThat(all(cea.avps(), Avp.VENDOR_SPECIFIC_APPLICATION_ID)).hasSize(2);
    assertThat(all(cea.avps(), Avp.HOST_IP_ADDRESS)).containsExactly("00017f000001");
    peer.write(peer.request(Command.SEND_ROUTING_INFO_FOR_SM, IMSI));
    assertThat(peer.result()).isEqualTo(Result.APPLICATION_UNSUPPORTED);
  }

  @Test
  void aRelayMatchesEverythingAndMayLeadAnywhere() {
    TestPeer relay = rig.accept("dra");
    relay.write(relay.cer().putInt32(Avp.AUTH_APPLICATION_ID, -1));
    assertThat(relay.result()).isEqualTo(Result.SUCCESS);
    assertThat(rig.told(ToNode.Reaches.class))
        .extracting(ToNode.Reaches::hostKey)
        .containsExactly(Hashes.hostKey(relay.host), ToNode.Reaches.ANY_HOST);
  }

  @Test
  void strangersAndPeersWithNothingInCommonAreTurnedAway() {
    TestPeer stranger = rig.accept("mme.evilepc.example");
    stranger.write(stranger.cer().putApplication(Application.S6A));
    TestPeer charging = rig.accept("ocs");
    charging.write(charging.cer().putInt32(Avp.AUTH_APPLICATION_ID, 4));
    assertThat(stranger.result()).isEqualTo(Result.UNKNOWN_PEER);
    assertThat(charging.result()).isEqualTo(Result.NO_COMMON_APPLICATION);
    assertThat(stranger.closed && charging.closed).isTrue();
    assertThat(rig.told).isEmpty();
  }

  @Test
  void nothingIsServedBeforeTheCerAndSilenceEndsTheConnection() {
    TestPeer hasty = rig.accept("mme1");
    TestPeer silent = rig.accept("mme2");
    hasty.write(hasty.air(IMSI));
    assertThat(hasty.closed).isTrue();
    assertThat(rig.calls).isEmpty();
    rig.advance(10_100 * MS);
    assertThat(silent.closed).isTrue();
  }

  @Test
  void theWatchdogKeepsAPeerThatAnswersAndClosesOneThatDoesNot() {
    TestPeer live = rig.open("mme1");
    TestPeer dead = rig.open("mme2");
    for (int second = 0; second < 100; second++) {
      rig.advance(1000 * MS);
      assertThat(dead.closed && second < 80).isFalse();
      if (!live.inbox.isEmpty()) {
        live.write(live.answer(live.read(), Result.SUCCESS));
      }
    }
    assertThat(dead.inbox).extracting(Message::command).containsExactly(Command.DEVICE_WATCHDOG);
    assertThat(dead.closed).isTrue();
    live.write(live.base(Command.DEVICE_WATCHDOG));
    assertThat(live.result()).isEqualTo(Result.SUCCESS);
  }

  @Test
  void aPeersDprIsAnsweredAndItsConnectionForgotten() {
    TestPeer mme = rig.open("mme1");
    mme.write(mme.base(Command.DISCONNECT_PEER).putInt32(Avp.DISCONNECT_CAUSE, 0));
    assertThat(mme.result()).isEqualTo(Result.SUCCESS);
    assertThat(mme.closed).isTrue();
    mme.agent.onClose();
    assertThat(rig.told(ToNode.Disconnected.class)).hasSize(1);
  }

  @Test
  void stoppingFinishesWhatIsUnderWay() {
    TestPeer mme = rig.open("mme1");
    AtomicInteger stopped = new AtomicInteger();
    mme.write(mme.ulr(IMSI));
    rig.agent.stop(stopped::incrementAndGet);
    mme.write(mme.answer(mme.read(), Result.SUCCESS));
    rig.advance(100 * MS);
    rig.reply(Rig.registered());
    assertThat(mme.result()).isEqualTo(Result.SUCCESS);
    rig.advance(100 * MS);
    assertThat(mme.closed).isTrue();
    assertThat(stopped).hasValue(0);
    mme.agent.onClose();
    rig.advance(200 * MS);
    assertThat(stopped).hasValue(1);
  }

  @Test
  void eachFaultHasItsErrorAndTheLinkStaysUp() {
    TestPeer mme = rig.open("mme1");
    byte[] unknownCommand = mme.air(IMSI).end().toBytes();
    unknownCommand[7] = 99;
    byte[] errorBit = mme.air(IMSI).end().toBytes();
    errorBit[4] |= 0x20;
    expect(mme, unknownCommand, 3001, null);
    expect(mme, errorBit, 3008, null);
    expect(mme, mme.request(Command.CANCEL_LOCATION, IMSI), 3001, null);
    expect(mme, mme.request(Command.AUTHENTICATION_INFORMATION, IMSI), 5005, Avp.VISITED_PLMN_ID);
    expect(mme, mme.air("00101x"), 5004, Avp.USER_NAME);
    expect(mme, mme.air(IMSI).putText(Avp.USER_NAME, IMSI), 5009, Avp.USER_NAME);
    expect(mme, mme.air(IMSI).putText(Avp.DRMP, "x"), 5014, Avp.DRMP);
    expect(
        mme,
        mme.air(IMSI).putEncoded(HexFormat.of().parseHex("0001869f40000008")),
        5001,
        Avp.UNKNOWN);
    expect(
        mme,
        mme.air(IMSI).putEncoded(HexFormat.of().parseHex("0000001940000fff")),
        5014,
        Avp.CLASS);
    expect(mme, mme.air(IMSI).putOctets(Avp.PROXY_INFO, new byte[5000]), 5012, null);
    mme.destinationRealm = "";
    expect(mme, mme.air(IMSI), 5004, Avp.DESTINATION_REALM);
    mme.destinationRealm = "elsewhere.example";
    expect(mme, mme.air(IMSI), 3003, null);
    assertThat(mme.closed).isFalse();
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void anUnknownAvpWithoutTheMBitIsIgnored() {
    TestPeer mme = rig.open("mme1");
    mme.write(mme.air(IMSI).putEncoded(HexFormat.of().parseHex("0001869f00000008")));
    assertThat(rig.calls).hasSize(1);
  }

  @Test
  void anotherVersionIsAnsweredAndClosed() {
    TestPeer mme = rig.open("mme1");
    byte[] request = mme.air(IMSI).end().toBytes();
    request[0] = 2;
    expect(mme, request, 5011, null);
    assertThat(mme.closed).isTrue();
  }

  @Test
  void proxyInfoReturnsInOrderInEveryKindOfAnswer() {
    TestPeer mme = rig.open("mme1");
    for (Answer answer :
        List.of(Rig.registered(), Refusal.USER_UNKNOWN.answer(), Refusal.BUSY.answer())) {
      MessageWriter ulr = mme.ulr(IMSI);
      for (String proxy : List.of("one", "second")) {
        ulr.beginGroup(Avp.PROXY_INFO)
            .putText(Avp.PROXY_HOST, proxy)
            .putText(Avp.PROXY_STATE, "s")
            .endGroup();
      }
      mme.write(ulr);
      rig.reply(answer);
      Message ula = mme.read();
      assertThat(all(ula.avps(), Avp.PROXY_INFO))
          .hasSize(2)
          .isEqualTo(all(new Message().wrap(ulr.array(), 0).avps(), Avp.PROXY_INFO));
      assertSessionIdIsFirst(ula);
    }
  }

  private void expect(TestPeer peer, MessageWriter request, int code, Avp failed) {
    expect(peer, request.end().toBytes(), code, failed);
  }

  private void expect(TestPeer peer, byte[] request, int code, Avp failed) {
    peer.write(request, rig.nowNanos);
    Message answer = peer.read();
    assertThat(Result.of(answer)).isEqualTo(Result.base(code));
    assertThat(answer.isError()).isEqualTo(code < 4000);
    assertThat(answer.hopByHopId()).isEqualTo(new Message().wrap(request, 0).hopByHopId());
    assertSessionIdIsFirst(answer);
    if (failed != null) {
      assertThat(at(answer, Avp.FAILED_AVP).group().find(failed)).isTrue();
    }
  }

  private static void assertSessionIdIsFirst(Message message) {
    AvpReader avps = message.avps();
    assertThat(avps.next() && avps.avp() == Avp.SESSION_ID).isTrue();
  }
}
