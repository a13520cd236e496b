package io.kestrel.client;

import io.kestrel.codec.Link;
import io.kestrel.codec.PeerClock;

/** A link to a shard, and what is known of its health. */
final class ShardLink {
  enum Health {
    /** No heartbeat has come, without which no time can be translated. */
    NEW,
    USABLE,
    /** It was usable, and is again at its next message. */
    SILENT,
    /** Its last heartbeat said that it does not hear us. A cut may be in one direction alone. */
    DEAF,
    CLOSED
  }

  final Link link;
  final PeerClock clock = new PeerClock();
  Health health = Health.NEW;

  /** When the last message came, on the clock of time spent listening. */
  long heardNanos;

  /** Whether one of its replicas has stopped serving changes since the end of the last turn. */
  boolean demoted;

  int attempts;

  ShardLink(Link link) {
    this.link = link;
  }

  boolean isUsable() {
    return health == Health.USABLE;
  }

  /** Whether a call can be sent at all, though it may not get through. */
  boolean isConnected() {
    return health != Health.NEW && health != Health.CLOSED;
  }
}
