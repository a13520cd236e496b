package io.kestrel.agent.app;

import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.NoticeApplication;
import io.kestrel.protocol.Request;
import org.jspecify.annotations.Nullable;

/** One Diameter application, in both directions. Each agent thread has its own instance. */
public interface DiameterApp {
  /** Takes the requests that make up one copy of a notice. */
  interface Outbox {
    /** Starts a request to the notice's host, with the AVPs that all requests have. */
    MessageWriter begin(Command command);

    /** Ends the request, and sends it. */
    void send(MessageWriter request);
  }

  Application application();

  /** The role that a peer needs to send its requests, and to get its notices. */
  Role role();

  /** Whether our CER and CEA name it. */
  default boolean isOffered(AgentSettings settings) {
    NoticeApplication ours = notices();
    return (ours != null && ours.assumed) || settings.admitsAny(role());
  }

  /** The shards' name for it, if it has notices. It writes those that have this one. */
  @Nullable NoticeApplication notices();

  /** The admission class. Throws unless an HSS serves the command. */
  Handler.Work work(Command command);

  /**
   * For all the thread's connections. {@code fields} will hold the shared AVPs of each request in
   * turn.
   */
  Handler newHandler(RequestFields fields);

  void write(Notice notice, long imsi, Outbox out);

  /** What the nodes must do before the host's answer can end a notice; mostly null. */
  default @Nullable Request sequelTo(Notice notice, long imsi, long hostKey, Message answer) {
    return null;
  }
}
