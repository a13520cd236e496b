package io.kestrel.client;

import io.kestrel.wire.Link;
import io.kestrel.wire.PeerClock;

/** A link to a shard, and what is known of its health. */
final class ShardLink {
  final Link link;
  final PeerClock clock = new PeerClock();

  /** Whether a heartbeat has come, without which no time can be translated. */
  boolean greeted;

  /** What its last heartbeat said. A cut may be in one direction alone. */
  boolean hearsUs;

  /** Open, not silent, and known to hear us. */
  boolean usable;

  boolean closed;

  /** When the last message came, on the clock of time spent listening. */
  long heardNanos;

  /** Whether one of its replicas has stopped serving changes since the end of the last turn. */
  boolean demoted;

  int attempts;

  ShardLink(Link link) {
    this.link = link;
  }
}
