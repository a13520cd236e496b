package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static io.kestrel.agent.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.codec.Encoder;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscription;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Notices and Resets for hosts that are not the connection's own peer. */
class BehindRelaysTest {
  private static final Notice CANCEL = new Notice.Cancel(false);
  private static final String FAR = "far." + Rig.REALM;
  private static final PeerRule RELAY =
      PeerRule.of("dra." + Rig.REALM, Role.RELAY, Role.MME, Role.SMS_CENTRE);
  private static final PeerRule MMES = PeerRule.of("*." + Rig.REALM, Role.MME, Role.SMS_CENTRE);

  private final Rig rig = new Rig(RELAY, MMES);
  private final TestPeer relay = rig.open("dra");

  @ParameterizedTest
  @ValueSource(strings = {"dra", "mme9"})
  void noNoticeEndsByTheWordOfAnotherHost(String other) {
    var update = new Notice.Update(Rig.subscription(Profile.DEFAULT), 8, List.of(7));
    for (Result result : List.of(Result.SUCCESS, Result.USER_UNKNOWN)) {
      for (Notice notice :
          List.of(CANCEL, update, new Notice.Alert(Digits.pack("1"), Digits.pack("2")))) {
        rig.told.removeIf(ToNode.Delivered.class::isInstance);
        relay.originHost = FAR;
        rig.deliver(1, relay, 400 * MS, notice);
        relay.originHost = other + "." + Rig.REALM;
        assertThat(relay.inbox).isNotEmpty();
        while (!relay.inbox.isEmpty()) {
          relay.write(relay.answer(relay.read(), result));
        }
        assertThat(rig.outcomes())
            .as("no copy ends, and neither an IDR nor a DSR counts as unanswered")
            .isEqualTo(
                notice instanceof Notice.Update
                    ? List.of(CopyOutcome.UNDELIVERED, CopyOutcome.UNDELIVERED)
                    : List.of());
      }
    }
  }

