package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static io.kestrel.agent.Rig.MS;
import static io.kestrel.agent.TestPeer.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.migration.Migration;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.ToNode;
import io.kestrel.protocol.ToNode.Tried.Fate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What an agent remembers of relayed traffic, and tells the shards. */
class RelayEvidenceTest {
  private static final String FAR = "far." + Rig.REALM;

  @Test
  void theShardsHearWhenARelayLosesAHostAndWhenItHasItAgain() {
    Rig rig = new Rig();
    TestPeer relay = rig.open("dra");
    for (String answering : List.of(relay.host, FAR)) {
      relay.originHost = FAR;
      rig.deliver(1, relay, 400 * MS, new Notice.Cancel(false));
      relay.originHost = answering;
      relay.write(relay.answer(relay.read(), Result.UNABLE_TO_DELIVER));
    }
    rig.advance(5 * MS);
    rig.deliver(1, relay, 400 * MS, new Notice.Cancel(false));
    rig.advance(10_100 * MS);
    assertThat(rig.told(ToNode.Tried.class))
        .allMatch(tried -> tried.hostKey() == Hashes.hostKey(FAR))
        .extracting(ToNode.Tried::fate)
        .containsExactly(Fate.MISSED, Fate.REACHED, Fate.MISSED);
  }

  @Test
  void theShardsHearWhenAnotherHostObeysACancel() {
    Rig rig = new Rig();
    TestPeer relay = rig.open("dra");
    relay.originHost = FAR;
    rig.deliver(1, relay, 400 * MS, new Notice.Cancel(false));
    relay.originHost = "winner." + Rig.REALM;
    relay.write(relay.answer(relay.read(), Result.SUCCESS));
    assertThat(rig.told(ToNode.Tried.class))
        .extracting(ToNode.Tried::fate)
        .containsExactly(Fate.UNFIT);
  }

  @Test
  void ourOwnStopIsNotARelaysFailure() {
    Rig rig = new Rig();
    TestPeer relay = rig.open("dra");
    relay.originHost = FAR;
    rig.agent.stop(() -> {});
    rig.deliver(1, relay, 400 * MS, new Notice.Cancel(false));
    assertThat(rig.told(ToNode.Tried.class)).isEmpty();
  }

  /** Another connection of the relay may have failed meanwhile, which counts against all. */
  @Test
  void theShardsHearOfASuccessAgainEverySecond() {
    Rig rig = new Rig();
    TestPeer relay = rig.open("dra");
    relay.originHost = FAR;
    for (int i = 0; i < 4; i++) {
      rig.deliver(1, relay, 400 * MS, new Notice.Cancel(false));
      relay.write(relay.answer(relay.read(), Result.SUCCESS));
      rig.advance(600 * MS);
    }
    assertThat(rig.told(ToNode.Tried.class)).hasSize(2);
  }

  @Test
  void aRangeThatHasMovedIsResetInTheNameThatItsMmeHasStored() {
    List<PeerRule> rules = List.of(PeerRule.of("old.epc.example", Role.HSS), Rig.ANYONE);
    var route = Route.toHss("", "00101", "00101", List.of("old.epc.example"));
    Rig rig = new Rig(Rig.settings(rules, List.of(), List.of(route)));
    TestPeer old = rig.open("old");
    TestPeer mme = rig.open("mme1");
    mme.write(mme.ulr(IMSI));
    old.originHost = "front1.old.example";
    old.write(old.answer(old.read(), Result.SUCCESS));
    mme.read();
    rig.agent.reconfigure(Rig.settings(rules, List.of(), List.of()));
    Migration.Seen seen = rig.agent.migration();
    assertThat(seen.mmes()).extracting(Host::name).containsExactly(mme.host);
    assertThat(seen.configured()).extracting(Host::name).containsOnly(old.host);

    List<Reset.Outcome> outcomes = new ArrayList<>();
    rig.agent.reset(
        new Reset.Order(List.of("00101"), Duration.ZERO, List.of(), Set.of(), seen.answered()),
        outcomes::addAll);
    rig.advance(100 * MS);
    assertThat(mme.inbox)
        .extracting(rsr -> at(rsr, Avp.ORIGIN_HOST).text())
        .containsExactly(Rig.HSS, old.originHost);
    mme.write(mme.answer(mme.read(), Result.SUCCESS));
    mme.write(mme.answer(mme.read(), Result.UNABLE_TO_COMPLY));
    rig.advance(100 * MS);
    assertThat(outcomes).extracting(Reset.Outcome::isConfirmed).containsExactly(false);
  }
}
