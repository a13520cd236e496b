package io.kestrel.agent;

import static io.kestrel.agent.Rig.MS;
import static io.kestrel.agent.TestPeer.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.messages.RelayedAnswer;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.diameter.ApplicationIds;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.ImsiRange;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gx through one agent. The simulator has the ways between agents. */
class ApplicationRoutesTest {
  private static final int GX = ApplicationIds.parse("gx");
  private static final int GY = ApplicationIds.parse("gy");
  private static final List<PeerRule> RULES =
      List.of(
          new Entry("dra.pcc.example", Role.RELAY).applications(List.of(GX)).rule(),
          new Entry("dra2.pcc.example", Role.RELAY).applications(List.of(GX)).rule(),
          new Entry("*.pcc.example").applications(List.of(GX)).rule(),
          Rig.ANYONE);
  private static final Route SHARED =
      route("*", false, target("one", 1, 70), target("two", 1, 30), target("spare", 2, 1));

  private final Rig rig = new Rig(settings(SHARED));
  private final TestPeer gateway = open("pgw");
  private final TestPeer one = open("one");
  private final TestPeer two = open("two");
  private final TestPeer spare = open("spare");

  @Test
  void aPeerIsOfferedAndMaySendOnlyTheApplicationsOfItsEntry() {
    TestPeer both = rig.accept("both.pcc.example");
    both.write(
        both.cer().putInt32(Avp.AUTH_APPLICATION_ID, GX).putInt32(Avp.AUTH_APPLICATION_ID, GY));
    Message capabilities = both.read();
    assertThat(TestPeer.all(capabilities.avps(), Avp.VENDOR_SPECIFIC_APPLICATION_ID))
        .anyMatch(offer -> offer.endsWith("01000016"));
    assertThat(capabilities.avps().find(Avp.AUTH_APPLICATION_ID)).isFalse();
    both.write(request(both, GY));
    assertThat(both.result()).isEqualTo(Result.APPLICATION_UNSUPPORTED);

    TestPeer mme = rig.accept("mme");
    mme.write(mme.cer().putInt32(Avp.AUTH_APPLICATION_ID, GX));
    assertThat(mme.result()).isEqualTo(Result.NO_COMMON_APPLICATION);

    gateway.originHost = "other.pcc.example";
    gateway.write(ccr());
    Message refusal = gateway.read();
    assertThat(Result.of(refusal)).isEqualTo(Result.AUTHORIZATION_REJECTED);
    assertThat(refusal.isError()).isTrue();
  }

  @Test
  void aRequestGainsOnlyARouteRecordAndItsAnswerNothing() {
    byte[] sent =
        ccr()
            .putEncoded(avp(9999, new byte[] {1, 2, 3}))
            .putOctets(Avp.PROXY_INFO, avp(33, new byte[4]))
            .end()
            .toBytes();
    gateway.write(sent, rig.nowNanos);
    Message relayed = one.read();
    assertThat(relayed.copy())
        .isEqualTo(
            new MessageWriter()
                .beginLike(new Message().wrap(sent, 0), relayed.hopByHopId())
                .putAvpsOf(new Message().wrap(sent, 0))
                .putText(Avp.ROUTE_RECORD, gateway.host)
                .end()
                .toBytes());
    MessageWriter answer = one.answer(relayed, Result.SUCCESS).putEncoded(avp(9999, new byte[5]));
    one.write(answer);
    assertThat(gateway.read().copy()).isEqualTo(answer.setHopByHopId(gateway.lastId).toBytes());
  }

  @Test
  void weightsShareWithinTheBestPriorityThatIsUp() {
    List<Integer> shares = play(1000, this::ccr);
    assertThat(shares.getFirst()).isBetween(698, 702);
    assertThat(shares).endsWith(1000 - shares.getFirst(), 0);
    one.agent.onClose();
    assertThat(play(100, this::ccr)).containsExactly(0, 100, 0);
    two.agent.onClose();
    assertThat(play(100, this::ccr)).containsExactly(0, 0, 100);
    spare.agent.onClose();
    gateway.write(ccr());
    assertThat(gateway.result()).isEqualTo(Result.UNABLE_TO_DELIVER);
  }

