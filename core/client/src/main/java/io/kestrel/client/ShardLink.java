package io.kestrel.client;

import io.kestrel.codec.Link;
import io.kestrel.codec.PeerClock;
import io.kestrel.protocol.Contact;
import io.kestrel.protocol.ToNode;
import org.jspecify.annotations.Nullable;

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

  /** What its last heartbeat said of the agents at its site. */
  boolean siteOverloaded;

  boolean tooSlow;

  /** Whether it was usable when {@link AgentLinks} last looked. */
  boolean passesParcels;

  int attempts;

  /** The calls on this link are counted from 1: the last sent, the last taken, the last probe. */
  long sent;

  long taken;
  long probe;

  /** Set while it lags. */
  @Nullable ShardWindow window;

  ShardLink(Link link, Contact contact) {
    this.link = link;
    this.contact = contact;
  }

  boolean isUsable() {
    return connected && contact.isGood();
  }

  /** The calls that the shard may not have taken yet, less those that we have given up. */
  int queued() {
    return (int) Math.min(sent - taken, attempts);
  }

  /** Returns the position of an attempt that is being sent. */
  long onAttempt() {
    attempts++;
    return ++sent;
  }

  void onTaken(long position) {
    taken = Math.max(taken, position);
  }

  void sendProbe(long nowNanos) {
    probe = ++sent;
    link.send(new ToNode.Call(Window.PROBE_ID, clock.toPeer(nowNanos), Window.PROBE));
  }

  boolean isProbed() {
    return probe > taken;
  }

  /** Whether a call can be sent at all, though it may not get through. */
  boolean isConnected() {
    return connected;
  }
}
