package io.kestrel.agent.peers;

import io.kestrel.agent.settings.Route;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.ServiceCentre;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Hears of the requests that take a route to another HSS, and may vet their answers. */
public interface RelayListener {
  /** Takes the answer to one request, and ends it by one call to the exit, now or later. */
  interface Watcher {
    /** Runs {@code send} when the request may leave, or refuses it. */
    default void beforeSending(Runnable send, Exit exit) {
      send.run();
    }

    /** The answer is valid during this call alone. */
    void onAnswer(Message answer, Exit exit);

    /** The request is over, with or without an answer. */
    default void onEnd() {}
  }

  /** The way back to a request's sender. */
  interface Exit {
    void pass(Message answer);

    void refuse(DiameterException fault);

    /** It will be answered in another way. */
    void drop();
  }

  /**
   * What else may become of a ULR.
   *
   * @param busy the result with which to put it off
   * @param serveHere treats it as if it had had no route
   */
  record Fallbacks(Result busy, Runnable serveHere) {}

  /** The link holds the request. With null, its answer is passed on unseen. */
  @Nullable Watcher onRouted(PeerLink link, Origin origin, Route route, Supplier<Fallbacks> ofUlr);

  /** A request names only a number. {@code holder} is the IMSI that has it here, if any. */
  Watcher onRoutedByNumber(long msisdn, long holder, @Nullable ServiceCentre waiting);
}