  @Test
  void aNamedHostGetsTheRequestOrNobodyDoes() {
    assertThat(play(10, () -> to(spare))).containsExactly(0, 0, 10);
    spare.write(request(spare, GX).putText(Avp.DESTINATION_HOST, "PGW.pcc.example"));
    assertThat(gateway.read().isRequest()).isTrue();
    gateway.agent.onClose();
    assertThat(spare.result()).isEqualTo(Result.UNABLE_TO_DELIVER);
    assertThat(List.of(one.inbox, two.inbox)).allMatch(ArrayDeque::isEmpty);
  }

  @Test
  void aHostBehindARelayIsReachedByIt() {
    TestPeer relay = open("dra");
    relay.originHost = "far.elsewhere.example";
    relay.write(request(relay, GX));
    one.read();
    one.write(request(one, GX).putText(Avp.DESTINATION_HOST, relay.originHost));
    assertThat(at(relay.read(), Avp.ORIGIN_HOST).text()).isEqualTo(one.host);

    rig.agent.reconfigure(settings(route("*", false, target("one", 1, 1), target("dra", 2, 1))));
    gateway.write(ccr().putText(Avp.DESTINATION_HOST, "unheard.example"));
    assertThat(at(relay.read(), Avp.DESTINATION_HOST).text()).isEqualTo("unheard.example");
  }

  @Test
  void aHostIsSoughtBehindTheRelayThatLastCarriedItAndThenBehindTheOthers() {
    List<TestPeer> relays = List.of(open("dra"), open("dra2"));
    for (TestPeer relay : relays) {
      relay.originHost = "far.elsewhere.example";
      relay.write(request(relay, GX).putText(Avp.DESTINATION_HOST, spare.host));
      relay.originHost = relay.host;
    }
    one.write(request(one, GX).putText(Avp.DESTINATION_HOST, "far.elsewhere.example"));
    assertThat(relays.getFirst().inbox).isEmpty();
    TestPeer last = relays.getLast();
    last.write(last.answer(last.read(), Result.UNABLE_TO_DELIVER));
    assertThat(relays.getFirst().inbox).singleElement().matches(Message::isRetransmitted);
  }

  @Test
  void thatHoldsHoweverManyHostsTheRelayHasCarried() {
    TestPeer relay = open("dra");
    for (int i = 0; i < 1100; i++) {
      relay.originHost = "far" + i + ".elsewhere.example";
      relay.write(request(relay, GX).putText(Avp.DESTINATION_HOST, spare.host));
    }
    one.write(request(one, GX).putText(Avp.DESTINATION_HOST, "unheard.elsewhere.example"));
    assertThat(relay.inbox).noneMatch(Message::isRequest);
    one.write(request(one, GX).putText(Avp.DESTINATION_HOST, relay.originHost));
    assertThat(relay.inbox).anyMatch(Message::isRequest);
  }

  @Test
  void aRelayThatServesItsVeryRealmGetsTheRequestsOfAHostWhoseConnectionHangs() {
    rig.agent.reconfigure(settings(route(gateway.destinationRealm, false, target("dra", 1, 1))));
    TestPeer relay = open("dra");
    gateway.write(to(one));
    rig.advance(2300 * MS);
    gateway.write(to(one));
    assertThat(relay.inbox).anyMatch(each -> each.applicationId() == GX);
  }

  @ParameterizedTest
  @ValueSource(ints = {3002, 3003, 3005})
  void andIfThatRelayCannotDeliverThemTheHostStillGetsThem(int code) {
    rig.agent.reconfigure(settings(route(gateway.destinationRealm, false, target("dra", 1, 1))));
    TestPeer relay = open("dra");
    gateway.write(to(one));
    rig.advance(2300 * MS);
    answerAll(relay);
    gateway.write(to(one));
    relay.write(relay.answer(relay.read(), Result.base(code)));
    assertThat(answerAll(one)).isEqualTo(2);
    assertThat(results()).containsExactly(Result.SUCCESS, Result.SUCCESS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"one", "dra"})
  void aPendingRequestLeavesAHungConnectionForAnotherWayToItsHost(String name) {
    rig.agent.reconfigure(settings(route(gateway.destinationRealm, false, target("dra", 1, 1))));
    TestPeer other = open(name);
    gateway.write(to(one));
    rig.advance(4300 * MS);
    assertThat(other.inbox).anyMatch(Message::isRetransmitted);
    assertThat(answerAll(other)).isEqualTo(1);
    assertThat(results()).containsExactly(Result.SUCCESS);
  }

