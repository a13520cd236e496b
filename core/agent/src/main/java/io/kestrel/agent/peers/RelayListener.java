package io.kestrel.agent.peers;

import io.kestrel.agent.settings.Route;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.protocol.ServiceCentre;
import org.jspecify.annotations.Nullable;

/** Hears of the requests that take a route to another HSS, and may vet their answers. */
public interface RelayListener {
  /** Takes the answer to one request, and ends it by one call to the exit, now or later. */
  interface Watcher {
    /** The answer is valid during this call alone. */
    void onAnswer(Message answer, Exit exit);
  }

  /** The way back to a request's sender. */
  interface Exit {
    void pass(Message answer);

    void refuse(DiameterException fault);
  }

  /** The link holds the request. With null, its answer is passed on unseen. */
  @Nullable Watcher onRouted(PeerLink link, Origin origin, Route route);

  /** A request names only a number. {@code holder} is the IMSI that has it here, if any. */
  Watcher onRoutedByNumber(long msisdn, long holder, @Nullable ServiceCentre waiting);
}
