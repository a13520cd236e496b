package io.kestrel.simulator.traffic;

import io.kestrel.aka.Sqn;
import io.kestrel.check.CxMessages;
import io.kestrel.check.Event;
import io.kestrel.check.NodeMessages;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.Sims;
import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.PeerReport;
import io.kestrel.simulator.cluster.AgentHost;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Two IP-SM-GWs, two AAA servers, a location centre and an SMS centre, for the subscribers of
 * {@link Cscfs}. The history's checker judges who serves.
 */
public final class ServingNodes {
  public static final int COUNT = 2;

  /** Only its texts fail, so any other's SRR always shows the gateway. */
  public static final int UNLUCKY = Cscfs.USERS.getLast();

  private static final String CENTRE = "smsc-ims." + AgentHost.REALM;
  private static final String LOCATOR = NodeMessages.AAA_SERVER + "locator." + AgentHost.REALM;
  private static final String ADDRESS = "99709";

  private record Holding(int server, int user) {}

  private static final class Leavings {
    int begun;
    int ended;
  }

  private final History history;
  private final Sims sims;
  private final List<Port> gateways = new ArrayList<>();
  private final List<Port> servers = new ArrayList<>();
  private final Port gatewayOnS6c;
  private final Port centre;
  private final Port locator;
  private final Set<Holding> sessions = new HashSet<>();
  private final Map<Integer, Set<Long>> sqns = new HashMap<>();
  private final Map<Holding, Leavings> leavings = new HashMap<>();
  private boolean awaitsAlert;
  private int endToEndId;
  private boolean nextIsRetransmitted;

  ServingNodes(World world, Cluster cluster, History history, Sims sims) {
    this.history = history;
    this.sims = sims;
    for (int each = 0; each < COUNT; each++) {
      int server = each;
      gateways.add(new Port(world, gateway(each), Application.SH.id(), cluster.agents()));
      servers.add(new Port(world, server(each), Application.SWX.id(), cluster.agents()));
      servers.getLast().serve(server(each), request -> onRequest(server, request));
    }
    gatewayOnS6c = new Port(world, gateway(0), Application.S6C.id(), cluster.agents());
    locator = new Port(world, LOCATOR, Application.SLH.id(), cluster.agents());
    centre = new Port(world, CENTRE, Application.S6C.id(), cluster.agents());
    centre.serve(
        CENTRE,
        _ -> {
          awaitsAlert = false;
          return Result.SUCCESS;
        });
  }

  public boolean isConnected() {
    return Stream.of(gateways, servers, List.of(gatewayOnS6c, centre, locator))
        .flatMap(List::stream)
        .allMatch(Port::isConnected);
  }

  /** Whether the last thing that the server has heard is that it has the subscriber. */
  public boolean hasSession(int server, int user) {
    return sessions.contains(new Holding(server, user));
  }

  /** Whether the last thing that the centre has heard is to wait. */
  public boolean awaitsAlert() {
    return awaitsAlert;
  }

  /** The next request has the T flag, and its original has not arrived. */
  public ServingNodes retransmitted() {
    nextIsRetransmitted = true;
    return this;
  }

  public Reply registerGateway(int gateway, int user, int site, boolean registers) {
    return ask(
        gateways.get(gateway),
        registers ? Procedure.REGISTER_GATEWAY : Procedure.LEAVE_GATEWAY,
        gateway,
        user,
        site,
        NodeMessages.pur(begin(Command.PROFILE_UPDATE, gateway(gateway)), user, registers),
        _ -> 0);
  }

  /** The value is the gateway. */
  public Reply route(int user, int site) {
    MessageWriter srr =
        begin(Command.SEND_ROUTING_INFO_FOR_SM, CENTRE)
            .putTbcd(Avp.MSISDN, TestSubscribers.msisdn(user));
    if (user != UNLUCKY) {
      return ask(centre, Procedure.QUERY_GATEWAY, 0, user, site, srr, NodeMessages::gatewayIn);
    }
    return send(
        centre,
        site,
        srr.putTbcd(Avp.SC_ADDRESS, ADDRESS),
        sra -> {
          awaitsAlert |= Result.of(sra).equals(Result.ABSENT_USER) && Messages.isCentreStored(sra);
          return NodeMessages.gatewayIn(sra);
        });
  }

  public Reply routeAsGateway(int user, int site) {
    return send(
        gatewayOnS6c,
        site,
        NodeMessages.putUser(begin(Command.SEND_ROUTING_INFO_FOR_SM, gateway(0)), user),
        sra -> {
          if (NodeMessages.gatewayIn(sra) != Event.ABSENT) {
            throw new Violation("LOOP a gateway's SRR has led to a gateway");
          }
          return 0;
        });
  }

  /** A text has failed at the gateway. */
  public Reply reportAbsent(int site) {
    MessageWriter rdr = begin(Command.REPORT_SM_DELIVERY_STATUS, CENTRE);
    NodeMessages.putUser(rdr.beginGroup(Avp.USER_IDENTIFIER), UNLUCKY)
        .endGroup()
        .putTbcd(Avp.SC_ADDRESS, ADDRESS)
        .beginGroup(Avp.SM_DELIVERY_OUTCOME)
        .beginGroup(Avp.IP_SM_GW_SM_DELIVERY_OUTCOME)
        .putInt32(Avp.SM_DELIVERY_CAUSE, PeerReport.DeliveryCause.ABSENT.ordinal())
        .endGroup()
        .endGroup();
    return send(
        centre,
        site,
        rdr,
        _ -> {
          awaitsAlert = true;
          return 0;
        });
  }