  @Test
  void butWaitsIfItsRouteHasOnlyOtherServers() {
    rig.agent.reconfigure(
        settings(route(gateway.destinationRealm, false, target("one", 1, 1), target("two", 1, 1))));
    gateway.write(to(one));
    rig.advance(6000 * MS);
    assertThat(answerAll(one)).isEqualTo(1);
    assertThat(results()).containsExactly(Result.SUCCESS);
  }

  @Test
  void orOnlyTheRelayThatHasItAlready() {
    rig.agent.reconfigure(settings(route(gateway.destinationRealm, false, target("dra", 1, 1))));
    TestPeer relay = open("dra");
    relay.originHost = "far.elsewhere.example";
    relay.write(request(relay, GX).putText(Avp.DESTINATION_HOST, spare.host));
    gateway.write(ccr().putText(Avp.DESTINATION_HOST, relay.originHost));
    rig.advance(6000 * MS);
    assertThat(answerAll(relay)).isEqualTo(1);
    assertThat(results()).containsExactly(Result.SUCCESS);
  }

  private List<Result> results() {
    return gateway.inbox.stream().filter(each -> !each.isRequest()).map(Result::of).toList();
  }

  @Test
  void aHostThatStandsStillKeepsItsRequestsFromTheRoutesRelay() {
    rig.agent.reconfigure(settings(route("*", false, target("dra", 1, 1))));
    TestPeer hub = open("dra");
    gateway.write(to(one));
    rig.advance(2300 * MS);
    gateway.write(to(one));
    assertThat(hub.inbox).noneMatch(each -> each.applicationId() == GX);
    assertThat(answerAll(one)).isEqualTo(2);
  }

  @Test
  void rangesAndRealmsChooseTheRoute() {
    rig.agent.reconfigure(
        settings(
            new Route(
                GX,
                "",
                ImsiRange.of("001015", "001019"),
                null,
                List.of(target("one", 1, 1)),
                false),
            new Route(
                GX, "", null, ImsiRange.of("4477", "4478"), List.of(target("two", 1, 1)), false),
            route("other.example", false, target("spare", 1, 1))));
    assertThat(
            play(
                1,
                () ->
                    ccr()
                        .putEncoded(identity(0, "4479"))
                        .putEncoded(identity(1, "001016000000001"))))
        .containsExactly(1, 0, 0);
    assertThat(play(1, () -> ccr().putText(Avp.USER_NAME, "0001016000000001@nai.example")))
        .containsExactly(1, 0, 0);
    assertThat(play(1, () -> ccr().putEncoded(identity(0, "+447700900123"))))
        .containsExactly(0, 1, 0);
    gateway.write(ccr().putEncoded(identity(1, "447700900123")));
    assertThat(gateway.result()).isEqualTo(Result.REALM_NOT_SERVED);
    gateway.destinationRealm = "Other.Example";
    assertThat(play(1, this::ccr)).containsExactly(0, 0, 1);
  }

  @Test
  void aHostIsSoughtByAnotherConnectionOfTheRelayThatCarriedIt() {
    TestPeer first = open("dra");
    TestPeer other = open("dra2");
    first.originHost = "far.pcc.example";
    first.write(request(first, GX));
    List.of(one, two).forEach(ApplicationRoutesTest::answerAll);
    first.agent.onClose();
    TestPeer second = open("dra");

    one.write(request(one, GX).putText(Avp.DESTINATION_HOST, "far.pcc.example"));

    assertThat(List.of(answerAll(other), answerAll(second))).containsExactly(0, 1);
    assertThat(one.result()).isEqualTo(Result.SUCCESS);
  }

  @Test
  void aPendingRequestFailsOverWithTheTFlagEvenAcrossAReload() {
    gateway.write(ccr());
    Message first = one.read();
    rig.agent.reconfigure(settings(SHARED));
    one.agent.onClose();
    Message second = two.read();
    assertThat(List.of(first.isRetransmitted(), second.isRetransmitted()))
        .containsExactly(false, true);
    assertThat(second.endToEndId()).isEqualTo(first.endToEndId());
    two.write(two.answer(second, Result.SUCCESS));
    assertThat(gateway.result()).isEqualTo(Result.SUCCESS);
  }

