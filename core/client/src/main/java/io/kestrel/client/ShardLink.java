package io.kestrel.client;

import io.kestrel.codec.Link;
import io.kestrel.codec.PeerClock;
import io.kestrel.protocol.Contact;

/** A link to a shard, and what is known of its health. */
final class ShardLink {
  final Link link;
  final PeerClock clock = new PeerClock();
  final Contact contact;

  /** From its first heartbeat, without which no time can be translated, until it closes. */
  boolean connected;

  /** Whether it was usable at the end of the last turn. */
  boolean wasUsable;

  /** Whether one of its replicas has stopped serving changes since the end of the last turn. */
  boolean demoted;

  /** When it last said that it hears us, by the listening clock. */
  long heardUsNanos;

  int attempts;

  ShardLink(Link link, Contact contact) {
    this.link = link;
    this.contact = contact;
  }

  boolean isUsable() {
    return connected && contact.isGood();
  }

  /** Whether a call can be sent at all, though it may not get through. */
  boolean isConnected() {
    return connected;
  }
}