  /** A MAR. Its vector must be genuine, and have an SQN that no other has had. */
  public Reply authenticate(int server, int user, int site, boolean takesOver) {
    long call = takesOver ? history.sent(Procedure.TAKE_OVER_AAA, user, server, site) : 0;
    Reply reply =
        send(
            servers.get(server),
            site,
            NodeMessages.mar(begin(Command.AAA_AUTH, server(server)), user, takesOver, new byte[0]),
            maa -> {
              long sqn = sims.verifyUtran(user, CxMessages.vectorIn(maa), 0);
              if (sqn == Sims.FORGED
                  || !sqns.computeIfAbsent(user, _ -> new HashSet<>()).add(sqn)) {
                throw new Violation("UNIQUE_SQN a MAR of SWx got the SQN " + sqn);
              }
              return Sqn.ind(sqn);
            });
    if (takesOver) {
      // A success stores nothing unless another server has the user.
      reply.then(ended ->
          history.ended(
              call, ended.outcome() == Outcome.REFUSED ? Outcome.REFUSED : Outcome.IN_DOUBT, 0));
    }
    return reply;
  }

  /** A SAR. */
  public Reply assign(int server, int user, int site, boolean registers) {
    var holding = new Holding(server, user);
    if (!registers) {
      sessions.remove(holding);
    }
    // A registration that overlaps its own server's leaving may be undone by that.
    Leavings own = leavings.computeIfAbsent(holding, _ -> new Leavings());
    int endedBefore = own.ended;
    Reply reply =
        ask(
            servers.get(server),
            registers ? Procedure.REGISTER_AAA : Procedure.LEAVE_AAA,
            server,
            user,
            site,
            NodeMessages.sar(begin(Command.AAA_ASSIGNMENT, server(server)), user, registers),
            saa -> {
              if (registers) {
                saa.avps().require(Avp.NON_3GPP_USER_DATA);
                if (own.begun == endedBefore) {
                  sessions.add(holding);
                }
              }
              return 0;
            });
    if (!registers) {
      own.begun++;
      reply.then(_ -> own.ended++);
    }
    return reply;
  }

  public Reply namePdnGateway(int server, int user, int site, int gateway) {
    return send(
        servers.get(server),
        site,
        NodeMessages.namePdnGateway(begin(Command.AAA_ASSIGNMENT, server(server)), user, gateway),
        _ -> 0);
  }

  /** The value is the PDN gateway in the profile. */
  public Reply askForProfile(int server, int user, int site) {
    return send(
        servers.get(server),
        site,
        NodeMessages.askForProfile(begin(Command.AAA_ASSIGNMENT, server(server)), user),
        NodeMessages::pdnGatewayIn);
  }

  /** An RIR. The value is the AAA server. */
  public Reply locate(int user, int site) {
    return ask(
        locator,
        Procedure.QUERY_AAA,
        0,
        user,
        site,
        NodeMessages.putUser(begin(Command.LCS_ROUTING_INFO, LOCATOR), user),
        NodeMessages::aaaServerIn);
  }

  private Reply ask(
      Port port,
      Procedure procedure,
      int party,
      int user,
      int site,
      MessageWriter request,
      ToIntFunction<Message> value) {
    long call = history.sent(procedure, user, party, site);
    Reply reply = send(port, site, request, value);
    reply.then(ended -> history.ended(call, ended.outcome(), (int) ended.value()));
    return reply;
  }

  private Reply send(Port port, int site, MessageWriter request, ToIntFunction<Message> value) {
    byte[] bytes = request.end().toBytes();
    if (nextIsRetransmitted) {
      new Message().wrap(bytes, 0).markRetransmitted();
      nextIsRetransmitted = false;
    }
    Leg leg = port.legTo(site);
    if (leg == null) {
      return Reply.unsent();
    }
    Reply reply = new Reply();
    leg.request(
        bytes,
        Mme.PATIENT_NANOS,
        answer -> {
          Outcome outcome = outcomeOf(answer);
          if (outcome == Outcome.WRONG) {
            throw new Violation(
                "RIGHT_ANSWER a serving node got the result " + Messages.code(answer));
          }
          reply.end(
              outcome,
              answer != null && outcome == Outcome.SUCCESS
                  ? value.applyAsInt(answer)
                  : Messages.code(answer));
        });
    return reply;
  }

  /** Another server's name, and what a bar brings, say that nothing has happened. */
  private static Outcome outcomeOf(@Nullable Message answer) {
    Result result = answer == null ? Result.NONE : Result.of(answer);
    if (result.equals(NodeMessages.NOT_LOCATED)) {
      return Outcome.SUCCESS;
    }
    return List.of(
                CxMessages.ALREADY_REGISTERED,
                NodeMessages.NO_WIFI,
                Result.AUTHORIZATION_REJECTED,
                Result.SERVICE_BARRED)
            .contains(result)
        ? Outcome.REFUSED
        : Messages.outcome(answer);
  }

  private Result onRequest(int server, Message request) {
    int user = Messages.subscriber(request);
    if (request.command() == Command.AAA_PUSH_PROFILE) {
      return Result.SUCCESS;
    }
    history.ended(history.sent(Procedure.TERMINATE_AAA, user, server, 0), Outcome.SUCCESS, 0);
    return sessions.remove(new Holding(server, user)) ? Result.SUCCESS : Result.USER_UNKNOWN;
  }

  private MessageWriter begin(Command command, String host) {
    return Messages.begin(command, host, ++endToEndId);
  }

  private static String gateway(int number) {
    return NodeMessages.GATEWAY + number + "." + AgentHost.IMS_DOMAIN;
  }

  private static String server(int number) {
    return NodeMessages.AAA_SERVER + number + "." + AgentHost.REALM;
  }
}
