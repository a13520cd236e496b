package io.kestrel.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.agent.settings.Screening;
import io.kestrel.agent.watch.AgentMetrics.Event;
import io.kestrel.codec.Encoder;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscription;
import io.kestrel.protocol.ToAgent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two agents get the same requests and replies. One's requests are padded so that each must be read
 * in full, and the two must still do exactly the same.
 */
class PrecedentsTest {
  private static final String PARTNER = "epc.mnc002.mcc262.3gppnetwork.org";
  private static final int HOME = 0x00f110;
  private static final int ABROAD = 0x62f220;
  private static final int PADDING_BYTES = 2400;
  private static final String[] IMSIS = {Rig.IMSI, "001019000000002", "20801000000003", "9000004"};
  private static final byte[] PROFILE = Encoder.bytesOf(Profile.DEFAULT);
  private static final Host MME = new Host("mme7." + Rig.REALM, Rig.REALM);

  private final Rig flat = new Rig(settings(0));
  private final Rig general = new Rig(settings(0));
  private final List<Rig> rigs = List.of(flat, general);
  private final List<List<TestPeer>> peers = rigs.stream().map(PrecedentsTest::connect).toList();
  private SplittableRandom random = new SplittableRandom(0);
  private byte[] last = new byte[0];
  private int lastPeer;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aRequestWithAPrecedentFaresAsIfItHadBeenReadInFull(int seed) {
    random = new SplittableRandom(seed);
    for (int step = 0; step < 20_000; step++) {
      int draw = random.nextInt(1000);
      if (step == 8000) {
        rigs.forEach(Rig::announceLevel8);
      } else if (step % 2500 == 0) {
        AgentSettings next = settings(random.nextInt(4));
        rigs.forEach(rig -> rig.agent.reconfigure(next));
      } else if (draw < 400) {
        request();
      } else if (draw < 415 && last.length > 0) {
        last[4] |= 0x10;
        write(last);
      } else if (draw < 950) {
        reply();
      } else {
        pass(draw == 999 ? random.nextInt(2500) : 5);
      }
      compare();
    }
    long all = general.agent.metrics().total(Event.REQUEST_OFF_FLAT_PATH);
    assertThat(all).isGreaterThan(3000);
    assertThat(flat.agent.metrics().total(Event.REQUEST_OFF_FLAT_PATH)).isLessThan(all / 2);
  }

  @Test
  void requestsThroughARelayOrFromAPartnerStayOnTheFlatPath() {
    for (int i = 0; i < 3000; i++) {
      TestPeer peer = peers.getFirst().get(1 + i % 2);
      peer.originHost = "mme" + i % 300 + "." + peer.originRealm;
      MessageWriter air =
          peer.request(Command.AUTHENTICATION_INFORMATION, Rig.IMSI)
              .putInt24(Avp.VISITED_PLMN_ID, i % 2 == 0 ? HOME : ABROAD)
              .putText(Avp.ROUTE_RECORD, peer.originHost);
      peer.write(withProxyInfo(air.beginGroup(Avp.OC_SUPPORTED_FEATURES).endGroup()));
      flat.reply(vectors(0, 1));
      assertThat(peer.result()).isEqualTo(Result.SUCCESS);
      flat.agent.endTurn();
    }
    assertThat(flat.agent.metrics().total(Event.REQUEST_OFF_FLAT_PATH)).isZero();
  }

  private static AgentSettings settings(int variant) {
    PeerRule partner =
        new PeerRule(
            "*." + PARTNER,
            Set.of(Role.MME, Role.RELAY),
            0,
            0,
            false,
            false,
            0,
            List.of("26202"),
            false,
            true,
            List.of(),
            List.of(),
            variant == 1 ? Screening.LOG : Screening.ENFORCE);
    List<PeerRule> rules =
        new ArrayList<>(List.of(partner, PeerRule.of("old." + Rig.REALM, Role.HSS)));
    if (variant == 2) {
      rules.add(PeerRule.of("mme2." + Rig.REALM, Role.SMS_CENTRE));
    }
    rules.add(Rig.ANYONE.limitedTo(Rig.ANYONE.plmns(), variant == 2 ? 20 : 0));
    Route route = Route.toHss("", "9000000", "9999999", List.of("old." + Rig.REALM));
    return Rig.settings(rules, List.of(), variant == 3 ? List.of(route) : List.of());
  }

