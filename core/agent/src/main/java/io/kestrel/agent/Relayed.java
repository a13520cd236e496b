package io.kestrel.agent;

import io.kestrel.agent.messages.NoticeResults;
import io.kestrel.agent.overload.Gate;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.RelayListener;
import io.kestrel.agent.peers.Waiter;
import io.kestrel.agent.routing.Itinerary;
import io.kestrel.agent.routing.RouteTable;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A request that we carry, from its arrival to its answer. The record is then used for another. It
 * belongs to one thread at a time: its sender's, or that of its next hop.
 */
// Only a record that has been prepared, and then sent, is read.
@SuppressWarnings("NullAway.Init")
final class Relayed implements Waiter, RelayListener.Exit {
  /** Which rules say by what connections it may leave. */
  enum Purpose {
    TO_HSS,
    /** A request to one of our peers from another HSS, or from ourselves. */
    FROM_HSS,
    APPLICATION
  }

  /** How one attempt has ended. */
  enum Fate {
    ANSWERED,
    UNSENT,
    /** It may have arrived, but its way has gone. */
    LOST,
    SILENT
  }

  /** As the next hop is to see it. */
  final MessageWriter request = new MessageWriter();

  final Itinerary itinerary;

  /** The keys of the relays, and of the other agents, that have failed to deliver it. */
  final List<Long> failedHops = new ArrayList<>();

  private final Relay home;

  Purpose purpose;

  /** Null if it is our own, or another agent's. Its end then goes to {@link #asker}. */
  @Nullable PeerLink sender;

  BiConsumer<Fate, @Nullable Message> asker;

  /** Whether another agent has chosen its host, and will choose again if that fails. */
  boolean guest;

  /** The peer that gave it to us or to that agent, or 0. */
  long senderKey;

  int senderHopByHopId;

  /** Whether we have offered DOIC for its sender, who must then see none of it. */
  boolean hidesDoic;

  /** Its route's, if it has passed that. */
  @Nullable Gate gate;

  RelayListener.@Nullable Watcher watcher;

  /** A target's refusal, which stands unless another answers. */
  @Nullable Message refusal;

  int resends;

  /** It leaves by no connection after this time. */
  long deadlineNanos;

  /** Whether an attempt, of ours or of its sender, may have been executed. */
  boolean mayHaveActed;

  /** Whether it came with a Route-Record. */
  boolean crossedOthers;

  /** Whether its HSS has since sent a ULA that no copy of it may follow. */
  boolean overtaken;

  /** Whether another agent has it, and may yet send it. */
  boolean inTransit;

  /** Stands for the phone and the MME, if it is a ULR or another HSS's request. */
  long subject;

  /** Whether no host had a sound way, so that all are now tried as a last resort. */
  boolean lastRound;

  // The present attempt.
  String host;
  long hostKey;

  /** Whether the host must be a relay, since the request names another. */
  boolean detour;

  /** Whether it may join a long queue, or take a way that has been failing. */
  boolean lastResort;

  /** How long it waits for a peer that says nothing at all. */
  long failOverNanos;

  /** For how long another target could still take it. After that, it stays where it is. */
  long failOverWithinNanos;

  int applicationId;

  PeerLink nextHop;
  OpenNotices nextHopsNotices;

  /** The way onto the sender's thread, while it is on another. */
  @Nullable Executor wayHome;

  Relayed(Relay home, RouteTable table) {
    this.home = home;
    itinerary = new Itinerary(table);
  }

  boolean isFromHss() {
    return purpose == Purpose.FROM_HSS;
  }

  PeerLink sender() {
    return Objects.requireNonNull(sender, "a peer of this thread sent it");
  }

  /** Takes its answer, or null if none will come. */
  @Override
  public void accept(@Nullable Message answer) {
    nextHop.carriage().end(request.length());
    boolean byRelay = nextHop.peerHost().key() != hostKey;
    if (byRelay) {
      home.onTried(nextHop, hostKey, applicationId, answer);
    }
    if (answer == null) {
      end(nextHop.isGone() ? Fate.LOST : Fate.SILENT, null);
    } else if (byRelay
        && NoticeResults.isUndelivered(Result.orNone(answer))
        && (isFromHss() || nextHop.senderOf(answer) != hostKey)) {
      // Another relay may still have a way to the host.
      failedHops.add(nextHop.peerHost().key());
      end(Fate.LOST, null);
    } else if (nextHop.sequence().isEmpty() && !mayOvertakeANotice(answer)) {
      end(Fate.ANSWERED, answer);
    } else {
      takeHomeInOrder(new Message().wrap(answer.copy(), 0));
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

  void end(Fate fate, @Nullable Message answer) {
    if (wayHome == null) {
      home.finish(this, fate, answer);
    } else {
      Message kept = answer == null ? null : new Message().wrap(answer.copy(), 0);
      wayHome.execute(() -> home.finish(this, fate, kept));
    }
  }

  private boolean mayOvertakeANotice(Message answer) {
    return nextHopsNotices.has(subject) && registers(answer);
  }

  /** A ULA, and all that its HSS sends later, waits for the notices that went ahead of it. */
  private void takeHomeInOrder(Message answer) {
    Consumer<Runnable> turn = nextHop.sequence().reserve();
    Consumer<Runnable> place = nextHop.sequence().reserve();
    Runnable goOn = () -> place.accept(() -> end(Fate.ANSWERED, answer));
    turn.accept(registers(answer) ? () -> nextHopsNotices.onUla(subject, goOn) : goOn);
  }

  private static boolean registers(Message answer) {
    return answer.command() == Command.UPDATE_LOCATION && Result.orNone(answer).isSuccess();
  }
}
