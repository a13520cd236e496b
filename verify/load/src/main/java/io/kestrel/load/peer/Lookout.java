package io.kestrel.load.peer;

import io.kestrel.diameter.Message;

/** Is shown a batch of work shortly before it is done, so that it can fetch the memory for it. */
public interface Lookout {
  /** The most that it is shown before a {@link #fetch}. */
  int BATCH = 32;

  /**
   * A {@link Transaction}'s transmission will end, and likely with a success if it seems served. To
   * check its type would wait for its memory.
   */
  void willEnd(Object transaction, boolean served);

  /** A request of the HSS will be answered. */
  void willAnswer(Message request);

  void fetch();
}