  private static List<TestPeer> connect(Rig rig) {
    TestPeer partner = rig.open("dea." + PARTNER);
    partner.originRealm = PARTNER;
    return List.of(rig.open("mme1"), rig.open("dra"), partner);
  }

  private void request() {
    lastPeer = random.nextInt(3);
    TestPeer peer = peers.getFirst().get(lastPeer);
    if (lastPeer > 0) {
      peer.originHost = "mme" + random.nextInt(2, 4) + "." + peer.originRealm;
    }
    String imsi = IMSIS[random.nextInt(IMSIS.length)];
    int plmn = (lastPeer == 2) == (random.nextInt(10) > 0) ? ABROAD : HOME;
    MessageWriter out =
        switch (random.nextInt(3)) {
          case 0 -> air(peer, imsi, plmn);
          case 1 -> ulr(peer, imsi, plmn);
          default -> srr(peer, imsi);
        };
    if (lastPeer == 1) {
      withProxyInfo(withProxyInfo(out).putText(Avp.ROUTE_RECORD, peer.originHost));
      out.beginGroup(Avp.OC_SUPPORTED_FEATURES).endGroup();
    }
    last = out.end().toBytes();
    if (random.nextInt(8) == 0) {
      last[random.nextInt(Message.HEADER_BYTES, last.length)] ^= (byte) (1 << random.nextInt(8));
    }
    write(last);
  }

  private MessageWriter air(TestPeer peer, String imsi, int plmn) {
    MessageWriter out =
        peer.request(Command.AUTHENTICATION_INFORMATION, imsi)
            .putInt24(Avp.VISITED_PLMN_ID, plmn)
            .beginGroup(Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO)
            .putInt32(Avp.NUMBER_OF_REQUESTED_VECTORS, random.nextInt(8));
    return (random.nextInt(20) > 0 ? out : out.putOctets(Avp.RE_SYNCHRONIZATION_INFO, new byte[30]))
        .endGroup();
  }

  private MessageWriter ulr(TestPeer peer, String imsi, int plmn) {
    return peer.ulr(imsi, plmn, 1004, random.nextBoolean() ? 0x22 : 2)
        .beginGroup(Avp.TERMINAL_INFORMATION)
        .putText(Avp.IMEI, "3500000000" + random.nextInt(1000, 9999))
        .putText(Avp.SOFTWARE_VERSION, "0" + random.nextInt(10))
        .endGroup()
        .beginGroup(Avp.ACTIVE_APN)
        .putInt32(Avp.CONTEXT_IDENTIFIER, random.nextInt())
        .endGroup()
        .putTbcd(Avp.MME_NUMBER_FOR_MT_SMS, "123");
  }

  private MessageWriter srr(TestPeer peer, String imsi) {
    MessageWriter out = peer.request(Command.SEND_ROUTING_INFO_FOR_SM);
    if (random.nextInt(4) == 0) {
      out.putText(Avp.USER_NAME, imsi);
    }
    return out.putTbcd(
            Avp.MSISDN, random.nextInt(9) == 0 ? "0".repeat(15) : "1555" + random.nextInt(999))
        .putTbcd(Avp.SM_RP_SMEA, "44" + random.nextInt(9999))
        .putTbcd(Avp.SC_ADDRESS, "45");
  }

  private MessageWriter withProxyInfo(MessageWriter out) {
    return out.beginGroup(Avp.PROXY_INFO)
        .putText(Avp.PROXY_HOST, "proxy")
        .putText(Avp.PROXY_STATE, "x".repeat(random.nextInt(40)))
        .endGroup();
  }

  private void write(byte[] request) {
    int length = request.length + PADDING_BYTES;
    ByteBuffer padded = ByteBuffer.allocate(length).put(request, 0, Message.HEADER_BYTES);
    padded.putInt(0, Message.VERSION << 24 | length).putInt(4000).putInt(PADDING_BYTES);
    padded.put(
        Message.HEADER_BYTES + PADDING_BYTES,
        request,
        Message.HEADER_BYTES,
        request.length - Message.HEADER_BYTES);
    peers.get(0).get(lastPeer).write(request.clone(), flat.nowNanos);
    peers.get(1).get(lastPeer).write(padded.array(), general.nowNanos);
  }

