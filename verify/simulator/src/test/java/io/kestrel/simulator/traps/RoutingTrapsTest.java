package io.kestrel.simulator.traps;

import static io.kestrel.check.TestSubscribers.packedImsi;
import static io.kestrel.simulator.traffic.CreditControl.GATEWAY;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.app.ims.MmeRequests;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Host;
import io.kestrel.simulator.cluster.AgentHost;
import io.kestrel.simulator.traffic.CreditControl;
import io.kestrel.simulator.traffic.CreditControl.Call;
import io.kestrel.simulator.traffic.Port;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests between peers at different sites: a gateway at a, and servers at b and c. */
class RoutingTrapsTest {
  private static final String AT_B = AgentHost.GX_SERVERS.getFirst();
  private static final String AT_C = AgentHost.GX_SERVERS.getLast();

  @Test
  void aRequestTakesOneRoundTripInEitherDirection() {
    tell(s -> {
      CreditControl gx = connect(s);
      var calls = List.of(gx.send(GATEWAY, AT_B), gx.send(AT_C, GATEWAY));
      s.run(70);
      assertThat(calls).extracting(Call::answeredBy).containsExactly(AT_B, GATEWAY);
    });
  }

  @Test
  void noSingleFaultFailsARequestThatAnyServerMayTake() {
    List<BiConsumer<Story, CreditControl>> faults =
        List.of(
            (_, gx) -> gx.port(AT_B).setAway(true),
            (s, _) -> s.agent(B).kill(),
            (s, _) -> s.agent(B).stop(),
            (s, _) -> s.agent(B).pause(),
            (s, _) -> s.node(A).kill(),
            (s, _) -> s.node(B).pause(),
            (s, _) -> s.network.isolate(B));
    faults.forEach(fault ->
        tell(s -> {
          CreditControl gx = connect(s);
          assertThat(during(s, gx, "", () -> fault.accept(s, gx)))
              .extracting(Call::result)
              .containsOnly(Result.SUCCESS);
        }));
  }

  @Test
  void aBurstWaitsForTheLinkAndAnAttachGoesAheadOfIt() {
    tell(s -> {
      CreditControl gx = connect(s);
      List<Call> burst = Stream.generate(() -> gx.send(GATEWAY, AT_B)).limit(20_000).toList();
      s.run(5);
      s.succeed(s.first.register(ALICE, B));
      assertThat(burst.getLast().hasEnded()).isFalse();
      s.run(3000);
      assertThat(burst).extracting(Call::answeredBy).containsOnly(AT_B);
    });
  }

  @Test
  void aCutLinkIsBypassedThroughTheThirdSite() {
    tell(s ->
        assertThat(during(s, connect(s), AT_B, () -> s.network.cut(A, B)))
            .extracting(Call::answeredBy)
            .containsOnly(AT_B));
  }

  @Test
  void aShortPauseOfTheOtherAgentFailsNothing() {
    tell(s -> {
      List<Call> calls =
          during(
              s,
              connect(s),
              AT_B,
              () -> {
                s.agent(B).pause();
                s.world.after(500 * MS, s.agent(B)::resume);
              });
      assertThat(calls).extracting(Call::answeredBy).containsOnly(AT_B);
    });
  }

  @Test
  void aServerThatStandsStillOnBothItsConnectionsIsHeardWhenItWakes() {
    tell(s -> {
      CreditControl gx = connect(s);
      Port second = new Port(s.world, AT_B, AgentHost.GX, List.of(s.agent(B)));
      second.serve(AT_B, _ -> Result.SUCCESS);
      s.run(500);
      long wakesNanos = s.world.nowNanos() + 9500 * MS;
      for (Port port : List.of(gx.port(AT_B), second)) {
        port.setDelays(_ -> Math.max(0, wakesNanos - s.world.nowNanos()));
      }
      List<Call> calls = new ArrayList<>();
      for (int i = 0; i < 40; i++) {
        calls.add(gx.send(GATEWAY, AT_B));
        s.run(250);
      }
      assertThat(calls).extracting(Call::result).containsOnly(Result.SUCCESS);
    });
  }

