package io.kestrel.agent;

import io.kestrel.agent.messages.NoticeResults;
import io.kestrel.agent.overload.Gate;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.RelayListener;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Hashes;
import java.util.ArrayList;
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
final class Relayed implements Consumer<@Nullable Message>, RelayListener.Exit {
  /** As the next hop is to see it. */
  final MessageWriter request = new MessageWriter();

  private final Relay home;
  PeerLink sender;
  int senderHopByHopId;

  /** Where it may go, by preference. */
  List<String> hosts;

  /** Or empty. */
  String destinationHost;

  /** Its route's, if it has passed that. */
  @Nullable Gate gate;

  /** Whether it is another HSS's request to one of our peers. */
  boolean fromHss;

  RelayListener.@Nullable Watcher watcher;

  /** The host keys of the relays that have said that they cannot deliver it. */
  final List<Long> failedHops = new ArrayList<>();

  int resends;
  PeerLink nextHop;
  OpenNotices nextHopsNotices;

  /** Stands for the phone and the MME, if it is a ULR or another HSS's request. */
  long subject;

  /** The way onto the sender's thread, while it is on another. */
  @Nullable Executor wayHome;

  Relayed(Relay home) {
    this.home = home;
  }

  /** Takes its answer, or null if none will come. */
  @Override
  public void accept(@Nullable Message answer) {
    if (fromHss && !nextHop.host().equalsIgnoreCase(hosts.getFirst())) {
      home.onTried(nextHop, Hashes.hostKey(hosts.getFirst()), answer);
    }
    if (answer == null) {
      end(null, nextHop.isGone());
    } else if (isRelaysFailure(answer)) {
      failedHops.add(nextHop.peerHost().key());
      end(null, true);
    } else if (nextHop.sequence().isEmpty()) {
      takeHome(answer);
    } else {
      Message kept = new Message().wrap(answer.copy(), 0);
      nextHop.sequence().add(() -> takeHome(kept));
    }
  }

  @Override
  public void pass(Message answer) {
    home.pass(this, answer);
  }

  @Override
  public void refuse(DiameterException fault) {
    home.fail(this, fault);
  }

  private void takeHome(Message answer) {
    if (answer.command() == Command.UPDATE_LOCATION && Result.orNone(answer).isSuccess()) {
      nextHopsNotices.onUla(subject);
    }
    end(answer, false);
  }

  /** Another relay may still have a way to the host. */
  private boolean isRelaysFailure(Message answer) {
    return fromHss
        && NoticeResults.isUndelivered(Result.orNone(answer))
        && !nextHop.host().equalsIgnoreCase(hosts.getFirst());
  }

  void end(@Nullable Message answer, boolean wayLost) {
    if (wayHome == null) {
      home.finish(this, answer, wayLost);
    } else {
      Message kept = answer == null ? null : new Message().wrap(answer.copy(), 0);
      wayHome.execute(() -> home.finish(this, kept, wayLost));
    }
  }
}
