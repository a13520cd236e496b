package io.kestrel.load.peer;

import io.kestrel.diameter.Message;

/** Is shown a batch of work shortly before it is done, so that it can fetch the memory for it. */
public interface Lookout {
  /** The most that it is shown before a {@link #fetch}. */
  int BATCH = 32;

  /** A transmission will end, and likely with a success if it seems served. */
  void willEnd(Transaction transaction, boolean served);

  /** A request of the HSS will be answered. */
  void willAnswer(Message request);

  void fetch();
}
