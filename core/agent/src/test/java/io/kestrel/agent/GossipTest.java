package io.kestrel.agent;

import static io.kestrel.agent.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Role;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An agent starts beside one that has seen an MME behind our own relay. */
class GossipTest {
  private static final String PARTNER = "relay.de.example";
  private static final long WAY = 7;

  private final Rig running = newRig();
  private final Rig started = newRig();
  private final TestPeer partner = started.open(PARTNER);

  @BeforeEach
  void seeTheMme() {
    purge(running.open("dra"));
  }

  @Test
  void aPartnerCannotUseItsNameThoughTheFirstParcelsAreLost() {
    for (Rig rig : List.of(running, started)) {
      var other = new Endpoint(Endpoint.Role.AGENT, 2, 9, 0);
      rig.tell(new ToAgent.Present(other, WAY, ToAgent.Present.State.HEARD));
      rig.advance(100 * MS);
      rig.told.clear();
    }
    for (int round = 0; round < 10; round++) {
      passParcels(started, running);
      passParcels(running, started);
    }
    var line = new Switchboard.Line(started.agent, Runnable::run);
    started.agent.join(new Switchboard(List.of(line)), (_, _, _) -> {});
    purge(partner);
    assertThat(results()).containsExactly(Result.AUTHORIZATION_REJECTED);
  }

  @Test
  void norBeforeTheOthersHaveHadTimeToSpeak() {
    purge(partner);
    assertThat(results()).containsExactly(Result.UNABLE_TO_DELIVER);
    started.advance(3100 * MS);
    purge(partner);
    assertThat(started.calls).hasSize(1);
  }

  @Test
  void withoutNodesTheWaitIsNoLonger() {
    Rig alone = new Rig(settings(), false);
    alone.advance(3100 * MS);
    TestPeer relay = alone.open(PARTNER);
    purge(relay);
    alone.advance(2000 * MS);
    assertThat(relay.inbox)
        .filteredOn(each -> !each.isRequest())
        .map(Result::of)
        .containsExactly(Result.TOO_BUSY);
  }

  @Test
  void anAgentOf081IsRefusedItsPartingCancel() {
    var other = new Endpoint(Endpoint.Role.AGENT, 2, 9, 0);
    running.tell(new ToAgent.Present(other, WAY, ToAgent.Present.State.HEARD));
    // Its parcel 8 holds a question, with a subject and an id, or the vote on that id, with a run.
    byte[] question = new Encoder().putByte(8).putByte(1).putLong(77).putLong(5).toBytes();
    running.tell(new ToAgent.Passed(WAY, false, question));
    running.advance(100 * MS);
    assertThat(running.told(ToNode.Pass.class))
        .extracting(ToNode.Pass::parcel)
        .contains(
            new Encoder().putByte(8).putByte(2).putLong(5).putBoolean(false).putLong(0).toBytes());
  }

  private List<Result> results() {
    return partner.inbox.stream().filter(each -> !each.isRequest()).map(Result::of).toList();
  }

  private static void passParcels(Rig from, Rig to) {
    from.advance(100 * MS);
    from.told(ToNode.Pass.class)
        .forEach(pass -> to.tell(new ToAgent.Passed(WAY, false, pass.parcel())));
    from.told.clear();
  }

  private static void purge(TestPeer relay) {
    relay.originHost = "mme1.own.example";
    relay.write(relay.request(Command.PURGE_UE, Rig.IMSI));
  }

  private static AgentSettings settings() {
    var relay = new Entry(PARTNER, Role.RELAY, Role.MME).plmns(List.of("26201")).rule();
    return Rig.settings(List.of(relay, Rig.ANYONE), List.of(), List.of());
  }

  private static Rig newRig() {
    var rig = new Rig(settings());
    rig.announceLevel8();
    rig.advance(100 * MS);
    return rig;
  }
}
