package io.kestrel.agent;

import io.kestrel.agent.overload.Gate;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A request that we carry, from its arrival to its answer. The record is then used for another. It
 * belongs to one thread at a time: its sender's, or that of its next hop.
 */
// Only a record that has been prepared, and then sent, is read.
@SuppressWarnings("NullAway.Init")
final class Relayed implements Consumer<@Nullable Message> {
  /** As the next hop is to see it. */
  final MessageWriter request = new MessageWriter();

  private final Relay home;
  PeerLink sender;
  int senderHopByHopId;

  /** Where it may go, by preference. */
  List<String> hosts;

  /** Its route's, if it has passed that. */
  @Nullable Gate gate;

  /** Whether it is another HSS's request to one of our peers. */
  boolean fromHss;

  /** Whether it is a ULR for a range that is to move here. */
  boolean migrating;

  int place;
  int resends;
  PeerLink nextHop;

  /** The way onto the sender's thread, while it is on another. */
  @Nullable Executor wayHome;

  Relayed(Relay home) {
    this.home = home;
  }

  /** Takes its answer, or null if none will come. */
  @Override
  public void accept(@Nullable Message answer) {
    end(answer, answer == null && nextHop.isGone());
  }

  void end(@Nullable Message answer, boolean connectionLost) {
    if (wayHome == null) {
      home.finish(this, answer, connectionLost);
    } else {
      Message kept = answer == null ? null : new Message().wrap(answer.copy(), 0);
      wayHome.execute(() -> home.finish(this, kept, connectionLost));
    }
  }
}