  private void reply() {
    if (flat.calls.isEmpty()) {
      return;
    }
    if (random.nextInt(5) == 0) {
      rigs.forEach(rig -> rig.calls.add(rig.calls.remove()));
    }
    Answer answer = answerTo(flat.calls.element().request());
    long successor = random.nextInt(30) == 0 ? Digits.pack(IMSIS[1]) : Digits.NONE;
    rigs.forEach(rig -> rig.tell(new ToAgent.Reply(rig.calls.remove().id(), answer, successor)));
  }

  private Answer answerTo(Request request) {
    if (random.nextInt(12) == 0) {
      return Refusal.values()[random.nextInt(Refusal.values().length)].answer();
    }
    return switch (request) {
      case Request.Authenticate air -> vectors(random.nextInt(20) / 19, air.eutranVectors());
      case Request.UpdateLocation _, Request.HeldUp _ -> registered();
      case Request.FindNumber _ ->
          new Answer.Claim(
              random.nextInt(9) == 0 ? Digits.NONE : Digits.pack(Rig.IMSI), random.nextInt(2));
      case Request.RouteSms srr when srr.mayStore() ->
          new Answer.Absent(srr.imsi(), srr.msisdn(), Absence.UNEXPLAINED, 0);
      case Request.RouteSms srr ->
          random.nextInt(3) == 0
              ? Refusal.CONFLICT.answer()
              : new Answer.SmsRoute(
                  srr.imsi(), srr.msisdn(), MME.asMme(1123), Absence.UNEXPLAINED, 1);
      default -> Answer.DONE;
    };
  }

  private Answer registered() {
    String number = Long.toString(random.nextLong(1L << 60, 1L << 62));
    return new Answer.Registered(
        new Subscription(
            random.nextInt(9) == 0
                ? Digits.NONE
                : Digits.pack(number.substring(1, 2 + random.nextInt(Digits.MAX_DIGITS))),
            random.nextBoolean(),
            random.nextBoolean(),
            PROFILE,
            List.of(),
            random.nextInt(16)));
  }

  private Answer vectors(int site, int count) {
    byte[] bytes = Rig.vectors(count);
    return new Answer.Vectors(bytes, 0, bytes.length, 0, site, 0, random.nextInt(99));
  }

  private void pass(int millis) {
    rigs.forEach(rig -> rig.advance(millis * Rig.MS));
    long queued = random.nextInt(30) == 0 ? Connection.MAX_QUEUED_BYTES : 0;
    peers.forEach(each -> each.getFirst().queuedBytes = queued);
  }

  private void compare() {
    assertThat(callsOf(flat)).isEqualTo(callsOf(general));
    assertThat(flat.log).isEqualTo(general.log);
    assertThat(flat.told).isEqualTo(general.told);
    assertThat(flat.agent.metrics().total(Event.SCREENED))
        .isEqualTo(general.agent.metrics().total(Event.SCREENED));
    for (int peer = 0; peer < 3; peer++) {
      assertThat(heardBy(peers.get(0).get(peer))).isEqualTo(heardBy(peers.get(1).get(peer)));
    }
    for (Rig rig : rigs) {
      rig.log.clear();
      rig.told.clear();
    }
  }

  private static List<String> callsOf(Rig rig) {
    return rig.calls.stream()
        .map(
            call -> call.arrivedNanos() + HexFormat.of().formatHex(Encoder.bytesOf(call.request())))
        .toList();
  }

  /** The peer answers the watchdog. */
  private static List<String> heardBy(TestPeer peer) {
    List<String> heard = new ArrayList<>();
    while (!peer.inbox.isEmpty()) {
      Message message = peer.read();
      heard.add(HexFormat.of().formatHex(message.copy()));
      if (message.isRequest()) {
        peer.write(peer.answer(message, Result.SUCCESS));
      }
    }
    return heard;
  }
}
