package io.kestrel.agent.app;

import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Host;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends an application's own request to a peer, at whichever agent and site that is connected.
 * Unlike a notice it is not owed: if no answer comes, the application is told so.
 */
public interface PeerRequests {
  /**
   * Sends one request.
   *
   * @param patienceNanos how long the answer is awaited, within about 50 ms
   * @param body adds what follows the AVPs that all our requests have
   * @param done gets the host's own answer, which is valid during that call alone, or else null. It
   *     runs exactly once, on this thread, and perhaps before this method returns.
   */
  void ask(
      Host host,
      Command command,
      long patienceNanos,
      Consumer<MessageWriter> body,
      Consumer<@Nullable Message> done);

  /**
   * Sends one request whose answer nobody awaits. Other agents hear of a new connection only after
   * a while, so it is offered again for about 3 s, as long as it has certainly not left.
   *
   * @param body as in {@link #ask}, but it may run again later
   */
  void tell(Host host, Command command, Consumer<MessageWriter> body);
}
