package io.kestrel.state.part;

import io.kestrel.state.entry.Applying;

/** Hears of each put and deletion of a subscriber, in the order of the log. It must never block. */
public interface Changes {
  /** What has become of the subscriber. */
  enum Event {
    ADDED,
    CHANGED,

    /** A change that came with the keys that were stored. */
    KEYS_WRITTEN,
    KEYS_REPLACED,
    DELETED
  }

  /**
   * The row is as the entry has left it.
   *
   * @param isCopy whether it is a put for an IMSI that is routed to another HSS
   */
  void onSubscriber(Applying entry, int row, Event event, boolean isCopy);
}