  @Test
  void aBusyTargetsRequestGoesToTheOthersAndTheLastRefusalStands() {
    gateway.write(ccr());
    for (TestPeer server : List.of(one, two, spare)) {
      server.write(server.answer(server.read(), Result.TOO_BUSY));
    }
    assertThat(at(gateway.read(), Avp.ORIGIN_HOST).text()).isEqualTo(spare.host);
  }

  @Test
  void anApplicationThatWeServeIsRelayedWhereARouteTakesIt() {
    int cx = ApplicationIds.parse("cx");
    Rig ims =
        new Rig(
            Rig.settings(
                List.of(new Entry("*.pcc.example").applications(List.of(cx)).rule()),
                List.of(),
                List.of(
                    new Route(
                        cx, "other.example", null, null, List.of(target("one", 1, 1)), false))));
    List<TestPeer> peers =
        Stream.of("cscf.pcc.example", "one.pcc.example").map(ims::accept).toList();
    for (TestPeer peer : peers) {
      peer.write(peer.cer().putInt32(Avp.AUTH_APPLICATION_ID, cx));
      assertThat(peer.result()).isEqualTo(Result.SUCCESS);
    }
    TestPeer cscf = peers.getFirst();
    for (String realm : List.of(Rig.REALM, "other.example")) {
      cscf.destinationRealm = realm;
      cscf.write(cscf.request(Command.USER_AUTHORIZATION, "alice@other.example"));
    }
    assertThat(cscf.inbox).hasSize(1);
    assertThat(at(peers.getLast().read(), Avp.DESTINATION_REALM).text()).isEqualTo("other.example");
  }

  @Test
  void aLoopGets3005WithItsProxyInfo() {
    gateway.write(
        ccr().putText(Avp.ROUTE_RECORD, Rig.HSS).putOctets(Avp.PROXY_INFO, avp(33, new byte[4])));
    Message answer = gateway.read();
    assertThat(Result.of(answer)).isEqualTo(Result.LOOP_DETECTED);
    assertThat(answer.avps().find(Avp.PROXY_INFO)).isTrue();
  }

  @Test
  void aSlowTargetGetsLessUntilItRecovers() {
    for (int i = 0; i < 30; i++) {
      gateway.write(to(one));
    }
    rig.advance(400 * MS);
    answerAll(one);
    assertThat(play(10, this::ccr).getFirst()).isLessThanOrEqualTo(2);
    play(200, this::ccr);
    assertThat(play(100, this::ccr).getFirst()).isBetween(69, 71);
  }

  @Test
  void aTargetThatDoesNotReadHoldsBoundedMemoryAndStopsNoOther() {
    one.writable = false;
    for (int i = 0; i < 1000; i++) {
      gateway.write(to(one).putEncoded(avp(9999, new byte[60_000])));
    }
    assertThat(one.inbox.size() * 60_000).isLessThan(9 << 20);
    assertThat(gateway.inbox).hasSize(1000 - one.inbox.size());
    one.inbox.clear();
    assertThat(play(100, this::ccr)).containsExactly(0, 100, 0);
  }

  @Test
  void aHostReportDivertsItsShareForAsLongAsItIsValid() {
    report(one, 0, 1, 50);
    assertThat(play(1000, this::ccr).getFirst()).isBetween(349, 351);
    assertThat(play(100, () -> to(one))).containsExactly(50, 0, 0);
    assertThat(play(100, () -> to(one).putOctets(Avp.OC_SUPPORTED_FEATURES, new byte[0])))
        .as("its sender abates")
        .containsExactly(100, 0, 0);
    rig.advance(2100 * MS);
    assertThat(play(100, () -> to(one))).containsExactly(100, 0, 0);
  }

