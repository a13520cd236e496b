package io.kestrel.agent.messages;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * All that is particular to one request that an HSS serves. Each application has an enum of these,
 * whose switches name every request.
 */
public sealed interface Handler permits S6aHandler, S6cHandler {
  /** The admission class. */
  enum Work {
    /** It begins an attach, and waits for no other site. */
    AUTHENTICATION,
    /** It begins something else, and may be repeated freely. */
    QUERY,
    /** It reports a change, so that an earlier copy may have made one. */
    UPDATE
  }

  /** The request's sender, and the way to the nodes. */
  interface Caller {
    Host host();

    long requestKey();

    /** The connection that will carry the answer. */
    long mmeConnection();

    boolean isRetransmitted();

    void ask(Request request);

    /** Asks about the subscriber who turns out to have the number. */
    void askForHolder(long msisdn, LongFunction<Request> request);
  }

  /** Throws unless an HSS serves this command. */
  static Handler of(Command command) {
    return switch (command) {
      case AUTHENTICATION_INFORMATION -> S6aHandler.AIR;
      case UPDATE_LOCATION -> S6aHandler.ULR;
      case PURGE_UE -> S6aHandler.PUR;
      case NOTIFY -> S6aHandler.NOR;
      case SEND_ROUTING_INFO_FOR_SM -> S6cHandler.SRR;
      case REPORT_SM_DELIVERY_STATUS -> S6cHandler.RDR;
      case CANCEL_LOCATION,
          INSERT_SUBSCRIBER_DATA,
          DELETE_SUBSCRIBER_DATA,
          RESET,
          ALERT_SERVICE_CENTRE,
          CAPABILITIES_EXCHANGE,
          DEVICE_WATCHDOG,
          DISCONNECT_PEER,
          UNKNOWN ->
          throw new DiameterException(Result.COMMAND_UNSUPPORTED);
    };
  }

  /** The role that an application's messages need, in either direction. */
  static Role roleFor(Application application) {
    return switch (application) {
      case S6A -> S6aHandler.ROLE;
      case S6C -> S6cHandler.ROLE;
      case BASE -> throw new IllegalArgumentException("every peer speaks the base protocol");
    };
  }

  Command command();

  Work work();

  /** Throws unless the request has what its grammar demands. */
  void validate(RequestFields fields);

  /** Why a sender that has the role may still not ask this, for the log; or null if it may. */
  @Nullable String objection(RequestFields fields, PeerRule rule, AgentSettings settings);

  void start(RequestFields fields, AgentSettings settings, Caller caller);

  /** For any answer but a refusal. */
  Result resultOf(Asked asked, Answer answer);

  /** {@code busy} and {@code fateUnknown} are the codes that this peer gets for those two cases. */
  Result resultOf(Refusal reason, Result busy, Result fateUnknown);

  /** Writes the AVPs that follow those which all answers have. */
  void putBody(MessageWriter out, Asked asked, Answer answer, SubscriptionEncoder subscriptions);
}
