package io.kestrel.load.procedure;

import io.kestrel.check.CxMessages;
import io.kestrel.check.Event;
import io.kestrel.check.NodeMessages;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.peer.Client;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** A request that registers an IP-SM-GW or an AAA server, or that asks which node serves. */
public final class NodeRequest extends Exchange {
  private final Command command;
  private final Consumer<MessageWriter> body;
  private ToIntFunction<Message> value = _ -> 0;
  private boolean isAnothers;

  private NodeRequest(
      Pool pool,
      Client client,
      int subscriber,
      Kind kind,
      Procedure procedure,
      Command command,
      Consumer<MessageWriter> body) {
    super(pool, client, subscriber, kind, procedure);
    this.command = command;
    this.body = body;
  }

  public static NodeRequest pur(Pool pool, Client gateway, int subscriber, boolean registers) {
    return new NodeRequest(
        pool,
        gateway,
        subscriber,
        Kind.SH_PUR,
        registers ? Procedure.REGISTER_GATEWAY : Procedure.LEAVE_GATEWAY,
        Command.PROFILE_UPDATE,
        out -> NodeMessages.pur(out, subscriber, registers));
  }

  public static NodeRequest sar(Pool pool, Client server, int subscriber, boolean registers) {
    return new NodeRequest(
        pool,
        server,
        subscriber,
        Kind.SWX_SAR,
        registers ? Procedure.REGISTER_AAA : Procedure.LEAVE_AAA,
        Command.AAA_ASSIGNMENT,
        out -> NodeMessages.sar(out, subscriber, registers));
  }

  /** Its success shows that the sender has the subscriber. */
  public static NodeRequest namePdnGateway(Pool pool, Client server, int subscriber, int gateway) {
    var sar =
        ofHolder(
            pool, server, subscriber, out -> NodeMessages.namePdnGateway(out, subscriber, gateway));
    sar.value = _ -> server.number();
    return sar;
  }

  /** A profile with another gateway counts as one of an unknown server. */
  public static NodeRequest expectPdnGateway(
      Pool pool, Client server, int subscriber, int gateway) {
    var sar =
        ofHolder(pool, server, subscriber, out -> NodeMessages.askForProfile(out, subscriber));
    sar.value = saa -> NodeMessages.pdnGatewayIn(saa) == gateway ? server.number() : Event.MAX_MME;
    return sar;
  }

  private static NodeRequest ofHolder(
      Pool pool, Client server, int subscriber, Consumer<MessageWriter> body) {
    return new NodeRequest(
        pool, server, subscriber, Kind.SWX_SAR, Procedure.QUERY_AAA, Command.AAA_ASSIGNMENT, body);
  }

  public static NodeRequest srr(Pool pool, Client centre, int subscriber) {
    var srr =
        new NodeRequest(
            pool,
            centre,
            subscriber,
            Kind.GATEWAY_SRR,
            Procedure.QUERY_GATEWAY,
            Command.SEND_ROUTING_INFO_FOR_SM,
            out -> Identities.putNumber(out, Avp.MSISDN, Identities.msisdn(subscriber)));
    srr.value = NodeMessages::gatewayIn;
    return srr;
  }

  /** Of its answer, either the MME or the AAA server is checked. */
  public static NodeRequest rir(Pool pool, Client gmlc, int subscriber, boolean forMme) {
    var rir =
        new NodeRequest(
            pool,
            gmlc,
            subscriber,
            Kind.RIR,
            forMme ? Procedure.QUERY : Procedure.QUERY_AAA,
            Command.LCS_ROUTING_INFO,
            out -> Identities.putNumber(out, Avp.MSISDN, Identities.msisdn(subscriber)));
    rir.value =
        forMme
            ? ria -> NodeMessages.nodeIn(ria, Avp.MME_NAME, Identities.MME_PREFIX)
            : NodeMessages::aaaServerIn;
    return rir;
  }

  /** Whether it has failed because another AAA server has the subscriber. */
  public boolean isAnothers() {
    return isAnothers;
  }

  @Override
  protected Command command() {
    return command;
  }

  @Override
  protected void write(MessageWriter out) {
    body.accept(out);
  }

  @Override
  boolean isSuccess(Result result) {
    return result.equals(Result.SUCCESS)
        || result.equals(Result.ABSENT_USER)
        || result.equals(NodeMessages.NOT_LOCATED);
  }

  @Override
  void read(Message answer, Result result, long call) {
    pool.end(call, Outcome.SUCCESS, value.applyAsInt(answer));
  }

  @Override
  Outcome outcomeOf(Message answer, Result failure) {
    isAnothers = failure.equals(CxMessages.ALREADY_REGISTERED);
    if (isAnothers) {
      return isInDoubt() ? Outcome.IN_DOUBT : Outcome.REFUSED;
    }
    return super.outcomeOf(answer, failure);
  }
}
