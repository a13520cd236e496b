package io.kestrel.node.link;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import io.kestrel.protocol.Contact;
import org.jspecify.annotations.Nullable;

/** Another shard at the far end of an open link, and what it has said that it hosts. */
public final class Neighbour {
  final Link link;
  final ToShard.@Nullable Hosting[] hosted;
  final Contact contact;
  boolean flushesQuickly;
  boolean listed;

  /** Whether it has been found to hold a replica of one of ours since its last heartbeat. */
  boolean partner;

  long heartbeatNanos;

  Neighbour(Link link, int partitions, Contact contact) {
    this.link = link;
    hosted = new ToShard.Hosting[partitions];
    this.contact = contact;
  }

  public Endpoint endpoint() {
    return link.peer();
  }

  public void send(ToShard message) {
    link.send(message);
  }

  public boolean isWritable() {
    return link.isWritable();
  }

  /** The generation of its replica, or -1 if it has none. */
  long generation(int partition) {
    ToShard.Hosting hosting = hosted[partition];
    return hosting == null ? -1 : hosting.generation();
  }
}