  @Test
  void aSplitEndsPendingRequestsWithinASecondAndRefusesLaterOnesAtOnce() {
    tell(s -> {
      CreditControl gx = connect(s);
      s.network.isolate(A);
      Call pending = gx.send(GATEWAY, "");
      s.run(1000);
      Call later = gx.send(AT_B, GATEWAY);
      s.run(10);
      assertThat(List.of(pending, later))
          .extracting(Call::result)
          .containsOnly(Result.UNABLE_TO_DELIVER);
      s.network.heal();
      s.run(1500);
      Call healed = gx.send(AT_B, GATEWAY);
      s.run(70);
      assertThat(healed.answeredBy()).isEqualTo(GATEWAY);
    });
  }

  @Test
  void anApplicationAsksAnMmeThatIsConnectedAtAnotherSite() {
    tell(s -> {
      var mme = new Host("far." + AgentHost.REALM, AgentHost.REALM);
      Port port = new Port(s.world, mme.name(), Application.S6A.id(), List.of(s.agent(C)));
      port.serve(mme.name(), _ -> Result.SUCCESS);
      List<Result> results = new ArrayList<>();
      for (boolean away : List.of(false, true)) {
        port.setAway(away);
        s.run(500);
        s.agent(A)
            .ask(peers ->
                peers.ask(
                    mme,
                    Command.INSERT_SUBSCRIBER_DATA,
                    10 * World.SECOND,
                    out -> out.putText(Avp.USER_NAME, "001010000000001"),
                    answer -> results.add(answer == null ? Result.NONE : Result.of(answer))));
        s.run(70);
      }
      assertThat(results).containsExactly(Result.SUCCESS, Result.NONE);
    });
  }