  @Test
  void aRealmReportThrottlesAndAnOlderOneChangesNothing() {
    report(one, 1, 5, 100);
    report(one, 1, 4, 0);
    gateway.write(ccr());
    assertThat(gateway.result()).isEqualTo(Result.TOO_BUSY);
    report(two, 1, 6, 0);
    assertThat(play(1, this::ccr)).contains(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aReportThatItsEndHasOvertakenChangesNothing(int type) {
    report(one, type, 2, 0);
    rig.advance(2100 * MS);
    List.of(gateway, one).forEach(ApplicationRoutesTest::answerAll);
    report(one, type, 1, 100);
    assertThat(play(10, this::ccr).getFirst()).isPositive();
  }

  @Test
  void aRangeReadsEachStandardIdentity() {
    rig.agent.reconfigure(
        settings(
            new Route(
                GX, "", ImsiRange.of("23415", "23415"), null, List.of(target("one", 1, 1)), false),
            new Route(
                GX, "", null, ImsiRange.of("4477", "4477"), List.of(target("one", 1, 1)), false)));
    List<Supplier<MessageWriter>> requests =
        List.of(
            () -> ccr().putText(Avp.USER_NAME, "023415000000001@nai.epc.example"),
            () -> ccr().putText(Avp.USER_NAME, "234150000000001@nai.epc.example"),
            () -> ccr().putText(Avp.USER_NAME, "623415000000001@nai.mnc015.mcc234.3gppnetwork.org"),
            () -> ccr().putText(Avp.USER_NAME, "234150000000001@ims.example"),
            () -> ccr().beginGroup(Avp.USER_IDENTITY).putTbcd(Avp.MSISDN, "447700").endGroup(),
            () -> ccr().putText(Avp.PUBLIC_IDENTITY, "tel:+44-7700"),
            () -> ccr().putEncoded(identity(2, "sip:+447700@ims.example;user=phone")));
    assertThat(requests.stream().map(request -> play(1, request).getFirst())).containsOnly(1);
  }

  @Test
  void anIdentityThatARangeCannotReadFailsNoRequest() {
    rig.agent.reconfigure(
        settings(
            new Route(
                GX, "", ImsiRange.of("23415", "23415"), null, List.of(target("one", 1, 1)), false),
            route("*", false, target("two", 1, 1))));
    List<Supplier<MessageWriter>> requests =
        List.of(
            () -> ccr().putText(Avp.MSISDN, "447700900123"),
            () -> ccr().putText(Avp.MSISDN, ""),
            () -> ccr().putOctets(Avp.USER_IDENTITY, new byte[] {1, 2, 3}));
    assertThat(requests.stream().map(request -> play(1, request).get(1))).containsOnly(1);
  }

  @Test
  void aDefaultRouteLeavesOurOwnRealmToUs() {
    int cx = ApplicationIds.parse("cx");
    rig.agent.reconfigure(
        Rig.settings(
            List.of(new Entry("*.ims.example", Role.CSCF).applications(List.of(cx)).rule()),
            List.of(),
            List.of(
                new Route(
                    cx,
                    "*",
                    null,
                    null,
                    List.of(new Route.Target("hub.ims.example", 1, 1)),
                    false))));
    List<TestPeer> peers =
        Stream.of("cscf.ims.example", "hub.ims.example").map(rig::accept).toList();
    for (TestPeer peer : peers) {
      peer.write(peer.cer().putInt32(Avp.AUTH_APPLICATION_ID, cx));
      assertThat(peer.result()).isEqualTo(Result.SUCCESS);
    }
    TestPeer cscf = peers.getFirst();
    for (String realm : List.of(Rig.REALM, "other.example")) {
      cscf.destinationRealm = realm;
      cscf.write(cscf.request(Command.USER_AUTHORIZATION, "alice@other.example"));
    }
    assertThat(peers.getLast().inbox)
        .extracting(request -> at(request, Avp.DESTINATION_REALM).text())
        .containsExactly("other.example");
  }

  @Test
  void aRouteCanSpeakDoicForItsSenders() {
    rig.agent.reconfigure(settings(route("*", true, target("one", 1, 1), target("two", 2, 1))));
    gateway.write(ccr());
    Message request = one.read();
    assertThat(request.avps().find(Avp.OC_SUPPORTED_FEATURES)).isTrue();
    one.write(withReport(one.answer(request, Result.SUCCESS), 0, 1, 100));
    assertThat(gateway.read().avps().find(Avp.OC_OLR)).isFalse();
    assertThat(play(10, this::ccr)).containsExactly(0, 10, 0);
  }

  @Test
  void aFloodLeavesTheWayToTheNodesOpen() {
    TestPeer mme = rig.open("mme");
    for (int i = 0; i < 60_000; i++) {
      gateway.write(ccr());
    }
    assertThat(one.inbox.size() + two.inbox.size()).isLessThanOrEqualTo(5000);
    mme.write(mme.air(Rig.IMSI));
    assertThat(rig.calls).hasSize(1);
  }

  @Test
  void damagedMessagesAreNeverPassedOnAndEveryRequestIsAnswered() {
    rig.agent.reconfigure(
        settings(
            new Route(GX, "", ImsiRange.of("0", "9"), null, List.of(target("one", 1, 1)), true)));
    var random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      gateway.write(damaged(ccr().putEncoded(identity(1, Rig.IMSI)), random), rig.nowNanos);
      if (!one.inbox.isEmpty()) {
        assertThat(new RelayedAnswer().read(one.inbox.getFirst())).isTrue();
        one.write(
            damaged(withReport(one.answer(one.read(), Result.SUCCESS), 2, i, 0), random),
            rig.nowNanos);
      }
      assertThat(new RelayedAnswer().read(gateway.read())).isTrue();
      rig.agent.endTurn();
    }
    assertThat(List.of(gateway.closed, one.closed)).containsOnly(false);
  }

  private static byte[] damaged(MessageWriter message, SplittableRandom random) {
    byte[] bytes = message.end().toBytes();
    bytes[random.nextInt(Message.HEADER_BYTES, bytes.length)] ^= (byte) (16 << random.nextInt(4));
    return bytes;
  }

  /** How many each server got. They answer at once. */
  private List<Integer> play(int requests, Supplier<MessageWriter> request) {
    List<TestPeer> servers = List.of(one, two, spare);
    int[] got = new int[servers.size()];
    for (int i = 0; i < requests; i++) {
      gateway.write(request.get());
      Arrays.setAll(got, server -> got[server] + answerAll(servers.get(server)));
    }
    gateway.inbox.clear();
    return Arrays.stream(got).boxed().toList();
  }

  private static int answerAll(TestPeer server) {
    int relayed = 0;
    while (!server.inbox.isEmpty()) {
      Message request = server.read();
      relayed += request.applicationId() == GX ? 1 : 0;
      server.write(server.answer(request, Result.SUCCESS));
    }
    return relayed;
  }

  private void report(TestPeer server, int type, long sequence, int percent) {
    gateway.write(to(server).putOctets(Avp.OC_SUPPORTED_FEATURES, new byte[0]));
    server.write(withReport(server.answer(server.read(), Result.SUCCESS), type, sequence, percent));
    assertThat(gateway.read().avps().find(Avp.OC_OLR)).isTrue();
  }

  private static MessageWriter withReport(
      MessageWriter answer, int type, long sequence, int percent) {
    return answer
        .beginGroup(Avp.OC_OLR)
        .putInt64(Avp.OC_SEQUENCE_NUMBER, sequence)
        .putInt32(Avp.OC_REPORT_TYPE, type)
        .putInt32(Avp.OC_REDUCTION_PERCENTAGE, percent)
        .putInt32(Avp.OC_VALIDITY_DURATION, 2)
        .endGroup();
  }

  private TestPeer open(String name) {
    TestPeer peer = rig.accept(name + ".pcc.example");
    peer.write(peer.cer().putInt32(Avp.AUTH_APPLICATION_ID, GX));
    assertThat(peer.result()).isEqualTo(Result.SUCCESS);
    return peer;
  }

  private MessageWriter ccr() {
    return request(gateway, GX);
  }

  private MessageWriter to(TestPeer server) {
    return ccr().putText(Avp.DESTINATION_HOST, server.host);
  }

  private static MessageWriter request(TestPeer from, int application) {
    MessageWriter out = from.request(Command.NOTIFY);
    ByteBuffer.wrap(out.array()).putShort(6, (short) 272).putInt(8, application);
    return out;
  }

  private static byte[] identity(int type, String data) {
    return avp(
        443,
        new MessageWriter()
            .putEncoded(avp(444, data.getBytes(StandardCharsets.UTF_8)))
            .putEncoded(avp(450, new byte[] {0, 0, 0, (byte) type}))
            .toBytes());
  }

  /** With the M bit. */
  private static byte[] avp(int code, byte[] data) {
    return ByteBuffer.allocate((11 + data.length) / 4 * 4)
        .putInt(code)
        .putInt(0x40000008 + data.length)
        .put(data)
        .array();
  }

  private static Route.Target target(String name, int priority, int weight) {
    return new Route.Target(name + ".pcc.example", priority, weight);
  }

  private static Route route(String realm, boolean offerDoic, Route.Target... targets) {
    return new Route(GX, realm, null, null, List.of(targets), offerDoic);
  }

  private static AgentSettings settings(Route... routes) {
    return Rig.settings(RULES, List.of(), List.of(routes));
  }
}
