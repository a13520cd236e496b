package io.kestrel.simulator.traffic;

import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.PeerReport.DeliveryCause;
import io.kestrel.simulator.cluster.AgentHost;
import io.kestrel.simulator.model.Step;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/**
 * What peers do that the simulated ones never would. The checker does not follow these requests.
 */
public final class Unchecked {
  private Unchecked() {}

  public static Host host(Mme mme) {
    String name = Mme.host(mme.number());
    return new Host(name, name.split("\\.", 2)[1]);
  }

  public static MessageWriter ulr(Mme mme, int subscriber) {
    return attach(mme.begin(Command.UPDATE_LOCATION, subscriber))
        .putTbcd(Avp.MME_NUMBER_FOR_MT_SMS, "99800" + mme.number());
  }

  /** A ULR that says nothing of SMS, and spells its MME's name in capitals. */
  public static MessageWriter ulrInCapitals(Mme mme, int subscriber) {
    String name = Mme.host(mme.number()).toUpperCase(Locale.ROOT);
    return attach(
        Messages.begin(Command.UPDATE_LOCATION, name, 77)
            .putText(Avp.USER_NAME, TestSubscribers.imsi(subscriber)));
  }

  /** A ULR without the Initial-Attach flag. */
  public static MessageWriter move(Mme mme, int subscriber) {
    return visit(mme.begin(Command.UPDATE_LOCATION, subscriber), 0x02);
  }

  private static MessageWriter attach(MessageWriter ulr) {
    return visit(ulr, 0x22);
  }

  private static MessageWriter visit(MessageWriter ulr, int flags) {
    return ulr.putInt32(Avp.RAT_TYPE, 1004)
        .putInt32(Avp.ULR_FLAGS, flags)
        .putInt24(Avp.VISITED_PLMN_ID, TestSubscribers.PLMN);
  }

  public static MessageWriter airAbroad(Mme mme, int subscriber) {
    return mme.begin(Command.AUTHENTICATION_INFORMATION, subscriber)
        .putInt24(Avp.VISITED_PLMN_ID, 0x02f810);
  }

  public static MessageWriter pur(Mme mme, int subscriber) {
    return mme.begin(Command.PURGE_UE, subscriber);
  }

  public static MessageWriter nor(Mme mme, int subscriber) {
    return mme.begin(Command.NOTIFY, subscriber);
  }

  public static MessageWriter srr(int subscriber) {
    return Messages.begin(Command.SEND_ROUTING_INFO_FOR_SM, SmsCentre.HOST, 77)
        .putText(Avp.USER_NAME, TestSubscribers.imsi(subscriber));
  }

  public static MessageWriter rdr(SmsCentre centre, int subscriber, DeliveryCause cause) {
    return centre.rdr(new Step.Report(TestSubscribers.packedMsisdn(subscriber), 0, cause, false));
  }

  public static Reply send(Port port, int site, MessageWriter request) {
    return port.send(site, request);
  }

  public static String summary(Reply reply) {
    return reply.summary();
  }

  /** Has the MME answer some of our requests with a result, and act on none of those. */
  public static void refuseFirst(Mme mme, int requests, Result result) {
    Function<Message, Result> usual = mme::onRequest;
    int[] seen = {0};
    mme.port()
        .serve(
            Mme.host(mme.number()),
            request -> seen[0]++ < requests ? result : usual.apply(request));
  }

  /**
   * Has the MME give this answer to our requests about one subscriber, and act on none of those.
   */
  public static void answerFor(Mme mme, int subscriber, Result result) {
    mme.port()
        .serve(
            Mme.host(mme.number()),
            request ->
                Messages.subscriber(request) == subscriber ? result : mme.onRequest(request));
  }

  /** Notes each request that the MME gets by a port, and acts on it as usual. */
  public static void listen(Mme mme, Port port, List<String> heard) {
    port.serve(
        Mme.host(mme.number()),
        request -> {
          heard.add(request.command().abbreviation());
          return mme.onRequest(request);
        });
  }

  /** Has the MME act on our requests, and answer each after up to this long. */
  public static void answerWithin(Mme mme, long nanos) {
    mme.port().setManner(new Leg.Manner(true, nanos));
  }

  /** Has a relay give one MME's requests to another, which accepts them. It notes their IMSIs. */
  public static void misdeliver(Port relay, Mme meant, Mme other, List<String> imsis) {
    relay.setAnswersAs(Mme.host(other.number()));
    relay.serve(
        Mme.host(meant.number()),
        request -> {
          imsis.add(request.avps().require(Avp.USER_NAME).text());
          return Result.SUCCESS;
        });
  }

  /** Undoes that. The MME may be asked about an IMSI of another network. */
  public static void deliver(Port relay, Mme mme) {
    relay.setAnswersAs(null);
    relay.serve(
        Mme.host(mme.number()),
        request ->
            request.avps().require(Avp.USER_NAME).text().startsWith("000")
                ? Result.USER_UNKNOWN
                : mme.onRequest(request));
  }

  /** Has a relay sit on the messages of one command. */
  public static void delay(Port relay, Command command, long nanos) {
    relay.setDelays(message -> message.command() == command ? nanos : 0);
  }

  /** Connects a proxy that offers S6c alone. */
  public static Port connectSmsProxy(World world, List<AgentHost> agents) {
    return new Port(world, "proxy." + Mme.host(0).split("\\.", 2)[1], Application.S6C.id(), agents);
  }

  /** Connects an MME by a further port, which offers S6c alone. */
  public static Port connectForSms(World world, Mme mme, List<AgentHost> agents) {
    return new Port(world, Mme.host(mme.number()), Application.S6C.id(), agents);
  }

  /** Connects an old HSS, which accepts every request that names it. */
  public static Port connectOldHss(World world, List<AgentHost> agents) {
    Port old = new Port(world, AgentHost.OLD_HSS, Application.S6A.id(), agents);
    old.serve(AgentHost.OLD_HSS, _ -> Result.SUCCESS);
    return old;
  }

  /** Connects a relay that has nobody behind it. */
  public static Port connectRelay(World world, List<AgentHost> agents) {
    return connectRelay(world, "relay", agents);
  }

  public static Port connectRelay(World world, String name, List<AgentHost> agents) {
    return new Port(world, name + "." + AgentHost.REALM, Port.RELAY_APPLICATION, agents);
  }

  /** Connects a relay that offers S6a, and not the relay application. */
  public static Port connectProxy(World world, List<AgentHost> agents) {
    return new Port(world, "proxy." + AgentHost.REALM, Application.S6A.id(), agents);
  }
}
