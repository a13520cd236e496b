package io.kestrel.agent.peers;

import io.kestrel.diameter.Message;
import org.jspecify.annotations.Nullable;

/** Whoever awaits the answer to a request of ours. */
public interface Waiter {
  /** It gets null if none comes. */
  void accept(@Nullable Message answer);

  /** Brings it into the processor's cache. The result means nothing. */
  default long fetch() {
    return 0;
  }
}
