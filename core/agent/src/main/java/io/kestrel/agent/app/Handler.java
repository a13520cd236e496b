package io.kestrel.agent.app;

import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingRequest;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One application's side of one thread. It reads that application's AVPs, and every method is about
 * the request that it has read last.
 */
public interface Handler extends RequestFields.Body {
  /** The admission class. */
  enum Work {
    /** It begins an attach, and waits for no other site. */
    AUTHENTICATION,
    /** It begins something else, and may be repeated freely. */
    QUERY,
    /**
     * It may be repeated freely too, but a call or a registration that is under way waits for it.
     */
    ROUTING,
    /** It reports a change, so that an earlier copy may have made one. */
    UPDATE
  }

  /** The request's sender. */
  interface Asker {
    Host host();

    boolean has(Role role);

    /** The connection that will carry the answer. */
    long mmeConnection();

    Level level();
  }

  /** The same, with the way to the nodes. */
  interface Caller extends Asker {
    default ServingRequest.Sender asSender() {
      return new ServingRequest.Sender(host(), requestKey(), isRetransmitted());
    }

    long requestKey();

    boolean isRetransmitted();

    /** The time of day, which is only for people to read. */
    long wallMillis();

    void ask(Request request);

    /**
     * Has the nodes' answer wait until the step runs its second argument, as while another peer is
     * asked. Call it before asking the nodes.
     */
    void beforeAnswering(BiConsumer<Answer, Runnable> step);

    /** Answers without asking the nodes. */
    void refuse(Refusal reason);

    /** Asks about the subscriber who turns out to have the number. */
    void askForHolder(long msisdn, LongFunction<Request> request);
  }

  /** Throws unless the request has what its grammar demands. */
  void validate();

  /**
   * Why a sender that has the role may still not ask this, for the log; or null if it may. A
   * request that is routed to another HSS is held to this too, though it is not validated.
   */
  @Nullable String objection(PeerRule rule, AgentSettings settings);

  /** Whether its success makes the sender the node that serves the subscriber. */
  boolean registersSender();

  /** The SC-Address that it may leave waiting for an alert, or {@link Digits#NONE}. */
  default long waitingAddress() {
    return Digits.NONE;
  }

  /** The usual ones should be shared, so that a request leaves no garbage. */
  Asked asked();

  void start(AgentSettings settings, Caller caller);

  /** The same for every request with its gist; or null if each must be read in full. */
  default @Nullable Form form(AgentSettings settings, Asker asker) {
    return null;
  }
}