  @Test
  void theNodeHearsThatARelayHasNoWayForAnUpdate() {
    relay.originHost = FAR;
    rig.deliver(
        1, relay, 400 * MS, new Notice.Update(Rig.subscription(Profile.DEFAULT), 0, List.of()));
    relay.originHost = relay.host;
    relay.write(relay.answer(relay.read(), Result.UNABLE_TO_DELIVER));
    assertThat(rig.outcomes()).containsExactly(CopyOutcome.UNDELIVERED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butABarOrAnUpdateThatAProxyFiltersOutCountsAsUnanswered(boolean barred) {
    Subscription plain = Rig.subscription(Profile.DEFAULT);
    var wanted =
        new Subscription(
            plain.msisdn(), barred, false, Encoder.bytesOf(Profile.DEFAULT), List.of(), 0);
    relay.originHost = FAR;
    rig.deliver(1, relay, 400 * MS, new Notice.Update(wanted, 0, List.of()));
    relay.originHost = relay.host;
    relay.write(
        relay.answer(relay.read(), barred ? Result.TOO_BUSY : Result.AUTHORIZATION_REJECTED));
    assertThat(rig.outcomes()).isEmpty();
  }

  @Test
  void theMmesOfAResetAreKnownBeforeItsFirstRequest() {
    TestPeer idle = rig.open("mme1");
    relay.originHost = FAR;
    relay.write(relay.ulr(IMSI));
    assertThat(rig.agent.connectedMmes()).extracting(Host::name).contains(FAR, idle.host);
  }

  @Test
  void oneThatIsForgottenIsNoneOfThemUntilItAsksAgain() {
    relay.originHost = FAR;
    relay.write(relay.ulr(IMSI));
    rig.tell(new ToAgent.Retired(Hashes.hostKey(FAR)));
    rig.advance(2000 * MS);
    assertThat(rig.agent.connectedMmes()).extracting(Host::name).doesNotContain(FAR);
    relay.write(relay.ulr(IMSI));
    assertThat(rig.agent.connectedMmes()).extracting(Host::name).contains(FAR);
  }

  @Test
  void eachOfManyMmesIsKnownToMarkItsAttaches() {
    for (int mme = 0; mme < 100; mme++) {
      relay.originHost = "far" + mme + "." + Rig.REALM;
      relay.write(relay.ulr(IMSI, 0x00f110, 1004, 0x02));
      assertThat(((Request.UpdateLocation) rig.reply(Rig.registered())).isNoAttach()).isFalse();
    }
    for (boolean attach : new boolean[] {true, false}) {
      for (int mme = 0; mme < 100; mme++) {
        relay.originHost = "far" + mme + "." + Rig.REALM;
        relay.write(relay.ulr(IMSI, 0x00f110, 1004, attach ? 0x22 : 0x02));
        var ulr = (Request.UpdateLocation) rig.reply(Rig.registered());
        assertThat(ulr.isNoAttach()).as(relay.originHost).isEqualTo(!attach);
      }
    }
  }

  @Test
  void aProxyLeadsAnywhereByItsRoleThoughItOffersNoRelayApplication() {
    assertThat(rig.told(ToNode.Reaches.class))
        .extracting(ToNode.Reaches::hostKey)
        .contains(ToNode.Reaches.ANY_HOST);
  }

  @Test
  void aRelayThatLosesItsRoleLosesItsHosts() {
    relay.originHost = FAR;
    relay.write(relay.air(IMSI));
    rig.told.clear();
    rig.agent.reconfigure(AgentSettings.of(Rig.HSS, Rig.REALM, List.of(MMES)));
    assertThat(rig.told).hasSize(2).first().isInstanceOf(ToNode.Disconnected.class);
    assertThat(rig.told(ToNode.Reaches.class))
        .extracting(ToNode.Reaches::hostKey)
        .containsExactly(Hashes.hostKey(relay.host));
    rig.deliver(1, relay, 400 * MS, CANCEL);
    assertThat(relay.inbox).isEmpty();
  }

  @Test
  void nothingForAHostThatMustUseTlsLeavesThroughAPlainRelay() {
    var secure = new Entry(FAR, Role.MME).requireTls(true).rule();
    rig.agent.reconfigure(AgentSettings.of(Rig.HSS, Rig.REALM, List.of(RELAY, secure)));
    relay.originHost = FAR;
    rig.deliver(1, relay, 400 * MS, CANCEL);
    reset(new Host(FAR, Rig.REALM));
    assertThat(relay.inbox).isEmpty();
    assertThat(rig.outcomes()).containsExactly(CopyOutcome.UNWRITTEN);
  }

  @Test
  void aResetIsNotConfirmedByAnotherHost() {
    relay.originHost = FAR;
    relay.write(relay.ulr(IMSI));
    List<Reset.Outcome> outcomes = reset();
    relay.originHost = "mme9." + Rig.REALM;
    relay.write(relay.answer(relay.read(), Result.SUCCESS));
    rig.advance(100 * MS);
    assertThat(outcomes).extracting(Reset.Outcome::isConfirmed).containsExactly(false);
  }

  @Test
  void anMmeThatOffersTheRelayApplicationIsReset() {
    TestPeer mme = rig.accept("mme1");
    mme.write(mme.cer().putInt32(Avp.AUTH_APPLICATION_ID, -1));
    mme.read();
    reset();
    assertThat(mme.inbox).extracting(Message::command).containsExactly(Command.RESET);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPeerThatMayBeAProxyIsAnMmeOnceItHasAnsweredAsOne(boolean isMme) {
    rig.agent.reconfigure(AgentSettings.of(Rig.HSS, Rig.REALM, List.of(RELAY, Rig.ANYONE)));
    TestPeer idle = rig.open("idle");
    assertThat(rig.agent.connectedMmes()).isEmpty();
    List<Reset.Outcome> outcomes = reset();
    idle.write(idle.answer(idle.read(), isMme ? Result.SUCCESS : Result.UNABLE_TO_DELIVER));
    rig.advance(100 * MS);
    assertThat(outcomes).hasSize(isMme ? 1 : 0).noneMatch(Reset.Outcome::mayBeProxy);
    assertThat(rig.agent.connectedMmes()).hasSize(isMme ? 1 : 0);
  }

  @Test
  void anMmeWhoseRsaHasNoResultIsReported() {
    TestPeer mme = rig.open("mme1");
    List<Reset.Outcome> outcomes = reset();
    Message rsa = new Message().wrap(mme.answer(mme.read(), Result.SUCCESS).end().toBytes(), 0);
    mme.write(new MessageWriter().beginLike(rsa, rsa.hopByHopId()));
    rig.advance(100 * MS);
    assertThat(outcomes)
        .extracting(outcome -> outcome.mme().name() + " " + outcome.isConfirmed())
        .containsExactly(mme.host + " false");
  }

  private List<Reset.Outcome> reset(Host... throughRelays) {
    List<Reset.Outcome> outcomes = new ArrayList<>();
    rig.agent.reset(
        new Reset.Order(List.of(), Duration.ZERO, List.of(throughRelays), Set.of()),
        outcomes::addAll);
    rig.advance(100 * MS);
    return outcomes;
  }
}
