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
}
