package io.kestrel.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.kestrel.agent.settings.AddressRange;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.codec.Endpoint;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Topology;
import java.net.InetAddress;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Without TLS a name is only a claim, so an entry says where its peers are. */
class PeerAddressesTest {
  private final Rig rig = new Rig(at("192.0.2.0/25", "198.51.100.7", "2001:db8::/32"));

  /** An SCTP peer lists its further addresses itself, so one of ours among them proves nothing. */
  @ParameterizedTest
  @CsvSource({
    "192.0.2.127, true",
    "192.0.2.128, false",
    "198.51.100.7, true",
    "198.51.100.6, false",
    "2001:db8:ffff::1, true",
    "2001:db9::1, false",
    "::c000:201, false",
    "192.0.2.1 198.51.100.7, true",
    "192.0.2.1 203.0.113.1, false",
    "'', false"
  })
  void aStrangerCannotConnectInAnMmesName(String addresses, boolean admitted) {
    assertThat(connect(addresses).result())
        .isEqualTo(admitted ? Result.SUCCESS : Result.UNKNOWN_PEER);
  }

  @Test
  void aReloadClosesTheConnectionOfAnAddressThatIsNoLongerListed() {
    TestPeer stays = connect("192.0.2.1");
    TestPeer goes = connect("198.51.100.7");
    rig.agent.reconfigure(AgentSettings.of(Rig.HSS, Rig.REALM, List.of(at("192.0.2.1"))));
    assertThat(List.of(stays.closed, goes.closed)).containsExactly(false, true);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mme.example",
        "10.1",
        "10.0.0.256",
        "10.0.0.0/33",
        "10.0.0.0/",
        "10.0.0.5/24",
        ":::"
      })
  void whatIsNoRangeIsNamed(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> AddressRange.parse(text))
        .withMessageContaining(text);
  }

  @Test
  void anEntryWithNoneLosesItsPeersWhenTheUpgradeIsFinalized() {
    Rig old = new Rig();
    old.agent.doubt(List.of(Rig.ANYONE.host()));
    TestPeer mme = old.open("mme1");
    old.announceLevel7();
    old.advance(100 * Rig.MS);
    assertThat(mme.closed).isTrue();
  }

  @Test
  void norDoesItAdmitAnyBeforeANodeHasToldTheLevel() {
    var alone =
        new Agent(
            new Endpoint(Endpoint.Role.AGENT, 0, 1, 0),
            new Topology(1, List.of(new Topology.Node(0, 1, 1, false))),
            Rig.TIMINGS,
            AgentSettings.of(Rig.HSS, Rig.REALM, List.of(Rig.ANYONE)),
            new SplittableRandom(1),
            () -> 0,
            _ -> {});
    alone.doubt(List.of(Rig.ANYONE.host()));
    alone.setTime(rig.nowNanos);
    alone.endTurn();
    var mme = new TestPeer(rig, "mme1." + Rig.REALM, alone::accept);
    mme.write(mme.cer().putApplication(Application.S6A));
    assertThat(mme.result()).isEqualTo(Result.UNKNOWN_PEER);
  }

  private TestPeer connect(String addresses) {
    TestPeer peer = rig.accept("mme1");
    peer.addresses =
        Stream.of(addresses.split(" ", -1))
            .filter(address -> !address.isEmpty())
            .map(address -> InetAddress.ofLiteral(address).getAddress())
            .toList();
    peer.write(peer.cer().putApplication(Application.S6A));
    return peer;
  }

  private static PeerRule at(String... ranges) {
    return new Entry("*." + Rig.REALM, Role.MME)
        .addresses(Stream.of(ranges).map(AddressRange::parse).toList())
        .rule();
  }
}
