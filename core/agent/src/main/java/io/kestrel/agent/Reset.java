package io.kestrel.agent;

import io.kestrel.agent.messages.RequestEncoder;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.watch.AgentMetrics.OpenPeer;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One thread's round of RSRs. They go out one at a time, since each MME answers with a ULR for
 * every subscriber that it has.
 */
public final class Reset {
  /**
   * What a round covers.
   *
   * @param imsiPrefixes the subscribers; none means all
   * @param throughRelays MMEs to try at every relay; with none, it is those seen on a connection
   * @param confirmed the host keys of MMEs that need no further RSR
   */
  public record Order(
      List<String> imsiPrefixes, Duration gap, List<Host> throughRelays, Set<Long> confirmed) {}

  /** One RSR, and its result if it had one. */
  public record Outcome(Host mme, Optional<Result> result) {
    public boolean isConfirmed() {
      return result.filter(Result::isSuccess).isPresent();
    }
  }

  private record Target(PeerLink link, Host mme) {}

  private final ArrayDeque<Target> targets = new ArrayDeque<>();
  private final List<Outcome> outcomes = new ArrayList<>();
  private final Set<Long> confirmed;
  private final RequestEncoder requests;
  private final Order order;
  private final Consumer<List<Outcome>> done;
  private long nextNanos;
  private int open;

  Reset(Peers peers, RequestEncoder requests, Order order, Consumer<List<Outcome>> done) {
    this.requests = requests;
    this.order = order;
    this.done = done;
    confirmed = new HashSet<>(order.confirmed);
    nextNanos = peers.nowNanos();
    List<String> relays =
        peers.describe().stream().filter(OpenPeer::relay).map(OpenPeer::host).toList();
    for (PeerLink link : peers.open()) {
      if (order.throughRelays.isEmpty()) {
        link.mmes().forEach(mme -> targets.add(new Target(link, mme)));
      } else if (link.has(Role.RELAY) && relays.contains(link.host())) {
        order.throughRelays.forEach(mme -> targets.add(new Target(link, mme)));
      }
    }
  }

  /** Sends what is due. True once the round is over and reported. */
  boolean poll(long nowNanos) {
    while (!targets.isEmpty() && nowNanos - nextNanos >= 0) {
      Target target = targets.remove();
      if (!confirmed.contains(target.mme.key())) {
        nextNanos = nowNanos + order.gap.toNanos();
        send(target);
      }
    }
    if (!targets.isEmpty() || open > 0) {
      return false;
    }
    done.accept(outcomes);
    return true;
  }

  private void send(Target target) {
    PeerLink link = target.link;
    if (!link.takes(Application.S6A)) {
      note(new Outcome(target.mme, Optional.empty()));
      return;
    }
    open++;
    MessageWriter request = requests.reset(link.nextHopByHopId(), target.mme, order.imsiPrefixes);
    link.connection().send(request);
    link.await(
        new Message().wrap(request.array(), 0),
        Digits.NONE,
        answer -> {
          open--;
          note(new Outcome(target.mme, Optional.ofNullable(answer).map(Result::of)));
        });
  }

  private void note(Outcome outcome) {
    outcomes.add(outcome);
    if (outcome.isConfirmed()) {
      confirmed.add(outcome.mme.key());
    }
  }
}