  @ParameterizedTest
  @CsvSource({"0, false, 1", "0, true, 1", "2000, false, 1", "5000, false, 0"})
  void aPcscfsRestorationReachesANewlyConnectedMmeOnce(long lateMillis, boolean slow, int idrs) {
    tell(s -> {
      var mme = new Host("far." + AgentHost.REALM, AgentHost.REALM);
      Port port = new Port(s.world, mme.name(), Application.S6A.id(), List.of(s.agent(C)));
      List<Command> heard = new ArrayList<>();
      port.serve(
          mme.name(),
          request -> {
            heard.add(request.command());
            return Result.SUCCESS;
          });
      port.setAway(lateMillis > 0);
      while (lateMillis == 0 && !port.isConnected()) {
        s.run(1);
      }
      port.setDelays(message -> slow && message.command().isFromHss() ? 12 * World.SECOND : 0);
      s.agent(A).ask(peers -> new MmeRequests(() -> peers).restorePcscf(mme, packedImsi(ALICE)));
      s.run(lateMillis);
      port.setAway(false);
      s.run(30_000);
      assertThat(heard).filteredOn(Command.INSERT_SUBSCRIBER_DATA::equals).hasSize(idrs);
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherHssesCancelAndUlaReachAnotherSiteInTheirOrder(boolean cancelFirst) {
    tell(
        2,
        Tuning.DEFAULT,
        s -> {
          s.cluster.agents().forEach(agent -> agent.routeAway("001019", "001019"));
          int home = s.world.between(A, C);
          int far = (home + s.world.between(1, 2)) % 3;
          String name = "far." + AgentHost.REALM;
          Port mme = new Port(s.world, name, Application.S6A.id(), List.of(s.agent(far)));
          Port old =
              new Port(s.world, AgentHost.OLD_HSS, Application.S6A.id(), List.of(s.agent(home)));
          List<String> heard = new ArrayList<>();
          Runnable cancel =
              () -> old.send(home, request(Command.CANCEL_LOCATION, AgentHost.OLD_HSS, name));
          mme.serve(
              name,
              _ -> {
                heard.add("CLR");
                return Result.SUCCESS;
              });
          old.serve(
              AgentHost.OLD_HSS,
              _ -> {
                if (cancelFirst) {
                  cancel.run();
                } else {
                  s.world.after(0, cancel);
                }
                return Result.SUCCESS;
              });
          s.run(500);
          Reply update =
              mme.send(
                  far,
                  request(Command.UPDATE_LOCATION, name, AgentHost.OLD_HSS)
                      .putInt24(Avp.VISITED_PLMN_ID, 0x00f110));
          update.then(_ -> heard.add("ULA"));
          s.succeed(update);
          s.run(100);
          assertThat(heard).isEqualTo(cancelFirst ? List.of("CLR", "ULA") : List.of("ULA", "CLR"));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 900, 3000})
  void anAgentThatWakesSendsNoCancelBehindALaterUla(int pauseMillis) {
    tell(s -> {
      s.cluster.agents().forEach(agent -> agent.routeAway("001019", "001019"));
      String name = "far." + AgentHost.REALM;
      List<String> heard = new ArrayList<>();
      s6aPort(s, name, B)
          .serve(
              name,
              _ -> {
                heard.add("CLR");
                return Result.SUCCESS;
              });
      Port old = s6aPort(s, AgentHost.OLD_HSS, C);
      old.serve(AgentHost.OLD_HSS, _ -> Result.SUCCESS);
      s.run(500);
      s.agent(B).pause();
      s.world.after(pauseMillis * MS, s.agent(B)::resume);
      old.send(C, request(Command.CANCEL_LOCATION, AgentHost.OLD_HSS, name));
      s.run(10);
      Port other = s6aPort(s, name, C);
      s.run(220);
      Reply update =
          other.send(
              C,
              request(Command.UPDATE_LOCATION, name, AgentHost.OLD_HSS)
                  .putInt24(Avp.VISITED_PLMN_ID, 0x00f110));
      update.then(_ -> heard.add("ULA"));
      s.succeed(update);
      s.run(4000);
      assertThat(heard).endsWith("ULA");
    });
  }

  @Test
  void aUlaDoesNotWaitForANoticeThatHasLeftAnotherAgent() {
    tell(s -> {
      s.cluster.agents().forEach(agent -> agent.routeAway("001019", "001019"));
      String name = "far." + AgentHost.REALM;
      Port paging = s6aPort(s, name, B);
      paging.serve(name, _ -> Result.SUCCESS);
      paging.setDelays(each -> each.command() == Command.INSERT_SUBSCRIBER_DATA ? 2000 * MS : 0);
      Port old = s6aPort(s, AgentHost.OLD_HSS, C);
      old.serve(AgentHost.OLD_HSS, _ -> Result.SUCCESS);
      s.run(500);
      List<String> answers = new ArrayList<>();
      old.send(C, request(Command.INSERT_SUBSCRIBER_DATA, AgentHost.OLD_HSS, name))
          .then(_ -> answers.add("IDA"));
      Reply update =
          paging.send(
              B,
              request(Command.UPDATE_LOCATION, name, AgentHost.OLD_HSS)
                  .putInt24(Avp.VISITED_PLMN_ID, 0x00f110));
      update.then(_ -> answers.add("ULA"));
      s.run(400);
      assertThat(answers).containsExactly("ULA");
      s.succeed(update);
    });
  }

  @Test
  void aCancelCrossesALinkThatIsFarLongerThanConfigured() {
    tell(s -> {
      s.cluster.agents().forEach(agent -> agent.routeAway("001019", "001019"));
      String name = "far." + AgentHost.REALM;
      s6aPort(s, name, A).serve(name, _ -> Result.SUCCESS);
      Port old = s6aPort(s, AgentHost.OLD_HSS, C);
      for (int millis = 50; millis <= 500; millis += 50) {
        s.network.setDetour(C, millis * MS);
        s.run(500);
      }
      s.run(20_000);
      Reply cancel = old.send(C, request(Command.CANCEL_LOCATION, AgentHost.OLD_HSS, name));
      s.run(1500);
      s.succeed(cancel);
      s.network.setDetour(C, 0);
    });
  }

  @Test
  void anAgentThatWakesSendsNoUlrThatItsSenderHasGivenUp() {
    tell(s -> {
      s.cluster.agents().forEach(agent -> agent.routeAway("001019", "001019"));
      String name = "far." + AgentHost.REALM;
      List<String> heard = new ArrayList<>();
      s6aPort(s, AgentHost.OLD_HSS, B)
          .serve(
              AgentHost.OLD_HSS,
              _ -> {
                heard.add("ULR");
                return Result.SUCCESS;
              });
      Port mme = s6aPort(s, name, A);
      s.run(500);
      s.agent(B).pause();
      mme.send(
              A,
              request(Command.UPDATE_LOCATION, name, AgentHost.OLD_HSS)
                  .putInt24(Avp.VISITED_PLMN_ID, 0x00f110))
          .then(_ -> heard.add("refusal"));
      s.run(1200);
      s.agent(B).resume();
      s.run(1000);
      assertThat(heard).containsExactly("refusal");
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {B, C})
  void everyAgentThatHasAHostIsAsked(int withS6a) {
    tell(s -> {
      s.cluster.agents().forEach(agent -> agent.routeAway("001019", "001019"));
      String name = "far." + AgentHost.REALM;
      s6aPort(s, name, withS6a).serve(name, _ -> Result.SUCCESS);
      var _ = new Port(s.world, name, Application.S6C.id(), List.of(s.agent(B + C - withS6a)));
      Port old = s6aPort(s, AgentHost.OLD_HSS, A);
      s.run(500);
      s.succeed(old.send(A, request(Command.CANCEL_LOCATION, AgentHost.OLD_HSS, name)));
    });
  }

  @Test
  void everyAgentKnowsAVisitorsRealmAlsoAfterItsRestart() {
    tell(s -> {
      String realm = "epc.mnc410.mcc310.3gppnetwork.org";
      s.cluster.agents().forEach(agent -> agent.routeRealmAway(realm));
      var mme = new Host("far." + AgentHost.REALM, AgentHost.REALM);
      var hss = new Host(AgentHost.OLD_HSS, realm);
      Port atMme = s6aPort(s, mme.name(), A);
      Port atHss = s6aPort(s, hss.name(), B);
      atMme.serve(mme.name(), _ -> Result.SUCCESS);
      atHss.serve(hss.name(), _ -> Result.SUCCESS);
      s.run(500);
      s.succeed(
          atMme.send(
              A,
              request(Command.UPDATE_LOCATION, mme, hss)
                  .putInt32(Avp.ULR_FLAGS, 0x22)
                  .putInt24(Avp.VISITED_PLMN_ID, 0x00f110)));
      s.succeed(atHss.send(B, request(Command.CANCEL_LOCATION, hss, mme)));
      s.agent(B).kill();
      s.agent(B).start();
      s.agent(B).routeRealmAway(realm);
      s.run(2000);
      s.succeed(atHss.send(B, request(Command.CANCEL_LOCATION, hss, mme)));
    });
  }

  @Test
  void anAgentThatWakesPassesNoOldUlaOn() {
    tell(s -> {
      s.cluster.agents().forEach(agent -> agent.routeAway("001019", "001019"));
      String name = "far." + AgentHost.REALM;
      s6aPort(s, AgentHost.OLD_HSS, B).serve(AgentHost.OLD_HSS, _ -> Result.SUCCESS);
      Port mme = s6aPort(s, name, A);
      s.run(500);
      Reply update =
          mme.send(
              A,
              request(Command.UPDATE_LOCATION, name, AgentHost.OLD_HSS)
                  .putInt24(Avp.VISITED_PLMN_ID, 0x00f110));
      s.run(20);
      s.agent(A).pause();
      s.run(2300);
      s.agent(A).resume();
      s.assertFails(update);
    });
  }

  private static Port s6aPort(Story s, String host, int site) {
    return new Port(s.world, host, Application.S6A.id(), List.of(s.agent(site)));
  }

  private static MessageWriter request(Command command, String from, String to) {
    return request(command, new Host(from, AgentHost.REALM), new Host(to, AgentHost.REALM));
  }

  private static MessageWriter request(Command command, Host from, Host to) {
    return new MessageWriter()
        .beginRequest(command, 0, 1)
        .putText(Avp.SESSION_ID, from.name())
        .putText(Avp.ORIGIN_HOST, from.name())
        .putText(Avp.ORIGIN_REALM, from.realm())
        .putText(Avp.DESTINATION_HOST, to.name())
        .putText(Avp.DESTINATION_REALM, to.realm())
        .putText(Avp.USER_NAME, "001019000000001");
  }

  private static CreditControl connect(Story s) {
    var gx = new CreditControl(s.world, s.cluster, A);
    s.run(500);
    return gx;
  }

  /** Sends a request every 10 ms, from before a fault until well after it. */
  private static List<Call> during(Story s, CreditControl gx, String to, Runnable fault) {
    s.world.after(s.world.roughly(100 * MS, 200 * MS), fault);
    List<Call> calls = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      calls.add(gx.send(GATEWAY, to));
      s.run(10);
    }
    s.run(300);
    return calls;
  }
}
